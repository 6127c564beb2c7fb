"""A member's computation of its steps at one version.

It keeps its results, so that the next epoch can repeat an aborted round's reduction without computing again.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable

from splittune.common.buffers import Buffer
from splittune.common.concurrency import cancel_tasks
from splittune.engine.interface import ComputeReport, NonFiniteStepsError, StepFeed, StepScore, Trainer
from splittune.replication.exchange.timeline import RoundTimeline
from splittune.replication.interface import PendingStep
from splittune.replication.rounds.commit import RoundAbortedError
from splittune.replication.rounds.plan import estimate_length_ratio

# The engine allows a third, of tokens that it counts without shared start tokens.
_MAX_STALE_FRACTION = 0.3


def count_tokens(steps: Iterable[PendingStep]) -> int:
    return sum(step.payload.token_count for step in steps)


class Computation:
    """Starts at once, on committed or staged weights. The owner must await `cancel` unless it has ended."""

    def __init__(
        self,
        trainer: Trainer,
        scored_version: int,
        steps: list[PendingStep],
        max_stale_token_count: float,
        timeline: RoundTimeline,
        *,
        is_open: bool = False,
        deferred_fraction: float = 0.0,
    ) -> None:
        """Leading steps may be scored at the version before scored_version. If is_open, `close` follows."""
        self.scored_version = scored_version
        self._steps = list(steps)
        self._token_count, self._stale_token_count = count_tokens(steps), 0
        self._max_stale_token_count = max_stale_token_count
        stale_count = self._select_stale_steps(steps)
        self._feed = StepFeed(is_closed=not is_open, is_stale_count_final=stale_count < len(steps))
        self.report = ComputeReport(
            feed=self._feed, max_stale_step_count=stale_count, deferred_fraction=deferred_fraction
        )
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
    def is_open(self) -> bool:
        return not self._feed.steps.is_closed

    @property
    def pending_token_count(self) -> int:
        """About the tokens that await their forward pass."""
        return self._token_count - self._feed.computed_token_count

    @property
    def needs_fresh_steps(self) -> bool:
        """Whether `close` would now make the engine compute the stale steps again."""
        return self._stale_token_count > _MAX_STALE_FRACTION * self._token_count

    @property
    def relative_cost(self) -> float:
        """See `ActivityMonitor`. One thread computes a note, and no truncation shortens it."""
        return estimate_length_ratio(max(step.payload.token_count for step in self._steps)) ** 2

    @property
    def has_succeeded(self) -> bool:
        return self._task.done() and not self._task.cancelled() and self._task.exception() is None

    @property
    def non_finite_steps(self) -> list[PendingStep]:
        error = self._task.exception() if self._task.done() and not self._task.cancelled() else None
        return [self._steps[i] for i in error.step_indexes] if isinstance(error, NonFiniteStepsError) else []

    def add_steps(self, steps: list[PendingStep], *, can_be_stale: bool) -> None:
        self._steps += steps
        self._token_count += count_tokens(steps)
        can_be_stale &= not self._feed.steps.is_stale_count_final
        stale_count = self._select_stale_steps(steps) if can_be_stale else None
        self._feed.add_steps([step.payload for step in steps], stale_count)

    def close(self) -> None:
        if self.is_open:
            self._feed.close()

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

    def _select_stale_steps(self, steps: list[PendingStep]) -> int:
        """Return how many of the leading steps may be stale, and count their tokens."""
        for count, step in enumerate(steps):
            token_count = self._stale_token_count + step.payload.token_count
            # No step is scored at a version that its device has seen superseded.
            if token_count > self._max_stale_token_count or step.ticket_version >= self.scored_version:
                return count
            self._stale_token_count = token_count
        return len(steps)
