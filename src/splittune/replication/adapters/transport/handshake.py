"""Authenticates a new connection and agrees on the key of its frames.

Inside a mutual-TLS session, the connecting side sends its hello. The accepting side answers with its own
and, only if the two are compatible, a random key. Each side has then read every TLS byte, and the
connection carries frames from the connecting side.

A connection that starts with an HTTP `CONNECT` instead is a tunnel: it carries HTTPS with mutual TLS.
"""

import importlib.metadata
import os
import socket
import ssl

import msgspec

from splittune.common.secrets import SecretsDirectory
from splittune.replication.adapters.transport.frames import KEY_SIZE_BYTES

PEER_PROTOCOL_VERSION = 5  # Covers the frames and every message in them.
HANDSHAKE_TIMEOUT_SECONDS = 3.0
_HELLO_PREFIX = b"splittune peer hello".ljust(32)
_HELLO_SIZE_BYTES = 1024
_MAX_CONNECT_REQUEST_BYTES = 4096


class IncompatiblePeerError(ConnectionError):
    """The peer holds a certificate of this pool's CA, but runs another job or peer protocol."""


class _Hello(msgspec.Struct):
    """JSON, padded with spaces. Later releases may add fields."""

    release: str
    protocol_version: int
    job_id: str  # Successor jobs share certificates, so TLS alone does not tell their servers apart.


class Authenticator:
    """Both methods block, raise OSError on failure, and return the key with the socket non-blocking."""

    def __init__(self, secrets: SecretsDirectory, job_id: str) -> None:
        self._secrets = secrets
        self._hello = _Hello(importlib.metadata.version("splittune"), PEER_PROTOCOL_VERSION, job_id)
        self._encoded_hello = _HELLO_PREFIX + msgspec.json.encode(self._hello).ljust(_HELLO_SIZE_BYTES)
        self.reload_certificate()

    def reload_certificate(self) -> None:
        self.client_context, self.server_context = self._secrets.create_peer_contexts()

    def authenticate_outbound(self, connection: socket.socket) -> bytes:
        connection.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
        with connection.dup() as duplicate, self.client_context.wrap_socket(duplicate) as session:
            session.sendall(self._encoded_hello)
            if error := self._find_incompatibility(_receive_hello(session)):
                raise error
            key = _receive_exactly(session, KEY_SIZE_BYTES)
        connection.setblocking(False)
        return key

    def authenticate_inbound(self, connection: socket.socket) -> bytes | None:
        """Return None for a tunnel, whose TLS handshake the caller must do with `server_context`."""
        connection.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
        key = None
        if connection.recv(1, socket.MSG_PEEK) == b"C":
            _accept_tunnel(connection)
        else:
            with (
                connection.dup() as duplicate,
                self.server_context.wrap_socket(duplicate, server_side=True) as session,
            ):
                if error := self._find_incompatibility(_receive_hello(session)):
                    session.sendall(self._encoded_hello)
                    raise error
                key = os.urandom(KEY_SIZE_BYTES)
                session.sendall(self._encoded_hello + key)
        connection.setblocking(False)
        return key

    def _find_incompatibility(self, peer: _Hello) -> IncompatiblePeerError | None:
        own = self._hello
        if peer.protocol_version != own.protocol_version:
            return IncompatiblePeerError(
                f"the peer runs release {peer.release} (peer protocol {peer.protocol_version}) and this "
                f"server runs release {own.release} (peer protocol {own.protocol_version}); "
                "stop every server of the older release before starting the newer one"
            )
        if peer.job_id != own.job_id:
            return IncompatiblePeerError(f"the peer runs job_id={peer.job_id}; expected {own.job_id}")
        return None


def _accept_tunnel(connection: socket.socket) -> None:
    """The target is ignored: a tunnel always ends at this server."""
    request = b""
    while not request.endswith(b"\r\n\r\n"):
        if not (received := connection.recv(_MAX_CONNECT_REQUEST_BYTES - len(request))):
            raise ConnectionResetError("the CONNECT request is incomplete or too long")
        request += received
    connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")


def _receive_hello(session: ssl.SSLSocket) -> _Hello:
    if _receive_exactly(session, len(_HELLO_PREFIX)) != _HELLO_PREFIX:
        raise IncompatiblePeerError("the peer sent no hello of this protocol")
    try:
        return msgspec.json.decode(_receive_exactly(session, _HELLO_SIZE_BYTES), type=_Hello)
    except msgspec.DecodeError as error:
        raise IncompatiblePeerError(f"the peer's hello is invalid: {error}") from error


def _receive_exactly(session: ssl.SSLSocket, size_bytes: int) -> bytes:
    content = b""
    while len(content) < size_bytes:
        if not (received := session.recv(size_bytes - len(content))):
            raise ConnectionResetError("the peer closed the connection during the handshake")
        content += received
    return content
