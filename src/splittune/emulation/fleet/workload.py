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
from splittune.device.passes.packer import NotePacker, NoteTokenizer, PackedStep
from splittune.job.device_settings import DeviceSettings

LATENCY_TARGET_SECONDS = 2.0
REFERENCE_INTERVAL_SECONDS = 2.6
MAX_START_DELAY_SECONDS = 0.1  # An idle device that starts a step later than this was delayed by its machine.

DEFAULT_DEVICE_SIGMA = 0.6

_SITE_SIGMA = 0.3


class SecondShift(msgspec.Struct, frozen=True, kw_only=True):
    """Further devices, which connect during the run and then step at the first shift's mean interval."""

    device_count: int
    start_seconds: float  # From the start of the warm-up.
    overlap_seconds: float | None = None  # The first shift leaves this long after start_seconds.


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """Successive stages, each consisting of a warm-up, a measured window and a drain."""

    stage_rates: tuple[float, ...]  # Offered steps per second of the whole fleet.
    duration_seconds: float
    warmup_seconds: float = 0.0  # Load before the measured window; it appears only in the timeline.
    drain_seconds: float = 10.0  # No step is due. A step still unacked at its end is abandoned.
    # A device has one step in flight. With a shorter interval, an ack within the latency target could
    # delay the next step, and the fleet would not offer its nominal load.
    min_interval_seconds: float = LATENCY_TARGET_SECONDS
    device_sigma: float = DEFAULT_DEVICE_SIGMA  # Of the log-normal distribution of the devices' rates.
    # Each device of a shift starts, and connects, at a random time within this period. None: the first
    # shift is connected before the run, and the second starts at once.
    arrival_seconds: float | None = None
    second_shift: SecondShift | None = None
    in_phase_fraction: float = 0.0  # These devices step at the mean interval, each with its group.
    phase_group_count: int = 1
    # If set, each active device leaves after a random time with a mean of visit_seconds, and another of
    # this many devices takes over its schedule.
    enrolled_device_count: int | None = None
    visit_seconds: float = 60.0

    def __post_init__(self) -> None:
        if not 0 <= self.in_phase_fraction <= 1:
            raise InvalidInputError(f"in_phase_fraction={self.in_phase_fraction} must be between 0 and 1")
        if (shift := self.second_shift) and (
            len(self.stage_rates) > 1 or shift.start_seconds >= self.load_seconds
        ):
            raise InvalidInputError(
                f"a second shift needs a single rate, and start_seconds={shift.start_seconds:g} must be "
                f"before the end of the load at {self.load_seconds:g} s"
            )

    @property
    def load_seconds(self) -> float:
        return self.warmup_seconds + self.duration_seconds

    @property
    def stage_seconds(self) -> float:
        return self.load_seconds + self.drain_seconds

    def list_window_times(self) -> list[tuple[float, float]]:
        """Return the start and end of each stage's measured window, relative to the start of the run."""
        start_times = (index * self.stage_seconds for index in range(len(self.stage_rates)))
        return [(time + self.warmup_seconds, time + self.load_seconds) for time in start_times]

    def check_device_count(self, device_count: int) -> None:
        min_device_count = math.ceil(max(self.stage_rates) * self.min_interval_seconds - 1e-9)
        if device_count < min_device_count:
            raise InvalidInputError(
                f"{max(self.stage_rates):g} steps/s needs at least {min_device_count} devices with "
                f"min_interval_seconds={self.min_interval_seconds:g}; got {device_count}"
            )
        if (enrolled_count := self.enrolled_device_count) and enrolled_count < self.count_slots(device_count):
            raise InvalidInputError(
                f"enrolled_device_count={enrolled_count} must be at least the "
                f"{self.count_slots(device_count)} devices of all shifts"
            )

    def count_slots(self, device_count: int) -> int:
        """Return the number of schedules for a first shift of device_count. Each has one device at a time."""
        return device_count + (self.second_shift.device_count if self.second_shift else 0)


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
        packer.record_passes(step.note_keys)
        yield step


class DueStep(msgspec.Struct, frozen=True):
    due_time: float
    skip_time: float  # The device's next step is due. A step not started by then is skipped.
    abandon_time: float


class Visit(msgspec.Struct, frozen=True):
    """Consecutive steps of one slot, which one device takes."""

    device_index: int
    steps: list[DueStep]  # Times are relative to the start of the run.
    is_connected_early: bool = False  # Otherwise the device connects when its first step is due.


class StepSchedule:
    """Each slot steps periodically, with a random phase and a log-normal share of its shift's load."""

    def __init__(self, workload: Workload, sites: Sequence[str], seed: int) -> None:
        """sites has the site of each slot's first device, for the whole fleet and both shifts."""
        self._workload = workload
        self._seed = seed
        self.slot_count = len(sites)
        self._first_shift_count = first_count = len(sites) - workload.count_slots(0)
        workload.check_device_count(first_count)
        site_names, site_indexes = np.unique(sites, return_inverse=True)
        rng = np.random.default_rng(seed)
        site_weights = rng.lognormal(0, _SITE_SIGMA, len(site_names))
        weights = site_weights[site_indexes] * rng.lognormal(0, workload.device_sigma, len(sites))
        phases = rng.random((len(workload.stage_rates), len(sites)))
        self._arrival_delays = rng.random(len(sites)) * (workload.arrival_seconds or 0.0)
        is_in_phase = rng.random(len(sites)) < workload.in_phase_fraction
        group_phases = rng.random(workload.phase_group_count)
        phases[:, is_in_phase] = rng.choice(group_phases, is_in_phase.sum())

        # [stage_count, slot_count]
        rates = np.outer(workload.stage_rates, np.ones(len(sites))) / first_count
        is_first_shift = np.arange(len(sites)) < first_count
        for stage_rates in rates:
            for is_skewed in (~is_in_phase & is_first_shift, ~is_in_phase & ~is_first_shift):
                stage_rates[is_skewed] = distribute_total(
                    stage_rates[is_skewed].sum(), weights[is_skewed], 1 / workload.min_interval_seconds
                )
        self.intervals = 1 / rates
        self._phases = phases * self.intervals

    def list_visits(self, slot_index: int) -> list[Visit]:
        """Return the slot's visits in order. The first is that of device slot_index, and may be empty."""
        workload = self._workload
        is_connected_early = slot_index < self._first_shift_count and workload.arrival_seconds is None
        visits = [Visit(slot_index, [], is_connected_early)]
        device_indexes = range(slot_index, workload.enrolled_device_count or 0, self.slot_count)
        rng = random.Random(f"{self._seed}/visits/{slot_index}")
        # The first visit is already under way, so that the slots do not change devices together.
        end_time = rng.random() * workload.visit_seconds if len(device_indexes) > 1 else math.inf
        for stage_index in range(len(workload.stage_rates)):
            for step in self._list_stage_steps(slot_index, stage_index):
                if step.due_time >= end_time:
                    end_time = step.due_time + rng.uniform(0.5, 1.5) * workload.visit_seconds
                    if visits[-1].steps:
                        visits.append(Visit(device_indexes[len(visits) % len(device_indexes)], []))
                visits[-1].steps.append(step)
        return visits

    def _list_stage_steps(self, slot_index: int, stage_index: int) -> list[DueStep]:
        workload = self._workload
        stage_start = stage_index * workload.stage_seconds
        abandon_time = stage_start + workload.stage_seconds
        interval = float(self.intervals[stage_index, slot_index])
        phase = self._phases[stage_index, slot_index]
        due_times = stage_start + np.arange(phase, workload.load_seconds, interval)
        arrival_time, departure_time = self._get_active_period(slot_index)
        due_times = due_times[(arrival_time <= due_times) & (due_times < departure_time)]
        return [
            DueStep(time, min(time + interval, abandon_time), abandon_time) for time in due_times.tolist()
        ]

    def _get_active_period(self, slot_index: int) -> tuple[float, float]:
        shift, delay = self._workload.second_shift, float(self._arrival_delays[slot_index])
        if shift and slot_index >= self._first_shift_count:
            return shift.start_seconds + delay, math.inf
        if shift and shift.overlap_seconds is not None:
            return delay, shift.start_seconds + shift.overlap_seconds + delay
        return delay, math.inf
