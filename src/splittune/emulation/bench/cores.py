"""Assigns cores to the servers, and measures how much of them the servers do not get."""

import contextlib
import time
from collections.abc import Collection
from typing import NamedTuple

import psutil

from splittune.common.errors import InvalidInputError
from splittune.common.machine import count_usable_cores, list_usable_cores


def assign_cores(server_count: int, cores_per_server: int | None) -> tuple[list[list[int]], list[int]]:
    """Return the cores of each server, and the remaining ones."""
    cores = list_usable_cores()[::-1][: count_usable_cores()]  # Core 0 serves most interrupts.
    size = cores_per_server or max(1, min(8, len(cores) * 3 // 4 // server_count))
    if server_count * size > len(cores):
        raise InvalidInputError(
            f"{server_count} servers with {size} cores each need more than the {len(cores)} usable cores"
        )
    return [cores[index * size : (index + 1) * size] for index in range(server_count)], cores[
        server_count * size :
    ]


class _Sample(NamedTuple):
    core_seconds: float  # Elapsed time, times the number of cores.
    busy_seconds: float
    server_seconds: float


class ContentionMeter:
    """Compares the busy time of cores with the CPU time of the servers that are pinned to them."""

    def __init__(self, cores: Collection[int], server_pids: Collection[int]) -> None:
        self._cores = cores
        self._server_pids = server_pids
        self._start = self._take_sample()

    def measure_fraction(self) -> float:
        """Return the fraction of the cores that other processes or the hypervisor took since construction."""
        start, end = self._start, self._take_sample()
        other_seconds = (end.busy_seconds - start.busy_seconds) - (end.server_seconds - start.server_seconds)
        return min(max(other_seconds / (end.core_seconds - start.core_seconds), 0.0), 1.0)

    def _take_sample(self) -> _Sample:
        all_times = psutil.cpu_times(percpu=True)
        core_times = [all_times[core] for core in self._cores]
        server_seconds = 0.0
        for server in map(psutil.Process, self._server_pids):
            for process in (server, *server.children(recursive=True)):
                with contextlib.suppress(psutil.NoSuchProcess):
                    times = process.cpu_times()
                    server_seconds += times.user + times.system + times.children_user + times.children_system
        return _Sample(
            core_seconds=time.monotonic() * len(self._cores),
            busy_seconds=sum(times.user + times.nice + times.system + times.steal for times in core_times),
            server_seconds=server_seconds,
        )
