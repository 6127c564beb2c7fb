"""`POST /v1/enroll` and `POST /v1/renew`, and the checks of an operator's enrollment commands."""

import asyncio
import hashlib
import time
from datetime import UTC, datetime

from msgspec.structs import replace

from splittune.common.credentials import Role
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import parse_name
from splittune.common.signing import Identity
from splittune.protocol.enrollment import (
    DEVICE_BATCH_SIZE,
    MAX_DEVICE_LIMIT,
    MAX_SECRET_SIZE_BYTES,
    MIN_SECRET_SIZE_BYTES,
    SECRET_HASH_SIZE_BYTES,
    AddEnrollmentToken,
    Claim,
    EnrollmentCommand,
    GrantClaims,
    MoveDevices,
    RecordCredentials,
    ReserveDevices,
    ResetDevices,
    RevokeEnrollmentToken,
)
from splittune.protocol.messages import (
    EnrollRequest,
    IssuedCredential,
    RefusalCause,
    RejectionCause,
    RenewRequest,
)
from splittune.protocol.step_records import REHEARSAL_SITE
from splittune.replication.state.statistics import OTHER_SITES
from splittune.server.admission.shared_call import SharedCall
from splittune.server.interface import (
    Caller,
    build_caller,
    build_refusal,
    build_rejection,
    build_replacement_rejection,
)
from splittune.server.replies import decode_message
from splittune.server.services import Services

_BATCH_INTERVAL_SECONDS = 0.2  # Of this server's reads of etcd, and of its commands.
_MAX_EXPIRY_SECONDS = int(datetime(9999, 1, 1, tzinfo=UTC).timestamp())


def normalize_enrollment_command(command: EnrollmentCommand) -> EnrollmentCommand:
    """Validate an operator's command, and normalize its names. Raises InvalidInputError."""
    if isinstance(command, GrantClaims | RecordCredentials):
        raise InvalidInputError(f"only a server can issue type={command.__struct_config__.tag}")
    if isinstance(command, ReserveDevices | MoveDevices | ResetDevices):
        if (id_count := len(command.device_ids)) > DEVICE_BATCH_SIZE:
            raise InvalidInputError(f"device_ids has {id_count:,} ids; at most {DEVICE_BATCH_SIZE:,} fit")
        command = replace(command, device_ids=[parse_name("device_id", name) for name in command.device_ids])
    if isinstance(command, AddEnrollmentToken | MoveDevices):
        command = replace(command, site=parse_name("site", command.site))
        if command.site in (REHEARSAL_SITE, OTHER_SITES):
            raise InvalidInputError(f"site={command.site!r} is reserved; choose another site name")
    if isinstance(command, AddEnrollmentToken | RevokeEnrollmentToken):
        command = replace(command, token_id=parse_name("token_id", command.token_id))
    if isinstance(command, RevokeEnrollmentToken | ResetDevices):
        command = replace(command, min_generation=_get_min_generation())
    if isinstance(command, AddEnrollmentToken):
        for name, maximum in (("device_limit", MAX_DEVICE_LIMIT), ("expiry_seconds", _MAX_EXPIRY_SECONDS)):
            if not 1 <= (value := getattr(command, name)) <= maximum:
                raise InvalidInputError(f"{name}={value} must be between 1 and {maximum}")
    return command


class EnrollmentApi:
    """A response depends only on a ledger that was current during the request."""

    def __init__(self, services: Services) -> None:
        self._services = services
        self._pending_claims: list[Claim] = []
        self._current_ledger = SharedCall(services.member.wait_until_current, _BATCH_INTERVAL_SECONDS)
        self._commit = SharedCall(self._commit_claims, _BATCH_INTERVAL_SECONDS)

    async def claim_credential(self, identity: Identity, body: bytes) -> IssuedCredential:
        """Answer the request of an authenticated device or enrollment token. Raises one of REQUEST_ERRORS."""
        if identity.role is Role.DEVICE:
            caller, secret, token_id = build_caller(identity), decode_message(body, RenewRequest).secret, None
        else:
            message = decode_message(body, EnrollRequest)
            device_id, secret = parse_name("serial_number", message.serial_number), message.secret
            caller = build_caller(Identity(role=Role.DEVICE, id=device_id, site=identity.site))
            token_id = identity.id
        claim = Claim(caller.device_key, _hash_secret(secret), token_id, caller.generation)
        return await self._grant_claim(caller, claim)

    async def _grant_claim(self, caller: Caller, claim: Claim) -> IssuedCredential:
        await self._current_ledger.wait_for_call()
        if not await self._check_claim(caller, claim):
            self._pending_claims.append(claim)
            await self._commit.wait_for_call()
            if not await self._check_claim(caller, claim):  # An operator has reset the device since.
                raise build_refusal(RefusalCause.UNAVAILABLE, 1.0)
        enrollments = self._services.member.ledger.enrollments
        generation, site = enrollments.get_generation_and_site(claim.device_key)
        identity = Identity(
            role=Role.DEVICE,
            id=caller.device_id,
            site=site or caller.site,
            generation=generation,
            enrollment_token_id=enrollments.get_device_token_id(claim.device_key),
        )
        token = self._services.secrets.signer.sign_token(identity)
        return IssuedCredential(id=identity.id, site=identity.site, token=token, generation=generation)

    async def _check_claim(self, caller: Caller, claim: Claim) -> bool:
        """Return whether claim is granted. Raises RequestError if it cannot be."""
        await self._services.steps.check_access(caller, checks_generation=False)
        enrollments = self._services.member.ledger.enrollments
        if enrollments.is_granted(claim):
            return True
        cause, token_id = enrollments.find_rejection_cause(claim), claim.token_id
        if token_id is None:
            if self._services.steps.is_credential_replaced(caller):
                raise build_replacement_rejection(caller)
            return False
        name, remedy = f"the enrollment token {token_id!r}", "ask the operator for a new one"
        if (token := enrollments.get_token(token_id)) is None or token.is_placeholder:
            raise build_rejection(RejectionCause.UNAUTHORIZED, f"this pool does not have {name}; {remedy}")
        if cause is RejectionCause.ENROLLMENT_REVOKED:
            raise build_rejection(cause, f"{name} is revoked; {remedy}")
        if time.time() >= token.expiry_seconds:
            expiry = datetime.fromtimestamp(token.expiry_seconds, UTC).isoformat()
            raise build_rejection(RejectionCause.ENROLLMENT_EXPIRED, f"{name} expired at {expiry}; {remedy}")
        if cause is RejectionCause.ENROLLMENT_EXHAUSTED:
            raise build_rejection(cause, f"{name} has reached device_limit={token.device_limit}; {remedy}")
        if cause:
            raise build_rejection(
                cause,
                f"device_id={caller.device_id!r} is in use. If this device has lost its credential, the "
                "operator can free the id with `splittune reset-device`",
            )
        return False

    async def _commit_claims(self) -> None:
        claims, self._pending_claims = self._pending_claims, []
        async with asyncio.timeout(self._services.settings.pool.get_request_timeout_seconds()):
            await self._services.member.execute_command(GrantClaims(claims, _get_min_generation()))


def _get_min_generation() -> int:
    """Return the Unix time in milliseconds, which exceeds the generations that a restored pool lacks."""
    return time.time_ns() // 1_000_000  # Each renewal adds at least 1, and several fit in a second.


def _hash_secret(secret: bytes) -> bytes:
    if not MIN_SECRET_SIZE_BYTES <= len(secret) <= MAX_SECRET_SIZE_BYTES:
        raise InvalidInputError(
            f"secret has {len(secret)} bytes; expected {MIN_SECRET_SIZE_BYTES} to {MAX_SECRET_SIZE_BYTES}"
        )
    return hashlib.sha256(secret).digest()[:SECRET_HASH_SIZE_BYTES]
