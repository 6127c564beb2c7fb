"""Decides when a light round starts. No I/O; callers pass the current time.

A round costs the same disk writes, network traffic and optimizer time whatever its size. Devices that
pause between steps lose nothing by an ack anywhere within the latency target, so their steps wait to
share a round. Closed-loop devices lose throughput by every delay, so their steps wait only for each other.
"""

import math
from collections.abc import Sequence

from splittune.server.admission.load import CapacityEstimator
from splittune.server.admission.step_queue import QueuedStep, StepQueue

_BATCH_STEP_COUNT = 32  # A queue of this length justifies a round.
_PACED_SAMPLE_COUNT = 16

# Durations, as multiples of target_round_seconds.
_PACED_ACK_ROUNDS = 1.5  # From the upload of a round's oldest step to its ack.
_PACED_TURNAROUND_ROUNDS = 1.0
_LINGER_ROUNDS = 0.2


class RoundPacer:
    def __init__(self, capacity: CapacityEstimator, queue: StepQueue) -> None:
        self._capacity = capacity
        self._queue = queue
        self._paced_fraction = 0.0  # Of recent steps.
        self._sample_count = 0
        self._awaited_device_keys: set[int] = set()  # Closed-loop devices of the last round.
        self._linger_seconds = _LINGER_ROUNDS * capacity.target_round_seconds
        self._linger_deadline = 0.0

    def record_upload(self, step: QueuedStep) -> None:
        self._awaited_device_keys.discard(step.device_key)
        if step.turnaround_seconds < math.inf:
            min_seconds = _PACED_TURNAROUND_ROUNDS * self._capacity.target_round_seconds
            is_paced = step.turnaround_seconds > min_seconds
            self._sample_count = min(self._sample_count + 1, _PACED_SAMPLE_COUNT)
            self._paced_fraction += (is_paced - self._paced_fraction) / self._sample_count

    def record_take(self, steps: Sequence[QueuedStep], now: float) -> None:
        self._awaited_device_keys = {
            step.device_key for step in steps if step.turnaround_seconds < self._linger_seconds
        }
        self._linger_deadline = now + self._capacity.round_ack_seconds + self._linger_seconds

    def stop_lingering(self) -> None:
        self._awaited_device_keys.clear()

    def get_start_time(self, pool_steps_per_second: float) -> float:
        """Return the time at which the queue justifies a round, unless more steps arrive."""
        capacity, queue = self._capacity, self._queue
        if not queue:
            return math.inf
        if len(queue) >= _BATCH_STEP_COUNT or queue.token_count >= capacity.round_token_budget:
            return 0.0
        hold_seconds = _PACED_ACK_ROUNDS * capacity.target_round_seconds - capacity.round_ack_seconds
        if self._paced_fraction > 0.5 and pool_steps_per_second * hold_seconds > 2:
            return queue.get_oldest_time() + hold_seconds
        # Without lingering, closed-loop devices split into groups that each pay for a round.
        return self._linger_deadline if self._awaited_device_keys else 0.0
