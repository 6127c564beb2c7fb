"""Makes a round durable on the fastest disks, and commits it with one compare-and-swap on the pool record.

Each member submits its parts of the round to its `LogWriter`, and votes once they are durable. The
coordinator commits when the votes for its own manifest form a quorum (`Placement.is_quorum`). No member waits
for its own disk. Snapshots run beside the rounds, and the votes report them. Only an epoch's first round
waits for one, on each disk that lacks some of its parts' earlier entries (journal/0251).
"""

import asyncio
from collections.abc import Awaitable, Mapping
from dataclasses import dataclass

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_until_first
from splittune.common.errors import SplittuneError
from splittune.protocol.control import Command, RecordRollback, apply_command
from splittune.replication.context import MemberContext
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.formats.blob_file import compute_checksum, compute_checksums
from splittune.replication.formats.peer_messages import Topic
from splittune.replication.formats.placement import HOLDER_COUNT, build_placement
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    MANIFEST_BLOB,
    Holder,
    Manifest,
    PoolRecord,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.formats.start_files import derive_start_id
from splittune.replication.storage.committed_log import EMPTY_LEDGER_UPDATE


class RoundAbortedError(SplittuneError):
    """The attempt cannot commit; the pool must raise the epoch."""


class StateDigestError(RoundAbortedError):
    """This member's state differs from the pool's, so it must copy that."""


@dataclass(frozen=True)
class RoundResult:
    parent_state_digest: bytes
    step_count: int  # Including this round's steps.
    updates: Mapping[int, Buffer]  # By part.


class Vote(msgspec.Struct, frozen=True, array_like=True):
    """The value of `Topic.DURABLE` for one disk, and of `Topic.COMMITTED` for a quorum."""

    manifest_hash: bytes
    snapshot_version: int  # Of the epoch's latest durable snapshot.


class _RoundCommands(msgspec.Struct):
    commands: list[Command]  # Of a `LedgerUpdate`.


class RoundCommit:
    """Create it once the round that parent_record commits is applied."""

    def __init__(self, context: MemberContext, channel: RoundChannel, parent_record: PoolRecord) -> None:
        self.manifest_hash: bytes | None = None  # Set as soon as the result is known.
        self._context = context
        self._channel = channel
        self._record = parent_record
        self._entry = LogEntry(EntryKind.ROUND, parent_record.epoch, channel.version)
        self._holders = tuple(Holder(member.member_id, member.zone) for member in parent_record.members)
        self._has_same_holders = (parent_record.holders, parent_record.holder_count) == (
            self._holders,
            HOLDER_COUNT,
        )
        zones = tuple(member.zone for member in parent_record.members)
        self._placement = build_placement(tuple(context.replica.trainer.tile_sizes), zones, HOLDER_COUNT)
        self._parts = (LEDGER_PART, *self._placement.held_tiles[channel.rank])

    async def run(self, result: Awaitable[RoundResult]) -> PoolRecord:
        """Return the record that commits the round, once this member has the result too.

        Raises RoundAbortedError, MetadataUnavailableError, or OSError if this member's disk has failed.
        """
        context, channel = self._context, self._channel
        snapshot_version, is_snapshot_awaited = self._start_snapshot()
        round_result = await result
        context.log_writer.check_disk(self._entry.epoch)
        manifest = await self._build_manifest(round_result)
        record = self._record.commit_round(manifest)
        self.manifest_hash = record.manifest_hash
        blobs: dict[str, Buffer] = {MANIFEST_BLOB: msgspec.msgpack.encode(manifest)}
        blobs |= {get_part_blob_name(part): round_result.updates[part] for part in self._parts}
        context.log_writer.submit_round(
            self._entry, record.manifest_hash, blobs, follows_snapshot=is_snapshot_awaited
        )
        channel.timeline.record_event("log_submitted")
        channel.timeline.values["logged_bytes"] = sum(memoryview(blob).nbytes for blob in blobs.values())

        outcome: asyncio.Future[Vote] = asyncio.get_running_loop().create_future()
        if channel.rank == channel.coordinator_rank:
            sources = [self._commit_record(record, outcome)]
        else:
            sources = [self._receive_outcome(outcome), self._watch_store(outcome)]
        await run_until_first(self._send_vote(Vote(record.manifest_hash, snapshot_version)), *sources)
        if outcome.result().manifest_hash != record.manifest_hash:
            raise StateDigestError(f"the pool committed another manifest for version={channel.version}")
        record = record.add_snapshot(outcome.result().snapshot_version)
        context.view.observe_record(record)
        return record

    def _start_snapshot(self) -> tuple[int, bool]:
        """Start a snapshot if one is due. Return the vote's snapshot version, and whether it awaits that.

        A vote names only a snapshot whose state is no later than the one that the manifest's digest covers.
        """
        context, record, epoch = self._context, self._record, self._record.epoch
        coverage = context.committed_log.get_coverage(record)
        # An epoch's first commit restores every copy, from the watermark of its manifest on.
        if record.commit_epoch != epoch and not (
            self._has_same_holders
            and coverage.has_all_pieces(record.get_next_watermark(), record.version, is_holder=True)
        ):
            context.log_writer.submit_snapshot(self._entry._replace(kind=EntryKind.SNAPSHOT), self._parts)
            return self._entry.version, True
        last_version = coverage.snapshot_version
        interval = context.settings.snapshot_interval_versions
        is_due = not last_version or record.version >= last_version + interval
        if is_due and not (
            context.log_writer.is_writing_snapshot or context.committed_log.has_unconfirmed_snapshot(record)
        ):
            context.log_writer.submit_snapshot(
                LogEntry(EntryKind.SNAPSHOT, record.commit_epoch, record.version), self._parts
            )
        return last_version, False

    async def _build_manifest(self, result: RoundResult) -> Manifest:
        record, version = self._record, self._entry.version
        checksums = await compute_checksums([result.updates[part] for part in sorted(result.updates)])
        watermark = record.get_next_watermark() if self._has_same_holders else version
        epochs = record.list_logged_epochs() if self._has_same_holders else ()
        control = self._context.replica.ledger.control
        for command in msgspec.msgpack.decode(result.updates[LEDGER_PART], type=_RoundCommands).commands:
            if isinstance(command, RecordRollback):  # An operator may stop the servers before the next round.
                control = apply_command(control, command, version)
        is_rolled_back = bool(control.rollback_evidence)
        return Manifest(
            parent_hash=record.manifest_hash,
            epoch=record.epoch,
            version=version,
            snapshot_version=watermark,
            step_count=result.step_count,
            parent_state_digest=result.parent_state_digest,
            holders=self._holders,
            ledger_checksum=checksums[0],
            tiles_checksum=compute_checksum(b"".join(checksums[1:])),
            peak_member_count=record.get_peak_member_count(),
            holder_count=HOLDER_COUNT,
            branches=record.build_next_branches(is_rolled_back=is_rolled_back),
            start_ids=tuple(derive_start_id(member.incarnation) for member in record.members),
            timeline=control.timeline,
            is_rolled_back=is_rolled_back,
            ticket_limit=record.ticket_limit or msgspec.UNSET,
            policy=record.get_policy(),
            is_empty=result.updates[LEDGER_PART] == EMPTY_LEDGER_UPDATE or msgspec.UNSET,
            earlier_epochs=tuple(
                (e, last) for e, last in epochs if e < record.epoch and last + 1 >= watermark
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
        swap = context.view.swap_record(self._record, record.add_snapshot(vote.snapshot_version))
        if not await context.activity.track_operation(swap):
            raise RoundAbortedError("the epoch ended before the commit")
        ranks = (rank for rank in channel.ranks if rank != channel.rank)
        channel.send_message(ranks, Topic.COMMITTED, value=msgspec.msgpack.encode(vote))
        outcome.set_result(vote)

    async def _collect_votes(self, manifest_hash: bytes) -> int:
        """Wait for a quorum, and return the latest version from which on a quorum has a snapshot."""
        is_quorum = self._placement.is_quorum
        versions: dict[int, int] = {}  # Of the voters' snapshots, by rank.
        possible_ranks = set(self._channel.ranks)
        while not is_quorum(versions):
            message, _ = await self._channel.receive_message(Topic.DURABLE)
            vote = msgspec.msgpack.decode(message.value, type=Vote)
            if vote.manifest_hash == manifest_hash:
                versions[message.sender_rank] = vote.snapshot_version
            else:
                possible_ranks.discard(message.sender_rank)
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
            outcome.set_result(Vote(view.record.manifest_hash, view.record.get_next_watermark()))
