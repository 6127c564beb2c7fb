"""Reads a file long after its checksum was verified. Unlike a memory map, it cannot return changed bytes."""

import hashlib
import os
import weakref
import zlib
from array import array
from pathlib import Path
from typing import NoReturn

from splittune.common.errors import InvalidInputError

_BLOCK_BYTES = 2**13
_SCAN_BYTES = 2**20


class DamagedFileError(InvalidInputError):
    """A file is unreadable, or does not have the expected content."""


class CheckedFile:
    """Every read returns bytes of the content that has `sha256`, or raises DamagedFileError.

    It keeps 4 bytes of memory for each 8 KiB. Threads and forked processes can share it.
    """

    def __init__(self, path: Path) -> None:
        """Read the whole file once. Raises OSError."""
        self.path = path
        self.is_damaged = False  # True once a read has failed.
        self._checksums = array("I")
        digest = hashlib.sha256()
        with path.open("rb") as file:
            while content := file.read(_SCAN_BYTES):
                digest.update(content)
                self._checksums.extend(_compute_checksums(memoryview(content)))
            self.size_bytes = file.tell()
            self._descriptor = os.dup(file.fileno())
        weakref.finalize(self, os.close, self._descriptor)
        self.sha256 = digest.hexdigest()

    def read_range(self, start: int, end: int, descriptor: int | None = None) -> memoryview:
        """Return a writable copy of bytes start to end - 1. descriptor selects a copy of the file."""
        if not 0 <= start <= end <= self.size_bytes:
            self._raise_damage(f"it has {self.size_bytes} bytes; expected bytes {start} to {end}")
        first_index, end_index = start // _BLOCK_BYTES, -(-end // _BLOCK_BYTES)
        offset = first_index * _BLOCK_BYTES
        content = memoryview(bytearray(min(end_index * _BLOCK_BYTES, self.size_bytes) - offset))
        try:
            read_bytes = os.preadv(self._descriptor if descriptor is None else descriptor, [content], offset)
        except OSError as error:
            self._raise_damage(str(error))
        if _compute_checksums(content[:read_bytes]) != self._checksums[first_index:end_index]:
            self._raise_damage(f"its content has changed near bytes {start} to {end}")
        return content[start - offset : end - offset]

    def _raise_damage(self, cause: str) -> NoReturn:
        self.is_damaged = True
        raise DamagedFileError(f"{self.path} is damaged: {cause}")


def _compute_checksums(content: memoryview) -> "array[int]":
    starts = range(0, len(content), _BLOCK_BYTES)
    return array("I", [zlib.crc32(content[start : start + _BLOCK_BYTES]) for start in starts])
