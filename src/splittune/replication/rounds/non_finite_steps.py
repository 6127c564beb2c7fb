"""Tells an invalid upload from a member's wrong weights, either of which gives a non-finite result.

The member holds such steps, hashes its weights again, and takes no step until a commit has confirmed its
digest. It rejects a step only if the result is then non-finite again (journal/0605).
"""

from collections.abc import Iterable
from weakref import WeakSet

from splittune.common.concurrency import run_all
from splittune.protocol.messages import Rejection, RejectionCause
from splittune.replication.formats.peer_messages import PartDelta
from splittune.replication.interface import PendingStep
from splittune.replication.rounds.commit import StateDigestError
from splittune.replication.state.replica import Replica

_REJECTION = Rejection(
    cause=RejectionCause.INVALID_PAYLOAD, message="the activations give a non-finite loss or gradient"
)


class NonFiniteSteps:
    def __init__(self) -> None:
        self.held_steps: list[PendingStep] = []
        self.needs_confirmation = False  # Some result was non-finite since the last commit.
        self._released_steps: WeakSet[PendingStep] = WeakSet()

    def add_steps(self, steps: Iterable[PendingStep]) -> None:
        for step in steps:
            self.needs_confirmation = True
            if step in self._released_steps:
                step.set_outcome(_REJECTION)
            else:
                self.held_steps.append(step)

    def release_steps(self) -> list[PendingStep]:
        """Return the steps to compute again. Call it once a commit has confirmed this member's digest."""
        steps, self.held_steps = [step for step in self.held_steps if not step.outcome.done()], []
        self._released_steps.update(steps)
        self.needs_confirmation = False
        return steps


async def rehash_tiles(replica: Replica, version: int) -> None:
    """Raise StateDigestError if a tile has changed since its last write, which computed its hash."""
    digest = await replica.compute_digest()
    indexes = range(len(replica.trainer.tile_sizes))
    await run_all(replica.apply_delta(index, PartDelta(version, None, [])) for index in indexes)
    if await replica.compute_digest() != digest:
        raise StateDigestError(f"this member's weights have changed in memory since {version=}")
