"""One keep-alive HTTPS connection to a pool, with failover between its servers."""

import contextlib
import errno
import functools
import http.client
import math
import random
import selectors
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from splittune.common.credentials import Credential, create_client_context
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.protocol.messages import CONTENT_TYPE
from splittune.protocol.proxy import find_proxy

# As the `Prefer` header, asks for `102 Processing` responses until the final one is ready.
PROGRESS_PREFERENCE = "processing"
_CHUNK_SIZE_BYTES = 1 << 20
# A silent server may be one of a whole zone. If a third are silent, all probes fail for 1 device in 80.
_PROBE_COUNT = 4
_REQUEST_ERRORS = (OSError, UnicodeError, http.client.HTTPException)


class ConnectionFailedError(SplittuneError):
    """A request got no complete response. The server may still have executed it."""


class UntrustedServerError(ConnectionFailedError):
    """The server's certificate is not valid under the credential's CA."""


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes


class SilenceLimits(NamedTuple):
    """How long a server may be silent in each phase of a request."""

    connect_seconds: float = 4.0  # Allows two retransmissions of a lost SYN.
    handshake_seconds: float = math.inf
    request_seconds: float = math.inf


_DEFAULT_LIMITS = SilenceLimits()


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
    """Skips `102 Processing`, which `http.client` takes for a final response, until a monotonic deadline."""

    def __init__(self, *arguments: Any, deadline: float, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._deadline = deadline

    def _read_status(self) -> tuple[str, int, str]:
        while True:
            version, status, reason = super()._read_status()  # type: ignore[misc]
            if status != HTTPStatus.PROCESSING:
                return version, status, reason
            while self.fp.readline(_CHUNK_SIZE_BYTES).strip():  # Parsing no headers would take 0.1 ms.
                pass
            if time.monotonic() > self._deadline:
                raise TimeoutError("timed out while the server was processing the request")


class _TlsSocket(ssl.SSLSocket):
    def recv_into(self, *arguments: Any, **options: Any) -> int:
        """`ssl` also times out if this thread was not scheduled in time, even though data has arrived."""
        while True:
            try:
                return super().recv_into(*arguments, **options)
            except TimeoutError:
                with selectors.PollSelector() as selector:
                    selector.register(self, selectors.EVENT_READ)
                    if not selector.select(0):
                        raise


class _TlsConnection(http.client.HTTPConnection):
    """An HTTPS connection that can set TCP_MAXSEG before `connect`, and resume a TLS session."""

    sock: ssl.SSLSocket | Any  # None while there is no connection.
    auto_open = False

    def __init__(self, url: str) -> None:
        parts = urlsplit(url)
        super().__init__(parts.hostname or "", parts.port or http.client.HTTPS_PORT)
        self.proxy = find_proxy(self.host, self.port)
        self._request_parts: list[bytes] = []

    def open_socket(
        self,
        context: ssl.SSLContext,
        session: ssl.SSLSession | None,
        limits: SilenceLimits,
        tcp_segment_bytes: int | None,
    ) -> None:
        next_hop = self.proxy or self
        addresses = socket.getaddrinfo(next_hop.host, next_hop.port, type=socket.SOCK_STREAM)
        for index, (family, socket_type, _, _, address) in enumerate(addresses):
            with socket.socket(family, socket_type) as tcp_socket:  # wrap_socket detaches it.
                tcp_socket.settimeout(limits.connect_seconds)
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if tcp_segment_bytes is not None:
                    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, tcp_segment_bytes)
                try:
                    tcp_socket.connect(address)
                except OSError:
                    if index + 1 < len(addresses):
                        continue
                    raise
                tcp_socket.settimeout(limits.handshake_seconds)
                if self.proxy:
                    self.proxy.open_tunnel(tcp_socket, self.host, self.port)
                self.sock = context.wrap_socket(tcp_socket, session=session)
                return

    def send(self, data: Any) -> None:
        self._request_parts.append(data)

    def read_response(self, deadline: float) -> http.client.HTTPResponse:
        """Send the request, with its headers and body in one write, and read the response's headers."""
        request, self._request_parts = b"".join(self._request_parts), []
        self.sock.sendall(request)
        self.response_class = functools.partial(_FinalResponse, deadline=deadline)  # type: ignore[assignment]
        return self.getresponse()


def _read_chunks(response: http.client.HTTPResponse) -> Iterator[bytes]:
    while chunk := response.read(_CHUNK_SIZE_BYTES):
        yield chunk
    if response.length:  # read(size) reports a truncated body only if it is chunked.
        raise http.client.HTTPException(f"the last {response.length} bytes are missing")


def _find_reachable_url(urls: Sequence[str], timeout_seconds: float) -> str | None:
    """Return the URL whose server first accepts a direct TCP connection, or None if none does in time."""
    deadline = time.monotonic() + timeout_seconds
    with contextlib.ExitStack() as stack, selectors.PollSelector() as selector:
        for url in urls:
            if not (target := _TlsConnection(url)).proxy:
                with contextlib.suppress(OSError, UnicodeError):
                    family, _, _, _, address = socket.getaddrinfo(
                        target.host, target.port, type=socket.SOCK_STREAM
                    )[0]
                    probe = stack.enter_context(socket.socket(family))
                    probe.setblocking(False)
                    if probe.connect_ex(address) in (0, errno.EINPROGRESS):
                        selector.register(probe, selectors.EVENT_WRITE, (probe, url))
        while selector.get_map() and (events := selector.select(deadline - time.monotonic())):
            probe, url = selector.unregister(events[0][0].fileobj).data
            if not probe.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                return str(url)
    return None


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
        self._context.sslsocket_class = _TlsSocket
        self._tcp_segment_bytes = tcp_segment_bytes
        self._connection: _TlsConnection | None = None
        self._failed_urls: set[str] = set()
        self._tls_sessions: dict[str, ssl.SSLSession] = {}  # By URL: servers do not share ticket keys.
        self._has_saved_session = False  # Of the current socket.

    def add_urls(self, urls: Iterable[str]) -> None:
        """Add failover candidates."""
        self.urls = list(dict.fromkeys([*self.urls, *map(normalize_url, urls)]))

    def select_server(self, url: str) -> None:
        """Send later requests to url."""
        if (url := normalize_url(url)) != self.url:
            self.close()
            self.url = url
            self.add_urls([url])

    def fail_over(self, probe_seconds: float = 0.0) -> None:
        """Select a random other server. Every server is selected once before any is selected again.

        With probe_seconds, prefers the first of several servers that accepts a connection within that time.
        """
        self._failed_urls.add(self.url)
        if self._failed_urls.issuperset(self.urls):
            self._failed_urls = {self.url}
        if candidates := [url for url in self.urls if url not in self._failed_urls]:
            candidates = random.sample(candidates, min(len(candidates), _PROBE_COUNT))
            is_probing = probe_seconds > 0 and len(candidates) > 1
            self.select_server(
                (is_probing and _find_reachable_url(candidates, probe_seconds)) or candidates[0]
            )

    def connect(self, limits: SilenceLimits) -> None:
        """Connect to `url` ahead of a request. limits must be finite. Fails as `send_request` does."""
        with self._handle_failure("connecting to", "", limits):
            self._open_connection(limits)

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        timeout_seconds: float,
        limits: SilenceLimits = _DEFAULT_LIMITS,
        headers: Mapping[str, str] | None = None,
        consume_body: Callable[[Iterator[bytes]], None] | None = None,
    ) -> Response:
        """Send an idempotent request to `url`. timeout_seconds and limits limit each socket operation.

        If limits.request_seconds is finite, interim responses do not extend timeout_seconds.
        consume_body receives the body of a 200 response in place of the result. A call may be repeated
        from the start of the body. It must not raise OSError for a failure of its own.
        On a timeout or connection error, fails over and raises ConnectionFailedError.
        """
        deadline = time.monotonic() + (timeout_seconds if limits.request_seconds < math.inf else math.inf)
        limits = SilenceLimits(*(min(seconds, timeout_seconds) for seconds in limits))
        with self._handle_failure(method, path, limits):
            while True:
                is_reused = self._connection is not None and self._connection.sock is not None
                try:
                    connection = self._open_connection(limits)
                    tls_socket = connection.sock
                    tls_socket.settimeout(limits.request_seconds)
                    connection.request(method, path, body, {**self._headers, **(headers or {})})
                    with connection.read_response(deadline) as response:
                        self._save_session(tls_socket)
                        if consume_body and response.status == HTTPStatus.OK:
                            consume_body(_read_chunks(response))
                            return Response(response.status, response.headers, b"")
                        return Response(response.status, response.headers, response.read())
                except _REQUEST_ERRORS as error:
                    if not is_reused or isinstance(error, TimeoutError):
                        raise
                    self.close()  # The server may have closed the idle connection.

    def close(self) -> None:
        """Close the socket. The next request reconnects."""
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _open_connection(self, limits: SilenceLimits) -> _TlsConnection:
        if self._connection is None:
            self._connection = _TlsConnection(self.url)
        if self._connection.sock is None:
            session = self._tls_sessions.pop(self.url, None)  # A ticket is for one use.
            self._has_saved_session = False
            self._connection.open_socket(self._context, session, limits, self._tcp_segment_bytes)
        return self._connection

    def _save_session(self, tls_socket: ssl.SSLSocket) -> None:
        """Keep the session ticket, which TLS 1.3 delivers after the handshake, before the first response."""
        if not self._has_saved_session and (session := tls_socket.session) and session.has_ticket:
            self._tls_sessions[self.url] = session
        self._has_saved_session = True

    @contextlib.contextmanager
    def _handle_failure(self, action: str, path: str, limits: SilenceLimits) -> Iterator[None]:
        try:
            yield
        except _REQUEST_ERRORS as error:
            proxy = self._connection and self._connection.proxy
            route = f" through the proxy {proxy.host}:{proxy.port}" if proxy else ""
            message = f"{action} {self.url}{path}{route} failed: {error}"
            self.close()
            self.fail_over(limits.connect_seconds if isinstance(error, TimeoutError) else 0.0)
            if isinstance(error, ssl.SSLCertVerificationError):
                hint = "check that the credential belongs to this pool, and this machine's clock"
                raise UntrustedServerError(f"{message}; {hint}") from error
            raise ConnectionFailedError(message) from error
        except BaseException:
            self.close()  # An interrupted request leaves an unread response.
            raise
