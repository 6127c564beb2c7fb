"""The life cycle of a server process: start-up, background tasks and draining."""

import asyncio
import contextlib
import gc
import logging
import os
import resource
import signal
import sys
import threading
import uuid
from collections.abc import AsyncIterator, Callable, Coroutine
from functools import partial
from typing import Any

import uvloop
from aiohttp import web

from splittune.common.concurrency import run_until_first
from splittune.common.errors import InvalidInputError
from splittune.common.isolation import run_isolated
from splittune.common.linux import reserve_heap, retain_free_memory
from splittune.common.secrets import SecretsDirectory
from splittune.job.server_cost import estimate_server_cost
from splittune.model.weight_arrays import FrontLoader
from splittune.notes.reader import read_notes
from splittune.protocol.access import read_access_rules
from splittune.replication.member import Member
from splittune.server.api.backup_api import BackupApi
from splittune.server.api.dashboard import build_dashboard_routes
from splittune.server.api.device_api import DeviceApi
from splittune.server.api.enrollment_api import EnrollmentApi
from splittune.server.api.metrics import build_metrics_route
from splittune.server.api.operator_api import OperatorApi
from splittune.server.certificate_watcher import watch_certificate
from splittune.server.checkpoints.generations import GenerationKeeper
from splittune.server.config import ServerConfig
from splittune.server.frontend.link import Start
from splittune.server.frontend.supervisor import Backend, FrontEndSupervisor
from splittune.server.history_handover import wait_for_history_copies
from splittune.server.monitoring.heldout import HeldoutEvaluator
from splittune.server.monitoring.tracing import ServerTracer, TraceFile
from splittune.server.predecessor import mark_upgraded_pool, retire_predecessor
from splittune.server.rehearsal.submission import RehearsalService
from splittune.server.replies import HTTP_SERVER_OPTIONS, hide_client_errors
from splittune.server.services import Services, open_services
from splittune.server.shared_settings import check_shared_settings

_logger = logging.getLogger(__name__)
# Bounds the time for which the event loop can keep the GIL from a compute thread between two kernels.
_SWITCH_INTERVAL_SECONDS = 0.0005
# A collection on one member delays the whole pool. A round has fewer objects than the first threshold and
# frees them by reference counting, so only garbage or growth starts one (journal/0205).
_GC_THRESHOLDS = (100_000, 1, 1)
_GC_OBJECTS_PER_TILE = 100  # Raises the first threshold for a model with thousands of tiles.
_GC_CHECK_INTERVAL_SECONDS = 10.0
_EXIT_TIMEOUT_SECONDS = 30.0
_API_BACKLOG = 4_096
_API_SHUTDOWN_TIMEOUT_SECONDS = 0.5


def run_server_process(config: ServerConfig) -> None:
    """Run a server until SIGTERM or SIGINT, then drain it. Changes process-wide settings."""

    async def run_until_signal() -> None:
        stop = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        await run_server(config, stop, exit_timer.start)

    exit_timer = threading.Timer(_EXIT_TIMEOUT_SECONDS, _abort_process)
    exit_timer.daemon = True
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    with contextlib.suppress(ValueError):  # macOS rejects an unlimited soft limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core dump would contain labels and activations.
    retain_free_memory()
    reserve_heap(estimate_server_cost(config.job.load_settings()).heap_bytes)
    gc.set_threshold(*_GC_THRESHOLDS)
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    hide_client_errors()
    uvloop.run(run_until_signal())


def _abort_process() -> None:
    """An ordinary exit joins every thread, including one that a file system blocks."""
    _logger.error("the exit has taken timeout_seconds=%g; a disk may be frozen", _EXIT_TIMEOUT_SECONDS)
    os._exit(1)


async def run_server(config: ServerConfig, stop: asyncio.Event, start_exit_timer: Callable[[], None]) -> None:
    """Serve until stop is set, then finish the queued steps and leave the pool at a round boundary.

    Calls start_exit_timer once the member has ended, and so has nothing left to write.
    """
    settings = config.job.load_settings()
    secrets = SecretsDirectory(config.job.secrets_directory)
    async with contextlib.AsyncExitStack() as stack:
        trace_file = config.trace_path and stack.enter_context(
            contextlib.closing(TraceFile(config.trace_path))
        )
        front_end = FrontEndSupervisor(config.listen_address)
        stack.push_async_callback(front_end.close)
        evaluator = _load_evaluator(config)
        certificate = secrets.server_certificate_path.read_bytes()
        services = await stack.enter_async_context(open_services(config, settings, secrets, front_end))
        backend = await stack.enter_async_context(_open_backend(services, config))
        stack.push_async_callback(front_end.close)  # Calls must end before the services close.
        keeper = GenerationKeeper(services.member, services.replicator, settings.pool.automatic_pin_seconds)
        coroutines: list[Coroutine[Any, Any, None]] = [
            front_end.serve_calls(backend),
            watch_certificate(
                secrets.server_certificate_path, certificate, services.network.reload_certificate
            ),
            _run_member(services, start_exit_timer),
            services.steps.poll_member(),
            services.steps.rollback_detector.commit_evidence_forever(services.metadata),
            services.replicator.maintain_files(),
            retire_predecessor(
                read_access_rules(config.job.path).predecessor_ids, services.member, config.metadata
            ),
            run_isolated("keeping the generations of the checkpoints", keeper.maintain_generations),
            RehearsalService(
                FrontLoader(config.job),
                config.data_directory,
                services.member,
                services.reader,
                services.scheduler,
            ).submit_steps(),
            run_isolated("publishing the server record", services.status.publish_server_record),
            run_isolated(
                "mirroring the held-out curve",
                partial(services.heldout_curve.mirror_points, services.member, config.data_directory),
            ),
            _collect_garbage_after_aborts(services.member),
            _drain_server(services, stop),
        ]
        if evaluator is not None:
            extend_curve = partial(
                evaluator.extend_curve, services.heldout_curve, services.member, services.checkpoints
            )
            coroutines.append(run_isolated("the held-out evaluation", extend_curve))
        if trace_file:
            coroutines.append(_start_trace(trace_file, config, services).sample_forever())
        # A full collection over Numba's objects would pause heartbeats.
        gc.collect()
        gc.freeze()
        tile_object_count = _GC_OBJECTS_PER_TILE * services.tile_count
        gc.set_threshold(max(gc.get_threshold()[0], tile_object_count))
        _logger.info("member_id=%s listens at %s", config.member_id, services.info.url)
        try:
            await run_until_first(*coroutines)
        finally:
            services.scheduler.is_draining = True
            services.steps.refuse_pending_steps()
        if stop.is_set():
            await services.status.record_planned_stop()


@contextlib.asynccontextmanager
async def _open_backend(services: Services, config: ServerConfig) -> AsyncIterator[Backend]:
    """Serve the requests that the front end forwards, on a Unix socket that has no file, and the peers'."""
    device_api, address = DeviceApi(services), f"\0splittune-{uuid.uuid4().hex}"
    runner = web.AppRunner(
        _build_application(services, device_api),
        shutdown_timeout=_API_SHUTDOWN_TIMEOUT_SECONDS,
        **HTTP_SERVER_OPTIONS,
    )
    await runner.setup()
    try:
        await web.UnixSite(runner, address, backlog=_API_BACKLOG).start()
        assert runner.server is not None
        services.network.serve_tunnels(runner.server)
        yield Backend(
            start=Start(services.settings, str(services.secrets.path), address, config.has_low_memory),
            gateway=services.steps,
            describe_job=device_api.describe_job,
            complete_tree=device_api.complete_tree,
            claim_credential=EnrollmentApi(services).claim_credential,
            assign_site=services.steps.assign_site,
            is_near_capacity=services.steps.is_near_capacity,
            statistics=services.statistics,
        )
    finally:
        await runner.cleanup()


def _build_application(services: Services, device_api: DeviceApi) -> web.Application:
    application = web.Application()
    application.add_routes(device_api.build_routes())
    application.add_routes(OperatorApi(services).build_routes())
    application.add_routes([*build_dashboard_routes(), build_metrics_route(services)])
    application.add_routes(BackupApi(services).build_routes())
    return application


def _start_trace(file: TraceFile, config: ServerConfig, services: Services) -> ServerTracer:
    scheduler = services.scheduler
    header = {"kind": "start", "member_id": config.member_id, "thread_count": config.thread_count}
    file.submit_row(lambda: header)
    tracer = ServerTracer(
        file,
        lambda: len(scheduler.queue),
        lambda: {
            "round_token_budget": round(scheduler.capacity.round_token_budget),
            "capacity_steps_per_second": round(scheduler.capacity.steps_per_second),
        },
    )
    services.member.trace_rounds(tracer)
    return tracer


def _load_evaluator(config: ServerConfig) -> HeldoutEvaluator | None:
    if config.heldout_path is None:
        return None
    if not (texts := [note.text for note in read_notes(config.heldout_path, config.heldout_format)]):
        raise InvalidInputError(f"heldout_path={config.heldout_path} contains no notes")
    return HeldoutEvaluator(config.job, texts)


async def _run_member(services: Services, start_exit_timer: Callable[[], None]) -> None:
    async def prepare_store() -> bytes:
        await mark_upgraded_pool(services.metadata)
        return await check_shared_settings(services.settings, services.metadata)

    try:
        await services.member.run(prepare_store)
    finally:
        start_exit_timer()


async def _collect_garbage_after_aborts(member: Member) -> None:
    """Forever. The exception of an aborted round is in a reference cycle with its uploads and tiles."""
    while True:
        aborted_round_count = member.get_status().aborted_round_count
        await asyncio.sleep(_GC_CHECK_INTERVAL_SECONDS)
        if member.get_status().aborted_round_count > aborted_round_count:
            gc.collect()


async def _drain_server(services: Services, stop: asyncio.Event) -> None:
    """Make the member leave once stop is set. Returns only if it holds no state and has not left in time."""
    await stop.wait()
    await wait_for_history_copies(services)
    _logger.info("draining %d steps", services.steps.count_pending_steps())
    services.scheduler.is_draining = True
    timeout_seconds = services.settings.pool.get_request_timeout_seconds()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            while services.scheduler.queue and services.member.is_serving:
                await asyncio.sleep(0.01)
    services.member.leave()
    await asyncio.sleep(timeout_seconds)
    if services.member.ledger.version:  # It has its own deadline, and may be writing the only copy.
        await asyncio.Future()
    _logger.warning("the member did not leave within timeout_seconds=%g; exiting", timeout_seconds)
