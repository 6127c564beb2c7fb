"""Derives the limits of `kernels.clipping` from the base model, with no text and no stored value."""

import numpy as np
import numpy.typing as npt

from splittune.job.architecture import Architecture
from splittune.model.definition import run_blocks
from splittune.model.numpy_operations import NumpyOperations, limit_blas_threads
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.messages import StepPayload

# A limit is this multiple of the median size on random tokens (journal/0119, 0215).
_LIMIT_FACTOR = 2.0
_NOTE_COUNT = 32
_FIRST_STEP_NOTE_COUNT = 4
_NOTE_LENGTH = 16


def build_calibration_steps(
    architecture: Architecture, cut_layer: int, weights: WeightSource
) -> list[StepPayload]:
    """Return the front's activations on a fixed sample of random tokens.

    The first step also calibrates the centers. The others have one note each, because random labels give
    all tokens a common gradient, which would inflate the size of a longer segment.
    """
    note_length = min(_NOTE_LENGTH, architecture.max_position_count)
    # RandomState's stream is the same in every NumPy version.
    token_ids, labels = np.random.RandomState(0).randint(
        architecture.vocabulary_size, size=(2, _NOTE_COUNT * note_length)
    )
    limit_blas_threads(1)  # The rounding of a product can depend on its number of threads.
    operations = NumpyOperations(architecture, weights, [note_length] * _NOTE_COUNT)
    hidden = run_blocks(operations, operations.embed_tokens(token_ids).astype(np.float64), range(cut_layer))
    starts = note_length * np.arange(_FIRST_STEP_NOTE_COUNT, _NOTE_COUNT)
    return [
        StepPayload(
            note_lengths=np.full(len(rows) // note_length, note_length, "<u2").tobytes(),
            labels=step_labels.tobytes(),
            plus=rows.tobytes(),
            minus=rows.tobytes(),
        )
        for rows, step_labels in zip(
            np.split(hidden.astype("<f2"), starts), np.split(labels.astype("<i4"), starts), strict=True
        )
    ]


def compute_limits(gradient_sizes: npt.NDArray[np.float64]) -> npt.NDArray[np.float64]:
    """Return the limits, given `Tokens.gradient_sizes` of the calibration steps."""
    medians = np.median(gradient_sizes, axis=0)
    return np.where(medians > 0, _LIMIT_FACTOR * medians, np.inf)  # A limit of 0 would freeze a layer.
