"""Weights as NumPy arrays by canonical name, and the loading of a job's base weights."""

import hashlib
import io
from collections import ChainMap
from collections.abc import Mapping

import numpy as np
import numpy.typing as npt
import safetensors.numpy

from splittune.common.checked_file import DamagedFileError
from splittune.job.bundle import EMBEDDING_FILE_NAME, WEIGHTS_FILE_NAME, compute_base_digest, decode_embedding
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.tensor_files import TensorReader

WeightArrays = dict[str, npt.NDArray[np.float32]]
WeightSource = Mapping[str, npt.ArrayLike]  # Arrays, or PyTorch tensors that require no gradient.


class FrontLoader:
    """Loads the base front that job had when this object was created, also in another process."""

    def __init__(self, job: JobDirectory) -> None:
        self.settings: JobSettings = job.load_settings()
        self._bundle_directory = job.bundle_directory
        # base_digest does not cover this small file.
        has_positions = self.settings.architecture.has_learned_positions
        self._position_weights = dict(TensorReader(job.position_weights_path)) if has_positions else {}

    def load_arrays(self, *, decodes_embedding: bool = True) -> WeightArrays:
        """Return the embeddings and the front's blocks. Raises DamagedFileError."""
        contents: dict[str, bytes] = {}

        def read_and_hash(name: str) -> str:
            contents[name] = (self._bundle_directory / name).read_bytes()
            return hashlib.sha256(contents[name]).hexdigest()

        if compute_base_digest(read_and_hash) != self.settings.base_digest:
            raise DamagedFileError(
                f"{self._bundle_directory} is damaged: {', '.join(contents)} do not have "
                f"base_digest={self.settings.base_digest}; restore them from another copy of the job"
            )
        weights = safetensors.numpy.load(contents.pop(WEIGHTS_FILE_NAME))
        embedding = np.load(io.BytesIO(contents.pop(EMBEDDING_FILE_NAME)))
        weights["embedding.weight"] = decode_embedding(embedding) if decodes_embedding else embedding
        return weights | self._position_weights


def load_front_arrays(job: JobDirectory) -> WeightArrays:
    """Return the float32 embeddings and the base front's blocks."""
    return FrontLoader(job).load_arrays()


def open_base_arrays(job: JobDirectory) -> WeightSource:
    """Like load_base_arrays, but each look-up reads one tensor of the back. The embedding is not decoded."""
    front = FrontLoader(job).load_arrays(decodes_embedding=False)
    return ChainMap(front, TensorReader(job.back_weights_path))  # type: ignore[arg-type]


def load_base_arrays(job: JobDirectory) -> WeightArrays:
    """Return all float32 weights of the unsplit model at version 0."""
    return {**load_front_arrays(job), **TensorReader(job.back_weights_path)}
