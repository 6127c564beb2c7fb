"""Conversion of a job's weights into a directory that Transformers loads."""

import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import torch
import transformers
from huggingface_hub.errors import StrictDataclassError
from torch import Tensor
from transformers.utils import GENERATION_CONFIG_NAME

from splittune.common.errors import InvalidInputError
from splittune.common.staging import stage_directory
from splittune.job.architecture import WeightShapes
from splittune.job.settings import JobDirectory
from splittune.model.families import (
    ModelConfig,
    convert_from_canonical,
    list_transformers_4_options,
)
from splittune.model.job_weights import load_front_weights
from splittune.model.preparation.adapter_export import merge_adapters
from splittune.model.preparation.base_model import read_base_model, write_base_model
from splittune.model.preparation.export_dtype import round_tensor
from splittune.model.preparation.export_source import ExportSource, write_export_source
from splittune.model.preparation.model_card import MODEL_CARD_NAME, build_transformers_card
from splittune.model.preparation.source_model import (
    SourceTokenizer,
    get_token_text,
    load_config,
    load_generation_options,
    load_tokenizer,
    update_json_file,
)
from splittune.model.preparation.start_token import set_start_token
from splittune.model.preparation.token_options import Options, list_token_ids

NamedArrays = Mapping[str, Tensor] | Mapping[str, npt.NDArray[np.float32]]


def write_model(
    job: JobDirectory,
    back_weights: NamedArrays,
    output_directory: Path,
    front_weights: NamedArrays | None = None,
    source: ExportSource | None = None,
    dtype: torch.dtype = torch.float32,
) -> None:
    """Write the unsplit model, its tokenizer and a model card, replacing files of the same names.

    back_weights holds the trained weights, whose adapters are merged. front_weights holds the blocks of one
    device's front; None selects the base front.
    """
    weights = join_weights(job, back_weights, front_weights)
    for name, tensor in weights.items():
        weights[name] = round_tensor(name, tensor, dtype)
    model = _build_empty_model(job)
    model.load_state_dict(convert_from_canonical(model.config, weights), assign=True)
    transformers.logging.disable_progress_bar()
    with stage_directory(output_directory, transformers.CONFIG_NAME) as staging_directory:
        model.save_pretrained(staging_directory)
        _write_description(job, model.config, staging_directory, dtype)
        if source is not None:
            write_export_source(staging_directory, source)


def join_weights(
    job: JobDirectory, back_weights: NamedArrays, front_weights: NamedArrays | None
) -> dict[str, Tensor]:
    """Return the canonical weights of the unsplit model."""
    settings = job.load_settings()
    weights = load_front_weights(job) | merge_adapters(job, convert_trained_weights(job, back_weights))
    if front_weights is not None:
        front_shapes = settings.architecture.get_block_shapes(range(settings.cut_layer))
        weights |= _convert_arrays("front_weights", front_weights, front_shapes)
    return weights


def convert_trained_weights(job: JobDirectory, back_weights: NamedArrays) -> dict[str, Tensor]:
    """Raises InvalidInputError unless back_weights has exactly the tensors that job trains."""
    return _convert_arrays("back_weights", back_weights, job.load_settings().get_trained_shapes())


def check_export(job: JobDirectory) -> None:
    """Write all of an export except its weights, and raise InvalidInputError if Transformers refuses that."""
    with tempfile.TemporaryDirectory(dir=job.path) as directory:
        try:
            model = _build_empty_model(job)
            model.config.save_pretrained(directory)
            model.generation_config.save_pretrained(directory)
            _write_description(job, model.config, Path(directory), torch.float32)
        except (ValueError, TypeError, StrictDataclassError) as error:
            reason = " ".join(str(error).split())
            raise InvalidInputError(f"Transformers could not export the trained model: {reason}") from error


def build_export_config(job: JobDirectory) -> ModelConfig:
    """Return the configuration of a model that stops at the end of a note, and at its own stop tokens."""
    start_id, end_id = job.load_settings().build_manifest().delimiters
    config = load_config(str(job.huggingface_directory))
    config.bos_token_id, config.eos_token_id = start_id, _merge_stop_ids(config.eos_token_id, end_id)
    if hasattr(config, "is_causal"):  # Training is causal, also in a job that 0.1.0 prepared with false.
        config.is_causal = True
    return config


def build_generation_options(job: JobDirectory, config: ModelConfig) -> Options:
    options = load_generation_options(str(job.huggingface_directory))
    options["bos_token_id"] = config.bos_token_id
    options["eos_token_id"] = _merge_stop_ids(options.get("eos_token_id"), config.eos_token_id)
    return options


def _build_empty_model(job: JobDirectory) -> Any:
    config = build_export_config(job)
    with torch.device("meta"):  # Only eager attention is valid with every option, such as output_attentions.
        return transformers.AutoModelForCausalLM.from_config(config, attn_implementation="eager")


def _merge_stop_ids(*values: int | list[int] | None) -> int | list[int]:
    stop_ids = list_token_ids(*values)
    return stop_ids if len(stop_ids) > 1 else stop_ids[0]


def _write_description(job: JobDirectory, config: ModelConfig, directory: Path, dtype: torch.dtype) -> None:
    """Add the tokenizer and the model card, and complete the configuration files in directory."""
    tokenizer = build_export_tokenizer(job, config)
    tokenizer.save_pretrained(directory)
    if base_model := read_base_model(job.huggingface_directory):
        write_base_model(directory, base_model)
    model_card = build_transformers_card(job, config.model_type, tokenizer, dtype)
    (directory / MODEL_CARD_NAME).write_text(model_card, encoding="utf-8")
    update_json_file(directory / GENERATION_CONFIG_NAME, build_generation_options(job, config))
    update_json_file(directory / transformers.CONFIG_NAME, list_transformers_4_options(config))


def build_export_tokenizer(job: JobDirectory, config: ModelConfig) -> SourceTokenizer:
    """Return the job's tokenizer, changed to start each text with config.bos_token_id as training does."""
    source = load_tokenizer(str(job.huggingface_directory), vocabulary_size=None, texts=())
    source.start_token = get_token_text(source.tokenizer, config.bos_token_id)
    source.tokenizer = set_start_token(source.tokenizer, source.start_token, config.bos_token_id)
    if "bos_token" not in str(source.chat_template):  # A chat template must render as it did.
        source.special_tokens["bos_token"] = source.start_token
    source.model_max_length = min(source.model_max_length, config.max_position_embeddings)
    return source


def _convert_arrays(parameter: str, arrays: NamedArrays, expected_shapes: WeightShapes) -> dict[str, Tensor]:
    shapes = {name: tuple(array.shape) for name, array in arrays.items()}
    for name in sorted(shapes.keys() | expected_shapes.keys()):
        if shapes.get(name) != expected_shapes.get(name):
            raise InvalidInputError(
                f"{parameter} does not belong to this job: {name} has shape={shapes.get(name)}, "
                f"expected {expected_shapes.get(name)}"
            )
    return {name: torch.as_tensor(array) for name, array in arrays.items()}
