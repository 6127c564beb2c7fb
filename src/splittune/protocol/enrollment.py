"""The replicated commands of enrollment. `replication.state.enrollments` applies them (journal/1602).

A credential has a generation, and is valid unless the pool has recorded a higher one for its device. A new
generation is at least the Unix time in seconds, so it also exceeds those that a restore has erased.
A credential also names its enrollment token, so a restored or successor pool can recover the enrollment.
"""

import msgspec

MIN_SECRET_SIZE_BYTES = 16
MAX_SECRET_SIZE_BYTES = 64
SECRET_HASH_SIZE_BYTES = 16
MAX_DEVICE_LIMIT = 10_000_000
DEVICE_BATCH_SIZE = 10_000  # Every member applies a command on its event loop.


class EnrollmentToken(msgspec.Struct, frozen=True, kw_only=True):
    token_id: str
    site: str
    expiry_seconds: int  # Unix time.
    device_limit: int
    device_count: int = 0  # Of its enrollments. A reset does not lower it.
    is_revoked: bool = False
    are_devices_reset: bool = False  # Then no credential that names this token is valid.

    @property
    def is_placeholder(self) -> bool:
        """Whether the token is newer than the pool's backup or access rules, which lack its other values."""
        return self.device_limit == 0


class EnrollmentTokenList(msgspec.Struct, frozen=True):
    tokens: list[EnrollmentToken]  # Oldest first.


class Claim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A device's request for a credential. Its retries have the same secret_hash."""

    device_key: int
    secret_hash: bytes
    token_id: str | None  # None for a renewal.
    generation: int = 0  # Of the credential that a renewal replaces.


class BaseEnrollmentCommand(msgspec.Struct, frozen=True, kw_only=True):
    """None of these affects which steps a round admits."""

    after_version: int | None = None  # See `protocol.control`.


class AddEnrollmentToken(BaseEnrollmentCommand, frozen=True, tag="add_enrollment_token"):
    token_id: str
    site: str
    expiry_seconds: int
    device_limit: int

    def build_token(self) -> EnrollmentToken:
        return msgspec.convert(self, EnrollmentToken, from_attributes=True)


class RevokeEnrollmentToken(BaseEnrollmentCommand, frozen=True, tag="revoke_enrollment_token"):
    token_id: str
    resets_devices: bool = False
    allows_unknown_token: bool = False
    min_generation: int = 0  # The server sets it.


class ReserveDevices(BaseEnrollmentCommand, frozen=True, tag="reserve_devices"):
    """Keeps tokens from taking the ids of credential files."""

    device_ids: list[str]
    are_new: bool = False  # Makes it a conflict that the pool has issued a credential for one of them.


class MoveDevices(BaseEnrollmentCommand, frozen=True, tag="move_devices"):
    device_ids: list[str]
    site: str


class ResetDevices(BaseEnrollmentCommand, frozen=True, tag="reset_devices"):
    """Invalidates the devices' credentials, and lets a token enroll each id once more."""

    device_ids: list[str]
    min_generation: int = 0  # The server sets it.


class GrantClaims(BaseEnrollmentCommand, frozen=True, tag="grant_claims"):
    """Only servers issue it."""

    claims: list[Claim]
    min_generation: int


class UnrecordedCredential(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A signed credential whose generation exceeds the one in the ledger."""

    device_key: int
    generation: int
    token_id: str | None


class RecordCredentials(BaseEnrollmentCommand, frozen=True, tag="record_credentials"):
    """Only servers issue it."""

    credentials: list[UnrecordedCredential]


EnrollmentCommand = (
    AddEnrollmentToken
    | RevokeEnrollmentToken
    | ReserveDevices
    | MoveDevices
    | ResetDevices
    | GrantClaims
    | RecordCredentials
)
