"""Forks the workers of a shard, starts them together, and kills those that stop making progress."""

import gc
import multiprocessing
import sys
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from splittune.common.errors import SplittuneError
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.worker_table import POLL_SECONDS, WorkerTable

Worker = Callable[[WorkerTable, int], None]

_START_DELAY_SECONDS = 0.3  # Lets every worker see the start time before its first step is due.


@dataclass(frozen=True, kw_only=True)
class StallTimeouts:
    """How long a shard waits while no worker becomes ready, has a step acked, finishes or exits."""

    startup_seconds: float = 300.0
    closed_loop_seconds: float = 600.0
    shutdown_seconds: float = 60.0  # After the end of the schedule, or the last step of a closed loop.


def supervise_workers(
    settings: FleetSettings,
    workers: Mapping[str, Worker],
    table: WorkerTable,
    report_progress: Callable[[int], None],
    timeouts: StallTimeouts,
) -> list[str]:
    """Run each worker in a forked process, and return the failures that did not end the run.

    Raises SplittuneError if a worker fails before the start or in a closed loop. A scheduled run continues,
    and counts the worker's remaining steps as misses.
    """
    gc.freeze()  # A child's garbage collector would otherwise copy the pages of inherited objects.
    running = {
        index: multiprocessing.get_context("fork").Process(
            target=_run_worker, args=(worker, table, index), name=name, daemon=True
        )
        for index, (name, worker) in enumerate(workers.items())
    }
    for process in running.values():
        process.start()
    rows = table.rows
    errors = []
    last_progress, last_progress_time = None, 0.0
    while running:
        time.sleep(POLL_SECONDS)
        for index in [index for index, process in running.items() if process.exitcode is not None]:
            process = running.pop(index)
            rows["is_done"][index] = True
            if process.exitcode:
                cause = rows["error"][index].decode(errors="replace") or f"exit code {process.exitcode}"
                errors.append(f"{process.name}: {cause}")
                if not table.start_time or settings.workload is None:
                    raise SplittuneError(errors[-1])
        step_count = int(rows["step_count"].sum())
        if table.start_time:
            report_progress(step_count)
        else:
            errors += _start_run_if_due(settings, table)

        awaited_indexes, timeout_seconds = _get_awaited_workers(settings, table, list(running), timeouts)
        if (progress := (step_count, awaited_indexes, timeout_seconds)) != last_progress:
            last_progress, last_progress_time = progress, time.monotonic()
        elif time.monotonic() - last_progress_time > timeout_seconds:
            for index in awaited_indexes:
                rows["error"][index] = f"killed after {timeout_seconds:g} s without progress".encode()
                running[index].kill()
    return errors


def _start_run_if_due(settings: FleetSettings, table: WorkerTable) -> list[str]:
    """Start once all workers are ready or settings.start_time arrives. Returns an error if any is late."""
    earliest_start_time = time.time() + _START_DELAY_SECONDS
    late_count = int((~table.rows["is_ready"]).sum())
    if not late_count:
        table.rows["start_time"] = settings.start_time or earliest_start_time
        if (late_seconds := time.time() - table.start_time) > 0 and settings.start_time:
            return [f"shard {settings.shard_index} was ready {late_seconds:.1f} s after start_time"]
    elif settings.start_time and earliest_start_time >= settings.start_time:
        table.rows["start_time"] = settings.start_time  # A late worker then misses only its own steps.
        return [f"{late_count} workers of shard {settings.shard_index} were not ready at start_time"]
    return []


def _get_awaited_workers(
    settings: FleetSettings, table: WorkerTable, running_indexes: list[int], timeouts: StallTimeouts
) -> tuple[list[int], float]:
    """Return the workers for which the shard is waiting, and the timeout of that wait."""
    if not table.start_time:
        is_ready = table.rows["is_ready"].tolist()
        return [index for index in running_indexes if not is_ready[index]], timeouts.startup_seconds
    is_done = table.rows["is_done"].tolist()
    active_indexes = [index for index in running_indexes if not is_done[index]]
    if not active_indexes:
        return running_indexes, timeouts.shutdown_seconds
    if (workload := settings.workload) is None:
        return active_indexes, timeouts.closed_loop_seconds
    end_time = table.start_time + len(workload.stage_rates) * workload.stage_seconds
    return active_indexes if time.time() > end_time else [], timeouts.shutdown_seconds


def _run_worker(worker: Worker, table: WorkerTable, worker_index: int) -> None:
    try:
        worker(table, worker_index)
    except (SplittuneError, OSError) as error:
        table.rows["error"][worker_index] = str(error).encode()
        sys.exit(1)
