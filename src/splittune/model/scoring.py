"""Held-out loss and next-token accuracy, computed in float32 with each note between its two delimiters.

Every token of a note and its final end-of-text token is a label. A note longer than the model's context
is split.
"""

from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Self

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.errors import InvalidInputError
from splittune.common.machine import count_usable_cores
from splittune.device.passes.packer import NoteTokenizer, TokenIds
from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import NumpyOperations, limit_blas_threads
from splittune.job.architecture import Architecture
from splittune.job.bundle import TOKENIZER_FILE_NAME, load_manifest
from splittune.job.settings import JobDirectory
from splittune.model.weight_arrays import WeightSource, load_base_arrays

# One row per note: summed loss, correctly predicted labels, labels.
NoteTotals = npt.NDArray[np.float64]

_BATCH_TOKEN_COUNT = 512


class Score(msgspec.Struct, frozen=True, kw_only=True):
    loss: float  # Nats per token.
    accuracy: float  # Percent.
    token_count: int

    @classmethod
    def from_totals(cls, totals: NoteTotals) -> Self:
        """Return the score over all tokens of the notes in totals."""
        if not len(totals):
            raise InvalidInputError("note_count=0: evaluation needs at least one note")
        loss_sum, correct_count, token_count = totals.sum(0).tolist()
        return cls(
            loss=loss_sum / token_count,
            accuracy=100 * correct_count / token_count,
            token_count=int(token_count),
        )


class NoteScorer:
    """Tokenizes texts once, and scores any number of models on them."""

    def __init__(
        self,
        architecture: Architecture,
        tokenizer: NoteTokenizer,
        texts: Sequence[str],
        thread_count: int = 1,
    ) -> None:
        self._thread_count = thread_count
        self._architecture = architecture
        self._notes = [tokenizer.encode_segments(text, architecture.max_position_count) for text in texts]

    @classmethod
    def from_job(cls, job: JobDirectory, texts: Sequence[str], thread_count: int = 1) -> Self:
        return cls(job.load_settings().architecture, load_tokenizer(job), texts, thread_count)

    def compute_score(self, weights: WeightSource) -> Score:
        """Score all notes; weights holds the whole unsplit model."""
        return Score.from_totals(self.compute_totals(weights))

    def compute_totals(self, weights: WeightSource, note_indexes: Sequence[int] | None = None) -> NoteTotals:
        """Return one row for each element of note_indexes; None selects all notes."""
        notes = self._notes if note_indexes is None else [self._notes[index] for index in note_indexes]
        if not notes:
            return np.zeros((0, 3))
        # Each thread takes whole batches. BLAS's own threads spin while they wait for each other, which is
        # several times slower beside other processes (journal/2101).
        limit_blas_threads(1)
        batches = group_segments((segment for note in notes for segment in note), _BATCH_TOKEN_COUNT)
        with ThreadPoolExecutor(self._thread_count) as executor:
            token_rows = list(executor.map(partial(score_tokens, self._architecture, weights), batches))
        token_counts = [sum(len(segment) - 1 for segment in note) for note in notes]
        note_offsets = np.cumsum([0, *token_counts[:-1]])
        totals: NoteTotals = np.add.reduceat(np.concatenate(token_rows), note_offsets)
        return totals


def score_tokens(
    architecture: Architecture, weights: WeightSource, segments: Sequence[TokenIds]
) -> NoteTotals:
    """Return one row for each label of segments."""
    operations = NumpyOperations(architecture, weights, [len(segment) - 1 for segment in segments])
    hidden = operations.embed_tokens(np.concatenate([segment[:-1] for segment in segments]))
    logits, labels = (
        run_back(operations, hidden, 0),
        np.concatenate([segment[1:] for segment in segments]),
    )
    logits -= logits.max(1, keepdims=True)
    label_logits, is_correct = logits[np.arange(len(labels)), labels], logits.argmax(1) == labels
    losses = np.log(np.exp(logits, out=logits).sum(1)) - label_logits
    return np.stack([losses, is_correct, np.ones(len(labels))], 1)


def evaluate_job(
    job: JobDirectory,
    texts: Sequence[str],
    back_weights: WeightSource | None = None,
    front_weights: WeightSource | None = None,
) -> Score:
    """Score the job's model on texts. None selects the base back or the base front."""
    weights = {**load_base_arrays(job), **(back_weights or {}), **(front_weights or {})}
    return NoteScorer.from_job(job, texts, count_usable_cores()).compute_score(weights)


def load_tokenizer(job: JobDirectory) -> NoteTokenizer:
    """Return the tokenizer that the job's devices use."""
    return NoteTokenizer(
        job.bundle_directory / TOKENIZER_FILE_NAME, load_manifest(job.bundle_directory).delimiters
    )


def group_segments(segments: Iterable[TokenIds], max_token_count: int) -> Iterator[list[TokenIds]]:
    """Yield consecutive groups of at most max_token_count labels, or of one longer segment."""
    group: list[TokenIds] = []
    token_count = 0
    for segment in segments:
        if group and token_count + len(segment) - 1 > max_token_count:
            yield group
            group, token_count = [], 0
        group.append(segment)
        token_count += len(segment) - 1
    if group:
        yield group
