"""Each adapter's whitening directions (`job.adapter_whitening`) and initial down factor."""

import numpy as np
import numpy.typing as npt
import safetensors.numpy

from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import Array, NumpyOperations
from splittune.job.adapter_whitening import WHITENING_SUFFIX, get_whitening_shapes
from splittune.job.adapters import DOWN_SUFFIX, get_tile_width
from splittune.job.architecture import Architecture
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.weight_arrays import WeightArrays, WeightSource

_SAMPLE_TOKEN_COUNT, _NOTE_LENGTH = 1024, 16
_MIN_RELATIVE_SIZE = 1e-5  # A singular value below this fraction of the largest one is a rounding error.


def write_adapter_weights(job: JobDirectory, settings: JobSettings, weights: WeightSource) -> None:
    """Write job.adapter_weights_path, given the unsplit model's weights and settings with an adapter rank."""
    architecture, shapes = settings.architecture, settings.get_trained_shapes()
    tile_width = get_tile_width(settings.training.get_adapter_rank())
    rng, tensors = np.random.default_rng(0), WeightArrays()

    def add_factor(name: str, inputs: Array) -> None:
        direction_count, width = get_whitening_shapes(shapes)[name + WHITENING_SUFFIX]
        down, parts = rng.choice(np.array([-1, 1], np.float32), shapes[name]) * width**-0.5, []
        for columns in (slice(start, start + tile_width) for start in range(0, width, tile_width)):
            directions = compute_directions(inputs[:, columns], direction_count)
            parts.append(directions)
            down[:, columns] -= down[:, columns] @ directions.T @ directions
        tensors[name], tensors[name + WHITENING_SUFFIX] = down, np.hstack(parts)

    class SamplingOperations(NumpyOperations):
        def apply_linear(self, name: str, inputs: Array) -> Array:
            if name + DOWN_SUFFIX in shapes:
                add_factor(name + DOWN_SUFFIX, inputs)
            return super().apply_linear(name, inputs)

    notes = _generate_notes(architecture, settings.build_manifest().delimiters[0], rng)
    operations = SamplingOperations(architecture, weights, list(map(len, notes)))
    run_back(operations, operations.embed_tokens(notes.reshape(-1)), 0)
    safetensors.numpy.save_file(tensors, job.adapter_weights_path)


def compute_directions(inputs: Array, count: int) -> Array:
    """Return [count, columns] for inputs [tokens, columns]. count must be less than the number of tokens.

    Rows are zero from the numerical rank of inputs on, so that no direction is shrunk to nothing.
    """
    samples = inputs.astype(np.float64)
    if (
        count < samples.shape[1] < len(samples)
    ):  # The triangular factor has the same directions in fewer rows.
        samples = np.asarray(np.linalg.qr(samples, mode="r"))
    squares, left_vectors = np.linalg.eigh(samples @ samples.T)  # In ascending order.
    sizes = np.sqrt(squares[::-1][: count + 1].clip(1e-30))
    sizes = np.maximum(sizes, sizes[sizes > _MIN_RELATIVE_SIZE * sizes[0]][-1])
    scales = np.sqrt(1 - sizes[-1] / sizes[:-1]) / sizes[:-1]
    return np.asarray(scales[:, None] * (left_vectors.T[::-1][:count] @ samples), np.float32)


def _generate_notes(
    architecture: Architecture, start_token_id: int, rng: np.random.Generator
) -> npt.NDArray[np.int64]:
    """Return random token ids [note, position]."""
    note_length = min(_NOTE_LENGTH, architecture.max_position_count)
    notes = rng.integers(architecture.vocabulary_size, size=(_SAMPLE_TOKEN_COUNT // note_length, note_length))
    notes[:, 0] = start_token_id
    return notes
