"""Shared memory through which the forked workers of one shard start, count steps and finish together."""

import contextlib
import mmap
import multiprocessing
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
import psutil

from splittune.common.credentials import Credential
from splittune.emulation.fleet.workload import MAX_START_DELAY_SECONDS, DueStep

POLL_SECONDS = 0.1

_ROW_DTYPE = np.dtype(
    [
        ("step_count", "i8"),  # Acked steps; in a closed loop, including those of earlier runs.
        ("claimed_count", "i8"),  # In a closed loop, step_count plus the step in flight.
        ("cpu_seconds", "f8"),  # Since the start of the run, as of the worker's last step.
        ("initial_cpu_seconds", "f8"),
        ("start_count", "i8"),  # Steps for whose due time an idle device waited.
        ("delayed_start_count", "i8"),  # Those that it started over MAX_START_DELAY_SECONDS late.
        ("start_delay_seconds", "f8"),  # Summed over start_count.
        ("private_bytes", "i8"),
        ("start_time", "f8"),  # 0 until the parent starts the run.
        ("is_ready", "?"),
        ("is_done", "?"),
        ("error", "S500"),
    ],
    align=True,
)


@dataclass(frozen=True, kw_only=True)
class EmulatedDevice:
    """One visit of a device. The visits of a slot follow each other in one worker."""

    credential: Credential
    urls: list[str]  # Rotated, so that devices start at different servers.
    load_notes: Callable[[int], list[str]]  # Takes the number of the device's earlier steps.
    steps: list[DueStep]  # Times are relative to the start of the run.
    is_connected_early: bool


class WorkerTable:
    """One row for each worker. Create it before forking."""

    def __init__(self, worker_count: int) -> None:
        self.rows = np.frombuffer(mmap.mmap(-1, worker_count * _ROW_DTYPE.itemsize), _ROW_DTYPE)
        self._claim_lock = multiprocessing.get_context("fork").Lock()

    @property
    def start_time(self) -> float:
        """Unix seconds at which the run starts, or 0 until the parent has chosen them."""
        return float(self.rows["start_time"][0])

    @contextlib.contextmanager
    def join_run(self, worker_index: int) -> Iterator[float]:
        """Report readiness and yield the run's start time; afterwards, wait for the other workers."""
        row = self.rows[worker_index]
        row["is_ready"] = True
        while not row["start_time"]:
            time.sleep(POLL_SECONDS)
        row["initial_cpu_seconds"] = time.process_time()
        yield float(row["start_time"])
        row["cpu_seconds"] = time.process_time() - row["initial_cpu_seconds"]
        row["is_done"] = True
        # Digests and process exits would otherwise take CPU time from the last measured steps.
        while not self.rows["is_done"].all():
            time.sleep(2 * POLL_SECONDS)
        row["private_bytes"] = psutil.Process().memory_full_info().uss

    def record_ack(self, worker_index: int) -> None:
        self.rows["step_count"][worker_index] += 1

    def record_start(self, worker_index: int, delay_seconds: float) -> None:
        row = self.rows[worker_index]
        row["start_count"] += 1
        row["delayed_start_count"] += delay_seconds > MAX_START_DELAY_SECONDS
        row["start_delay_seconds"] += delay_seconds
        row["cpu_seconds"] = time.process_time() - row["initial_cpu_seconds"]

    def claim_step(self, worker_index: int, total_step_count: int) -> bool:
        """Reserve one of total_step_count steps. Returns False once all of them are acked."""
        while self.rows["step_count"].sum() < total_step_count:
            with self._claim_lock:
                if self.rows["claimed_count"].sum() < total_step_count:
                    self.rows["claimed_count"][worker_index] += 1
                    return True
            time.sleep(POLL_SECONDS)  # A device that reaches its pass limit releases its claim.
        return False
