"""The first-in, first-out queue of validated uploads."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from splittune.protocol.messages import RefusalCause
from splittune.replication.interface import PendingStep


@dataclass(kw_only=True, slots=True)
class StepTimes:
    """Times on the event loop's clock."""

    granted: float
    received: float
    proposed: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class QueuedStep(PendingStep):
    times: StepTimes
    is_released: asyncio.Event = field(default_factory=asyncio.Event)  # The outcome may be sent.


class StepQueue:
    def __init__(self) -> None:
        self.token_count = 0
        self._steps: deque[QueuedStep] = deque()
        self._arrival = asyncio.Event()

    def __len__(self) -> int:
        return len(self._steps)

    def append_step(self, step: QueuedStep) -> None:
        self._steps.append(step)
        self.token_count += step.payload.token_count
        self._arrival.set()

    def prepend_steps(self, steps: Sequence[PendingStep]) -> None:
        for step in reversed(steps):
            assert isinstance(step, QueuedStep)
            self._steps.appendleft(step)
            self.token_count += step.payload.token_count
        self._arrival.set()

    def pop_steps(self, max_token_count: float, soft_token_count: float, cutoff: float) -> list[QueuedStep]:
        """Remove steps up to soft_token_count, or up to max_token_count if received before cutoff.

        The last step may cross the limit, so a step of any size is eventually removed.
        """
        steps: list[QueuedStep] = []
        token_count = 0
        while self._steps and token_count < max_token_count:
            if token_count >= soft_token_count and self._steps[0].times.received >= cutoff:
                break
            steps.append(self._steps.popleft())
            token_count += steps[-1].payload.token_count
        self.token_count -= token_count
        return steps

    def refuse_steps(self, cause: RefusalCause) -> None:
        """Empty the queue, resolving each step with cause."""
        while self._steps:
            self._steps.popleft().set_outcome(cause)
        self.token_count = 0

    async def wait_for_arrival(self, deadline: float | None = None) -> None:
        """Return at the next arrival, or at deadline on the event loop's clock."""
        self._arrival.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                await self._arrival.wait()
