"""Admission without I/O or a ledger: who may upload where, and which steps a round takes.

`StepScheduler` is the member's `StepSource`. Its methods raise RequestError for a refusal.
"""

import contextlib
import math
import random
from collections.abc import Callable, Sequence

import msgspec

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import Refusal, RefusalCause
from splittune.replication.interface import MemberInfo, PendingStep, RoundReport
from splittune.server.admission.controller import AdmissionController
from splittune.server.admission.device_states import DeviceAdmission
from splittune.server.admission.load import CapacityEstimator, LoadReport
from splittune.server.admission.pacing import RoundPacer
from splittune.server.admission.rate_limits import SiteLimiter
from splittune.server.admission.routing import UploadRouter
from splittune.server.admission.step_queue import QueuedStep, StepQueue
from splittune.server.interface import RequestError, build_refusal

# Mean retry-after of the refusals that have no reservation.
_RETRY_SECONDS = {
    RefusalCause.STALE: 0.1,
    RefusalCause.UNAVAILABLE: 0.3,
    RefusalCause.PAUSED: 3.0,
    RefusalCause.FINISHED: 10.0,
}
# The first rounds after an abort are short, so that the oldest steps do not wait for the whole backlog.
# They grow, because the smallest drains no backlog at half of the capacity (journal/0372, 0911).
_SHORT_ROUND_FRACTIONS = 0.2, 0.3, 0.45, 0.75
# The part of a full round's time that an empty one takes too. Above it, short rounds would hardly be faster,
# and would ack fewer steps than arrive (journal/1773).
_MAX_SHORT_OVERHEAD_FRACTION = 0.42
# Of the first steps that a process takes. After a restart, a full round would delay the first ack by most of
# target_round_seconds (journal/0450).
_FIRST_ROUND_FRACTION = 0.1
# After a stall, a first-in, first-out queue makes every step late until the backlog has drained. So steps
# that would be late anyway get only the spare capacity, for a limited time (journal/0206). These durations
# are multiples of target_round_seconds.
_LATE_ACK_ROUNDS = 2.6
_MAX_LATE_ACK_SECONDS = 1.82  # With longer rounds all steps are late, and so keep their order (journal/1774).
_MAX_POSTPONEMENT_ROUNDS = 4.0
_FAILOVER_ROUNDS = 15.0  # Until nearly all devices of a lost server have moved.
_FAILOVER_WAIT_ROUNDS = 0.4  # How long their steps have waited there (journal/0911).
# Of the round's token budget. A member takes more than it can compute, so that the coordinator's deadline
# ends all members' computations together.
_TAKEN_FRACTION = 1.35
_STREAMED_FRACTION = 1.7  # With the later batches. Such a round computes during its exchange too.
# Of the queue's limit. Truncated steps can return to a full queue; a larger excess is refused.
_MAX_QUEUE_FILL = 1.25
_ACK_TIMEOUT_ROUNDS = 7  # The slowest acks take two rounds, and a change of members repeats one.
_MIN_ACK_DEADLINE_SECONDS = 4.9  # With shorter rounds, the Python client still waits for 5 s.
_ACK_TIME_MARGIN = 1.5  # A full round takes longer than the median of the recent ones.
_SATURATED_ROUNDS = 0.15  # A member that was mostly idle can also return the last steps that arrived.
_DRAIN_ROUNDS = 12.0  # A standing queue lowers the weight so that it drains in this time.
_LOAD_DECODER = msgspec.msgpack.Decoder(LoadReport)


class StepScheduler:
    def __init__(
        self,
        settings: PoolSettings,
        mean_step_tokens: int,
        url: str,
        rng: random.Random,
        get_time: Callable[[], float],
    ) -> None:
        self.capacity = CapacityEstimator(settings.target_round_seconds, mean_step_tokens)
        self.queue = StepQueue()
        self.sites = SiteLimiter()
        self.round_observers: list[Callable[[RoundReport], None]] = []
        self.is_draining = False
        self.rehearsal_end_time = -math.inf  # Until then, overdue rehearsal needs all capacity.
        self._controller = AdmissionController(self.capacity)
        self._router = UploadRouter(settings.target_round_seconds, url, rng)
        self._pacer = RoundPacer(self.capacity, self.queue)
        self._max_staleness_versions = settings.get_max_staleness_versions()
        self._request_timeout_seconds = settings.get_request_timeout_seconds()
        self._rng = rng
        self._get_time = get_time  # The event loop's clock.
        self.is_demoted = False
        self._upload_count = self._peer_count = 0
        self._failover_end_time = -math.inf
        self._scored_version: float = -1  # Of the last take.
        self._take_time = -math.inf
        self._has_taken_steps = self._is_streaming = False
        self._short_fractions: dict[int, float] = {}  # Of the rounds after an abort, by scored version.
        self._is_round_short = False  # The one of the last take.
        self._min_ticket_version = 0  # For the next round.
        self._remaining_token_count = 0  # That the round of the last take may still get.
        self._sent_load = self._build_load_report()

    @property
    def ack_timeout_seconds(self) -> float:
        """For a grant. A step may wait for the end of one round, and is then acked by the next."""
        capacity = self.capacity
        slow_seconds = _ACK_TIME_MARGIN * min(2 * capacity.round_ack_seconds, self._request_timeout_seconds)
        return max(_ACK_TIMEOUT_ROUNDS * capacity.target_round_seconds, slow_seconds)

    def admit_step(self, device: DeviceAdmission, sequence: int, recent_step_count: float) -> str | None:
        """Answer a `begin` with the URL for the upload, or with None for this server.

        recent_step_count is the number of steps that the pool has committed since the device's second-last.
        """
        now = self._get_time()
        if now < device.next_begin_time:
            raise _build_exact_refusal(RefusalCause.RATE_LIMITED, device.next_begin_time - now)
        is_repeated = device.granted_sequence == sequence
        if not is_repeated and (delay_seconds := self.sites.get_delay_seconds(device.site, now)):
            retry_seconds = min(max(2 * delay_seconds, 1.0), 30.0) * self._rng.uniform(0.5, 1.5)
            raise self._defer_device(device, RefusalCause.RATE_LIMITED, retry_seconds)
        if self.is_draining or (self._is_shedding() and not is_repeated):
            if (url := self._router.select_overflow_peer(now, is_closed=True)) is None:
                raise build_default_refusal(RefusalCause.UNAVAILABLE)
        elif now < self.rehearsal_end_time and not is_repeated:
            retry_seconds = (self.rehearsal_end_time - now) * self._rng.uniform(0.5, 1.5)
            raise self._defer_device(device, RefusalCause.OVERLOADED, retry_seconds)
        elif self._is_queue_full():
            raise self._refuse_begin(device, sequence)
        elif is_repeated:
            # It takes no capacity, so a device that never uploads takes no other's share. It stays on this
            # server, which the device can evidently reach.
            url = None
        else:
            url = self._admit_new_step(device, sequence, recent_step_count)
        if not is_repeated:
            device.granted_sequence = sequence
            self.sites.record_grant(device.site, now)
        return url

    def can_admit_next_step(self, device: DeviceAdmission) -> bool:
        """Return whether an ack may carry the next grant. That step is counted when it is uploaded."""
        is_restricted = self.is_draining or self._is_shedding() or self.sites.has_limit(device.site)
        is_restricted |= (now := self._get_time()) < self.rehearsal_end_time
        fraction = self._controller.get_withheld_fraction(now)
        device.grant_credit = fraction and (device.grant_credit or self._rng.random()) - fraction
        return not is_restricted and device.grant_credit >= 0

    def route_next_step(self) -> str | None:
        """Return the upload URL of a grant on an ack, or None for this server."""
        return self._router.select_peer(self._get_time(), is_begin=False)

    def enqueue_step(self, device: DeviceAdmission, step: QueuedStep) -> None:
        if step.ticket_version < self._min_ticket_version:
            raise build_default_refusal(RefusalCause.STALE)
        is_counted = device.counted_sequence == step.sequence  # By its `begin`.
        if (
            not is_counted
            and device.diverted_sequence != step.sequence
            and (self._is_shedding() or self._is_queue_excessive())
        ):
            device.diverted_sequence = step.sequence  # If it returns, it cannot reach another server.
            raise build_default_refusal(RefusalCause.UNAVAILABLE)
        if self.is_draining:
            raise build_default_refusal(RefusalCause.UNAVAILABLE)
        self.capacity.record_upload(step.payload.token_count)
        if self._is_queue_full():
            raise self.reserve_slot(device, step.sequence)
        if device.counted_sequence < step.sequence - 1:  # Another server granted it.
            step.times.failover_seconds = _FAILOVER_WAIT_ROUNDS * self.capacity.target_round_seconds
        if not is_counted:
            self._count_step(device, step.sequence)
        self._upload_count += 1
        self._controller.add_upload(self._get_time())
        self._pacer.record_turnaround(step.times.received - device.last_ack_time, step.times.received)
        self.queue.append_step(step)

    def reserve_slot(self, device: DeviceAdmission, sequence: int) -> RequestError:
        """Return the refusal `overloaded`. A device that returns early keeps its retry-after."""
        now = self._get_time()
        if now < device.next_begin_time:
            return _build_exact_refusal(RefusalCause.OVERLOADED, device.next_begin_time - now)
        controller, jitter_factor = self._controller, self._rng.uniform(0.5, 1.5)
        if device.reserved_sequence == sequence and not self._is_queue_full():  # It keeps its turn.
            retry_seconds = (
                2 * jitter_factor * max(controller.get_drain_seconds(now), self.capacity.target_round_seconds)
            )
            return self._defer_device(device, RefusalCause.OVERLOADED, retry_seconds)
        was_served = device.grant_credit < 0
        slot_time, is_reserved = controller.reserve_slot(now, jitter_factor, was_served=was_served)
        if is_reserved:
            device.reserved_sequence = sequence
        return self._defer_device(device, RefusalCause.OVERLOADED, slot_time - now)

    def update_peers(self, reports: Sequence[tuple[MemberInfo, bytes]]) -> None:
        """Read the peers' load reports. Call at least once per heartbeat interval."""
        now, loads = self._get_time(), {}
        for info, report in reports:
            # A report of another format version only excludes that peer from routing.
            with contextlib.suppress(msgspec.DecodeError):
                loads[info] = _LOAD_DECODER.decode(report)
        self._router.update_loads(self._sent_load, loads, now)
        if len(loads) < self._peer_count:
            self._failover_end_time = now + _FAILOVER_ROUNDS * self.capacity.target_round_seconds
        self._peer_count, self.capacity.server_count = len(loads), len(loads) + 1
        self.sites.record_peer_grants(
            {info.member_id: load.site_grant_counts for info, load in loads.items()}, now
        )
        self.sites.reconcile_usage([load.site_used_counts for load in loads.values()], now)

    def get_start_time(self) -> float:
        """Return the time at which the queue justifies a round, unless more steps arrive."""
        # The devices of a lost server have spent their latency slack on the failover.
        if self.queue and (self.is_draining or self._get_time() < self._failover_end_time):
            return 0.0
        return self._pacer.get_start_time(self._router.pool_steps_per_second)

    async def wait_for_steps(self) -> None:
        # A timer may fire one tick of the event loop's clock early.
        while (start_time := self.get_start_time()) > self._get_time() + 1e-3:
            await self.queue.wait_for_arrival(start_time)

    def take_steps(self, scored_version: int) -> list[PendingStep]:
        now = self._get_time()
        # Stale steps would fill a round that acks nothing, and its version would make more steps stale.
        self._min_ticket_version = scored_version + 1 - self._max_staleness_versions
        self.queue.refuse_steps(RefusalCause.STALE, self._min_ticket_version - 1)
        self._start_round(scored_version, now)
        if scored_version <= self._scored_version:  # A round was aborted.
            self._short_fractions = dict(enumerate(_SHORT_ROUND_FRACTIONS, scored_version))
        self._scored_version = scored_version
        # The limit falls with the capacity, which may have been overestimated when these steps arrived.
        if self.queue.token_count > _MAX_QUEUE_FILL * self._controller.max_queue_tokens:
            self.queue.refuse_newest_steps(RefusalCause.OVERLOADED, self._controller.max_queue_tokens)
        self._refuse_late_steps(scored_version, now)
        steps = self._pop_steps(now, self._short_fractions.get(scored_version, 0.0))
        self._take_time = now
        self._refuse_late_steps(scored_version, now)
        self._has_taken_steps |= bool(steps)
        self.queue.refuse_steps(RefusalCause.STALE, self._min_ticket_version)
        for step in steps:
            step.times.proposed = now
        self._pacer.record_take(len(steps), now)
        return list(steps)

    def take_more_steps(self, max_token_count: int) -> list[PendingStep]:
        now, max_token_count = self._get_time(), min(max_token_count, self._remaining_token_count)
        steps = self.queue.pop_steps(max_token_count, min_step_count=0)
        for step in steps:
            step.times.proposed = now
            self._remaining_token_count -= step.payload.token_count
        self._pacer.record_more_steps(len(steps))
        self._is_streaming = True
        self._has_taken_steps |= bool(steps)
        return list(steps)

    def has_backlog(self, round_count: float, taken_token_count: int = 0) -> bool:
        return self.queue.token_count + taken_token_count > round_count * self.capacity.round_token_budget

    def refuse_steps(self, cause: RefusalCause) -> None:
        self.queue.refuse_steps(cause)

    def return_steps(self, steps: Sequence[PendingStep]) -> None:
        self.queue.prepend_steps(steps)
        self._pacer.record_return()

    def record_abort(self) -> None:
        self._min_ticket_version = 0
        self._scored_version = math.inf  # The member may keep its computation, and so repeat no take.

    def record_round(self, report: RoundReport) -> None:
        self.is_demoted = report.is_demoted
        self.capacity.record_round(report)
        step_tokens, token_count = self.capacity.mean_step_tokens, int(report.records["token_count"].sum())
        self._router.record_round(
            report.local_token_count / step_tokens, token_count / step_tokens, self._get_time()
        )
        self._pacer.has_training_started |= len(report.records) > 0
        for observe_round in self.round_observers:
            observe_round(report)

    def get_load_report(self) -> bytes:
        self._sent_load = self._build_load_report()
        return msgspec.msgpack.encode(self._sent_load)

    def _admit_new_step(self, device: DeviceAdmission, sequence: int, recent_step_count: float) -> str | None:
        controller, router, now = self._controller, self._router, self._get_time()
        has_reservation = device.reserved_sequence == sequence
        is_admissible = controller.can_admit_step(now, has_reservation=has_reservation)
        # Whichever servers it asks, a device gets its next turn no sooner than the others.
        if not has_reservation and not -1 < device.grant_credit < 0:
            is_admissible &= (
                recent_step_count >= controller.get_wait_seconds(now) * router.pool_steps_per_second
            )
        if is_admissible and (url := router.select_peer(now, is_begin=True)):
            return url
        if (not is_admissible or self._is_queue_excessive()) and (url := router.select_overflow_peer(now)):
            return url
        if not is_admissible:
            raise self._refuse_begin(device, sequence)
        self._count_step(device, sequence)
        if (
            has_reservation
        ):  # Its turn has as many steps, on average, as there are acks for one without a grant.
            device.grant_credit = 1 - self._rng.random() * controller.get_withheld_fraction(now)
        return None

    def _start_round(self, scored_version: int, now: float) -> None:
        capacity, step_count = self.capacity, min(self.queue.deferred_step_count, len(self.queue))
        if step_count > _SATURATED_ROUNDS * capacity.target_round_seconds * capacity.steps_per_second:
            if not self._is_round_short:  # That one shows nothing about the capacity.
                capacity.record_backlog(scored_version - 1)
            if self._is_streaming:  # The round would have taken the later steps too.
                step_count = len(self.queue)
        self._controller.record_standing_queue(step_count, now)
        capacity.record_take(scored_version, now)

    def _refuse_begin(self, device: DeviceAdmission, sequence: int) -> RequestError:
        """Reserve a slot, unless the wait is far shorter elsewhere. Only `unavailable` moves a device."""
        has_waited = sequence in (device.reserved_sequence, device.diverted_sequence)
        wait_seconds = self._controller.get_refused_seconds(self._get_time())
        if not has_waited and self._router.is_wait_excessive(wait_seconds):
            device.diverted_sequence = sequence  # If it returns, it cannot reach another server.
            return build_default_refusal(RefusalCause.UNAVAILABLE)
        return self.reserve_slot(device, sequence)

    def _is_queue_full(self) -> bool:
        return self.queue.token_count >= self._controller.max_queue_tokens

    def _is_queue_excessive(self) -> bool:
        return self._router.is_queue_excessive(self._controller.get_queue_seconds(self._get_time()))

    def _is_shedding(self) -> bool:
        """Return whether this server sends each step elsewhere once, because it delays the pool."""
        return self.is_demoted and self._router.has_other_url

    def _refuse_late_steps(self, scored_version: int, now: float) -> None:
        """Refuse the steps whose ack would follow their device's timeout, whatever the capacity estimate.

        Only a step that has missed a take is refused, so a pool with slow rounds still makes progress.
        """
        if scored_version in self._short_fractions or now < self._failover_end_time:
            return  # A failure, not an overload, has delayed them.
        capacity = self.capacity
        deadline_seconds = max(_MIN_ACK_DEADLINE_SECONDS, _ACK_TIMEOUT_ROUNDS * capacity.target_round_seconds)
        max_wait_seconds = deadline_seconds - _ACK_TIME_MARGIN * capacity.round_ack_seconds
        min_received_time = min(self._take_time, now - max_wait_seconds)
        self.queue.refuse_matching_steps(
            RefusalCause.OVERLOADED, lambda step: step.times.received < min_received_time
        )

    def _pop_steps(self, now: float, short_fraction: float) -> list[QueuedStep]:
        capacity = self.capacity
        overhead_fraction = capacity.predict_ack_seconds(0) / capacity.predict_ack_seconds(
            capacity.round_token_budget
        )
        can_be_short = overhead_fraction < _MAX_SHORT_OVERHEAD_FRACTION
        is_short = short_fraction > 0 and can_be_short
        max_wait_seconds = _MAX_POSTPONEMENT_ROUNDS * capacity.target_round_seconds
        late_ack_seconds = min(_LATE_ACK_ROUNDS * capacity.target_round_seconds, _MAX_LATE_ACK_SECONDS)
        late_wait_seconds = late_ack_seconds - capacity.round_ack_seconds
        # An overload has no spare capacity, and a failover must bound the latency of its oldest steps.
        if is_short or (now < self._failover_end_time and can_be_short):
            self.queue.sort_steps(lambda times: times.received - times.failover_seconds)
        elif self._controller.is_overload_deep(now):
            self.queue.sort_steps(lambda times: times.received)
        else:
            self.queue.sort_steps(lambda times: late_wait_seconds < now - times.received < max_wait_seconds)
        fraction = short_fraction if is_short else _TAKEN_FRACTION
        # A smaller queue stays whole, since closed-loop devices would remain in two groups (journal/0292).
        if not self._has_taken_steps and capacity.tokens_per_second and self.has_backlog(0.6):
            fraction = _FIRST_ROUND_FRACTION
        max_token_count = min(round(fraction * capacity.round_token_budget), capacity.max_round_tokens)
        steps = self.queue.pop_steps(max_token_count)
        self._is_round_short = fraction != _TAKEN_FRACTION
        if not self._is_round_short:
            max_token_count = min(
                round(_STREAMED_FRACTION * capacity.round_token_budget), capacity.max_round_tokens
            )
        self._remaining_token_count = max_token_count - sum(step.payload.token_count for step in steps)
        return steps

    def _build_load_report(self) -> LoadReport:
        controller, now = self._controller, self._get_time()
        is_closed = self.is_draining or self._is_shedding()
        capacity = self.capacity
        # Unlike the capacity, the speed does not depend on whether recent rounds were saturated.
        weight = capacity.tokens_per_second or capacity.steps_per_second * capacity.mean_step_tokens
        weight /= 1 + controller.standing_seconds / (_DRAIN_ROUNDS * capacity.target_round_seconds)
        return LoadReport(
            weight=0.0 if is_closed else weight,
            is_weight_assumed=not (is_closed or capacity.tokens_per_second),
            demand=self._router.demand.get_count(now),
            queue_seconds=controller.get_queue_seconds(now),
            refused_seconds=controller.get_refused_seconds(now),
            free_step_count=0.0 if is_closed else controller.count_spare_steps(now),
            upload_count=self._upload_count,
            site_grant_counts=self.sites.grant_counts,
            site_used_counts=self.sites.get_used_counts(now),
        )

    def _count_step(self, device: DeviceAdmission, sequence: int) -> None:
        device.counted_sequence = sequence
        self._controller.add_step(self._get_time())
        self._router.demand.add_count(1, self._get_time())

    def _defer_device(
        self, device: DeviceAdmission, cause: RefusalCause, retry_seconds: float
    ) -> RequestError:
        """Enforce a retry-after, so that a device gains nothing by ignoring it. Clocks may differ in rate."""
        device.next_begin_time = self._get_time() + 0.99 * retry_seconds
        return _build_exact_refusal(cause, retry_seconds)


def build_default_refusal(cause: RefusalCause) -> RequestError:
    return build_refusal(cause, _RETRY_SECONDS[cause])


def _build_exact_refusal(cause: RefusalCause, retry_seconds: float) -> RequestError:
    return RequestError(Refusal(cause=cause, retry_after_seconds=retry_seconds))
