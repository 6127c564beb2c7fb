"""The canonical base weights as PyTorch tensors, and their storage in a job directory."""

import numpy as np
import torch
from safetensors.torch import save_file
from torch import Tensor

from splittune.job.architecture import Architecture
from splittune.job.bundle import EMBEDDING_FILE_NAME, WEIGHTS_FILE_NAME
from splittune.job.settings import JobDirectory
from splittune.model.transformer import Weights
from splittune.model.weight_arrays import WeightSource, load_base_arrays, load_front_arrays


def select_embedding_dtype(embedding: Tensor) -> torch.dtype:
    """Return the smallest type that holds the float32 embedding exactly."""
    dtypes = (torch.float16, torch.bfloat16)
    exact_dtypes = (dtype for dtype in dtypes if torch.equal(embedding.to(dtype).float(), embedding))
    return next(exact_dtypes, torch.float32)


def save_base_weights(
    job: JobDirectory,
    architecture: Architecture,
    cut_layer: int,
    weights: Weights,
    embedding_dtype: torch.dtype,
) -> None:
    """Write the unsplit model's weights. The bundle directory must exist."""
    names_by_path = {
        job.bundle_directory / WEIGHTS_FILE_NAME: list(architecture.get_block_shapes(range(cut_layer))),
        job.back_weights_path: list(architecture.get_back_shapes(cut_layer)),
    }
    if architecture.has_learned_positions:
        names_by_path[job.position_weights_path] = ["position_embedding.weight"]
    for path, names in names_by_path.items():
        save_file({name: weights[name].contiguous() for name in names}, path)

    embedding = weights["embedding.weight"].to(embedding_dtype).contiguous()
    array = (embedding.view(torch.uint16) if embedding_dtype == torch.bfloat16 else embedding).numpy()
    # np.save writes through C stdio and does not report the errno of a failed write.
    with (job.bundle_directory / EMBEDDING_FILE_NAME).open("wb") as file:
        np.lib.format.write_array_header_1_0(file, np.lib.format.header_data_from_array_1_0(array))
        file.write(array.data)


def convert_to_tensors(weights: WeightSource) -> dict[str, Tensor]:
    """Return tensors that share the memory of weights."""
    return {name: torch.as_tensor(weight) for name, weight in weights.items()}


def load_front_weights(job: JobDirectory) -> dict[str, Tensor]:
    return convert_to_tensors(load_front_arrays(job))


def load_base_weights(job: JobDirectory) -> dict[str, Tensor]:
    return convert_to_tensors(load_base_arrays(job))
