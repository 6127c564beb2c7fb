"""Decides whether this server has capacity for a step. No I/O; callers pass the current time.

The backlog is a leaky bucket: each admitted step adds one, and it drains at the measured capacity. It thus
predicts the queue before the uploads arrive, however long they take. A second bucket counts only the uploads.
After each round, its difference from the *standing queue*, which that round has left, corrects both.

A refused device gets a reservation: its retry-after is the next free slot, so the devices are served
round-robin. The slots take only a part of the capacity. A slightly larger part of the acks carries no grant,
and the backlog decides at `begin` which of those devices wait in turn. So a device takes several steps for
each wait, and most steps need one request (journal/1681).
"""

import bisect
import math
from collections import deque

from splittune.server.admission.load import CapacityEstimator, DecayingCount

# Durations, as multiples of target_round_seconds.
_BURST_BACKLOG_ROUNDS = 1.5  # Also the time constant of the rate of admitted steps.
_MAX_BACKLOG_ROUNDS = 0.5  # With a longer standing queue, acks are late.
_OVERLOAD_BACKLOG_ROUNDS = 0.3  # Enough to keep rounds full.
_DEEP_OVERLOAD_BACKLOG_ROUNDS = 0.2  # Devices with reservations then add to it.
_NO_GRANT_BACKLOG_ROUNDS = 2.0  # This excess would withhold the grant from every ack.
_MAX_QUEUE_ROUNDS = 4.0
_CORRECTION_ROUNDS = 4.0  # The backlog converges on the standing queue, since some grants stay unused.
_MIN_WAIT_ROUNDS = 8.0  # A device catches up after a shorter wait, which then removes no load.
_SLOT_SCALE_ROUNDS = 32.0  # The slots' part of the capacity is their work over this duration.
_LOOKAHEAD_ROUNDS = 6.0  # An ack makes room for the slots within this time.
_MAX_RESERVATION_ROUNDS = 80.0
_MAX_UNUSED_ROUNDS = 1.2  # Of recent capacity, before the reservations count as abandoned.

# The rest of the capacity goes to new requests, which adjust the backlog without a reservation's delay.
_MIN_RESERVED_FRACTION, _MAX_RESERVED_FRACTION = 0.4, 0.8
_WITHHELD_GRANTS_PER_SLOT = 1.25
_CORRECTION_GAIN = 0.5  # A larger one oscillates if uploads are slow.


class AdmissionController:
    def __init__(self, capacity: CapacityEstimator) -> None:
        self._capacity = capacity
        self._backlog = self._queue_count = 0.0  # The two buckets, in steps.
        self._standing_count = 0
        self._update_time = 0.0
        self._admitted = DecayingCount(_BURST_BACKLOG_ROUNDS * capacity.target_round_seconds)
        self._return_times: deque[float] = deque()  # Of the devices with reservations, ascending.
        self._last_slot_time = -math.inf
        self._unreserved = DecayingCount(_MAX_RESERVATION_ROUNDS * capacity.target_round_seconds)
        self._unused_step_count = 0.0  # Capacity that reservations left idle; decays with the correction.

    @property
    def standing_seconds(self) -> float:
        return self._standing_count / self._capacity.steps_per_second

    @property
    def max_queue_tokens(self) -> float:
        """The queue size from which even an upload with a ticket is refused."""
        capacity = self._capacity
        return self._count_steps(_MAX_QUEUE_ROUNDS / capacity.slowdown_factor) * capacity.mean_step_tokens

    def get_queue_seconds(self, now: float) -> float:
        """Return the work of the uploads that are not yet computed, without its variation within a round."""
        self._update_buckets(now)
        return self._queue_count / self._capacity.steps_per_second

    def get_refused_seconds(self, now: float) -> float:
        """Return the work of the steps that wait for a reservation or for its slot."""
        if not self._has_reservations(now):
            return 0.0
        return (len(self._return_times) + self._unreserved.get_count(now)) / self._capacity.steps_per_second

    def is_overload_deep(self, now: float) -> bool:
        return self.get_refused_seconds(now) > 2 * self._capacity.target_round_seconds

    def get_wait_seconds(self, now: float) -> float:
        """Return the time until the last slot."""
        return max(0.0, self._last_slot_time - now) if self._has_reservations(now) else 0.0

    def get_drain_seconds(self, now: float) -> float:
        """Return the time until the backlog is that of an overload, if no step is admitted."""
        max_rounds = _DEEP_OVERLOAD_BACKLOG_ROUNDS if self.is_overload_deep(now) else _OVERLOAD_BACKLOG_ROUNDS
        return max(0.0, self._backlog - self._count_steps(max_rounds)) / self._capacity.steps_per_second

    def count_spare_steps(self, now: float) -> float:
        """Return how many further steps would saturate this server."""
        if self._has_reservations(now):
            return 0.0
        return max(0.0, self._count_steps(_BURST_BACKLOG_ROUNDS) - self._admitted.get_count(now))

    def can_admit_step(self, now: float, *, has_reservation: bool) -> bool:
        if self._has_reservations(now) and not has_reservation:
            return not self.get_drain_seconds(now)
        return self._count_excess_steps(now) < 0

    def get_withheld_fraction(self, now: float) -> float:
        """Return the fraction of the acks that carry no grant, so that their devices must call `begin`."""
        fraction = max(0.0, self._count_excess_steps(now)) / self._count_steps(_NO_GRANT_BACKLOG_ROUNDS)
        end_time = now + _LOOKAHEAD_ROUNDS * self._capacity.target_round_seconds
        slot_fraction = bisect.bisect(self._return_times, end_time) / self._count_steps(_LOOKAHEAD_ROUNDS)
        return min(1.0, fraction + _WITHHELD_GRANTS_PER_SLOT * slot_fraction)

    def add_step(self, now: float) -> None:
        self._update_buckets(now)
        self._backlog += 1
        self._admitted.add_count(1, now)

    def add_upload(self, now: float) -> None:
        self._update_buckets(now)
        self._queue_count += 1

    def record_standing_queue(self, step_count: int, now: float) -> None:
        self._update_buckets(now)
        self._backlog = max(0.0, self._backlog + _CORRECTION_GAIN * (step_count - self._queue_count))
        self._queue_count = self._standing_count = step_count

    def reserve_slot(self, now: float, jitter_factor: float, *, was_served: bool) -> tuple[float, bool]:
        """Return when a refused device may return, and whether it then has a reservation."""
        rate, round_seconds = self._capacity.steps_per_second, self._capacity.target_round_seconds
        if not self._has_reservations(now):  # A new overload.
            self._unreserved.set_count(0, now)
            self._last_slot_time = now + self.get_drain_seconds(now)
        fraction = len(self._return_times) / self._count_steps(_SLOT_SCALE_ROUNDS)
        fraction = min(max(_MIN_RESERVED_FRACTION, fraction), _MAX_RESERVED_FRACTION)
        slot_time = max(self._last_slot_time, now) + 1 / (fraction * rate)
        if slot_time - now > _MAX_RESERVATION_ROUNDS * round_seconds:
            self._unreserved.add_count(1, now)
            return now + jitter_factor * (slot_time - now), False
        self._last_slot_time = slot_time
        return_time = max(slot_time, now + was_served * jitter_factor * _MIN_WAIT_ROUNDS * round_seconds)
        bisect.insort(self._return_times, return_time)
        return return_time, True

    def _has_reservations(self, now: float) -> bool:
        self._update_buckets(now)
        return bool(self._return_times)

    def _count_excess_steps(self, now: float) -> float:
        """With spare capacity, a backlog comes from a burst or a stall, and drains by itself."""
        max_rounds = _BURST_BACKLOG_ROUNDS if self.count_spare_steps(now) else _MAX_BACKLOG_ROUNDS
        return self._backlog - self._count_steps(max_rounds)

    def _count_steps(self, round_count: float) -> float:
        return max(1.0, round_count * self._capacity.target_round_seconds * self._capacity.steps_per_second)

    def _update_buckets(self, now: float) -> None:
        elapsed_seconds, self._update_time = now - self._update_time, now
        weight = min(1.0, elapsed_seconds / (_CORRECTION_ROUNDS * self._capacity.target_round_seconds))
        drained_count = elapsed_seconds * self._capacity.steps_per_second
        backlog = self._backlog + weight * (self._standing_count - self._backlog) - drained_count
        self._backlog, self._queue_count = max(0.0, backlog), max(0.0, self._queue_count - drained_count)
        while self._return_times and self._return_times[0] <= now:
            self._return_times.popleft()
        self._unused_step_count = (1 - weight) * self._unused_step_count + self._backlog - backlog
        if not self._return_times or self._unused_step_count > self._count_steps(_MAX_UNUSED_ROUNDS):
            self._return_times.clear()  # Their devices have left, so new slots need not follow them.
            self._unused_step_count = 0.0
