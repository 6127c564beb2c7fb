"""Adapts `server.replies` to aiohttp."""

import asyncio
import contextlib
import os
from pathlib import Path

import msgspec
from aiohttp import web

from splittune.common.credentials import Role
from splittune.common.signing import Identity, Signer
from splittune.protocol.messages import RejectionCause
from splittune.server.interface import build_rejection
from splittune.server.replies import authenticate_header, check_body_size, encode_reply

_CHUNK_SIZE_BYTES = 1 << 20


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


async def stream_file(request: web.Request, path: Path) -> web.StreamResponse:
    """Send the file before returning, unlike `web.FileResponse`, so that the caller may delete it."""
    with path.open("rb") as file:
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        response.content_length = os.fstat(file.fileno()).st_size
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            while request.method != "HEAD" and (
                chunk := await asyncio.to_thread(file.read, _CHUNK_SIZE_BYTES)
            ):
                await response.write(chunk)
        return response
