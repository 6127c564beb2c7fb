"""Gives each checkpoint of the catalog its copies, and keeps them intact (journal/1380).

A checkpoint cannot be recomputed. It meets the durability policy before the command that adds it commits.
A server copies one that lacks copies if `CheckpointCopies` selects it, and always copies an operator's pin,
from which it predicts. It keeps each copy until the catalog drops the checkpoint, and rereads it at
intervals, so that damage is repaired while other copies are intact. No copy takes the round log's space.
"""

import contextlib
import functools
import logging
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

from msgspec.structs import replace

from splittune.common.concurrency import get_time
from splittune.common.durability import hash_file
from splittune.common.errors import InvalidInputError
from splittune.model.checkpoint_files import open_checkpoint
from splittune.protocol.checkpoint_catalog import SavedCheckpoint
from splittune.protocol.control import AddNamedCheckpoint, PinCheckpoint, describe_conflict, get_catalog
from splittune.protocol.durability import is_durable
from splittune.protocol.messages import RejectionCause, WeightKind
from splittune.replication.interface import MemberInfo, MemberState, PoolUnavailableError
from splittune.replication.member import Member
from splittune.server.checkpoints.store import CheckpointStore, DiskSpaceError
from splittune.server.disk_calls import run_disk_call
from splittune.server.interface import build_rejection
from splittune.server.peers import PEER_ERRORS

_logger = logging.getLogger(__name__)
_POLL_SECONDS = 1.0
_MIN_SCRUB_INTERVAL_SECONDS = 5.0
_SCRUB_TIME_FRACTION = 0.001  # Of one core and of the disk.
_MIN_COPY_BYTES_PER_SECOND = 20e6  # A substitute also copies a checkpoint whose transfer is slower.


class CheckpointReplicator:
    def __init__(self, member: Member, store: CheckpointStore, timeout_seconds: float) -> None:
        self._member = member
        self._store = store
        self._timeout_seconds = timeout_seconds
        self._shortage_times: dict[int, float] = {}  # By version: since when it lacks copies.
        self._scrub_times: dict[int, float] = {}  # By version: the last scrub of this server's copy.
        self._next_scrub_time = -math.inf

    @contextlib.asynccontextmanager
    async def save_latest(self) -> AsyncIterator[SavedCheckpoint]:
        """Yield a durable checkpoint of the current version, for the block to add to the catalog.

        It has both kinds of weights, so that it can be served and can replace the pool's weights.
        """
        store = self._store
        await store.check_log_space(store.checkpoint_bytes)
        async with store.export_latest(WeightKind) as (path, pool_version):
            checkpoint = SavedCheckpoint(
                version=pool_version.version,
                sha256=await run_disk_call(self._member, hash_file, path),
                step_count=pool_version.step_count,
                unix_time=time.time(),
            )
            async with store.add_file(path, checkpoint.sha256):
                holder_ids = await self._request_copies(checkpoint, [self._member.get_status().member_id])
                # The first copies may have expired while later ones were sent. Confirming a copy renews it.
                holder_ids = await self._request_copies(checkpoint, holder_ids)
                yield checkpoint
                # No timeout bounds a pause before the commit, so success is reported only after this check.
                if get_catalog(self._member.ledger.control).get_checkpoint(checkpoint.version):
                    await self._request_copies(checkpoint, holder_ids)

    async def pin_checkpoint(self, version: int | None, kind: WeightKind, after_version: int) -> None:
        """Pin a checkpoint of the catalog, or with version=None the latest one.

        Has no effect if a command has set or cleared the pin since after_version.
        """
        if version is None:
            async with self.save_latest() as checkpoint:
                command = PinCheckpoint(checkpoint, kind, is_new=True, after_version=after_version)
                await self._member.execute_command(command)
        else:
            checkpoint = self.get_checkpoint(version)
            path = await self._store.fetch_verified_file(checkpoint.sha256)
            (await run_disk_call(self._member, open_checkpoint, path)).get_weights(kind)
            await self._member.execute_command(PinCheckpoint(checkpoint, kind, after_version=after_version))
        # A retry returns the pin of an earlier attempt, which may have ended before its last check.
        pinned = self._member.ledger.control.pinned_checkpoint
        if pinned and (version is not None or pinned.sha256 != checkpoint.sha256):
            await self.confirm_copies(self.get_checkpoint(pinned.version))

    async def save_named(self, name: str, after_version: int) -> SavedCheckpoint | None:
        """Return the checkpoint with name that is of after_version or later, and save one if there is none.

        Returns None if another command has taken name since after_version. Raises RequestError if the catalog
        refuses name.
        """

        def find_saved() -> SavedCheckpoint | None:
            entries = get_catalog(ledger.control).checkpoints
            return next((e for e in entries if e.name == name and e.version >= after_version), None)

        ledger = self._member.ledger
        draft = AddNamedCheckpoint(SavedCheckpoint(version=ledger.version, sha256="", name=name))
        if saved := find_saved():  # An earlier attempt may have ended before its last check.
            await self.confirm_copies(saved)
        elif conflict := describe_conflict(ledger.control, draft):
            raise build_rejection(RejectionCause.CONFLICT, conflict)
        else:
            async with self.save_latest() as checkpoint:
                command = AddNamedCheckpoint(replace(checkpoint, name=name), after_version=after_version)
                await self._member.execute_command(command)
        return find_saved()

    def get_checkpoint(self, version: int) -> SavedCheckpoint:
        """Raises InvalidInputError if the catalog has no such checkpoint."""
        if (checkpoint := get_catalog(self._member.ledger.control).get_checkpoint(version)) is None:
            raise InvalidInputError(f"the pool keeps no checkpoint of {version=}")
        return checkpoint

    async def confirm_copies(self, checkpoint: SavedCheckpoint) -> None:
        """Return once enough members have reread or fetched their copies. Raises PoolUnavailableError."""
        holder_ids = self._member.get_checkpoint_copies().list_holder_ids(checkpoint.version)
        await self._request_copies(checkpoint, holder_ids)

    async def _request_copies(self, checkpoint: SavedCheckpoint, holder_ids: Sequence[str]) -> list[str]:
        """Return the members that have confirmed a durable copy. Prefers holder_ids."""
        status = self._member.get_status()
        candidates = random.sample(status.members, len(status.members))
        policy = self._member.get_durability_policy()
        holders: list[MemberInfo] = []
        while not is_durable(zones := [info.zone for info in holders], policy):
            if not candidates:
                raise PoolUnavailableError(
                    f"the checkpoint of version={checkpoint.version} has copies in {zones=}; "
                    f"expected {policy.describe_counts()}"
                )
            needs_zone = len(set(zones)) < policy.min_zone_count
            info = min(
                candidates, key=lambda c: (needs_zone and c.zone in zones, c.member_id not in holder_ids)
            )
            candidates.remove(info)
            with contextlib.suppress(PoolUnavailableError, *PEER_ERRORS):
                if info.member_id == status.member_id:
                    await self._store.fetch_verified_file(checkpoint.sha256)
                else:
                    await self._store.request_copy(info, checkpoint.sha256)
                holders.append(info)
        return [info.member_id for info in holders]

    async def maintain_files(self) -> None:
        """Forever: keep this server's share of the catalog intact, and delete the other files."""
        delay_seconds = _POLL_SECONDS
        while True:
            await self._store.replacement_signal.wait(delay_seconds)
            previous_delay_seconds, delay_seconds = delay_seconds, _POLL_SECONDS
            if self._member.get_status().state is MemberState.CATCHING_UP:
                continue
            checkpoints = get_catalog(self._member.ledger.control).checkpoints
            tasks: list[Callable[[], Awaitable[None]]] = [
                self._store.delete_expired_files,  # First, since it may free space for a download.
                self._scrub_next_file,
                *(functools.partial(self._repair_file, entry) for entry in reversed(checkpoints)),
            ]
            has_space = True
            for task in tasks:  # A lost checkpoint must not delay the repair of the others.
                try:
                    await task()
                except (PoolUnavailableError, OSError) as error:
                    _logger.warning("%s", error)
                    delay_seconds = min(2 * previous_delay_seconds, self._timeout_seconds)
                    has_space &= not isinstance(error, DiskSpaceError)
            self._member.set_checkpoint_space(has_space)

    async def _scrub_next_file(self) -> None:
        versions = self._store.list_held_versions()
        if not versions or (start_time := get_time()) < self._next_scrub_time:
            return
        self._scrub_times = {version: self._scrub_times.get(version, -math.inf) for version in versions}
        checkpoint = self.get_checkpoint(min(versions, key=self._scrub_times.__getitem__))
        self._scrub_times[checkpoint.version] = start_time
        await self._store.discard_corrupt_file(checkpoint.sha256)
        interval_seconds = (get_time() - start_time) / _SCRUB_TIME_FRACTION
        self._next_scrub_time = start_time + max(
            interval_seconds, _MIN_SCRUB_INTERVAL_SECONDS / len(versions)
        )

    async def _repair_file(self, checkpoint: SavedCheckpoint) -> None:
        if checkpoint.version not in self._store.list_held_versions() and self._needs_copy(checkpoint):
            await self._store.fetch_verified_file(checkpoint.sha256)
        if not self._member.get_checkpoint_copies().lacks_copies(checkpoint.version):
            self._shortage_times.pop(checkpoint.version, None)

    def _needs_copy(self, checkpoint: SavedCheckpoint) -> bool:
        control, version = self._member.ledger.control, checkpoint.version
        pinned = control.pinned_checkpoint
        if pinned and not pinned.is_automatic and pinned.version == version:
            return True
        if self._store.get_path(checkpoint.sha256).exists():  # It counts once it is verified and synced.
            return True
        if (priority := self._member.get_checkpoint_copies().get_copy_priority(version)) is None:
            return False
        # The holders report a new checkpoint only with their next heartbeats, so the first poll is skipped.
        transfer_seconds = self._timeout_seconds + self._store.checkpoint_bytes / _MIN_COPY_BYTES_PER_SECOND
        shortage_seconds = get_time() - self._shortage_times.setdefault(version, get_time())
        return shortage_seconds >= _POLL_SECONDS / 2 + priority * transfer_seconds
