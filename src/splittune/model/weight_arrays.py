"""Weights as NumPy arrays by canonical name, and the loading of a job's base weights."""

import hashlib
import io
from collections import ChainMap
from collections.abc import Callable, Mapping

import numpy as np
import numpy.typing as npt
import safetensors.numpy

from splittune.common.durability import hash_file
from splittune.job.bundle import EMBEDDING_FILE_NAME, WEIGHTS_FILE_NAME, decode_embedding, verify_base_digest
from splittune.job.checksums import read_back_checksum, verify_checksum
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.tensor_files import TensorReader, map_tensors

WeightArrays = dict[str, npt.NDArray[np.float32]]
WeightSource = Mapping[str, npt.ArrayLike]  # Arrays, or PyTorch tensors that require no gradient.


class FrontLoader:
    """Loads the base front that job had when this object was created, also in another process.

    It also maps the matrices that an adapter job keeps frozen, since no checkpoint has them either.
    """

    def __init__(self, job: JobDirectory) -> None:
        self.settings: JobSettings = job.load_settings()
        self._bundle_directory = job.bundle_directory
        has_adapters = self.settings.training.get_adapter_rank() > 0
        self._frozen_file = (job.back_weights_path, read_back_checksum(job)) if has_adapters else None
        # base_digest does not cover this small file.
        has_positions = self.settings.architecture.has_learned_positions
        self._position_weights = dict(TensorReader(job.position_weights_path)) if has_positions else {}

    def load_arrays(self, *, decodes_embedding: bool = True) -> WeightArrays:
        """Return the embeddings and the front's blocks. Raises DamagedFileError."""
        contents: dict[str, bytes] = {}

        def read_and_hash(name: str) -> str:
            contents[name] = (self._bundle_directory / name).read_bytes()
            return hashlib.sha256(contents[name]).hexdigest()

        self._verify_hashes(read_and_hash)
        weights = safetensors.numpy.load(contents.pop(WEIGHTS_FILE_NAME))
        embedding = np.load(io.BytesIO(contents.pop(EMBEDDING_FILE_NAME)))
        weights["embedding.weight"] = decode_embedding(embedding) if decodes_embedding else embedding
        return weights | self._position_weights

    def map_arrays(self) -> WeightArrays:
        """Return views of the files, with the embedding not decoded.

        A truncation ends the process with SIGBUS, and a result is valid only if verify_files passes after it.
        """
        weights, _ = map_tensors(self._bundle_directory / WEIGHTS_FILE_NAME)
        weights["embedding.weight"] = np.load(self._bundle_directory / EMBEDDING_FILE_NAME, mmap_mode="r")
        return weights | self._position_weights

    def map_frozen_matrices(self) -> WeightArrays:
        """Like map_arrays, for the weights of the back that the job does not train."""
        weights = map_tensors(self._frozen_file[0])[0] if self._frozen_file else {}
        return {name: weight for name, weight in weights.items() if weight.ndim == 2}

    def verify_files(self) -> None:
        """Raises DamagedFileError."""
        self._verify_hashes(lambda name: hash_file(self._bundle_directory / name))
        if self._frozen_file:
            verify_checksum(*self._frozen_file)

    def _verify_hashes(self, get_sha256: Callable[[str], str]) -> None:
        verify_base_digest(self._bundle_directory, self.settings.base_digest, get_sha256)


def load_front_arrays(job: JobDirectory) -> WeightArrays:
    """Return the float32 embeddings and the base front's blocks."""
    return FrontLoader(job).load_arrays()


def open_base_arrays(job: JobDirectory) -> WeightSource:
    """Like load_base_arrays, but each look-up reads one tensor of the back. The embedding is not decoded.

    The result also has the tensors of job.adapter_weights_path.
    """
    front = FrontLoader(job).load_arrays(decodes_embedding=False)
    adapters = TensorReader(job.adapter_weights_path) if job.adapter_weights_path.exists() else {}
    return ChainMap(front, TensorReader(job.back_weights_path), adapters)  # type: ignore[arg-type]


def load_base_arrays(job: JobDirectory) -> WeightArrays:
    """Return all float32 weights of the unsplit model at version 0."""
    return {**load_front_arrays(job), **TensorReader(job.back_weights_path)}
