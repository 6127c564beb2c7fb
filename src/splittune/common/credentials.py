"""The credential file of a device, operator or monitor, and the TLS context that trusts only its pool."""

import os
import re
import socket
import ssl
from enum import StrEnum
from pathlib import Path
from typing import Any

import msgspec

from splittune.common.errors import InvalidInputError

CREDENTIAL_FORMAT_VERSION = 1
# Every server of a pool presents this name, so certificates do not depend on hosts or IP addresses.
SERVER_NAME = "pool.splittune.internal"


class Role(StrEnum):
    DEVICE = "device"
    OPERATOR = "operator"
    MONITOR = "monitor"  # Reads status and metrics only.
    ENROLLMENT = "enrollment"  # Only obtains a device's credential.


class Credential(msgspec.Struct, frozen=True, kw_only=True):
    """All that a client needs besides a URL. Servers trust only the id, site and role inside token."""

    format_version: int = CREDENTIAL_FORMAT_VERSION
    id: str
    site: str
    role: Role
    token: str
    ca_certificate: str  # PEM
    generation: int = 0  # See `protocol.enrollment`. Above 0 if the pool has issued the credential.

    @property
    def authorization(self) -> str:
        """The value of the `Authorization` header."""
        return f"Bearer {self.token}"

    def __repr__(self) -> str:
        # Omits the token, which would otherwise reach logs and tracebacks.
        return f"Credential(id={self.id!r}, site={self.site!r}, role={self.role.value!r})"


def read_credential(path: Path) -> Credential:
    """Return the credential in the JSON file at path. Raises InvalidInputError or OSError."""
    try:
        credential = msgspec.json.decode(Path(path).read_text(encoding="utf-8-sig"), type=Credential)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{path} is not a credential file: {error}") from error
    if credential.format_version != CREDENTIAL_FORMAT_VERSION:
        raise InvalidInputError(
            f"{path} has format_version={credential.format_version}; expected {CREDENTIAL_FORMAT_VERSION}"
        )
    if not re.fullmatch(r"[!-~]+", credential.token):
        raise InvalidInputError(
            f"the token in {path} has a space, a line break or another invalid character; copy the file again"
        )
    return credential


def write_credential(path: Path, credential: Credential, *, is_durable: bool = False) -> None:
    """Write credential as a JSON file that only its owner can read."""
    write_private_file(
        path, msgspec.json.format(msgspec.json.encode(credential)) + b"\n", is_durable=is_durable
    )


def write_private_file(path: Path, content: bytes, *, is_durable: bool = False) -> None:
    """Atomically replace path with a file of mode 0600; is_durable syncs the content before the rename."""
    temporary_path = path.with_name(f".{os.urandom(8).hex()}.tmp")
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(content)
            if is_durable:
                file.flush()
                os.fsync(file.fileno())
        os.replace(temporary_path, path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise


class _PoolClientContext(ssl.SSLContext):
    """Verifies SERVER_NAME in place of the host name that an HTTP library passes."""

    def wrap_socket(self, sock: socket.socket, *args: Any, **kwargs: Any) -> ssl.SSLSocket:
        return super().wrap_socket(sock, *args, **{**kwargs, "server_hostname": SERVER_NAME})

    def wrap_bio(
        self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, *args: Any, **kwargs: Any
    ) -> ssl.SSLObject:
        return super().wrap_bio(incoming, outgoing, *args, **{**kwargs, "server_hostname": SERVER_NAME})


def create_client_context(ca_certificate: str) -> ssl.SSLContext:
    """Return a context that accepts the servers of one pool at any host or IP address.

    It works unchanged with `http.client`, `urllib`, `asyncio` and `aiohttp`.
    """
    context = _PoolClientContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # A system's OpenSSL may prefer P-384, which makes a handshake several times as costly (journal/0152).
    # P-256 is the certificates' curve. From 3.5 on, selecting it would disable post-quantum key exchange.
    if ssl.OPENSSL_VERSION_INFO < (3, 5):
        context.set_ecdh_curve("prime256v1")
    try:
        context.load_verify_locations(cadata=ca_certificate)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise InvalidInputError(f"ca_certificate is not a PEM certificate: {error}") from error
    return context
