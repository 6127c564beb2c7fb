"""Makes a kept checkpoint's weights the pool's next version (journal/1821).

Every member first converts its own verified copy into a round's updates, and writes its share of them to its
log's disk, while training continues. One round without steps then logs and applies them like any others, so
no later recovery needs the checkpoint. Only that round's commit changes the replicated state, so a failure
before it leaves no trace.
"""

import asyncio
import contextlib
import itertools
import mmap
import uuid
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from splittune.common.buffers import Buffer
from splittune.common.checked_file import DamagedFileError
from splittune.common.concurrency import run_all
from splittune.engine.replacements import iterate_replacements
from splittune.engine.tiles import Tile
from splittune.job.architecture import WeightShapes
from splittune.model.checkpoint_files import open_checkpoint
from splittune.protocol.checkpoint_catalog import SavedCheckpoint
from splittune.protocol.control import RevertWeights, SetSettings, describe_conflict, get_catalog
from splittune.protocol.messages import RejectionCause, WeightKind
from splittune.protocol.steering import Revert
from splittune.replication.interface import MemberInfo, PoolUnavailableError
from splittune.replication.member import Member
from splittune.server.checkpoints.replicator import CheckpointReplicator
from splittune.server.checkpoints.store import UNCOMMITTED_LIFETIME, CheckpointStore
from splittune.server.disk_calls import run_disk_call
from splittune.server.interface import build_rejection
from splittune.server.peers import PEER_ERRORS, REPLACEMENT_PATH, PeerClient


class Reverter:
    def __init__(
        self,
        *,
        member: Member,
        store: CheckpointStore,
        replicator: CheckpointReplicator,
        peers: PeerClient,
        tiles: Sequence[Tile],
        shapes: WeightShapes,
        timeout_seconds: float,
    ) -> None:
        self._member = member
        self._store = store
        self._replicator = replicator
        self._peers = peers
        self._tiles = tiles
        self._shapes = shapes
        self._timeout_seconds = timeout_seconds
        self._revert_lock, self._preparation_lock = asyncio.Lock(), asyncio.Lock()
        self._expiry_tasks: dict[str, asyncio.Task[None]] = {}  # By the checkpoint's sha256, like the next.
        self._entry_keys: dict[str, str] = {}  # Of the prepared log entries.

    async def revert_weights(self, checkpoint_version: int, after_version: int) -> Revert:
        """Return the revert to checkpoint_version that follows after_version, and commit it if there is none.

        Raises InvalidInputError, RequestError for a conflict, or PoolUnavailableError if a retry may succeed.
        """
        member = self._member
        async with self._revert_lock:
            await member.wait_until_current()
            if self._find_revert(checkpoint_version, after_version) is None:
                await self._commit_revert(self._replicator.get_checkpoint(checkpoint_version), after_version)
            else:  # The earlier attempt may have ended before its proof of the commit, and its last check.
                await self._execute_command(SetSettings({}, after_version=after_version))
            if (revert := self._find_revert(checkpoint_version, after_version)) is None:
                raise PoolUnavailableError("the members or the checkpoints changed during the revert")
            if undo_checkpoint := get_catalog(member.ledger.control).get_checkpoint(revert.undo_version):
                await self._replicator.confirm_copies(undo_checkpoint)
            return revert

    async def prepare_replacements(self, sha256: str) -> None:
        """Give the member the updates that restore a checkpoint, until a round takes them or they expire."""
        replacements = self._member.replacements
        async with self._preparation_lock:
            if sha256 not in replacements:
                replacements[sha256] = await self._prepare_updates(sha256)
            if task := self._expiry_tasks.get(sha256):
                task.cancel()
            self._expiry_tasks[sha256] = asyncio.create_task(self._expire_replacements(sha256))

    async def _prepare_updates(self, sha256: str) -> list[Buffer]:
        store = self._store
        await self._delete_entry(sha256)  # A round may have taken the updates, and then aborted.
        # For the updates' file, the log entry, and a copy of the checkpoint that the revert saves.
        await store.check_log_space(3 * store.checkpoint_bytes)
        async with store.export_saved(sha256) as source_path, store.create_temporary_path() as path:
            try:
                updates = await run_disk_call(self._member, self._map_updates, source_path, sha256, path)
            except DamagedFileError as error:  # The next attempt replaces the copy.
                raise PoolUnavailableError(str(error)) from error
        key = self._entry_keys[sha256] = uuid.uuid4().hex
        await self._member.prepare_log_entry(key, updates)
        return updates

    async def _expire_replacements(self, sha256: str) -> None:
        await asyncio.sleep(UNCOMMITTED_LIFETIME * self._timeout_seconds)
        async with self._preparation_lock:
            self._member.replacements.pop(sha256, None)
            await self._delete_entry(sha256)

    async def _delete_entry(self, sha256: str) -> None:
        if key := self._entry_keys.pop(sha256, None):
            with contextlib.suppress(OSError):  # The log's next truncation deletes it.
                await self._member.delete_prepared_entry(key)

    def _map_updates(self, source_path: Path, sha256: str, path: Path) -> list[Buffer]:
        """The updates are as large as the weights and their average, so they stay in the page cache."""
        weights = open_checkpoint(source_path, sha256).weights
        average = weights[WeightKind.AVERAGE]  # Some pins of earlier releases have nothing else.
        updates = iterate_replacements(
            self._tiles, self._shapes, weights.get(WeightKind.LIVE, average), average
        )
        with path.open("w+b") as file:
            offsets = list(itertools.accumulate(map(file.write, updates), initial=0))
            file.flush()
            content = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        return [content[start:stop] for start, stop in itertools.pairwise(offsets)]

    def _find_revert(self, checkpoint_version: int, after_version: int) -> Revert | None:
        """Raises RequestError if after_version is not this pool's, or if another revert has followed it."""
        ledger = self._member.ledger
        revert = next((revert for revert in ledger.reverts if revert.version > after_version), None)
        if after_version > ledger.version:
            message = f"{after_version=} is beyond the pool's version={ledger.version}"
        elif revert and revert.checkpoint_version != checkpoint_version:
            message = f"another revert has committed since {after_version=}; check the status and repeat"
        else:
            return revert
        raise build_rejection(RejectionCause.CONFLICT, message)

    async def _commit_revert(self, checkpoint: SavedCheckpoint, after_version: int) -> None:
        def build_command(undo_checkpoint: SavedCheckpoint, epoch: int) -> RevertWeights:
            undo_checkpoint = replace(undo_checkpoint, name=f"before-revert-{undo_checkpoint.version}")
            return RevertWeights(checkpoint, undo_checkpoint, epoch, after_version=after_version)

        ledger = self._member.ledger
        draft = build_command(SavedCheckpoint(version=ledger.version, sha256=""), epoch=0)
        if conflict := describe_conflict(ledger.control, draft):
            raise build_rejection(RejectionCause.CONFLICT, conflict)
        if not self._member.is_serving:
            raise PoolUnavailableError(self._member.get_status().detail)
        # The save is last, because it lacks the steps that are acked between it and the revert.
        await self._prepare_members(checkpoint)
        async with self._replicator.save_latest() as undo_checkpoint:
            await self._execute_command(
                build_command(undo_checkpoint, await self._prepare_members(checkpoint))
            )

    async def _execute_command(self, command: RevertWeights | SetSettings) -> None:
        async with asyncio.timeout(self._timeout_seconds):
            await self._member.execute_command(command)

    async def _prepare_members(self, checkpoint: SavedCheckpoint) -> int:
        """Return an epoch all of whose members have the updates. Raises PoolUnavailableError."""

        async def prepare_peer(info: MemberInfo) -> None:
            path = f"{REPLACEMENT_PATH}/{checkpoint.sha256}"
            try:
                async with self._peers.send_request("PUT", info, path, self._timeout_seconds):
                    pass
            except PEER_ERRORS as error:
                raise PoolUnavailableError(
                    f"member_id={info.member_id} has not loaded the checkpoint of "
                    f"version={checkpoint.version}; its log names the cause"
                ) from error

        await self.prepare_replacements(checkpoint.sha256)  # First, because its error has the cause.
        status = self._member.get_status()
        await run_all(prepare_peer(info) for info in status.members if info.member_id != status.member_id)
        return status.epoch
