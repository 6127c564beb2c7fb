"""The copy of a front that `front-int8.onnx` reads: int8 matrices, plus later updates as a low-rank term.

It is derived from a `Front` and never flows back, so only its accuracy matters (journal/0210). With the
perturbation as the last of `rank` directions, pass p of a linear layer NAME has the matrix

    (rotation @ codes * scales).T + row_factors[2:].T @ diag(coefficients[p]) @ column_factors

where rotation is block-diagonal. Besides `embedded` and `positions` (see `job.bundle`), the inputs are:

| Input                 | Shape                          | Value                                         |
|-----------------------|--------------------------------|-----------------------------------------------|
| `coefficients`        | [2, rank]                      | Those of the updates, then +epsilon; -epsilon |
| `vector_coefficients` | [2, 2]                         | [[1, epsilon], [1, -epsilon]]                 |
| `NAME.codes`          | int8 [input_size, output_size] |                                               |
| `NAME.scales`         | [output_size]                  |                                               |
| `NAME.row_factors`    | [2 + rank, output_size]        | The bias, its direction, then each u          |
| `NAME.column_factors` | [rank, input_size]             | Each v                                        |
| a norm's tensor name  | [2, hidden_size]               | The vector, then its direction                |

The output `activations` is [token_count, 2, hidden_size].
"""

import functools
import math
from typing import Any

import numpy as np
import numpy.typing as npt

from splittune.device.replay.directions import Float32Array, generate_signs
from splittune.device.replay.front import Front, Update
from splittune.device.replay.updates import limit_blas_threads
from splittune.job.bundle import BundleManifest
from splittune.protocol.activations import MIN_SCALE

COEFFICIENTS_INPUT_NAME = "coefficients"
VECTOR_COEFFICIENTS_INPUT_NAME = "vector_coefficients"
CODES_SUFFIX = ".codes"
SCALES_SUFFIX = ".scales"
ROW_FACTORS_SUFFIX = ".row_factors"
COLUMN_FACTORS_SUFFIX = ".column_factors"
MAX_WEIGHT_CODE = 127
# Each update in the low-rank term slows later steps, and quantizing again reads the front (journal/0211).
MIN_UPDATE_COUNT, MAX_UPDATE_COUNT = 32, 95


_MAX_ROTATION_SIZE = 64
_BIAS_ROW_COUNT = 2

GraphInputs = dict[str, npt.NDArray[Any]]


@functools.cache
def build_rotation(input_size: int) -> Float32Array:
    """Return the symmetric, orthogonal Hadamard matrix that spreads the outliers of each group of inputs."""
    size = math.gcd(input_size, _MAX_ROTATION_SIZE)
    indexes = np.arange(size)
    signs = (-1.0) ** np.bitwise_count(indexes[:, None] & indexes)
    return np.asarray(signs / math.sqrt(size), np.float32)


class QuantizedWeights:
    """A front's matrices in int8, and a copy of its vectors."""

    def __init__(self, front: Front, thread_count: int) -> None:
        self._thread_count = thread_count
        self.vectors: dict[str, Float32Array] = {}
        self.inputs: GraphInputs = {}
        tensors = front.manifest.tensors
        # One array gets huge pages.
        buffer = np.empty(sum(math.prod(tensor.shape) for tensor in tensors), np.int8)
        for tensor in tensors:
            if len(tensor.shape) == 1:
                self.vectors[tensor.name] = np.empty(tensor.shape, np.float32)
                continue
            layer_name = tensor.name.removesuffix(".weight")
            codes, buffer = np.split(buffer, [math.prod(tensor.shape)])
            self.inputs[layer_name + CODES_SUFFIX] = codes.reshape(tensor.shape[::-1])
            self.inputs[layer_name + SCALES_SUFFIX] = np.empty(tensor.shape[0], np.float32)
        self.quantize_front(front)

    def quantize_front(self, front: Front) -> None:
        """Overwrite every array with the current weights of front."""
        self.step_count = front.step_count
        with limit_blas_threads(self._thread_count):
            for name, rows, values in front.iterate_blocks():
                if values.ndim == 1:
                    self.vectors[name][rows] = values
                    continue
                layer_name = name.removesuffix(".weight")
                codes = self.inputs[layer_name + CODES_SUFFIX][:, rows]
                self.inputs[layer_name + SCALES_SUFFIX][rows] = _quantize_rows(values, codes)


class Int8Front:
    """weights, plus up to max_update_count later updates. Not thread-safe."""

    def __init__(self, manifest: BundleManifest, weights: QuantizedWeights, max_update_count: int) -> None:
        self._sign_count = manifest.sign_count
        self._coefficients = np.empty((2, max_update_count + 1), np.float32)
        self._norms: GraphInputs = {}
        # By input name: (array, the index of the first direction's row, its range in the sign stream).
        self._factors: dict[str, tuple[Float32Array, int, slice]] = {}
        # By tensor name: (value, direction, range in the sign stream).
        self._vectors: dict[str, tuple[Float32Array, Float32Array, slice]] = {}
        offset = 0
        for tensor in manifest.tensors:
            layer_name, size = tensor.name.rpartition(".")[0], tensor.shape[0]
            row_range, offset = slice(offset, offset + size), offset + sum(tensor.shape)
            if len(tensor.shape) == 2:
                rows = np.empty((_BIAS_ROW_COUNT + max_update_count + 1, size), np.float32)
                rows[:_BIAS_ROW_COUNT] = 0
                columns = np.empty((max_update_count + 1, tensor.shape[1]), np.float32)
                self._factors[layer_name + ROW_FACTORS_SUFFIX] = (rows, _BIAS_ROW_COUNT, row_range)
                self._factors[layer_name + COLUMN_FACTORS_SUFFIX] = (
                    columns,
                    0,
                    slice(row_range.stop, offset),
                )
                continue
            if factors := self._factors.get(layer_name + ROW_FACTORS_SUFFIX):  # A bias follows its matrix.
                rows = factors[0]
            else:
                rows = self._norms[tensor.name] = np.empty((2, size), np.float32)
            self._vectors[tensor.name] = (rows[0], rows[1], row_range)
        self.set_weights(weights, max_update_count)

    @property
    def step_count(self) -> int:
        return self.weights.step_count + self._update_count

    @property
    def free_update_count(self) -> int:
        return self._max_update_count - self._update_count

    def set_weights(self, weights: QuantizedWeights, max_update_count: int) -> None:
        """Start again from weights, in the same buffers. max_update_count is at most the constructor's."""
        self.weights, self._max_update_count, self._update_count = weights, max_update_count, 0
        self._direction_seed: int | None = None
        for name, (value, _, _) in self._vectors.items():
            value[:] = weights.vectors[name]

    def add_update(self, update: Update) -> None:
        self._store_direction(update.seed)
        coefficient = np.float32(update.coefficient)
        for value, direction, _ in self._vectors.values():
            value += coefficient * direction
        self._coefficients[:, self._update_count] = coefficient
        self._update_count, self._direction_seed = self._update_count + 1, None

    def build_inputs(self, seed: int, epsilon: float) -> GraphInputs:
        """Return the inputs that do not depend on the tokens. They are valid until the next method call."""
        self._store_direction(seed)
        self._coefficients[:, self._update_count] = epsilon, -epsilon
        rank = self._update_count + 1
        return {
            COEFFICIENTS_INPUT_NAME: self._coefficients[:, :rank].copy(),
            VECTOR_COEFFICIENTS_INPUT_NAME: np.array([[1, epsilon], [1, -epsilon]], np.float32),
            **{name: rows[: start + rank] for name, (rows, start, _) in self._factors.items()},
            **self._norms,
            **self.weights.inputs,
        }

    def _store_direction(self, seed: int) -> None:
        """Write the signs of seed after those of the updates. A step's update finds them in place."""
        if seed == self._direction_seed:
            return
        self._direction_seed = None
        signs = generate_signs(seed, self._sign_count)
        for rows, start, sign_range in self._factors.values():
            rows[start + self._update_count] = signs[sign_range]
        for _, direction, sign_range in self._vectors.values():
            direction[:] = signs[sign_range]
        self._direction_seed = seed


def _quantize_rows(rows: Float32Array, codes: npt.NDArray[np.int8]) -> Float32Array:
    """Write the rotated and transposed rows to codes, and return the scale of each row."""
    rotation = build_rotation(len(codes))
    groups = rows.reshape(len(rows), -1, len(rotation)).transpose(1, 2, 0)
    columns = (rotation @ groups).reshape(codes.shape)
    scales: Float32Array = np.maximum(columns.max(0), -columns.min(0)) / MAX_WEIGHT_CODE + MIN_SCALE
    columns *= 1 / scales
    codes[...] = np.rint(columns, out=columns)
    return scales
