"""Reads the tiles that release 0.2.0 wrote from memory, because no reachable disk held them."""

import re

from splittune.replication.formats.blob_file import BlobFile
from splittune.replication.ports import Disk


class SpilledTiles:
    """One blob file for each tile. The blob is named after the manifest hash of its version."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    async def read_tile(self, version: int, manifest_hash: bytes, tile_index: int) -> bytes | None:
        file = await BlobFile.open(self._disk, _get_file_name(version, tile_index))
        return await file.read_blob(manifest_hash.hex())

    async def delete_tiles_before(self, version: int) -> None:
        for name in sorted(await self._disk.list_sizes()):
            if (match := re.fullmatch(r"spill-(\d+)-\d+", name)) and int(match[1]) < version:
                await self._disk.delete(name)


def _get_file_name(version: int, tile_index: int) -> str:
    return f"spill-{version:012d}-{tile_index:06d}"
