"""Concatenates a round's steps, checks them before the kernels trust their sizes, and splits them."""

import ctypes
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.common.errors import InvalidInputError
from splittune.engine.interface import TOKENS_PER_STALE_TOKEN
from splittune.engine.kernels.codegen.matrices import round_up
from splittune.engine.kernels.layers.clipping import SEGMENT_LENGTH
from splittune.engine.kernels.layers.losses import RESULT_COUNT
from splittune.engine.kernels.layers.uploads import IS_FLOAT16
from splittune.engine.kernels.program.task_graph import Tokens
from splittune.engine.kernels.program.task_queue import Int64Array
from splittune.job.architecture import Architecture
from splittune.protocol.activations import SUPPORTED_ENCODINGS, get_row_sizes
from splittune.protocol.messages import Encoding, StepPayload

# The split depends on the notes alone, so results do not depend on thread_count.
_MIN_MEAN_TOKEN_COUNT = 24  # Below this, reading the weights takes longer than multiplying by them.
_MAX_MEAN_TOKEN_COUNT = 192  # Above this, a product's operands no longer fit the L2 cache.
_PARALLEL_MICROBATCH_COUNT = 8
# A stage's gradients wait for its slowest microbatch, so a round with few microbatches uses shorter ones.
_SHORT_TOKEN_COUNT = 128
_MAX_SHORT_MICROBATCH_COUNT = 16
# A longer round with one chunk is split at fixed offsets, so its leading microbatches form a shorter round.
_MAX_EVEN_TOKEN_COUNT = _PARALLEL_MICROBATCH_COUNT * _SHORT_TOKEN_COUNT
MIN_FED_TOKEN_COUNT = _MAX_EVEN_TOKEN_COUNT + 1


def concatenate_steps(payloads: Sequence[StepPayload], architecture: Architecture, clip_count: int) -> Tokens:
    """Return the tokens of payloads, which must outlive the result: their activations are not copied.

    A note's start token attends to nothing else, so its values are the same in all notes of a step. The notes
    of a segment that upload the same start token therefore share one, which has the labels of all of them.
    """
    note_lengths, token_counts, row_sizes = _check_sizes(payloads, architecture)
    labels = np.frombuffer(b"".join([step.labels for step in payloads]), "<i4")
    if (labels.view("<u4") >= architecture.vocabulary_size).any():
        raise InvalidInputError(f"labels must be in [0, vocabulary_size={architecture.vocabulary_size})")

    passes = [data for step in payloads for data in (step.plus, step.minus)]
    addresses = np.frombuffer(bytes((ctypes.c_char_p * len(passes))(*passes)), np.int64).reshape(-1, 2)
    rows = np.arange(len(labels)) - (token_counts.cumsum() - token_counts).repeat(token_counts)
    is_float16 = [step.encoding is Encoding.FLOAT16 for step in payloads]
    upload_addresses = np.column_stack([addresses, is_float16]).repeat(token_counts, axis=0)
    upload_addresses[:, :IS_FLOAT16] += rows[:, None] * row_sizes.repeat(token_counts, axis=0)

    note_starts = note_lengths.cumsum(dtype=np.int64) - note_lengths
    # A segment is the notes that start in one block of SEGMENT_LENGTH rows, so it depends on its step alone.
    is_first = (rows[note_starts] == 0) | (np.diff(rows[note_starts] // SEGMENT_LENGTH, prepend=0) != 0)
    first_starts = note_starts[is_first][is_first.cumsum() - 1]  # By note: the start of its segment.
    step_stops, shares_start = token_counts.cumsum(), ~is_first & (note_lengths > 1)
    starts = note_starts[shares_start]
    step_indexes = step_stops.searchsorted(starts, "right")
    comparisons = step_indexes, rows[starts], rows[first_starts[shares_start]], row_sizes[step_indexes]
    shares_start[shares_start] = [
        _are_rows_equal(payloads[index].plus, first, second, plus_bytes)
        and _are_rows_equal(payloads[index].minus, first, second, minus_bytes)
        for index, first, second, plus_bytes, minus_bytes in np.column_stack(comparisons).tolist()
    ]
    is_kept = np.ones(len(labels), bool)
    is_kept[note_starts[shares_start]] = False
    token_indexes = is_kept.cumsum() - 1  # By label.
    step_stops, segment_starts = token_indexes[step_stops - 1] + 1, token_indexes[note_starts[is_first]]
    token_indexes[~is_kept] = token_indexes[first_starts[shares_start]]
    segment_lengths = np.diff(segment_starts, append=step_stops[-1])
    label_order = np.argsort(token_indexes, kind="stable")
    return Tokens(
        note_lengths=note_lengths - shares_start,
        shares_start=shares_start,
        step_stops=step_stops,
        upload_addresses=upload_addresses[is_kept],
        segment_lengths=segment_lengths.repeat(segment_lengths),
        gradient_sizes=np.zeros((step_stops[-1], clip_count)),
        label_starts=np.append(0, np.bincount(token_indexes).cumsum()),
        label_order=label_order,
        labels=labels,
        results=np.zeros((len(labels), RESULT_COUNT)),
    )


def _are_rows_equal(field: bytes, first_row: int, second_row: int, size_bytes: int) -> bool:
    first, second = (slice(row * size_bytes, (row + 1) * size_bytes) for row in (first_row, second_row))
    return field[first] == field[second]


def _check_sizes(
    payloads: Sequence[StepPayload], architecture: Architecture
) -> tuple[npt.NDArray[np.uint16], Int64Array, Int64Array]:
    """Return the notes' lengths, and each step's token count and two row sizes in bytes."""
    if encodings := {step.encoding for step in payloads} - set(SUPPORTED_ENCODINGS):
        raise InvalidInputError(f"the engine cannot read {encodings=}")
    row_sizes = np.array([get_row_sizes(step.encoding, architecture.hidden_size) for step in payloads])
    sizes = np.array(
        [(len(step.note_lengths), len(step.labels), len(step.plus), len(step.minus)) for step in payloads]
    )
    note_counts = sizes[:, 0] // 2
    note_lengths = np.frombuffer(b"".join([step.note_lengths for step in payloads]), "<u2", note_counts.sum())
    if not (note_counts.all() and note_lengths.all()) or note_lengths.max() > architecture.max_position_count:
        raise InvalidInputError(
            f"each step needs note_lengths from 1 to max_position_count={architecture.max_position_count}"
        )
    token_counts = np.add.reduceat(note_lengths, note_counts.cumsum() - note_counts, dtype=np.int64)
    upload_bytes = token_counts[:, None] * row_sizes
    is_wrong = sizes != np.column_stack([2 * note_counts, 4 * token_counts, upload_bytes])
    if is_wrong.any():
        raise InvalidInputError(
            f"payload fields of {sizes[is_wrong.any(axis=1)][0]} bytes do not match note_lengths"
        )
    return note_lengths, token_counts, row_sizes


class Partition(NamedTuple):
    """Each array holds the start of each part, and then the end of the last."""

    token_starts: Int64Array  # Of the microbatches.
    note_starts: Int64Array  # Of the microbatches.
    microbatch_starts: Int64Array  # Of the chunks.


def partition_notes(
    note_lengths: npt.NDArray[np.uint16], segment_lengths: Int64Array, max_chunk_token_count: int
) -> Partition:
    """Split notes into chunks of microbatches, which hold whole segments.

    segment_lengths is by token. A chunk exceeds its limit by at most one segment.
    """
    token_starts = np.concatenate([[0], note_lengths.cumsum(dtype=np.int64)])
    token_count = int(token_starts[-1])
    chunk_count = math.ceil(token_count / max_chunk_token_count)
    if chunk_count == 1 and token_count > _MAX_EVEN_TOKEN_COUNT:
        short_offsets = np.arange(_MAX_SHORT_MICROBATCH_COUNT) * _SHORT_TOKEN_COUNT
        long_offsets = np.arange(short_offsets[-1] + _SHORT_TOKEN_COUNT, token_count, _MAX_MEAN_TOKEN_COUNT)
        offsets = np.concatenate([short_offsets, long_offsets, [token_count]]).clip(max=token_count)
    else:
        count = round_up(
            math.ceil(token_count / _MAX_MEAN_TOKEN_COUNT), _PARALLEL_MICROBATCH_COUNT * chunk_count
        )
        count = min(count, round_up(math.ceil(token_count / _MIN_MEAN_TOKEN_COUNT), chunk_count))
        offsets = np.linspace(0, token_count, count + 1)
    segment_centers: list[float] = []  # By note.
    start = stop = 0
    for token_start in token_starts[:-1].tolist():
        if token_start == stop:
            start, stop = stop, stop + int(segment_lengths[stop])
        segment_centers.append((start + stop) / 2)
    boundaries = np.searchsorted(segment_centers, offsets)
    note_starts, microbatch_indexes = np.unique(boundaries, return_inverse=True)  # Drops empty microbatches.
    chunk_starts = microbatch_indexes[:: (len(offsets) - 1) // chunk_count]
    return Partition(token_starts[note_starts], note_starts, np.unique(chunk_starts))


def get_max_microbatch_count(token_count: int) -> int:
    """Return a bound for a round of one chunk that has at least MIN_FED_TOKEN_COUNT tokens."""
    return _MAX_SHORT_MICROBATCH_COUNT + token_count // _MAX_MEAN_TOKEN_COUNT + 1


def count_stable_microbatches(token_starts: Int64Array) -> int:
    """Count the leading microbatches of a round of one chunk that stay the same if steps are appended."""
    return len(token_starts) - 2 if token_starts[-1] >= MIN_FED_TOKEN_COUNT else 0


def count_stale_microbatches(token_starts: Int64Array, step_stops: Int64Array, token_count: float) -> int:
    """Count leading microbatches that end with one of step_stops, and hold at most a third of token_count."""
    is_valid = np.isin(token_starts, step_stops) & (TOKENS_PER_STALE_TOKEN * token_starts <= token_count)
    return int(np.flatnonzero(is_valid).max(initial=0))


def list_valid_counts(token_starts: Int64Array, step_stops: Int64Array, stale_count: int) -> Int64Array:
    """Return the numbers of leading microbatches that are also the partition of a round of fewer steps.

    token_starts is of a partition with one chunk, and step_stops has the end of each step. The last number
    is that of all microbatches.
    """
    is_valid = (token_starts > _MAX_EVEN_TOKEN_COUNT) & np.isin(token_starts, step_stops)
    is_valid &= token_starts >= TOKENS_PER_STALE_TOKEN * token_starts[stale_count]
    return np.append(np.flatnonzero(is_valid[:-1]), len(token_starts) - 1)
