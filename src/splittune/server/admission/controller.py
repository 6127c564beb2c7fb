"""Admission of new steps at `begin`. No I/O; callers pass the current time.

Each round has a quota of grants. A burst may take two rounds' worth. Under sustained overload the quota
is one round's worth, with a small correction that holds the queue at about one round. A strong
correction would oscillate, because an upload can follow its grant by many rounds.

A request's priority is the number of steps that the pool has committed since the device's last one.
Under overload only the highest priorities are admitted, so the pool serves devices round-robin.
The priority comes from the replicated ledger: frequent requests, to any server, do not raise it.
"""

from collections import deque

from splittune.server.admission.load import CapacityEstimator
from splittune.server.admission.step_queue import StepQueue

# In full rounds.
_BURST_QUOTA = 2.0
_OVERLOAD_QUEUE_SETPOINT = 1.1
_GRANT_QUEUE_LIMIT = 2.5
_UPLOAD_QUEUE_LIMIT = 6.0

_QUOTA_GAIN = 0.15
_SUSTAINED_ROUND_COUNT = 2
# The part of a round in which the quota should be used; the rest is left for the uploads.
_FILL_FRACTION = 0.7
_RETRIES_PER_STEP = 1.2
_MAX_PRIORITY_SAMPLES = 16_384

# In target round times.
_MAX_INTERVAL = 2.5
_MIN_RETRY = 0.5
_MAX_RETRY = 12.0


class AdmissionController:
    def __init__(self, capacity: CapacityEstimator, queue: StepQueue) -> None:
        self._capacity = capacity
        self._queue = queue
        self._quota = _BURST_QUOTA
        self._grant_count = 0
        self._early_retry_count = 0
        self._priorities: deque[int] = deque(maxlen=_MAX_PRIORITY_SAMPLES)
        self._previous_priorities: list[int] = []  # Descending.
        self._last_retry_time = 0.0
        self._last_normal_time = 0.0  # Start of the last round that followed no recent refusal.
        self._interval_start = 0.0
        self._previous_interval_seconds = capacity.target_round_seconds
        self._has_refused = False
        self._overload_level = 0  # Rises with each round that refuses a step, and falls with each other.

    @property
    def is_overloaded(self) -> bool:
        return self._overload_level >= _SUSTAINED_ROUND_COUNT

    @property
    def is_queue_full(self) -> bool:
        """Whether even an upload with a ticket must be refused."""
        return self._count_queued_rounds() >= _UPLOAD_QUEUE_LIMIT

    def count_free_steps(self) -> float:
        round_step_count = self._capacity.round_step_count
        return min(
            self._quota * round_step_count - self._grant_count,
            (_GRANT_QUEUE_LIMIT - self._count_queued_rounds()) * round_step_count,
        )

    def compute_min_priority(self, now: float) -> int:
        """Return the threshold at which the requests still expected in this round use up its quota."""
        if not self.is_overloaded:
            return 0
        elapsed_fraction = (now - self._interval_start) / (_FILL_FRACTION * self._previous_interval_seconds)
        index = int(max(self.count_free_steps(), 0) / max(1 - elapsed_fraction, 1e-9))
        return self._previous_priorities[index] if index < len(self._previous_priorities) else 0

    def admit_step(self, priority: int, now: float) -> bool:
        self._priorities.append(priority)
        if self.count_free_steps() <= 0 or priority < self.compute_min_priority(now):
            self._has_refused = True
            return False
        self.record_grant()
        return True

    def record_grant(self) -> None:
        self._grant_count += 1

    def start_interval(self, now: float) -> None:
        """Renew the quota. Call at the start of each round, before its steps leave the queue."""
        level = self._overload_level + (1 if self._has_refused else -1)
        self._overload_level = min(max(level, 0), 2 * _SUSTAINED_ROUND_COUNT)
        if self._overload_level == 0:
            self._last_normal_time = now
        self._capacity.is_overloaded = self.is_overloaded
        correction = _QUOTA_GAIN * (_OVERLOAD_QUEUE_SETPOINT - self._count_queued_rounds())
        self._grant_count = 0
        self._early_retry_count = 0
        self._quota = 1 + correction if self.is_overloaded else _BURST_QUOTA
        self._has_refused = False
        self._previous_priorities = sorted(self._priorities, reverse=True)
        self._priorities.clear()
        max_seconds = _MAX_INTERVAL * self._capacity.target_round_seconds
        self._previous_interval_seconds = min(max(now - self._interval_start, 1e-3), max_seconds)
        self._interval_start = now

    def expire_interval(self, now: float) -> None:
        """Renew a quota that went to grants without uploads, since those start no round."""
        if (
            not self._queue
            and now - self._interval_start > _MAX_INTERVAL * self._capacity.target_round_seconds
        ):
            self.start_interval(now)

    def schedule_retry(self, priority: int, now: float) -> float:
        """Return the mean retry-after of a refused request.

        Refusals cost CPU time, so retries are spaced to arrive just faster than steps commit.
        """
        target_seconds = self._capacity.target_round_seconds
        index = int(self._capacity.round_step_count)
        has_priority = index < len(self._previous_priorities) and priority > self._previous_priorities[index]
        # Such a request only arrived after the quota was used. In a storm of new devices all of them tie.
        if has_priority and self._early_retry_count < index / 2:
            self._early_retry_count += 1
            return target_seconds
        round_seconds = max(self._previous_interval_seconds, target_seconds)
        gap_seconds = round_seconds / (_RETRIES_PER_STEP * self._capacity.round_step_count)
        delay_seconds = self._last_retry_time + gap_seconds - now
        # An overload that has just begun, as after a failure or a start, probably ends soon.
        delay_seconds = min(delay_seconds, now - self._last_normal_time, _MAX_RETRY * target_seconds)
        delay_seconds = max(delay_seconds, _MIN_RETRY * target_seconds)
        self._last_retry_time = now + delay_seconds
        return delay_seconds

    def _count_queued_rounds(self) -> float:
        return self._queue.token_count / self._capacity.round_token_budget
