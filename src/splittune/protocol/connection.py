"""One keep-alive HTTPS connection to a pool, with failover between its servers."""

import contextlib
import itertools
import math
import socket
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import urlsplit

import h11

from splittune.common.connecting import Target, connect_first, resolve_targets
from splittune.common.credentials import Credential, create_client_context
from splittune.common.errors import SplittuneError
from splittune.common.tcp import shorten_retransmission_timeout
from splittune.protocol.http_stream import HTTP_ERRORS, HttpStream
from splittune.protocol.messages import CONTENT_TYPE
from splittune.protocol.proxy import Proxy, find_proxy
from splittune.protocol.server_list import ServerList, normalize_url

# As the `Prefer` header, asks for `102 Processing` responses until the final one is ready.
PROGRESS_PREFERENCE = "processing"
# It repeats the `Connection` header. A proxy replaces only that one, and the server then sends no `102`.
SENT_CONNECTION_HEADER = "Sent-Connection"
PROGRESS_HEADERS = {"Prefer": PROGRESS_PREFERENCE, "Connection": "direct", SENT_CONNECTION_HEADER: "direct"}
_HTTPS_PORT = 443
_CONNECT_TIMEOUT_SECONDS = 4.0
_CONNECT_INTERVAL_SECONDS = 0.12  # While no server has answered, another is tried at this interval.
_FALLBACK_COUNT = 5


class ConnectionFailedError(SplittuneError):
    """A request got no complete response. The server may still have executed it."""


class UntrustedServerError(ConnectionFailedError):
    """The server's certificate is not valid under the credential's CA."""


@dataclass(frozen=True)
class Response:
    head: h11.Response
    body: bytes

    @property
    def status(self) -> int:
        return self.head.status_code

    @property
    def headers(self) -> dict[str, str]:
        """The names are in title case, such as `Retry-After`."""
        return {name.decode().title(): value.decode("latin-1") for name, value in self.head.headers}


class InactivityTimeouts(NamedTuple):
    """How long a server may send nothing in each phase of a request, in addition to a round trip."""

    handshake_seconds: float = math.inf
    request_seconds: float = math.inf


_DEFAULT_TIMEOUTS = InactivityTimeouts()


class _Route(NamedTuple):
    url: str
    host: str
    port: int
    proxy: Proxy | None


def _find_route(url: str) -> _Route:
    parts = urlsplit(url)
    host, port = parts.hostname or "", parts.port or _HTTPS_PORT
    return _Route(url, host, port, find_proxy(host, port))


def _resolve_route(url: str, timeout_seconds: float, *, is_fallback: bool) -> list[Target[_Route]]:
    route = _find_route(url)
    next_hop = route.proxy or route
    return resolve_targets(
        route, next_hop.host, next_hop.port, is_fallback=is_fallback, timeout_seconds=timeout_seconds
    )


class PoolConnection:
    """Sends requests to one server at a time, starting with urls[0]. Not thread-safe.

    If the selected server is slow to accept a connection, the first other one that accepts replaces it.
    """

    def __init__(
        self, urls: Sequence[str], credential: Credential, *, tcp_segment_bytes: int | None = None
    ) -> None:
        self.servers = ServerList(urls)
        self.url = self.request_url = self.servers.urls[0]  # The server of the next request, and of the last.
        self._headers = {"Authorization": credential.authorization, "Content-Type": CONTENT_TYPE}
        self._context = create_client_context(credential.ca_certificate)
        self._tcp_segment_bytes = tcp_segment_bytes
        self._connection: HttpStream | None = None
        self._round_trip_seconds = 0.0
        self._tls_sessions: dict[str, ssl.SSLSession] = {}  # By URL: servers do not share ticket keys.
        self._has_saved_session = False  # Of the current socket.

    def set_credential(self, credential: Credential) -> None:
        """credential must be of the same pool."""
        self._headers["Authorization"] = credential.authorization

    def select_server(self, url: str) -> None:
        """Send later requests to url."""
        if (url := normalize_url(url)) != self.url:
            self.close()
            self.url = url

    def fail_over(self) -> None:
        """Select another server, preferring one that has not failed recently."""
        self.close()  # With a single URL, a load balancer selects it for the new connection.
        self.servers.record_failure(self.url)
        if alternatives := self.servers.list_alternatives(self.url):
            self.select_server(alternatives[0])

    def connect(self, handshake_seconds: float) -> None:
        """Connect ahead of a request. Fails as `send_request` does."""
        with self._handle_failure("connecting to", ""):
            self._open_connection(_CONNECT_TIMEOUT_SECONDS, handshake_seconds)

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        timeout_seconds: float,
        inactivity: InactivityTimeouts = _DEFAULT_TIMEOUTS,
        headers: Mapping[str, str] | None = None,
        consume_body: Callable[[Iterator[bytes]], None] | None = None,
        should_continue: Callable[[], bool] = lambda: True,
    ) -> Response:
        """Send an idempotent request. timeout_seconds and inactivity limit each socket operation.

        If inactivity.request_seconds is finite, interim responses do not extend timeout_seconds.
        consume_body receives the body of a 200 response in place of the result. A call may be repeated
        from the start of the body. It must not raise OSError for a failure of its own.
        Once should_continue returns False, the result has only the start of the body.
        On a timeout or connection error, fails over and raises ConnectionFailedError.
        """
        deadline = time.monotonic() + (timeout_seconds if inactivity.request_seconds < math.inf else math.inf)
        with self._handle_failure(method, path):
            while True:
                is_reused = self._connection is not None
                try:
                    stream = self._open_connection(timeout_seconds, inactivity.handshake_seconds)
                    self._set_timeout(stream.sock, inactivity.request_seconds, timeout_seconds)
                    stream.send_request(method, path, {**self._headers, **(headers or {})}, body)
                    if is_reused:  # It has had no handshake, which would have found a failed machine as soon.
                        stream.check_delivery(inactivity.handshake_seconds + self._round_trip_seconds)
                    return self._read_response(stream, deadline, consume_body, should_continue)
                except HTTP_ERRORS as error:
                    if not is_reused or isinstance(error, TimeoutError):
                        raise
                    self.close()  # The server may have closed the idle connection.

    def close(self) -> None:
        """Close the socket. The next request reconnects."""
        if self._connection is not None:
            self._connection.sock.close()
            self._connection = None

    def _open_connection(self, timeout_seconds: float, handshake_seconds: float) -> HttpStream:
        self.request_url = self.url
        if self._connection is not None:
            return self._connection
        targets = _resolve_route(self.url, timeout_seconds, is_fallback=False)
        deadline = time.monotonic() + min(timeout_seconds, _CONNECT_TIMEOUT_SECONDS)
        route, tcp_socket, self._round_trip_seconds = connect_first(
            self._list_targets(targets),
            _CONNECT_INTERVAL_SECONDS,
            lambda: time.monotonic() < deadline,
            self._configure_socket,
        )
        if route.url != self.url:
            self.servers.record_failure(self.url)
        self.url = self.request_url = route.url
        self._headers["Host"] = urlsplit(route.url).netloc.encode("idna").decode()
        with tcp_socket:  # wrap_socket detaches it.
            self._set_timeout(tcp_socket, handshake_seconds, timeout_seconds)
            if route.proxy:
                route.proxy.open_tunnel(tcp_socket, route.host, route.port)
            session = self._tls_sessions.pop(self.url, None)  # A ticket is for one use.
            self._connection = HttpStream(self._context.wrap_socket(tcp_socket, session=session))
        self._has_saved_session = False
        return self._connection

    def _list_targets(self, first_targets: list[Target[_Route]]) -> Iterator[Target[_Route]]:
        """Resolve each name only when its turn comes."""
        yield from first_targets
        urls = itertools.cycle([*self.servers.list_alternatives(self.url), self.url])
        for url in itertools.islice(urls, _FALLBACK_COUNT):
            with contextlib.suppress(OSError, UnicodeError):
                yield from _resolve_route(url, _CONNECT_INTERVAL_SECONDS, is_fallback=True)

    def _configure_socket(self, tcp_socket: socket.socket) -> None:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        shorten_retransmission_timeout(tcp_socket)
        # CUBIC takes random loss for congestion, which doubles the time of an upload (journal/0380).
        with contextlib.suppress(AttributeError, OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        if self._tcp_segment_bytes is not None:
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, self._tcp_segment_bytes)

    def _set_timeout(self, sock: socket.socket, inactivity_seconds: float, max_seconds: float) -> None:
        if (seconds := min(inactivity_seconds + self._round_trip_seconds, max_seconds)) != sock.gettimeout():
            sock.settimeout(seconds)

    def _read_response(
        self,
        stream: HttpStream,
        deadline: float,
        consume_body: Callable[[Iterator[bytes]], None] | None,
        should_continue: Callable[[], bool],
    ) -> Response:
        head, chunks = stream.read_head(deadline), []
        self._save_session(stream.sock)
        if consume_body and head.status_code == HTTPStatus.OK:
            consume_body(stream.read_chunks())
        else:
            for chunk in stream.read_chunks(min_size_bytes=1):
                chunks.append(chunk)
                if not should_continue():
                    break
        if not stream.start_next_request():
            self.close()
        return Response(head, b"".join(chunks))

    def _save_session(self, sock: socket.socket) -> None:
        """Keep the session ticket, which TLS 1.3 delivers after the handshake, before the first response."""
        assert isinstance(sock, ssl.SSLSocket)
        if not self._has_saved_session and (session := sock.session) and session.has_ticket:
            self._tls_sessions = {
                url: old for url, old in self._tls_sessions.items() if url in self.servers.urls
            }
            self._tls_sessions[self.url] = session
        self._has_saved_session = True

    @contextlib.contextmanager
    def _handle_failure(self, action: str, path: str) -> Iterator[None]:
        try:
            yield
        except HTTP_ERRORS as error:
            proxy = _find_route(self.url).proxy
            route = f" through the proxy {proxy.host}:{proxy.port}" if proxy else ""
            message = f"{action} {self.url}{path}{route} failed: {error}"
            self.fail_over()
            if isinstance(error, ssl.SSLCertVerificationError):
                hint = "check that the credential belongs to this pool, and this machine's clock"
                raise UntrustedServerError(f"{message}; {hint}") from error
            raise ConnectionFailedError(message) from error
        except BaseException:
            self.close()  # An interrupted request leaves an unread response.
            raise
