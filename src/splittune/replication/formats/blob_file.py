"""A write-once file of named blobs, each with its own checksum.

Layout: magic, format version (uint32), index size (uint32), checksum of those fields and the index,
the index (a MessagePack map from name to offset, size and checksum), then the blobs. A damaged or
unreadable blob reads as missing and leaves the others readable.

In format version 2, which is written as a stream, the index follows the blobs, and the header's index only
locates it. Version 3 has the layout of version 1; only a data directory's identity file has it.
"""

import asyncio
import struct
from collections.abc import AsyncIterable, Collection, Mapping, Sequence
from typing import Literal

import msgspec
import xxhash

from splittune.common.buffers import Buffer
from splittune.common.errors import SplittuneError
from splittune.replication.ports import Disk, is_damage_error

FORMAT_VERSION = 3
_MAGIC = b"SPLTBLOB"
_PREFIX = struct.Struct("<8sII")
_HEADER_SIZE_BYTES = _PREFIX.size + 16
_MAX_INDEX_SIZE_BYTES = 1 << 26
_INDEX_LOCATION = struct.Struct("<QQ16s")
_STREAM_DATA_OFFSET = _HEADER_SIZE_BYTES + _INDEX_LOCATION.size
_MAX_INLINE_CHECKSUM_BYTES = 16 << 20  # About 1 ms, which is less than a thread waits for the GIL.
_VERIFIED_BLOB_COUNT = 32  # In one call of the disk.
_WRITE_SIZE_BYTES = 4 << 20
_SYNC_INTERVAL_BYTES = 64 << 20  # More unwritten pages would delay the syncs of other files.
_Index = dict[str, tuple[int, int, bytes]]


class UnsupportedFormatError(SplittuneError):
    """A file was written by a later release."""


def compute_checksum(data: Buffer) -> bytes:
    """Return a 128-bit checksum that detects corruption. It is not collision-resistant."""
    return xxhash.xxh3_128_digest(data)


async def compute_checksums(buffers: Sequence[Buffer]) -> list[bytes]:
    """Return each buffer's checksum, without occupying the event loop for long."""

    def compute_all() -> list[bytes]:
        return list(map(compute_checksum, buffers))

    is_small = sum(map(len, buffers)) <= _MAX_INLINE_CHECKSUM_BYTES
    return compute_all() if is_small else await asyncio.to_thread(compute_all)


async def write_blob_file(
    disk: Disk, name: str, blobs: Mapping[str, Buffer], format_version: Literal[1, 3] = 1
) -> None:
    """Write blobs and return once they are durable."""
    index: _Index = {}
    await _extend_index(index, 0, blobs)
    buffers = [_encode_header(format_version, msgspec.msgpack.encode(index)), *blobs.values()]
    try:
        await disk.write(name, 0, buffers)
    except OSError as error:
        if not is_damage_error(error):
            raise
        await disk.delete(name)  # A write into part of an unreadable block fails too.
        await disk.write(name, 0, buffers)
    await sync_blob_file(disk, name)


async def stream_blob_file(disk: Disk, name: str, blobs: AsyncIterable[tuple[str, Buffer]]) -> None:
    """Like write_blob_file, with only a few megabytes of (blob name, blob) pairs in memory at a time."""
    stream = await BlobStream.create(disk, name)
    async for blob_name, blob in blobs:
        await stream.append_blob(blob_name, blob)
    await stream.finish_file()


class BlobStream:
    """Writes a file of format version 2, which has no readable blob before `finish_file`."""

    def __init__(self, disk: Disk, name: str) -> None:
        self.name = name
        self._disk = disk
        self._index: _Index = {}
        self._batch: dict[str, Buffer] = {}
        self._batch_bytes = self._offset = self._synced_offset = 0

    @classmethod
    async def create(cls, disk: Disk, name: str) -> "BlobStream":
        await disk.write(name, 0, [bytes(_STREAM_DATA_OFFSET)])  # Invalidates any earlier content.
        return cls(disk, name)

    async def append_blob(self, blob_name: str, blob: Buffer) -> None:
        self._batch[blob_name], self._batch_bytes = blob, self._batch_bytes + len(blob)
        if self._batch_bytes >= _WRITE_SIZE_BYTES:
            await self._write_batch()
            if self._offset - self._synced_offset >= _SYNC_INTERVAL_BYTES:
                await self.sync_blobs()

    async def sync_blobs(self) -> None:
        await self._write_batch()
        await sync_blob_file(self._disk, self.name)
        self._synced_offset = self._offset

    async def list_missing_names(self, blobs: Mapping[str, Buffer]) -> list[str] | None:
        """Return what the synced file lacks of blobs, or None if it has other blobs or has lost any."""
        if any(name not in blobs or len(blobs[name]) != size for name, (_, size, _) in self._index.items()):
            return None
        checksums = await compute_checksums([blobs[name] for name in self._index])
        is_equal = checksums == [checksum for _, _, checksum in self._index.values()]
        is_whole = (await self._disk.list_sizes()).get(self.name) == _STREAM_DATA_OFFSET + self._offset
        return [name for name in blobs if name not in self._index] if is_equal and is_whole else None

    async def finish_file(self) -> None:
        """Return once the file is durable."""
        disk, name = self._disk, self.name
        index_offset = await _extend_index(self._index, self._offset, self._batch)
        encoded_index = msgspec.msgpack.encode(self._index)
        await disk.write(name, _STREAM_DATA_OFFSET + self._offset, [*self._batch.values(), encoded_index])
        await sync_blob_file(disk, name)  # So a valid header shows that no blob is torn.
        location = _INDEX_LOCATION.pack(index_offset, len(encoded_index), compute_checksum(encoded_index))
        await disk.write(name, 0, [_encode_header(2, location)])
        await sync_blob_file(disk, name)

    async def _write_batch(self) -> None:
        if batch := self._batch:
            await self._disk.write(self.name, _STREAM_DATA_OFFSET + self._offset, list(batch.values()))
            self._offset = await _extend_index(self._index, self._offset, batch)
            self._batch, self._batch_bytes = {}, 0


async def _extend_index(index: _Index, offset: int, blobs: Mapping[str, Buffer]) -> int:
    """Add blobs, which start at offset, and return the offset after them."""
    checksums = await compute_checksums(list(blobs.values()))
    for (blob_name, blob), checksum in zip(blobs.items(), checksums, strict=True):
        index[blob_name] = (offset, len(blob), checksum)
        offset += len(blob)
    return offset


def _encode_header(format_version: int, index: bytes) -> bytes:
    prefix = _PREFIX.pack(_MAGIC, format_version, len(index))
    return prefix + compute_checksum(prefix + index) + index


async def sync_blob_file(disk: Disk, name: str) -> None:
    """Make the file durable, or delete it: after a failed sync, a later one succeeds without writing."""
    try:
        await disk.sync(name)
    except OSError:
        await disk.delete(name)
        raise


async def read_unless_damaged(disk: Disk, name: str, offset: int, size_bytes: int) -> bytes | None:
    """Like `Disk.read`, but return None if the range contains an unreadable block."""
    try:
        return await disk.read(name, offset, size_bytes)
    except OSError as error:
        if not is_damage_error(error):
            raise
        return None


class BlobFile:
    """Reads the intact blobs of a file. A missing file, or one with a damaged index, has none."""

    def __init__(self, disk: Disk, name: str, index: _Index, data_offset: int, format_version: int) -> None:
        self.format_version = format_version  # 0 for a missing or damaged file.
        self._disk = disk
        self._name = name
        self._index = index
        self._data_offset = data_offset

    @classmethod
    async def open(cls, disk: Disk, name: str) -> "BlobFile":
        async def read_range(offset: int, size_bytes: int) -> bytes:
            return await read_unless_damaged(disk, name, offset, size_bytes) or b""

        empty_file = cls(disk, name, {}, 0, 0)
        header = await read_range(0, _HEADER_SIZE_BYTES)
        if len(header) < _HEADER_SIZE_BYTES:
            return empty_file
        _, format_version, index_size = _PREFIX.unpack_from(header)
        encoded_index = await read_range(_HEADER_SIZE_BYTES, min(index_size, _MAX_INDEX_SIZE_BYTES))
        if compute_checksum(header[: _PREFIX.size] + encoded_index) != header[_PREFIX.size :]:
            return empty_file
        if format_version not in range(1, FORMAT_VERSION + 1):
            raise UnsupportedFormatError(
                f"{name} has format_version={format_version}; this release reads 1 to {FORMAT_VERSION}"
            )
        data_offset = _HEADER_SIZE_BYTES + index_size
        if format_version == 2:
            offset, size_bytes, checksum = _INDEX_LOCATION.unpack(encoded_index)
            encoded_index = await read_range(data_offset + offset, size_bytes)
            if compute_checksum(encoded_index) != checksum:
                return empty_file
        return cls(
            disk, name, msgspec.msgpack.decode(encoded_index, type=_Index), data_offset, format_version
        )

    @property
    def blob_names(self) -> Collection[str]:
        """Those in the index, including damaged ones."""
        return self._index.keys()

    async def verify_blobs(self, blob_names: Collection[str] | None = None) -> bool:
        """Return whether the given blobs of the index are intact; by default all."""
        blobs = [(self, name) for name in (self._index if blob_names is None else blob_names)]
        for start in range(0, len(blobs), _VERIFIED_BLOB_COUNT):
            if None in await self.read_blobs(blobs[start : start + _VERIFIED_BLOB_COUNT]):
                return False
        return True

    def get_size_bytes(self, blob_name: str) -> int:
        return self._index[blob_name][1]

    @staticmethod
    async def read_blobs(blobs: Sequence[tuple["BlobFile", str]]) -> list[bytes | None]:
        """Return each (file, indexed blob name), or None if it is damaged. The files share one disk."""
        ranges, checksums = [], []
        for file, blob_name in blobs:
            offset, size_bytes, checksum = file._index[blob_name]
            ranges.append((file._name, file._data_offset + offset, size_bytes))
            checksums.append(checksum)
        try:
            contents = await blobs[0][0]._disk.read_ranges(ranges) if blobs else []
        except OSError as error:
            if not is_damage_error(error):
                raise
            contents = [await read_unless_damaged(blobs[0][0]._disk, *item) or b"" for item in ranges]
        return [
            content if compute_checksum(content) == checksum else None
            for content, checksum in zip(contents, checksums, strict=True)
        ]

    async def read_blob(self, blob_name: str) -> bytes | None:
        """Return the blob, or None if it is absent or damaged."""
        return (await self.read_blobs([(self, blob_name)]))[0] if blob_name in self._index else None
