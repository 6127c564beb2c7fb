"""HTTP handlers of the operator API (see `protocol.operator`) and of the health endpoints."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, TypeVar

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler

from splittune.common.credentials import Role
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import parse_name
from splittune.job.live_settings import validate_live_values
from splittune.protocol.control import (
    REVOCATION_BATCH_SIZE,
    AddGeneration,
    AddNamedCheckpoint,
    AdvanceGenerationTimer,
    Command,
    ControlCommand,
    DeleteCheckpoint,
    DropGeneration,
    NameCheckpoint,
    PinCheckpoint,
    RecordRollback,
    RevertWeights,
    SetPinnedCheckpoint,
    SetRevoked,
    SetSettings,
    SetSiteLimit,
    SetTokenBudget,
    describe_conflict,
    get_pinned_checkpoint,
    get_value_keys,
    is_command_in_effect,
)
from splittune.protocol.enrollment import EnrollmentCommand, EnrollmentTokenList
from splittune.protocol.identifiers import derive_device_key
from splittune.protocol.messages import RejectionCause, WeightKind
from splittune.protocol.operator import (
    MAX_STEP_RECORDS_PER_REQUEST,
    OPERATOR_PREFIX,
    DeviceList,
    DeviceStatus,
    HistoryHolders,
    LineageQuery,
    PolicyRequest,
    Position,
    ShrinkRequest,
)
from splittune.protocol.status import PoolStatus
from splittune.protocol.steering import MAX_SETTING_CHANGE_COUNT, TOKEN_BUDGET_NAME
from splittune.protocol.step_records import build_ack
from splittune.protocol.stored_steps import MAX_STORED_STEPS_PER_REQUEST
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.lineage.read_quorum import select_survivor_reads
from splittune.replication.member import Member
from splittune.server.admission.shared_call import SharedCall
from splittune.server.api.downloads import ExportQueue, stream_bytes, stream_file
from splittune.server.api.enrollment_api import normalize_enrollment_command
from splittune.server.api.progress import report_progress, send_heartbeat
from splittune.server.interface import build_rejection
from splittune.server.monitoring.curves import compute_mean_loss
from splittune.server.monitoring.health import describe_rollback
from splittune.server.peers import LOCAL_STATUS_PATH, REPLACEMENT_PATH, REPLICA_PATH, REPORT_PATH
from splittune.server.replies import (
    MAX_COMMAND_BYTES,
    REQUEST_ERRORS,
    authenticate_request,
    convert_error,
    encode_response,
    read_body,
)
from splittune.server.services import Services

_logger = logging.getLogger(__name__)
_Query = TypeVar("_Query")
# Every snapshot encodes each id that a command has named. A short list is accepted even beyond this.
_MAX_NAMED_DEVICE_COUNT = 1_000_000
_SHORT_LIST_ID_COUNT = 100
# It parses lists of devices. Rounds use the event loop's default threads, and must not queue behind those.
_EXECUTOR = ThreadPoolExecutor(1, "device-ids")
_MAX_INTEGER = 2**53
_MAX_SITE_STEPS_PER_SECOND = 1e9
_RECENT_ACK_COUNT = 20
_ENCODED_SITE_COUNT = 500  # In one iteration of the event loop.
_STATUS_INTERVAL_SECONDS = 0.05  # A server that does not serve fetches a peer's status for each call.
_MONITOR_REQUESTS = {("GET", "/status"), ("GET", "/device")}
_CONFLICT_MESSAGE = (
    "another command has set the same value since after_version={}; check the status and repeat"
)


class _StepsQuery(msgspec.Struct):
    first_step_number: Annotated[int, msgspec.Meta(ge=1, le=_MAX_INTEGER)]
    count: Annotated[int, msgspec.Meta(ge=0, le=MAX_STEP_RECORDS_PER_REQUEST)]
    skip_missing: bool = False


class _StoredStepsQuery(msgspec.Struct):
    first_step_number: Annotated[int, msgspec.Meta(ge=1, le=_MAX_INTEGER)]
    count: Annotated[int, msgspec.Meta(ge=0, le=MAX_STORED_STEPS_PER_REQUEST)]


class _VersionQuery(msgspec.Struct):
    local: bool = False


class _CheckpointQuery(msgspec.Struct):
    weights: WeightKind | None = None


class _PinQuery(msgspec.Struct):
    after_version: Annotated[int, msgspec.Meta(ge=0, le=_MAX_INTEGER)]
    weights: WeightKind = WeightKind.AVERAGE
    version: int | None = None


class _SaveQuery(msgspec.Struct):
    name: str
    after_version: Annotated[int, msgspec.Meta(ge=0, le=_MAX_INTEGER)]


class _RevertQuery(msgspec.Struct):
    version: int
    after_version: Annotated[int, msgspec.Meta(ge=0, le=_MAX_INTEGER)]


class _DeviceQuery(msgspec.Struct):
    device_id: str
    cursor: Annotated[int, msgspec.Meta(ge=1, le=_MAX_INTEGER)] | None = None

    def __post_init__(self) -> None:
        self.device_id = parse_name("device_id", self.device_id)


def require_operator(handler: Handler, services: Services, *, allows_monitor: bool = False) -> Handler:
    """Add authentication, progress reports and JSON error responses to handler."""
    roles = (Role.OPERATOR, Role.MONITOR) if allows_monitor else (Role.OPERATOR,)

    async def handle_request(request: web.Request) -> web.StreamResponse:
        try:
            authenticate_request(request, services.secrets.signer, *roles)
            query = _parse_query(request, LineageQuery)
            with select_survivor_reads(query.from_survivor):
                await _check_lineage(query, services.member)
                async with report_progress(services, lambda: send_heartbeat(request)):
                    return await handler(request)
        except REQUEST_ERRORS as error:
            reply = convert_error(error)
            if isinstance(error, PoolUnavailableError):
                reply = msgspec.structs.replace(reply, message=str(error))
            return encode_response(reply, is_json=True)

    return handle_request


async def _check_lineage(query: LineageQuery, member: Member) -> None:
    """Raise PoolUnavailableError unless the request is meant for member."""

    def get_position() -> Position:
        pending = member.get_pending_rollback()
        return Position((pending or member.ledger.control).timeline, member.ledger.version)

    if query.history_id not in (None, member.lineage_id):
        raise PoolUnavailableError(
            f"this server runs history_id={member.lineage_id!r}, not history_id={query.history_id!r:.100}"
        )
    if get_position() < (min_position := Position(query.min_timeline, query.min_version)):
        await member.wait_until_current()
        if get_position() < min_position:
            raise PoolUnavailableError(
                f"this pool is at {get_position()}, but the client has read {min_position}, so the pool was "
                "replaced or rolled back. To use it anyway, as after a trial in another etcd, delete the "
                "`.positions` file beside the credential"
            )


def decode_command(body: bytes) -> Command:
    """Decode and validate an untrusted command, and normalize its names. Raises InvalidInputError."""
    command: Command = _decode_body(body, Command, "a valid command")
    if command.after_version is None or not 0 <= command.after_version <= _MAX_INTEGER:
        raise InvalidInputError(f"after_version={command.after_version} must be a version from GET /version")
    if isinstance(command, EnrollmentCommand):
        return normalize_enrollment_command(command)
    match command:
        case SetTokenBudget(token_budget):
            return SetSettings({TOKEN_BUDGET_NAME: token_budget}, after_version=command.after_version)
        case SetRevoked(device_ids):
            device_ids = [parse_name("device_id", device_id) for device_id in device_ids]
            return msgspec.structs.replace(command, device_ids=device_ids)
        case SetSiteLimit(site, rate):
            if rate is not None and not 0 <= rate <= _MAX_SITE_STEPS_PER_SECOND:
                raise InvalidInputError(
                    f"steps_per_second={rate} must be between 0 and {_MAX_SITE_STEPS_PER_SECOND:g}"
                )
            return msgspec.structs.replace(command, site=site and parse_name("site", site))
        case RecordRollback():
            raise InvalidInputError("only a server can record a rollback")
        case SetPinnedCheckpoint(checkpoint) if checkpoint is not None:
            # Only that endpoint makes the file durable before the command commits.
            raise InvalidInputError("checkpoint must be null; pin with POST /checkpoint/pinned")
        case SetPinnedCheckpoint():
            return PinCheckpoint(None, after_version=command.after_version)
        case (
            PinCheckpoint()
            | AdvanceGenerationTimer()
            | AddGeneration()
            | DropGeneration()
            | AddNamedCheckpoint()
            | RevertWeights()
        ):
            raise InvalidInputError(f"only a server can issue type={command.__struct_config__.tag}")
        case NameCheckpoint(version) | DeleteCheckpoint(version) if not 0 <= version <= _MAX_INTEGER:
            raise InvalidInputError(f"{version=} must be between 0 and {_MAX_INTEGER}")
        case NameCheckpoint(name=name):
            return msgspec.structs.replace(command, name=_parse_checkpoint_name(name))
    return command


def _parse_checkpoint_name(name: str) -> str:
    if (name := parse_name("name", name)).replace(",", "").isdecimal():
        raise InvalidInputError(f"{name=} must not be a number, which would select a version")
    return name


class OperatorApi:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._exports = ExportQueue()
        self._status = SharedCall(lambda: services.status.collect_status(), _STATUS_INTERVAL_SECONDS)
        self._encoded_status: tuple[PoolStatus, asyncio.Task[bytes]] | None = None

    def build_routes(self) -> list[web.RouteDef]:
        sha256_suffix = "/{sha256:[0-9a-f]{64}}"
        handlers: list[tuple[str, str, Handler]] = [
            ("GET", "/status", self._get_status),
            ("GET", "/version", self._get_version),
            ("GET", "/checkpoint", self._get_latest_checkpoint),
            ("POST", "/checkpoint", self._save_checkpoint),
            ("GET", "/checkpoint/pinned", self._get_pinned_checkpoint),
            ("POST", "/checkpoint/pinned", self._pin_checkpoint),
            ("GET", "/checkpoint/{version:[0-9]{1,16}}", self._get_saved_checkpoint),
            ("POST", "/revert", self._revert_weights),
            ("GET", "/steps", self._get_steps),
            ("GET", "/stored-steps", self._get_stored_steps),
            ("GET", "/acks", self._get_acks),
            ("GET", "/device", self._get_device),
            ("GET", "/history-holders", self._get_history_holders),
            ("GET", "/enrollment-tokens", self._get_enrollment_tokens),
            ("POST", "/unseen-devices", self._find_unseen_devices),
            ("POST", "/commands", self._execute_command),
            ("POST", "/shrink", self._shrink_pool),
            ("POST", "/durability", self._set_policy),
            ("GET", REPORT_PATH, self._get_report),
            ("GET", LOCAL_STATUS_PATH, self._get_local_status),
            ("GET", REPLICA_PATH + sha256_suffix, self._get_replica),
            ("PUT", REPLICA_PATH + sha256_suffix, self._create_replica),
            ("PUT", REPLACEMENT_PATH + sha256_suffix, self._prepare_replacements),
        ]
        return [
            web.get("/healthz", self._get_liveness),
            web.get("/readyz", self._get_readiness),
            *(
                web.route(
                    method,
                    OPERATOR_PREFIX + path,
                    require_operator(
                        handler, self._services, allows_monitor=(method, path) in _MONITOR_REQUESTS
                    ),
                )
                for method, path, handler in handlers
            ),
        ]

    async def _get_liveness(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _get_readiness(self, request: web.Request) -> web.Response:
        member = self._services.member  # At version 0, no round has shown that the pool can commit.
        is_ready = (
            member.is_serving and member.ledger.version > 0 and not self._services.scheduler.is_draining
        )
        return web.Response(text="ready\n") if is_ready else web.Response(status=503, text="not ready\n")

    async def _get_status(self, request: web.Request) -> web.StreamResponse:
        return await self._send_status(request, await self._status.wait_for_call())

    async def _get_local_status(self, request: web.Request) -> web.StreamResponse:
        return await self._send_status(request, await self._services.status.collect_local_status())

    async def _send_status(self, request: web.Request, status: PoolStatus) -> web.StreamResponse:
        """Requests that share a collection share its encoding."""
        if self._encoded_status is None or self._encoded_status[0] is not status:
            self._encoded_status = status, asyncio.create_task(_encode_status(status))
        return await stream_bytes(request, await asyncio.shield(self._encoded_status[1]), "application/json")

    async def _get_report(self, request: web.Request) -> web.Response:
        return encode_response(self._services.status.reporter.build_report())

    async def _get_version(self, request: web.Request) -> web.Response:
        if not _parse_query(request, _VersionQuery).local:
            return await self._send_current_version()
        if not self._services.member.lineage_id:
            raise PoolUnavailableError("this server has not read the pool's record from the metadata store")
        version = msgspec.structs.replace(
            self._services.reader.get_local_version(),
            has_metadata_file=isinstance(self._services.metadata, SqliteMetadataStore),
        )
        return encode_response(version, is_json=True)

    async def _send_current_version(self) -> web.Response:
        version = await self._services.reader.read_version()
        if self._services.member.get_pending_rollback():
            version = msgspec.structs.replace(version, has_pending_rollback=True)
        return encode_response(version, is_json=True)

    async def _check_no_rollback(self) -> None:
        """After a rollback, the latest checkpoint is older than some acked steps."""
        await self._services.member.wait_until_current()
        if evidence := self._services.member.get_rollback_evidence():
            raise build_rejection(RejectionCause.CONFLICT, describe_rollback(evidence))

    async def _get_latest_checkpoint(self, request: web.Request) -> web.StreamResponse:
        await self._check_no_rollback()
        kind = _parse_query(request, _CheckpointQuery).weights
        export = self._services.checkpoints.export_latest([kind] if kind else WeightKind)
        async with self._exports.enter_export(request, export) as (path, _):
            return await stream_file(request, path)

    async def _get_pinned_checkpoint(self, request: web.Request) -> web.StreamResponse:
        await self._services.member.wait_until_current()
        pinned = get_pinned_checkpoint(self._services.member.ledger.control)
        if pinned is None:
            raise InvalidInputError("no checkpoint is pinned; pin one with `splittune pin`")
        return await self._send_saved_checkpoint(request, pinned.sha256)

    async def _get_saved_checkpoint(self, request: web.Request) -> web.StreamResponse:
        await self._services.member.wait_until_current()
        saved = self._services.replicator.get_checkpoint(int(request.match_info["version"]))
        return await self._send_saved_checkpoint(request, saved.sha256)

    async def _send_saved_checkpoint(self, request: web.Request, sha256: str) -> web.StreamResponse:
        async with self._exports.enter_export(
            request, self._services.checkpoints.export_saved(sha256)
        ) as path:
            return await stream_file(request, path)

    async def _pin_checkpoint(self, request: web.Request) -> web.Response:
        await self._check_no_rollback()
        after_version, kind, version = msgspec.structs.astuple(_parse_query(request, _PinQuery))
        await self._services.replicator.pin_checkpoint(version, kind, after_version)
        # The checkpoint of an earlier attempt also contains every step acked before the client's call.
        pinned = self._services.member.ledger.control.pinned_checkpoint
        if (
            pinned is None
            or pinned.is_automatic
            or (pinned.version < after_version if version is None else pinned.version != version)
            or pinned.weights is not kind
        ):
            raise build_rejection(RejectionCause.CONFLICT, _CONFLICT_MESSAGE.format(after_version))
        return encode_response(pinned, is_json=True)

    async def _save_checkpoint(self, request: web.Request) -> web.Response:
        name, after_version = msgspec.structs.astuple(_parse_query(request, _SaveQuery))
        await self._check_no_rollback()
        saved = await self._services.replicator.save_named(_parse_checkpoint_name(name), after_version)
        if saved is None:
            raise build_rejection(RejectionCause.CONFLICT, _CONFLICT_MESSAGE.format(after_version))
        return encode_response(saved, is_json=True)

    async def _revert_weights(self, request: web.Request) -> web.Response:
        query = _parse_query(request, _RevertQuery)
        await self._check_no_rollback()
        revert = await self._services.reverter.revert_weights(query.version, query.after_version)
        return encode_response(revert, is_json=True)

    async def _get_replica(self, request: web.Request) -> web.FileResponse:
        return web.FileResponse(self._services.checkpoints.get_path(request.match_info["sha256"]))

    async def _create_replica(self, request: web.Request) -> web.StreamResponse:
        return await self._load_checkpoint(request, self._services.checkpoints.fetch_verified_file)

    async def _prepare_replacements(self, request: web.Request) -> web.StreamResponse:
        return await self._load_checkpoint(request, self._services.reverter.prepare_replacements)

    async def _load_checkpoint(
        self, request: web.Request, load: Callable[[str], Awaitable[object]]
    ) -> web.StreamResponse:
        """Send a newline per progress report. Only a complete body confirms that load has succeeded.

        aiohttp's client cancels its read timeout on an interim response, so the reports are in the body.
        """
        response = web.StreamResponse()
        await response.prepare(request)
        try:
            async with report_progress(self._services, lambda: response.write(b"\n")):
                await load(request.match_info["sha256"])
        except REQUEST_ERRORS as error:
            _logger.warning("cannot store a copy of a checkpoint: %s", error)
            if request.transport is not None:
                request.transport.abort()
        return response

    async def _get_steps(self, request: web.Request) -> web.Response:
        query = _parse_query(request, _StepsQuery)
        records = await self._services.reader.read_steps(
            query.first_step_number, query.count, skip_missing=query.skip_missing
        )
        return web.Response(body=records.tobytes())

    async def _get_stored_steps(self, request: web.Request) -> web.Response:
        query, member = _parse_query(request, _StoredStepsQuery), self._services.member
        await member.wait_until_current()
        steps = await member.history.read_stored_steps(query.first_step_number, query.count)
        return web.Response(body=steps.encode())

    async def _get_history_holders(self, request: web.Request) -> web.Response:
        member = self._services.member
        await member.wait_until_current()
        survey = await member.history.survey_copies()
        holders = HistoryHolders(
            groups=survey.list_holder_groups(),
            missing_step_count=sum(last + 1 - first for first, last in survey.find_missing_ranges()),
            has_unconfirmed_rollback=bool(member.get_rollback_evidence()),
            answering_member_ids=sorted(info.member_id for info in survey.inventories),
            copy_count=member.count_copies_on(survey.inventories),
        )
        return encode_response(holders, is_json=True)

    async def _get_acks(self, request: web.Request) -> web.Response:
        query = _parse_query(request, _DeviceQuery)
        page = await self._services.reader.read_history(derive_device_key(query.device_id), 0, query.cursor)
        return encode_response(page, is_json=True)

    async def _get_device(self, request: web.Request) -> web.Response:
        services, device_id = self._services, _parse_query(request, _DeviceQuery).device_id
        device_key = derive_device_key(device_id)
        records, _ = await services.reader.read_device_steps(device_key, 0, None, _RECENT_ACK_COUNT)
        acks = [build_ack(services.settings.job_id, record) for record in records]
        identity = authenticate_request(request, services.secrets.signer, Role.OPERATOR, Role.MONITOR)
        status = DeviceStatus(
            device_id=device_id,
            is_revoked=device_id in services.member.ledger.control.revoked_device_ids,
            acked_step_count=acks[-1].sequence if acks else 0,
            recent_acks=acks if identity.role is Role.OPERATOR else [],
            recent_loss=compute_mean_loss(records) if acks else None,
            assigned_site=services.member.ledger.enrollments.get_generation_and_site(device_key)[1],
        )
        return encode_response(status, is_json=True)

    async def _get_enrollment_tokens(self, request: web.Request) -> web.Response:
        member = self._services.member
        await member.wait_until_current()
        return encode_response(EnrollmentTokenList(member.ledger.enrollments.tokens), is_json=True)

    async def _find_unseen_devices(self, request: web.Request) -> web.Response:
        async with asyncio.timeout(self._services.settings.pool.get_request_timeout_seconds()):
            body = await read_body(request, MAX_COMMAND_BYTES)
        device_ids = _decode_body(body, DeviceList, "a list of devices").device_ids
        keys = await asyncio.get_running_loop().run_in_executor(
            _EXECUTOR,
            lambda: np.array(
                [derive_device_key(parse_name("device_id", name)) for name in device_ids], np.uint64
            ),
        )
        await self._services.member.wait_until_current()
        ledger = self._services.member.ledger
        indexes = np.flatnonzero(ledger.get_sessions(keys)["record"]["sequence"] == 0).tolist()
        unseen_ids = [
            device_ids[index] for index in indexes if not ledger.enrollments.has_device(keys.item(index))
        ]
        return encode_response(DeviceList(unseen_ids), is_json=True)

    async def _execute_command(self, request: web.Request) -> web.Response:
        member, timeout_seconds = (
            self._services.member,
            self._services.settings.pool.get_request_timeout_seconds(),
        )
        async with asyncio.timeout(timeout_seconds):
            body = await read_body(request, MAX_COMMAND_BYTES)
        command = await asyncio.get_running_loop().run_in_executor(_EXECUTOR, decode_command, body)
        if isinstance(command, EnrollmentCommand):
            async with asyncio.timeout(timeout_seconds):
                await member.execute_command(command)
            if message := member.ledger.enrollments.describe_conflict(command):
                raise build_rejection(RejectionCause.CONFLICT, message)
            return await self._send_current_version()
        if isinstance(command, SetSettings):
            command = self._validate_settings(command)
        is_in_effect = True
        for batch in await self._split_revocation(command) if isinstance(command, SetRevoked) else [command]:
            async with asyncio.timeout(timeout_seconds):
                await member.execute_command(batch)
            is_in_effect &= is_command_in_effect(member.ledger.control, batch)
        if not is_in_effect:
            message = describe_conflict(member.ledger.control, command)
            raise build_rejection(
                RejectionCause.CONFLICT, message or _CONFLICT_MESSAGE.format(command.after_version)
            )
        return await self._send_current_version()

    def _validate_settings(self, command: SetSettings) -> SetSettings:
        """Return command with the settings' own types. Raises InvalidInputError."""
        values = validate_live_values(self._services.settings, command.values)
        change_count = len(self._services.member.ledger.setting_changes)
        if change_count >= MAX_SETTING_CHANGE_COUNT and values.keys() != {TOKEN_BUDGET_NAME}:
            raise InvalidInputError(
                f"the job has had {change_count=} changes of settings; beyond {MAX_SETTING_CHANGE_COUNT:,}, "
                f"only {TOKEN_BUDGET_NAME} can change"
            )
        return msgspec.structs.replace(command, values=values)

    async def _split_revocation(self, command: SetRevoked) -> list[ControlCommand]:
        """Return a command for each batch. Raises InvalidInputError if the ledger cannot hold the ids."""
        device_ids = command.device_ids
        if len(device_ids) <= _SHORT_LIST_ID_COUNT:
            return [command]
        batches: list[ControlCommand] = []
        versions, new_count = self._services.member.ledger.control.command_versions, 0
        for offset in range(0, len(device_ids), REVOCATION_BATCH_SIZE):
            batch_ids = device_ids[offset : offset + REVOCATION_BATCH_SIZE]
            batches.append(msgspec.structs.replace(command, device_ids=batch_ids))
            new_count += len({key for key in get_value_keys(batches[-1]) if key not in versions})
            await asyncio.sleep(0)
        if new_count > _SHORT_LIST_ID_COUNT and len(versions) + new_count > _MAX_NAMED_DEVICE_COUNT:
            raise InvalidInputError(
                f"device_ids has {new_count:,} new ids; beyond a total of {_MAX_NAMED_DEVICE_COUNT:,}, "
                f"a command may add at most {_SHORT_LIST_ID_COUNT}"
            )
        return batches

    async def _shrink_pool(self, request: web.Request) -> web.Response:
        async with asyncio.timeout(self._services.settings.pool.get_request_timeout_seconds()):
            body = await read_body(request, MAX_COMMAND_BYTES)
            shrink_request = _decode_body(body, ShrinkRequest, "a valid shrink request")
            return encode_response(await self._services.member.shrink_pool(shrink_request), is_json=True)

    async def _set_policy(self, request: web.Request) -> web.Response:
        async with asyncio.timeout(self._services.settings.pool.get_request_timeout_seconds()):
            body = await read_body(request, MAX_COMMAND_BYTES)
            policy_request = _decode_body(body, PolicyRequest, "a valid durability request")
            return encode_response(await self._services.member.set_policy(policy_request), is_json=True)


def _decode_body(body: bytes, body_type: Any, description: str) -> Any:
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"the body is not {description}: {error}") from error


def _parse_query(request: web.Request, query_type: type[_Query]) -> _Query:
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid query: {error}") from error


async def _encode_status(status: PoolStatus) -> bytes:
    sites = []
    for start in range(0, len(status.sites), _ENCODED_SITE_COUNT):
        sites.append(
            msgspec.Raw(msgspec.json.encode(status.sites[start : start + _ENCODED_SITE_COUNT])[1:-1])
        )
        await asyncio.sleep(0)
    return msgspec.json.encode(msgspec.structs.replace(status, sites=sites))
