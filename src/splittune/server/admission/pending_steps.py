"""Tracks each upload from the queue to its reply."""

import asyncio

from splittune.protocol.messages import Ack, RefusalCause
from splittune.replication.member import Member
from splittune.server.admission.device_states import DeviceState
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep
from splittune.server.monitoring.statistics import ServerStatistics


class PendingSteps:
    def __init__(self, member: Member, scheduler: StepScheduler, statistics: ServerStatistics) -> None:
        self._member = member
        self._scheduler = scheduler
        self._statistics = statistics
        self._loop = asyncio.get_running_loop()
        self._steps: dict[tuple[int, int], QueuedStep] = {}  # By (device key, sequence).
        self._held_steps: list[tuple[DeviceState, QueuedStep]] = []

    def __len__(self) -> int:
        return len(self._steps)

    def find_step(self, device_key: int, sequence: int) -> QueuedStep | None:
        """Return an earlier attempt that has no outcome yet."""
        step = self._steps.get((device_key, sequence))
        return None if step is None or step.outcome.done() else step

    def add_step(self, session: DeviceState, step: QueuedStep) -> None:
        self._steps[step.device_key, step.sequence] = step
        step.outcome.add_done_callback(lambda _: self._hold_step(session, step))

    def refuse_steps(self) -> None:
        """Answer every waiting submit. Call only after the member has stopped."""
        for step in self._steps.values():
            step.set_outcome(RefusalCause.UNAVAILABLE)

    def _hold_step(self, session: DeviceState, step: QueuedStep) -> None:
        if not self._held_steps:
            self._loop.call_later(self._scheduler.get_reply_delay_seconds(), self._release_steps)
        self._held_steps.append((session, step))

    def _release_steps(self) -> None:
        held_steps, self._held_steps = self._held_steps, []
        for session, step in held_steps:
            step.is_released.set()
            self._finish_step(session, step)

    def _finish_step(self, session: DeviceState, step: QueuedStep) -> None:
        if self._steps.get((step.device_key, step.sequence)) is step:
            del self._steps[step.device_key, step.sequence]
        outcome, now = step.outcome.result(), self._loop.time()
        if isinstance(outcome, Ack):
            if outcome.payload_hash != step.payload_hash:
                self._statistics.counters.duplicate_count += 1
                return
            self._statistics.record_ack(step, outcome, now - step.times.received)
            session.last_ack_time = now
            if session.is_closed_loop:
                self._scheduler.expect_step()
