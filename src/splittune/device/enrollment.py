"""Redeems an enrollment token and renews a credential, as docs/protocol.md specifies."""

import hashlib
import logging
import os
from pathlib import Path

from msgspec.structs import asdict, replace

from splittune.common.credentials import (
    Credential,
    Role,
    read_credential,
    write_credential,
    write_private_file,
)
from splittune.common.durability import sync_path
from splittune.common.errors import InvalidInputError
from splittune.common.names import normalize_name
from splittune.device.client import DeviceClient, RejectedError, UnknownRequestError
from splittune.protocol.messages import EnrollRequest, IssuedCredential, RejectionCause, RenewRequest

_SECRET_SIZE_BYTES = 32

logger = logging.getLogger(__name__)


class CredentialStore:
    """`credential` has the device's id, and until its enrollment, the other values of the token.

    Each pool and id has its own files, so a wrong configuration overwrites no credential.
    """

    def __init__(self, directory: Path, configured: Credential, serial_number: str | None) -> None:
        """Only reads directory. Raises InvalidInputError or OSError."""
        device_id = normalize_name(serial_number.strip()) if serial_number else ""
        if configured.role not in (Role.DEVICE, Role.ENROLLMENT):
            raise InvalidInputError(f"credential has role={configured.role}; expected {Role.DEVICE}")
        if configured.role is Role.ENROLLMENT and not device_id:
            raise InvalidInputError("an enrollment token needs the device's serial_number (--serial-number)")
        if configured.role is Role.DEVICE and device_id not in ("", configured.id):
            raise InvalidInputError(f"{serial_number=} differs from the credential's id={configured.id!r}")
        self.credential = replace(configured, id=device_id or configured.id)
        self._token = configured if configured.role is Role.ENROLLMENT else None
        owner = f"{self.credential.id}\n{''.join(configured.ca_certificate.split())}"
        self._path = directory / f"{hashlib.sha256(owner.encode(errors='replace')).hexdigest()[:16]}.json"
        self._secret_path = self._path.with_suffix(".secret")
        self._secret = self._secret_path.read_bytes() if self._secret_path.exists() else b""
        self._is_secret_unsent = False
        try:
            if (stored := read_credential(self._path)).generation > configured.generation:
                self.credential = stored
        except FileNotFoundError:
            pass
        except InvalidInputError as error:
            logger.warning("Ignoring the stored credential: %s", error)

    @property
    def has_token(self) -> bool:
        return self._token is not None

    def start_request(self) -> None:
        """Make the next `finish_request` obtain a new credential, also after a restart."""
        if len(self._secret) != _SECRET_SIZE_BYTES:
            secret = os.urandom(_SECRET_SIZE_BYTES)
            self._path.parent.mkdir(mode=0o700, exist_ok=True)
            write_private_file(self._secret_path, secret, is_durable=True)
            for directory in self._path.parents[:2]:
                sync_path(directory)
            self._secret, self._is_secret_unsent = secret, True

    def finish_request(self, client: DeviceClient) -> None:
        """Make one attempt if an enrollment or a renewal is due. Call it before any other request."""
        if not self._secret and self.credential.role is Role.DEVICE:
            return
        self.start_request()
        is_first_attempt, self._is_secret_unsent = self._is_secret_unsent, False
        try:
            issued = self._request_credential(client)
        except UnknownRequestError:
            if is_first_attempt:  # No pool has the secret, and keeping it would prevent training.
                self._discard_secret()
            raise
        credential = Credential(
            **asdict(issued), role=Role.DEVICE, ca_certificate=self.credential.ca_certificate
        )
        write_credential(self._path, credential, is_durable=True)
        sync_path(self._path.parent)
        client.connection.set_credential(credential)
        self.credential = credential
        self._discard_secret()
        logger.info("Received a credential for device_id=%r at site=%r", credential.id, credential.site)

    def _request_credential(self, client: DeviceClient) -> IssuedCredential:
        if self.credential.role is Role.DEVICE:
            try:
                return client.request_credential(RenewRequest(secret=self._secret), self.credential)
            except RejectedError as error:
                if error.cause is not RejectionCause.UNAUTHORIZED or self._token is None:
                    raise
        assert self._token is not None
        request = EnrollRequest(serial_number=self.credential.id, secret=self._secret)
        return client.request_credential(request, self._token)

    def _discard_secret(self) -> None:
        self._secret_path.unlink(missing_ok=True)
        self._secret = b""
