"""Evaluates `inference.definition` in PyTorch, for automatic differentiation and for export."""

from collections.abc import Callable, Mapping, Sequence
from functools import cached_property, partial

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from splittune.device.passes.packer import TokenIds
from splittune.inference.definition import run_back
from splittune.job.architecture import ActivationKind, Architecture, NormKind
from splittune.model.scoring import group_segments

_ATTENTION_TOKEN_COUNT = 128

Weights = Mapping[str, Tensor]

_ACTIVATIONS: dict[ActivationKind, Callable[[Tensor], Tensor]] = {
    ActivationKind.GELU: functional.gelu,
    ActivationKind.GELU_TANH: partial(functional.gelu, approximate="tanh"),
    ActivationKind.RELU: functional.relu,
    ActivationKind.SILU: functional.silu,
}


class TorchOperations:
    """Differentiable, exportable operations. All but the linear layers' GEMMs run in the inputs' dtype.

    Attention uses one dense mask, so its cost is quadratic in token_count (keep that to about 1,000), and
    a non-finite value in one note reaches the other notes.
    """

    def __init__(
        self,
        architecture: Architecture,
        weights: Weights,
        positions: Tensor,
        gemm_dtype: torch.dtype = torch.float32,
    ) -> None:
        self.architecture = architecture
        self.weights = weights
        self.positions = positions  # int64 [token_count]
        self.gemm_dtype = gemm_dtype

    def add_positions(self, embeddings: Tensor) -> Tensor:
        """Return the input of block 0, given each token's row of `embedding.weight`."""
        if not self.architecture.has_learned_positions:
            return embeddings
        return embeddings + functional.embedding(self.positions, self.weights["position_embedding.weight"])

    def embed_tokens(self, token_ids: Tensor) -> Tensor:
        """Return the input of block 0 for token_ids [token_count]."""
        return self.add_positions(functional.embedding(token_ids, self.weights["embedding.weight"]))

    def apply_linear(self, name: str, inputs: Tensor) -> Tensor:
        weight = self.weights[f"{name}.weight"].to(self.gemm_dtype)
        return self._add_bias(name, functional.linear(inputs.to(self.gemm_dtype), weight).to(inputs.dtype))

    def apply_norm(self, name: str, inputs: Tensor) -> Tensor:
        weight, epsilon = self.weights[f"{name}.weight"], self.architecture.norm_epsilon
        if self.architecture.norm_kind == NormKind.RMS:
            return self._divide_by_rms(inputs) * weight
        return functional.layer_norm(inputs, weight.shape, weight, self.weights[f"{name}.bias"], epsilon)

    def apply_head_norm(self, name: str, projections: Tensor) -> Tensor:
        head_count, group_count = self.architecture.head_count, self.architecture.key_value_head_count
        head_size = self.architecture.head_size
        heads = projections.reshape(-1, head_count + 2 * group_count, head_size)
        weights = self._get_vector(f"{name}.weight").reshape(-1, 2, head_size)
        query = self._divide_by_rms(heads[:, :head_count]) * weights[:, :1]
        key = self._divide_by_rms(heads[:, head_count:-group_count]) * weights[:, 1:]
        return torch.cat([query, key, heads[:, -group_count:]], 1).flatten(1)

    def apply_attention(self, projections: Tensor) -> Tensor:
        head_count, group_count = self.architecture.head_count, self.architecture.key_value_head_count
        heads = torch.unflatten(projections, 1, (head_count + 2 * group_count, self.architecture.head_size))
        heads = heads.transpose(0, 1).unsqueeze(0)  # [1, heads, token_count, head_size]
        query, key = self._rotate_heads(heads[:, :head_count]), heads[:, head_count:-group_count]
        key, value = self._rotate_heads(key), heads[:, -group_count:]
        if group_count != head_count:
            key = key.repeat_interleave(head_count // group_count, dim=1)
            value = value.repeat_interleave(head_count // group_count, dim=1)
        context = functional.scaled_dot_product_attention(query, key, value, self._attention_mask)
        return context.squeeze(0).transpose(0, 1).flatten(1)

    def apply_activation(self, inputs: Tensor) -> Tensor:
        activate = _ACTIVATIONS[self.architecture.activation_kind]
        if not self.architecture.has_gated_mlp:
            return activate(inputs)
        mlp_size = self.architecture.mlp_size
        return activate(inputs[:, :mlp_size]) * inputs[:, mlp_size:]

    def add_residual(self, hidden: Tensor, branch: Tensor) -> Tensor:
        return hidden + branch

    def _get_vector(self, name: str) -> Tensor:
        """Return a weight of shape [size]. A subclass may return [token_count, size]."""
        return self.weights[name]

    def _divide_by_rms(self, inputs: Tensor) -> Tensor:
        return inputs * torch.rsqrt(inputs.square().mean(-1, keepdim=True) + self.architecture.norm_epsilon)

    def _add_bias(self, name: str, outputs: Tensor) -> Tensor:
        bias = self.weights.get(f"{name}.bias")
        return outputs if bias is None else outputs + bias

    def _rotate_heads(self, heads: Tensor) -> Tensor:
        pair_count = len(self.architecture.rotary_frequencies)
        if pair_count == 0:
            return heads
        cosines, sines = self._rotation
        first, second = heads[..., :pair_count], heads[..., pair_count : 2 * pair_count]
        rotated = [first * cosines - second * sines, second * cosines + first * sines]
        return torch.cat([*rotated, heads[..., 2 * pair_count :]], -1)

    @cached_property
    def _rotation(self) -> tuple[Tensor, Tensor]:
        return compute_rotation(self.architecture, self.positions)

    @cached_property
    def _attention_mask(self) -> Tensor:
        token_indexes = torch.arange(self.positions.shape[0])
        distances = token_indexes[:, None] - token_indexes[None, :]  # [query, key]
        return (distances >= 0) & (distances <= self.positions[:, None])


def compute_rotation(architecture: Architecture, positions: Tensor) -> tuple[Tensor, Tensor]:
    """Return the rotary cosines and sines, each [token_count, len(rotary_frequencies)]."""
    angles = positions[:, None].float() * torch.tensor(architecture.rotary_frequencies, dtype=torch.float32)
    return angles.cos(), angles.sin()


def build_positions(note_lengths: Sequence[int] | Tensor) -> Tensor:
    """Return each token's index within its note, as int64 [sum(note_lengths)]."""
    lengths = torch.as_tensor(note_lengths, dtype=torch.int64)
    note_offsets = (lengths.cumsum(0) - lengths).repeat_interleave(lengths)
    return torch.arange(len(note_offsets)) - note_offsets


def run_model(operations: TorchOperations, token_ids: Tensor) -> Tensor:
    """Return the unsplit model's logits for token_ids [token_count]."""
    return run_back(operations, operations.embed_tokens(token_ids), cut_layer=0)


def predict_segments(
    architecture: Architecture,
    weights: Weights,
    segments: Sequence[TokenIds],
    gemm_dtype: torch.dtype = torch.float32,
) -> tuple[Tensor, Tensor]:
    """Return the unsplit model's logits and the labels, for results of `NoteTokenizer.encode_segments`."""
    inputs = torch.from_numpy(np.concatenate([segment[:-1] for segment in segments])).long()
    labels = torch.from_numpy(np.concatenate([segment[1:] for segment in segments])).long()
    return run_model(_GroupedOperations(architecture, weights, segments, gemm_dtype), inputs), labels


class _GroupedOperations(TorchOperations):
    """Attends within small groups of notes, so that the cost is linear in the number of notes."""

    def __init__(
        self,
        architecture: Architecture,
        weights: Weights,
        segments: Sequence[TokenIds],
        gemm_dtype: torch.dtype,
    ) -> None:
        self._groups = [
            TorchOperations(architecture, weights, build_positions([len(segment) - 1 for segment in group]))
            for group in group_segments(segments, _ATTENTION_TOKEN_COUNT)
        ]
        super().__init__(
            architecture, weights, torch.cat([group.positions for group in self._groups]), gemm_dtype
        )

    def apply_attention(self, projections: Tensor) -> Tensor:
        parts = torch.split(projections, [len(group.positions) for group in self._groups])
        return torch.cat(
            [group.apply_attention(part) for group, part in zip(self._groups, parts, strict=True)]
        )
