"""Derives the limits of `kernels.clipping` from the base model, with no text and no stored value."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.clipping import SEGMENT_LENGTH
from splittune.job.architecture import Architecture
from splittune.model.definition import run_blocks
from splittune.model.numpy_operations import NumpyOperations, limit_blas_threads
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.messages import StepPayload

# A limit is this multiple of the median size on random tokens (journal/0119).
_LIMIT_FACTOR = 1.5
_STEP_COUNT = 8
_NOTE_LENGTH = 16


def build_calibration_steps(
    architecture: Architecture, cut_layer: int, weights: WeightSource
) -> list[StepPayload]:
    """Return steps of one segment each: the front's activations on a fixed sample of random tokens."""
    note_length = min(_NOTE_LENGTH, architecture.max_position_count)
    note_lengths = np.full(SEGMENT_LENGTH // note_length, note_length, "<u2")
    shape = 2, _STEP_COUNT, int(note_lengths.sum())
    # RandomState's stream is the same in every NumPy version.
    token_ids, labels = np.random.RandomState(0).randint(architecture.vocabulary_size, size=shape)
    limit_blas_threads(1)  # The rounding of a product can depend on its number of threads.
    operations = NumpyOperations(architecture, weights, note_lengths.tolist() * _STEP_COUNT)
    hidden = run_blocks(
        operations, operations.embed_tokens(token_ids.ravel()).astype(np.float64), range(cut_layer)
    )
    uploads = [rows.tobytes() for rows in np.split(hidden.astype("<f2"), _STEP_COUNT)]
    return [
        StepPayload(
            note_lengths=note_lengths.tobytes(), labels=row.astype("<i4").tobytes(), plus=upload, minus=upload
        )
        for row, upload in zip(labels, uploads, strict=True)
    ]


def compute_limits(gradient_sizes: npt.NDArray[np.float64]) -> npt.NDArray[np.float64]:
    """Return the limits, given `Tokens.gradient_sizes` of the calibration steps."""
    medians = np.median(gradient_sizes, axis=0)
    return np.where(medians > 0, _LIMIT_FACTOR * medians, np.inf)  # A limit of 0 would freeze a layer.
