"""The pool's commit record in the metadata store, and the manifest that identifies a round."""

import asyncio
import functools
import hashlib
from collections.abc import Sequence

import msgspec

from splittune.protocol.control import RecordRollback
from splittune.protocol.durability import COPY_COUNT, DurabilityPolicy, PoolPolicy, get_attainable_policy
from splittune.replication.formats.ancestry import BRANCH_ID_BYTES, Ancestry, CommitId
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.placement import Placement, build_placement
from splittune.replication.formats.released_policy import derive_policy
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.interface import MemberInfo, MemberSettings, PoolMismatchError

# A server refuses a later version, so it cannot join or fence a pool that has been upgraded.
FORMAT_VERSION = 5
POOL_PREFIX = "pool/"  # Of the following keys.
POOL_KEY = "pool/record"
REGISTRY_PREFIX = "pool/members/"
PROBE_PREFIX = "pool/probes/"  # A change of a member's key asks it to publish its registration.
VOTE_PREFIX = "pool/votes/2/"  # See `roll_forward`. Includes the format version of a vote.
MEMBER_KEY_PREFIXES = REGISTRY_PREFIX, PROBE_PREFIX, VOTE_PREFIX  # Each is followed by a member id.

# The replicated state is split into parts: the tiles, numbered from 0, and the ledger.
LEDGER_PART = -1
MANIFEST_BLOB = "manifest"

_ROUND_CHECKSUM_BYTES = 4
_BYTES_PER_YIELD = 256  # Trying their bits takes about 6 ms in a record of 8 kB.
_FIRST_CHECKSUMMED_FORMAT_VERSION = 4
_CHECKSUM_SUFFIX = b',"checksum":"%s"}'
_CHECKSUM_SUFFIX_BYTES = len(_CHECKSUM_SUFFIX % compute_checksum(b"").hex().encode())


class DamagedRecordError(PoolMismatchError):
    def __init__(self, cause: str) -> None:
        super().__init__(
            f"the pool record in the metadata store is damaged ({cause}); run `splittune recover-metadata`"
        )


class LostCommitError(PoolMismatchError):
    """This server knows a commit that the pool's record lacks."""


class DivergedStepsError(LostCommitError):
    """The pool has another record for one of the steps on this server's disk."""

    def __init__(self, step_number: int) -> None:
        super().__init__(
            f"this server's record of {step_number=} differs from the pool's: the pool continued from an "
            "earlier state, as after a restore of its metadata store. This data directory may hold acked "
            "steps that the pool lacks; to join, use an empty one"
        )


def get_part_blob_name(part: int) -> str:
    """Return the name of a part's state in a snapshot, and of its update in a round's log entry."""
    return "ledger" if part == LEDGER_PART else f"tile/{part}"


def parse_part_blob_name(name: str) -> int | None:
    """Invert `get_part_blob_name`. Returns None for the name of any other blob."""
    return LEDGER_PART if name == "ledger" else int(name[5:]) if name.startswith("tile/") else None


def get_optimizer_blob_name(tile_index: int) -> str:
    return f"optimizer/{tile_index}"


class Holder(msgspec.Struct, frozen=True, array_like=True):
    member_id: str
    zone: str


class TicketLimit(msgspec.Struct, frozen=True, kw_only=True):
    """During timeline, a ticket of previous_timeline or later still proves a loss if it exceeds version."""

    previous_timeline: int
    timeline: int
    version: int
    previous_limit: "TicketLimit | msgspec.UnsetType" = msgspec.UNSET  # That of previous_timeline.

    def find_exceeded_version(self, timeline: int, version: int) -> int | None:
        """Return the recovered version that a ticket with timeline and version exceeds, if there is one."""
        if timeline >= self.previous_timeline:
            return self.version if timeline < self.timeline and version > self.version else None
        return self.previous_limit.find_exceeded_version(timeline, version) if self.previous_limit else None


class Recovery(msgspec.Struct, frozen=True, kw_only=True):
    """The last reconstruction of a record from the servers' logs."""

    recovery_id: str
    epoch: int  # Above every earlier one.
    is_operator_approved: bool = msgspec.field(name="is_deliberate")  # See `Branch`.
    unacked_rounds: tuple[tuple[int, int], ...]  # Each (epoch, version) whose parent the recovery dropped.
    ticket_limit: TicketLimit | None = None  # Set if it has ended a rollback without `confirm-access`.
    version: int | msgspec.UnsetType = msgspec.UNSET  # The recovered one.


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that a round changes. Members that agree on its hash reach the same state."""

    parent_hash: bytes
    epoch: int
    version: int  # The version that the round produces.
    snapshot_version: int
    step_count: int  # Including this round's steps.
    parent_state_digest: bytes
    holders: tuple[Holder, ...]  # In rank order; determines the placement.
    ledger_checksum: bytes
    tiles_checksum: bytes  # Covers every tile's update.
    # Release 0.1.0 wrote no such field. UNSET is not encoded, so its manifests keep their hashes.
    peak_member_count: int | msgspec.UnsetType = msgspec.UNSET
    # Of each tile. Releases 0.1.0 and 0.2.0 had COPY_COUNT, and wrote no such field.
    holder_count: int | msgspec.UnsetType = msgspec.UNSET
    # Each (epoch, its last version) before epoch whose entries are still needed.
    earlier_epochs: tuple[tuple[int, int], ...] | msgspec.UnsetType = msgspec.UNSET
    is_empty: bool | msgspec.UnsetType = msgspec.UNSET  # The round changes only the version number.
    # Releases before 0.3.1 wrote none of the following.
    branches: bytes | msgspec.UnsetType = msgspec.UNSET  # See `Ancestry`.
    start_ids: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET  # Of the holders' processes, if members.
    # These two describe the parent's `JobControl`, after this round's `RecordRollback` commands.
    timeline: int | msgspec.UnsetType = msgspec.UNSET
    is_rolled_back: bool | msgspec.UnsetType = msgspec.UNSET
    ticket_limit: TicketLimit | msgspec.UnsetType = msgspec.UNSET  # The record's, for the next recovery.
    stopped_zone_member_ids: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET  # Only release 0.3.1.
    policy: PoolPolicy | msgspec.UnsetType = msgspec.UNSET  # The record's. Since release 0.4.0.

    @property
    def ancestry(self) -> Ancestry:
        return Ancestry(self.branches or b"", self.version)

    def get_parent_commit(self) -> CommitId:
        """Return the commit that a log entry with this manifest proves."""
        return self.ancestry._replace(version=self.version - 1).get_last_commit()

    def compute_hash(self) -> bytes:
        # A struct's map header depends on the number of its declared fields, and a dict's does not.
        fields = {k: v for k, v in msgspec.structs.asdict(self).items() if v is not msgspec.UNSET}
        return hashlib.sha256(msgspec.msgpack.encode(fields)).digest()

    def get_placement(self, tile_sizes: Sequence[int]) -> Placement:
        return _get_placement(self, tile_sizes)


class PoolRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Changed only by compare-and-swap: a commit raises version, and a regrouping raises epoch.

    The disks of holders have all rounds from snapshot_version to version, even those whose manifests name
    earlier holders. They differ from members during a handover (see `storage.holders`).
    """

    format_version: int = FORMAT_VERSION
    pool_id: str
    job_id: str
    base_digest: bytes
    epoch: int = 0
    members: tuple[MemberInfo, ...] = ()
    version: int = 0
    manifest_hash: bytes = b""
    step_count: int = 0
    commit_epoch: int = 0
    snapshot_version: int = 0  # The truncation watermark.
    holders: tuple[Holder, ...] = ()
    # UNSET is not encoded, so a compare-and-swap matches a record of release 0.1.0.
    peak_member_count: int | msgspec.UnsetType = msgspec.UNSET
    # Set if version was committed although a holder may not have it. The next commit restores the copies.
    lacks_copies: bool | msgspec.UnsetType = msgspec.UNSET
    # A server whose log proves that this record is outdated. No server uses the record any longer.
    fenced_by: str | msgspec.UnsetType = msgspec.UNSET
    holder_count: int | msgspec.UnsetType = msgspec.UNSET  # See `Manifest` for these two.
    earlier_epochs: tuple[tuple[int, int], ...] | msgspec.UnsetType = msgspec.UNSET
    # A quorum has a snapshot of this version or a later one, so the next commit moves the watermark there.
    durable_snapshot_version: int | msgspec.UnsetType = msgspec.UNSET
    # A prefix of the manifest hash of each round up to version. A log with holes cannot follow the chain.
    round_checksums: bytes | msgspec.UnsetType = msgspec.UNSET
    last_change_hash: bytes | msgspec.UnsetType = msgspec.UNSET  # See `get_content_id`.
    branches: bytes | msgspec.UnsetType = msgspec.UNSET  # See `Manifest` for these three.
    timeline: int | msgspec.UnsetType = msgspec.UNSET
    is_rolled_back: bool | msgspec.UnsetType = msgspec.UNSET
    # The members must commit it, and serve no device before.
    pending_rollback: RecordRollback | msgspec.UnsetType = msgspec.UNSET
    fenced_version: int | msgspec.UnsetType = msgspec.UNSET  # The last commit that fenced_by proves.
    recovery: Recovery | msgspec.UnsetType = msgspec.UNSET
    # The lineage_id of a record in another store. No server uses this record any longer.
    replaced_by: str | msgspec.UnsetType = msgspec.UNSET
    # Only release 0.3.1 wrote it. See `derive_policy`.
    stopped_zone_member_ids: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # The last (epoch, version) in each server's report, or None for a lost member. See `report_checks`.
    unchecked_reports: dict[str, tuple[int, int] | None] | msgspec.UnsetType = msgspec.UNSET
    # Set while a recovery retires the job's other records. No server uses this one meanwhile.
    is_incomplete: bool | msgspec.UnsetType = msgspec.UNSET
    policy: PoolPolicy | msgspec.UnsetType = msgspec.UNSET  # Since release 0.4.0. See `get_policy`.
    is_handover_ready: bool | msgspec.UnsetType = msgspec.UNSET  # For the next round of commit_epoch.

    @property
    def member_holders(self) -> tuple[Holder, ...]:
        return _build_holders(self.members)

    @property
    def ticket_limit(self) -> TicketLimit | None:
        return self.recovery.ticket_limit if self.recovery else None

    @property
    def lineage_id(self) -> str:
        """Changes with each restore and each recovery. A process belongs to one, and ignores all others.

        Messages, stored files and the manual call it history_id.
        """
        return f"{self.pool_id}-{self.recovery.recovery_id}" if self.recovery else self.pool_id

    @property
    def ancestry(self) -> Ancestry:
        return Ancestry(self.branches or b"", self.version)

    @property
    def has_current_format(self) -> bool:
        return self.format_version == FORMAT_VERSION

    @property
    def has_checksum(self) -> bool:
        return self.format_version >= _FIRST_CHECKSUMMED_FORMAT_VERSION

    @property
    def has_unconfirmed_rollback(self) -> bool:
        return bool(self.is_rolled_back or (self.pending_rollback and self.pending_rollback.evidence))

    @property
    def position(self) -> tuple[int, int]:
        """Increases with every change."""
        return self.epoch, self.version

    @property
    def has_separate_optimizer_state(self) -> bool:
        """Whether release 0.1.0 or 0.2.0 wrote the last committed round."""
        return self.version > 0 and self.holder_count is msgspec.UNSET

    def get_placement(self, tile_sizes: Sequence[int]) -> Placement:
        """Return the placement of the committed rounds. Needs at least one."""
        return _get_placement(self, tile_sizes)

    def list_held_parts(self, member_id: str, tile_sizes: Sequence[int]) -> tuple[int, ...]:
        member_ids = [holder.member_id for holder in self.holders]
        if member_id not in member_ids:
            return ()
        return LEDGER_PART, *self.get_placement(tile_sizes).held_tiles[member_ids.index(member_id)]

    def get_round_entry(self, version: int) -> LogEntry:
        """Return the entry of a committed round at or above the watermark."""
        epochs = (epoch for epoch, last_version in self.earlier_epochs or () if version <= last_version)
        return LogEntry(EntryKind.ROUND, next(epochs, self.commit_epoch), version)

    def list_logged_epochs(self) -> tuple[tuple[int, int], ...]:
        """Return each (epoch, its last committed version) whose entries may be needed."""
        return (*(self.earlier_epochs or ()), (self.commit_epoch, self.version))

    def get_content_id(self) -> bytes:
        """Return the manifest hash of the last round that changed more than the version number."""
        return self.last_change_hash or self.manifest_hash

    def get_next_watermark(self) -> int:
        return (self.has_checksum and self.durable_snapshot_version) or self.snapshot_version

    def matches_round(self, version: int, manifest_hash: bytes) -> bool:
        """Return False if this record shows that the committed round of version has another manifest."""
        if version == self.version:
            return manifest_hash == self.manifest_hash
        checksums = self.round_checksums or b""
        offset = len(checksums) - (self.version - version + 1) * _ROUND_CHECKSUM_BYTES
        return offset < 0 or manifest_hash.startswith(checksums[offset : offset + _ROUND_CHECKSUM_BYTES])

    def contains_commit(self, commit: CommitId, manifest_hash: bytes) -> bool:
        """Return False if this record shows that it does not include commit."""
        return self.ancestry.contains_commit(commit) and self.matches_round(commit.version, manifest_hash)

    def contains_record(self, other: "PoolRecord") -> bool:
        return other.commit_epoch <= self.commit_epoch and self.contains_commit(
            other.ancestry.get_last_commit(), other.manifest_hash
        )

    def build_next_branches(self, *, is_rolled_back: bool) -> bytes:
        """Return the branches of the next round, whose manifest has is_rolled_back."""
        is_operator_approved = bool(self.is_rolled_back) and not is_rolled_back
        if self.recovery and self.commit_epoch < self.recovery.epoch:
            is_operator_approved |= self.recovery.is_operator_approved
        if self.branches and self.commit_epoch == self.epoch and not is_operator_approved:
            return self.branches
        origin = self.lineage_id, self.position, [member.incarnation for member in self.members]
        branch_id = compute_checksum(msgspec.msgpack.encode(origin))[:BRANCH_ID_BYTES]
        return self.ancestry.start_branch(branch_id, is_operator_approved=is_operator_approved)

    def derive_next_branch_tag(self) -> int:
        """Return the tag of the next round's steps. A branch that its commands start tags only later ones."""
        branches = self.build_next_branches(is_rolled_back=bool(self.is_rolled_back))
        return Ancestry(branches, self.version + 1).get_last_commit().branch_tag

    def check_not_fenced(self) -> None:
        if self.is_incomplete:
            raise PoolMismatchError("`splittune recover-metadata` was interrupted; repeat that command")
        if self.replaced_by:
            raise PoolMismatchError(
                f"history_id={self.replaced_by} has replaced this pool, by a restore, a recovery or a "
                "successor job; start this server with that pool's --etcd-prefix and --job-directory"
            )
        if self.fenced_by is not msgspec.UNSET:
            raise PoolMismatchError(
                f"the metadata store is behind the log of member_id={self.fenced_by}, as in an old backup; "
                "run `splittune recover-metadata`"
            )

    def has_all_copies(self, version: int) -> bool:
        """Return whether version is known to have been synced by a quorum."""
        return version + (self.lacks_copies is True) <= self.version

    def has_holder(self, member_id: str) -> bool:
        return any(holder.member_id == member_id for holder in self.holders)

    def get_peak_member_count(self) -> int:
        """Return the size of the largest epoch since the pool was created or an operator shrank it."""
        if self.peak_member_count is msgspec.UNSET:
            return max(len(self.members), len(self.holders))
        return self.peak_member_count

    def get_policy(self) -> PoolPolicy:
        return self.policy or derive_policy(
            self.get_peak_member_count(),
            {server.zone for server in self.members or self.holders},
            has_stopped_zone=bool(self.stopped_zone_member_ids),
        )

    def get_required_policy(self, settings: MemberSettings) -> DurabilityPolicy:
        """Return what the members of the next epoch must meet, if a server with settings proposes them."""
        minimum = DurabilityPolicy(settings.min_member_count, 1)
        is_single_server = settings.min_member_count == 1 and self.get_peak_member_count() <= 1
        return minimum if is_single_server else self.get_policy().current.raise_to(minimum)

    def store_policy(self) -> "PoolRecord":
        """Return an equivalent record of the current format, whose policy no other field affects."""
        return msgspec.structs.replace(
            self,
            format_version=FORMAT_VERSION,
            durable_snapshot_version=self.get_next_watermark(),
            policy=self.get_policy(),
            stopped_zone_member_ids=msgspec.UNSET,
        )

    def commit_round(self, manifest: Manifest) -> "PoolRecord":
        manifest_hash = manifest.compute_hash()
        checksums = (self.round_checksums or b"") + manifest_hash[:_ROUND_CHECKSUM_BYTES]
        round_count = manifest.version - manifest.snapshot_version + 1
        pending = self.pending_rollback
        is_still_pending = pending and pending.timeline > (manifest.timeline or 0)
        has_same_content = manifest.is_empty and manifest.parent_hash == self.manifest_hash
        return msgspec.structs.replace(
            self,
            format_version=FORMAT_VERSION,
            version=manifest.version,
            manifest_hash=manifest_hash,
            step_count=manifest.step_count,
            commit_epoch=manifest.epoch,
            snapshot_version=manifest.snapshot_version,
            holders=manifest.holders,
            peak_member_count=manifest.peak_member_count,
            lacks_copies=msgspec.UNSET,
            is_handover_ready=msgspec.UNSET,
            holder_count=manifest.holder_count,
            earlier_epochs=manifest.earlier_epochs,
            durable_snapshot_version=max(self.get_next_watermark(), manifest.snapshot_version),
            round_checksums=checksums[-round_count * _ROUND_CHECKSUM_BYTES :],
            last_change_hash=self.get_content_id() if has_same_content else msgspec.UNSET,
            branches=manifest.branches,
            timeline=manifest.timeline,
            is_rolled_back=manifest.is_rolled_back,
            stopped_zone_member_ids=manifest.stopped_zone_member_ids,
            policy=manifest.policy,
            pending_rollback=pending if is_still_pending else msgspec.UNSET,
        )

    def add_snapshot(self, version: int) -> "PoolRecord":
        """Record that a quorum of the holders has a snapshot of version or a later one."""
        return msgspec.structs.replace(self, durable_snapshot_version=max(self.get_next_watermark(), version))

    def raise_epoch(self, members: tuple[MemberInfo, ...]) -> "PoolRecord":
        peak_count, limit = self.get_peak_member_count(), get_attainable_policy(m.zone for m in members)
        # A small pool of an earlier release keeps its two copies until it grows.
        copy_count = limit.min_copy_count if len(members) > peak_count else 0
        policy = self.get_policy().grow_to(DurabilityPolicy(copy_count, limit.min_zone_count))
        if members and peak_count <= 1:  # See `get_required_policy`.
            policy = policy.shrink_to(limit)
        return msgspec.structs.replace(
            self.store_policy(),
            epoch=self.epoch + 1,
            members=members,
            unchecked_reports=msgspec.UNSET if members else self.unchecked_reports,
            peak_member_count=max(peak_count, len(members)),
            policy=policy,
        )

    def request_rollback(self, evidence: str, timeline: int = 0) -> "PoolRecord":
        """End the epoch, and make the members start a later timeline. With evidence, they also stop."""
        command = RecordRollback(
            previous_timeline=None,
            timeline=max((self.timeline or 0) + 1, timeline),
            evidence=evidence,
            suspends_access=bool(evidence),
        )
        return msgspec.structs.replace(self.raise_epoch(self.members), pending_rollback=command)

    def shrink_pool(self, member_count: int, zone_count: int) -> "PoolRecord":
        """Return this record itself unless it expects more members or zones. The caller raises the epoch."""
        peak_count = min(member_count, self.get_peak_member_count())
        policy = self.get_policy().shrink_to(DurabilityPolicy(member_count, zone_count))
        if (peak_count, policy) == (self.get_peak_member_count(), self.get_policy()):
            return self
        return msgspec.structs.replace(self.store_policy(), peak_member_count=peak_count, policy=policy)

    def is_entry_needed(self, entry: LogEntry) -> bool:
        """Return whether entry holds committed data at or above the watermark."""
        return entry.version >= self.snapshot_version and any(
            entry.epoch == epoch and entry.version <= last_version + (entry.kind is EntryKind.SNAPSHOT)
            for epoch, last_version in self.list_logged_epochs()
        )

    def is_entry_obsolete(self, entry: LogEntry) -> bool:
        """Return whether entry is below the watermark or belongs to an aborted round."""
        if not self.has_checksum:  # A damaged watermark would delete the only snapshot.
            return False
        return not self.is_entry_needed(entry) and (entry.epoch, entry.version) <= self.position


@functools.lru_cache(maxsize=4)
def _build_holders(members: tuple[MemberInfo, ...]) -> tuple[Holder, ...]:
    return tuple(Holder(member.member_id, member.zone) for member in members)


def _get_placement(source: Manifest | PoolRecord, tile_sizes: Sequence[int]) -> Placement:
    zones = tuple(holder.zone for holder in source.holders)
    return build_placement(tuple(tile_sizes), zones, source.holder_count or COPY_COUNT)


def encode_record(record: PoolRecord) -> bytes:
    """Return JSON whose last field is the checksum of the bytes before it."""
    value = msgspec.json.encode(record)
    return _append_checksum(value[:-1]) if record.has_checksum else value


def decode_record(value: bytes) -> PoolRecord:
    """Raises DamagedRecordError, or PoolMismatchError for a record of a later release."""
    try:
        fields = msgspec.json.decode(value, type=dict[str, msgspec.Raw])
        format_version = msgspec.json.decode(fields.get("format_version", b"0"), type=int)
        if format_version not in range(1, _FIRST_CHECKSUMMED_FORMAT_VERSION) and not _is_intact(value):
            raise DamagedRecordError("its checksum differs")
        if format_version > FORMAT_VERSION:
            raise PoolMismatchError(
                f"the pool record has {format_version=}; this release reads 1 to {FORMAT_VERSION}"
            )
        return msgspec.json.decode(value, type=PoolRecord)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedRecordError(str(error)) from error


def decode_intact_record(value: bytes | None) -> PoolRecord | None:
    """Return None if value is absent or damaged."""
    try:
        return None if value is None else decode_record(value)
    except DamagedRecordError:
        return None


async def correct_flipped_bit(value: bytes) -> bytes | None:
    """Return the encoded record with a valid checksum that differs from value in one bit, if there is one."""
    for index, byte in enumerate(value):
        if index % _BYTES_PER_YIELD == 0:
            await asyncio.sleep(0)
        for bit in range(8):
            if _is_intact(candidate := value[:index] + bytes([byte ^ 1 << bit]) + value[index + 1 :]):
                return candidate
    return None


def _append_checksum(content: bytes) -> bytes:
    return content + _CHECKSUM_SUFFIX % compute_checksum(content).hex().encode()


def _is_intact(value: bytes) -> bool:
    return value == _append_checksum(value[:-_CHECKSUM_SUFFIX_BYTES])
