"""A member's round log: one blob file for each round attempt, and one for each snapshot.

A version is attempted at most once in an epoch, so (epoch, version) identifies a round. The snapshot
with the same pair holds each of its parts at the version from which that round started, or at a later one.
"""

import re
from collections.abc import AsyncIterable, Container, Iterable, Iterator, Mapping
from contextlib import contextmanager
from enum import StrEnum
from typing import Final, NamedTuple

from splittune.common.buffers import Buffer
from splittune.replication.formats.blob_file import (
    BlobFile,
    BlobStream,
    stream_blob_file,
    sync_blob_file,
    write_blob_file,
)
from splittune.replication.ports import Disk

_ENTRY_NAME = re.compile(r"(round|snapshot|optimizer)-(\d+)-(\d+)")
_IDENTITY_NAME = "identity"
# Of the identity file. Releases before 0.4.0 refuse it; they would take tagged history rows for damage.
_DIRECTORY_FORMAT_VERSION: Final = 3
_PARTIAL_PREFIX = "partial-"  # Of the file that is about to replace an entry.
_PREPARED_PREFIX = "prepared-"  # Of a file with blobs that an entry is expected to have.
_PROBE_NAME = "probe"
_PROBE_SIZE_BYTES = 1 << 16


class EntryKind(StrEnum):
    ROUND = "round"
    SNAPSHOT = "snapshot"
    OPTIMIZER = "optimizer"  # Release 0.2.0 wrote the optimizer state here at a planned stop.


class LogEntry(NamedTuple):
    kind: EntryKind
    epoch: int
    version: int  # The version that the round produces.

    @property
    def file_name(self) -> str:
        return f"{self.kind}-{self.epoch:08d}-{self.version:012d}"


def parse_entry_names(file_names: Iterable[str]) -> list[LogEntry]:
    """Return the entries among file_names, in their order."""
    matches = map(_ENTRY_NAME.fullmatch, file_names)
    return [LogEntry(EntryKind(match[1]), int(match[2]), int(match[3])) for match in matches if match]


def get_snapshot_blob_name(part_name: str, version: int) -> str:
    return f"{part_name}@{version}"


def list_snapshot_parts(file: BlobFile, entry: LogEntry) -> dict[str, tuple[int, str]]:
    """Return each part's version and blob name, by part name. A name without a version is of the earliest."""
    names = (blob_name.partition("@") for blob_name in file.blob_names)
    return {name[0]: (int(name[2] or entry.version - 1), "".join(name)) for name in names}


class RoundLog:
    def __init__(self, disk: Disk) -> None:
        self.needs_identity_write = False
        self._disk = disk
        self._prepared_streams: dict[str, BlobStream] = {}  # By file name, until an entry takes one.
        self._open_prepared_names: set[str] = set()  # Of the files that are being written.

    async def prepare_blobs(self, key: str, blobs: Mapping[str, Buffer]) -> None:
        """Write blobs in advance, so that an entry that has all of them writes only its others.

        They belong to no entry until then, and a restart discards them. key must be unique.
        """
        with self._keep_prepared_file(name := _PREPARED_PREFIX + key):
            try:
                stream = await BlobStream.create(self._disk, name)
                for blob_name, blob in blobs.items():
                    await stream.append_blob(blob_name, blob)
                await stream.sync_blobs()
            except Exception:
                await self._disk.delete(name)
                raise
            self._prepared_streams[name] = stream

    async def delete_prepared_blobs(self, key: str) -> None:
        """Also after a cancelled `prepare_blobs`. Do nothing if an entry has taken them."""
        name = _PREPARED_PREFIX + key
        if self._prepared_streams.pop(name, None) is not None or name not in self._open_prepared_names:
            await self._disk.delete(name)

    async def write_entry(self, entry: LogEntry, blobs: Mapping[str, Buffer]) -> None:
        """Return once the entry is durable."""
        for name, stream in list(self._prepared_streams.items()):
            with self._keep_prepared_file(name):
                missing_names = await stream.list_missing_names(blobs)
                if missing_names is not None and self._prepared_streams.pop(name, None) is not None:
                    for blob_name in missing_names:
                        await stream.append_blob(blob_name, blobs[blob_name])
                    await stream.finish_file()
                    await self._disk.rename_file(name, entry.file_name)
                    return await self.sync_entry(entry)
        await write_blob_file(self._disk, entry.file_name, blobs)

    @contextmanager
    def _keep_prepared_file(self, name: str) -> Iterator[None]:
        self._open_prepared_names.add(name)
        try:
            yield
        finally:
            self._open_prepared_names.remove(name)

    async def stream_entry(self, entry: LogEntry, blobs: AsyncIterable[tuple[str, Buffer]]) -> None:
        """Like write_entry, for (blob name, blob) pairs that need not fit in memory.

        An existing entry is replaced atomically, and its links keep their content. A failure deletes only
        the incomplete file.
        """
        name, existing_names = entry.file_name, await self._disk.list_sizes()
        if name in existing_names and (await self.open_entry(entry)).blob_names:
            name = _PARTIAL_PREFIX + name
        if name in existing_names:
            await self._disk.delete(name)
        try:
            await stream_blob_file(self._disk, name, blobs)
        except Exception:
            await self._disk.delete(name)
            raise
        if name != entry.file_name:
            await self._disk.rename_file(name, entry.file_name)
            await self._disk.sync(entry.file_name)

    async def delete_partial_files(self, open_entries: Container[LogEntry]) -> None:
        """Delete what interrupted or unused writes have left. open_entries are those still being written."""
        names = await self._disk.list_sizes()
        partial_names = (name for name in names if name.startswith(_PARTIAL_PREFIX))
        for entry in parse_entry_names(name.removeprefix(_PARTIAL_PREFIX) for name in partial_names):
            if entry not in open_entries:
                await self._disk.delete(_PARTIAL_PREFIX + entry.file_name)
        for name in names:
            is_in_use = name in self._prepared_streams or name in self._open_prepared_names
            if name.startswith(_PREPARED_PREFIX) and not is_in_use:
                await self._disk.delete(name)

    async def sync_entry(self, entry: LogEntry) -> None:
        await sync_blob_file(self._disk, entry.file_name)

    async def try_sync_entry(self, entry: LogEntry) -> bool:
        """Like sync_entry, for a committed entry: a failure returns False and keeps the file."""
        try:
            await self._disk.sync(entry.file_name)
        except OSError:
            return False
        return True

    async def open_entry(self, entry: LogEntry) -> BlobFile:
        return await BlobFile.open(self._disk, entry.file_name)

    async def open_uncached_entry(self, entry: LogEntry) -> BlobFile:
        """Like open_entry, for reads that must come from the medium."""
        await self._disk.evict_cached_pages(entry.file_name)
        return await self.open_entry(entry)

    async def link_entry(self, entry: LogEntry, new_entry: LogEntry) -> None:
        """Return once new_entry is durable. It shares the content and the space of entry."""
        await self._disk.link_file(entry.file_name, new_entry.file_name)
        await self.sync_entry(new_entry)

    async def delete_entry(self, entry: LogEntry) -> None:
        await self._disk.delete(entry.file_name)

    async def list_entries(self) -> list[LogEntry]:
        """Return all entries, including uncommitted and torn ones."""
        return parse_entry_names(sorted(await self._disk.list_sizes()))

    async def get_size_bytes(self) -> int:
        """Return the total size of all entries."""
        sizes_bytes = await self._disk.list_sizes()
        return sum(size_bytes for name, size_bytes in sizes_bytes.items() if _ENTRY_NAME.fullmatch(name))

    async def get_free_bytes(self) -> int:
        return await self._disk.get_free_bytes()

    async def read_pool_id(self) -> str | None:
        """Return the pool that owns this disk. Also checks the directory's format version."""
        pool_id = await (await BlobFile.open(self._disk, _IDENTITY_NAME)).read_blob("pool_id")
        return None if pool_id is None else pool_id.decode()

    async def has_pool_id(self) -> bool:
        return _IDENTITY_NAME in await self._disk.list_sizes()

    async def read_job(self) -> tuple[str, bytes] | None:
        """Return the job_id and base_digest of this disk's pool. Releases before 0.3.1 wrote neither."""
        file = await BlobFile.open(self._disk, _IDENTITY_NAME)
        job_id, base_digest = await file.read_blob("job_id"), await file.read_blob("base_digest")
        return (job_id.decode(), base_digest) if job_id and base_digest else None

    async def write_pool_id(self, pool_id: str, job_id: str, base_digest: bytes) -> None:
        """Replace the identity file atomically."""
        blobs = {"pool_id": pool_id.encode(), "job_id": job_id.encode(), "base_digest": base_digest}
        self.needs_identity_write = True
        name = _PARTIAL_PREFIX + _IDENTITY_NAME if await self.has_pool_id() else _IDENTITY_NAME
        await write_blob_file(self._disk, name, blobs, _DIRECTORY_FORMAT_VERSION)
        if name != _IDENTITY_NAME:
            await self._disk.rename_file(name, _IDENTITY_NAME)
            await self._disk.sync(_IDENTITY_NAME)
        self.needs_identity_write = False

    async def has_current_identity(self) -> bool:
        """Return whether the identity file is intact and has this release's format version."""
        file = await BlobFile.open(self._disk, _IDENTITY_NAME)
        return file.format_version == _DIRECTORY_FORMAT_VERSION and await file.verify_blobs()

    async def sync_pool_id(self) -> None:
        await sync_blob_file(self._disk, _IDENTITY_NAME)

    async def probe_disk(self) -> None:
        """Raise OSError unless the disk accepts a durable write."""
        await write_blob_file(self._disk, _PROBE_NAME, {"zeros": bytes(_PROBE_SIZE_BYTES)})
        await self._disk.delete(_PROBE_NAME)
