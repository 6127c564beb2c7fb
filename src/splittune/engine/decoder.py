"""The back's forward pass for completions: batches of token trees, with each token's keys and values kept.

It reads the weights that it is given in place. The rounds' packed copy cannot serve: it lacks the average,
and may hold a version that has not committed.
"""

import math
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, cast

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.decoding.attention import Forest
from splittune.engine.kernels.decoding.interpreter import Queries, run_instructions
from splittune.engine.kernels.decoding.tracing import Trace
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.inference.token_table import Selection, TokenQuery
from splittune.inference.word_search import SearchResult, WordSearch
from splittune.job.architecture import Architecture
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.completions import MAX_WORD_COUNT

_SELECTED_TOKEN_COUNT = MAX_WORD_COUNT + 2
_MIN_ROW_COUNT = 64
# A look-up may copy its tensor, as from a file. The instructions run whenever this much has been looked up.
_MAX_HELD_WEIGHT_BYTES = 64 << 20


@dataclass(eq=False, slots=True)
class Row:
    """A token of an unfinished note, and what the back has computed from it and its ancestors."""

    parent: "Row | None"
    position: int
    inputs: npt.NDArray[np.floating[Any]]  # [hidden_size], of one type in all rows
    weights_key: Hashable = None  # Identifies the weights that gave the fields below. None: they are invalid.
    keys_and_values: npt.NDArray[np.float32] | None = None
    address: int = 0  # Of keys_and_values.
    query: TokenQuery | None = None
    selection: Selection | None = None  # The answer to query.


class Decoder:
    """Not thread-safe. It allocates its buffers as batches need them."""

    def __init__(
        self, architecture: Architecture, cut_layer: int, packed_weights: PackedWeights | None = None
    ) -> None:
        """packed_weights supplies the frozen matrices of a job with adapters."""
        self._model = architecture, cut_layer, packed_weights
        self.computed_row_count = 0
        self._head_size = architecture.head_size
        self._trace: Trace | None = None
        block_value_count = 2 * architecture.key_value_head_count * architecture.head_size
        self._stored_value_count = (architecture.layer_count - cut_layer) * block_value_count
        self.row_size_bytes = FLOAT32_BYTES * (self._stored_value_count + architecture.hidden_size)

    def compile_kernel(self) -> None:
        """Otherwise the first completion would wait for the compiler."""
        queries = _build_queries(np.zeros(1, np.int64), [])
        run_instructions(Trace(*self._model, 1).code, 0, 0, 0, self._build_forest([]), queries)

    def run_searches(
        self,
        weights: WeightSource,
        weights_key: Hashable,
        searches: Sequence[tuple[Sequence[Row], WordSearch]],
    ) -> list[SearchResult | None]:
        """Run a level of each search on the rows of its tree, in one batch. None marks non-finite logits.

        Equal keys must stand for equal weights. No two trees may share a row.
        """
        queries = {rows[index]: query for rows, search in searches for index, query in search.queries.items()}
        all_rows = [row for rows, _ in searches for row in rows]
        self._compute_rows(weights, weights_key, all_rows, queries, searches[0][1].table.order)
        results = []
        for rows, search in searches:
            selections = {index: cast(Selection, rows[index].selection) for index in search.queries}
            is_finite = all(math.isfinite(selection.range_probability) for selection in selections.values())
            results.append(search.rank_candidates(selections) if is_finite else None)
        return results

    def _compute_rows(
        self,
        weights: WeightSource,
        weights_key: Hashable,
        rows: Sequence[Row],
        queries: Mapping[Row, TokenQuery],
        token_order: npt.NDArray[np.int64],
    ) -> None:
        """Make rows valid for weights_key, and answer queries."""
        queried_rows = [
            row for row, query in queries.items() if row.weights_key != weights_key or row.query != query
        ]
        batch = [
            *queried_rows,
            *(row for row in rows if row.weights_key != weights_key and row not in queries),
        ]
        if not batch:
            return
        trace = self._get_trace(max(len(batch), *(row.position + 1 for row in batch)))
        # NumPy would release the GIL for each row's copy, and then wait for it (journal/1803).
        inputs = np.frombuffer(b"".join(row.inputs.data for row in batch), batch[0].inputs.dtype)
        trace.inputs[: len(batch)] = inputs.reshape(len(batch), -1)
        for row in batch:
            row.weights_key = row.query = row.selection = None
            if row.keys_and_values is None:
                row.keys_and_values = np.empty(self._stored_value_count, np.float32)
                row.address = row.keys_and_values.ctypes.data
        forest = self._build_forest([*batch, *(row for row in rows if row.weights_key is not None)])
        results = _build_queries(token_order, [queries[row] for row in queried_rows])
        _run_trace(trace, weights, len(batch), forest, results)
        answers = results.totals.tolist(), results.token_ids.tolist(), results.probabilities.tolist()
        for index, (row, total, token_ids, probabilities) in enumerate(
            zip(queried_rows, *answers, strict=True)
        ):
            tokens = [item for item in zip(token_ids, probabilities, strict=True) if item[1]]
            row.query = query = queries[row]
            tokens += ((token_id, trace.probabilities.item(index, token_id)) for token_id in query.token_ids)
            row.selection = Selection(total, tokens)
        for row in batch:
            row.weights_key = weights_key
        self.computed_row_count += len(batch)

    def _get_trace(self, row_count: int) -> Trace:
        if self._trace is None or self._trace.max_row_count < row_count:
            self._trace = Trace(*self._model, max(_MIN_ROW_COUNT, 1 << (row_count - 1).bit_length()))
        return self._trace

    def _build_forest(self, rows: Sequence[Row]) -> Forest:
        indexes: dict[Row | None, int] = {None: -1} | {row: index for index, row in enumerate(rows)}
        tokens = np.array([(row.address, indexes[row.parent], row.position) for row in rows], np.int64)
        return Forest(tokens.reshape(-1, 3), np.empty(len(rows), np.int64), self._head_size)


def _build_queries(token_order: npt.NDArray[np.int64], queries: Sequence[TokenQuery]) -> Queries:
    shape = len(queries), _SELECTED_TOKEN_COUNT
    ranges = np.array([(query.start, query.stop) for query in queries], np.int64).reshape(-1, 2)
    return Queries(
        token_order, ranges, np.empty(len(queries)), np.zeros(shape, np.int64), np.zeros(shape, np.float32)
    )


def _run_trace(trace: Trace, weights: WeightSource, row_count: int, forest: Forest, queries: Queries) -> None:
    code, start, held_bytes = trace.code, 0, 0
    held_arrays: list[npt.NDArray[np.float32]] = []
    for name, index, column in trace.weight_slots:
        if held_bytes >= _MAX_HELD_WEIGHT_BYTES and held_arrays[-1].ndim == 2:  # A matrix is a sole weight.
            run_instructions(code, start, index, row_count, forest, queries)
            start, held_arrays, held_bytes = index, [], 0
        array = np.asarray(weights[name], np.float32)
        if array.strides[-1] != FLOAT32_BYTES:
            array = np.ascontiguousarray(array)
        held_arrays.append(array)
        held_bytes += array.nbytes
        code.operands[index, column] = array.ctypes.data
        code.operands[index, column + 1] = array.strides[0] if array.ndim == 2 else 0
    run_instructions(code, start, len(code.opcodes), row_count, forest, queries)
