"""Authentication, bodies and replies, which the front end and the server's own HTTP handlers share."""

import functools
import logging
import math
from http import HTTPStatus
from typing import Any, TypeVar

import msgspec
from aiohttp import HttpVersion11, web
from aiohttp.http import HttpProcessingError

from splittune.common.credentials import Role
from splittune.common.errors import InvalidInputError
from splittune.common.signing import Identity, InvalidTicketError, InvalidTokenError, Signer, Ticket
from splittune.protocol.messages import CONTENT_TYPE, Refusal, RefusalCause, Rejection, RejectionCause
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.ports import MetadataUnavailableError
from splittune.server.interface import Caller, RequestError, build_refusal, build_rejection

REQUEST_ERRORS = (RequestError, InvalidInputError, PoolUnavailableError, MetadataUnavailableError, OSError)
MAX_COMMAND_BYTES = 8 << 20
MAX_ENROLLMENT_BODY_BYTES = 2_048
HTTP_SERVER_OPTIONS: dict[str, Any] = {
    "access_log": None,
    "auto_decompress": False,  # A compressed body could exceed its Content-Length without bound.
    "max_line_size": 16_384,
    "max_field_size": 16_384,
    "max_headers": 64,
    "tcp_keepalive": False,
}

_logger = logging.getLogger(__name__)
_Message = TypeVar("_Message")
_REJECTION_STATUSES = {
    RejectionCause.MALFORMED: 400,
    RejectionCause.INVALID_PAYLOAD: 422,
    RejectionCause.INVALID_TICKET: 400,
    RejectionCause.UNAUTHORIZED: 401,
    RejectionCause.REVOKED: 403,
    RejectionCause.WRONG_JOB: 409,
    RejectionCause.WRONG_BASE: 409,
    RejectionCause.BEHIND: 409,
    RejectionCause.DIVERGED: 409,
    RejectionCause.ENROLLMENT_EXPIRED: 403,
    RejectionCause.ENROLLMENT_REVOKED: 403,
    RejectionCause.ENROLLMENT_EXHAUSTED: 403,
    RejectionCause.DEVICE_ID_IN_USE: 409,
    RejectionCause.CONFLICT: 409,
}
_MAX_CACHED_TOKEN_COUNT = 16_384
# A device sends the same token with every request. Invalid tokens raise, so they are not cached.
_verify_token = functools.lru_cache(_MAX_CACHED_TOKEN_COUNT)(Signer.verify_token)


def hide_client_errors() -> None:
    """Keep aiohttp from logging parser errors. They quote bytes, which may be labels or activations."""

    def is_server_error(record: logging.LogRecord) -> bool:
        error = record.exc_info[1] if record.exc_info else None
        return not isinstance(error, HttpProcessingError | web.RequestPayloadError | ConnectionError)

    logging.getLogger("aiohttp.server").addFilter(is_server_error)


def authenticate_request(request: web.BaseRequest, signer: Signer, *roles: Role) -> Identity:
    """Return the identity in the Authorization header. Raises RequestError unless it has one of roles."""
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


def check_body_size(size_bytes: int | None, max_size_bytes: int) -> int:
    """Return the declared size of a body. Raises RequestError if it is missing or too large."""
    if size_bytes is None or size_bytes > max_size_bytes:
        raise build_rejection(
            RejectionCause.MALFORMED,
            f"Content-Length={size_bytes} must be present and at most {max_size_bytes} bytes",
        )
    return size_bytes


async def read_body(request: web.BaseRequest, max_size_bytes: int) -> bytes:
    """Return the body, leaving no copy on the request. Raises ConnectionError if it is cut short."""
    check_body_size(request.content_length, max_size_bytes)
    if not request.content.is_eof() and request.headers.get("Expect", "").lower() == "100-continue":
        send_interim_response(request, HTTPStatus.CONTINUE)
    try:
        return await request.content.read()
    except RuntimeError as error:  # aiohttp raises it if the connection closed before the handler started.
        if request.protocol.connected:
            raise
        raise ConnectionResetError("the request's body was cut short") from error


def send_interim_response(request: web.BaseRequest, status: HTTPStatus = HTTPStatus.PROCESSING) -> bool:
    """Return whether it was sent: the connection is open, and the final response has not started."""
    transport = request.transport
    if (
        not transport
        or transport.is_closing()
        or request.writer.output_size
        or request.version < HttpVersion11
    ):
        return False
    transport.write(encode_interim_response(status))
    return True


def encode_interim_response(status: HTTPStatus) -> bytes:
    return f"HTTP/1.1 {status.value} {status.phrase}\r\n\r\n".encode()


def decode_message(body: bytes, message_type: type[_Message]) -> _Message:
    """Decode an untrusted body. Raises InvalidInputError."""
    try:
        return msgspec.msgpack.decode(body, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"the body is not a valid {message_type.__name__}: {error}") from error


def check_job(job_id: str, expected_job_id: str) -> None:
    if job_id != expected_job_id:
        raise build_rejection(
            RejectionCause.WRONG_JOB,
            f"job_id={job_id!r:.100} differs from the pool's job_id={expected_job_id!r}",
        )


def verify_ticket(signer: Signer, job_id: str, caller: Caller, signed_ticket: bytes) -> Ticket:
    """Raises RequestError unless a pool of job_id has issued the ticket to caller."""
    try:
        ticket = signer.verify_ticket(signed_ticket)
    except InvalidTicketError as error:
        raise build_rejection(RejectionCause.INVALID_TICKET, str(error)) from error
    check_job(ticket.job_id, job_id)
    if ticket.device_key != caller.device_key:
        raise build_rejection(
            RejectionCause.INVALID_TICKET, f"the ticket was not issued to device_id={caller.device_id!r}"
        )
    return ticket


def verify_last_ticket(signer: Signer, job_id: str, caller: Caller, signed_ticket: bytes) -> Ticket | None:
    """Return None for an empty or invalid ticket, since a device does not sync the file that stores it."""
    try:
        return verify_ticket(signer, job_id, caller, signed_ticket) if signed_ticket else None
    except RequestError:
        return None


def convert_error(error: Exception) -> Refusal | Rejection:
    """Return the reply to a request that raised one of REQUEST_ERRORS."""
    if isinstance(error, RequestError):
        return error.reply
    if isinstance(error, InvalidInputError):
        return build_rejection(RejectionCause.MALFORMED, str(error)).reply
    if isinstance(error, OSError) and not isinstance(error, TimeoutError | ConnectionError):
        _logger.warning("refused a request: %s", error)
    return build_refusal(RefusalCause.UNAVAILABLE, 0.5).reply


def encode_response(reply: msgspec.Struct, *, is_json: bool = False) -> web.Response:
    status, headers, body = build_response_parts(reply, is_json=is_json)
    return web.Response(status=status, headers=headers, body=body)


def build_response_parts(
    reply: msgspec.Struct, *, is_json: bool = False
) -> tuple[int, dict[str, str], bytes]:
    """Return the status, the headers and the body."""
    status = 200
    headers = {"Content-Type": "application/json" if is_json else CONTENT_TYPE}
    if isinstance(reply, Refusal):
        status = 429 if reply.cause in (RefusalCause.OVERLOADED, RefusalCause.RATE_LIMITED) else 503
        headers["Retry-After"] = str(math.ceil(reply.retry_after_seconds))
    elif isinstance(reply, Rejection):
        status = _REJECTION_STATUSES[reply.cause]
        if status == 401:
            headers["WWW-Authenticate"] = "Bearer"
    return status, headers, msgspec.json.encode(reply) if is_json else msgspec.msgpack.encode(reply)
