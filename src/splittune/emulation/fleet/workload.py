"""The steps of an emulated fleet: their lengths, and their due times, which do not depend on replies.

Every shard computes the same schedule from the settings alone, so shards never communicate.
"""

import math
import random
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.errors import InvalidInputError
from splittune.device.notes.packer import NotePacker, NoteTokenizer, PackedStep
from splittune.job.device_settings import DeviceSettings

LATENCY_TARGET_SECONDS = 2.0
REFERENCE_INTERVAL_SECONDS = 2.6

_SITE_SIGMA = 0.3
_DEVICE_SIGMA = 0.6


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """Successive stages, each consisting of a warm-up, a measured window and a drain."""

    stage_rates: tuple[float, ...]  # Offered steps per second of the whole fleet.
    duration_seconds: float
    warmup_seconds: float = 0.0  # Load before the measured window; it appears only in the timeline.
    drain_seconds: float = 10.0  # No step is due. A step still unacked at its end is abandoned.
    # A device has one step in flight. With a shorter interval, an ack within the latency target could
    # delay the next step, and the fleet would not offer its nominal load.
    min_interval_seconds: float = LATENCY_TARGET_SECONDS

    @property
    def stage_seconds(self) -> float:
        return self.warmup_seconds + self.duration_seconds + self.drain_seconds

    def check_device_count(self, device_count: int) -> None:
        min_device_count = math.ceil(max(self.stage_rates) * self.min_interval_seconds - 1e-9)
        if device_count < min_device_count:
            raise InvalidInputError(
                f"{max(self.stage_rates):g} steps/s needs at least {min_device_count} devices with "
                f"min_interval_seconds={self.min_interval_seconds:g}; got {device_count}"
            )


def distribute_total(
    total: float, weights: npt.NDArray[np.float64], limits: npt.NDArray[np.float64] | float
) -> npt.NDArray[np.float64]:
    """Divide total in proportion to weights, moving what exceeds an element's limit to the others."""
    shares = np.broadcast_to(limits, weights.shape).astype(np.float64)
    is_limited = np.zeros(len(weights), bool)
    while not is_limited.all():
        scale = (total - shares[is_limited].sum()) / weights[~is_limited].sum()
        exceeds_limit = ~is_limited & (weights * scale > shares)
        if not exceeds_limit.any():
            return np.where(is_limited, shares, weights * scale)
        is_limited |= exceeds_limit
    return shares


def sample_steps(
    tokenizer: NoteTokenizer, settings: DeviceSettings, texts: Sequence[str], count: int, seed: int
) -> Iterator[PackedStep]:
    """Yield count consecutive steps of a device that holds texts and has no pass limit."""
    packer = NotePacker(tokenizer, msgspec.structs.replace(settings, max_passes_per_note=count), texts)
    rng = random.Random(seed)
    for _ in range(count):
        step = packer.pack_step(rng.getrandbits(53))
        assert step is not None
        packer.record_passes(step.segment_keys)
        yield step


class DueStep(msgspec.Struct, frozen=True):
    due_time: float
    skip_time: float  # The device's next step is due. A step not started by then is skipped.
    abandon_time: float


class Schedule:
    """Each device steps periodically, with a random phase and a log-normal share of the load."""

    def __init__(self, workload: Workload, sites: Sequence[str], seed: int) -> None:
        """sites has one element for each device of the whole fleet."""
        site_names, site_indexes = np.unique(sites, return_inverse=True)
        workload.check_device_count(len(sites))
        rng = np.random.default_rng(seed)
        site_weights = rng.lognormal(0, _SITE_SIGMA, len(site_names))
        weights = site_weights[site_indexes] * rng.lognormal(0, _DEVICE_SIGMA, len(sites))
        max_rate = 1 / workload.min_interval_seconds
        self._workload = workload
        # [stage_count, device_count]
        self.intervals = 1 / np.stack(
            [distribute_total(rate, weights, max_rate) for rate in workload.stage_rates]
        )
        self._phases = rng.random(self.intervals.shape) * self.intervals

    def _list_stage_steps(self, device_index: int, stage_index: int, start_time: float) -> list[DueStep]:
        """Return one device's steps in one stage of a run whose first stage starts at start_time."""
        workload = self._workload
        stage_start = start_time + stage_index * workload.stage_seconds
        abandon_time = stage_start + workload.stage_seconds
        interval = float(self.intervals[stage_index, device_index])
        load_seconds = workload.warmup_seconds + workload.duration_seconds
        offsets = np.arange(self._phases[stage_index, device_index], load_seconds, interval)
        return [
            DueStep(due_time, min(due_time + interval, abandon_time), abandon_time)
            for due_time in (stage_start + offsets).tolist()
        ]

    def list_steps(self, device_index: int, start_time: float) -> list[DueStep]:
        stage_indexes = range(len(self._workload.stage_rates))
        return [
            step
            for index in stage_indexes
            for step in self._list_stage_steps(device_index, index, start_time)
        ]
