"""A member's computation of its steps at one version.

It keeps its results, so that the next epoch can repeat an aborted round's reduction without computing again.
"""

import asyncio
from collections.abc import AsyncIterator

from splittune.common.buffers import Buffer
from splittune.common.concurrency import cancel_tasks
from splittune.engine.interface import ComputeReport, NonFiniteStepsError, StepScore, Trainer
from splittune.replication.exchange.timeline import RoundTimeline
from splittune.replication.interface import PendingStep
from splittune.replication.rounds.commit import RoundAbortedError
from splittune.replication.rounds.plan import estimate_length_ratio


class Computation:
    """Starts at once, on committed or staged weights. The owner must await `cancel` unless it has ended."""

    def __init__(
        self,
        trainer: Trainer,
        scored_version: int,
        steps: list[PendingStep],
        stale_fraction: float,
        timeline: RoundTimeline,
    ) -> None:
        """Up to stale_fraction of the tokens may be scored at the version before scored_version."""
        self.scored_version = scored_version
        self.report = ComputeReport(
            max_stale_step_count=_count_stale_steps(steps, scored_version, stale_fraction)
        )
        # One thread computes a note, and no truncation shortens it.
        self.relative_cost = estimate_length_ratio(max(step.payload.token_count for step in steps)) ** 2
        self._steps = steps
        tile_count = self._tile_count = len(trainer.tile_sizes)
        gradients = self._gradients = list[tuple[int, Buffer]]()
        has_new_gradient = self._has_new_gradient = asyncio.Event()

        # A method would make a reference cycle.
        def store_gradient(tile_index: int, gradient: Buffer) -> None:
            gradients.append((tile_index, gradient))
            has_new_gradient.set()
            timeline.record_item("gradient_emitted", len(gradients), tile_count)

        timeline.record_event("compute_start")
        payloads = [step.payload for step in steps]
        self._task = asyncio.create_task(
            trainer.compute_steps(scored_version, payloads, store_gradient, self.report)
        )
        report = self.report
        self._task.add_done_callback(lambda _: report.is_step_count_final.set())
        self._task.add_done_callback(lambda _: timeline.record_event("compute_end"))

    @property
    def steps(self) -> list[PendingStep]:
        """Without those that a truncation has dropped."""
        return self._steps[: len(self._steps) - self.report.dropped_step_count]

    @property
    def has_succeeded(self) -> bool:
        return self._task.done() and not self._task.cancelled() and self._task.exception() is None

    @property
    def non_finite_steps(self) -> list[PendingStep]:
        error = self._task.exception() if self._task.done() and not self._task.cancelled() else None
        return [self._steps[i] for i in error.step_indexes] if isinstance(error, NonFiniteStepsError) else []

    async def iterate_gradients(self) -> AsyncIterator[tuple[int, Buffer]]:
        """Yield each tile's index and gradient. After a failure, which `get_scores` raises, it never ends."""
        for count in range(self._tile_count):
            while count == len(self._gradients):
                self._has_new_gradient.clear()
                await self._has_new_gradient.wait()
            yield self._gradients[count]

    async def get_scores(self) -> list[StepScore]:
        """Wait for the score of each of `steps`. Raises RoundAbortedError if there are `non_finite_steps`."""
        await asyncio.wait([self._task])
        try:
            return self._task.result()
        except NonFiniteStepsError as error:
            raise RoundAbortedError(str(error)) from error

    async def cancel(self) -> None:
        await cancel_tasks([self._task])


def _count_stale_steps(steps: list[PendingStep], scored_version: int, stale_fraction: float) -> int:
    remaining_count = stale_fraction * sum(step.payload.token_count for step in steps)
    for count, step in enumerate(steps):
        remaining_count -= step.payload.token_count
        # No step is scored at a version that its device has seen superseded.
        if remaining_count < 0 or step.ticket_version >= scored_version:
            return count
    return 0
