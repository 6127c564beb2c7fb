"""One keep-alive HTTPS connection to a pool, with failover between its servers."""

import http.client
import random
import socket
import ssl
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from urllib.parse import urlsplit

from splittune.common.credentials import Credential, create_client_context
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.protocol.messages import CONTENT_TYPE
from splittune.protocol.proxy import find_proxy

# As the `Prefer` header, asks for `102 Processing` responses until the final one is ready.
PROGRESS_PREFERENCE = "processing"
_CONNECT_TIMEOUT_SECONDS = 4.0  # Allows two retransmissions of a lost SYN.
_CHUNK_SIZE_BYTES = 1 << 20


class ConnectionFailedError(SplittuneError):
    """A request got no complete response. The server may still have executed it."""


class UntrustedServerError(ConnectionFailedError):
    """The server's certificate is not valid under the credential's CA."""


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes


def normalize_url(url: str) -> str:
    """Return url as https://HOST:PORT. Raises InvalidInputError."""
    try:
        parts = urlsplit(url if "://" in url else f"https://{url}")
        has_address = bool(parts.hostname) and parts.port != 0 and " " not in url and url.isprintable()
        if parts.scheme == "https" and has_address and not parts.path.strip("/"):
            return f"https://{parts.netloc}"
    except ValueError:
        pass
    raise InvalidInputError(f"url={url!r} must have the form https://HOST:PORT")


class _FinalResponse(http.client.HTTPResponse):
    """Skips `102 Processing`, which `http.client` takes for a final response."""

    def begin(self) -> None:
        super().begin()
        while self.status == HTTPStatus.PROCESSING:
            self.headers = None  # type: ignore[assignment]  # Otherwise begin returns at once.
            super().begin()


class _TlsConnection(http.client.HTTPConnection):
    """An HTTPS connection that can set TCP_MAXSEG, which takes effect only before `connect`."""

    response_class = _FinalResponse

    def __init__(self, url: str, context: ssl.SSLContext, tcp_segment_bytes: int | None) -> None:
        parts = urlsplit(url)
        super().__init__(parts.hostname or "", parts.port or http.client.HTTPS_PORT)
        self.proxy = find_proxy(self.host, self.port)
        self._tls_context = context
        self._tcp_segment_bytes = tcp_segment_bytes

    def connect(self) -> None:
        next_hop = self.proxy or self
        addresses = socket.getaddrinfo(next_hop.host, next_hop.port, type=socket.SOCK_STREAM)
        for index, (family, socket_type, _, _, address) in enumerate(addresses):
            with socket.socket(family, socket_type) as tcp_socket:  # wrap_socket detaches it.
                tcp_socket.settimeout(min(self.timeout or _CONNECT_TIMEOUT_SECONDS, _CONNECT_TIMEOUT_SECONDS))
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if self._tcp_segment_bytes is not None:
                    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, self._tcp_segment_bytes)
                try:
                    tcp_socket.connect(address)
                except OSError:
                    if index + 1 < len(addresses):
                        continue
                    raise
                tcp_socket.settimeout(self.timeout)
                if self.proxy:
                    self.proxy.open_tunnel(tcp_socket, self.host, self.port)
                self.sock = self._tls_context.wrap_socket(tcp_socket)
                return


def _read_chunks(response: http.client.HTTPResponse) -> Iterator[bytes]:
    while chunk := response.read(_CHUNK_SIZE_BYTES):
        yield chunk
    if response.length:  # read(size) reports a truncated body only if it is chunked.
        raise http.client.HTTPException(f"the last {response.length} bytes are missing")


class PoolConnection:
    """Sends requests to one server at a time, starting with urls[0]. Not thread-safe."""

    def __init__(
        self, urls: Sequence[str], credential: Credential, *, tcp_segment_bytes: int | None = None
    ) -> None:
        if not urls:
            raise InvalidInputError("urls must contain at least one server URL")
        self.urls: list[str] = []
        self.add_urls(urls)
        self.url = self.urls[0]
        self._headers = {"Authorization": credential.authorization, "Content-Type": CONTENT_TYPE}
        self._context = create_client_context(credential.ca_certificate)
        self._tcp_segment_bytes = tcp_segment_bytes
        self._connection: _TlsConnection | None = None
        self._failed_urls: set[str] = set()

    def add_urls(self, urls: Iterable[str]) -> None:
        """Add failover candidates."""
        self.urls = list(dict.fromkeys([*self.urls, *map(normalize_url, urls)]))

    def select_server(self, url: str) -> None:
        """Send later requests to url."""
        if (url := normalize_url(url)) != self.url:
            self.close()
            self.url = url
            self.add_urls([url])

    def fail_over(self) -> None:
        """Select a random other server. Every server is selected once before any is selected again."""
        self._failed_urls.add(self.url)
        if self._failed_urls.issuperset(self.urls):
            self._failed_urls = {self.url}
        if candidates := [url for url in self.urls if url not in self._failed_urls]:
            self.select_server(random.choice(candidates))

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        timeout_seconds: float,
        headers: Mapping[str, str] | None = None,
        consume_body: Callable[[Iterator[bytes]], None] | None = None,
    ) -> Response:
        """Send an idempotent request to `url`. timeout_seconds limits each socket operation.

        consume_body receives the body of a 200 response in place of the result. A call may be repeated
        from the start of the body. It must not raise OSError for a failure of its own.
        On a timeout or connection error, fails over and raises ConnectionFailedError.
        """
        while True:
            if self._connection is None:
                self._connection = _TlsConnection(self.url, self._context, self._tcp_segment_bytes)
            connection = self._connection
            connection.timeout = timeout_seconds
            is_reused = connection.sock is not None
            try:
                if is_reused:
                    connection.sock.settimeout(timeout_seconds)
                connection.request(method, path, body, {**self._headers, **(headers or {})})
                with connection.getresponse() as response:
                    if consume_body and response.status == HTTPStatus.OK:
                        consume_body(_read_chunks(response))
                        return Response(response.status, response.headers, b"")
                    return Response(response.status, response.headers, response.read())
            except (OSError, UnicodeError, http.client.HTTPException) as error:
                self.close()
                if is_reused and not isinstance(error, TimeoutError):
                    continue  # The server may have closed the idle connection.
                proxy = connection.proxy
                route = f" through the proxy {proxy.host}:{proxy.port}" if proxy else ""
                message = f"{method} {self.url}{path}{route} failed: {error}"
                self.fail_over()
                if isinstance(error, ssl.SSLCertVerificationError):
                    hint = "check that the credential belongs to this pool, and this machine's clock"
                    raise UntrustedServerError(f"{message}; {hint}") from error
                raise ConnectionFailedError(message) from error
            except BaseException:
                self.close()  # An interrupted request leaves an unread response.
                raise

    def close(self) -> None:
        """Close the socket. The next request reconnects."""
        if self._connection is not None:
            self._connection.close()
            self._connection = None
