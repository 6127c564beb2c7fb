"""Makes a round durable, and commits it with one compare-and-swap on the pool record."""

from collections.abc import Awaitable, Mapping
from dataclasses import dataclass

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import get_time, run_all, run_until_first
from splittune.common.errors import SplittuneError
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.peer_messages import Topic
from splittune.replication.formats.placement import place_tiles
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    MANIFEST_BLOB,
    Holder,
    Manifest,
    PoolRecord,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.rounds.channel import RoundChannel


class RoundAbortedError(SplittuneError):
    """The attempt cannot commit; the pool must raise the epoch."""


class StateDigestError(RoundAbortedError):
    """This member's state differs from the pool's, so it must copy that."""


@dataclass(frozen=True)
class RoundResult:
    parent_state_digest: bytes
    step_count: int  # Including this round's steps.
    updates: Mapping[int, Buffer]  # By part.


class RoundCommit:
    """Create it once the round that parent_record commits is applied."""

    def __init__(self, context: MemberContext, channel: RoundChannel, parent_record: PoolRecord) -> None:
        self.manifest_hash: bytes | None = None  # Set as soon as the result is known.
        self.durable_time: float | None = None  # When the commit stopped waiting for disks.
        self._context = context
        self._channel = channel
        self._record = parent_record
        zones = [member.zone for member in parent_record.members]
        placement = place_tiles(context.replica.trainer.tile_sizes, zones)
        self._parts = [LEDGER_PART, *(i for i, holders in enumerate(placement) if channel.rank in holders)]
        # A new epoch has new holders, so its first commit must restore every copy.
        self._has_snapshot = (
            parent_record.commit_epoch != parent_record.epoch
            or channel.version - parent_record.snapshot_version >= context.settings.snapshot_interval_versions
        )

    async def run(self, result: Awaitable[RoundResult]) -> PoolRecord:
        """Return the record that commits the round. Raises RoundAbortedError or MetadataUnavailableError."""

        async def persist_round() -> PoolRecord:
            round_result = await result
            manifest = self._build_manifest(round_result)
            record = self._record.commit_round(manifest)
            self.manifest_hash = record.manifest_hash
            blobs: dict[str, Buffer] = {MANIFEST_BLOB: msgspec.msgpack.encode(manifest)}
            blobs |= {get_part_blob_name(part): round_result.updates[part] for part in self._parts}
            await self._write_entry(EntryKind.ROUND, blobs)
            return record

        record, _ = await run_all([persist_round(), self._persist_parent_state()])
        self.durable_time = get_time()
        await self._commit_record(record)
        return record

    async def _persist_parent_state(self) -> PoolRecord:
        context = self._context
        # The commit may move the watermark past the only other durable copy of these records.
        await context.activity.track_operation(context.history.flush_records())
        if self._has_snapshot:
            blobs = {get_part_blob_name(p): await context.replica.export_part(p) for p in self._parts}
            await self._write_entry(EntryKind.SNAPSHOT, blobs)
        return self._record

    async def _write_entry(self, kind: EntryKind, blobs: Mapping[str, Buffer]) -> None:
        entry = LogEntry(kind, self._record.epoch, self._channel.version)
        await self._context.activity.track_operation(self._context.log.write_entry(entry, blobs))

    def _build_manifest(self, result: RoundResult) -> Manifest:
        record, version = self._record, self._channel.version
        checksums = [compute_checksum(update) for _, update in sorted(result.updates.items())]
        return Manifest(
            parent_hash=record.manifest_hash,
            epoch=record.epoch,
            version=version,
            snapshot_version=version if self._has_snapshot else record.snapshot_version,
            step_count=result.step_count,
            parent_state_digest=result.parent_state_digest,
            holders=tuple(Holder(member.member_id, member.zone) for member in record.members),
            ledger_checksum=checksums[0],
            tiles_checksum=compute_checksum(b"".join(checksums[1:])),
            peak_member_count=max(record.get_peak_member_count(), len(record.members)),
        )

    async def _commit_record(self, record: PoolRecord) -> None:
        context, channel = self._context, self._channel
        channel.send_message([channel.coordinator_rank], Topic.DURABLE, value=record.manifest_hash)
        if channel.rank == channel.coordinator_rank:
            if set(await channel.receive_values(Topic.DURABLE, channel.ranks)) != {record.manifest_hash}:
                raise RoundAbortedError("members persisted different manifests; compare their job settings")
            if not await context.activity.track_operation(context.view.swap_record(self._record, record)):
                raise RoundAbortedError("the epoch ended before the commit")
            channel.send_message(channel.ranks, Topic.COMMITTED, value=record.manifest_hash)
        else:
            # Polling the store reveals the commit even if the coordinator's message is lost.
            await run_until_first(
                channel.receive_values(Topic.COMMITTED, [channel.coordinator_rank]),
                context.signal.wait_until(lambda: context.view.record.manifest_hash == record.manifest_hash),
            )
            context.view.observe_record(record)
