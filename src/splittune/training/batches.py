"""Concatenates a round's steps, checks them before the kernels trust their sizes, and splits them."""

import math
import struct
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from splittune.model.kernels.interpreter import RESULT_COUNT
from splittune.model.kernels.matrices import round_up
from splittune.model.kernels.task_graph import Int64Array, Tokens
from splittune.protocol.architecture import Architecture
from splittune.protocol.errors import InvalidInputError
from splittune.protocol.messages import StepPayload

# The split depends on the notes alone, so results do not depend on thread_count.
_MIN_MEAN_TOKEN_COUNT = 48  # Below this, reading the weights takes longer than multiplying by them.
_MAX_MEAN_TOKEN_COUNT = 192  # Above this, a product's operands no longer fit the L2 cache.
_PARALLEL_MICROBATCH_COUNT = 8


def concatenate_steps(payloads: Sequence[StepPayload], architecture: Architecture) -> Tokens:
    """Return the tokens of payloads, which must outlive the result: their activations are not copied."""
    for payload in payloads:
        _check_sizes(payload, architecture)
    note_lengths = np.frombuffer(b"".join(step.note_lengths for step in payloads), "<u2")
    labels = np.frombuffer(b"".join(step.labels for step in payloads), "<i4")
    if (labels.view("<u4") >= architecture.vocabulary_size).any():
        raise InvalidInputError(f"labels must be in [0, vocabulary_size={architecture.vocabulary_size})")

    token_counts = np.array([step.token_count for step in payloads], np.int64)
    addresses = [
        np.frombuffer(data, np.uint8).ctypes.data for step in payloads for data in (step.plus, step.minus)
    ]
    upload_addresses = np.array(addresses, np.int64).reshape(-1, 2).repeat(token_counts, axis=0)
    rows = np.arange(len(labels)) - (token_counts.cumsum() - token_counts).repeat(token_counts)
    upload_addresses += rows[:, None] * (2 * architecture.hidden_size)
    return Tokens(note_lengths, labels, upload_addresses, np.zeros((len(labels), RESULT_COUNT)))


def _check_sizes(payload: StepPayload, architecture: Architecture) -> None:
    lengths = struct.unpack_from(f"<{len(payload.note_lengths) // 2}H", payload.note_lengths)
    if 0 in lengths or not 0 < max(lengths, default=0) <= architecture.max_position_count:
        raise InvalidInputError(
            f"note_lengths={lengths} must be from 1 to max_position_count={architecture.max_position_count}"
        )
    sizes = len(payload.note_lengths), len(payload.labels), len(payload.plus), len(payload.minus)
    upload_bytes = 2 * sum(lengths) * architecture.hidden_size
    if sizes != (2 * len(lengths), 4 * sum(lengths), upload_bytes, upload_bytes):
        raise InvalidInputError(f"payload fields of {sizes} bytes do not match note_lengths={lengths}")


def split_microbatches(note_lengths: npt.NDArray[np.uint16]) -> tuple[Int64Array, Int64Array]:
    """Split notes into groups of similar token counts, and return their boundaries in tokens and notes."""
    token_starts = np.concatenate([[0], note_lengths.cumsum(dtype=np.int64)])
    token_count = int(token_starts[-1])
    count = round_up(math.ceil(token_count / _MAX_MEAN_TOKEN_COUNT), _PARALLEL_MICROBATCH_COUNT)
    count = min(count, math.ceil(token_count / _MIN_MEAN_TOKEN_COUNT))
    note_centers = token_starts[:-1] + note_lengths / 2
    note_starts = np.unique(np.searchsorted(note_centers, np.linspace(0, token_count, count + 1)))
    return token_starts[note_starts], note_starts


def split_chunks(sizes_bytes: Sequence[int], max_size_bytes: int) -> list[range]:
    """Group consecutive microbatches up to a total of max_size_bytes; a larger one is a group by itself."""
    chunks, start, total_bytes = [], 0, 0
    for index, size_bytes in enumerate(sizes_bytes):
        if index > start and total_bytes + size_bytes > max_size_bytes:
            chunks.append(range(start, index))
            start, total_bytes = index, 0
        total_bytes += size_bytes
    return [*chunks, range(start, len(sizes_bytes))]
