"""Reads the tiles that release 0.2.0 wrote from memory, because no reachable disk held them.

Each tile has a blob file, whose blob is named after the manifest hash of its version.
"""

import re

from splittune.replication.formats.blob_file import BlobFile
from splittune.replication.formats.peer_messages import PartDelta
from splittune.replication.formats.pool_record import LEDGER_PART, PoolRecord
from splittune.replication.ports import Disk


async def read_spilled_tile(disk: Disk, version: int, manifest_hash: bytes, tile_index: int) -> bytes | None:
    file = await BlobFile.open(disk, f"spill-{version:012d}-{tile_index:06d}")
    return await file.read_blob(manifest_hash.hex())


async def read_spilled_delta(
    disk: Disk, record: PoolRecord, part: int, held_version: int | None
) -> PartDelta | None:
    if part == LEDGER_PART or not record.has_separate_optimizer_state or held_version == record.version:
        return None
    weights = await read_spilled_tile(disk, record.version, record.manifest_hash, part)
    return None if weights is None else PartDelta(record.version, memoryview(weights), [])


async def delete_spilled_tiles(disk: Disk, end_version: int) -> None:
    for name in sorted(await disk.list_sizes()):
        if (match := re.fullmatch(r"spill-(\d+)-\d+", name)) and int(match[1]) < end_version:
            await disk.delete(name)
