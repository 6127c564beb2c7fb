"""HTTP/1.1 requests on one blocking socket, parsed by h11."""

import math
import selectors
import socket
import time
from collections.abc import Iterator, Mapping

import h11

from splittune.common.tcp import is_peer_silent

HTTP_ERRORS = (OSError, UnicodeError, h11.ProtocolError)
_CHUNK_SIZE_BYTES = 1 << 20
_TLS_RECORD_BYTES = 1 << 14


class HttpStream:
    """The socket's timeout limits each read and write. Methods raise one of HTTP_ERRORS."""

    def __init__(self, sock: socket.socket) -> None:
        self.sock = sock
        self._parser = h11.Connection(h11.CLIENT)

    def send_request(
        self, method: str, target: str, headers: Mapping[str, str], body: bytes | None = None
    ) -> None:
        """Send the headers and the body in one write."""
        fields = [(name.encode(), value.encode("latin-1")) for name, value in headers.items()]
        if body is not None:
            fields.append((b"Content-Length", b"%d" % len(body)))
        head = self._parser.send(h11.Request(method=method, target=target, headers=fields))
        request = head + self._parser.send(h11.Data(body or b""))
        self._parser.send(h11.EndOfMessage())
        # Each TLS record is a separate write, which would end with a short packet and wake the server.
        is_corked = len(request) > _TLS_RECORD_BYTES and hasattr(socket, "TCP_CORK")
        if is_corked:
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        self.sock.sendall(request)
        if is_corked:
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)

    def check_delivery(self, timeout_seconds: float) -> None:
        """Raise TimeoutError if the peer's machine acknowledges no part of the request in that time.

        Otherwise wait for the first data, as a read does.
        """
        socket_seconds = self.sock.gettimeout()
        if socket_seconds is None or socket_seconds <= timeout_seconds or self._has_data(timeout_seconds):
            return
        if is_peer_silent(self.sock, timeout_seconds):
            raise TimeoutError("the server's machine acknowledged no part of the request")
        if not self._has_data(socket_seconds - timeout_seconds):
            raise TimeoutError("timed out while waiting for the response")

    def read_head(self, deadline: float = math.inf) -> h11.Response:
        """Return the final response, skipping interim ones until deadline, a monotonic time."""
        while not isinstance(event := self._read_event(), h11.Response):
            if time.monotonic() > deadline:
                raise TimeoutError("timed out while the server was processing the request")
        return event

    def read_chunks(self, min_size_bytes: int = _CHUNK_SIZE_BYTES) -> Iterator[bytes]:
        """Yield the body of the response."""
        chunk = bytearray()
        while isinstance(event := self._read_event(), h11.Data):
            chunk += event.data
            if len(chunk) >= min_size_bytes:
                yield bytes(chunk)
                chunk.clear()
        if chunk:
            yield bytes(chunk)

    def start_next_request(self) -> bool:
        """Return whether the connection can carry another request."""
        if is_reusable := self._parser.our_state is self._parser.their_state is h11.DONE:
            self._parser.start_next_cycle()
        return is_reusable

    def _read_event(self) -> object:
        while (event := self._parser.next_event()) is h11.NEED_DATA:
            if not (data := self._receive_data()) and self._parser.their_state is h11.SEND_RESPONSE:
                raise ConnectionResetError("the server closed the connection without a response")
            self._parser.receive_data(data)
        if event is h11.PAUSED:
            raise ConnectionAbortedError("the server switched to another protocol")
        return event

    def _receive_data(self) -> bytes:
        """`ssl` also times out if this thread was not scheduled in time, even though data has arrived."""
        while True:
            try:
                return self.sock.recv(_TLS_RECORD_BYTES)
            except TimeoutError:
                if not self._has_data(0):
                    raise

    def _has_data(self, timeout_seconds: float) -> bool:
        with selectors.PollSelector() as selector:
            selector.register(self.sock, selectors.EVENT_READ)
            return bool(selector.select(timeout_seconds))
