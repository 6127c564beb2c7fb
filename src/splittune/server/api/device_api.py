"""The device API's infrequent requests (see `protocol.messages`). The front end has limited their rate."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from splittune.common.checked_file import CheckedFile
from splittune.common.credentials import Role
from splittune.common.errors import InvalidInputError
from splittune.common.signing import Ticket
from splittune.job.bundle import BUNDLE_FILE_NAMES, LEGACY_GRAPH_FILE_NAME
from splittune.protocol.completions import CacheMiss, Candidates
from splittune.protocol.messages import (
    PROTOCOL_VERSION,
    BundleFile,
    HistoryRequest,
    JobDescription,
    RefusalCause,
)
from splittune.server.admission.shared_call import SharedCall
from splittune.server.api.downloads import stream_file
from splittune.server.completions.front_description import build_front_description
from splittune.server.frontend.link import CompleteCall
from splittune.server.frontend.validation import PayloadValidator
from splittune.server.interface import Caller, build_caller, build_refusal
from splittune.server.replies import (
    REQUEST_ERRORS,
    authenticate_request,
    check_job,
    convert_error,
    decode_message,
    encode_response,
    read_body,
    verify_last_ticket,
)
from splittune.server.services import Services

_DeviceHandler = Callable[[web.Request, Caller], Awaitable[web.StreamResponse]]
_MAX_CONCURRENT_HISTORY_READS = 16
_HISTORY_SLOT_TIMEOUT_SECONDS = 1.0
_ACCESS_CHECK_INTERVAL_SECONDS = 0.05  # Limits the reads of etcd while many devices start.
_HISTORY_ACKS_PER_SECOND = 25_000  # Shared by all readers; about a tenth of the event loop.


class DeviceApi:
    def __init__(self, services: Services) -> None:
        self._services = services
        directory = services.job.bundle_directory
        paths = [*(directory / name for name in BUNDLE_FILE_NAMES), *directory.glob(LEGACY_GRAPH_FILE_NAME)]
        self._bundle_files = {path.name: CheckedFile(path) for path in paths}
        self._validator = PayloadValidator(services.settings)
        self._front_description = build_front_description(services.job, services.settings)
        self._history_readers: set[int] = set()
        self._history_slots = asyncio.Semaphore(_MAX_CONCURRENT_HISTORY_READS)
        self._current_ledger = SharedCall(services.member.wait_until_current, _ACCESS_CHECK_INTERVAL_SECONDS)

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/bundle/{name}", self._wrap_handler(self._get_bundle_file)),
            web.post("/v1/history", self._wrap_handler(self._read_history)),
            web.get("/v1/front", self._wrap_handler(self._describe_front)),
        ]

    async def describe_job(self, caller: Caller) -> JobDescription:
        await self._check_current_access(caller)
        return JobDescription(
            protocol_version=PROTOCOL_VERSION,
            job_id=self._services.settings.job_id,
            bundle_files=[
                BundleFile(name=name, size_bytes=file.size_bytes, sha256=file.sha256)
                for name, file in self._bundle_files.items()
            ],
            server_urls=self._services.steps.list_server_urls(),
        )

    async def complete_tree(self, call: CompleteCall) -> Candidates | CacheMiss:
        await self._services.steps.check_access(call.caller)
        await self._check_lineage(call.caller, call.last_ticket)
        reply = await self._services.completions.complete_tree(
            call.caller.device_key, call.request, call.tree
        )
        await self._services.steps.check_access(call.caller)  # The search has made the ledger current.
        return reply

    async def _check_current_access(self, caller: Caller) -> None:
        """Check caller against every revocation that returned before this call."""
        await self._current_ledger.wait_for_call()
        await self._services.steps.check_access(caller)

    async def _check_lineage(self, caller: Caller, last_ticket: Ticket | None) -> None:
        """Refuse the read, and stop the pool, if last_ticket proves a commit that the pool lacks."""
        if last_ticket is not None:
            steps = self._services.steps
            await steps.rollback_detector.check_ticket(caller.device_id, last_ticket, is_diverged=True)
            await steps.check_access(caller)

    def _wrap_handler(self, handler: _DeviceHandler) -> Handler:
        """Add authentication, revocation and error responses to handler."""

        async def handle_request(request: web.Request) -> web.StreamResponse:
            site = None
            try:
                caller = build_caller(
                    authenticate_request(request, self._services.secrets.signer, Role.DEVICE)
                )
                site = self._services.steps.assign_site(caller).site
                await self._services.steps.check_access(caller)
                return await handler(request, caller)
            except REQUEST_ERRORS as error:
                reply = convert_error(error)
                self._services.statistics.record_failure(reply, site)
                return encode_response(reply)

        return handle_request

    async def _get_bundle_file(self, request: web.Request, caller: Caller) -> web.StreamResponse:
        names = list(self._bundle_files)
        if (name := request.match_info["name"]) not in names:
            raise InvalidInputError(f"name={name!r:.100} must be one of {', '.join(names)}")
        await self._check_current_access(caller)
        file = self._bundle_files[name]
        return await stream_file(request, file.path, content=file)

    async def _read_history(self, request: web.Request, caller: Caller) -> web.Response:
        message = decode_message(
            await read_body(request, self._validator.max_body_size_bytes), HistoryRequest
        )
        signer, job_id = self._services.secrets.signer, self._services.settings.job_id
        check_job(message.job_id, job_id)
        await self._check_lineage(caller, verify_last_ticket(signer, job_id, caller, message.last_ticket))
        if message.after_sequence < 0:
            raise InvalidInputError(f"after_sequence={message.after_sequence} must be at least 0")
        if caller.device_key in self._history_readers:
            raise build_refusal(RefusalCause.RATE_LIMITED, 1.0)
        self._history_readers.add(caller.device_key)
        try:
            await self._current_ledger.wait_for_call()
            async with self._take_history_slot():
                page = await self._services.reader.read_applied_history(
                    caller.device_key,
                    message.after_sequence,
                    message.cursor,
                    includes_note_keys=message.includes_note_keys,
                )
                reader_count = min(len(self._history_readers), _MAX_CONCURRENT_HISTORY_READS)
                await asyncio.sleep(len(page.acks) * reader_count / _HISTORY_ACKS_PER_SECOND)
        finally:
            self._history_readers.remove(caller.device_key)
        await self._services.steps.check_access(caller)  # The read has made the ledger current.
        if message.includes_note_keys:
            note_secret = self._services.secrets.signer.derive_note_secret(caller.device_id)
            page = msgspec.structs.replace(page, note_secret=note_secret)
        return encode_response(page)

    @contextlib.asynccontextmanager
    async def _take_history_slot(self) -> AsyncIterator[None]:
        """Most reads are short, and a refusal costs the device a new connection."""
        try:
            async with asyncio.timeout(_HISTORY_SLOT_TIMEOUT_SECONDS):
                await self._history_slots.acquire()
        except TimeoutError:
            raise build_refusal(RefusalCause.OVERLOADED, 1.0) from None
        try:
            yield
        finally:
            self._history_slots.release()

    async def _describe_front(self, request: web.Request, caller: Caller) -> web.Response:
        return encode_response(self._front_description)
