"""The rows of each device's latest completion request, in memory only. No I/O; callers pass the current time.

A row keeps its activations, so new weights cost a computation but no upload; see `engine.decoder.Row`.
"""

from collections import OrderedDict
from typing import NamedTuple

import numpy as np

from splittune.engine.decoder import Row
from splittune.inference.word_search import TokenTree
from splittune.job.server_cost import COMPLETION_CACHE_BYTES
from splittune.protocol.completions import CompleteRequest

MAX_IDLE_SECONDS = 30.0
_ROW_OVERHEAD_BYTES = 2_048  # Its Python objects.


class _Entry(NamedTuple):
    front_id: bytes
    rows: dict[tuple[Row | None, int], Row]  # By parent and token id.
    store_time: float


class CachedTree(NamedTuple):
    rows: list[Row]
    is_extension: bool  # It has all rows of the device's previous request, and more.


class PromptCache:
    def __init__(self, hidden_size: int, row_size_bytes: int) -> None:
        self.size_bytes = 0
        self._hidden_size = hidden_size
        self._row_size_bytes = row_size_bytes + _ROW_OVERHEAD_BYTES
        self._entries: OrderedDict[int, _Entry] = OrderedDict()  # By device key; the oldest first.

    def find_rows(self, device_key: int, request: CompleteRequest, tree: TokenTree) -> CachedTree | None:
        """Return the rows of tree, or None if one is neither in request nor in the device's entry."""
        entry = self._entries.get(device_key)
        cached_rows = entry.rows if entry and entry.front_id == request.front_id else {}
        inputs = np.frombuffer(request.activations, "<f2").reshape(-1, self._hidden_size)
        cached_count, rows = len(tree.parents) - len(inputs), list[Row]()
        for index, (parent_index, token_id) in enumerate(zip(tree.parents, tree.token_ids, strict=True)):
            parent = rows[parent_index] if index else None
            if index >= cached_count:  # The copy lets the request's body be freed.
                row_inputs = np.frombuffer(inputs[index - cached_count].tobytes(), "<f2")
                rows.append(Row(parent, parent.position + 1 if parent else 0, row_inputs))
            elif row := cached_rows.get((parent, token_id)):
                rows.append(row)
            else:
                return None
        return CachedTree(rows, is_extension=0 < len(cached_rows) == cached_count < len(rows))

    def store_rows(
        self, device_key: int, front_id: bytes, tree: TokenTree, rows: list[Row], now: float
    ) -> None:
        """Replace the device's entry, and evict the oldest ones beyond the limit, but never the newest."""
        self._remove_entry(device_key)
        keys = ((row.parent, token_id) for row, token_id in zip(rows, tree.token_ids, strict=True))
        self._entries[device_key] = _Entry(front_id, dict(zip(keys, rows, strict=True)), now)
        self.size_bytes += len(rows) * self._row_size_bytes
        while self.size_bytes > COMPLETION_CACHE_BYTES and len(self._entries) > 1:
            self._remove_entry(next(iter(self._entries)))

    def remove_idle_entries(self, now: float) -> None:
        for device_key, entry in list(self._entries.items()):
            if now - entry.store_time >= MAX_IDLE_SECONDS:
                self._remove_entry(device_key)

    def _remove_entry(self, device_key: int) -> None:
        if entry := self._entries.pop(device_key, None):
            self.size_bytes -= len(entry.rows) * self._row_size_bytes
