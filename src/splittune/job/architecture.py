"""The hyperparameters of a pre-norm decoder-only transformer, and its canonical weight names.

| Name (plus `.weight` or `.bias`) | Shape of the weight                                              |
|----------------------------------|------------------------------------------------------------------|
| `embedding`                      | [vocabulary_size, hidden_size]                                   |
| `position_embedding`             | [max_position_count, hidden_size]; row 0 is position 0           |
| `blocks.N.attention_norm`        | [hidden_size]                                                    |
| `blocks.N.attention_input`       | [all query heads, then key heads, then value heads; hidden_size] |
| `blocks.N.head_norm`             | [2 * head_size]: for every query head, then for every key head   |
| `blocks.N.attention_output`      | [hidden_size, head_count * head_size]                            |
| `blocks.N.mlp_norm`              | [hidden_size]                                                    |
| `blocks.N.mlp_input`             | [mlp_size, hidden_size]; if gated, gate rows and then up rows    |
| `blocks.N.mlp_output`            | [hidden_size, mlp_size]                                          |
| `final_norm`                     | [hidden_size]                                                    |
| `head`                           | [vocabulary_size, hidden_size]; no bias, never tied              |
"""

import math
from enum import StrEnum

import msgspec

from splittune.common.errors import InvalidInputError

WeightShapes = dict[str, tuple[int, ...]]


class NormKind(StrEnum):
    LAYER = "layer"
    RMS = "rms"  # Has no bias.


class ActivationKind(StrEnum):
    GELU = "gelu"
    GELU_TANH = "gelu_tanh"
    RELU = "relu"
    SILU = "silu"


class Architecture(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Describes a model of any family in `model.families`."""

    vocabulary_size: int
    hidden_size: int
    layer_count: int
    head_count: int
    key_value_head_count: int
    head_size: int
    mlp_size: int
    max_position_count: int
    norm_kind: NormKind = NormKind.LAYER
    norm_epsilon: float = 1e-5
    activation_kind: ActivationKind = ActivationKind.GELU
    has_gated_mlp: bool = False
    has_attention_bias: bool = True
    omits_attention_output_bias: bool = False  # Limits has_attention_bias to queries, keys and values.
    has_head_norm: bool = False  # An RMS norm of each query head and key head precedes the rotation.
    has_mlp_bias: bool = True
    has_parallel_residual: bool = False
    # Radians per position. With n frequencies, features i and n + i of each query and key head rotate as
    # a pair, and features from 2n on do not rotate. A model with none has learned positions.
    rotary_frequencies: tuple[float, ...] = ()

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if name.endswith(("_size", "_count", "_epsilon")) and not value > 0:
                raise InvalidInputError(f"{name}={value} must be positive")
        if self.head_count % self.key_value_head_count:
            raise InvalidInputError(
                f"head_count={self.head_count} must be a multiple of "
                f"key_value_head_count={self.key_value_head_count}"
            )
        if 2 * len(self.rotary_frequencies) > self.head_size:
            raise InvalidInputError(
                f"rotary_frequencies has {len(self.rotary_frequencies)} values, "
                f"more than half of head_size={self.head_size}"
            )

    @property
    def has_learned_positions(self) -> bool:
        return not self.rotary_frequencies

    def get_embedding_shapes(self) -> WeightShapes:
        """Return the shapes of the frozen weights that precede block 0."""
        shapes: WeightShapes = {"embedding.weight": (self.vocabulary_size, self.hidden_size)}
        if self.has_learned_positions:
            shapes["position_embedding.weight"] = (self.max_position_count, self.hidden_size)
        return shapes

    def get_block_shapes(self, layer_indexes: range) -> WeightShapes:
        """Return the shapes of the blocks' weights, in the order in which a forward pass uses them."""
        hidden_size = self.hidden_size
        projection_size = (self.head_count + 2 * self.key_value_head_count) * self.head_size
        context_size = self.head_count * self.head_size
        expanded_size = self.mlp_size * (2 if self.has_gated_mlp else 1)
        has_output_bias = self.has_attention_bias and not self.omits_attention_output_bias
        block_shapes = (
            self._get_norm_shapes("attention_norm")
            | _get_layer_shapes("attention_input", (projection_size, hidden_size), self.has_attention_bias)
            | ({"head_norm.weight": (2 * self.head_size,)} if self.has_head_norm else {})
            | _get_layer_shapes("attention_output", (hidden_size, context_size), has_output_bias)
            | self._get_norm_shapes("mlp_norm")
            | _get_layer_shapes("mlp_input", (expanded_size, hidden_size), self.has_mlp_bias)
            | _get_layer_shapes("mlp_output", (hidden_size, self.mlp_size), self.has_mlp_bias)
        )
        return {
            f"blocks.{layer_index}.{name}": shape
            for layer_index in layer_indexes
            for name, shape in block_shapes.items()
        }

    def get_back_shapes(self, cut_layer: int) -> WeightShapes:
        """Return the shapes of the servers' weights, in the order in which a forward pass uses them."""
        return (
            self.get_block_shapes(range(cut_layer, self.layer_count))
            | self._get_norm_shapes("final_norm")
            | {"head.weight": (self.vocabulary_size, self.hidden_size)}
        )

    def get_weight_shapes(self) -> WeightShapes:
        """Return the shapes of all weights of the unsplit model."""
        return self.get_embedding_shapes() | self.get_back_shapes(0)

    def _get_norm_shapes(self, name: str) -> WeightShapes:
        return _get_layer_shapes(name, (self.hidden_size,), self.norm_kind == NormKind.LAYER)


def count_parameters(shapes: WeightShapes) -> int:
    return sum(map(math.prod, shapes.values()))


def _get_layer_shapes(name: str, weight_shape: tuple[int, ...], has_bias: bool) -> WeightShapes:
    return {f"{name}.weight": weight_shape} | ({f"{name}.bias": weight_shape[:1]} if has_bias else {})
