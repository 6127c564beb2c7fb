"""Load measurement: this server's capacity, and the report that heartbeats carry to its peers."""

import math
import statistics
import sys
from collections import deque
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
_SPEED_ROUND_COUNT = 5
# A few slow rounds must not lower the capacity: all servers would refuse steps, then run half-full rounds.
_CAPACITY_ROUND_COUNT = 15
_TRUNCATION_MARGIN = 1.5  # Every full round truncates a smaller excess; see `scheduler._TAKEN_FRACTION`.
_STEP_SIZE_SAMPLE_COUNT = 1_000
# The mean step size restarts from that of this many recent uploads, if the two differ by this factor.
_RECENT_STEP_SIZE_SAMPLE_COUNT = 32
_STEP_SIZE_CHANGE_FACTOR = 1.5
# A report with another value, such as NaN, fails to decode.
_Quantity = Annotated[float, msgspec.Meta(ge=0, le=1e15)]
_Count = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


class LoadReport(msgspec.Struct, frozen=True, kw_only=True, array_like=True, tag=2):
    """One server's load. The tag is the format version."""

    steps_per_second: _Quantity  # The capacity; 0 while draining.
    demand: _Quantity  # Exponentially decayed count of admitted steps.
    waiting_step_count: _Quantity  # See `AdmissionController.count_waiting_steps`.
    free_step_count: _Quantity  # How many redirected steps the server can take now.
    is_overloaded: bool
    upload_count: _Count  # Cumulative.
    site_grant_counts: dict[str, _Count] = {}  # Cumulative, for rate-limited sites.
    site_used_counts: dict[str, _Quantity] = {}  # See `SiteLimiter.reconcile_usage`.


class _Round(NamedTuple):
    token_count: int
    compute_seconds: float
    ack_seconds: float  # From taking the steps to their acks.
    cycle_seconds: float  # Until the next round started, or could have.
    is_size_limited: bool
    is_truncated: bool = False
    mean_token_count: float = 0.0  # Over all servers.


class CapacityEstimator:
    """Measures recent rounds. Medians ignore a round in which a machine paused."""

    def __init__(self, target_round_seconds: float, mean_step_tokens: int) -> None:
        self.target_round_seconds = target_round_seconds
        self.mean_step_tokens = float(mean_step_tokens)
        self.max_round_tokens = sys.maxsize  # See `Engine.max_round_tokens`.
        self.tokens_per_second = 0.0  # While the compute threads work; 0 until measured.
        self.round_token_budget = _FIRST_ROUND_STEP_COUNT * mean_step_tokens
        self.max_admitted_tokens = sys.maxsize  # The rest of a take counts as queued, since it will return.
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
        self._was_full = False

    @property
    def steps_per_second(self) -> float:
        """The rate of acks if every round is full."""
        return self._token_rate / (self.mean_step_tokens * (1 + self.generated_token_ratio))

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

    def record_take(self, scored_version: int, now: float, *, is_full: bool) -> None:
        self._was_full = is_full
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
        if self._take_times.keys() >= {report.version - 1, report.version}:  # The next round has started.
            cycle_seconds = self._take_times[report.version] - self._take_times[report.version - 1]
        else:
            cycle_seconds = ack_seconds if self._was_full or report.is_size_limited else compute_seconds
        self._add_round(
            _Round(
                token_count=report.local_token_count,
                compute_seconds=compute_seconds,
                ack_seconds=ack_seconds,
                cycle_seconds=max(cycle_seconds, 1e-6),
                is_size_limited=report.is_size_limited,
                is_truncated=report.is_truncated,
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
        self.tokens_per_second = _compute_median_speed(recent_rounds)
        full_seconds = self._full_seconds = min(
            _COMPUTE_FRACTION * self.target_round_seconds,
            (self.max_round_tokens + _FIXED_COST_TOKENS) / self.tokens_per_second,
        )
        token_budget = self.tokens_per_second * full_seconds - _FIXED_COST_TOKENS
        self.round_token_budget = round(max(token_budget, _MIN_ROUND_STEP_COUNT * self.mean_step_tokens))

    def _update_capacity(self) -> None:
        # A size-limited round can have fewer steps than the pool has servers, so only their sum is a measure.
        limited_rounds = [sample for sample in self._rounds if sample.is_size_limited]
        local_tokens = sum(sample.token_count for sample in limited_rounds)
        limited_tokens = max(
            self.mean_step_tokens,
            # Less one standard deviation, or all servers' maxima would sum to more than the pool's rate.
            local_tokens - math.sqrt(local_tokens * self.mean_step_tokens),
            # A server with fewer devices would get an equal share if it had more.
            sum(min(sample.mean_token_count, self.round_token_budget) for sample in limited_rounds),
        )
        limited_seconds = sum(sample.cycle_seconds for sample in limited_rounds)

        def estimate_token_rate(sample: _Round) -> float:
            if sample.is_size_limited:
                return limited_tokens / limited_seconds
            if sample.is_truncated:
                return sample.token_count / sample.cycle_seconds
            # Light rounds give an upper bound, which becomes exact as rounds fill. An underestimate would
            # refuse the steps that could correct it.
            token_count = max(self.round_token_budget, sample.token_count)
            return token_count / max(sample.cycle_seconds, self._full_seconds)

        self._token_rate = statistics.median(map(estimate_token_rate, self._rounds))
        last_round, self.max_admitted_tokens = self._rounds[-1], sys.maxsize
        if last_round.is_size_limited:
            self.max_admitted_tokens = round(limited_tokens / len(limited_rounds))
        elif last_round.is_truncated:
            self.max_admitted_tokens = round(_TRUNCATION_MARGIN * last_round.token_count)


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
