"""Answers `begin`, `submit` and `job` through the gateway, and forwards every other request."""

import asyncio
import itertools
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

from splittune.common.credentials import Role
from splittune.common.errors import InvalidInputError
from splittune.common.signing import Identity, Signer
from splittune.job.settings import JobSettings
from splittune.protocol.connection import PROGRESS_PREFERENCE
from splittune.protocol.messages import BeginRequest, RefusalCause, SubmitRequest
from splittune.protocol.operator import OPERATOR_PREFIX
from splittune.server.admission.rate_limits import TokenBucket
from splittune.server.frontend.forwarding import Forwarder
from splittune.server.frontend.gateway import RemoteGateway
from splittune.server.frontend.http import HttpConnection, Request
from splittune.server.frontend.link import TICK_INTERVAL_SECONDS, Failure
from splittune.server.frontend.steps import StepRequests
from splittune.server.frontend.uploads import UploadReader
from splittune.server.interface import Caller, RequestError, build_caller, build_refusal
from splittune.server.replies import (
    MAX_COMMAND_BYTES,
    authenticate_header,
    check_body_size,
    convert_error,
    decode_message,
    encode_reply,
)

_OPERATOR_PREFIX = OPERATOR_PREFIX.encode()
_PROGRESS_PREFERENCE = PROGRESS_PREFERENCE.encode()
_MAX_SMALL_BODY_BYTES = 2_048
_MAX_CONCURRENT_FULL_UPLOADS = 256
_MAX_DOWNLOADS_PER_DEVICE = 8  # Each holds over 1 MB of buffers while its client reads nothing.
_MAX_SESSION_COUNT = 100_000
_REQUEST_BURST = 100
_REQUESTS_PER_ROUND = 5  # A step takes two requests, and a device takes at most one step per round.
_MIN_REQUESTS_PER_SECOND = 50.0
# A device that ignores Retry-After waits for the response instead, which bounds the cost of refusing it.
_RATE_LIMIT_DELAY_SECONDS = 0.5


class _Session(NamedTuple):
    caller: Caller
    requests: TokenBucket


class Router:
    def __init__(
        self,
        *,
        settings: JobSettings,
        signer: Signer,
        gateway: RemoteGateway,
        api_address: str,
        record_authentication: Callable[[HttpConnection], None],
    ) -> None:
        pool = settings.pool
        self.request_count = 0
        self.upload_bytes = 0
        self._signer = signer
        self._gateway = gateway
        self._device_forwarder = Forwarder(api_address)
        self._operator_forwarder = Forwarder(api_address)
        self._anonymous_forwarder = Forwarder(api_address)
        self._record_authentication = record_authentication
        self._loop = asyncio.get_running_loop()
        self._steps = StepRequests(settings, signer, gateway)
        gateway.silence_timeout_seconds = 2 * self._steps.heartbeat_seconds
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
        self._downloads: dict[int, list[Request]] = {}  # By device key; oldest first.
        self._heartbeat_times: dict[Request, float] = {}  # When each is due; earliest first.

    def send_heartbeats(self) -> None:
        """Send `102 Processing` to each waiting `begin`, `submit` and `job` whose heartbeat is due."""
        now = self._loop.time()
        horizon = now + TICK_INTERVAL_SECONDS / 2
        for request, _ in list(
            itertools.takewhile(lambda item: item[1] <= horizon, self._heartbeat_times.items())
        ):
            del self._heartbeat_times[request]
            if request.send_interim_response(102):
                self._heartbeat_times[request] = now + self._steps.heartbeat_seconds

    async def handle_request(self, request: Request) -> None:
        self.request_count += 1
        if request.target.startswith(b"/v1/") and not request.target.startswith(_OPERATOR_PREFIX):
            await self._handle_device_request(request)
        else:
            await self._handle_other_request(request)

    async def _handle_device_request(self, request: Request) -> None:
        site = None
        try:
            caller, requests = self._get_session(self._authenticate_request(request, Role.DEVICE))
            site = caller.site
            if not requests.try_consume(self._loop.time()):
                request.discard_body()
                await asyncio.sleep(_RATE_LIMIT_DELAY_SECONDS)
                raise build_refusal(RefusalCause.RATE_LIMITED, 1.0)
            await self._route_device_request(request, caller)
        except (RequestError, InvalidInputError) as error:
            reply = convert_error(error)
            self._gateway.link.send_message(Failure(reply, site))
            request.send_response(*encode_reply(reply))
        finally:
            self._heartbeat_times.pop(request, None)

    async def _route_device_request(self, request: Request, caller: Caller) -> None:
        match request.method, request.target.partition(b"?")[0]:
            case b"POST", b"/v1/submit":
                self._start_heartbeats(request)
                # No variable keeps the payload, so it is freed before the wait.
                ack = await self._steps.submit_step(
                    caller,
                    decode_message(
                        await self._read_body(request, caller, self._max_upload_bytes), SubmitRequest
                    ),
                )
                request.send_response(*encode_reply(ack))
            case b"POST", b"/v1/begin":
                self._start_heartbeats(request)
                body = await self._read_body(request, caller, _MAX_SMALL_BODY_BYTES)
                reply = await self._steps.begin_step(caller, decode_message(body, BeginRequest))
                request.send_response(*encode_reply(reply))
            case b"POST", path:
                max_size_bytes = self._max_upload_bytes if path == b"/v1/predict" else _MAX_SMALL_BODY_BYTES
                body = await self._read_body(request, caller, max_size_bytes)
                await self._device_forwarder.forward_request(request, body)
            case b"GET" | b"HEAD", b"/v1/job":
                self._start_heartbeats(request)
                request.discard_body()
                request.send_response(*encode_reply(await self._gateway.describe_job(caller)))
            case _:
                request.discard_body()
                await self._forward_download(request, caller.device_key)

    async def _forward_download(self, request: Request, device_key: int) -> None:
        downloads = self._downloads.setdefault(device_key, [])
        downloads.append(request)
        for oldest in downloads[:-_MAX_DOWNLOADS_PER_DEVICE]:  # Its connection may be silently lost.
            oldest.connection.transport.abort()
        try:
            await self._device_forwarder.forward_request(request)
        finally:
            downloads.remove(request)
            if not downloads:
                del self._downloads[device_key]

    async def _handle_other_request(self, request: Request) -> None:
        """The server checks the role. Only an operator's body is worth memory here."""
        body, forwarder = b"", self._operator_forwarder
        try:
            if request.content_length or b"transfer-encoding" in request.headers:
                self._authenticate_request(request, Role.OPERATOR)
                check_body_size(request.content_length, MAX_COMMAND_BYTES)
                async with asyncio.timeout(self._command_timeout_seconds):
                    body = await request.read_body()
            else:
                try:
                    self._authenticate_request(request, Role.OPERATOR, Role.MONITOR)
                except RequestError:
                    forwarder = self._anonymous_forwarder
            await forwarder.forward_request(request, body)
        except (RequestError, TimeoutError) as error:
            request.send_response(*encode_reply(convert_error(error), is_json=True))

    def _start_heartbeats(self, request: Request) -> None:
        if request.headers.get(b"prefer") == _PROGRESS_PREFERENCE:
            self._heartbeat_times[request] = self._loop.time() + self._steps.heartbeat_seconds

    def _authenticate_request(self, request: Request, *roles: Role) -> Identity:
        authorization = request.headers.get(b"authorization", b"").decode("latin-1")
        identity = authenticate_header(authorization, self._signer, *roles)
        self._record_authentication(request.connection)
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

    async def _read_body(self, request: Request, caller: Caller, max_size_bytes: int) -> bytes:
        body = await self._uploads.read_upload(request, caller.device_key, max_size_bytes)
        self.upload_bytes += len(body)
        return body
