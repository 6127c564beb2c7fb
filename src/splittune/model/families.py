"""Conversion between Transformers models and the canonical architecture and weights.

A family is data: how to read its configuration, and which Transformers tensors make up each canonical
tensor. `model.transformer` evaluates all of them.
"""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from splittune.common.errors import InvalidInputError
from splittune.job.architecture import ActivationKind, Architecture, NormKind
from splittune.model.transformer import Weights

ModelConfig = Any  # A transformers.PreTrainedConfig, whose attributes depend on the family.

_ACTIVATION_KINDS = {
    "gelu": ActivationKind.GELU,
    "gelu_fast": ActivationKind.GELU_TANH,
    "gelu_new": ActivationKind.GELU_TANH,
    "gelu_pytorch_tanh": ActivationKind.GELU_TANH,
    "relu": ActivationKind.RELU,
    "silu": ActivationKind.SILU,
}
# The other types scale the attention logits or make the frequencies depend on the sequence length.
_ROPE_TYPES = ("default", "linear", "llama3")
_OPT_POSITION_OFFSET = 2  # OPT stores position p in row p + 2.


class UnsupportedModelError(InvalidInputError):
    """The model's family or one of its configuration options has no canonical equivalent."""


@dataclass(frozen=True, kw_only=True)
class _Family:
    read_architecture: Callable[[ModelConfig], Architecture]
    # Canonical layer -> the Transformers layers whose rows it concatenates. `{}` is the block index.
    layer_names: Mapping[str, tuple[str, ...]]
    has_interleaved_heads: bool = False  # attention_input has rows [head, (query, key, value), feature].


def read_architecture(config: ModelConfig) -> Architecture:
    """Return the architecture that config describes. Raises UnsupportedModelError."""
    family = _get_family(config)
    if getattr(config, "quantization_config", None) is not None:
        raise UnsupportedModelError("a model with quantization_config is not supported; use the original")
    _check_option("is_causal", getattr(config, "is_causal", True), True)
    return family.read_architecture(config)


def convert_to_canonical(config: ModelConfig, state: Weights) -> dict[str, Tensor]:
    """Return the canonical float32 weights of a Transformers state dict. They may be views of it."""
    family, architecture = _get_family(config), read_architecture(config)
    weights = {}
    for name in architecture.get_weight_shapes():
        parts = [state[source_name].float() for source_name in _get_source_names(family, name)]
        tensor = parts[0] if len(parts) == 1 else torch.cat(parts)
        if name == "position_embedding.weight":
            tensor = tensor[_OPT_POSITION_OFFSET:]
        elif family.has_interleaved_heads and ".attention_input." in name:
            tensor = _transpose_row_groups(tensor, architecture.head_count, 3)
        weights[name] = tensor
    return weights


def convert_from_canonical(config: ModelConfig, weights: Weights) -> dict[str, Tensor]:
    """Return the Transformers state dict of canonical weights, for a config with an untied head."""
    state: dict[str, Tensor] = {}
    for name in read_architecture(config).get_weight_shapes():
        state |= convert_tensor_from_canonical(config, name, weights[name])
    return state


def convert_tensor_from_canonical(config: ModelConfig, name: str, tensor: Tensor) -> dict[str, Tensor]:
    """Return the Transformers tensors that hold the rows of one canonical tensor."""
    family, architecture = _get_family(config), read_architecture(config)
    query_size = architecture.head_count * architecture.head_size
    key_size = architecture.key_value_head_count * architecture.head_size
    source_names = _get_source_names(family, name)
    if name == "position_embedding.weight":
        parts = [functional.pad(tensor, (0, 0, _OPT_POSITION_OFFSET, 0))]
    elif ".attention_input." not in name:
        parts = list(tensor.chunk(len(source_names)))
    elif family.has_interleaved_heads:
        parts = [_transpose_row_groups(tensor, 3, architecture.head_count)]
    else:
        parts = list(torch.split(tensor, [query_size, key_size, key_size]))
    return dict(zip(source_names, parts, strict=True))


def list_transformers_4_options(config: ModelConfig) -> dict[str, Any]:
    """Return the options of config under their former names. Transformers 4 ignores `rope_parameters`."""
    if not (rope := getattr(config, "rope_parameters", None)):
        return {}
    options = {"rope_theta": rope["rope_theta"]}
    if rope["rope_type"] != "default":
        options["rope_scaling"] = rope
    if config.model_type == "gpt_neox":
        options |= {"rotary_emb_base": rope["rope_theta"], "rotary_pct": rope["partial_rotary_factor"]}
    return options


def _get_family(config: ModelConfig) -> _Family:
    _check_option("model_type", config.model_type, *_FAMILIES)
    return _FAMILIES[config.model_type]


def _get_source_names(family: _Family, name: str) -> list[str]:
    *_, layer_name, parameter_name = name.split(".")
    block_indexes = re.findall(r"\d+", name)
    return [f"{source.format(*block_indexes)}.{parameter_name}" for source in family.layer_names[layer_name]]


def _transpose_row_groups(tensor: Tensor, outer_count: int, inner_count: int) -> Tensor:
    """Reorder rows from [outer, inner, rest] to [inner, outer, rest]."""
    return tensor.reshape(outer_count, inner_count, -1).transpose(0, 1).reshape(tensor.shape)


def _check_option(name: str, value: object, *supported_values: object) -> None:
    if value not in supported_values:
        expected = " or ".join(map(repr, supported_values))
        raise UnsupportedModelError(f"a model with {name}={value!r} is not supported; it must be {expected}")


def _read_common_fields(config: ModelConfig, activation_option: str) -> dict[str, Any]:
    activation_name = getattr(config, activation_option)
    _check_option(activation_option, activation_name, *_ACTIVATION_KINDS)
    return {
        "vocabulary_size": config.vocab_size,
        "hidden_size": config.hidden_size,
        "layer_count": config.num_hidden_layers,
        "head_count": config.num_attention_heads,
        "max_position_count": min(config.max_position_embeddings, _read_window_size(config)),
        "activation_kind": _ACTIVATION_KINDS[activation_name],
    }


def _read_window_size(config: ModelConfig) -> int:
    """Return the longest note within which every token attends to all earlier ones."""
    has_window = config.model_type == "mistral" or "sliding_attention" in (
        getattr(config, "layer_types", None) or ()
    )
    return int((has_window and getattr(config, "sliding_window", None)) or config.max_position_embeddings)


def _read_rotary_frequencies(config: ModelConfig, embedding_class: Callable[..., Any]) -> tuple[float, ...]:
    _check_option("rope_type", config.rope_parameters["rope_type"], *_ROPE_TYPES)
    # No frequencies would mean learned positions. For rotary_pct=0, one pair rotates by the angle 0 instead.
    return tuple(embedding_class(config).inv_freq.tolist()) or (0.0,)


def _read_gpt_neox_architecture(config: ModelConfig) -> Architecture:
    from transformers.models.gpt_neox.modeling_gpt_neox import GPTNeoXRotaryEmbedding

    return Architecture(
        **_read_common_fields(config, "hidden_act"),
        key_value_head_count=config.num_attention_heads,
        head_size=config.hidden_size // config.num_attention_heads,
        mlp_size=config.intermediate_size,
        norm_epsilon=config.layer_norm_eps,
        has_attention_bias=config.attention_bias,
        has_parallel_residual=config.use_parallel_residual,
        rotary_frequencies=_read_rotary_frequencies(config, GPTNeoXRotaryEmbedding),
    )


def _read_opt_architecture(config: ModelConfig) -> Architecture:
    _check_option("do_layer_norm_before", config.do_layer_norm_before, True)
    _check_option("word_embed_proj_dim", config.word_embed_proj_dim, config.hidden_size)
    _check_option("layer_norm_elementwise_affine", config.layer_norm_elementwise_affine, True)
    _check_option("_remove_final_layer_norm", config._remove_final_layer_norm, False)
    return Architecture(
        **_read_common_fields(config, "activation_function"),
        key_value_head_count=config.num_attention_heads,
        head_size=config.hidden_size // config.num_attention_heads,
        mlp_size=config.ffn_dim,
        has_attention_bias=config.enable_bias,
        has_mlp_bias=config.enable_bias,
    )


def _read_llama_layout(config: ModelConfig, block_options: Mapping[str, Any]) -> Architecture:
    """Read Llama, or a family whose blocks differ from Llama's only by block_options."""
    # The Mistral and Qwen classes are generated from this one.
    from transformers.models.llama.modeling_llama import LlamaRotaryEmbedding

    return Architecture(
        **_read_common_fields(config, "hidden_act"),
        key_value_head_count=config.num_key_value_heads,
        head_size=getattr(config, "head_dim", config.hidden_size // config.num_attention_heads),
        mlp_size=config.intermediate_size,
        norm_kind=NormKind.RMS,
        norm_epsilon=config.rms_norm_eps,
        has_gated_mlp=True,
        rotary_frequencies=_read_rotary_frequencies(config, LlamaRotaryEmbedding),
        **block_options,
    )


def _define_llama_family(read_block_options: Callable[[ModelConfig], dict[str, bool]]) -> _Family:
    return _Family(
        read_architecture=lambda config: _read_llama_layout(
            config, {"has_mlp_bias": False} | read_block_options(config)
        ),
        layer_names={
            "embedding": ("model.embed_tokens",),
            "attention_norm": ("model.layers.{}.input_layernorm",),
            "attention_input": tuple(f"model.layers.{{}}.self_attn.{part}_proj" for part in "qkv"),
            "head_norm": ("model.layers.{}.self_attn.q_norm", "model.layers.{}.self_attn.k_norm"),
            "attention_output": ("model.layers.{}.self_attn.o_proj",),
            "mlp_norm": ("model.layers.{}.post_attention_layernorm",),
            "mlp_input": ("model.layers.{}.mlp.gate_proj", "model.layers.{}.mlp.up_proj"),
            "mlp_output": ("model.layers.{}.mlp.down_proj",),
            "final_norm": ("model.norm",),
            "head": ("lm_head",),
        },
    )


_FAMILIES = {
    "gpt_neox": _Family(
        read_architecture=_read_gpt_neox_architecture,
        has_interleaved_heads=True,
        layer_names={
            "embedding": ("gpt_neox.embed_in",),
            "attention_norm": ("gpt_neox.layers.{}.input_layernorm",),
            "attention_input": ("gpt_neox.layers.{}.attention.query_key_value",),
            "attention_output": ("gpt_neox.layers.{}.attention.dense",),
            "mlp_norm": ("gpt_neox.layers.{}.post_attention_layernorm",),
            "mlp_input": ("gpt_neox.layers.{}.mlp.dense_h_to_4h",),
            "mlp_output": ("gpt_neox.layers.{}.mlp.dense_4h_to_h",),
            "final_norm": ("gpt_neox.final_layer_norm",),
            "head": ("lm_head",),
        },
    ),
    "llama": _define_llama_family(
        lambda config: {"has_attention_bias": config.attention_bias, "has_mlp_bias": config.mlp_bias}
    ),
    "mistral": _define_llama_family(lambda _: {"has_attention_bias": False}),
    "qwen2": _define_llama_family(
        lambda _: {"has_attention_bias": True, "omits_attention_output_bias": True}
    ),
    "qwen3": _define_llama_family(
        lambda config: {"has_attention_bias": config.attention_bias, "has_head_norm": True}
    ),
    "opt": _Family(
        read_architecture=_read_opt_architecture,
        layer_names={
            "embedding": ("model.decoder.embed_tokens",),
            "position_embedding": ("model.decoder.embed_positions",),
            "attention_norm": ("model.decoder.layers.{}.self_attn_layer_norm",),
            "attention_input": tuple(f"model.decoder.layers.{{}}.self_attn.{part}_proj" for part in "qkv"),
            "attention_output": ("model.decoder.layers.{}.self_attn.out_proj",),
            "mlp_norm": ("model.decoder.layers.{}.final_layer_norm",),
            "mlp_input": ("model.decoder.layers.{}.fc1",),
            "mlp_output": ("model.decoder.layers.{}.fc2",),
            "final_norm": ("model.decoder.final_layer_norm",),
            "head": ("lm_head",),
        },
    ),
}
