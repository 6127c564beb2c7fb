"""The secrets directory of a job.

| File            | Content                           | Needed by                          |
|-----------------|-----------------------------------|------------------------------------|
| `ca.crt`        | CA certificate                    | servers, `enroll`                  |
| `ca.key`        | CA private key                    | reissuing the server certificate   |
| `server.pem`    | Server certificate and key        | servers                            |
| `balancer.pem`  | Optional certificate and key      | a load balancer that ends TLS      |
| `signing.json`  | Signing key, and markers of pools | servers, `enroll`                  |
| `operator.json` | Operator credential               | administration                     |
| `monitor.json`  | Read-only credential              | Prometheus, the dashboard          |
| `enrolled.json` | Enrolled device ids and sites     | `enroll`, `limit-site`             |
| `access.json`   | Access rules at the last `export` | `prepare` of a successor job       |

`prepare` writes only the certificates. The signing key and the credentials follow at their first use, and
the key's file later gets the marker of the job's pool. So a copy of the job that could serve that pool's
devices also shows that the pool exists (journal/1364).
"""

import contextlib
import os
import shutil
import ssl
import tempfile
import unicodedata
from collections.abc import Iterator, Sequence
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

from splittune.common.certificates import (
    SERVER_VALIDITY_DAYS,
    create_authority,
    decode_certified_key,
    issue_server_certificate,
)
from splittune.common.credentials import (
    Credential,
    Role,
    create_client_context,
    read_credential,
    write_credential,
    write_private_file,
)
from splittune.common.durability import lock_directory, sync_path
from splittune.common.errors import InvalidInputError
from splittune.common.names import is_printable_name, normalize_name
from splittune.common.signing import SIGNING_KEY_SIZE_BYTES, Identity, InvalidTokenError, Signer

# Percent-encoding triples a byte at most, so an id always fits in a 255-byte file name.
MAX_NAME_SIZE_BYTES = 80
# For `shutil.copytree`. Any concurrent operator command replaces these files; see `SeenPositions`.
ignore_transient_files = shutil.ignore_patterns("*.positions", ".*.tmp")
_VERIFICATION_ERRORS = InvalidSignature, InvalidTokenError, UnsupportedAlgorithm, x509.InvalidVersion


class PoolMarker(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    pool_id: str
    metadata_options: str  # The options of `serve` that select the pool's record.


class _SigningKeyFile(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1]
    pools: dict[str, PoolMarker] = {}  # By job_id, since a successor job inherits the file.
    key: Annotated[bytes, msgspec.Meta(min_length=SIGNING_KEY_SIZE_BYTES)]


def validate_name(parameter: str, value: str) -> None:
    """Raise InvalidInputError unless value is usable as a device id, an operator id or a site."""
    if not value or not is_printable_name(value) or value != value.strip():
        raise InvalidInputError(
            f"{parameter}={value[:100]!r} must be non-empty printable text without surrounding spaces"
        )
    if len(value.encode()) > MAX_NAME_SIZE_BYTES:
        raise InvalidInputError(f"{parameter}={value[:100]!r} exceeds {MAX_NAME_SIZE_BYTES} bytes of UTF-8")


def parse_name(parameter: str, value: str) -> str:
    """Return the normalized device id or site. Raises InvalidInputError."""
    name = normalize_name(value)
    validate_name(parameter, name)
    return name


class SecretsDirectory:
    """Reads each file on first use, so a machine needs only the files of its role."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.ca_certificate_path = path / "ca.crt"
        self.ca_key_path = path / "ca.key"
        # One file holds the certificate and its key, so that a rename replaces both atomically.
        self.server_certificate_path = path / "server.pem"
        self.signing_key_path = path / "signing.json"
        self.operator_credential_path = path / "operator.json"
        self.monitor_credential_path = path / "monitor.json"
        self.enrolled_devices_path = path / "enrolled.json"

    @cached_property
    def ca_certificate(self) -> str:
        return self.ca_certificate_path.read_text(encoding="ascii", errors="replace")

    @cached_property
    def signer(self) -> Signer:
        return Signer(self._read_signing_key().key)

    def is_signing_key_pending(self) -> bool:
        """Return whether no file shows that the key has been generated, as after `prepare`."""
        paths = self.signing_key_path, self.operator_credential_path, self.monitor_credential_path
        return not any(path.exists() for path in (*paths, self.enrolled_devices_path))

    def initialize_signing_key(self) -> None:
        """Generate the key and the operator's and monitor's credentials, unless that has happened."""
        with lock_directory(self.path):
            if self.monitor_credential_path.exists() or self.enrolled_devices_path.exists():
                return  # A missing key is then an error, since a new one would invalidate the credentials.
            if self.is_signing_key_pending():
                self._write_signing_key(
                    _SigningKeyFile(format_version=1, key=os.urandom(SIGNING_KEY_SIZE_BYTES))
                )
            for role, path in (
                (Role.OPERATOR, self.operator_credential_path),
                (Role.MONITOR, self.monitor_credential_path),
            ):
                if not path.exists():
                    write_credential(path, self.issue_credential(role.value, role=role), is_durable=True)
                    sync_path(self.path)

    def read_pool_marker(self, job_id: str) -> PoolMarker | None:
        return self._read_signing_key().pools.get(job_id) if self.signing_key_path.exists() else None

    def write_pool_marker(self, job_id: str, marker: PoolMarker) -> None:
        with lock_directory(self.path):
            file = self._read_signing_key()
            self._write_signing_key(msgspec.structs.replace(file, pools=file.pools | {job_id: marker}))

    def _read_signing_key(self) -> _SigningKeyFile:
        try:
            return msgspec.json.decode(self.signing_key_path.read_bytes(), type=_SigningKeyFile)
        except FileNotFoundError as error:
            raise InvalidInputError(
                f"{self.signing_key_path} is missing. A job's first `enroll` or `create-pool` generates it; "
                "if one has run, use a copy of the job from after that command"
            ) from error
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InvalidInputError(f"{self.signing_key_path} is not a signing key: {error}") from error

    def _write_signing_key(self, file: _SigningKeyFile) -> None:
        write_private_file(self.signing_key_path, msgspec.json.encode(file), is_durable=True)
        sync_path(self.path)

    def issue_credential(self, holder_id: str, site: str = "", role: Role = Role.DEVICE) -> Credential:
        """Return a credential without writing anything. Equal arguments give an equal credential."""
        validate_name(f"{role}_id", holder_id)
        if not unicodedata.is_normalized("NFC", holder_id):
            # Otherwise revoking the id, as an operator types it, would not match the credential.
            raise InvalidInputError(f"{role}_id={holder_id!a} must use composed accents (Unicode NFC)")
        if site:
            validate_name("site", site)
        token = self.signer.sign_token(Identity(role=role, id=holder_id, site=site))
        return Credential(id=holder_id, site=site, role=role, token=token, ca_certificate=self.ca_certificate)

    def verify_files(self, accepted_credential: Credential | None = None) -> None:
        """Check keys, certificates and credentials against each other. Raises InvalidInputError or OSError.

        Only `ca.crt` and `signing.json` must be readable. accepted_credential has passed the pool's check.
        """
        with _report_mismatch(self.ca_certificate_path, "its own signature"):
            authority = x509.load_pem_x509_certificate(self.ca_certificate.encode())
            authority.verify_directly_issued_by(authority)
        unreadable = contextlib.suppress(FileNotFoundError, PermissionError)
        encrypted = contextlib.suppress(TypeError)  # That is how `load_pem_private_key` asks for a password.
        with _report_mismatch(self.ca_key_path, self.ca_certificate_path), unreadable, encrypted:
            decode_certified_key(self.ca_certificate.encode(), self.ca_key_path.read_bytes())
        with _report_mismatch(self.server_certificate_path, self.ca_certificate_path), unreadable:
            content = self.server_certificate_path.read_bytes()
            decode_certified_key(content, content).certificate.verify_directly_issued_by(authority)
        signer, credentials = self.signer, {}
        for path in (self.operator_credential_path, self.monitor_credential_path):
            with unreadable:
                credentials[str(path)] = read_credential(path)
        if accepted_credential:
            credentials["the credential that the pool accepts"] = accepted_credential
        for name, credential in credentials.items():
            with _report_mismatch(self.signing_key_path, name):
                signer.verify_token(credential.token)
            with _report_mismatch(self.ca_certificate_path, name):
                if x509.load_pem_x509_certificate(credential.ca_certificate.encode()) != authority:
                    raise ValueError("the certificates differ")

    def write_monitor_credential(self) -> None:
        write_credential(self.monitor_credential_path, self.issue_credential("monitor", role=Role.MONITOR))

    def create_server_context(self) -> ssl.SSLContext:
        """Return the context of the HTTPS listener, whose clients authenticate with tokens."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version = ssl.TLSVersion.TLSv1_2  # Android 9 and older lack TLS 1.3.
        context.num_tickets = 1  # A device has one connection.
        self.load_server_certificate(context)
        return context

    def create_peer_contexts(self) -> tuple[ssl.SSLContext, ssl.SSLContext]:
        """Return the (client, server) contexts for mutual TLS between servers."""
        client_context = create_client_context(self.ca_certificate)
        self.load_server_certificate(client_context)
        server_context = self.create_server_context()
        server_context.minimum_version = ssl.TLSVersion.TLSv1_3
        server_context.verify_mode = ssl.CERT_REQUIRED
        server_context.num_tickets = 0
        server_context.load_verify_locations(cadata=self.ca_certificate)
        return client_context, server_context

    def load_server_certificate(self, context: ssl.SSLContext) -> None:
        """Make new connections of context use the certificate that is on disk now."""
        try:
            context.load_cert_chain(self.server_certificate_path)
        except OSError as error:
            raise InvalidInputError(f"cannot load {self.server_certificate_path}: {error}") from error

    def read_certificate_expiry(self) -> datetime:
        """Return the time at which the server certificate or the CA expires, whichever is earlier."""
        return min(
            x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
            for path in (self.server_certificate_path, self.ca_certificate_path)
        )

    def reissue_server_certificate(
        self, *, hosts: Sequence[str] = (), validity_days: int = SERVER_VALIDITY_DAYS
    ) -> None:
        """Replace the server key and certificate. Credentials and the previous certificate stay valid.

        Without hosts, it keeps those of the previous certificate.
        """
        with contextlib.suppress(OSError, ValueError):  # A rotation also replaces a missing or damaged file.
            extensions = x509.load_pem_x509_certificate(self.server_certificate_path.read_bytes()).extensions
            names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
            hosts = hosts or [str(name.value) for name in names]
        self.write_certificate(
            self.server_certificate_path, hosts=hosts, validity_days=validity_days, is_peer=True
        )

    def write_certificate(
        self, path: Path, *, hosts: Sequence[str], validity_days: int, is_peer: bool
    ) -> None:
        """Write a new certificate and its key to path; see `issue_server_certificate`."""
        try:
            authority = decode_certified_key(self.ca_certificate.encode(), self.ca_key_path.read_bytes())
        except ValueError as error:
            raise InvalidInputError(f"cannot use {self.ca_key_path}: {error}") from error
        server = issue_server_certificate(
            authority, hosts=hosts, validity_days=validity_days, is_peer=is_peer
        )
        content = server.encode_certificate() + server.encode_private_key()
        write_private_file(path, content, is_durable=True)
        sync_path(path.parent)


@contextlib.contextmanager
def _report_mismatch(path: Path, reference: Path | str) -> Iterator[None]:
    try:
        yield
    except (ValueError, TypeError, *_VERIFICATION_ERRORS) as error:
        raise InvalidInputError(
            f"{path} does not match {reference} ({str(error) or type(error).__name__}); "
            "restore the damaged file from another copy of the job"
        ) from error


def create_secrets(path: Path, *, has_signing_key: bool = True) -> SecretsDirectory:
    """Create a secrets directory of mode 0700 at path, atomically. Existing secrets are never replaced."""
    if path.exists() and any(path.iterdir()):
        raise InvalidInputError(f"secrets directory {path} is not empty")
    path.parent.mkdir(parents=True, exist_ok=True)
    staged = SecretsDirectory(Path(tempfile.mkdtemp(prefix=".secrets-", dir=path.parent)))
    try:
        authority = create_authority()
        write_private_file(staged.ca_certificate_path, authority.encode_certificate())
        write_private_file(staged.ca_key_path, authority.encode_private_key())
        staged.reissue_server_certificate()
        if has_signing_key:
            staged.initialize_signing_key()
        for staged_path in (*staged.path.iterdir(), staged.path):
            sync_path(staged_path)
        staged.path.rename(path)
    finally:
        shutil.rmtree(staged.path, ignore_errors=True)
    sync_path(path.parent)
    return SecretsDirectory(path)
