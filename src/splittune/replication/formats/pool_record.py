"""The pool's commit record in the metadata store, and the manifest that identifies a round."""

import hashlib
from collections.abc import Sequence

import msgspec

from splittune.replication.formats.placement import COPY_COUNT, Placement, build_placement
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.interface import MemberInfo, MemberSettings, PoolMismatchError

# A server refuses a later version, so it cannot join or fence a pool that has been upgraded.
FORMAT_VERSION = 3
POOL_KEY = "pool/record"
REGISTRY_PREFIX = "pool/members/"
PROBE_PREFIX = "pool/probes/"  # A change of a member's key asks it to publish its registration.
VOTE_PREFIX = "pool/votes/2/"  # See `roll_forward`. Includes the format version of a vote.
MEMBER_KEY_PREFIXES = REGISTRY_PREFIX, PROBE_PREFIX, VOTE_PREFIX  # Each is followed by a member id.

# The replicated state is split into parts: the tiles, numbered from 0, and the ledger.
LEDGER_PART = -1
MANIFEST_BLOB = "manifest"

# From this size on, a pool survives two failures and still has COPY_COUNT members (journal/0112).
_LARGE_POOL_MEMBER_COUNT = 5
_ROUND_CHECKSUM_BYTES = 4


def get_part_blob_name(part: int) -> str:
    """Return the name of a part's state in a snapshot, and of its update in a round's log entry."""
    return "ledger" if part == LEDGER_PART else f"tile/{part}"


def get_optimizer_blob_name(tile_index: int) -> str:
    return f"optimizer/{tile_index}"


class Holder(msgspec.Struct, frozen=True, array_like=True):
    member_id: str
    zone: str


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
    # Each (epoch, its last version) before epoch whose entries are still needed. They had the same holders.
    earlier_epochs: tuple[tuple[int, int], ...] | msgspec.UnsetType = msgspec.UNSET
    is_empty: bool | msgspec.UnsetType = msgspec.UNSET  # The round changes only the version number.

    def compute_hash(self) -> bytes:
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()

    def get_placement(self, tile_sizes: Sequence[int]) -> Placement:
        return _get_placement(self, tile_sizes)


class PoolRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Changed only by compare-and-swap: a commit raises version, and a regrouping raises epoch.

    An epoch with new holders starts with a snapshot, so the rounds from snapshot_version to version all have
    the same holders.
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
        return self.durable_snapshot_version or self.snapshot_version

    def matches_round(self, version: int, manifest_hash: bytes) -> bool:
        """Return False if this record shows that the committed round of version has another manifest."""
        if version == self.version:
            return manifest_hash == self.manifest_hash
        checksums = self.round_checksums or b""
        offset = len(checksums) - (self.version - version + 1) * _ROUND_CHECKSUM_BYTES
        return offset < 0 or manifest_hash.startswith(checksums[offset : offset + _ROUND_CHECKSUM_BYTES])

    def check_not_fenced(self) -> None:
        if self.fenced_by is not msgspec.UNSET:
            raise PoolMismatchError(
                f"the metadata store is behind the log of member_id={self.fenced_by}, as in an old backup; "
                "run `splittune recover-metadata`"
            )

    def has_holder(self, member_id: str) -> bool:
        return any(holder.member_id == member_id for holder in self.holders)

    def get_peak_member_count(self) -> int:
        """Return the size of the largest epoch since the pool was created or an operator shrank it."""
        if self.peak_member_count is msgspec.UNSET:
            return max(len(self.members), len(self.holders))
        return self.peak_member_count

    def get_min_member_count(self, settings: MemberSettings) -> int:
        """Return the smallest size of the next epoch."""
        is_large = self.get_peak_member_count() >= _LARGE_POOL_MEMBER_COUNT
        return max(settings.min_member_count, COPY_COUNT if is_large else 0)

    def commit_round(self, manifest: Manifest) -> "PoolRecord":
        manifest_hash = manifest.compute_hash()
        checksums = (self.round_checksums or b"") + manifest_hash[:_ROUND_CHECKSUM_BYTES]
        round_count = manifest.version - manifest.snapshot_version + 1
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
            holder_count=manifest.holder_count,
            earlier_epochs=manifest.earlier_epochs,
            durable_snapshot_version=max(self.get_next_watermark(), manifest.snapshot_version),
            round_checksums=checksums[-round_count * _ROUND_CHECKSUM_BYTES :],
            last_change_hash=self.get_content_id() if has_same_content else msgspec.UNSET,
        )

    def add_snapshot(self, version: int) -> "PoolRecord":
        """Record that a quorum of the holders has a snapshot of version or a later one."""
        return msgspec.structs.replace(self, durable_snapshot_version=max(self.get_next_watermark(), version))

    def raise_epoch(self, members: tuple[MemberInfo, ...]) -> "PoolRecord":
        peak_count = max(self.get_peak_member_count(), len(members))
        return msgspec.structs.replace(
            self,
            format_version=FORMAT_VERSION,
            epoch=self.epoch + 1,
            members=members,
            peak_member_count=peak_count,
        )

    def shrink_pool(self, member_count: int) -> "PoolRecord":
        """Raise the epoch too, so that members of one epoch agree on peak_member_count."""
        return msgspec.structs.replace(self, epoch=self.epoch + 1, peak_member_count=member_count)

    def is_entry_needed(self, entry: LogEntry) -> bool:
        """Return whether entry holds committed data at or above the watermark."""
        return entry.version >= self.snapshot_version and any(
            entry.epoch == epoch and entry.version <= last_version + (entry.kind is EntryKind.SNAPSHOT)
            for epoch, last_version in self.list_logged_epochs()
        )

    def is_entry_obsolete(self, entry: LogEntry) -> bool:
        """Return whether entry is below the watermark or belongs to an aborted round."""
        return not self.is_entry_needed(entry) and (entry.epoch, entry.version) <= self.position


def _get_placement(source: Manifest | PoolRecord, tile_sizes: Sequence[int]) -> Placement:
    zones = tuple(holder.zone for holder in source.holders)
    return build_placement(tuple(tile_sizes), zones, source.holder_count or COPY_COUNT)


def encode_record(record: PoolRecord) -> bytes:
    return msgspec.json.encode(record)


def decode_record(value: bytes) -> PoolRecord:
    format_version = msgspec.json.decode(value).get("format_version")
    if format_version not in range(1, FORMAT_VERSION + 1):
        raise PoolMismatchError(
            f"the pool record has format_version={format_version}; this release reads 1 to {FORMAT_VERSION}"
        )
    return msgspec.json.decode(value, type=PoolRecord)
