"""Load measurement: this server's compute capacity, and the report that heartbeats carry to its peers."""

import statistics
from collections import deque
from collections.abc import Sequence

import msgspec

from splittune.replication.interface import RoundReport

_INITIAL_STEP_COUNT = 16
_MIN_STEP_COUNT = 8
# Rounds at full load may exceed their compute time by this factor, which absorbs random arrivals.
_ROUND_HEADROOM = 1.25
# Refused steps miss the latency target anyway, so overloaded rounds are longer and amortize the fixed cost.
_OVERLOAD_HEADROOM = 2.0
_COMPUTE_PER_FIXED_COST = 1.5
_SPEED_DECAY_PER_ROUND = 0.85
_STEP_SIZE_DECAY_PER_STEP = 0.999
_BALANCE_MARGIN = 1.1


class LoadReport(msgspec.Struct, kw_only=True, array_like=True, tag=1):
    """One server's load. The tag is the format version."""

    report_time: float  # On the sender's clock; only distinguishes an idle server's reports.
    is_draining: bool = False
    is_overloaded: bool = False
    compute_steps_per_second: float = 0.0  # 0 until measured.
    overhead_seconds: float = 0.0  # Part of a round outside this server's compute phase.
    queued_seconds: float = 0.0  # Compute time of the queue at the start of the last round.
    demand: float = 0.0  # Exponentially decayed count of requests for new steps.
    upload_count: int = 0  # Cumulative.
    free_step_count: int = 0
    min_priority: int = 0
    site_grant_counts: dict[str, int] = {}  # Cumulative, for rate-limited sites.


class CapacityEstimator:
    """Derives the token budget of a round from measured compute speed and the target round time."""

    def __init__(self, target_round_seconds: float, mean_step_tokens: int) -> None:
        self.target_round_seconds = target_round_seconds
        self.mean_step_tokens = float(mean_step_tokens)
        self.tokens_per_second = 0.0  # During the compute phase; 0 until measured.
        self.overhead_seconds = 0.0
        self.round_token_budget = _INITIAL_STEP_COUNT * mean_step_tokens
        self.is_overloaded = False
        self._max_token_count = 0
        self._token_sum = 0.0
        self._compute_seconds_sum = 0.0
        self._overhead_samples: deque[float] = deque(maxlen=9)
        self._size_limited_rounds: deque[tuple[float, int]] = deque(maxlen=16)  # (end time, token count)

    @property
    def steps_per_second(self) -> float:
        return self.tokens_per_second / self.mean_step_tokens

    @property
    def round_step_count(self) -> float:
        return self.round_token_budget / self.mean_step_tokens

    def record_round(self, report: RoundReport, peers: Sequence[LoadReport], now: float) -> None:
        if report.is_size_limited:
            self._size_limited_rounds.append((now, report.local_token_count))
        else:
            self._size_limited_rounds.clear()
        if report.local_step_count == 0:
            return
        compute_seconds = max(report.phase_seconds["compute"], 1e-6)
        # Small batches understate the speed, so a much larger one replaces them.
        decay = 0.0 if report.local_token_count > 1.2 * self._max_token_count else _SPEED_DECAY_PER_ROUND
        self._max_token_count = max(self._max_token_count, report.local_token_count)
        self._token_sum = self._token_sum * decay + report.local_token_count
        self._compute_seconds_sum = self._compute_seconds_sum * decay + compute_seconds
        self.tokens_per_second = self._token_sum / self._compute_seconds_sum
        step_tokens = report.local_token_count / report.local_step_count
        weight = 1 - _STEP_SIZE_DECAY_PER_STEP**report.local_step_count
        self.mean_step_tokens += weight * (step_tokens - self.mean_step_tokens)
        # The median ignores the occasional round that writes a snapshot.
        self._overhead_samples.append(sum(report.phase_seconds.values()) - compute_seconds)
        self.overhead_seconds = statistics.median(self._overhead_samples)
        self.round_token_budget = round(self._compute_token_budget(peers))

    def get_balanced_token_count(self, queued_token_count: int, peers: Sequence[LoadReport]) -> float:
        """Return how many tokens this server computes in the time that the average member needs."""
        peer_token_count = sum(peer.queued_seconds for peer in peers) * self.tokens_per_second
        balanced = _BALANCE_MARGIN * (queued_token_count + peer_token_count) / (len(peers) + 1)
        # In a short round the fixed cost dominates, so deferring a step gains nothing.
        return max(balanced, self.round_token_budget / 3)

    def _compute_token_budget(self, peers: Sequence[LoadReport]) -> float:
        # A member's overhead includes waiting for slower members, so the minimum is the fixed cost.
        peer_overheads = [peer.overhead_seconds for peer in peers if peer.compute_steps_per_second]
        fixed_seconds = min([self.overhead_seconds, *peer_overheads])
        target = self.target_round_seconds
        # With a high fixed cost, a longer round delays steps less than a deferral or a refusal would.
        compute_seconds = max(target - fixed_seconds, _COMPUTE_PER_FIXED_COST * min(fixed_seconds, target))
        token_count = self.tokens_per_second * compute_seconds
        if len(self._size_limited_rounds) > 3:
            # The pool defers steps, so the commit rate and not the compute speed drains the queue.
            times, token_counts = zip(*self._size_limited_rounds, strict=True)
            committed_tokens_per_second = sum(token_counts[1:]) / max(times[-1] - times[0], 1e-3)
            token_count = min(token_count, committed_tokens_per_second * self.target_round_seconds)
        # One overloaded member must not lengthen everybody's rounds; routing relieves it instead.
        is_pool_overloaded = (
            2 * (self.is_overloaded + sum(peer.is_overloaded for peer in peers)) > len(peers) + 1
        )
        headroom = _OVERLOAD_HEADROOM if is_pool_overloaded else _ROUND_HEADROOM
        return max(headroom * token_count, _MIN_STEP_COUNT * self.mean_step_tokens)
