"""Adapts `server.replies` to aiohttp."""

import msgspec
from aiohttp import web

from splittune.common.credentials import Role
from splittune.common.signing import Identity, Signer
from splittune.protocol.messages import RejectionCause
from splittune.server.interface import build_rejection
from splittune.server.replies import authenticate_header, check_body_size, encode_reply


def authenticate_request(request: web.Request, signer: Signer, *roles: Role) -> Identity:
    return authenticate_header(request.headers.get("Authorization", ""), signer, *roles)


def encode_response(reply: msgspec.Struct, *, is_json: bool = False) -> web.Response:
    status, headers, body = encode_reply(reply, is_json=is_json)
    return web.Response(status=status, headers=headers, body=body)


async def read_body(request: web.Request, max_size_bytes: int) -> bytes:
    """Return the body. Unlike `request.read`, this leaves no copy on the request while it waits."""
    check_body_size(request.content_length, max_size_bytes)
    try:
        return await request.content.read()
    except (ConnectionError, web.RequestPayloadError) as error:
        raise build_rejection(RejectionCause.MALFORMED, f"truncated body: {error}") from error
