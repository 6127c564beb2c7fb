"""A member's round log: one blob file for each round attempt, and one for each snapshot.

A version is attempted at most once in an epoch, so (epoch, version) identifies a round. The snapshot
with the same pair holds the state from which that round started.
"""

import re
from collections.abc import Mapping
from enum import StrEnum
from typing import NamedTuple

from splittune.common.buffers import Buffer
from splittune.replication.formats.blob_file import BlobFile, sync_blob_file, write_blob_file
from splittune.replication.ports import Disk

_IDENTITY_NAME = "identity"
_PROBE_NAME = "probe"
_PROBE_SIZE_BYTES = 1 << 16


class EntryKind(StrEnum):
    ROUND = "round"
    SNAPSHOT = "snapshot"
    OPTIMIZER = "optimizer"  # The states after a committed round, written at a planned stop.


class LogEntry(NamedTuple):
    kind: EntryKind
    epoch: int
    version: int  # The version that the round produces.

    @property
    def file_name(self) -> str:
        return f"{self.kind}-{self.epoch:08d}-{self.version:012d}"


class RoundLog:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    async def write_entry(self, entry: LogEntry, blobs: Mapping[str, Buffer]) -> None:
        """Return once the entry is durable."""
        await write_blob_file(self._disk, entry.file_name, blobs)

    async def sync_entry(self, entry: LogEntry) -> None:
        await sync_blob_file(self._disk, entry.file_name)

    async def open_entry(self, entry: LogEntry) -> BlobFile:
        return await BlobFile.open(self._disk, entry.file_name)

    async def delete_entry(self, entry: LogEntry) -> None:
        await self._disk.delete(entry.file_name)

    async def list_entries(self) -> list[LogEntry]:
        """Return all entries, including uncommitted and torn ones."""
        names = sorted(await self._disk.list_sizes())
        matches = (re.fullmatch(r"(round|snapshot|optimizer)-(\d+)-(\d+)", name) for name in names)
        return [LogEntry(EntryKind(match[1]), int(match[2]), int(match[3])) for match in matches if match]

    async def read_pool_id(self) -> str | None:
        """Return the pool that owns this disk. Also checks the directory's format version."""
        pool_id = await (await BlobFile.open(self._disk, _IDENTITY_NAME)).read_blob("pool_id")
        return None if pool_id is None else pool_id.decode()

    async def write_pool_id(self, pool_id: str) -> None:
        await write_blob_file(self._disk, _IDENTITY_NAME, {"pool_id": pool_id.encode()})

    async def sync_pool_id(self) -> None:
        await sync_blob_file(self._disk, _IDENTITY_NAME)

    async def probe_disk(self) -> None:
        """Raise OSError unless the disk accepts a durable write."""
        await write_blob_file(self._disk, _PROBE_NAME, {"zeros": bytes(_PROBE_SIZE_BYTES)})
        await self._disk.delete(_PROBE_NAME)
