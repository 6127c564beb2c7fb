"""Each device's last committed step. Every member reads and writes thousands of rows in each round.

A sorted index replaces a dict, whose lookups miss the cache, and the digest is incremental (journal/0205).
"""

import struct

import numpy as np
import numpy.typing as npt

from splittune.protocol.identifiers import HASH_SIZE_BYTES
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.replication.formats.row_checksums import compute_row_checksums

# A device's last committed step, and the chain hash of its list including that step.
SESSION_DTYPE = np.dtype([("record", STEP_RECORD_DTYPE), ("chain_hash", f"V{HASH_SIZE_BYTES}")])
Sessions = npt.NDArray[np.void]
# Its step_number, sequence and chain_hash. Reading a field of one row through NumPy is slower.
SESSION_POSITION = struct.Struct(f"<Q24xI28x{HASH_SIZE_BYTES}s")

_ROW_DTYPE = np.dtype(f"V{SESSION_DTYPE.itemsize}")  # NumPy copies a structured row field by field.
_WORD_COUNT = SESSION_DTYPE.itemsize // 8
_SCRUBBED_ROW_COUNT = 4096  # By each digest.
# Copying a larger table would stall the event loop, so it reserves address space, which costs no memory.
_MAX_COPIED_ROW_COUNT, _RESERVED_ROW_COUNT = 1 << 12, 1 << 23


class SessionTable:
    def __init__(self) -> None:
        # In the order of the devices' first steps. Row 0 stays zero: it is the session of all other devices.
        self._rows = np.zeros(1, _ROW_DTYPE)
        self._checksums = np.zeros(1, np.uint64)  # By row.
        self._checksum_total = 0
        self._next_scrubbed_index = 1
        # Both end with a sentinel, so that every search returns a valid position.
        self._sorted_keys = np.array([np.iinfo(np.uint64).max], np.uint64)
        self._row_indexes = np.zeros(1, np.intp)

    def __len__(self) -> int:
        return len(self._sorted_keys) - 1

    def get_session(self, device_key: int) -> bytes:
        """Return one device's row of SESSION_DTYPE; all zeros for a device with no committed step."""
        position = self._sorted_keys.searchsorted(np.uint64(device_key))
        index = self._row_indexes.item(position) if self._sorted_keys.item(position) == device_key else 0
        session: bytes = self._rows.item(index)
        return session

    def get_sessions(self, device_keys: npt.NDArray[np.uint64]) -> Sessions:
        return self._rows.take(self._find_rows(device_keys)).view(SESSION_DTYPE)

    def store_sessions(self, sessions: Sessions) -> None:
        """Insert or replace sessions, which has each device at most once."""
        device_keys = sessions["record"]["device_key"]
        indexes = self._find_rows(device_keys)
        if (is_new := indexes == 0).any():
            indexes[is_new] = self._add_rows(device_keys[is_new])
        rows = np.ascontiguousarray(sessions).view(_ROW_DTYPE)
        self._rows.put(indexes, rows)
        self._update_checksums(indexes, rows)

    def get_bytes(self) -> memoryview:
        """Return a view of all sessions, in the order of their insertion."""
        return self._rows[1 : len(self) + 1].view(np.uint8).data

    def compute_digest(self) -> bytes:
        """Return the sum of the rows' checksums. Each call rereads some rows, to reveal damaged memory."""
        start = self._next_scrubbed_index
        stop = min(start + _SCRUBBED_ROW_COUNT, len(self) + 1)
        self._update_checksums(np.arange(start, stop), self._rows[start:stop])
        self._next_scrubbed_index = stop if stop <= len(self) else 1
        return self._checksum_total.to_bytes(8, "little")

    def _find_rows(self, device_keys: npt.NDArray[np.uint64]) -> npt.NDArray[np.intp]:
        order = device_keys.argsort()  # Ascending searches share their cache lines.
        positions = np.empty_like(order)
        positions[order] = self._sorted_keys.searchsorted(device_keys[order])
        return np.where(self._sorted_keys[positions] == device_keys, self._row_indexes[positions], 0)

    def _add_rows(self, device_keys: npt.NDArray[np.uint64]) -> npt.NDArray[np.intp]:
        indexes, order = len(self) + 1 + np.arange(len(device_keys)), device_keys.argsort()
        positions = self._sorted_keys.searchsorted(device_keys[order])
        self._sorted_keys = np.insert(self._sorted_keys, positions, device_keys[order])
        self._row_indexes = np.insert(self._row_indexes, positions, indexes[order])
        if len(self) >= len(self._rows):
            capacity = max(2 * len(self), _RESERVED_ROW_COUNT * (len(self) > _MAX_COPIED_ROW_COUNT))
            rows, checksums = np.zeros(capacity, _ROW_DTYPE), np.zeros(capacity, np.uint64)
            rows[: len(self._rows)], checksums[: len(self._rows)] = self._rows, self._checksums
            self._rows, self._checksums = rows, checksums
        return indexes

    def _update_checksums(self, indexes: npt.NDArray[np.intp], rows: npt.NDArray[np.void]) -> None:
        checksums = compute_row_checksums(rows.view("<u8").reshape(-1, _WORD_COUNT))
        change = int((checksums - self._checksums[indexes]).sum())
        self._checksum_total = (self._checksum_total + change) % 2**64
        self._checksums[indexes] = checksums
