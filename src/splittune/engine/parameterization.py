"""The parts of an adapter job's back that no tile holds: the adapters' initial values, and frozen matrices.

The tiles, and so the log, snapshots, backups and checkpoints, hold only the trained weights (`job.adapters`).
A frozen matrix exists in memory only in its packed form.
"""

from collections import ChainMap

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.matrices import ThreadArena
from splittune.engine.kernels.products.dispatch import PACKING_WORKSPACE_BYTES
from splittune.engine.kernels.program import frozen_weights
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.engine.tiles import load_tensor, split_range
from splittune.engine.workers import WorkerPool
from splittune.job.adapter_whitening import WHITENING_SUFFIX
from splittune.job.adapters import DOWN_SUFFIX, UP_SUFFIX
from splittune.job.architecture import WeightShapes
from splittune.model.weight_arrays import WeightArrays, WeightSource

Array = npt.NDArray[np.float32]


def add_initial_factors(shapes: WeightShapes, weights: WeightSource) -> WeightSource:
    """Return weights with the factors among shapes that it lacks. They leave the model unchanged.

    An up factor is 0. `prepare` stores whitened down factors, and any other has random signs and rows of
    norm 1. The values are part of the stored format, since a log applies its updates to them.
    """
    rng, factors = np.random.RandomState(0), WeightArrays()  # Its stream is the same in every NumPy version.
    for name, shape in shapes.items():
        if name.endswith(DOWN_SUFFIX):
            magnitude = np.float32(np.float16(1 / np.sqrt(shape[1])))
            factors[name] = np.where(rng.randint(2, size=shape, dtype=np.uint8), magnitude, -magnitude)
        elif name.endswith(UP_SUFFIX):
            factors[name] = np.zeros(shape, np.float32)
    return ChainMap(weights, factors)  # type: ignore[arg-type]


def load_whitening_directions(
    shapes: WeightShapes, weights: WeightSource
) -> dict[str, npt.NDArray[np.float16]]:
    """Return the directions that weights has, by their down factor's name."""
    return {
        name: np.asarray(weights[name + WHITENING_SUFFIX], np.float16)
        for name in shapes
        if name + WHITENING_SUFFIX in weights
    }


class FrozenMatrices:
    """The matrices that have adapters. A job that trains every weight has none."""

    def __init__(self, packed_weights: PackedWeights) -> None:
        self._packed_weights = packed_weights
        self._workspace = ThreadArena()

    def pack_matrices(self, weights: WeightSource, workers: WorkerPool) -> WeightArrays:
        """Pack each matrix with the current calibration, and return its columns' norms as one row."""
        shapes = self._packed_weights.frozen_shapes

        def pack_matrix(name: str) -> Array:
            matrix = np.ascontiguousarray(load_tensor(weights, name, shapes[name]), np.float32)
            blocks = [
                (matrix[rows, columns], self._packed_weights.locate_block(name, rows, columns))
                for rows in split_range(matrix.shape[0])
                for columns in split_range(matrix.shape[1])
            ]
            frozen_weights.pack_blocks(
                frozen_weights.build_block_table(blocks),
                self._workspace.reserve_bytes(PACKING_WORKSPACE_BYTES),
            )
            self._packed_weights.calibration.record_spacings(name, matrix)
            norms: Array = np.sqrt(np.einsum("ij,ij->j", matrix, matrix))
            return norms[None]

        names = list(reversed(shapes))  # The head takes longest.
        return dict(zip(names, workers.run_tasks(pack_matrix, names), strict=True))
