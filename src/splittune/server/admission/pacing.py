"""Decides when a round that is not full starts. No I/O.

A round costs the same disk writes, network traffic and optimizer time whatever its size. Devices that
pause between steps lose nothing by an ack anywhere within the latency target, so their steps wait to
share a round. The wait leaves time to repeat the round after a failure, so it vanishes as rounds grow or
slow down. Closed-loop devices lose throughput by every delay, so their steps wait only for the other devices
of the previous round, and only if a round's overhead exceeds both its computation and their turnaround.
Otherwise the first to return gets a round of its own, and large rounds alternate with empty ones
(journal/0292).
"""

import bisect
import math
from collections import deque

from splittune.server.admission.load import CapacityEstimator
from splittune.server.admission.step_queue import StepQueue

_BATCH_STEP_COUNT = 150  # This many steps in the whole pool justify a round.
_PACED_SAMPLE_COUNT = 16
_MAX_COMMIT_COUNT = 256
_MAX_HELD_FRACTION = 0.25  # Of the previous round. Holding a larger group costs more than its own round.
_RETURN_MARGIN = 1.25

# Durations, as multiples of target_round_seconds.
_PACED_ACK_ROUNDS = 1.8  # From the upload of a round's oldest step to its ack, if the round is repeated.
_PACED_TURNAROUND_ROUNDS = 1.0
_SAMPLE_EXPIRY_ROUNDS = 3.0  # A closed-loop device would have uploaded again by then.
_LIGHT_PERIOD_ROUNDS = 0.9  # Between two rounds that have fewer steps than justify one (journal/0253).
_MIN_BATCH_ROUNDS = 0.3  # A wait this short also leaves time to detect a silent server (journal/0207).


class CommitTimes:
    """When this server observed recent commits. A balancer sends a device's steps to different servers."""

    def __init__(self) -> None:
        self._commits: deque[tuple[int, float]] = deque(maxlen=_MAX_COMMIT_COUNT)  # Step count and time.

    def record_step_count(self, step_count: int, now: float) -> None:
        if not self._commits or step_count != self._commits[-1][0]:
            self._commits.append((step_count, now))

    def get_commit_time(self, step_number: int) -> float:
        """Return -inf for a step up to the oldest recorded count, since it can have any age."""
        index = bisect.bisect_left(self._commits, (step_number, -math.inf))
        return self._commits[index][1] if 0 < index < len(self._commits) else -math.inf


class RoundPacer:
    def __init__(self, capacity: CapacityEstimator, queue: StepQueue) -> None:
        self.has_training_started = False  # Whether a round has had steps. The first such round never waits.
        self._capacity = capacity
        self._queue = queue
        self._paced_fraction = 0.0  # Of recent steps.
        self._sample_count = 0
        self._sample_time = -math.inf
        self._turnaround_seconds = 0.0  # The recent mean of closed-loop devices.
        self._taken_step_count = self._returned_step_count = 0
        self._take_time = -math.inf
        self._has_requeued_steps = False

    def record_take(self, step_count: int, now: float) -> None:
        self._taken_step_count, self._returned_step_count, self._take_time = step_count, 0, now
        self.has_training_started |= step_count > 0
        self._has_requeued_steps = False

    def record_more_steps(self, step_count: int) -> None:
        self._taken_step_count += step_count

    def record_return(self) -> None:
        """Observe that a round could not hold all its steps, so waiting would only lower the capacity."""
        self._has_requeued_steps = True

    def record_turnaround(self, turnaround_seconds: float, now: float) -> None:
        """Observe the time from a device's ack on any server to its next upload; infinite if unknown."""
        if turnaround_seconds < math.inf:
            is_paced = turnaround_seconds > _PACED_TURNAROUND_ROUNDS * self._capacity.target_round_seconds
            self._sample_count = min(self._sample_count + 1, _PACED_SAMPLE_COUNT)
            self._sample_time = now
            self._paced_fraction += (is_paced - self._paced_fraction) / self._sample_count
            self._returned_step_count += now - turnaround_seconds > self._take_time
            if not is_paced:
                self._turnaround_seconds += (
                    turnaround_seconds - self._turnaround_seconds
                ) / self._sample_count

    def get_start_time(self, pool_steps_per_second: float) -> float:
        """Return the time at which the queue justifies a round, unless more steps arrive."""
        capacity, queue = self._capacity, self._queue
        if not queue:
            return math.inf
        if self._has_requeued_steps:
            return 0.0
        ack_seconds = capacity.predict_ack_seconds(queue.token_count)
        hold_seconds = _PACED_ACK_ROUNDS * capacity.target_round_seconds - 2 * ack_seconds
        # Rounds overlap, so without this bound their fixed cost would lengthen the acks and shorten the hold.
        period_seconds = _LIGHT_PERIOD_ROUNDS * capacity.target_round_seconds
        expects_more_steps = pool_steps_per_second * max(hold_seconds, period_seconds) > 2
        if queue.token_count < capacity.round_token_budget:
            batch_seconds = _BATCH_STEP_COUNT / pool_steps_per_second if expects_more_steps else math.inf
            earliest_time, oldest_time = (
                self._take_time + min(period_seconds, batch_seconds),
                queue.get_oldest_time(),
            )
            if self._paced_fraction > 0.5 and expects_more_steps:
                batch_seconds = max(batch_seconds, _MIN_BATCH_ROUNDS * capacity.target_round_seconds)
                return max(oldest_time + min(hold_seconds, batch_seconds), earliest_time)
            has_only_first_uploads = oldest_time > max(
                self._take_time, self._sample_time + _SAMPLE_EXPIRY_ROUNDS * capacity.target_round_seconds
            )
            if self._paced_fraction > 0.5 or (has_only_first_uploads and self.has_training_started):
                return earliest_time
        return self._get_return_time()

    def _get_return_time(self) -> float:
        """Return when the devices of the previous round will be back, or 0 if a round should not wait."""
        is_closed_loop = self._sample_count == _PACED_SAMPLE_COUNT and self._paced_fraction <= 0.5
        is_outnumbered = (
            len(self._queue) - self._returned_step_count < _MAX_HELD_FRACTION * self._taken_step_count
        )
        if not (is_closed_loop and is_outnumbered and self._returned_step_count < self._taken_step_count):
            return 0.0
        capacity, overhead_seconds = self._capacity, self._capacity.predict_ack_seconds(0)
        token_count = round(self._taken_step_count * capacity.mean_step_tokens)
        ack_seconds = capacity.predict_ack_seconds(token_count)
        is_small = token_count + self._queue.token_count < capacity.round_token_budget
        if not is_small or max(ack_seconds - overhead_seconds, self._turnaround_seconds) > overhead_seconds:
            return 0.0
        return self._take_time + _RETURN_MARGIN * (ack_seconds + self._turnaround_seconds)
