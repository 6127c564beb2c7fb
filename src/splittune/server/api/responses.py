"""HTTP responses and request bodies that the device API (MessagePack) and operator API (JSON) share."""

import logging
import math

import msgspec
from aiohttp import web

from splittune.common.errors import InvalidInputError
from splittune.protocol.messages import CONTENT_TYPE, Refusal, RefusalCause, Rejection, RejectionCause
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.ports import MetadataUnavailableError
from splittune.server.interface import RequestError, build_refusal, build_rejection

_logger = logging.getLogger(__name__)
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
    RejectionCause.CONFLICT: 409,
}
REQUEST_ERRORS = (RequestError, InvalidInputError, PoolUnavailableError, MetadataUnavailableError, OSError)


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
    status = 200
    headers = {"Content-Type": "application/json" if is_json else CONTENT_TYPE}
    if isinstance(reply, Refusal):
        status = 429 if reply.cause in (RefusalCause.OVERLOADED, RefusalCause.RATE_LIMITED) else 503
        headers["Retry-After"] = str(math.ceil(reply.retry_after_seconds))
    elif isinstance(reply, Rejection):
        status = _REJECTION_STATUSES[reply.cause]
        if status == 401:
            headers["WWW-Authenticate"] = "Bearer"
    body = msgspec.json.encode(reply) if is_json else msgspec.msgpack.encode(reply)
    return web.Response(status=status, headers=headers, body=body)


def get_body_size(request: web.Request, max_size_bytes: int) -> int:
    """Return the declared size of the body, rejecting an oversized one before it is read."""
    size_bytes = request.content_length
    if size_bytes is None or size_bytes > max_size_bytes:
        raise build_rejection(
            RejectionCause.MALFORMED,
            f"Content-Length={size_bytes} must be present and at most {max_size_bytes} bytes",
        )
    return size_bytes


async def read_body(request: web.Request, max_size_bytes: int) -> bytes:
    """Return the body. Unlike `request.read`, this leaves no copy on the request while it waits."""
    get_body_size(request, max_size_bytes)
    try:
        return await request.content.read()
    except (ConnectionError, web.RequestPayloadError) as error:
        raise build_rejection(RejectionCause.MALFORMED, f"truncated body: {error}") from error
