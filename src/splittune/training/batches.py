"""Groups a round's steps into microbatches, and checks them before the kernels trust their sizes."""

import itertools
import math
import struct
from collections.abc import Sequence
from functools import cached_property

import numpy as np
import numpy.typing as npt

from splittune.model.kernels.matrices import round_up
from splittune.model.kernels.products import BLOCK_HEIGHT
from splittune.protocol.architecture import Architecture
from splittune.protocol.errors import InvalidInputError
from splittune.protocol.messages import StepPayload

# The split depends on the steps alone, so results do not depend on thread_count.
_MIN_MEAN_TOKEN_COUNT = 48  # Below this, reading the weights takes longer than multiplying by them.
_MAX_MEAN_TOKEN_COUNT = 192  # Above this, a product's operands no longer fit the L2 cache.
_PARALLEL_MICROBATCH_COUNT = 8


class Microbatch:
    """Consecutive steps that one thread computes together, and their results for each token."""

    def __init__(self, payloads: Sequence[StepPayload], architecture: Architecture) -> None:
        self.payloads = payloads
        self.max_note_length = max(_check_sizes(payload, architecture) for payload in payloads)
        self.note_lengths = np.frombuffer(b"".join(step.note_lengths for step in payloads), "<u2")
        self.labels = np.frombuffer(b"".join(step.labels for step in payloads), "<i4")
        self.token_count = len(self.labels)
        self.row_capacity = round_up(self.token_count, BLOCK_HEIGHT)
        if self.labels.view("<u4").max() >= architecture.vocabulary_size:
            raise InvalidInputError(f"labels must be in [0, vocabulary_size={architecture.vocabulary_size})")
        # A projection is dot(gradient of the summed losses at the cut, plus - minus).
        self.plus_losses, self.minus_losses, self.projections = np.zeros((3, self.token_count))
        self.saved_address = 0  # Of the activations that outlive a stage.
        self.vector_gradients = np.zeros(0, np.float32)

    @cached_property
    def uploads(self) -> npt.NDArray[np.uint8]:
        """Two rows of bytes: all steps' plus activations, and all steps' minus activations."""
        parts = [step.plus for step in self.payloads] + [step.minus for step in self.payloads]
        return np.frombuffer(b"".join(parts), np.uint8).reshape(2, -1)


def _check_sizes(payload: StepPayload, architecture: Architecture) -> int:
    """Raise InvalidInputError unless the fields of payload agree, and return its longest note's length."""
    lengths = struct.unpack_from(f"<{len(payload.note_lengths) // 2}H", payload.note_lengths)
    token_count, max_length = sum(lengths), max(lengths, default=0)
    if 0 in lengths or not 0 < max_length <= architecture.max_position_count:
        raise InvalidInputError(
            f"note_lengths={lengths} must be from 1 to max_position_count={architecture.max_position_count}"
        )
    sizes = len(payload.note_lengths), len(payload.labels), len(payload.plus), len(payload.minus)
    upload_bytes = 2 * token_count * architecture.hidden_size
    if sizes != (2 * len(lengths), 4 * token_count, upload_bytes, upload_bytes):
        raise InvalidInputError(f"payload fields of {sizes} bytes do not match note_lengths={lengths}")
    return max_length


def split_microbatches(payloads: Sequence[StepPayload], architecture: Architecture) -> list[Microbatch]:
    """Split payloads in order into microbatches with similar token counts."""
    token_counts = np.array([payload.token_count for payload in payloads], np.int64)
    total = max(1, int(token_counts.sum()))
    count = round_up(math.ceil(total / _MAX_MEAN_TOKEN_COUNT), _PARALLEL_MICROBATCH_COUNT)
    count = min(count, math.ceil(total / _MIN_MEAN_TOKEN_COUNT))
    indexes = ((token_counts.cumsum() - (token_counts + 1) // 2) * count // total).tolist()
    return [
        Microbatch([payload for _, payload in group], architecture)
        for _, group in itertools.groupby(zip(indexes, payloads, strict=True), key=lambda pair: pair[0])
    ]


def split_chunks(microbatches: Sequence[Microbatch], max_row_count: int) -> list[list[Microbatch]]:
    """Split microbatches in order into groups of at most max_row_count rows, or of one larger microbatch."""
    chunks: list[list[Microbatch]] = []
    row_count = max_row_count
    for microbatch in microbatches:
        if row_count + microbatch.row_capacity > max_row_count:
            chunks.append([])
            row_count = 0
        chunks[-1].append(microbatch)
        row_count += microbatch.row_capacity
    return chunks
