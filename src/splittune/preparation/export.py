"""Conversion of a job's weights into a directory that Transformers loads."""

import shutil
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import numpy.typing as npt
import torch
import transformers
from torch import Tensor

from splittune.model.families import convert_from_canonical
from splittune.model.job_weights import load_front_weights
from splittune.preparation.source_model import load_config
from splittune.preparation.staging import stage_directory
from splittune.protocol.access import AccessRules, write_access_rules
from splittune.protocol.architecture import WeightShapes
from splittune.protocol.errors import InvalidInputError
from splittune.protocol.job import JobDirectory

NamedArrays = Mapping[str, Tensor] | Mapping[str, npt.NDArray[np.float32]]


def write_model(
    job: JobDirectory,
    back_weights: NamedArrays,
    output_directory: Path,
    front_weights: NamedArrays | None = None,
    access_rules: AccessRules | None = None,
) -> None:
    """Write the unsplit model and its tokenizer, replacing files of the same names in output_directory.

    front_weights holds the blocks of one device's front; None selects the base front. A successor job
    that is prepared from the model inherits access_rules.
    """
    settings = job.load_settings()
    architecture = settings.architecture
    weights = load_front_weights(job)
    weights |= _convert_arrays("back_weights", back_weights, architecture.get_back_shapes(settings.cut_layer))
    if front_weights is not None:
        front_shapes = architecture.get_block_shapes(range(settings.cut_layer))
        weights |= _convert_arrays("front_weights", front_weights, front_shapes)

    config = load_config(str(job.huggingface_directory))
    with torch.device("meta"):
        model = transformers.AutoModelForCausalLM.from_config(config)
    model.load_state_dict(convert_from_canonical(config, weights), assign=True)
    transformers.logging.disable_progress_bar()
    with stage_directory(output_directory, transformers.CONFIG_NAME) as staging_directory:
        shutil.copytree(job.huggingface_directory, staging_directory, dirs_exist_ok=True)
        model.save_pretrained(staging_directory)
        if access_rules is not None:
            write_access_rules(staging_directory, access_rules)


def _convert_arrays(parameter: str, arrays: NamedArrays, expected_shapes: WeightShapes) -> dict[str, Tensor]:
    shapes = {name: tuple(array.shape) for name, array in arrays.items()}
    for name in sorted(shapes.keys() | expected_shapes.keys()):
        if shapes.get(name) != expected_shapes.get(name):
            raise InvalidInputError(
                f"{parameter} does not belong to this job: {name} has shape={shapes.get(name)}, "
                f"expected {expected_shapes.get(name)}"
            )
    return {name: torch.as_tensor(array) for name, array in arrays.items()}
