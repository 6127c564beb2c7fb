"""How busy a shard's own machine was, which tells a late load machine from a late pool."""

import time
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt
import psutil

from splittune.emulation.fleet.worker_table import WorkerTable
from splittune.emulation.fleet.workload import MAX_START_DELAY_SECONDS

_MAX_DELAYED_START_FRACTION = 0.01
_MAX_WORKER_CORE_COUNT = 0.9  # A worker has one thread.
_MIN_IDLE_FRACTION = 0.05


class MachineLoad(msgspec.Struct, frozen=True, kw_only=True):
    """Means over the measured window of one stage."""

    mean_start_delay_seconds: float
    delayed_start_fraction: float
    worker_core_count: float
    busiest_worker_core_count: float
    idle_fraction: float  # This and the next are of all the machine's cores.
    stolen_fraction: float

    def list_saturation_causes(self) -> list[str]:
        causes = []
        if self.delayed_start_fraction > _MAX_DELAYED_START_FRACTION:
            fraction = self.delayed_start_fraction
            causes.append(f"{fraction:.1%} of its steps started over {MAX_START_DELAY_SECONDS:g} s late")
        if self.busiest_worker_core_count > _MAX_WORKER_CORE_COUNT:
            causes.append(f"a worker process used {self.busiest_worker_core_count:.0%} of a core")
        if self.idle_fraction < _MIN_IDLE_FRACTION:
            causes.append(
                f"its machine was {self.idle_fraction:.0%} idle and {self.stolen_fraction:.0%} stolen"
            )
        return causes


class _Sample(NamedTuple):
    unix_time: float
    worker_seconds: npt.NDArray[np.float64]
    totals: npt.NDArray[np.float64]


class LoadSampler:
    """Keeps the table's counters from the boundaries of the measured windows."""

    def __init__(self, table: WorkerTable, window_times: Sequence[tuple[float, float]]) -> None:
        """window_times are each window's start and end, relative to the start of the run."""
        self._table = table
        self._boundary_times = [boundary for window in window_times for boundary in window]
        self._samples: list[_Sample] = []

    def sample_if_due(self) -> None:
        for boundary_time in self._boundary_times[len(self._samples) :]:
            if time.time() >= self._table.start_time + boundary_time:
                self._samples.append(self._take_sample())

    def list_loads(self) -> list[MachineLoad]:
        """Call it after the run, which ends any window that is still open."""
        samples = self._samples + [self._take_sample()] * (len(self._boundary_times) - len(self._samples))
        return list(map(_compute_load, samples[::2], samples[1::2]))

    def _take_sample(self) -> _Sample:
        rows, cpu_times = self._table.rows, psutil.cpu_times()
        totals = [rows[name].sum() for name in ("start_count", "delayed_start_count", "start_delay_seconds")]
        totals += [sum(cpu_times), cpu_times.idle + cpu_times.iowait, cpu_times.steal]
        return _Sample(time.time(), rows["cpu_seconds"].copy(), np.array(totals, np.float64))


def _compute_load(first: _Sample, last: _Sample) -> MachineLoad:
    start_count, delayed_count, delay_seconds, cpu_seconds, idle_seconds, stolen_seconds = (
        last.totals - first.totals
    ).tolist()
    # A worker publishes its CPU time only at a step, so a very short window would overstate its share.
    core_counts = (last.worker_seconds - first.worker_seconds) / max(last.unix_time - first.unix_time, 1.0)
    return MachineLoad(
        mean_start_delay_seconds=delay_seconds / max(start_count, 1),
        delayed_start_fraction=delayed_count / max(start_count, 1),
        worker_core_count=float(core_counts.sum()),
        busiest_worker_core_count=float(core_counts.max()),
        idle_fraction=idle_seconds / cpu_seconds if cpu_seconds else 1.0,
        stolen_fraction=stolen_seconds / cpu_seconds if cpu_seconds else 0.0,
    )
