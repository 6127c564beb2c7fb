"""A member's computation of its steps, which may start before the round's plan is known."""

import asyncio
from collections.abc import Callable, Sequence

from splittune.common.buffers import Buffer
from splittune.engine.interface import StepScore
from splittune.replication.context import MemberContext
from splittune.replication.interface import PendingStep


class Computation:
    """Starts at once, and holds its gradients back until `finish`. The owner cancels `task` otherwise."""

    def __init__(self, context: MemberContext, steps: Sequence[PendingStep]) -> None:
        self.steps = steps
        self._held_gradients: dict[int, Buffer] = {}
        self._emit_gradient: Callable[[int, Buffer], None] = self._held_gradients.__setitem__
        self.task = asyncio.create_task(self._compute_scores(context))

    async def finish(self, send_gradient: Callable[[int, Buffer], None]) -> list[StepScore]:
        """Pass every gradient to send_gradient and return the scores. Raises NonFiniteStepsError."""
        self._emit_gradient = send_gradient
        while self._held_gradients:
            send_gradient(*self._held_gradients.popitem())
        return await self.task

    async def _compute_scores(self, context: MemberContext) -> list[StepScore]:
        if not self.steps:
            return []
        scores = context.replica.trainer.compute_steps(
            context.replica.ledger.version,
            [step.payload for step in self.steps],
            lambda index, gradient: self._emit_gradient(index, gradient),
        )
        return await context.activity.track_operation(scores)
