"""Shares the packed weights and the activation memory among overlapping rounds."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError
from dataclasses import dataclass, field

from splittune.engine.kernels.matrices import Arena

CANCELLATION_POLL_SECONDS = 0.02


@dataclass(eq=False)
class RoundMemory:
    saved_activations: Arena = field(default_factory=Arena)
    vector_gradients: Arena = field(default_factory=Arena)
    accumulators: Arena = field(default_factory=Arena)
    is_used: bool = False


class RoundResources:
    """Grants the packed weights to one round at a time, the earliest version first.

    Two rounds can hold memory: one computes its last gradients while the next runs its first stages.
    """

    def __init__(self) -> None:
        self.condition = threading.Condition()
        self.waiting_versions: list[int] = []
        self.weights_owner: RoundLease | None = None
        self._memories = RoundMemory(), RoundMemory()

    @contextlib.contextmanager
    def acquire_lease(
        self, version: int, is_large: bool, cancellation: threading.Event
    ) -> Iterator["RoundLease"]:
        """Wait for the weights and for memory. The second memory never grows to hold a large round."""
        with self.condition:
            self.waiting_versions.append(version)
            try:
                while not (memory := self._find_memory(version, is_large)):
                    if cancellation.is_set():
                        raise CancelledError
                    self.condition.wait(CANCELLATION_POLL_SECONDS)
            finally:
                self.waiting_versions.remove(version)
            memory.is_used = True
            lease = self.weights_owner = RoundLease(self, version, memory)
        try:
            yield lease
        finally:
            memory.is_used = False
            lease.release_weights()

    def _find_memory(self, version: int, is_large: bool) -> RoundMemory | None:
        if self.weights_owner or version > min(self.waiting_versions):
            return None
        return next((memory for memory in self._memories[: 2 - is_large] if not memory.is_used), None)


@dataclass
class RoundLease:
    resources: RoundResources
    version: int
    memory: RoundMemory

    def release_weights(self) -> None:
        with self.resources.condition:
            if self.resources.weights_owner is self:
                self.resources.weights_owner = None
            self.resources.condition.notify_all()

    def is_blocking_earlier_version(self) -> bool:
        with self.resources.condition:
            return any(version < self.version for version in self.resources.waiting_versions)
