"""Authentication, and the volatile state that this server keeps for each recently seen device."""

import functools
from collections import OrderedDict
from dataclasses import dataclass

from aiohttp import web

from splittune.common.credentials import Role
from splittune.common.names import normalize_name
from splittune.common.signing import Identity, InvalidTokenError, Signer
from splittune.protocol.identifiers import derive_device_key
from splittune.protocol.messages import RejectionCause
from splittune.server.admission.rate_limits import TokenBucket
from splittune.server.interface import Caller, build_rejection

_MAX_SESSION_COUNT = 100_000
_MAX_CACHED_TOKEN_COUNT = 16_384
_REQUEST_BURST = 100


@dataclass(kw_only=True, slots=True)
class DeviceSession:
    """Losing a session affects only scheduling and rate limits, never a step's outcome."""

    caller: Caller
    requests: TokenBucket


# A device sends the same token with every request. Invalid tokens raise, so they are not cached.
_verify_token = functools.lru_cache(_MAX_CACHED_TOKEN_COUNT)(Signer.verify_token)


def authenticate_request(request: web.Request, signer: Signer, *roles: Role) -> Identity:
    """Return the identity in the bearer token. Raises RequestError unless it has one of roles."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise build_rejection(RejectionCause.UNAUTHORIZED, "the Authorization header has no bearer token")
    try:
        identity = _verify_token(signer, token)
    except InvalidTokenError as error:
        raise build_rejection(RejectionCause.UNAUTHORIZED, str(error)) from error
    if identity.role not in roles:
        raise build_rejection(
            RejectionCause.UNAUTHORIZED,
            f"the credential has role={identity.role}; expected {' or '.join(roles)}",
        )
    return identity


class SessionTable:
    def __init__(self, signer: Signer, requests_per_second: float) -> None:
        self._signer = signer
        self._requests_per_second = requests_per_second
        # The key is the verified identity: many spellings of a header decode to the same token.
        self._sessions: OrderedDict[Identity, DeviceSession] = OrderedDict()

    def authenticate_device(self, request: web.Request) -> DeviceSession:
        identity = authenticate_request(request, self._signer, Role.DEVICE)
        if session := self._sessions.get(identity):
            self._sessions.move_to_end(identity)
            return session
        if len(self._sessions) >= _MAX_SESSION_COUNT:
            self._sessions.popitem(last=False)
        session = self._sessions[identity] = DeviceSession(
            caller=Caller(
                device_id=identity.id,
                device_key=derive_device_key(identity.id),
                site=normalize_name(identity.site),  # Release 0.1.0 issued sites as given.
            ),
            requests=TokenBucket(self._requests_per_second, _REQUEST_BURST),
        )
        return session
