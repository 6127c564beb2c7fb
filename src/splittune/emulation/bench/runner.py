"""Measures a local pool under the reference workload, beside the hardware limit of the same cores."""

import logging
import math
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from splittune.common.errors import SplittuneError
from splittune.emulation.bench.capacity_search import search_capacity
from splittune.emulation.bench.cores import ContentionMeter, assign_cores
from splittune.emulation.bench.references import measure_references
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.report import LoadSource, format_stage, summarize_reports
from splittune.emulation.fleet.runner import run_fleet
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.workload import REFERENCE_INTERVAL_SECONDS, Workload
from splittune.emulation.model_choice import ModelChoice
from splittune.emulation.pool.local_pool import LocalPool
from splittune.emulation.pool.processes import pin_to_cores
from splittune.operations.client import OperatorClient
from splittune.operations.verification.pool_evidence import save_pool_evidence
from splittune.operations.verification.read_recorder import ReadRecorder
from splittune.operations.verification.report import Report
from splittune.operations.verification.verifier import verify_run

ON_TIME_TARGET_FRACTION = 0.99

_WARMUP_SECONDS = 5.0
_DRAIN_SECONDS = 4.0
_INITIAL_ROOFLINE_FRACTION = 0.8
_MAX_CONTENTION_FRACTION = 0.05

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class BenchOptions:
    server_count: int
    cores_per_server: int | None  # None: an equal share of three quarters of the cores, at most 8.
    model: ModelChoice
    overrides: dict[str, Any]  # Job settings that differ from the defaults.
    rates: tuple[float, ...]  # Offered steps per second. Empty: search for the capacity.
    duration_seconds: float
    load_source: LoadSource
    compare_stock: bool


def run_bench(options: BenchOptions, directory: Path) -> tuple[dict[str, Any], Report]:
    """Return the figures and the verification of a benchmark that runs in the empty directory.

    The top-level figures are those of the fastest stage that met the latency target or, if none did, of the
    stage that came closest.
    """
    server_cores, other_cores = assign_cores(options.server_count, options.cores_per_server)
    load_average = os.getloadavg()[0]
    _logger.info("Preparing %s", options.model.name)
    job = options.model.prepare_job(PickNoteGenerator().sample_notes(), directory / "job", options.overrides)
    _logger.info("Measuring the GEMM limit%s", " and stock Transformers" if options.compare_stock else "")
    references = measure_references(job, server_cores, has_stock=options.compare_stock)

    stages: list[dict[str, Any]] = []
    with (
        pin_to_cores(other_cores),
        LocalPool(
            job, directory / "servers", server_count=len(server_cores), thread_count=len(server_cores[0])
        ) as pool,
        pool.create_client() as client,
        pool.create_client() as read_client,
    ):
        for server, cores in zip(pool.servers, server_cores, strict=True):
            server.cores = cores
        pool.start_servers()

        def try_rate(rate: float) -> tuple[bool, float]:
            first_device_index = sum(stage["device_count"] for stage in stages)
            stages.append(_run_stage(options, pool, client, rate, first_device_index))
            return stages[-1]["meets_latency_target"], stages[-1]["steps_per_second"]

        with ReadRecorder(read_client, directory, checkpoint_interval_seconds=math.inf):
            for rate in options.rates:
                try_rate(rate)
            if not options.rates:
                max_rate = references.roofline_tokens_per_second / job.load_settings().device.mean_step_tokens
                search_capacity(
                    try_rate, min(_INITIAL_ROOFLINE_FRACTION * max_rate, 1000.0 * len(server_cores))
                )
        save_pool_evidence(client, directory)

    best = max(
        stages,
        key=lambda stage: (
            min(stage["on_time_fraction"], ON_TIME_TARGET_FRACTION),
            stage["steps_per_second"],
        ),
    )
    figures = {
        "server_count": options.server_count,
        "server_cores": len(server_cores[0]),
        "load_source": options.load_source,
        "load_shares_server_cores": not other_cores,
        "initial_load_average": load_average,
        **best,
        "max_steps_per_second": max(stage["steps_per_second"] for stage in stages),  # At any latency.
        "gemm_flops_per_second": references.gemm_flops_per_second,
        "roofline_tokens_per_second": references.roofline_tokens_per_second,
        # Ratios are of tokens, so that sampling noise in the length of steps cancels.
        "roofline_fraction": best["tokens_per_second"] / references.roofline_tokens_per_second,
    }
    if options.compare_stock:
        figures["stock_steps_per_second"] = references.stock_steps_per_second
        figures["speedup_over_stock"] = best["tokens_per_second"] / references.stock_tokens_per_second
    return figures | {"stages": stages}, verify_run(directory, job.path)


def _run_stage(
    options: BenchOptions, pool: LocalPool, client: OperatorClient, rate: float, first_device_index: int
) -> dict[str, Any]:
    settings = FleetSettings(
        job_directory=str(pool.job.path),
        output_directory=str(pool.directory.parent),
        urls=pool.urls,
        device_count=math.ceil(rate * REFERENCE_INTERVAL_SECONDS),
        first_device_index=first_device_index,
        load_source=options.load_source,
        workload=Workload(
            stage_rates=(rate,),
            duration_seconds=options.duration_seconds,
            warmup_seconds=min(_WARMUP_SECONDS, options.duration_seconds),
            drain_seconds=_DRAIN_SECONDS,
        ),
    )
    contention = ContentionMeter(
        [core for server in pool.servers for core in server.cores],
        [server.get_process().pid for server in pool.servers],
    )
    before = client.get_status()
    summary = summarize_reports([run_fleet(settings, report_progress=lambda _: pool.check_servers())])
    after = client.get_status()
    if summary["errors"]:
        raise SplittuneError(summary["errors"][0])
    stage: dict[str, Any] = summary["stages"][0]
    _logger.info("%s", format_stage(stage))
    if (contention_fraction := contention.measure_fraction()) > _MAX_CONTENTION_FRACTION:
        _logger.warning(
            "Other processes used %.0f%% of the servers' cores, so this stage understates their capacity",
            100 * contention_fraction,
        )
    if (
        before.step_count is None
        or after.step_count is None
        or before.version is None
        or after.version is None
    ):
        raise SplittuneError("a server has not read the pool's record, so step_count and version are unknown")
    step_count = max(1, after.step_count - before.step_count)
    return stage | {
        "meets_latency_target": stage["on_time_fraction"] >= ON_TIME_TARGET_FRACTION,
        "core_contention_fraction": contention_fraction,
        **{
            name: summary[name]
            for name in ("device_count", "device_cpu_seconds_per_step", "private_bytes_per_device")
        },
        "peer_bytes_per_step": (after.counters.peer_sent_bytes - before.counters.peer_sent_bytes)
        / step_count,
        "disk_bytes_per_step": (after.counters.disk_written_bytes - before.counters.disk_written_bytes)
        / step_count,
        "steps_per_round": step_count / max(1, after.version - before.version),
        "phase_seconds": after.phase_seconds,  # Means over the pool's last minute.
    }
