"""The boundary between HTTP and the pool for `begin` and `submit`. Every value is serializable.

The HTTP side authenticates, decodes, validates, hashes, and signs and verifies tickets. Whatever needs
the ledger or the load is behind `StepGateway`.
"""

import random
from typing import Protocol

import msgspec

from splittune.common.names import normalize_name
from splittune.common.signing import Identity, Ticket
from splittune.protocol.identifiers import derive_device_key
from splittune.protocol.messages import Ack, Refusal, RefusalCause, Rejection, RejectionCause, StepPayload

_MAX_MESSAGE_LENGTH = 500


class RequestError(Exception):
    """Ends a request with a refusal or a rejection."""

    def __init__(self, reply: Refusal | Rejection) -> None:
        self.reply = reply


def build_rejection(cause: RejectionCause, message: str) -> RequestError:
    return RequestError(Rejection(cause=cause, message=message[:_MAX_MESSAGE_LENGTH]))


def build_refusal(cause: RefusalCause, mean_retry_seconds: float) -> RequestError:
    """Return a refusal whose retry-after is jittered, so that refused devices do not return together."""
    retry_after_seconds = mean_retry_seconds * random.uniform(0.5, 1.5)
    return RequestError(Refusal(cause=cause, retry_after_seconds=retry_after_seconds))


class Caller(msgspec.Struct, frozen=True, kw_only=True, array_like=True, gc=False):
    """An authenticated device."""

    device_id: str
    device_key: int
    site: str
    generation: int = 0  # This and the next are those of its credential.
    enrollment_token_id: str | None = None


def build_caller(identity: Identity) -> Caller:
    site = normalize_name(identity.site)  # Release 0.1.0 issued sites as given.
    return Caller(
        device_id=identity.id,
        device_key=derive_device_key(identity.id),
        site=site,
        generation=identity.generation,
        enrollment_token_id=identity.enrollment_token_id,
    )


def build_replacement_rejection(caller: Caller) -> RequestError:
    message = f"a renewal or a reset has replaced this credential of device_id={caller.device_id!r}"
    return build_rejection(RejectionCause.UNAUTHORIZED, message)


class Upload(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    """A `submit` whose ticket is verified."""

    ticket: Ticket
    payload: StepPayload
    payload_hash: bytes
    # If set, the payload must not be read, and only a committed or pending step gets an ack.
    rejection: Rejection | None = None
    requests_next_grant: bool = False


class Permit(msgspec.Struct, frozen=True, kw_only=True, tag="permit"):
    """The admission of a step, from which the HTTP side builds a `Grant`."""

    version: int
    upload_url: str | None
    server_list_hash: int
    ack_timeout_seconds: float
    lifetime_seconds: float = 0.0
    timeline: int = 0


class Receipt(msgspec.Struct, frozen=True, kw_only=True, tag="receipt"):
    ack: Ack
    next_permit: Permit | None = None  # Admits the step with sequence `ack.sequence + 1`.


class StepGateway(Protocol):
    """Both methods check revocation, and raise RequestError for a refusal or a rejection."""

    async def begin_step(
        self, caller: Caller, sequence: int, chain_hash: bytes, last_ticket: Ticket | None
    ) -> Permit | Ack:
        """Admit the step, or return its ack if it is committed. last_ticket is verified."""

    async def submit_step(self, caller: Caller, upload: Upload) -> Receipt:
        """Return once the step is committed."""
