"""Shares the packed weights and the activation memory among overlapping rounds."""

import contextlib
import itertools
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError
from dataclasses import dataclass, field

import numpy as np
import numpy.typing as npt
import psutil

from splittune.engine.kernels.codegen.matrices import Arena, round_up
from splittune.engine.kernels.codegen.synchronization import EventCount
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES

CANCELLATION_POLL_SECONDS = 0.02

_PRIVATE_FRACTION = 1 / 40  # Of max_activation_bytes. By default it holds about one microbatch per thread.


@dataclass(eq=False)
class PrivateMemory:
    saved_activations: Arena = field(default_factory=Arena)
    vector_gradients: Arena = field(default_factory=Arena)


class RoundResources:
    """Grants the packed weights to one round at a time, the earliest version first.

    Two rounds can hold leases: one computes its last gradients while the next starts. Only the older may
    use the shared memory, so the other starts with the few microbatches that fit its private memory.
    """

    def __init__(self, max_activation_bytes: int, events: EventCount) -> None:
        self.private_bytes = int(max_activation_bytes * _PRIVATE_FRACTION)
        self.oldest_lease_number = np.zeros(1, np.int64)  # Compute threads read it.
        self.accumulators = Arena()  # Part of the shared memory.
        self._events = events
        self._condition = threading.Condition()
        self._waiting_versions: list[int] = []
        self._weights_owner: RoundLease | None = None
        self._leases: list[RoundLease] = []
        self._lease_numbers = itertools.count(1)
        self._free_memories = [PrivateMemory(), PrivateMemory()]
        # Only touched pages take memory. Growing would fault them again, and free the old ones with the GIL.
        self.shared_bytes = min(max_activation_bytes * 9 // 8, psutil.virtual_memory().total // 2)
        self._shared_memory = np.empty(self.shared_bytes, np.uint8)

    @contextlib.contextmanager
    def acquire_lease(self, version: int, cancellation: threading.Event) -> Iterator["RoundLease"]:
        """Wait for the packed weights and for private memory."""
        with self._condition:
            self._waiting_versions.append(version)
            try:
                while self._weights_owner or not self._free_memories or version > min(self._waiting_versions):
                    if cancellation.is_set():
                        raise CancelledError
                    self._condition.wait(CANCELLATION_POLL_SECONDS)
            finally:
                self._waiting_versions.remove(version)
            reader_number = max((other.number for other in self._leases if other.blocks_repacking), default=0)
            lease = RoundLease(next(self._lease_numbers), self._free_memories.pop(), reader_number)
            self._weights_owner = lease
            self._leases.append(lease)
            self._publish_oldest_lease()
        try:
            yield lease
        finally:
            with self._condition:
                self._leases.remove(lease)
                self._free_memories.append(lease.private_memory)
                self._publish_oldest_lease()
                self.release_weights(lease)

    def reserve_shared_bytes(self, lease: "RoundLease", size_bytes: int) -> int:
        """Return the address of the shared memory. The lease must own the weights."""
        if len(self._shared_memory) < size_bytes + VECTOR_BYTES:
            self._shared_memory = np.empty(size_bytes * 9 // 8 + VECTOR_BYTES, np.uint8)
        lease.shared_memory = self._shared_memory
        return round_up(self._shared_memory.ctypes.data, VECTOR_BYTES)

    def release_weights(self, lease: "RoundLease") -> None:
        with self._condition:
            if self._weights_owner is lease:
                self._weights_owner = None
            self._condition.notify_all()

    def has_earlier_waiter(self, version: int) -> bool:
        with self._condition:
            return min(self._waiting_versions, default=version) < version

    def _publish_oldest_lease(self) -> None:
        if self._leases:
            self._events.publish_value(self.oldest_lease_number.ctypes.data, self._leases[0].number)


@dataclass(eq=False)
class RoundLease:
    number: int
    private_memory: PrivateMemory
    last_reader_number: int  # Of an earlier lease that blocks the repacking, or 0.
    # Its round defers minus passes, which read the packed weights after their release, or uses their memory.
    blocks_repacking: bool = False
    shared_memory: npt.NDArray[np.uint8] | None = None  # Keeps it alive if a later round replaces it.
