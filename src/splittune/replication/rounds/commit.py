"""Makes a round durable on the fastest disks, and commits it with one compare-and-swap on the pool record.

Each member submits its parts of the round to its `LogWriter`, and votes once they are durable. The
coordinator commits when the votes for its own manifest form a quorum (`Placement.is_quorum`). No member waits
for its own disk. Snapshots run beside the rounds, and the votes report them. Only the first round of
an epoch or of new holders waits for one, on each disk that lacks some of its parts' earlier entries
(journal/0251, 1663).
"""

import asyncio
from collections.abc import Awaitable, Mapping, Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_until_first
from splittune.common.errors import SplittuneError
from splittune.protocol.control import Command, RecordRollback, apply_command
from splittune.replication.context import MemberContext
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.formats.blob_file import compute_checksum, compute_checksums
from splittune.replication.formats.peer_messages import Topic
from splittune.replication.formats.placement import HOLDER_COUNT
from splittune.replication.formats.pool_record import LEDGER_PART, Manifest, PoolRecord
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.formats.start_files import derive_start_id
from splittune.replication.storage.committed_log import EMPTY_LEDGER_UPDATE
from splittune.replication.storage.holders import has_next_parts, is_handover_ready, plan_storage


class RoundAbortedError(SplittuneError):
    """The attempt cannot commit; the pool must raise the epoch."""


class StateDigestError(RoundAbortedError):
    """This member's state differs from the pool's, so it must copy that."""


@dataclass(frozen=True)
class RoundResult:
    parent_state_digest: bytes
    step_count: int  # Including this round's steps.
    updates: Mapping[int, Buffer]  # By part. It may lack tiles until is_complete is set.
    owner_checksums: Sequence[bytes]  # Of the tiles' updates, as their owners have computed them.
    is_complete: asyncio.Event

    async def wait_for_parts(self, parts: Sequence[int]) -> None:
        if not all(part in self.updates for part in parts):
            await self.is_complete.wait()

    async def compute_checksums(self) -> list[bytes]:
        """Return the checksum of each part in order. That of a missing tile is its owner's."""
        parts = list(self.updates)
        checksums = dict(enumerate(self.owner_checksums))
        checksums |= zip(parts, await compute_checksums([self.updates[part] for part in parts]), strict=True)
        return [checksums[part] for part in sorted(checksums)]

    async def check_tiles(self, indexes: Sequence[int]) -> None:
        """Wait until the result is complete. Raises RoundAbortedError if one of those tiles is damaged."""
        await self.is_complete.wait()
        checksums = await compute_checksums([self.updates[index] for index in indexes])
        if checksums != [self.owner_checksums[index] for index in indexes]:
            raise RoundAbortedError("an update does not match its owner's checksum")


class Vote(msgspec.Struct, frozen=True, array_like=True):
    """The value of `Topic.DURABLE` for one disk, and of `Topic.COMMITTED` for a quorum."""

    manifest_hash: bytes
    snapshot_version: int  # Of the epoch's latest durable snapshot.
    is_handover_ready: bool = False  # Only for a quorum.

    def apply_to(self, record: PoolRecord) -> PoolRecord:
        record = record.add_snapshot(self.snapshot_version)
        return replace(record, is_handover_ready=True) if self.is_handover_ready else record


class _RoundCommands(msgspec.Struct):
    commands: list[Command]  # Of a `LedgerUpdate`.


class RoundCommit:
    """Create it once the round that parent_record commits is applied."""

    def __init__(self, context: MemberContext, channel: RoundChannel, parent_record: PoolRecord) -> None:
        self.manifest_hash: bytes | None = None  # Set as soon as the result is complete.
        self._context = context
        self._channel = channel
        self._record = parent_record
        self._entry = LogEntry(EntryKind.ROUND, parent_record.epoch, channel.version)
        tile_sizes, member_id = context.replica.trainer.tile_sizes, context.info.member_id
        self._storage = plan_storage(parent_record, tile_sizes)
        self._holder_ranks = self._storage.get_holder_ranks()
        records = [replace(self._storage.record, holders=parent_record.member_holders)]
        records += [parent_record] if self._storage.continues_log else []
        self._parts = sorted({part for r in records for part in r.list_held_parts(member_id, tile_sizes)})

    async def run(self, result: Awaitable[RoundResult]) -> PoolRecord:
        """Return the record that commits the round, once this member has the result too.

        Raises RoundAbortedError, MetadataUnavailableError, or OSError if this member's disk has failed.
        """
        context, channel = self._context, self._channel
        snapshot_version, is_snapshot_awaited = self._start_snapshot()
        round_result = await result
        await round_result.wait_for_parts(self._parts)
        late_indexes = [i for i in range(len(round_result.owner_checksums)) if i not in round_result.updates]
        context.log_writer.check_disk(self._entry.epoch)
        manifest = await self._build_manifest(round_result)
        record = self._record.commit_round(manifest)
        updates = {part: round_result.updates[part] for part in self._parts}
        context.log_writer.submit_round(self._entry, manifest, updates, follows_snapshot=is_snapshot_awaited)
        channel.timeline.record_event("log_submitted")
        channel.timeline.values["logged_bytes"] = sum(memoryview(blob).nbytes for blob in updates.values())

        outcome: asyncio.Future[Vote] = asyncio.get_running_loop().create_future()

        async def wait_for_outcome() -> None:
            # Otherwise a round could commit that no member can apply without the disks of failed holders.
            await round_result.check_tiles(late_indexes)
            self.manifest_hash = record.manifest_hash
            if channel.rank == channel.coordinator_rank:
                await self._commit_record(record, outcome)
            else:
                await run_until_first(self._receive_outcome(outcome), self._watch_store(outcome))

        vote = Vote(record.manifest_hash, snapshot_version)
        await run_until_first(self._send_vote(vote), wait_for_outcome())
        if outcome.result().manifest_hash != record.manifest_hash:
            raise StateDigestError(f"the pool committed another manifest for version={channel.version}")
        record = outcome.result().apply_to(record)
        context.view.observe_record(record)
        return record

    def _start_snapshot(self) -> tuple[int, bool]:
        """Start a snapshot if one is due. Return the vote's snapshot version, and whether it awaits that.

        A vote names only a snapshot whose state is no later than the one that the manifest's digest covers.
        """
        context, record, storage = self._context, self._record, self._storage
        coverage = context.committed_log.get_coverage(storage.record)
        is_first_round = record.commit_epoch != record.epoch
        # Such a commit restores every copy, from the watermark of its manifest on.
        if (
            (is_first_round or storage.record.holders != record.holders)
            and self._channel.rank in self._holder_ranks
            and not (
                storage.continues_log
                and coverage.has_all_pieces(storage.watermark, record.version, is_holder=True)
            )
        ):
            context.log_writer.submit_snapshot(self._entry._replace(kind=EntryKind.SNAPSHOT), self._parts)
            return self._entry.version, True
        last_version = coverage.snapshot_version
        is_due = (
            not last_version or record.version >= last_version + context.settings.snapshot_interval_versions
        )
        entry = LogEntry(EntryKind.SNAPSHOT, record.commit_epoch, record.version)
        if storage.is_handover and is_first_round:  # Only this epoch's snapshots count for the handover.
            entry = self._entry._replace(kind=EntryKind.SNAPSHOT)
        elif storage.is_handover:
            is_due |= not has_next_parts(record, coverage)
        if is_due and not (
            context.log_writer.is_writing_snapshot or context.committed_log.has_unconfirmed_snapshot(record)
        ):
            context.log_writer.submit_snapshot(entry, self._parts)
        return last_version, False

    async def _build_manifest(self, result: RoundResult) -> Manifest:
        record, version, storage = self._record, self._entry.version, self._storage
        checksums = await result.compute_checksums()
        epochs = record.list_logged_epochs() if storage.continues_log else ()
        members = dict(zip(record.member_holders, record.members, strict=True))
        control = self._context.replica.ledger.control
        for command in msgspec.msgpack.decode(result.updates[LEDGER_PART], type=_RoundCommands).commands:
            if isinstance(command, RecordRollback):  # An operator may stop the servers before the next round.
                control = apply_command(control, command, version)
        is_rolled_back = bool(control.rollback_evidence)
        return Manifest(
            parent_hash=record.manifest_hash,
            epoch=record.epoch,
            version=version,
            snapshot_version=storage.watermark,
            step_count=result.step_count,
            parent_state_digest=result.parent_state_digest,
            holders=storage.record.holders,
            ledger_checksum=checksums[0],
            tiles_checksum=compute_checksum(b"".join(checksums[1:])),
            peak_member_count=record.get_peak_member_count(),
            holder_count=HOLDER_COUNT,
            branches=record.build_next_branches(is_rolled_back=is_rolled_back),
            start_ids=tuple(
                derive_start_id(members[key].incarnation) if key in members else b""
                for key in storage.record.holders
            ),
            timeline=control.timeline,
            is_rolled_back=is_rolled_back,
            ticket_limit=record.ticket_limit or msgspec.UNSET,
            policy=record.get_policy(),
            is_empty=result.updates[LEDGER_PART] == EMPTY_LEDGER_UPDATE or msgspec.UNSET,
            earlier_epochs=tuple(
                (e, last) for e, last in epochs if e < record.epoch and last + 1 >= storage.watermark
            ),
        )

    async def _send_vote(self, vote: Vote) -> None:
        """Run until cancelled. Raises OSError."""
        context, channel = self._context, self._channel
        await context.activity.track_operation(context.log_writer.wait_until_durable(self._entry))
        channel.timeline.record_event("durable")
        channel.send_message([channel.coordinator_rank], Topic.DURABLE, value=msgspec.msgpack.encode(vote))
        await asyncio.Future()

    async def _commit_record(self, record: PoolRecord, outcome: asyncio.Future[Vote]) -> None:
        context, channel = self._context, self._channel
        vote = Vote(record.manifest_hash, await self._collect_votes(record.manifest_hash))
        channel.timeline.record_event("quorum")
        if self._storage.is_handover:  # A later watermark would make the next holders' snapshots obsolete.
            is_ready = is_handover_ready(record, context.get_coverages(), context.replica.trainer.tile_sizes)
            vote = Vote(record.manifest_hash, 0, is_ready)
        swap = context.view.swap_record(self._record, vote.apply_to(record))
        if not await context.activity.track_operation(swap):
            raise RoundAbortedError("the epoch ended before the commit")
        ranks = (rank for rank in channel.ranks if rank != channel.rank)
        channel.send_message(ranks, Topic.COMMITTED, value=msgspec.msgpack.encode(vote))
        outcome.set_result(vote)

    async def _collect_votes(self, manifest_hash: bytes) -> int:
        """Wait for a quorum, and return the latest version from which on a quorum has a snapshot."""
        is_quorum = self._storage.placement.is_quorum
        versions: dict[int, int] = {}  # Of the voters' snapshots, by their ranks among the holders.
        possible_ranks = set(self._holder_ranks.values())
        while not is_quorum(versions):
            message, _ = await self._channel.receive_message(Topic.DURABLE)
            vote = msgspec.msgpack.decode(message.value, type=Vote)
            if (rank := self._holder_ranks.get(message.sender_rank)) is None:
                continue
            if vote.manifest_hash == manifest_hash:
                versions[rank] = vote.snapshot_version
            else:
                possible_ranks.discard(rank)
                if not is_quorum(possible_ranks):
                    raise RoundAbortedError("members logged different manifests; compare their job settings")
        return max(
            version
            for version in set(versions.values())
            if is_quorum([rank for rank in versions if versions[rank] >= version])
        )

    async def _receive_outcome(self, outcome: asyncio.Future[Vote]) -> None:
        message, _ = await self._channel.receive_message(Topic.COMMITTED)
        if not outcome.done():
            outcome.set_result(msgspec.msgpack.decode(message.value, type=Vote))

    async def _watch_store(self, outcome: asyncio.Future[Vote]) -> None:
        """Polling the store reveals the commit even if the coordinator's message is lost."""
        view, position = self._context.view, (self._entry.epoch, self._entry.version)
        await self._context.signal.wait_until(
            lambda: (view.record.commit_epoch, view.record.version) == position
        )
        if not outcome.done():
            record = view.record
            outcome.set_result(
                Vote(record.manifest_hash, record.get_next_watermark(), bool(record.is_handover_ready))
            )
