"""HTTP handlers of the device API (see `protocol.messages`)."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from splittune.common.durability import hash_file
from splittune.common.errors import InvalidInputError
from splittune.job.bundle import BUNDLE_FILE_NAMES
from splittune.protocol.messages import (
    PROTOCOL_VERSION,
    BeginRequest,
    BundleFile,
    HistoryRequest,
    JobDescription,
    PredictRequest,
    RefusalCause,
    RejectionCause,
    SubmitRequest,
)
from splittune.server.api.progress import Heartbeats
from splittune.server.api.responses import REQUEST_ERRORS, convert_error, encode_response
from splittune.server.api.sessions import DeviceSession, SessionTable
from splittune.server.api.steps import StepRequests
from splittune.server.api.uploads import UploadReader
from splittune.server.interface import build_refusal, build_rejection
from splittune.server.services import Services

_Message = TypeVar("_Message")
_DeviceHandler = Callable[[web.Request, DeviceSession], Awaitable[web.StreamResponse]]

_MAX_SMALL_BODY_BYTES = 2_048
_MAX_CONCURRENT_FULL_UPLOADS = 256
_MAX_CONCURRENT_HISTORY_READS = 16
_REQUESTS_PER_ROUND = 5  # A step takes two requests, and a device takes at most one step per round.
_MIN_REQUESTS_PER_SECOND = 50.0
# A device that ignores Retry-After waits for the response instead, which bounds the cost of refusing it.
_RATE_LIMIT_DELAY_SECONDS = 0.5


def describe_bundle(directory: Path) -> list[BundleFile]:
    paths = [directory / name for name in BUNDLE_FILE_NAMES]
    return [
        BundleFile(name=path.name, size_bytes=path.stat().st_size, sha256=hash_file(path)) for path in paths
    ]


class DeviceApi:
    def __init__(self, services: Services) -> None:
        pool = services.settings.pool
        self._services = services
        self._loop = asyncio.get_running_loop()
        self._bundle_files = describe_bundle(services.job.bundle_directory)
        self._steps = StepRequests(services.settings, services.secrets.signer, services.steps)
        self._max_upload_bytes = self._steps.validator.max_body_size_bytes
        self._uploads = UploadReader(
            _MAX_CONCURRENT_FULL_UPLOADS * self._max_upload_bytes, 3 * pool.max_upload_seconds
        )
        self._sessions = SessionTable(
            services.secrets.signer,
            max(_MIN_REQUESTS_PER_SECOND, _REQUESTS_PER_ROUND / pool.get_min_round_seconds()),
        )
        self._history_readers: set[int] = set()

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/job", self._wrap_handler(self._get_job)),
            web.get("/v1/bundle/{name}", self._wrap_handler(self._get_bundle_file)),
            web.post("/v1/begin", self._wrap_handler(self._begin_step)),
            web.post("/v1/submit", self._wrap_handler(self._submit_step)),
            web.post("/v1/history", self._wrap_handler(self._read_history)),
            web.post("/v1/predict", self._wrap_handler(self._predict_token)),
        ]

    def _wrap_handler(self, handler: _DeviceHandler) -> Handler:
        """Add authentication, revocation, the request rate limit and error responses to handler."""

        async def handle_request(request: web.Request) -> web.StreamResponse:
            site = None
            try:
                session = self._sessions.authenticate_device(request)
                site = session.caller.site
                if not session.requests.try_consume(self._loop.time()):
                    await asyncio.sleep(_RATE_LIMIT_DELAY_SECONDS)
                    raise build_refusal(RefusalCause.RATE_LIMITED, 1.0)
                self._services.steps.check_access(session.caller)
                return await handler(request, session)
            except REQUEST_ERRORS as error:
                reply = convert_error(error)
                self._services.statistics.record_failure(reply, site)
                return encode_response(reply)

        return handle_request

    async def _read_message(
        self, request: web.Request, session: DeviceSession, message_type: type[_Message], max_size_bytes: int
    ) -> _Message:
        body = await self._uploads.read_upload(request, session.caller.device_key, max_size_bytes)
        self._services.statistics.counters.upload_bytes += len(body)
        self._services.steps.check_access(
            session.caller
        )  # A revocation may have committed while the body arrived.
        return decode_message(body, message_type)

    async def _get_job(self, request: web.Request, session: DeviceSession) -> web.Response:
        description = JobDescription(
            protocol_version=PROTOCOL_VERSION,
            job_id=self._services.settings.job_id,
            bundle_files=self._bundle_files,
            server_urls=[info.url for info in self._services.member.get_status().members],
        )
        return encode_response(description)

    async def _get_bundle_file(self, request: web.Request, session: DeviceSession) -> web.FileResponse:
        if (name := request.match_info["name"]) not in BUNDLE_FILE_NAMES:
            raise InvalidInputError(f"name={name!r:.100} must be one of {', '.join(BUNDLE_FILE_NAMES)}")
        if not self._services.member.is_serving:  # Its list of revoked devices may be old.
            raise build_refusal(RefusalCause.UNAVAILABLE, 1.0)
        return web.FileResponse(self._services.job.bundle_directory / name)

    async def _begin_step(self, request: web.Request, session: DeviceSession) -> web.Response:
        with Heartbeats(request, self._steps.heartbeat_seconds):
            message = await self._read_message(request, session, BeginRequest, _MAX_SMALL_BODY_BYTES)
            return encode_response(await self._steps.begin_step(session.caller, message))

    async def _submit_step(self, request: web.Request, session: DeviceSession) -> web.Response:
        # No variable keeps the message, so the payload of a concurrent duplicate is freed before the wait.
        with Heartbeats(request, self._steps.heartbeat_seconds):
            ack = await self._steps.submit_step(
                session.caller,
                await self._read_message(request, session, SubmitRequest, self._max_upload_bytes),
            )
        return encode_response(ack)

    async def _read_history(self, request: web.Request, session: DeviceSession) -> web.Response:
        message = await self._read_message(request, session, HistoryRequest, _MAX_SMALL_BODY_BYTES)
        self._steps.check_job(message.job_id)
        if message.after_sequence < 0:
            raise InvalidInputError(f"after_sequence={message.after_sequence} must be at least 0")
        if session.caller.device_key in self._history_readers:
            raise build_refusal(RefusalCause.RATE_LIMITED, 1.0)
        if len(self._history_readers) >= _MAX_CONCURRENT_HISTORY_READS:
            raise build_refusal(RefusalCause.OVERLOADED, 1.0)
        self._history_readers.add(session.caller.device_key)
        try:
            reader = self._services.reader
            page = await reader.read_history(
                session.caller.device_key, message.after_sequence, message.cursor
            )
        finally:
            self._history_readers.remove(session.caller.device_key)
        self._services.steps.check_access(session.caller)  # The read has made the ledger current.
        return encode_response(page)

    async def _predict_token(self, request: web.Request, session: DeviceSession) -> web.Response:
        message = await self._read_message(request, session, PredictRequest, self._max_upload_bytes)
        self._steps.check_job(message.job_id)
        try:
            self._steps.validator.validate_prompt(message.activations)
        except InvalidInputError as error:
            raise build_rejection(RejectionCause.INVALID_PAYLOAD, str(error)) from error
        prediction = await self._services.predictor.predict_token(
            session.caller.device_key, message.activations
        )
        self._services.steps.check_access(session.caller)
        return encode_response(prediction)


def decode_message(body: bytes, message_type: type[_Message]) -> _Message:
    """Decode an untrusted body. Raises InvalidInputError."""
    try:
        return msgspec.msgpack.decode(body, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"the body is not a valid {message_type.__name__}: {error}") from error
