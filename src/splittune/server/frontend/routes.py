"""Answers steps, `job`, completions and enrollments through the gateway, and forwards every other request."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple, NoReturn

import msgspec
from aiohttp import web

from splittune.common.credentials import Role
from splittune.common.errors import InvalidInputError
from splittune.common.signing import Identity, Signer
from splittune.common.tcp import delay_acknowledgements
from splittune.job.settings import JobSettings
from splittune.protocol.completions import CompleteRequest
from splittune.protocol.messages import (
    BeginRequest,
    PredictRequest,
    Refusal,
    RefusalCause,
    Rejection,
    SubmitRequest,
)
from splittune.protocol.operator import OPERATOR_PREFIX
from splittune.server.admission.rate_limits import TokenBucket
from splittune.server.frontend.completions import CompletionRequests
from splittune.server.frontend.forwarding import Forwarder, RequestLimiter
from splittune.server.frontend.heartbeats import HeartbeatSchedule, can_receive_heartbeats, prefers_heartbeats
from splittune.server.frontend.link import Failure, RemoteGateway
from splittune.server.frontend.repeated_requests import RepeatedRequests, RepeatingConnection, Route
from splittune.server.frontend.steps import StepRequests
from splittune.server.frontend.uploads import UploadReader
from splittune.server.interface import Caller, RequestError, build_caller, build_refusal
from splittune.server.replies import (
    MAX_COMMAND_BYTES,
    MAX_ENROLLMENT_BODY_BYTES,
    authenticate_request,
    convert_error,
    decode_message,
    encode_response,
    read_body,
    send_interim_response,
)

_SUBMIT_PATH, _COMPLETE_PATH, _PREDICT_PATH = "/v1/submit", "/v1/complete", "/v1/predict"
_CAPACITY_CAUSES = RefusalCause.OVERLOADED, RefusalCause.RATE_LIMITED
_MAX_SMALL_BODY_BYTES = 2_048
_MAX_CONCURRENT_FULL_UPLOADS = 256
_MAX_DOWNLOADS_PER_DEVICE = 8  # Each holds over 1 MB of buffers while its client reads nothing.
_MAX_DOWNLOAD_COUNT = 512
_MAX_FORWARDED_REQUEST_COUNT = 256  # For each role.
_MAX_ANONYMOUS_REQUEST_COUNT = 1_024  # Two seconds of requests. A refused health check removes the server.
_MAX_ENROLLMENT_COUNT = 2_048  # Each waits for about three rounds.
_MAX_SESSION_COUNT = 100_000
_REQUEST_BURST = 100
_REQUESTS_PER_ROUND = 5  # A step takes two requests, and a device takes at most one step per round.
_MIN_REQUESTS_PER_SECOND = 50.0
# A device that ignores Retry-After waits for the response instead, which bounds the cost of refusing it.
_RATE_LIMIT_DELAY_SECONDS = 0.5


class _Session(NamedTuple):
    caller: Caller
    requests: TokenBucket


def _abort_connection(connection: web.RequestHandler) -> None:
    if connection.transport is not None:
        connection.transport.abort()


async def _refuse_excess_request() -> NoReturn:
    await asyncio.sleep(_RATE_LIMIT_DELAY_SECONDS)
    raise build_refusal(RefusalCause.RATE_LIMITED, 1.0)


class Router:
    def __init__(
        self,
        *,
        settings: JobSettings,
        signer: Signer,
        gateway: RemoteGateway,
        api_address: str,
        record_authentication: Callable[[web.RequestHandler], None],
    ) -> None:
        pool = settings.pool
        self.request_count = 0
        self.upload_bytes = 0
        self._signer = signer
        self._gateway = gateway
        self._download_forwarder = Forwarder(api_address, _MAX_DOWNLOAD_COUNT)
        self._device_forwarder = Forwarder(api_address, _MAX_FORWARDED_REQUEST_COUNT)
        self._operator_forwarder = Forwarder(api_address, _MAX_FORWARDED_REQUEST_COUNT)
        self._monitor_forwarder = Forwarder(api_address, _MAX_FORWARDED_REQUEST_COUNT)
        self._claim_limiter = RequestLimiter(_MAX_ENROLLMENT_COUNT)
        self._anonymous_forwarder = Forwarder(api_address, _MAX_ANONYMOUS_REQUEST_COUNT)
        self._record_authentication = record_authentication
        self._loop = asyncio.get_running_loop()
        self._steps = StepRequests(settings, signer, gateway)
        self._completions = CompletionRequests(settings, signer, gateway)
        self.heartbeats = HeartbeatSchedule(self._steps.heartbeat_seconds)
        self._repeated_requests = RepeatedRequests(self.heartbeats)
        gateway.inactivity_timeout_seconds = 4 / 3 * self._steps.heartbeat_seconds
        self._max_upload_bytes = self._steps.validator.max_body_size_bytes
        self._uploads = UploadReader(
            _MAX_CONCURRENT_FULL_UPLOADS * self._max_upload_bytes, 3 * pool.max_upload_seconds
        )
        self._command_timeout_seconds = pool.get_request_timeout_seconds()
        self._requests_per_second = max(
            _MIN_REQUESTS_PER_SECOND, _REQUESTS_PER_ROUND / pool.get_min_round_seconds()
        )
        # The key is the verified identity: many spellings of a header decode to the same token.
        self._sessions: OrderedDict[Identity, _Session] = OrderedDict()
        self._downloads: dict[int, list[web.RequestHandler]] = {}  # By device key; oldest first.

    async def handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        self.request_count += 1
        try:
            if (request.method, request.path) == ("POST", "/v1/enroll"):
                return await self._handle_enrollment(request)
            if request.path.startswith("/v1/") and not request.path.startswith(OPERATOR_PREFIX):
                return await self._handle_device_request(request)
            return await self._handle_other_request(request)
        except (ConnectionError, web.RequestPayloadError):
            _abort_connection(request.protocol)  # The client must not take a partial response for complete.
            return web.Response()

    async def _handle_device_request(self, request: web.BaseRequest) -> web.StreamResponse:
        caller = None
        try:
            identity = self._authenticate_request(request, Role.DEVICE)
            caller, requests = self._get_session(identity)
            if not requests.try_consume(self._loop.time()):
                await _refuse_excess_request()
            return await self._route_device_request(request, identity, caller)
        except (RequestError, InvalidInputError) as error:
            return encode_response(self._record_failure(error, caller, request.path))
        finally:
            self.heartbeats.remove_request(request)
            delay_acknowledgements(request.transport)

    async def _answer_repeated_request(
        self, identity: Identity, path: str, has_heartbeats: bool, connection: web.RequestHandler, body: bytes
    ) -> msgspec.Struct:
        self.request_count += 1
        self.upload_bytes += len(body)
        self._record_authentication(connection)
        caller, requests = self._get_session(identity)
        try:
            if not requests.try_consume(self._loop.time()):
                del body
                await _refuse_excess_request()
            pending_reply = self._answer_call(caller, path, body, has_heartbeats)
            del body
            return await pending_reply
        except (RequestError, InvalidInputError) as error:
            return self._record_failure(error, caller, path)

    def _answer_call(
        self, caller: Caller, path: str, body: bytes, has_heartbeats: bool
    ) -> Awaitable[msgspec.Struct]:
        """The caller must keep no reference to body, so that it is freed before the wait."""
        if path == _SUBMIT_PATH:
            return self._steps.submit_step(caller, decode_message(body, SubmitRequest), has_heartbeats)
        if path == _COMPLETE_PATH:
            return self._completions.complete_tree(caller, decode_message(body, CompleteRequest))
        if path == _PREDICT_PATH:
            return self._completions.predict_token(caller, decode_message(body, PredictRequest))
        return self._steps.begin_step(caller, decode_message(body, BeginRequest), has_heartbeats)

    def _record_failure(self, error: Exception, caller: Caller | None, path: str) -> Refusal | Rejection:
        """Completions count their own refusals for lack of capacity, which say nothing about training's."""
        reply = convert_error(error)
        if path not in (_COMPLETE_PATH, _PREDICT_PATH) or reply.cause not in _CAPACITY_CAUSES:
            self._gateway.link.send_message(Failure(reply, caller))
        return reply

    async def _route_device_request(
        self, request: web.BaseRequest, identity: Identity, caller: Caller
    ) -> web.StreamResponse:
        match request.method, request.path:
            case "POST", "/v1/submit" | "/v1/begin" | "/v1/complete" | "/v1/predict" as path:
                has_heartbeats = self._start_heartbeats(request)
                max_size_bytes = _MAX_SMALL_BODY_BYTES if path == "/v1/begin" else self._max_upload_bytes
                if isinstance(request.protocol, RepeatingConnection):
                    answer_request = partial(self._answer_repeated_request, identity, path, has_heartbeats)
                    sends_heartbeats = has_heartbeats and prefers_heartbeats(request)
                    route = Route(self._repeated_requests, max_size_bytes, sends_heartbeats, answer_request)
                    request.protocol.add_route(request, route)
                reply = await self._answer_call(
                    caller, path, await self._read_body(request, caller, max_size_bytes), has_heartbeats
                )
                return encode_response(reply)
            case "POST", path:
                body = await self._read_body(request, caller, _MAX_SMALL_BODY_BYTES)
                if path == "/v1/renew":
                    return await self._claim_credential(identity, body)
                return await self._device_forwarder.forward_request(request, body)
            case "GET" | "HEAD", "/v1/job":
                self._start_heartbeats(request)
                return encode_response(await self._gateway.describe_job(caller))
            case _:
                return await self._forward_download(request, caller.device_key)

    async def _handle_enrollment(self, request: web.BaseRequest) -> web.Response:
        try:
            identity = self._authenticate_request(request, Role.ENROLLMENT)
            async with asyncio.timeout(self._command_timeout_seconds):
                body = await read_body(request, MAX_ENROLLMENT_BODY_BYTES)
            return await self._claim_credential(identity, body)
        except (RequestError, TimeoutError) as error:
            return encode_response(self._record_failure(error, None, request.path))

    async def _claim_credential(self, identity: Identity, body: bytes) -> web.Response:
        with self._claim_limiter.count_request():
            await self._claim_limiter.wait_for_start()
            return encode_response(await self._gateway.claim_credential(identity, body))

    async def _forward_download(self, request: web.BaseRequest, device_key: int) -> web.StreamResponse:
        downloads = self._downloads.setdefault(device_key, [])
        downloads.append(request.protocol)
        for oldest in downloads[:-_MAX_DOWNLOADS_PER_DEVICE]:  # Its connection may be silently lost.
            _abort_connection(oldest)
        try:
            return await self._download_forwarder.forward_request(request)
        finally:
            downloads.remove(request.protocol)
            if not downloads:
                del self._downloads[device_key]

    async def _handle_other_request(self, request: web.BaseRequest) -> web.StreamResponse:
        """The server checks the role. Only an operator's body is worth memory here."""
        body, forwarder = b"", self._operator_forwarder
        try:
            if request.content_length or "Transfer-Encoding" in request.headers:
                self._authenticate_request(request, Role.OPERATOR)
                async with asyncio.timeout(self._command_timeout_seconds):
                    body = await read_body(request, MAX_COMMAND_BYTES)
            else:
                try:
                    if self._authenticate_request(request, Role.OPERATOR, Role.MONITOR).role is Role.MONITOR:
                        forwarder = self._monitor_forwarder
                except RequestError:
                    forwarder = self._anonymous_forwarder
            return await forwarder.forward_request(request, body)
        except (RequestError, TimeoutError) as error:
            return encode_response(convert_error(error), is_json=True)

    def _start_heartbeats(self, request: web.BaseRequest) -> bool:
        """Return whether the client can receive heartbeats, even if this request asks for none."""
        if (has_heartbeats := can_receive_heartbeats(request)) and prefers_heartbeats(request):
            self.heartbeats.add_request(request, partial(send_interim_response, request))
        return has_heartbeats

    def _authenticate_request(self, request: web.BaseRequest, *roles: Role) -> Identity:
        identity = authenticate_request(request, self._signer, *roles)
        self._record_authentication(request.protocol)
        return identity

    def _get_session(self, identity: Identity) -> _Session:
        if session := self._sessions.get(identity):
            self._sessions.move_to_end(identity)
            return session
        if len(self._sessions) >= _MAX_SESSION_COUNT:
            self._sessions.popitem(last=False)
        requests = TokenBucket(self._requests_per_second, _REQUEST_BURST)
        session = self._sessions[identity] = _Session(build_caller(identity), requests)
        return session

    async def _read_body(self, request: web.BaseRequest, caller: Caller, max_size_bytes: int) -> bytes:
        body = await self._uploads.read_upload(request, caller.device_key, max_size_bytes)
        self.upload_bytes += len(body)
        return body
