"""Collections that use 8 bytes of memory per item, for devices with millions of notes."""

import os
import tempfile
import weakref
from array import array
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
import numpy.ma  # `np.unique` would import it in each forked device, for 20 ms and 6 MB (journal/bugs/1446).
import numpy.typing as npt

Keys = npt.NDArray[np.uint64]
Counts = npt.NDArray[np.int64]

ID_SEPARATOR = b"\xff"  # It occurs in no UTF-8 text.
_MAX_BUFFER_BYTES = 2**20
_READ_BYTES = 2**16


class BlobList:
    """Byte strings. Past the first MiB, they move to an unnamed temporary file in directory."""

    def __init__(self, directory: Path | None = None) -> None:
        self._directory = directory
        self._offsets = array("Q", [0])
        self._buffer = bytearray()  # The content from _file_size_bytes on.
        self._file_descriptor = -1
        self._file_size_bytes = 0

    def __len__(self) -> int:
        return len(self._offsets) - 1

    def get_blob(self, index: int) -> bytes | bytearray:
        start, end = self._offsets[index], self._offsets[index + 1]
        if start < self._file_size_bytes:
            return os.pread(self._file_descriptor, end - start, start)
        return self._buffer[start - self._file_size_bytes : end - self._file_size_bytes]

    def iterate_blobs(self, start_index: int, end_index: int) -> Iterator[bytes | bytearray]:
        """Like `get_blob` for each index of the range, with one read for many blobs."""
        chunk, chunk_offset = b"", 0
        for index in range(start_index, end_index):
            start, end = self._offsets[index], self._offsets[index + 1]
            if chunk_offset + len(chunk) < end <= self._file_size_bytes:
                size_bytes = min(max(end - start, _READ_BYTES), self._file_size_bytes - start)
                chunk, chunk_offset = os.pread(self._file_descriptor, size_bytes, start), start
            is_in_chunk = end <= self._file_size_bytes
            yield chunk[start - chunk_offset : end - chunk_offset] if is_in_chunk else self.get_blob(index)

    def append_blob(self, blob: bytes | bytearray) -> None:
        """Raises OSError, and leaves the list unchanged, if the disk is full."""
        if len(self._buffer) > _MAX_BUFFER_BYTES:
            self._flush_buffer()
        self._buffer += blob
        self._offsets.append(self._file_size_bytes + len(self._buffer))

    def truncate_blobs(self, count: int) -> None:
        """Keep only the first count blobs."""
        del self._offsets[count + 1 :]
        self._file_size_bytes = min(self._file_size_bytes, self._offsets[-1])
        del self._buffer[self._offsets[-1] - self._file_size_bytes :]

    def _flush_buffer(self) -> None:
        if self._file_descriptor < 0:
            with tempfile.TemporaryFile(dir=self._directory) as file:
                self._file_descriptor = os.dup(file.fileno())
            weakref.finalize(self, os.close, self._file_descriptor)
        with open(self._file_descriptor, "wb", closefd=False) as writer:
            writer.seek(self._file_size_bytes)
            writer.write(self._buffer)
        self._file_size_bytes += len(self._buffer)
        self._buffer = bytearray()


class TextList(BlobList):
    """Notes. A blob is the UTF-8 text, and for a note with an id, ID_SEPARATOR and the id."""

    def __getitem__(self, index: int) -> str:
        return self.get_blob(index).partition(ID_SEPARATOR)[0].decode()

    def append_text(self, text: str, note_id: str | None = None) -> None:
        """An empty note_id stands for a note that the application added without an id."""
        self.append_blob(
            text.encode() if note_id is None else text.encode() + ID_SEPARATOR + note_id.encode()
        )


class KeyCounter:
    """A multiset of 64-bit keys, as sorted runs whose sizes at least halve. Adding is amortized O(log n)."""

    BATCH_SIZE = 2**14  # Bounds the temporary arrays of an operation on all keys.

    def __init__(self) -> None:
        self._runs: list[Keys] = []

    def __len__(self) -> int:
        return sum(map(len, self._runs))

    def add_keys(self, keys: Keys) -> None:
        if not len(keys):
            return
        runs, size = [keys], len(keys)
        while self._runs and len(self._runs[-1]) <= 2 * size:
            runs.append(self._runs.pop())
            size += len(runs[-1])
        self._runs.append(np.concatenate(runs))
        self._runs[-1].sort()

    def iterate_batches(self, omitted_batches: Iterable[Keys] = ()) -> Iterator[Keys]:
        """Yield the keys that omitted_batches lack, each once for every run that has it."""
        selections = [np.insert(run[1:] != run[:-1], 0, True) for run in self._runs]
        for keys in omitted_batches if self._runs else ():
            for run, is_selected in zip(self._runs, selections, strict=True):
                indexes = run.searchsorted(keys) % len(run)
                is_selected[indexes[run[indexes] == keys]] = False
        for run, is_selected in zip(self._runs, selections, strict=True):
            for start in range(0, len(run), self.BATCH_SIZE):
                yield run[start : start + self.BATCH_SIZE][is_selected[start : start + self.BATCH_SIZE]]

    def get_counts(self, keys: Keys) -> Counts:
        order = keys.argsort()  # Ascending searches hit the cache.
        sorted_keys = keys[order]
        counts = np.zeros(len(keys), np.int64)
        for run in self._runs:
            counts[order] += run.searchsorted(sorted_keys, "right") - run.searchsorted(sorted_keys)
        return counts

    def find_max_distances(self, keys: Keys, limit: int) -> Counts:
        """Return for each key the highest d from 0 to limit for which key + d is in the set, or -1."""
        order = keys.argsort()
        sorted_keys = keys[order]
        last_keys = sorted_keys + np.uint64(limit)
        sorted_distances = np.full(len(keys), -1, np.int64)
        for run in self._runs:
            distances = (run[run.searchsorted(last_keys, "right") - 1] - sorted_keys).view(np.int64)
            np.maximum(sorted_distances, distances, out=sorted_distances, where=distances <= limit)
        distances = np.empty_like(sorted_distances)
        distances[order] = sorted_distances
        return distances
