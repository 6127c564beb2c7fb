"""A round's steps as they arrive through a `StepFeed`, and the microbatches that are certain so far.

The final microbatches are those of a round that had all its steps from the start, so the times at which the
steps arrived change no result (journal/1560).
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from splittune.engine.batches import (
    Partition,
    count_stable_microbatches,
    count_stale_microbatches,
    list_valid_counts,
    partition_notes,
)
from splittune.engine.interface import TOKENS_PER_STALE_TOKEN, StepFeed
from splittune.engine.kernels.layers.uploads import IS_FLOAT16
from splittune.engine.kernels.program.task_graph import Tokens
from splittune.engine.kernels.program.task_queue import Int64Array
from splittune.engine.weight_store import ArrayHold
from splittune.protocol.messages import StepPayload


class RestartError(Exception):
    """A round that has emitted nothing must start again."""


class RoundSteps:
    def __init__(
        self,
        payloads: Sequence[StepPayload],
        feed: StepFeed,
        concatenate: Callable[[Sequence[StepPayload]], Tokens],
        max_fed_token_count: int,
        max_chunk_token_count: int,
    ) -> None:
        self._feed, self._fed_steps, self._concatenate = feed, feed.steps, concatenate
        self._max_chunk_token_count = max_chunk_token_count
        self._max_stale_step_count: int | None = None
        self.stale_weights: ArrayHold | None = None  # For `unrounded_products`.
        self.max_fed_token_count = 0 if self.is_closed else max_fed_token_count
        self.stale_count = 0  # Of the leading microbatches.
        self.is_stale_count_final = True
        tokens = concatenate([*payloads, *self._fed_steps.payloads])
        # The threads read storage, which keeps its addresses. tokens is the part of it that is in use.
        length = 1 + (self.max_fed_token_count or len(tokens.labels))
        self.storage = Tokens._make(np.empty((length, *array.shape[1:]), array.dtype) for array in tokens)
        self.tokens = Tokens._make(array[:0] for array in self.storage)
        self._append_tokens(tokens)
        self.partition = self._partition_notes()

    @property
    def is_closed(self) -> bool:
        return self._fed_steps.is_closed

    @property
    def ready_count(self) -> int:
        """The number of leading microbatches whose tokens and version are certain."""
        return self._count_stable_microbatches() if self.is_stale_count_final else self.stale_count

    def allow_stale_steps(self, max_step_count: int, weights: ArrayHold | None) -> None:
        """max_step_count is of the initial payloads. Call it before any microbatch starts.

        With weights, a float16 step can be stale only if they are acquired.
        """
        self.stale_weights = weights
        if len(self.partition.microbatch_starts) == 2:
            self._max_stale_step_count, self.is_stale_count_final = max_step_count, False
            self._update_stale_count()

    def read_feed(self) -> bool:
        """Return whether the feed has changed. Raises RestartError if too few steps follow the stale ones."""
        earlier_steps, self._fed_steps = self._fed_steps, self._feed.steps
        if earlier_steps.is_closed or earlier_steps is self._fed_steps:
            return False
        if payloads := self._fed_steps.payloads[len(earlier_steps.payloads) :]:
            self._append_tokens(self._concatenate(payloads))
            self.partition = self._partition_notes()
        token_starts = self.partition.token_starts
        if self.is_closed and TOKENS_PER_STALE_TOKEN * token_starts[self.stale_count] > token_starts[-1]:
            raise RestartError
        self._update_stale_count()
        return True

    def report_progress(self, backward_count: int) -> None:
        """backward_count microbatches have left their forward pass."""
        if not self.is_closed:
            start, stop = self.tokens.label_starts[
                self.partition.token_starts[[backward_count, self.ready_count]]
            ]
            self._feed.computed_token_count = len(self.tokens.labels) - int(stop - start)

    def count_stale_steps(self) -> int:
        return int(np.count_nonzero(self.tokens.step_stops <= self.partition.token_starts[self.stale_count]))

    def list_valid_counts(self) -> Int64Array:
        return list_valid_counts(self.partition.token_starts, self.tokens.step_stops, self.stale_count)

    def _count_stable_microbatches(self) -> int:
        token_starts = self.partition.token_starts
        return len(token_starts) - 1 if self.is_closed else count_stable_microbatches(token_starts)

    def _update_stale_count(self) -> None:
        if self._max_stale_step_count is not None and not self.is_stale_count_final:
            token_starts = self.partition.token_starts[: self._count_stable_microbatches() + 1]
            step_stops = self.tokens.step_stops[
                : self._max_stale_step_count + self._fed_steps.stale_step_count
            ]
            is_float16 = self.tokens.upload_addresses[step_stops - 1, IS_FLOAT16]
            if self.stale_weights and is_float16.any() and not self.stale_weights.acquire():
                step_stops = step_stops[: is_float16.argmax()]
            token_count = token_starts[-1] if self.is_closed else math.inf
            self.stale_count = count_stale_microbatches(token_starts, step_stops, token_count)
            # The microbatches of the last steps that may be stale become stable only with later steps.
            is_covered = token_starts[-1] >= step_stops.max(initial=0)
            self.is_stale_count_final = self._fed_steps.is_stale_count_final and bool(is_covered)

    def _append_tokens(self, tokens: Tokens) -> None:
        token_count, label_count = len(self.tokens.segment_lengths), len(self.tokens.labels)
        if label_count + len(tokens.labels) >= len(self.storage.labels):
            raise AssertionError(f"the feed exceeds max_fed_token_count={self.max_fed_token_count}")
        tokens = tokens._replace(
            step_stops=tokens.step_stops + token_count,
            label_starts=tokens.label_starts + label_count,
            label_order=tokens.label_order + label_count,
        )
        # The first new element of label_starts equals the last earlier one.
        earlier_tokens = self.tokens._replace(label_starts=self.tokens.label_starts[:-1])
        arrays = []
        fields: list[Sequence[npt.NDArray[Any]]] = [self.storage, earlier_tokens, tokens]
        for storage, earlier, array in zip(*fields, strict=True):
            storage[len(earlier) : len(earlier) + len(array)] = array
            arrays.append(storage[: len(earlier) + len(array)])
        self.tokens = Tokens._make(arrays)

    def _partition_notes(self) -> Partition:
        tokens = self.tokens
        return partition_notes(tokens.note_lengths, tokens.segment_lengths, self._max_chunk_token_count)
