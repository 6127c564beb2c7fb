"""A member's computation of its steps, which starts before the round's plan is known.

It may even start on staged weights, while the previous round is uncommitted. Only the steps' identities
leave the member before the plan confirms them (journal/0145).
"""

import asyncio
from collections.abc import Callable

from splittune.common.buffers import Buffer
from splittune.common.concurrency import cancel_tasks, get_time
from splittune.engine.interface import ComputeReport, StepScore
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.peer_messages import Topic
from splittune.replication.interface import PendingStep
from splittune.replication.rounds.channel import RoundChannel
from splittune.replication.rounds.plan import (
    RoundPlan,
    encode_identities,
    exclude_duplicates,
    list_device_keys,
    predict_verdicts,
    select_admitted,
)


class Computation:
    """Takes the queued steps, announces them and starts at once. The owner must await `cancel`."""

    def __init__(self, context: MemberContext, channel: RoundChannel, parent_plan: RoundPlan | None) -> None:
        """parent_plan is that of the previous round, unless the ledger already has that round."""
        self.channel = channel
        self.take_time = get_time()
        self.steps = context.step_source.take_steps(channel.version - 1)
        # A duplicate that won would make the member that has started on the other upload start again.
        announced_identities = b"".join(channel.get_arrived_values(Topic.IDENTITIES))
        self.proposed_steps = exclude_duplicates(self.steps, announced_identities)
        self._context = context
        self._parent_plan = parent_plan
        self._device_keys = {step.device_key for step in self.proposed_steps}
        self._is_predicting = True
        self._tasks: list[asyncio.Task[list[StepScore]]] = []  # All but the last are cancelled.
        self._emit_gradient: Callable[[int, Buffer], None]
        channel.send_message(channel.ranks, Topic.IDENTITIES, value=encode_identities(self.proposed_steps))
        for rank in channel.ranks:
            if not (slot := channel.mailbox[Topic.IDENTITIES, rank, 0]).done():
                slot.add_done_callback(self._check_duplicates)
        self._start_task(self._predict_admitted_steps())

    def confirm_steps(self, admitted_steps: list[PendingStep]) -> None:
        """Start again if the plan admits other steps than the predicted ones."""
        self._is_predicting = False
        self._replace_steps(admitted_steps)

    async def finish(self, send_gradient: Callable[[int, Buffer], None]) -> list[StepScore]:
        """Pass every gradient to send_gradient and return the scores. Raises NonFiniteStepsError."""
        self._emit_gradient = send_gradient
        for tile_index in list(self._held_gradients):
            send_gradient(tile_index, self._held_gradients.pop(tile_index))
        # Until now the computation could wait for other members' tiles, which is no lag of this member.
        return await self._context.activity.track_operation(self._tasks[-1])

    async def cancel(self) -> None:
        self._is_predicting = False
        # send_gradient and a cancelled task's traceback lead back to this object. Such a reference cycle
        # would retain the round's uploads and tiles until a full garbage collection.
        self._emit_gradient = self._held_gradients.__setitem__
        tasks, self._tasks = self._tasks, []
        await cancel_tasks(tasks)

    def _predict_admitted_steps(self) -> list[PendingStep]:
        channel, ledger = self.channel, self._context.replica.ledger
        proposals = [
            b"" if self._device_keys.isdisjoint(list_device_keys(identities)) else identities
            for identities in channel.get_arrived_values(Topic.IDENTITIES)
        ]
        open_plan = self._parent_plan if ledger.version < channel.version - 1 else None
        verdicts = predict_verdicts(proposals, channel.rank, open_plan, ledger, self._context.settings)
        return select_admitted(self.proposed_steps, verdicts)

    def _check_duplicates(self, slot: asyncio.Future[tuple[bytes, Buffer]]) -> None:
        if (
            self._is_predicting
            and not slot.cancelled()
            and not self._device_keys.isdisjoint(list_device_keys(slot.result()[0]))
        ):
            self._replace_steps(self._predict_admitted_steps())

    def _replace_steps(self, steps: list[PendingStep]) -> None:
        if steps != self._computed_steps:
            self._tasks[-1].cancel()
            self._start_task(steps)

    def _start_task(self, steps: list[PendingStep]) -> None:
        self.start_time = get_time()
        self.report = ComputeReport()
        self._computed_steps = steps
        self._held_gradients: dict[int, Buffer] = {}
        self._emit_gradient = self._held_gradients.__setitem__
        self._tasks.append(asyncio.create_task(self._compute_scores(steps, self.report)))

    async def _compute_scores(self, steps: list[PendingStep], report: ComputeReport) -> list[StepScore]:
        def emit_gradient(tile_index: int, gradient: Buffer) -> None:
            if report is self.report:  # A replaced call may emit until its cancellation takes effect.
                self._emit_gradient(tile_index, gradient)

        if not steps:
            report.is_draining.set()
            return []
        trainer, payloads = self._context.replica.trainer, [step.payload for step in steps]
        return await trainer.compute_steps(self.channel.version - 1, payloads, emit_gradient, report)
