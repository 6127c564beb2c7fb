"""Stateless tokens and tickets, which any server verifies with the pool's signing key.

A signed value is `format version (1 byte) | MessagePack array | HMAC-SHA256 prefix (16 bytes)`.
Tokens and tickets use separate derived keys, and nothing is parsed before its signature is verified.
"""

import base64
import hmac
from typing import TypeVar

import msgspec

from splittune.common.credentials import Role
from splittune.common.errors import SplittuneError

SIGNING_KEY_SIZE_BYTES = 32
_FORMAT_VERSION = 1
_SIGNATURE_SIZE_BYTES = 16
_Claims = TypeVar("_Claims")


class InvalidTokenError(SplittuneError):
    """The bearer token was not issued with this pool's signing key."""


class InvalidTicketError(SplittuneError):
    """The ticket was not issued with this pool's signing key."""


class Identity(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    """What a token proves. It names no job, so it stays valid for successor jobs."""

    role: Role
    id: str
    site: str = ""
    generation: int = 0  # See `protocol.enrollment`.
    enrollment_token_id: str | None = None  # Of the token that enrolled the device. A renewal keeps it.


class Ticket(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    """What `begin` granted. The caller compares job_id and device_key with the request's."""

    job_id: str
    device_key: int
    sequence: int
    chain_hash: bytes
    version: int
    issued_at_seconds: float  # Unix time on the issuing server; for reporting only.
    timeline: int = 0  # See `JobControl.timeline`. Absent in the tickets of release 0.2.0.


class Signer:
    def __init__(self, signing_key: bytes) -> None:
        self._token_key = hmac.digest(signing_key, b"splittune token", "sha256")
        self._ticket_key = hmac.digest(signing_key, b"splittune ticket", "sha256")
        self._note_key = hmac.digest(signing_key, b"splittune note secret", "sha256")

    def derive_note_secret(self, device_id: str) -> bytes:
        """Return `Grant.note_secret`. Unlike a token, it does not depend on the device's site."""
        return _compute_signature(self._note_key, device_id.encode())

    def sign_token(self, identity: Identity) -> str:
        # Without a generation, the token equals that of releases before 0.4.0, whose pass markers it keys.
        claims = msgspec.structs.astuple(identity)[: None if identity.generation else -2]
        return base64.b64encode(_sign_claims(self._token_key, claims)).decode()

    def verify_token(self, token: str) -> Identity:
        """Return the identity in token, which excludes the `Bearer ` prefix. Raises InvalidTokenError."""
        try:
            return _verify_claims(self._token_key, base64.b64decode(token, validate=True), Identity)
        except ValueError as error:
            raise InvalidTokenError(f"invalid token: {error}") from error

    def sign_ticket(self, ticket: Ticket) -> bytes:
        return _sign_claims(self._ticket_key, ticket)

    def verify_ticket(self, signed_ticket: bytes) -> Ticket:
        """Return the ticket that sign_ticket encoded. Raises InvalidTicketError."""
        try:
            return _verify_claims(self._ticket_key, signed_ticket, Ticket)
        except ValueError as error:
            raise InvalidTicketError(f"invalid ticket: {error}") from error


def _compute_signature(key: bytes, message: bytes) -> bytes:
    # hmac.digest releases the GIL for any input, and reacquiring it costs more than the hash.
    return hmac.new(key, message, "sha256").digest()[:_SIGNATURE_SIZE_BYTES]


def _sign_claims(key: bytes, claims: object) -> bytes:
    message = bytes([_FORMAT_VERSION]) + msgspec.msgpack.encode(claims)
    return message + _compute_signature(key, message)


def _verify_claims(key: bytes, signed: bytes, claims_type: type[_Claims]) -> _Claims:
    message, signature = signed[:-_SIGNATURE_SIZE_BYTES], signed[-_SIGNATURE_SIZE_BYTES:]
    if not hmac.compare_digest(signature, _compute_signature(key, message)):
        raise ValueError("the signature does not match this pool's signing key")
    if message[0] != _FORMAT_VERSION:
        raise ValueError(f"format_version={message[0]}; expected {_FORMAT_VERSION}")
    return msgspec.msgpack.decode(message[1:], type=claims_type)
