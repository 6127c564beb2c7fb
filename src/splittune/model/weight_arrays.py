"""Weights as NumPy arrays by canonical name, and the loading of a job's base weights."""

from collections.abc import Mapping

import numpy as np
import numpy.typing as npt
from safetensors.numpy import load_file

from splittune.job.bundle import EMBEDDING_FILE_NAME, WEIGHTS_FILE_NAME, decode_embedding
from splittune.job.settings import JobDirectory
from splittune.model.tensor_files import map_tensors

WeightArrays = dict[str, npt.NDArray[np.float32]]
WeightSource = Mapping[str, npt.ArrayLike]  # Arrays, or PyTorch tensors that require no gradient.


def load_front_arrays(job: JobDirectory) -> WeightArrays:
    """Return the float32 embeddings and the base front's blocks."""
    weights = load_file(job.bundle_directory / WEIGHTS_FILE_NAME)
    weights["embedding.weight"] = decode_embedding(np.load(job.bundle_directory / EMBEDDING_FILE_NAME))
    if job.load_settings().architecture.has_learned_positions:
        weights |= load_file(job.position_weights_path)
    return weights


def map_base_arrays(job: JobDirectory) -> WeightSource:
    """Like load_base_arrays, as read-only views of the files. The embedding keeps its file's dtype."""
    paths = [job.bundle_directory / WEIGHTS_FILE_NAME, job.back_weights_path]
    if job.load_settings().architecture.has_learned_positions:
        paths.append(job.position_weights_path)
    weights = {name: tensor for path in paths for name, tensor in map_tensors(path)[0].items()}
    return weights | {"embedding.weight": np.load(job.bundle_directory / EMBEDDING_FILE_NAME, mmap_mode="r")}


def load_base_arrays(job: JobDirectory) -> WeightArrays:
    """Return all float32 weights of the unsplit model at version 0."""
    return load_front_arrays(job) | load_file(job.back_weights_path)
