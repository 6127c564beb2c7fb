"""Load measurement: this server's capacity, and the report that heartbeats carry to its peers."""

import statistics
import sys
from collections import deque
from typing import NamedTuple

import msgspec

from splittune.job.server_cost import MAX_OPEN_ROUND_COUNT
from splittune.replication.interface import RoundReport

# Of target_round_seconds: how long a full round computes. A backlog extends it to the coordinator's deadline.
_COMPUTE_FRACTION = 0.7
# Computing any round costs as much as this many further tokens. Both costs grow with the weight count.
_FIXED_COST_TOKENS = 64
# `prepare` scales target_round_seconds with the model, so the steps of a full round depend little on it.
_ASSUMED_ROUND_STEP_COUNT = 128
_FIRST_ROUND_STEP_COUNT = 32
_MIN_ROUND_STEP_COUNT = 8
_SPEED_ROUND_COUNT = 5
# A few slow rounds must not lower the capacity: all servers would refuse steps, then run half-full rounds.
_CAPACITY_ROUND_COUNT = 15
_STEP_SIZE_SAMPLE_COUNT = 1_000


class LoadReport(msgspec.Struct, frozen=True, kw_only=True, array_like=True, tag=2):
    """One server's load. The tag is the format version."""

    steps_per_second: float  # The capacity; 0 while draining.
    demand: float  # Exponentially decayed count of admitted steps.
    waiting_step_count: float  # See `AdmissionController.count_waiting_steps`.
    free_step_count: float  # How many redirected steps the server can take now.
    is_overloaded: bool
    upload_count: int  # Cumulative.
    site_grant_counts: dict[str, int] = {}  # Cumulative, for rate-limited sites.


class _Round(NamedTuple):
    token_count: int
    compute_seconds: float
    ack_seconds: float  # From taking the steps to their acks.
    cycle_seconds: float  # Until the next round started, or could have.
    is_size_limited: bool


class CapacityEstimator:
    """Measures recent rounds. Medians ignore a round in which a machine paused."""

    def __init__(self, target_round_seconds: float, mean_step_tokens: int) -> None:
        self.target_round_seconds = target_round_seconds
        self.mean_step_tokens = float(mean_step_tokens)
        self.max_round_tokens = sys.maxsize  # See `Engine.max_round_tokens`.
        self.tokens_per_second = 0.0  # While the compute threads work; 0 until measured.
        self.round_token_budget = _FIRST_ROUND_STEP_COUNT * mean_step_tokens
        self.steps_per_second = _ASSUMED_ROUND_STEP_COUNT / target_round_seconds  # If every round is full.
        self.round_ack_seconds = 0.0  # From taking a round's steps to their acks.
        self._rounds: deque[_Round] = deque(maxlen=_CAPACITY_ROUND_COUNT)
        self._overhead_seconds = 0.0  # The part of round_ack_seconds in which this server does not compute.
        self._full_seconds = _COMPUTE_FRACTION * target_round_seconds  # Of computing round_token_budget.
        self._take_times: dict[int, float] = {}  # Of the open rounds, by scored version.
        self._was_full = False

    def set_initial_speed(self, token_count: int, compute_seconds: float) -> None:
        """Replace all samples with one round that this server computed alone."""
        self._rounds.clear()
        self._add_round(_Round(token_count, compute_seconds, compute_seconds, compute_seconds, False))

    def predict_ack_seconds(self, token_count: int) -> float:
        """Return the time from taking token_count tokens to their acks."""
        return self._overhead_seconds + self._full_seconds * token_count / self.round_token_budget

    def record_take(self, scored_version: int, now: float, *, is_full: bool) -> None:
        self._was_full = is_full
        self._take_times = {
            version: take_time
            for version, take_time in self._take_times.items()
            if 0 < scored_version - version < MAX_OPEN_ROUND_COUNT  # Later versions were aborted.
        } | {scored_version: now}

    def record_round(self, report: RoundReport) -> None:
        if report.local_step_count == 0:
            return
        ack_seconds = sum(report.phase_seconds.values())
        compute_seconds = max(report.compute_seconds, 1e-6)
        if self._take_times.keys() >= {report.version - 1, report.version}:  # The next round has started.
            cycle_seconds = self._take_times[report.version] - self._take_times[report.version - 1]
        else:
            cycle_seconds = ack_seconds if self._was_full or report.is_size_limited else compute_seconds
        weight = min(1.0, report.local_step_count / _STEP_SIZE_SAMPLE_COUNT)
        step_tokens = report.local_token_count / report.local_step_count
        self.mean_step_tokens += weight * (step_tokens - self.mean_step_tokens)
        self._add_round(
            _Round(
                token_count=report.local_token_count,
                compute_seconds=compute_seconds,
                ack_seconds=ack_seconds,
                cycle_seconds=max(cycle_seconds, 1e-6),
                is_size_limited=report.is_size_limited,
            )
        )

    def _add_round(self, new_sample: _Round) -> None:
        self._rounds.append(new_sample)
        recent_rounds = list(self._rounds)[-_SPEED_ROUND_COUNT:]
        self.round_ack_seconds = statistics.median(sample.ack_seconds for sample in recent_rounds)
        self._overhead_seconds = statistics.median(
            max(0.0, sample.ack_seconds - sample.compute_seconds) for sample in recent_rounds
        )
        self.tokens_per_second = _compute_median_speed(recent_rounds)
        full_seconds = self._full_seconds = min(
            _COMPUTE_FRACTION * self.target_round_seconds,
            (self.max_round_tokens + _FIXED_COST_TOKENS) / self.tokens_per_second,
        )
        token_budget = self.tokens_per_second * full_seconds - _FIXED_COST_TOKENS
        self.round_token_budget = round(max(token_budget, _MIN_ROUND_STEP_COUNT * self.mean_step_tokens))
        # Light rounds give an upper bound, which becomes exact as rounds fill. An underestimate would
        # refuse the steps that could correct it.
        token_rate = statistics.median(
            sample.token_count / sample.cycle_seconds
            if sample.is_size_limited
            else max(self.round_token_budget, sample.token_count) / max(sample.cycle_seconds, full_seconds)
            for sample in self._rounds
        )
        self.steps_per_second = token_rate / self.mean_step_tokens


def _compute_median_speed(rounds: list[_Round]) -> float:
    """Return the median over tokens, so that one full round outweighs the light ones before it."""
    speeds = sorted(
        ((sample.token_count + _FIXED_COST_TOKENS) / sample.compute_seconds, sample.token_count)
        for sample in rounds
    )
    remaining_count = sum(token_count for _, token_count in speeds) / 2
    for speed, token_count in speeds:
        remaining_count -= token_count
        if remaining_count < 0:
            return speed
    raise AssertionError("a sampled round has no tokens")
