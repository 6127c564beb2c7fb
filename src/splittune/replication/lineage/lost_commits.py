"""Compares the commits that one server can prove with the pool's record (journal/0500)."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import Enum, auto

import msgspec

from splittune.protocol.step_records import get_parent_versions
from splittune.replication.formats.ancestry import Ancestry
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import (
    MANIFEST_BLOB,
    DivergedStepsError,
    Manifest,
    PoolRecord,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog
from splittune.replication.migrations.released_timeline import read_released_timeline


class Relation(Enum):
    """How a server's state relates to the pool's record."""

    CONTAINED = auto()
    AHEAD = auto()  # The record is its ancestor, so a recovery from the logs loses nothing.
    DIVERGED = auto()  # Each has commits that the other lacks.
    ABANDONED = auto()  # An operator has given up its commits that the record lacks.


@dataclass(frozen=True, kw_only=True)
class CommitEvidence:
    entries: Sequence[LogEntry]
    last_manifest: Manifest | None
    last_step_number: int
    known_record: PoolRecord | None = None  # The last one that a running server has seen.
    has_other_steps: bool = False  # A peer has another record for one of this disk's steps.
    released_timeline: int | None = None  # See `read_released_timeline`.

    def find_proven_version(self, record: PoolRecord) -> int:
        """Return the last version that this evidence or its ancestor record shows to be committed."""
        return max(
            record.version + (self.last_step_number > record.step_count),
            self.known_record.version if self.known_record else 0,
            *(entry.version - 1 for entry in self.entries),
        )

    def compare_with(self, record: PoolRecord) -> Relation:
        """record must have been read after this evidence was written."""
        manifest, known = self.last_manifest, self.known_record
        proven_commits = [(manifest.get_parent_commit(), manifest.parent_hash)] if manifest else []
        proven_commits += [(known.ancestry.get_last_commit(), known.manifest_hash)] if known else []
        lost_commits = [pair[0] for pair in proven_commits if not record.contains_commit(*pair)]
        if not (
            lost_commits
            or self.has_other_steps
            or self.last_step_number > record.step_count
            or any(is_entry_ahead(entry, record) for entry in self.entries)
        ):
            return Relation.CONTAINED

        ancestry, epoch = Ancestry(b"", 0), max((entry.epoch for entry in self.entries), default=0)
        if known:
            ancestry, epoch = known.ancestry, known.epoch
        elif manifest:
            ancestry = manifest.ancestry
        is_before_choice = (
            record.recovery and record.recovery.is_operator_approved and epoch < record.recovery.epoch
        )
        if self.released_timeline is not None and not (known or record.has_unconfirmed_rollback):
            is_before_choice = is_before_choice or self.released_timeline < (record.timeline or 0)
        if is_before_choice or record.ancestry.has_abandoned(ancestry):
            return Relation.ABANDONED
        is_descendant = (
            epoch >= record.commit_epoch
            and ancestry._replace(version=record.version).contains_commit(record.ancestry.get_last_commit())
            and all(commit.version > record.version for commit in lost_commits)
            and not self.has_other_steps
        )
        return Relation.AHEAD if is_descendant else Relation.DIVERGED


async def read_commit_evidence(
    log: RoundLog, history_files: HistoryFiles, record: PoolRecord
) -> CommitEvidence:
    """Omit the entries of which the recovery of record has shown that they follow no acked round."""
    unacked_rounds = record.recovery.unacked_rounds if record.recovery else ()
    entries = [e for e in await log.list_entries() if (e.epoch, e.version) not in unacked_rounds]
    manifest = None
    for entry in sorted((entry for entry in entries if entry.kind is EntryKind.ROUND), reverse=True):
        if manifest := await read_manifest(log, entry):
            break
    return CommitEvidence(
        entries=entries,
        last_manifest=manifest,
        last_step_number=await history_files.get_last_step_number(),
        released_timeline=(
            await read_released_timeline(log, manifest)
            if manifest and not manifest.branches and record.timeline
            else None
        ),
    )


async def has_ancestor_round(log: RoundLog, record: PoolRecord, min_step_count: int) -> bool:
    """Return whether log has the manifest of a known ancestor of record with min_step_count steps."""
    for entry in sorted(await log.list_entries(), key=lambda e: (e.epoch, e.version), reverse=True):
        if manifest := await read_manifest(log, entry):
            commit = manifest.ancestry.get_last_commit()
            if manifest.step_count < min_step_count or not commit.branch_id:
                return False
            is_known = record.ancestry.get_branch_id(commit.version) == commit.branch_id
            if is_known and record.contains_commit(commit, manifest.compute_hash()):
                return True
    return False


async def may_contain_last_step(record: PoolRecord, log: RoundLog, history_files: HistoryFiles) -> bool:
    """Return False if log has the round of its disk's last step, but only as one that record lacks.

    Raises DivergedStepsError if record lacks the commit of `HistoryFiles.read_step_commit`.
    """
    step_number = await history_files.get_last_step_number()
    if (commit := await history_files.read_step_commit()) and not record.ancestry.contains_commit(commit):
        raise DivergedStepsError(step_number)
    parent_versions = get_parent_versions(await history_files.read_records(max(1, step_number), 1))
    entries = [entry for entry in await log.list_entries() if entry.version - 1 in parent_versions]
    results = [
        record.contains_commit(manifest.ancestry.get_last_commit(), manifest.compute_hash())
        for entry in entries
        if (manifest := await read_manifest(log, entry)) and manifest.step_count == step_number
    ]
    return any(results) or not results


async def read_manifest(log: RoundLog, entry: LogEntry) -> Manifest | None:
    encoded_manifest = await (await log.open_entry(entry)).read_blob(MANIFEST_BLOB)
    return msgspec.msgpack.decode(encoded_manifest, type=Manifest) if encoded_manifest else None


def find_last_position(entries: Iterable[LogEntry]) -> tuple[int, int]:
    """Return the highest (epoch, version), or (0, 0) without entries."""
    return max(((entry.epoch, entry.version) for entry in entries), default=(0, 0))


def is_entry_ahead(entry: LogEntry, record: PoolRecord) -> bool:
    # An entry for version v + 1 proves that version v was committed.
    return entry.epoch > record.epoch or entry.version > record.version + 1
