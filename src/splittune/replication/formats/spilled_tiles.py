"""Committed weights that a member wrote from memory, because no reachable disk held them."""

import re

from splittune.common.buffers import Buffer
from splittune.replication.formats.blob_file import BlobFile, write_blob_file
from splittune.replication.ports import Disk


class SpilledTiles:
    """One blob file for each tile. The blob is named after the manifest hash of its version."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    async def write_tile(self, version: int, manifest_hash: bytes, tile_index: int, weights: Buffer) -> None:
        """Return once the tile is durable. A repeated call writes the same bytes, so it cannot tear them."""
        await write_blob_file(self._disk, _get_file_name(version, tile_index), {manifest_hash.hex(): weights})

    async def read_tile(self, version: int, manifest_hash: bytes, tile_index: int) -> bytes | None:
        file = await BlobFile.open(self._disk, _get_file_name(version, tile_index))
        return await file.read_blob(manifest_hash.hex())

    async def delete_tiles_before(self, version: int) -> None:
        for name in sorted(await self._disk.list_sizes()):
            if (match := re.fullmatch(r"spill-(\d+)-\d+", name)) and int(match[1]) < version:
                await self._disk.delete(name)


def _get_file_name(version: int, tile_index: int) -> str:
    return f"spill-{version:012d}-{tile_index:06d}"
