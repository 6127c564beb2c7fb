"""Decides whether this server has capacity for a step. No I/O; callers pass the current time.

The backlog is a leaky bucket: each admitted step adds one, and it drains at the measured capacity. It
thus predicts the queue before the uploads arrive, however long they take. It also converges slowly on
the real queue, which corrects for pauses, unused grants and errors in the capacity.

A refused device gets a reservation: its retry-after is the next free slot. A device has one step at a
time, so serving the slots in order serves the devices round-robin, with one refusal per step.
"""

import math

from splittune.server.admission.load import CapacityEstimator

# Durations, as multiples of target_round_seconds.
_BURST_BACKLOG_ROUNDS = 1.5
# Beyond it, acks carry no grant. That costs a request for each step, and so lowers the capacity.
_SATURATED_BACKLOG_ROUNDS = 0.75
_OVERLOAD_BACKLOG_ROUNDS = 0.25  # Enough to keep rounds full.
_MAX_QUEUE_ROUNDS = 4.0
_CORRECTION_ROUNDS = 4.0  # A faster correction oscillates if uploads are slow.
_MAX_RESERVATION_ROUNDS = 80.0
_MAX_UNUSED_ROUNDS = 1.2  # Of recent capacity, before the reservations count as abandoned.

# The rest of the capacity goes to new requests, which adjust the backlog without a reservation's delay.
_RESERVED_FRACTION = 0.8
# A redirected device stays, so it takes more of the free capacity than its first step.
_SPARE_FRACTION = 0.3


class AdmissionController:
    def __init__(self, capacity: CapacityEstimator) -> None:
        self._capacity = capacity
        self._backlog = 0.0  # In steps.
        self._deferred_step_count = 0  # What the last round left in the queue.
        self._unused_step_count = 0.0  # Capacity that reservations left idle; decays with the correction.
        self._update_time = 0.0
        self._last_slot_time = -math.inf

    def get_wait_seconds(self, now: float) -> float:
        """Return the time until the last reservation is due; 0 unless the server is overloaded."""
        return max(0.0, self._last_slot_time - now)

    def count_waiting_steps(self, now: float) -> float:
        """Return the predicted backlog, the measured one and the reservations, as a signal for routing."""
        reserved_count = self.get_wait_seconds(now) * self._capacity.steps_per_second
        return self._update_backlog(now) + self._deferred_step_count + reserved_count

    def count_free_steps(self, now: float, *, has_reservation: bool = False) -> float:
        is_overloaded = now < self._last_slot_time and not has_reservation
        max_backlog = self._count_steps(_OVERLOAD_BACKLOG_ROUNDS if is_overloaded else _BURST_BACKLOG_ROUNDS)
        return max_backlog - self._update_backlog(now)

    def count_spare_steps(self, now: float) -> float:
        """Return how many steps peers may redirect to this server."""
        if now >= self._last_slot_time:
            return max(0.0, _SPARE_FRACTION * self.count_free_steps(now))
        unreserved_count = self._count_steps(1 - _RESERVED_FRACTION)
        return max(0.0, unreserved_count + min(0.0, self.count_free_steps(now)))

    def is_saturated(self, now: float) -> bool:
        max_backlog = self._count_steps(_SATURATED_BACKLOG_ROUNDS)
        return now < self._last_slot_time or self._update_backlog(now) > max_backlog

    def is_queue_full(self, queued_step_count: int) -> bool:
        """Return whether even an upload with a ticket must be refused."""
        return queued_step_count >= self._count_steps(_MAX_QUEUE_ROUNDS)

    def add_step(self, now: float) -> None:
        self._backlog = self._update_backlog(now) + 1

    def record_deferred_steps(self, step_count: int, now: float) -> None:
        """Observe how many steps a round left in the queue."""
        self._update_backlog(now)
        self._deferred_step_count = step_count

    def reserve_slot(self, now: float) -> float | None:
        """Return the time of the next free slot, or None if it is too far ahead to reserve."""
        rate = self._capacity.steps_per_second
        drain_seconds = (self._update_backlog(now) - self._count_steps(_OVERLOAD_BACKLOG_ROUNDS)) / rate
        slot_time = max(self._last_slot_time, now + max(drain_seconds, 0)) + 1 / (_RESERVED_FRACTION * rate)
        if slot_time - now > _MAX_RESERVATION_ROUNDS * self._capacity.target_round_seconds:
            return None
        self._last_slot_time = slot_time
        return slot_time

    def _count_steps(self, round_count: float) -> float:
        return max(1.0, round_count * self._capacity.target_round_seconds * self._capacity.steps_per_second)

    def _update_backlog(self, now: float) -> float:
        elapsed_seconds, self._update_time = now - self._update_time, now
        weight = min(1.0, elapsed_seconds / (_CORRECTION_ROUNDS * self._capacity.target_round_seconds))
        correction = weight * (self._deferred_step_count - self._backlog)
        drained_count = elapsed_seconds * self._capacity.steps_per_second
        backlog = self._backlog + correction - drained_count
        self._backlog = max(0.0, backlog)
        if now < self._last_slot_time:
            self._unused_step_count = (1 - weight) * self._unused_step_count + self._backlog - backlog
            if self._unused_step_count > self._count_steps(_MAX_UNUSED_ROUNDS):
                self._last_slot_time = now  # Their devices have left, so new slots need not follow them.
        else:
            self._unused_step_count = 0.0
        return self._backlog
