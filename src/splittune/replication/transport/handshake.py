"""Authenticates a new connection and agrees on the key of its frames.

Inside a mutual-TLS session, the connecting side sends a hash of the transport version and the job id.
The accepting side answers with its own hash and, only if the two are equal, a random key. Each side
has then read every TLS byte, and the connection carries frames from the connecting side.
"""

import hashlib
import os
import socket
import ssl

from splittune.common.secrets import SecretsDirectory
from splittune.replication.transport.frames import KEY_SIZE_BYTES

TRANSPORT_VERSION = 1
HANDSHAKE_TIMEOUT_SECONDS = 3.0


class ForeignPeerError(ConnectionError):
    """The peer holds a certificate of this pool's CA, but runs another job or transport version."""


class Authenticator:
    """Both methods block, raise OSError on failure, and return the key with the socket non-blocking."""

    def __init__(self, secrets: SecretsDirectory, job_id: str) -> None:
        self._secrets = secrets
        self._job_id = job_id
        # Successor jobs share certificates, so TLS alone does not tell their servers apart.
        self._job_hash = hashlib.sha256(f"{TRANSPORT_VERSION}/{job_id}".encode()).digest()
        self.reload_certificate()

    def reload_certificate(self) -> None:
        self._client_context, self._server_context = self._secrets.create_peer_contexts()

    def authenticate_outbound(self, connection: socket.socket) -> bytes:
        connection.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
        with connection.dup() as duplicate, self._client_context.wrap_socket(duplicate) as session:
            session.sendall(self._job_hash)
            self._check_job_hash(_receive_exactly(session, len(self._job_hash)))
            key = _receive_exactly(session, KEY_SIZE_BYTES)
        connection.setblocking(False)
        return key

    def authenticate_inbound(self, connection: socket.socket) -> bytes:
        connection.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
        with (
            connection.dup() as duplicate,
            self._server_context.wrap_socket(duplicate, server_side=True) as session,
        ):
            job_hash = _receive_exactly(session, len(self._job_hash))
            key = os.urandom(KEY_SIZE_BYTES) if job_hash == self._job_hash else b""
            session.sendall(self._job_hash + key)
            self._check_job_hash(job_hash)
        connection.setblocking(False)
        return key

    def _check_job_hash(self, job_hash: bytes) -> None:
        if job_hash != self._job_hash:
            raise ForeignPeerError(
                f"the peer does not run job_id={self._job_id} with transport version {TRANSPORT_VERSION}"
            )


def _receive_exactly(session: ssl.SSLSocket, size_bytes: int) -> bytes:
    content = b""
    while len(content) < size_bytes:
        if not (received := session.recv(size_bytes - len(content))):
            raise ConnectionResetError("the peer closed the connection during the handshake")
        content += received
    return content
