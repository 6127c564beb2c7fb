"""The member's `StepSource`: joins the queue, capacity estimate, admission, routing and site limits."""

import contextlib
import random
from collections.abc import Callable, Sequence

import msgspec

from splittune.protocol.messages import RefusalCause
from splittune.replication.interface import MemberInfo, PendingStep, RoundReport
from splittune.server.admission.controller import AdmissionController
from splittune.server.admission.load import CapacityEstimator, LoadReport
from splittune.server.admission.rate_limits import SiteLimiter
from splittune.server.admission.routing import Router
from splittune.server.admission.step_queue import QueuedStep, StepQueue

# In target round times.
_MAX_LINGER = 0.2
_MAX_DEFERRED_AGE = 0.2
_MAX_REPLY_DELAY = 0.07

_MIN_DELAYED_REPLY_COUNT = 32
_COMPUTE_START_SECONDS = 0.01
_LOAD_DECODER = msgspec.msgpack.Decoder(LoadReport)


class StepScheduler:
    def __init__(
        self,
        target_round_seconds: float,
        mean_step_tokens: int,
        rng: random.Random,
        get_time: Callable[[], float],
    ) -> None:
        self.capacity = CapacityEstimator(target_round_seconds, mean_step_tokens)
        self.queue = StepQueue()
        self.admission = AdmissionController(self.capacity, self.queue)
        self.sites = SiteLimiter()
        self.round_observers: list[Callable[[RoundReport], None]] = []
        self.is_draining = False
        self._router = Router(self.capacity, rng)
        self._get_time = get_time  # The event loop's clock.
        self._peer_loads: list[LoadReport] = []
        self._decoded_loads: dict[tuple[str, bytes], LoadReport] = {}
        self._upload_count = 0
        self._queued_seconds = 0.0
        self._linger_deadline = 0.0
        self._propose_seconds = 0.0
        self._proposed_step_count = 0  # In the open round.
        self._expected_step_count = 0

    def route_step(self, priority: int) -> str | RefusalCause | None:
        """Admit a new step. Return None for this server, a peer's URL, or the cause of a refusal."""
        now = self._get_time()
        if self.is_draining:
            return self._router.select_peer(priority, now, requires_deficit=False) or RefusalCause.UNAVAILABLE
        if self._router.has_excess_demand(now) and (
            url := self._router.select_peer(priority, now, requires_deficit=True)
        ):
            return url
        is_burst = not self.admission.is_overloaded and self.admission.count_free_steps() <= 0
        if is_burst and (url := self._router.select_peer(priority, now, requires_deficit=False)):
            return url
        self._router.add_demand(now)
        return None if self.admission.admit_step(priority, now) else RefusalCause.OVERLOADED

    def enqueue_step(self, step: QueuedStep, *, is_admitted_here: bool) -> None:
        self._upload_count += 1
        if not is_admitted_here:
            self._router.add_demand(self._get_time())
            self.admission.record_grant()
        self.queue.append_step(step)

    def update_peers(self, reports: Sequence[tuple[MemberInfo, bytes]]) -> None:
        """Read the peers' load reports. Call at least once per heartbeat interval."""
        now = self._get_time()
        previous, self._decoded_loads = self._decoded_loads, {}
        for info, report in reports:
            # An unchanged report keeps its object, in which the router counts its own redirects.
            # A report of another format version only excludes that peer from routing.
            with contextlib.suppress(msgspec.DecodeError):
                key = (info.url, report)
                self._decoded_loads[key] = previous.get(key) or _LOAD_DECODER.decode(report)
        loads = {url: load for (url, _), load in self._decoded_loads.items()}
        self._peer_loads = list(loads.values())
        self._router.update_peers(loads, now)
        self.admission.expire_interval(now)
        self.sites.record_peer_grants({url: load.site_grant_counts for url, load in loads.items()}, now)

    async def wait_for_steps(self) -> None:
        while not self.queue:
            await self.queue.wait_for_arrival()
        while self._should_linger():
            await self.queue.wait_for_arrival(self._linger_deadline)

    def take_steps(self, scored_version: int) -> list[PendingStep]:
        now = self._get_time()
        capacity = self.capacity
        self.admission.start_interval(now)
        if capacity.tokens_per_second:
            token_count = min(self.queue.token_count, capacity.round_token_budget)
            self._queued_seconds = token_count / capacity.tokens_per_second
        # A round lasts as long as its busiest member. Steps above the balanced size wait for the next
        # round if they have only just arrived, which adds little to the highest latency.
        steps = self.queue.pop_steps(
            capacity.round_token_budget,
            capacity.get_balanced_token_count(self.queue.token_count, self._peer_loads),
            cutoff=now - _MAX_DEFERRED_AGE * capacity.target_round_seconds,
        )
        for step in steps:
            step.times.proposed = now
        self._proposed_step_count = len(steps)
        return list(steps)

    def return_steps(self, steps: Sequence[PendingStep]) -> None:
        self.queue.prepend_steps(steps)

    def record_round(self, report: RoundReport) -> None:
        now = self._get_time()
        self.capacity.record_round(report, self._peer_loads, now)
        self._propose_seconds = report.phase_seconds.get("propose", 0.0)
        self._proposed_step_count = 0
        # The steps that a size-limited round deferred already fill the next one.
        max_linger_seconds = 0 if report.is_size_limited else _MAX_LINGER * self.capacity.target_round_seconds
        self._linger_deadline = now + min(self.capacity.overhead_seconds, max_linger_seconds)
        self._expected_step_count = 0
        for observe_round in self.round_observers:
            observe_round(report)

    def get_reply_delay_seconds(self) -> float:
        """Return how long to hold a round's replies, so that writing them overlaps with the next compute."""
        if len(self.queue) + self._proposed_step_count < _MIN_DELAYED_REPLY_COUNT:
            return 0.0
        max_seconds = _MAX_REPLY_DELAY * self.capacity.target_round_seconds
        return min(self._propose_seconds + _COMPUTE_START_SECONDS, max_seconds)

    def expect_step(self) -> None:
        """Note that a device that was just acked usually sends its next step without a pause."""
        self._expected_step_count = max(self._expected_step_count, len(self.queue)) + 1

    def get_load_report(self) -> bytes:
        now = self._get_time()
        report = LoadReport(
            report_time=now,
            is_draining=self.is_draining,
            is_overloaded=self.admission.is_overloaded,
            compute_steps_per_second=self.capacity.steps_per_second,
            overhead_seconds=self.capacity.overhead_seconds,
            queued_seconds=self._queued_seconds,
            demand=self._router.get_demand(now),
            upload_count=self._upload_count,
            free_step_count=int(self.admission.count_free_steps()),
            min_priority=self.admission.compute_min_priority(now),
            site_grant_counts=self.sites.grant_counts,
        )
        return msgspec.msgpack.encode(report)

    def _should_linger(self) -> bool:
        # Without lingering, a closed-loop fleet splits into two groups that alternate between rounds,
        # and each step pays the fixed cost of a round twice.
        return (
            len(self.queue) < self._expected_step_count
            and self.queue.token_count < self.capacity.round_token_budget
            and self._get_time() < self._linger_deadline - 1e-3
            and not self.is_draining
        )
