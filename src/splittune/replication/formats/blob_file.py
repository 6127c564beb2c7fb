"""A write-once file of named blobs, each with its own checksum.

Layout: magic, format version (uint32), index size (uint32), checksum of those fields and the index,
the index (a MessagePack map from name to offset, size and checksum), then the blobs. A damaged blob
reads as missing and leaves the others readable.
"""

import asyncio
import struct
from collections.abc import Mapping

import msgspec
import xxhash

from splittune.common.buffers import Buffer
from splittune.common.errors import SplittuneError
from splittune.replication.ports import Disk

FORMAT_VERSION = 1
_MAGIC = b"SPLTBLOB"
_PREFIX = struct.Struct("<8sII")
_HEADER_SIZE_BYTES = _PREFIX.size + 16
_MAX_INDEX_SIZE_BYTES = 1 << 26
_BLOBS_PER_YIELD = 64
_Index = dict[str, tuple[int, int, bytes]]


class UnsupportedFormatError(SplittuneError):
    """A file was written by a later release."""


def compute_checksum(data: Buffer) -> bytes:
    """Return a 128-bit checksum that detects corruption. It is not collision-resistant."""
    return xxhash.xxh3_128_digest(data)


async def write_blob_file(disk: Disk, name: str, blobs: Mapping[str, Buffer]) -> None:
    """Write blobs and return once they are durable."""
    index: _Index = {}
    offset = 0
    for blob_name, blob in blobs.items():
        index[blob_name] = (offset, len(blob), compute_checksum(blob))
        offset += len(blob)
        if len(index) % _BLOBS_PER_YIELD == 0:
            await asyncio.sleep(0)  # Hashing gigabytes at once would delay heartbeats.
    encoded_index = msgspec.msgpack.encode(index)
    prefix = _PREFIX.pack(_MAGIC, FORMAT_VERSION, len(encoded_index))
    header = prefix + compute_checksum(prefix + encoded_index) + encoded_index
    await disk.write(name, 0, [header, *blobs.values()])
    await sync_blob_file(disk, name)


async def sync_blob_file(disk: Disk, name: str) -> None:
    """Make the file durable, or delete it: after a failed sync, a later one succeeds without writing."""
    try:
        await disk.sync(name)
    except OSError:
        await disk.delete(name)
        raise


class BlobFile:
    """Reads the intact blobs of a file. A missing file, or one with a damaged index, has none."""

    def __init__(self, disk: Disk, name: str, index: _Index, data_offset: int) -> None:
        self._disk = disk
        self._name = name
        self._index = index
        self._data_offset = data_offset

    @classmethod
    async def open(cls, disk: Disk, name: str) -> "BlobFile":
        empty_file = cls(disk, name, {}, 0)
        header = await disk.read(name, 0, _HEADER_SIZE_BYTES)
        if len(header) < _HEADER_SIZE_BYTES:
            return empty_file
        _, format_version, index_size = _PREFIX.unpack_from(header)
        encoded_index = await disk.read(name, _HEADER_SIZE_BYTES, min(index_size, _MAX_INDEX_SIZE_BYTES))
        if compute_checksum(header[: _PREFIX.size] + encoded_index) != header[_PREFIX.size :]:
            return empty_file
        if format_version != FORMAT_VERSION:
            raise UnsupportedFormatError(
                f"{name} has format_version={format_version}; this release reads {FORMAT_VERSION}"
            )
        index = msgspec.msgpack.decode(encoded_index, type=_Index)
        return cls(disk, name, index, _HEADER_SIZE_BYTES + index_size)

    async def verify_blobs(self) -> bool:
        """Return whether every blob of the index is intact."""
        return all([await self.read_blob(name) is not None for name in self._index])

    async def read_blob(self, blob_name: str) -> bytes | None:
        """Return the blob, or None if it is absent or damaged."""
        if blob_name not in self._index:
            return None
        offset, size_bytes, checksum = self._index[blob_name]
        blob = await self._disk.read(self._name, self._data_offset + offset, size_bytes)
        return blob if compute_checksum(blob) == checksum else None
