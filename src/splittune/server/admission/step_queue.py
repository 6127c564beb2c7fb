"""The queue of validated uploads."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from splittune.protocol.messages import RefusalCause
from splittune.replication.interface import PendingStep


@dataclass(kw_only=True, slots=True)
class StepTimes:
    """Times on the event loop's clock."""

    granted: float
    received: float
    proposed: float = 0.0
    failover_seconds: float = 0.0  # The estimated wait on another server, if that one has failed.


@dataclass(frozen=True, kw_only=True, eq=False)
class QueuedStep(PendingStep):
    times: StepTimes


class StepQueue:
    def __init__(self) -> None:
        self.token_count = 0
        self.deferred_step_count = 0  # What the last `pop_steps` left, and the steps returned since.
        self._steps: deque[QueuedStep] = deque()
        self._arrival = asyncio.Event()

    def __len__(self) -> int:
        return len(self._steps)

    def get_oldest_time(self) -> float:
        """Return when the step at the head was received."""
        return self._steps[0].times.received if self._steps else math.inf

    def append_step(self, step: QueuedStep) -> None:
        self._steps.append(step)
        self.token_count += step.payload.token_count
        self._arrival.set()

    def prepend_steps(self, steps: Sequence[PendingStep]) -> None:
        for step in reversed(steps):
            assert isinstance(step, QueuedStep)
            self._steps.appendleft(step)
            self.token_count += step.payload.token_count
        self.deferred_step_count += len(steps)
        self._arrival.set()

    def sort_steps(self, get_key: Callable[[StepTimes], float]) -> None:
        """Order the steps by get_key, and then by their arrival."""
        self._steps = deque(sorted(self._steps, key=lambda step: (get_key(step.times), step.times.received)))

    def pop_steps(self, max_token_count: int, min_step_count: int = 1) -> list[QueuedStep]:
        """Remove the first steps that fit in max_token_count, and at least min_step_count."""
        steps: list[QueuedStep] = []
        token_count = 0
        while self._steps:
            if (
                len(steps) >= min_step_count
                and token_count + self._steps[0].payload.token_count > max_token_count
            ):
                break
            steps.append(self._steps.popleft())
            token_count += steps[-1].payload.token_count
        self.token_count -= token_count
        self.deferred_step_count = len(self._steps)
        return steps

    def refuse_steps(self, cause: RefusalCause, below_ticket_version: float = math.inf) -> None:
        """Remove the steps whose ticket is older than below_ticket_version, resolving each with cause."""
        self.refuse_matching_steps(cause, lambda step: step.ticket_version < below_ticket_version)

    def refuse_matching_steps(self, cause: RefusalCause, is_refused: Callable[[QueuedStep], bool]) -> None:
        steps, self._steps = self._steps, deque()
        for step in steps:
            if is_refused(step):
                self.token_count -= step.payload.token_count
                step.set_outcome(cause)
            else:
                self._steps.append(step)

    def refuse_newest_steps(self, cause: RefusalCause, max_token_count: float) -> None:
        """Remove the steps that have at least max_token_count older tokens, resolving each with cause."""
        self.sort_steps(lambda _: False)
        while self._steps and self.token_count - self._steps[-1].payload.token_count >= max_token_count:
            step = self._steps.pop()
            self.token_count -= step.payload.token_count
            step.set_outcome(cause)

    async def wait_for_arrival(self, deadline: float) -> None:
        """Return at the next arrival, or at deadline on the event loop's clock."""
        self._arrival.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(None if deadline == math.inf else deadline):
                await self._arrival.wait()
