"""Load measurement: this server's capacity, and the report that heartbeats carry to its peers."""

import bisect
import itertools
import math
import statistics
import sys
from collections import deque
from dataclasses import dataclass
from typing import Annotated, NamedTuple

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
_SPEED_ROUND_COUNT = 3
_SPEED_TOLERANCE = 1.1  # A round's speed varies by about this factor.
# A few slow rounds must not lower the capacity: all servers would refuse steps, then run half-full rounds.
_CAPACITY_ROUND_COUNT = 15
_STEP_SIZE_SAMPLE_COUNT = 1_000
# The mean step size restarts from that of this many recent uploads, if the two differ by this factor.
_RECENT_STEP_SIZE_SAMPLE_COUNT = 32
_STEP_SIZE_CHANGE_FACTOR = 1.5
# A report with another value, such as NaN, fails to decode.
_Quantity = Annotated[float, msgspec.Meta(ge=0, le=1e15)]
_Count = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


@dataclass(slots=True)
class DecayingCount:
    time_constant_seconds: float
    _count: float = 0.0
    _update_time: float = 0.0

    def get_count(self, now: float) -> float:
        return self._count * math.exp((self._update_time - now) / self.time_constant_seconds)

    def set_count(self, count: float, now: float) -> None:
        self._count, self._update_time = count, now

    def add_count(self, count: float, now: float) -> None:
        self.set_count(self.get_count(now) + count, now)


class LoadReport(msgspec.Struct, frozen=True, kw_only=True, array_like=True, tag=3):
    """One server's load. The tag is the format version."""

    weight: _Quantity  # Its share of the work is proportional to this; 0 while draining.
    demand: _Quantity  # Exponentially decayed count of admitted steps.
    queue_seconds: _Quantity  # See `AdmissionController.get_queue_seconds`.
    refused_seconds: _Quantity  # The work of the refused steps that will return to it.
    free_step_count: _Quantity  # How many steps may overflow to it now.
    upload_count: _Count  # Cumulative.
    site_grant_counts: dict[str, _Count] = {}  # Cumulative, for rate-limited sites.
    site_used_counts: dict[str, _Quantity] = {}  # See `SiteLimiter.reconcile_usage`.
    is_weight_assumed: bool = False  # The server has not measured its speed yet.


class _Round(NamedTuple):
    token_count: int
    compute_seconds: float
    ack_seconds: float  # From taking the steps to their acks.
    cycle_seconds: float  # Until the next round started, or could have.
    is_size_limited: bool
    is_saturated: bool = False  # The server had steps to compute during the whole cycle.
    mean_token_count: float = 0.0  # Over all servers.

    @property
    def tokens_per_second(self) -> float:
        return (self.token_count + _FIXED_COST_TOKENS) / self.compute_seconds


class CapacityEstimator:
    """Measures recent rounds. Medians ignore a round in which a machine paused."""

    def __init__(self, target_round_seconds: float, mean_step_tokens: int) -> None:
        self.target_round_seconds = target_round_seconds
        self.mean_step_tokens = float(mean_step_tokens)
        self.max_round_tokens = sys.maxsize  # See `Engine.max_round_tokens`.
        self.tokens_per_second = 0.0  # While the compute threads work; 0 until measured.
        self.round_token_budget = _FIRST_ROUND_STEP_COUNT * mean_step_tokens
        self.slowdown_factor = 1.0  # Of the last round. After a loss of CPU time, the median is too late.
        self.server_count = 1
        self.generated_token_ratio = 0.0  # See `Rehearsal.token_ratio`.
        self.round_ack_seconds = 0.0  # From taking a round's steps to their acks.
        self._token_rate = _ASSUMED_ROUND_STEP_COUNT * mean_step_tokens / target_round_seconds
        self._recent_step_tokens = self.mean_step_tokens
        self._step_sample_count = _RECENT_STEP_SIZE_SAMPLE_COUNT
        self._rounds: deque[_Round] = deque(maxlen=_CAPACITY_ROUND_COUNT)
        self._computed_rounds: deque[_Round] = deque(maxlen=_SPEED_ROUND_COUNT)
        self._overhead_seconds = 0.0  # The part of round_ack_seconds in which this server does not compute.
        self._full_seconds = _COMPUTE_FRACTION * target_round_seconds  # Of computing round_token_budget.
        self._take_times: dict[int, float] = {}  # Of the open rounds, by scored version.
        self._full_versions: deque[int] = deque(maxlen=MAX_OPEN_ROUND_COUNT + 1)  # They left steps queued.

    @property
    def steps_per_second(self) -> float:
        """The rate of acks if every round is full."""
        return (
            self.slowdown_factor
            * self._token_rate
            / (self.mean_step_tokens * (1 + self.generated_token_ratio))
        )

    def set_initial_speed(self, token_count: int, compute_seconds: float) -> None:
        """Replace all samples with one round that this server computed alone."""
        self._rounds.clear()
        self._computed_rounds.clear()
        self._add_round(_Round(token_count, compute_seconds, compute_seconds, compute_seconds, False))

    def predict_ack_seconds(self, token_count: int) -> float:
        """Return the time from taking token_count tokens to their acks."""
        return self._overhead_seconds + self._full_seconds * token_count / self.round_token_budget

    def record_upload(self, token_count: int) -> None:
        """Observe a step's size on arrival. By its commit, a burst of long steps is already admitted."""
        self._step_sample_count = min(self._step_sample_count + 1, _STEP_SIZE_SAMPLE_COUNT)
        self.mean_step_tokens += (token_count - self.mean_step_tokens) / self._step_sample_count
        self._recent_step_tokens += (token_count - self._recent_step_tokens) / _RECENT_STEP_SIZE_SAMPLE_COUNT
        ratio = self._recent_step_tokens / self.mean_step_tokens
        if max(ratio, 1 / ratio) > _STEP_SIZE_CHANGE_FACTOR:
            self.mean_step_tokens = self._recent_step_tokens
            self._step_sample_count = _RECENT_STEP_SIZE_SAMPLE_COUNT

    def record_backlog(self, scored_version: int) -> None:
        """Observe that a round ended with steps in the queue."""
        self._full_versions.append(scored_version)

    def record_take(self, scored_version: int, now: float) -> None:
        """Observe the start of a round."""
        self._take_times = {
            version: take_time
            for version, take_time in self._take_times.items()
            if 0 < scored_version - version < MAX_OPEN_ROUND_COUNT  # Later versions were aborted.
        } | {scored_version: now}

    def record_round(self, report: RoundReport) -> None:
        if report.local_step_count == 0 and not report.is_size_limited:
            return
        ack_seconds = sum(report.phase_seconds.values())
        compute_seconds = max(report.compute_seconds, 1e-6)
        is_saturated = report.version - 2 in self._full_versions and (
            report.is_truncated or report.version - 1 in self._full_versions
        )
        if self._take_times.keys() >= {report.version - 1, report.version}:  # The next round has started.
            cycle_seconds = self._take_times[report.version] - self._take_times[report.version - 1]
        else:
            cycle_seconds = ack_seconds if is_saturated or report.is_size_limited else compute_seconds
        self._add_round(
            _Round(
                token_count=report.local_token_count,
                compute_seconds=compute_seconds,
                ack_seconds=ack_seconds,
                cycle_seconds=max(cycle_seconds, 1e-6),
                is_size_limited=report.is_size_limited,
                is_saturated=is_saturated,
                mean_token_count=int(report.records["token_count"].sum()) / self.server_count,
            )
        )

    def _add_round(self, new_sample: _Round) -> None:
        self._rounds.append(new_sample)
        if new_sample.token_count:
            self._computed_rounds.append(new_sample)
            self._update_speed()
        self._update_capacity()

    def _update_speed(self) -> None:
        recent_rounds = list(self._computed_rounds)
        self.round_ack_seconds = statistics.median(sample.ack_seconds for sample in recent_rounds)
        self._overhead_seconds = statistics.median(
            max(0.0, sample.ack_seconds - sample.compute_seconds) for sample in recent_rounds
        )
        self.tokens_per_second = _compute_median_speed(recent_rounds, self.round_token_budget / 4)
        full_seconds = self._full_seconds = min(
            _COMPUTE_FRACTION * self.target_round_seconds,
            (self.max_round_tokens + _FIXED_COST_TOKENS) / self.tokens_per_second,
        )
        token_budget = self.tokens_per_second * full_seconds - _FIXED_COST_TOKENS
        self.round_token_budget = round(max(token_budget, _MIN_ROUND_STEP_COUNT * self.mean_step_tokens))

    def _update_capacity(self) -> None:
        self.slowdown_factor = 1.0
        limited_rounds = [sample for sample in self._rounds if sample.is_size_limited]
        if 2 * len(limited_rounds) >= len(self._rounds):
            self._token_rate = self._estimate_limited_rate(limited_rounds)
        elif self._computed_rounds:
            # Without saturated rounds this is an upper bound. An underestimate would refuse the steps that
            # could correct it.
            duty_cycles = [self.round_token_budget / (self.round_token_budget + _FIXED_COST_TOKENS)]
            duty_cycles += (
                sample.token_count / sample.cycle_seconds / sample.tokens_per_second
                for sample in self._rounds
                if sample.is_saturated and sample.token_count
            )
            self._token_rate = self.tokens_per_second * statistics.median_high(duty_cycles)
            if (last_round := self._computed_rounds[-1]).is_saturated:
                ratio = last_round.tokens_per_second / self.tokens_per_second
                self.slowdown_factor = min(1.0, _SPEED_TOLERANCE * ratio)

    def _estimate_limited_rate(self, rounds: list[_Round]) -> float:
        """A size-limited round can have fewer steps than the pool has servers, so only their sum counts."""
        local_tokens = sum(sample.token_count for sample in rounds)
        token_count = max(
            self.mean_step_tokens,
            # Less one standard deviation, or all servers' maxima would sum to more than the pool's rate.
            local_tokens - math.sqrt(local_tokens * self.mean_step_tokens),
            # A server with fewer devices would get an equal share if it had more.
            sum(min(sample.mean_token_count, self.round_token_budget) for sample in rounds),
        )
        return token_count / sum(sample.cycle_seconds for sample in rounds)


def _compute_median_speed(rounds: list[_Round], max_weight: float) -> float:
    """Weight each round by its tokens, up to max_weight, so that a full round outweighs light ones."""
    rounds = sorted(rounds, key=lambda sample: sample.tokens_per_second)
    weight_sums = list(itertools.accumulate(min(sample.token_count, max_weight) for sample in rounds))
    return rounds[bisect.bisect_left(weight_sums, weight_sums[-1] / 2)].tokens_per_second
