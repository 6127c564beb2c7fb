"""The memory of a round's encoded gradients.

All tiles share one allocation, which a later round reuses. Thousands of separate ones would stay in the heap
of each thread that has run a round: 2 GB too many with Pythia-1.4b (journal/0291).
"""

import itertools
import math
import weakref
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.engine.codecs import MatrixShape, allocate_gradient, view_matrices
from splittune.engine.kernels.codegen.matrices import build_table, round_up
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.job.training_settings import TensorEncoding

_MAX_FREE_COUNT = 2


class _Allocation(NamedTuple):
    memory: npt.NDArray[np.uint8]
    views: npt.NDArray[np.int64]


class GradientBuffers:
    def __init__(self, shapes: Sequence[MatrixShape], encoding: TensorEncoding) -> None:
        self._shapes = shapes
        weight_count = sum(map(math.prod, shapes))
        self._templates = {
            shape: np.frombuffer(allocate_gradient(shape, encoding, weight_count), np.uint8)
            for shape in set(shapes)
        }
        sizes = [len(self._templates[shape]) for shape in shapes]
        *starts, self._size_bytes = itertools.accumulate(
            (round_up(size, VECTOR_BYTES) for size in sizes), initial=0
        )
        self._slices = [slice(start, start + size) for start, size in zip(starts, sizes, strict=True)]
        self._free_allocations: deque[_Allocation] = deque(maxlen=_MAX_FREE_COUNT)

    def acquire_buffers(self) -> tuple[list[Buffer], npt.NDArray[np.int64]]:
        """Return each tile's buffer, and a table of their matrices. Any thread may call it.

        The memory is reused once nothing refers to any of the buffers.
        """
        try:
            allocation = self._free_allocations.pop()
        except IndexError:
            allocation = self._allocate_memory()
        owner = allocation.memory[:]
        weakref.finalize(owner, self._free_allocations.append, allocation)
        data = owner.data
        return [data[part] for part in self._slices], allocation.views

    def _allocate_memory(self) -> _Allocation:
        memory, matrices = np.empty(self._size_bytes, np.uint8), []
        for shape, part in zip(self._shapes, self._slices, strict=True):
            memory[part] = self._templates[shape]  # For the header and the padding.
            matrices += view_matrices(memory[part].data, shape, 1)
        return _Allocation(memory, build_table(matrices))
