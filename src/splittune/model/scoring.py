"""Held-out loss and next-token accuracy, computed in float32 with each note between two end-of-text tokens.

Every token of a note and its final end-of-text token is a label. A note longer than the model's context
is split.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Self

import msgspec
import numpy as np
import numpy.typing as npt
import torch
from torch import Tensor
from torch.nn import functional

from splittune.common.errors import InvalidInputError
from splittune.device.notes.packer import NoteTokenizer, TokenIds
from splittune.job.architecture import Architecture
from splittune.job.bundle import TOKENIZER_FILE_NAME
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.model.transformer import TorchOperations, Weights, build_positions, run_model

# One row per note: summed loss, correctly predicted labels, labels.
NoteTotals = npt.NDArray[np.float64]

_BATCH_TOKEN_COUNT = 512
_ATTENTION_TOKEN_COUNT = 128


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

    def __init__(self, architecture: Architecture, tokenizer: NoteTokenizer, texts: Sequence[str]) -> None:
        self._architecture = architecture
        self._notes = [tokenizer.encode_segments(text, architecture.max_position_count) for text in texts]

    @classmethod
    def from_job(cls, job: JobDirectory, texts: Sequence[str]) -> Self:
        return cls(job.load_settings().architecture, load_tokenizer(job), texts)

    def compute_score(self, weights: Weights) -> Score:
        """Score all notes; weights holds the whole unsplit model."""
        return Score.from_totals(self.compute_totals(weights))

    @torch.no_grad()
    def compute_totals(self, weights: Weights, note_indexes: Sequence[int] | None = None) -> NoteTotals:
        """Return one row for each element of note_indexes; None selects all notes."""
        notes = self._notes if note_indexes is None else [self._notes[index] for index in note_indexes]
        if not notes:
            return np.zeros((0, 3))
        token_rows = []
        for batch in group_segments((segment for note in notes for segment in note), _BATCH_TOKEN_COUNT):
            logits, labels = predict_segments(self._architecture, weights, batch)
            losses = functional.cross_entropy(logits, labels, reduction="none")
            token_rows.append(torch.stack([losses, logits.argmax(1) == labels, torch.ones(len(labels))], 1))
        token_counts = [sum(len(segment) - 1 for segment in note) for note in notes]
        note_offsets = np.cumsum([0, *token_counts[:-1]])
        totals: NoteTotals = np.add.reduceat(torch.cat(token_rows).double().numpy(), note_offsets)
        return totals


def evaluate_job(
    job: JobDirectory,
    texts: Sequence[str],
    back_weights: Weights | None = None,
    front_weights: Mapping[str, npt.NDArray[np.float32]] | None = None,
) -> Score:
    """Score the job's model on texts. None selects the base back or the base front."""
    front = {name: torch.from_numpy(array) for name, array in (front_weights or {}).items()}
    return NoteScorer.from_job(job, texts).compute_score(
        {**load_base_weights(job), **(back_weights or {}), **front}
    )


def load_tokenizer(job: JobDirectory) -> NoteTokenizer:
    """Return the tokenizer that the job's devices use."""
    return NoteTokenizer(job.bundle_directory / TOKENIZER_FILE_NAME, job.load_settings().end_of_text_id)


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


def predict_segments(
    architecture: Architecture,
    weights: Weights,
    segments: Sequence[TokenIds],
    gemm_dtype: torch.dtype = torch.float32,
) -> tuple[Tensor, Tensor]:
    """Return the unsplit model's logits and the labels, for results of `NoteTokenizer.encode_segments`."""
    inputs = torch.from_numpy(np.concatenate([segment[:-1] for segment in segments])).long()
    labels = torch.from_numpy(np.concatenate([segment[1:] for segment in segments])).long()
    return run_model(_GroupedOperations(architecture, weights, segments, gemm_dtype), inputs), labels


class _GroupedOperations(TorchOperations):
    """Attends within small groups of notes, so that the cost is linear in the number of notes."""

    def __init__(
        self,
        architecture: Architecture,
        weights: Weights,
        segments: Sequence[TokenIds],
        gemm_dtype: torch.dtype,
    ) -> None:
        self._groups = [
            TorchOperations(architecture, weights, build_positions([len(segment) - 1 for segment in group]))
            for group in group_segments(segments, _ATTENTION_TOKEN_COUNT)
        ]
        super().__init__(
            architecture, weights, torch.cat([group.positions for group in self._groups]), gemm_dtype
        )

    def apply_attention(self, projections: Tensor) -> Tensor:
        parts = torch.split(projections, [len(group.positions) for group in self._groups])
        return torch.cat(
            [group.apply_attention(part) for group, part in zip(self._groups, parts, strict=True)]
        )
