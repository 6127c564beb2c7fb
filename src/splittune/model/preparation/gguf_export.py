"""Conversion of a job's weights into a GGUF file that llama.cpp loads."""

import math
import re
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import torch
from gguf import GGMLQuantizationType, GGUFWriter, LlamaFileType, RopeScalingType
from torch import Tensor

from splittune.common.staging import stage_directory
from splittune.job.architecture import ActivationKind, Architecture, NormKind
from splittune.job.settings import JobDirectory
from splittune.model.families import ModelConfig, UnsupportedModelError
from splittune.model.preparation.base_model import read_base_model
from splittune.model.preparation.export import (
    NamedArrays,
    build_export_config,
    build_export_tokenizer,
    build_generation_options,
    join_weights,
)
from splittune.model.preparation.export_dtype import round_tensor
from splittune.model.preparation.export_source import ExportSource, write_export_source
from splittune.model.preparation.gguf_vocabulary import add_vocabulary
from splittune.model.preparation.model_card import MODEL_CARD_NAME, build_gguf_card
from splittune.model.preparation.source_model import SourceTokenizer
from splittune.model.preparation.token_options import list_token_ids

GGUF_FILE_NAME = "model.gguf"

_ARCHITECTURE_NAMES = {
    "gpt_neox": "gptneox",
    "llama": "llama",
    "mistral": "llama",
    "qwen2": "qwen2",
    "qwen3": "qwen3",
}
_LAYER_NAMES = {
    "embedding": "token_embd",
    "attention_norm": "attn_norm",
    "attention_input": "attn_qkv",
    "attention_output": "attn_output",
    "mlp_norm": "ffn_norm",
    "mlp_input": "ffn_up",
    "mlp_output": "ffn_down",
    "final_norm": "output_norm",
    "head": "output",
}
_TYPES = {
    torch.float32: (GGMLQuantizationType.F32, LlamaFileType.ALL_F32),
    torch.float16: (GGMLQuantizationType.F16, LlamaFileType.MOSTLY_F16),
    torch.bfloat16: (GGMLQuantizationType.BF16, LlamaFileType.MOSTLY_BF16),
}


def check_gguf_export(job: JobDirectory) -> None:
    """Raise UnsupportedModelError if llama.cpp cannot compute the job's model or its tokenizer."""
    config = build_export_config(job)
    _build_writer(job, config, build_export_tokenizer(job, config))


def write_gguf(
    job: JobDirectory,
    back_weights: NamedArrays,
    output_directory: Path,
    front_weights: NamedArrays | None = None,
    source: ExportSource | None = None,
    dtype: torch.dtype = torch.float32,
) -> None:
    """Like `export.write_model`. dtype applies to the matrices, since llama.cpp needs float32 vectors."""
    settings, config = job.load_settings(), build_export_config(job)
    tokenizer = build_export_tokenizer(job, config)
    writer = _build_writer(job, config, tokenizer)
    writer.add_file_type(_TYPES[dtype][1])
    weights = join_weights(job, back_weights, front_weights)
    for name in list(weights):
        for gguf_name, part in _convert_tensor(writer.arch, settings.architecture, name, weights.pop(name)):
            _add_tensor(writer, gguf_name, round_tensor(name, part, dtype) if part.ndim == 2 else part)
    with stage_directory(output_directory, GGUF_FILE_NAME) as directory, closing(writer):
        writer.write_header_to_file(directory / GGUF_FILE_NAME)
        writer.write_kv_data_to_file()
        writer.write_tensors_to_file()
        card = build_gguf_card(job, config.model_type, tokenizer, dtype, GGUF_FILE_NAME)
        (directory / MODEL_CARD_NAME).write_text(card, encoding="utf-8")
        if source is not None:
            write_export_source(directory, source)


def _build_writer(job: JobDirectory, config: ModelConfig, tokenizer: SourceTokenizer) -> GGUFWriter:
    """Return a writer with the job's metadata and without its weights."""
    architecture = job.load_settings().architecture
    _check_architecture(config, architecture)
    writer = GGUFWriter(None, _ARCHITECTURE_NAMES[config.model_type])
    if base_model := read_base_model(job.huggingface_directory):
        writer.add_base_model_count(1)
        writer.add_base_model_name(0, base_model.name)
    writer.add_context_length(architecture.max_position_count)  # No attention window is shorter.
    writer.add_embedding_length(architecture.hidden_size)
    writer.add_block_count(architecture.layer_count)
    writer.add_feed_forward_length(architecture.mlp_size)
    writer.add_head_count(architecture.head_count)
    writer.add_head_count_kv(architecture.key_value_head_count)
    writer.add_key_length(architecture.head_size)
    writer.add_value_length(architecture.head_size)
    if architecture.norm_kind == NormKind.RMS:
        writer.add_layer_norm_rms_eps(architecture.norm_epsilon)
    else:
        writer.add_layer_norm_eps(architecture.norm_epsilon)
        writer.add_parallel_residual(architecture.has_parallel_residual)
    _add_rotation(writer, config, architecture.rotary_frequencies)
    stop_ids = list_token_ids(build_generation_options(job, config)["eos_token_id"])
    add_vocabulary(writer, tokenizer, architecture.vocabulary_size, stop_ids)
    return writer


def _check_architecture(config: ModelConfig, architecture: Architecture) -> None:
    family = config.model_type
    if family not in _ARCHITECTURE_NAMES:
        raise UnsupportedModelError(
            f"llama.cpp has no model_type={family!r}; GGUF needs one of {', '.join(_ARCHITECTURE_NAMES)}"
        )
    activation_kinds = (
        {ActivationKind.GELU, ActivationKind.GELU_TANH} if family == "gpt_neox" else {ActivationKind.SILU}
    )
    if architecture.activation_kind not in activation_kinds:
        raise _build_error(config, f"hidden_act={config.hidden_act!r}")
    if family == "qwen2" and architecture.head_count * architecture.head_size != architecture.hidden_size:
        raise _build_error(config, f"head_dim={architecture.head_size}")
    if family == "qwen3" and architecture.has_attention_bias:
        raise _build_error(config, "attention_bias=True")


def _add_rotation(writer: GGUFWriter, config: ModelConfig, frequencies: tuple[float, ...]) -> None:
    """llama.cpp divides base ** (-index / count) by one factor, or in a Llama by a factor for each index."""
    if frequencies == (0.0,):
        writer.add_rope_dimension_count(0)
        return
    base, count = config.rope_parameters["rope_theta"], len(frequencies)
    writer.add_rope_dimension_count(2 * count)
    writer.add_rope_freq_base(base)
    factors = [base ** (-index / count) / frequency for index, frequency in enumerate(frequencies)]
    if not math.isclose(min(factors), max(factors), rel_tol=1e-5):
        if writer.arch != "llama":
            raise _build_error(config, f"rope_parameters={config.rope_parameters}")
        _add_tensor(writer, "rope_freqs.weight", torch.tensor(factors))
    elif factors[0] != 1:
        writer.add_rope_scaling_type(RopeScalingType.LINEAR)
        writer.add_rope_scaling_factor(factors[0])


def _convert_tensor(
    architecture_name: str, architecture: Architecture, name: str, tensor: Tensor
) -> Iterator[tuple[str, Tensor]]:
    """Yield the GGUF tensors that hold the rows of one canonical tensor."""
    *_, layer, parameter = name.split(".")
    prefix = "".join(f"blk.{index}." for index in re.findall(r"\d+", name))
    if layer == "attention_input" and architecture_name != "gptneox":
        head_counts = [architecture.head_count, *[architecture.key_value_head_count] * 2]
        heads = torch.split(torch.unflatten(tensor, 0, (-1, architecture.head_size)), head_counts)
        parts = dict(zip(("attn_q", "attn_k", "attn_v"), heads, strict=True))
        if architecture_name == "llama":  # There, adjacent features rotate as a pair.
            for key in ("attn_q", "attn_k"):
                parts[key] = torch.unflatten(parts[key], 1, (2, -1)).transpose(1, 2).flatten(1, 2)
        parts = {key: part.flatten(0, 1) for key, part in parts.items()}
    elif layer == "mlp_input" and architecture.has_gated_mlp:
        parts = dict(zip(("ffn_gate", "ffn_up"), tensor.chunk(2), strict=True))
    elif layer == "head_norm":
        parts = dict(zip(("attn_q_norm", "attn_k_norm"), tensor.chunk(2), strict=True))
    else:
        parts = {_LAYER_NAMES[layer]: tensor}
    for key, part in parts.items():
        yield f"{prefix}{key}.{parameter}", part
    needs_zero_bias = architecture_name == "gptneox" and not architecture.has_attention_bias
    if needs_zero_bias and layer in ("attention_input", "attention_output"):
        yield f"{prefix}{_LAYER_NAMES[layer]}.bias", torch.zeros(len(tensor))


def _add_tensor(writer: GGUFWriter, name: str, tensor: Tensor) -> None:
    # NumPy has no bfloat16, so gguf gets the bytes.
    writer.add_tensor(name, tensor.contiguous().view(torch.uint8).numpy(), raw_dtype=_TYPES[tensor.dtype][0])


def _build_error(config: ModelConfig, option: str) -> UnsupportedModelError:
    return UnsupportedModelError(f"llama.cpp cannot compute model_type={config.model_type!r} with {option}")
