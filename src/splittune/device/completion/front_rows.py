"""Runs the front on a tree of tokens, and keeps each token's keys and values.

The ONNX graph cannot: it computes two passes over every token of every candidate's whole prompt.
"""

import math
import secrets
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from splittune.common.errors import SplittuneError
from splittune.device.replay.front import Front
from splittune.device.replay.updates import limit_blas_threads
from splittune.device.runtime import FrontRuntime
from splittune.inference.definition import run_blocks
from splittune.inference.numpy_operations import Array, NumpyOperations, compute_softmax
from splittune.job.architecture import Architecture
from splittune.protocol.completions import FrontDescription

TokenPath = tuple[int, ...]  # The tokens from the start of the text to a row.

_FRONT_ID_SIZE_BYTES = 16
_MAX_SEPARATE_ROW_COUNT, _BLOCK_ROW_COUNT = 8, 32  # See journal/1803.


class _Row(NamedTuple):
    activations: bytes  # float16
    keys_and_values: Array  # [cut_layer, 2, key_value_head_count, head_size]


class _TreeOperations(NumpyOperations):
    """Operations on the last rows of a tree. They fill those rows of stored."""

    def __init__(
        self, architecture: Architecture, front: Front, paths: Sequence[TokenPath], start: int, stored: Array
    ) -> None:
        super().__init__(architecture, front.weights, [1])
        self.positions = np.array([len(path) - 1 for path in paths[start:]])
        self._start = start
        self._blocks = iter(stored.transpose(1, 2, 3, 0, 4))  # Each is [2, heads, row_count, head_size].
        indexes, is_visible = (
            {path: index for index, path in enumerate(paths)},
            np.eye(len(paths), dtype=bool),
        )
        for index, path in enumerate(paths[1:], 1):
            is_visible[index] |= is_visible[indexes[path[:-1]]]
        self._mask = np.where(is_visible[start:], np.float32(0), np.float32(-np.inf))

    def apply_linear(self, name: str, inputs: Array) -> Array:
        """A matrix product first repacks the weights. Few rows are faster one by one, on cached blocks."""
        if len(inputs) > _MAX_SEPARATE_ROW_COUNT:
            return super().apply_linear(name, inputs)
        weight = self._get_weight(f"{name}.weight")
        blocks = weight.reshape(-1, 1, math.gcd(len(weight), _BLOCK_ROW_COUNT), weight.shape[1])
        return self._add_bias(name, (blocks @ inputs[:, :, None]).swapaxes(0, 1).reshape(len(inputs), -1))

    def apply_attention(self, projections: Array) -> Array:
        query, key, value = self.split_heads(projections)
        keys, values = next(self._blocks)[:, :, None]
        keys[:, :, self._start :], values[:, :, self._start :] = key, value
        context: Array = compute_softmax(query @ keys.mT + self._mask) @ values
        return context.transpose(2, 0, 1, 3).reshape(len(projections), -1)


class FrontRows:
    """The rows of the latest tree, for as long as the front is unchanged. Not thread-safe."""

    def __init__(self, runtime: FrontRuntime, description: FrontDescription) -> None:
        try:
            self._architecture = architecture = msgspec.convert(description.architecture, Architecture)
        except msgspec.ValidationError as error:
            raise SplittuneError(f"the pool's model needs a later release on this device: {error}") from error
        self.front_id = b""
        self._runtime = runtime
        self._cut_layer = description.cut_layer
        self._position_embedding = np.frombuffer(description.position_embedding, "<f4")
        self._position_embedding = self._position_embedding.reshape(-1, architecture.hidden_size)
        self._front: tuple[Front, int] | None = None  # With its step_count.
        self._rows: dict[TokenPath, _Row] = {}

    def set_tree(self, front: Front, paths: Sequence[TokenPath]) -> list[TokenPath]:
        """Compute the missing rows, drop the others, and return paths with the missing ones last.

        Each path follows its parent. Another thread may apply steps to front.
        """
        with front.lock:
            if self._front != (front, front.step_count):
                self._front, self._rows = (front, front.step_count), {}
                self.front_id = secrets.token_bytes(_FRONT_ID_SIZE_BYTES)
            self._rows = {path: self._rows[path] for path in paths if path in self._rows}
            paths = [*self._rows, *(path for path in paths if path not in self._rows)]
            if len(self._rows) < len(paths):
                with limit_blas_threads(self._runtime.thread_count), np.errstate(all="ignore"):
                    self._compute_rows(front, paths)  # The pool rejects infinite values and names the cause.
        return paths

    def get_activations(self, paths: Sequence[TokenPath]) -> bytes:
        return b"".join(self._rows[path].activations for path in paths)

    def _compute_rows(self, front: Front, paths: list[TokenPath]) -> None:
        architecture, start = self._architecture, len(self._rows)
        shape = len(paths), self._cut_layer, 2, architecture.key_value_head_count, architecture.head_size
        stored = np.empty(shape, np.float32)
        for index, row in enumerate(self._rows.values()):
            stored[index] = row.keys_and_values
        operations = _TreeOperations(architecture, front, paths, start, stored)
        hidden: Array = self._runtime.embedding.read_rows([path[-1] for path in paths[start:]])
        if architecture.has_learned_positions:
            hidden = hidden + self._position_embedding[operations.positions]
        activations = run_blocks(operations, hidden, range(self._cut_layer)).astype("<f2")
        for path, values, keys_and_values in zip(paths[start:], activations, stored[start:], strict=True):
            self._rows[path] = _Row(values.tobytes(), keys_and_values.copy())
