"""Derives the limits of `kernels.clipping` from the base model, with no text and no stored value."""

import numpy as np
import numpy.typing as npt

from splittune.inference.definition import run_blocks
from splittune.inference.numpy_operations import NumpyOperations, limit_blas_threads
from splittune.job.architecture import Architecture
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.messages import StepPayload

# A limit is this multiple of the median size on random tokens (journal/0119, 0215).
_LIMIT_FACTOR = 2.0
_NOTE_COUNT = 32
_FIRST_STEP_NOTE_COUNT = 4
_NOTE_LENGTH = 16


def build_calibration_steps(
    architecture: Architecture, cut_layer: int, weights: WeightSource, start_token_id: int = 0
) -> list[StepPayload]:
    """Return the front's activations on a fixed sample of random tokens.

    The first step calibrates only the centers: it is the start token, followed by the notes of the second.
    The later steps have one note each, because random labels give all tokens a common gradient, which would
    inflate the size of a longer segment.
    """
    note_length = min(_NOTE_LENGTH, architecture.max_position_count)
    # RandomState's stream is the same in every NumPy version.
    token_ids, labels = np.random.RandomState(0).randint(
        architecture.vocabulary_size, size=(2, _NOTE_COUNT * note_length)
    )
    token_ids, labels = np.append(start_token_id, token_ids), np.append(0, labels).astype("<i4")
    note_lengths = np.array([1] + [note_length] * _NOTE_COUNT, "<u2")
    limit_blas_threads(1)  # The rounding of a product can depend on its number of threads.
    operations = NumpyOperations(architecture, weights, note_lengths.tolist())
    hidden = run_blocks(operations, operations.embed_tokens(token_ids).astype(np.float64), range(cut_layer))
    token_starts, first_stop = np.append(0, note_lengths.cumsum(dtype=np.int64)), 1 + _FIRST_STEP_NOTE_COUNT

    def build_step(note_start: int, note_stop: int) -> StepPayload:
        tokens = slice(token_starts[note_start], token_starts[note_stop])
        plus, minus = encode_passes(np.stack([hidden[tokens]] * 2, dtype=np.float32), DEFAULT_ENCODING)
        return StepPayload(
            note_lengths=note_lengths[note_start:note_stop].tobytes(),
            labels=labels[tokens].tobytes(),
            plus=plus,
            minus=minus,
            encoding=DEFAULT_ENCODING,
        )

    later_steps = (build_step(index, index + 1) for index in range(first_stop, len(note_lengths)))
    return [build_step(0, first_stop), build_step(1, first_stop), *later_steps]


def compute_limits(gradient_sizes: npt.NDArray[np.float64]) -> npt.NDArray[np.float64]:
    """Return the limits, given `Tokens.gradient_sizes` of the calibration steps."""
    medians = np.median(gradient_sizes, axis=0)
    return np.where(medians > 0, _LIMIT_FACTOR * medians, np.inf)  # A limit of 0 would freeze a layer.
