"""Collections that use 8 bytes of memory per item, for devices with millions of notes."""

import os
import tempfile
import weakref
from array import array
from pathlib import Path

import numpy as np
import numpy.typing as npt

Keys = npt.NDArray[np.uint64]

_MAX_BUFFER_BYTES = 2**20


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

    def append_blob(self, blob: bytes) -> None:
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
    def __getitem__(self, index: int) -> str:
        return self.get_blob(index).decode()

    def append_text(self, text: str) -> None:
        self.append_blob(text.encode())


class KeyCounter:
    """A multiset of 64-bit keys, as sorted runs whose sizes at least halve. Adding is amortized O(log n)."""

    def __init__(self) -> None:
        self._runs: list[Keys] = []

    def add_keys(self, keys: Keys) -> None:
        runs, size = [keys], len(keys)
        while self._runs and len(self._runs[-1]) <= 2 * size:
            runs.append(self._runs.pop())
            size += len(runs[-1])
        self._runs.append(np.concatenate(runs))
        self._runs[-1].sort()

    def get_counts(self, keys: Keys) -> npt.NDArray[np.int64]:
        order = keys.argsort()  # Ascending searches hit the cache.
        sorted_keys = keys[order]
        counts = np.zeros(len(keys), np.int64)
        for run in self._runs:
            counts[order] += run.searchsorted(sorted_keys, "right") - run.searchsorted(sorted_keys)
        return counts
