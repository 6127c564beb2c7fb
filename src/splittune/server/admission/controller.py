"""Decides whether this server has capacity for a step. No I/O; callers pass the current time.

The backlog is a leaky bucket: each admitted step adds one, and it drains at the measured capacity. It
thus predicts the queue before the uploads arrive, however long they take. It also converges slowly on
the real queue, which corrects for pauses, unused grants and errors in the capacity.

A refused device gets a reservation: its retry-after is the next free slot. A device has one step at a
time, so serving the slots in order serves the devices round-robin, with one refusal per step.

That triples the requests, which lowers the capacity, and makes every step late. So under a lasting overload
the server first suspends a few devices for several steps each, and serves the others as usual (journal/0382).
"""

import math
from collections import deque

from splittune.server.admission.load import CapacityEstimator
from splittune.server.admission.routing import DecayingCount

# Durations, as multiples of target_round_seconds.
_BURST_BACKLOG_ROUNDS = 1.5
# Beyond it, acks carry no grant. That costs a request for each step, and so lowers the capacity.
_SATURATED_BACKLOG_ROUNDS = 0.75
_OVERLOAD_BACKLOG_ROUNDS = 0.25  # Enough to keep rounds full.
_MIN_STANDING_ROUNDS = 0.05  # A longer standing queue starts the suspensions.
_SUSPENSION_ROUNDS = 10.0  # A device catches up after a short suspension, which then removes no load.
_MAX_QUEUE_ROUNDS = 4.0
_CORRECTION_ROUNDS = 4.0  # A faster correction oscillates if uploads are slow.
_MAX_RESERVATION_ROUNDS = 80.0
_MAX_UNUSED_ROUNDS = 1.2  # Of recent capacity, before the reservations count as abandoned.

# The rest of the capacity goes to new requests, which adjust the backlog without a reservation's delay.
_RESERVED_FRACTION = 0.8
# A redirected device stays, so it takes more of the free capacity than its first step.
_SPARE_FRACTION = 0.3
_STANDING_ROUND_COUNT = 3  # The standing queue is the least that this many consecutive rounds left.
_CANDIDATES_PER_STANDING_ROUND = 0.1  # As a fraction of the acks. A larger gain oscillates.
_CANDIDATES_PER_SUSPENSION = 2.0  # The backlog then decides which of them are suspended.
_MIN_SUSPENDED_FRACTION = 0.02  # Fewer suspensions, as after a stall, are no overload.
# Beyond it, pausing the suspensions admits a burst, and the queue oscillates if uploads are slow.
_HEAVY_SUSPENDED_FRACTION = 0.2


class AdmissionController:
    def __init__(self, capacity: CapacityEstimator) -> None:
        self._capacity = capacity
        self._backlog = 0.0  # In steps.
        self._deferred_step_counts = deque([0], _STANDING_ROUND_COUNT)  # What each round left in the queue.
        self._suspensions = DecayingCount(_SUSPENSION_ROUNDS * capacity.target_round_seconds)
        self._unreserved = DecayingCount(_MAX_RESERVATION_ROUNDS * capacity.target_round_seconds)
        self._unused_step_count = 0.0  # Capacity that reservations left idle; decays with the correction.
        self._update_time = 0.0
        self._last_slot_time = -math.inf

    def get_wait_seconds(self, now: float) -> float:
        """Return the time until the last reservation is due; 0 unless the server is overloaded."""
        return max(0.0, self._last_slot_time - now)

    def count_refused_steps(self, now: float) -> float:
        """Return the steps that wait for a reservation or for its slot."""
        wait_seconds = self.get_wait_seconds(now)
        return wait_seconds and wait_seconds * self._capacity.steps_per_second + self._unreserved.get_count(
            now
        )

    def count_waiting_steps(self, now: float) -> float:
        """Return the predicted backlog, the measured one and the refused steps, for routing."""
        reserved_count = self.count_refused_steps(now) + self._suspensions.get_count(now)
        return self._update_backlog(now) + self._deferred_step_counts[-1] + reserved_count

    def count_free_steps(
        self, now: float, *, has_reservation: bool = False, is_candidate: bool = False
    ) -> float:
        is_limited = (is_candidate or now < self._last_slot_time) and not has_reservation
        max_backlog = self._count_steps(_OVERLOAD_BACKLOG_ROUNDS if is_limited else _BURST_BACKLOG_ROUNDS)
        return max_backlog - self._update_backlog(now)

    def count_spare_steps(self, now: float) -> float:
        """Return how many steps peers may redirect to this server."""
        if now >= self._last_slot_time:
            return max(0.0, _SPARE_FRACTION * (self.count_free_steps(now) - self._deferred_step_counts[-1]))
        unreserved_count = self._count_steps(1 - _RESERVED_FRACTION)
        return max(0.0, unreserved_count + min(0.0, self.count_free_steps(now)))

    def can_suspend_devices(self, now: float) -> bool:
        """Return whether the last round left steps in the queue, or only the suspensions have emptied it."""
        return (
            self._deferred_step_counts[-1] > 0
            or self._get_suspended_fraction(now) > _HEAVY_SUSPENDED_FRACTION
        )

    def is_overloaded(self, now: float) -> bool:
        return now < self._last_slot_time or self._get_suspended_fraction(now) > _MIN_SUSPENDED_FRACTION

    def is_saturated(self, now: float) -> bool:
        max_backlog = self._count_steps(_SATURATED_BACKLOG_ROUNDS)
        return now < self._last_slot_time or self._update_backlog(now) > max_backlog

    def get_candidate_fraction(self, now: float) -> float:
        """Return the fraction of acks whose device must call `begin`, where a backlog suspends it."""
        standing_rounds = min(self._deferred_step_counts) / self._count_steps(1) - _MIN_STANDING_ROUNDS
        suspended_fraction = self._get_suspended_fraction(now)
        return (
            _CANDIDATES_PER_STANDING_ROUND * standing_rounds + _CANDIDATES_PER_SUSPENSION * suspended_fraction
        )

    @property
    def max_queue_tokens(self) -> float:
        """The queue size from which even an upload with a ticket is refused."""
        return self._count_steps(_MAX_QUEUE_ROUNDS) * self._capacity.mean_step_tokens

    def add_step(self, now: float) -> None:
        self._backlog = self._update_backlog(now) + 1

    def record_deferred_steps(self, step_count: int, now: float) -> None:
        """Observe how many steps a round left in the queue."""
        self._update_backlog(now)
        self._deferred_step_counts.append(step_count)

    def suspend_device(self, now: float, duration_factor: float) -> float | None:
        """Return the end of a new suspension, or None if a reservation would wait about as long."""
        suspension_seconds = _SUSPENSION_ROUNDS * self._capacity.target_round_seconds
        if self.get_wait_seconds(now) > suspension_seconds / 2:
            return None
        self._suspensions.add_one(now)
        return now + duration_factor * suspension_seconds

    def reserve_slot(self, now: float) -> float | None:
        """Return the time of the next free slot, or None if it is too far ahead to reserve."""
        rate = self._capacity.steps_per_second
        drain_seconds = (self._update_backlog(now) - self._count_steps(_OVERLOAD_BACKLOG_ROUNDS)) / rate
        slot_time = max(self._last_slot_time, now + max(drain_seconds, 0)) + 1 / (_RESERVED_FRACTION * rate)
        if slot_time - now > _MAX_RESERVATION_ROUNDS * self._capacity.target_round_seconds:
            self._unreserved.add_one(now)
            return None
        if now >= self._last_slot_time:  # A new overload.
            self._unreserved = DecayingCount(self._unreserved.time_constant_seconds)
        self._last_slot_time = slot_time
        return slot_time

    def _get_suspended_fraction(self, now: float) -> float:
        """Return the rate of suspensions over the capacity."""
        return self._suspensions.get_count(now) / self._count_steps(_SUSPENSION_ROUNDS)

    def _count_steps(self, round_count: float) -> float:
        return max(1.0, round_count * self._capacity.target_round_seconds * self._capacity.steps_per_second)

    def _update_backlog(self, now: float) -> float:
        elapsed_seconds, self._update_time = now - self._update_time, now
        weight = min(1.0, elapsed_seconds / (_CORRECTION_ROUNDS * self._capacity.target_round_seconds))
        correction = weight * (self._deferred_step_counts[-1] - self._backlog)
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
