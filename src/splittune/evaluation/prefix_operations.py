"""Evaluates the model on a batch of notes with one row for each distinct prefix.

Attention is causal, so notes that start alike have equal activations up to their first difference. Computing
those once changes neither the loss nor its gradient.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from splittune.device.passes.packer import TokenIds
from splittune.job.architecture import Architecture
from splittune.model.transformer import TorchOperations, Weights

_GROUP_ROW_COUNT = 64  # Attention's cost grows with it. A group shares no prefix with another.
_ROW_COUNT_MULTIPLE = 32  # oneDNN compiles and caches kernels for each new shape.


@dataclass
class _PrefixTree:
    """Rows in depth-first order, so the descendants of row i are those in (i, subtree_stops[i])."""

    token_ids: list[int] = field(default_factory=list)
    positions: list[int] = field(default_factory=list)
    subtree_stops: list[int] = field(default_factory=list)
    _path: list[int] = field(default_factory=list)

    def add_note(self, token_ids: list[int]) -> list[int]:
        """Return the row of each token. Shares a prefix with the preceding note only."""
        path: list[int] = []
        for row, token_id in zip(self._path, token_ids, strict=False):
            if self.token_ids[row] != token_id:
                break
            path.append(row)
        for position in range(len(path), len(token_ids)):
            path.append(len(self.token_ids))
            self.token_ids.append(token_ids[position])
            self.positions.append(position)
            self.subtree_stops.append(0)
        for row in path:
            self.subtree_stops[row] = max(self.subtree_stops[row], path[-1] + 1)
        self._path = path
        return path

    def build_mask(self) -> Tensor:
        """Return [query, key], true where the key is the query or its ancestor."""
        rows = torch.arange(len(self.token_ids))
        return (rows[None] <= rows[:, None]) & (rows[:, None] < torch.tensor(self.subtree_stops))


class PrefixOperations(TorchOperations):
    """Run it on `token_ids`; `row_indexes` then has the row of each token of notes.

    Sort the notes to share the most rows.
    """

    def __init__(
        self, architecture: Architecture, weights: Weights, notes: Sequence[TokenIds], gemm_dtype: torch.dtype
    ) -> None:
        trees, row_indexes, row_offset = [_PrefixTree()], [], 0
        for note in notes:
            if len(trees[-1].token_ids) >= _GROUP_ROW_COUNT:
                row_offset += len(trees[-1].token_ids)
                trees.append(_PrefixTree())
            row_indexes += [row_offset + row for row in trees[-1].add_note(note.tolist())]
        if padding_count := -(row_offset + len(trees[-1].token_ids)) % _ROW_COUNT_MULTIPLE:
            trees.append(_PrefixTree())
            trees[-1].add_note([0] * padding_count)
        positions = torch.tensor([position for tree in trees for position in tree.positions])
        super().__init__(architecture, weights, positions, gemm_dtype)
        self.token_ids = torch.tensor([token_id for tree in trees for token_id in tree.token_ids])
        self.row_indexes = torch.tensor(row_indexes)
        self._masks = [tree.build_mask() for tree in trees]
        _, first_rows, inverse = np.unique(self.token_ids.numpy(), return_index=True, return_inverse=True)
        first_rows = np.pad(first_rows, (0, -len(first_rows) % _ROW_COUNT_MULTIPLE))
        self._token_first_rows, self._token_indexes = torch.from_numpy(first_rows), torch.from_numpy(inverse)

    def apply_linear(self, name: str, inputs: Tensor) -> Tensor:
        if not self._depends_on_token_only(name):
            return self._multiply_rows(name, inputs)
        outputs = self._multiply_rows(name, inputs.index_select(0, self._token_first_rows))
        return outputs.float().index_select(0, self._token_indexes)  # Its gradient is summed in float32.

    def _depends_on_token_only(self, name: str) -> bool:
        is_parallel_mlp = self.architecture.has_parallel_residual and name.startswith("blocks.0.mlp_")
        precedes_attention = is_parallel_mlp or name == "blocks.0.attention_input"
        return precedes_attention and not self.architecture.has_learned_positions

    def _multiply_rows(self, name: str, inputs: Tensor) -> Tensor:
        """The MLP and the residual branches stay in gemm_dtype; attention and the logits need float32."""
        if name == "head" or name.endswith("attention_input"):
            return super().apply_linear(name, inputs)
        weight, bias = self.weights[f"{name}.weight"], self.weights.get(f"{name}.bias")
        dtype = self.gemm_dtype
        return functional.linear(inputs.to(dtype), weight.to(dtype), None if bias is None else bias.to(dtype))

    def apply_attention(self, projections: Tensor) -> Tensor:
        architecture, row_counts = self.architecture, [len(mask) for mask in self._masks]
        head_counts = [architecture.head_count, *[architecture.key_value_head_count] * 2]
        heads = torch.unflatten(projections, 1, (-1, architecture.head_size))
        query, key, value = (part.transpose(0, 1)[None] for part in torch.split(heads, head_counts, 1))
        queries, keys, values = (
            torch.split(part, row_counts, 2)
            for part in (self._rotate_heads(query), self._rotate_heads(key), value)
        )
        contexts = [
            functional.scaled_dot_product_attention(*inputs, enable_gqa=True)[0].transpose(0, 1)
            for inputs in zip(queries, keys, values, self._masks, strict=True)
        ]
        return torch.cat(contexts).flatten(1)
