"""Evaluates `inference.definition` in NumPy, for inference in processes that have no PyTorch."""

import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt
from threadpoolctl import threadpool_limits  # type: ignore[import-untyped]

from splittune.job.adapters import get_factor_names
from splittune.job.architecture import ActivationKind, Architecture, NormKind
from splittune.job.bundle import decode_embedding

Array = npt.NDArray[np.floating[Any]]

# Abramowitz and Stegun, formula 7.1.26, whose absolute error in erf is at most 1.5e-7. NumPy has no erf.
_ERF_SCALE = 0.3275911
_ERF_COEFFICIENTS = (1.061405429, -1.453152027, 1.421413741, -0.284496736, 0.254829592)
_ACTIVATION_ROW_COUNT = 16  # The temporaries of this many rows fit the L2 cache.


def limit_blas_threads(thread_count: int) -> None:
    """Set the threads of NumPy's matrix products, for the whole process. By default they use every core."""
    threadpool_limits(thread_count, user_api="blas")


def _apply_gelu(inputs: Array) -> Array:
    magnitudes = np.abs(inputs)
    fractions = 1 / (1 + _ERF_SCALE / math.sqrt(2) * magnitudes)
    tails: Array = np.zeros_like(inputs)
    for coefficient in _ERF_COEFFICIENTS:
        tails += coefficient / 2
        tails *= fractions
    result: Array = np.maximum(inputs, 0) - magnitudes * tails * np.exp(-0.5 * inputs * inputs)
    return result


_ACTIVATIONS: dict[ActivationKind, Callable[[Array], Array]] = {
    ActivationKind.GELU: _apply_gelu,
    ActivationKind.GELU_TANH: lambda inputs: (
        0.5 * inputs * (1 + np.tanh(math.sqrt(2 / math.pi) * inputs * (1 + 0.044715 * inputs * inputs)))
    ),
    ActivationKind.RELU: lambda inputs: np.maximum(inputs, 0),
    ActivationKind.SILU: lambda inputs: 0.5 * inputs * (1 + np.tanh(0.5 * inputs)),
}


class NumpyOperations:
    """Operations on notes of note_lengths tokens, in the dtype of their inputs. weights may have adapters."""

    def __init__(
        self, architecture: Architecture, weights: Mapping[str, npt.ArrayLike], note_lengths: Sequence[int]
    ) -> None:
        self.architecture = architecture
        self.positions = np.concatenate([np.arange(length) for length in note_lengths])
        self._weights = weights
        self._note_starts = list(itertools.accumulate(note_lengths, initial=0))

    def embed_tokens(self, token_ids: npt.ArrayLike) -> Array:
        """Return the input of block 0 for token_ids [token_count]."""
        embeddings: Array = self._get_weight("embedding.weight")[np.asarray(token_ids)]
        if embeddings.itemsize == 2:  # See `open_base_arrays`.
            embeddings = decode_embedding(embeddings)
        if self.architecture.has_learned_positions:
            embeddings += self._get_weight("position_embedding.weight")[self.positions]
        return embeddings

    def apply_linear(self, name: str, inputs: Array) -> Array:
        outputs = inputs @ self._get_weight(f"{name}.weight").T
        down_name, up_name = get_factor_names(name)
        if down_name in self._weights:
            outputs += inputs @ self._get_weight(down_name).T @ self._get_weight(up_name)
        return self._add_bias(name, outputs)

    def apply_norm(self, name: str, inputs: Array) -> Array:
        if self.architecture.norm_kind == NormKind.LAYER:
            inputs = inputs - inputs.mean(1, keepdims=True)
        return self._add_bias(name, self._divide_by_rms(inputs) * self._get_weight(f"{name}.weight"))

    def apply_head_norm(self, name: str, projections: Array) -> Array:
        head_count, group_count = self.architecture.head_count, self.architecture.key_value_head_count
        heads = projections.reshape(len(projections), -1, self.architecture.head_size).copy()
        weights = self._get_weight(f"{name}.weight").reshape(2, -1).repeat([head_count, group_count], 0)
        heads[:, :-group_count] = self._divide_by_rms(heads[:, :-group_count]) * weights
        return heads.reshape(projections.shape)

    def split_heads(self, projections: Array) -> tuple[Array, Array, Array]:
        """Return the rotated and scaled queries, the rotated keys, and the values.

        Each is [key_value_head_count, heads that share a key, token_count, head_size].
        """
        head_count, group_count = self.architecture.head_count, self.architecture.key_value_head_count
        head_size, pair_count = self.architecture.head_size, len(self.architecture.rotary_frequencies)
        heads = projections.reshape(len(projections), -1, head_size).transpose(1, 0, 2).copy()
        cosines, sines = compute_rotation(self.architecture, self.positions)
        first, second = (heads[:-group_count, :, start : start + pair_count] for start in (0, pair_count))
        first[:], second[:] = first * cosines - second * sines, second * cosines + first * sines
        query = heads[:head_count].reshape(group_count, -1, len(projections), head_size) / math.sqrt(
            head_size
        )
        return query, heads[head_count:-group_count, None], heads[-group_count:, None]

    def apply_attention(self, projections: Array) -> Array:
        query, key, value = self.split_heads(projections)
        context = np.empty_like(query)
        for start, stop in itertools.pairwise(self._note_starts):
            scores = query[:, :, start:stop] @ key[:, :, start:stop].mT
            scores[:, :, ~np.tri(stop - start, dtype=bool)] = -np.inf
            context[:, :, start:stop] = compute_softmax(scores) @ value[:, :, start:stop]
        return context.transpose(2, 0, 1, 3).reshape(len(projections), -1)

    def apply_activation(self, inputs: Array) -> Array:
        activate, mlp_size = _ACTIVATIONS[self.architecture.activation_kind], self.architecture.mlp_size
        starts = range(0, len(inputs), _ACTIVATION_ROW_COUNT)
        outputs = np.concatenate([activate(inputs[row : row + starts.step, :mlp_size]) for row in starts])
        return outputs * inputs[:, mlp_size:] if self.architecture.has_gated_mlp else outputs

    def add_residual(self, hidden: Array, branch: Array) -> Array:
        return hidden + branch

    def _divide_by_rms(self, inputs: Array) -> Array:
        rms: Array = np.sqrt(np.square(inputs).mean(-1, keepdims=True) + self.architecture.norm_epsilon)
        return inputs / rms

    def _get_weight(self, name: str) -> Array:
        return np.asarray(self._weights[name])

    def _add_bias(self, name: str, outputs: Array) -> Array:
        if f"{name}.bias" in self._weights:
            outputs += self._get_weight(f"{name}.bias")
        return outputs


def compute_softmax(scores: Array) -> Array:
    """Return the probabilities along the last axis."""
    exponentials: Array = np.exp(scores - scores.max(-1, keepdims=True))
    exponentials /= exponentials.sum(-1, keepdims=True)
    return exponentials


def compute_rotation(architecture: Architecture, positions: npt.NDArray[np.int64]) -> tuple[Array, Array]:
    """Return the float32 rotary cosines and sines, each [token_count, len(rotary_frequencies)]."""
    angles = positions[:, None].astype(np.float32) * np.array(architecture.rotary_frequencies, np.float32)
    return np.cos(angles, dtype=np.float64).astype(np.float32), np.sin(angles, dtype=np.float64).astype(
        np.float32
    )
