"""Conversion of a job's weights into a directory that Transformers loads."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np
import numpy.typing as npt
import torch
import transformers
from tokenizers import processors
from torch import Tensor

from splittune.common.errors import InvalidInputError
from splittune.common.staging import stage_directory
from splittune.job.architecture import WeightShapes
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.families import convert_from_canonical
from splittune.model.job_weights import load_front_weights
from splittune.model.preparation.model_card import MODEL_CARD_NAME, build_model_card
from splittune.model.preparation.source_model import SourceTokenizer, load_config, load_tokenizer

NamedArrays = Mapping[str, Tensor] | Mapping[str, npt.NDArray[np.float32]]


def write_model(
    job: JobDirectory,
    back_weights: NamedArrays,
    output_directory: Path,
    front_weights: NamedArrays | None = None,
) -> None:
    """Write the unsplit model, its tokenizer and a model card, replacing files of the same names.

    front_weights holds the blocks of one device's front; None selects the base front.
    """
    settings = job.load_settings()
    architecture = settings.architecture
    weights = load_front_weights(job)
    weights |= _convert_arrays("back_weights", back_weights, architecture.get_back_shapes(settings.cut_layer))
    if front_weights is not None:
        front_shapes = architecture.get_block_shapes(range(settings.cut_layer))
        weights |= _convert_arrays("front_weights", front_weights, front_shapes)

    config = load_config(str(job.huggingface_directory))
    config.bos_token_id = config.eos_token_id = settings.end_of_text_id
    if hasattr(config, "is_causal"):  # Training is causal, also in a job that 0.1.0 prepared with false.
        config.is_causal = True
    tokenizer = _build_tokenizer(job, settings)
    model_card = build_model_card(settings, config.model_type, tokenizer.special_tokens["eos_token"])
    with torch.device("meta"):
        model = transformers.AutoModelForCausalLM.from_config(config)
    model.load_state_dict(convert_from_canonical(config, weights), assign=True)
    transformers.logging.disable_progress_bar()
    with stage_directory(output_directory, transformers.CONFIG_NAME) as staging_directory:
        tokenizer.save_pretrained(staging_directory)
        (staging_directory / MODEL_CARD_NAME).write_text(model_card, encoding="utf-8")
        model.save_pretrained(staging_directory)


def _build_tokenizer(job: JobDirectory, settings: JobSettings) -> SourceTokenizer:
    """Return the job's tokenizer, changed to start each text with the end-of-text token as training does."""
    source = load_tokenizer(str(job.huggingface_directory), vocabulary_size=None, texts=())
    end_of_text = source.special_tokens["eos_token"]
    # The template has a syntax of its own, so it refers to the token by a fixed name.
    source.tokenizer.post_processor = processors.TemplateProcessing(
        single="prefix $A",
        pair="prefix $A prefix:1 $B:1",
        special_tokens=[{"id": "prefix", "ids": [settings.end_of_text_id], "tokens": [end_of_text]}],
    )
    if "bos_token" not in str(source.chat_template):  # A chat template must render as it did.
        source.special_tokens["bos_token"] = end_of_text
    source.model_max_length = min(source.model_max_length, settings.architecture.max_position_count)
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
