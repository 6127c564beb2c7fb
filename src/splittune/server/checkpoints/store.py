"""One server's checkpoint files: its copies of the catalog's checkpoints, and temporary exports.

A download is first written to a temporary file, so that a slow client never holds a version.
"""

import asyncio
import contextlib
import logging
import os
import random
import shutil
import time
import uuid
from collections.abc import AsyncIterator, Iterable, Sequence
from pathlib import Path

from splittune.common.concurrency import ChangeSignal
from splittune.common.durability import commit_file, evict_cached_pages, hash_file, sync_path
from splittune.job.server_cost import ServerCost
from splittune.model.checkpoint_files import write_checkpoint
from splittune.protocol.control import get_catalog
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.replication.formats.round_log import parse_entry_names
from splittune.replication.interface import MemberInfo, PoolUnavailableError
from splittune.replication.member import Member
from splittune.replication.ports import is_damage_error
from splittune.server.disk_calls import run_disk_call
from splittune.server.peers import PEER_ERRORS, REPLICA_PATH, PeerClient
from splittune.server.reads import PoolReader

_logger = logging.getLogger(__name__)
# In timeouts. A file that the catalog lacks may belong to a command that has not committed yet.
UNCOMMITTED_LIFETIME = 30
_SPARE_COPY_COUNT = 1  # Of the weights: covers the optimizer state, and the next rounds of the log.


class DiskSpaceError(PoolUnavailableError):
    """The file would take space that the round log needs."""


class CheckpointStore:
    def __init__(
        self,
        directory: Path,
        member: Member,
        reader: PoolReader,
        peers: PeerClient,
        timeout_seconds: float,
        cost: ServerCost,
    ) -> None:
        self.directory = directory
        self.checkpoint_bytes = len(WeightKind) * reader.weight_bytes
        self.replacement_signal = ChangeSignal()
        self._member = member
        self._reader = reader
        self._peers = peers
        self._timeout_seconds = timeout_seconds
        self._cost = cost
        self._export_lock = asyncio.Lock()
        self._fetch_lock = asyncio.Lock()
        self._pending_sha256s: list[str] = []  # Of this server's saves in progress; their files never expire.
        self._committed_sha256s: set[str] = set()  # Of files that this process has seen in the catalog.
        self._durable_sha256s: set[str] = set()
        self._replacement_count = 0  # Of the data directory.
        member.set_checkpoint_probe(self._list_durable_versions)

    async def load_files(self) -> None:
        """Count the files of earlier processes as copies. Call it once, before the member runs."""

        def prepare_directory() -> set[str]:
            # Listed first, since the next calls may outlast the timeout. Releases 0.3.x wrote candidates.
            temporary_paths = [*self.directory.glob(".tmp*"), *self.directory.glob(".candidate-*")]
            self.directory.mkdir(exist_ok=True)
            for path in temporary_paths:
                path.unlink()
            # Content is synced before its rename, but a file can exist although that rename's sync failed.
            sync_path(self.directory)
            sync_path(self.directory.parent)
            return {path.stem for path in self.directory.glob("*.safetensors")}

        # The member reports a failed or frozen disk, and `_fetch_file` syncs later.
        with contextlib.suppress(OSError):
            async with asyncio.timeout(self._timeout_seconds):
                self._durable_sha256s = await asyncio.to_thread(prepare_directory)
        self._member.replacement_observers.append(self.forget_files)

    def forget_files(self) -> None:
        """Count no file as a copy until it is found in the replaced data directory."""
        self._durable_sha256s.clear()
        self._replacement_count += 1
        self.replacement_signal.notify()

    def get_path(self, sha256: str) -> Path:
        return self.directory / f"{sha256}.safetensors"

    @contextlib.asynccontextmanager
    async def export_latest(self, kinds: Iterable[WeightKind]) -> AsyncIterator[tuple[Path, PoolVersion]]:
        """Yield a temporary checkpoint file that contains every step acked before the call."""
        async with self.create_temporary_path() as path:
            async with self._export_lock, self._reader.hold_latest() as (pool_version, held):
                weights = {kind: held.get_weights(kind) for kind in kinds}
                self._check_free_space(len(weights))
                await run_disk_call(self._member, write_checkpoint, path, pool_version, held.shapes, weights)
            yield path, pool_version

    @contextlib.asynccontextmanager
    async def export_state(self) -> AsyncIterator[Path]:
        """Like export_latest, for the stream of `state_export`."""
        async with self.create_temporary_path() as path:
            async with self._export_lock, self._member.hold_state() as state:
                self._check_free_space(len(WeightKind))
                await run_disk_call(self._member, state.write_file, path)
            yield path

    @contextlib.asynccontextmanager
    async def export_saved(self, sha256: str) -> AsyncIterator[Path]:
        """Yield the verified local copy of a checkpoint, or else a temporary one."""
        await self.discard_corrupt_file(sha256)
        if (path := self.get_path(sha256)).exists():
            yield path
        else:
            async with self.create_temporary_path() as path:
                await self._download_file(sha256, path, is_temporary=True)
                yield path

    @contextlib.asynccontextmanager
    async def add_file(self, path: Path, sha256: str) -> AsyncIterator[None]:
        """Rename an export to a durable copy, which does not expire during the block."""
        self._pending_sha256s.append(sha256)
        try:
            async with self._fetch_lock:
                await self.check_log_space(0)  # A download may have finished during the export.
                await self._publish_file(path, sha256)
            yield
        finally:
            self._pending_sha256s.remove(sha256)

    async def check_log_space(self, size_bytes: int) -> None:
        """Raise DiskSpaceError unless the log can reach its bound after size_bytes more are stored."""
        max_log_bytes = self._cost.get_log_bytes(max(1, len(self._member.get_status().registered_members)))

        def measure_spare_bytes() -> int:
            data_directory, log_bytes = self.directory.parent, 0
            for entry in parse_entry_names(os.listdir(data_directory)):
                with contextlib.suppress(FileNotFoundError):
                    log_bytes += (data_directory / entry.file_name).stat().st_size
            return shutil.disk_usage(self.directory).free - max(0, max_log_bytes - log_bytes)

        await self._create_directory()
        if (missing_bytes := size_bytes - await run_disk_call(self._member, measure_spare_bytes)) > 0:
            raise DiskSpaceError(
                f"{self.directory} has {missing_bytes=} for a checkpoint beside a full round log"
            )

    def list_held_sha256s(self) -> list[str]:
        """Return the files that count as copies, whether or not this server's ledger lists them."""
        sha256s = sorted(self._durable_sha256s) if self._member.holds_copies else []
        return [sha256 for sha256 in sha256s if self.get_path(sha256).exists()]

    def list_held_versions(self) -> list[int]:
        """Return the checkpoints of the catalog of which this server has a copy."""
        if not self._member.holds_copies:
            return []
        self._durable_sha256s = set(self.list_held_sha256s())  # Heartbeats then omit a deleted file too.
        return sorted(self._list_durable_versions())

    async def fetch_verified_file(self, sha256: str) -> Path:
        """Return the path of a durable local copy, and download one if it is absent or corrupt.

        The lifetime of a file that the catalog lacks starts again.
        """
        async with self._fetch_lock:
            await self._member.check_directory()
            await self._discard_corrupt_file(sha256)
            path = await self._fetch_file(sha256)
            await run_disk_call(self._member, os.utime, path)
            return path

    async def discard_corrupt_file(self, sha256: str) -> None:
        async with self._fetch_lock:
            await self._member.check_directory()
            await self._discard_corrupt_file(sha256)

    async def request_copy(self, peer: MemberInfo, sha256: str) -> None:
        """Return once peer has verified or fetched its copy. Raises one of PEER_ERRORS."""
        async with self._peers.send_request("PUT", peer, f"{REPLICA_PATH}/{sha256}", self._timeout_seconds):
            pass

    async def delete_expired_files(self) -> None:
        async with self._fetch_lock:
            while self._member.is_serving and self._list_expired_files():
                await self._member.wait_until_current()  # An outdated ledger could lack a checkpoint.
                await self._member.check_directory()
                for path in self._list_expired_files()[:1]:  # The list is outdated after an await.
                    self._durable_sha256s.discard(path.name.removesuffix(".safetensors"))
                    await run_disk_call(self._member, path.unlink)

    async def _discard_corrupt_file(self, sha256: str) -> None:
        """Rename a local copy that is unreadable or does not match sha256. Needs _fetch_lock."""
        path = self.get_path(sha256)
        if path.exists() and not await run_disk_call(self._member, _is_file_intact, path, sha256):
            _logger.warning("%s is corrupt; replacing it with another server's copy", path)
            self._durable_sha256s.discard(sha256)
            await run_disk_call(self._member, path.replace, path.with_suffix(".corrupt"))

    async def _fetch_file(self, sha256: str) -> Path:
        """Return the path of a durable local copy, downloading it if necessary. Needs _fetch_lock."""
        path = self.get_path(sha256)
        if path.exists():
            if sha256 not in self._durable_sha256s:
                await self._publish_file(path, sha256)
            return path
        self._durable_sha256s.discard(sha256)
        async with self.create_temporary_path() as temporary_path:
            await self._download_file(sha256, temporary_path, is_temporary=False)
            await self._publish_file(temporary_path, sha256)
        return path

    async def _download_file(self, sha256: str, path: Path, *, is_temporary: bool) -> None:
        """Write an intact copy from any other server to path. Raises PoolUnavailableError."""
        self._check_free_space(kind_count=1)
        status = self._member.get_status()
        others = [info for info in status.registered_members if info not in status.members]
        reasons = []
        for peer in [*self._shuffle_peers(status.members), *self._shuffle_peers(others)]:
            try:
                await self._download_from_peer(peer, sha256, path, is_temporary)
                if await run_disk_call(self._member, hash_file, path) == sha256:
                    return
                _logger.warning("member_id=%s has a corrupt copy of sha256=%s", peer.member_id, sha256)
                # The peer would otherwise count as a holder until its next scrub.
                await self.request_copy(peer, sha256)
                reasons.append(f"{peer.member_id}: its copy was corrupt")
            except PEER_ERRORS as error:  # Also an error of the local disk.
                reasons.append(f"{peer.member_id}: {str(error) or type(error).__name__}")
        raise PoolUnavailableError(f"cannot copy the checkpoint with sha256={sha256}: {'; '.join(reasons)}")

    def _check_free_space(self, kind_count: int) -> None:
        """Refuse a temporary file that would fill the disk, which would stop the round log."""
        required_bytes = (kind_count + _SPARE_COPY_COUNT) * self._reader.weight_bytes
        if (free_bytes := shutil.disk_usage(self.directory).free) < required_bytes:
            _logger.warning(
                message := f"{self.directory} has {free_bytes=}; a checkpoint has {required_bytes=}"
            )
            raise DiskSpaceError(message)

    def _shuffle_peers(self, members: Sequence[MemberInfo]) -> list[MemberInfo]:
        member_id = self._member.get_status().member_id
        peers = [info for info in members if info.member_id != member_id]
        return random.sample(peers, len(peers))

    async def _download_from_peer(
        self, peer: MemberInfo, sha256: str, path: Path, is_temporary: bool
    ) -> None:
        await run_disk_call(self._member, path.write_bytes, b"")
        request = self._peers.send_request("GET", peer, f"{REPLICA_PATH}/{sha256}", self._timeout_seconds)
        async with request as response:
            size_bytes = response.content_length or 0
            if is_temporary:
                self._check_free_space(round(size_bytes / self._reader.weight_bytes))
            else:
                await self.check_log_space(size_bytes)
            async for chunk in response.content.iter_any():
                await run_disk_call(self._member, _append_chunk, path, chunk)

    @contextlib.asynccontextmanager
    async def create_temporary_path(self) -> AsyncIterator[Path]:
        await self._create_directory()
        path = self.directory / f".tmp{uuid.uuid4().hex}"
        try:
            yield path
        finally:
            await run_disk_call(self._member, path.unlink, missing_ok=True)

    async def _create_directory(self) -> None:
        """It may have been deleted. The call would block the event loop if the file system is frozen."""
        await self._member.check_directory()
        await run_disk_call(self._member, self.directory.mkdir, exist_ok=True)

    async def _publish_file(self, path: Path, sha256: str) -> None:
        self._durable_sha256s.discard(sha256)
        replacement_count = self._replacement_count
        await run_disk_call(self._member, commit_file, path, self.get_path(sha256))
        await run_disk_call(self._member, sync_path, self.directory.parent)
        if replacement_count != self._replacement_count:
            raise OSError(f"{self.directory} was replaced while {sha256=} was synced")
        self._durable_sha256s.add(sha256)

    def _list_durable_versions(self) -> frozenset[int]:
        """Like `list_held_versions`, without access to the disk."""
        checkpoints = get_catalog(self._member.ledger.control).checkpoints
        return frozenset(entry.version for entry in checkpoints if entry.sha256 in self._durable_sha256s)

    def _list_catalog_sha256s(self) -> set[str]:
        return {entry.sha256 for entry in get_catalog(self._member.ledger.control).checkpoints}

    def _list_expired_files(self) -> list[Path]:
        if self._member.get_rollback_evidence():  # A file may be in the catalog of the lost versions.
            return []
        catalog_sha256s, paths = self._list_catalog_sha256s(), list(self.directory.glob("[!.]*"))
        self._committed_sha256s = (self._committed_sha256s | catalog_sha256s) & {path.stem for path in paths}
        expiry_time = time.time() - UNCOMMITTED_LIFETIME * self._timeout_seconds
        return [
            path
            for path in paths
            if path.stem not in {*catalog_sha256s, *self._pending_sha256s}
            and (path.stem in self._committed_sha256s or path.stat().st_mtime < expiry_time)
        ]


def _append_chunk(path: Path, chunk: bytes) -> None:
    """Closing a file that a hung thread writes to would block the event loop, so each call opens its own."""
    with path.open("ab") as file:
        file.write(chunk)


def _is_file_intact(path: Path, sha256: str) -> bool:
    """Return whether the disk, rather than the page cache, holds content that matches sha256."""
    try:
        evict_cached_pages(path)
        return hash_file(path) == sha256
    except OSError as error:
        if not is_damage_error(error):
            raise
        return False
