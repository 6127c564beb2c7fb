"""A member's computation of its steps, which starts before the round's plan is known.

It may even start on staged weights, while the previous round is uncommitted. Its results stay in this
object until the plan confirms its steps (journal/0145).
"""

import asyncio
from collections.abc import Callable

from splittune.common.buffers import Buffer
from splittune.engine.interface import ComputeReport, StepScore
from splittune.replication.context import MemberContext
from splittune.replication.interface import PendingStep
from splittune.replication.planning import RoundPlan, encode_identities, predict_verdicts, select_admitted
from splittune.replication.waiting import cancel_tasks, get_time


class Computation:
    """Takes the queued steps and starts at once. The owner must await `finish` or `cancel`."""

    def __init__(self, context: MemberContext, scored_version: int, open_plan: RoundPlan | None) -> None:
        """open_plan is that of the round that produces scored_version, if the ledger lacks that round."""
        self.take_time = get_time()
        self.steps = context.step_source.take_steps(scored_version)
        self.identities = encode_identities(self.steps)
        self._context = context
        self._emit_gradient: Callable[[int, Buffer], None]
        self._scored_version = scored_version
        verdicts = predict_verdicts(self.identities, open_plan, context.replica.ledger, context.settings)
        self._start_task(select_admitted(self.steps, verdicts))

    async def confirm_steps(self, admitted_steps: list[PendingStep]) -> None:
        """Start again if the plan admits other steps than the predicted ones."""
        if admitted_steps != self._computed_steps:
            await self.cancel()
            self._start_task(admitted_steps)

    async def finish(self, send_gradient: Callable[[int, Buffer], None]) -> list[StepScore]:
        """Pass every gradient to send_gradient and return the scores. Raises NonFiniteStepsError."""
        self._emit_gradient = send_gradient
        for tile_index in list(self._held_gradients):
            send_gradient(tile_index, self._held_gradients.pop(tile_index))
        # Until now the computation could wait for other members' tiles, which is no lag of this member.
        return await self._context.activity.track_operation(self._task)

    async def cancel(self) -> None:
        await cancel_tasks([self._task])

    def _start_task(self, steps: list[PendingStep]) -> None:
        self.start_time = get_time()
        self.report = ComputeReport()
        self._computed_steps = steps
        self._held_gradients: dict[int, Buffer] = {}
        self._emit_gradient = self._held_gradients.__setitem__
        self._task = asyncio.create_task(self._compute_scores())

    async def _compute_scores(self) -> list[StepScore]:
        if not self._computed_steps:
            self.report.is_draining.set()
            return []
        return await self._context.replica.trainer.compute_steps(
            self._scored_version,
            [step.payload for step in self._computed_steps],
            lambda tile_index, gradient: self._emit_gradient(tile_index, gradient),
            self.report,
        )
