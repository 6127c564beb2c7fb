"""What a server writes to its disk at each start, for a recovery of the metadata store."""

from splittune.replication.formats.blob_file import BlobFile, compute_checksum, write_blob_file
from splittune.replication.ports import Disk

_STARTS_NAME = "starts"
_SETTINGS_NAME = "settings"
START_FILE_NAMES = frozenset([_STARTS_NAME, _SETTINGS_NAME])
_START_ID_BYTES = 4
_MAX_READ_BYTES = 1 << 16


def derive_start_id(incarnation: str) -> bytes:
    return compute_checksum(incarnation.encode())[:_START_ID_BYTES]


class StartFiles:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    async def record_start(self, incarnation: str, shared_settings: bytes) -> None:
        """The ids need no checksum, since a damaged one matches no manifest."""
        await self._disk.write(_STARTS_NAME, await self._get_size_bytes(), [derive_start_id(incarnation)])
        await self._disk.sync(_STARTS_NAME)
        if shared_settings != await self.read_shared_settings():
            await write_blob_file(self._disk, _SETTINGS_NAME, {"settings": shared_settings})

    async def read_start_ids(self) -> frozenset[bytes]:
        """Return the ids of the latest processes that have used this disk."""
        offset = max(0, await self._get_size_bytes() - _MAX_READ_BYTES)
        content = await self._disk.read(_STARTS_NAME, offset, _MAX_READ_BYTES)
        return frozenset(content[i : i + _START_ID_BYTES] for i in range(0, len(content), _START_ID_BYTES))

    async def read_shared_settings(self) -> bytes:
        """Return the settings that are fixed for the pool. Releases before 0.3.1 wrote none."""
        return await (await BlobFile.open(self._disk, _SETTINGS_NAME)).read_blob("settings") or b""

    async def _get_size_bytes(self) -> int:
        size_bytes = (await self._disk.list_sizes()).get(_STARTS_NAME, 0)
        return size_bytes - size_bytes % _START_ID_BYTES
