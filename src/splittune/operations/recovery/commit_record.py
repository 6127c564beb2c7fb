"""Reconstructs the pool's commit record from the logs of its stopped servers, losing no acked step.

A round commits only after a quorum of its members has logged it, and starts only after its parent has
committed. So the last committed round is the latest logged one, or that round's parent. Committing a
round that was never acked is harmless: its devices get their acks when they retry. The latest round is
therefore adopted whenever its data is complete. Rounds are ordered by their ancestry.
"""

import functools
import secrets
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from datetime import UTC, datetime, timedelta

import msgspec

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.operations.recovery.log_report import LogReport
from splittune.protocol.control import RecordRollback
from splittune.protocol.durability import DEFAULT_POOL_POLICY
from splittune.replication.adapters.metadata.previous_pools import (
    PreviousPool,
    check_pools_stopped,
    get_replacing_pool_id,
    retire_pools,
)
from splittune.replication.formats.ancestry import Ancestry
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    POOL_KEY,
    Manifest,
    PoolRecord,
    Recovery,
    TicketLimit,
    decode_intact_record,
    encode_record,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.formats.ticket_evidence import read_ticket_position
from splittune.replication.lineage.lost_commits import find_last_position
from splittune.replication.ports import MetadataStore
from splittune.server.shared_settings import store_shared_settings

# An epoch without a round leaves no trace in the logs, and its number must not be used again.
_EPOCH_MARGIN = 1000
_MAX_REPORT_AGE = timedelta(days=1)


class InsufficientEvidenceError(SplittuneError):
    """The reports do not prove that a recovery would keep every acked step."""


async def recover_record(
    metadata: MetadataStore,
    reports: Sequence[LogReport],
    manifest: Manifest | None,
    base_digest: bytes,
    tile_sizes: Sequence[int],
    *,
    allows_loss: bool = False,
    previous_pools: Sequence[PreviousPool] = (),
    default_settings: bytes = b"",
) -> PoolRecord:
    """Store and return a record that commits manifest, the result of `select_last_round`.

    default_settings become the pool's shared settings if neither the reports nor the store have any.
    """
    stored = decode_intact_record(value := await metadata.get(POOL_KEY))
    if stored and stored.pool_id == reports[0].pool_id and not (stored.replaced_by or stored.is_incomplete):
        # A restore with an earlier release has left the previous pool's record, which this does not concern.
        timeline = (manifest and manifest.timeline) or 0
        previous_pools = [
            pool
            for pool in previous_pools
            if pool.record.pool_id == stored.pool_id or (pool.record.timeline or 0) > timeline
        ]
    old_records = [*filter(None, [stored]), *(pool.record for pool in previous_pools)]
    epochs = [item.entry.epoch for report in reports for item in report.entries]
    epoch = max(epochs + [old.epoch for old in old_records], default=0) + _EPOCH_MARGIN
    positions = {r.member_id: find_last_position(item.entry for item in r.entries) for r in reports}
    unacked_rounds = _find_unacked_rounds(stored, reports, tile_sizes)
    reports = [
        r for r in _omit_rounds(reports, unacked_rounds) if not manifest or _includes_report(manifest, r)
    ]
    record = PoolRecord(
        pool_id=reports[0].pool_id, job_id=reports[0].job_id, base_digest=base_digest, epoch=epoch
    )
    if manifest:
        record = _commit_logged_rounds(record, manifest, reports, tile_sizes)
    else:
        record = msgspec.structs.replace(record, policy=stored.policy if stored else DEFAULT_POOL_POLICY)
    record = _adopt_later_policy(record, old_records)

    _check_job(record, reports, old_records, allows_loss=allows_loss)
    abandoned = [old for old in old_records if _has_lost_commits(old, record, reports, tile_sizes)]
    abandoned = [old for old in abandoned if old is stored or not _precedes_restore(old, record)]
    for old in abandoned:
        prefix = next((pool.prefix for pool in previous_pools if pool.record is old), None)
        _check_replacement(old, prefix, record, allows_loss=allows_loss)
    if stored and get_replacing_pool_id(stored) not in (None, record.pool_id):
        if not allows_loss:
            raise InsufficientEvidenceError(
                f"history_id={stored.replaced_by} has replaced this pool; pass --allow-possible-loss to give "
                "up that history"
            )
        abandoned.append(stored)  # It stands for that history, whose record may be gone.
    rollback = _build_rollback(record, old_records, abandoned)
    if rollback:
        for old in (old for old in abandoned if old.has_unconfirmed_rollback):
            store = next((pool.metadata for pool in previous_pools if pool.record is old), metadata)
            if not await _check_ticket_evidence(store, record, allows_loss=allows_loss):
                rollback = msgspec.structs.replace(rollback, suspends_access=True)
    ticket_limit = _build_ticket_limit(record, manifest, rollback, old_records, abandoned)
    recovery = Recovery(
        recovery_id=secrets.token_hex(4),
        epoch=epoch,
        is_operator_approved=allows_loss or bool(abandoned) or any(map(_has_uncommitted_choice, old_records)),
        unacked_rounds=unacked_rounds,
        ticket_limit=ticket_limit,
        version=record.version,
    )
    record = msgspec.structs.replace(record, recovery=recovery, pending_rollback=rollback or msgspec.UNSET)
    if not allows_loss:
        # Any server may have continued since its report: a former member can have the whole version.
        member_ids = {server.member_id for server in record.holders} | {r.member_id for r in reports}
        unchecked = {member_id: positions.get(member_id) for member_id in sorted(member_ids)}
        record = msgspec.structs.replace(record, unchecked_reports=unchecked)
    await check_pools_stopped(previous_pools)
    settings = max((report.shared_settings for report in reports), key=len)
    if settings := settings or (b"" if stored else default_settings):
        await store_shared_settings(record.job_id, settings, metadata)
    if previous_pools:
        # A repetition no longer sees the retired records, so it takes their consequences from this one.
        # It finds successor jobs through replaced_by.
        replaced_by = stored.replaced_by if stored else msgspec.UNSET
        incomplete = msgspec.structs.replace(record, is_incomplete=True, replaced_by=replaced_by)
        value = await _replace_record(metadata, value, incomplete)
        await retire_pools(previous_pools, record.lineage_id)
    await _replace_record(metadata, value, record)
    return record


def _adopt_later_policy(record: PoolRecord, old_records: Sequence[PoolRecord]) -> PoolRecord:
    """A change of the policy reaches the logs only with the next round, which a paused pool does not run."""
    for old in sorted(old_records, key=lambda old: old.epoch):
        is_later = old.pool_id == record.pool_id and old.epoch > record.commit_epoch
        if old.policy and is_later and record.contains_record(old):
            record = msgspec.structs.replace(
                record, policy=old.policy, peak_member_count=old.peak_member_count
            )
    return record


async def _replace_record(metadata: MetadataStore, expected_value: bytes | None, record: PoolRecord) -> bytes:
    """Return the stored value."""
    if not await metadata.compare_and_swap(POOL_KEY, expected_value, value := encode_record(record)):
        raise SplittuneError("the pool record changed during the recovery; stop every server first")
    return value


def _commit_logged_rounds(
    record: PoolRecord, manifest: Manifest, reports: Sequence[LogReport], tile_sizes: Sequence[int]
) -> PoolRecord:
    manifests_by_hash = {candidate.compute_hash(): candidate for candidate in _count_manifests(reports)}
    chain = [manifest]
    while chain[-1].version > manifest.snapshot_version and chain[-1].parent_hash in manifests_by_hash:
        chain.append(manifests_by_hash[chain[-1].parent_hash])
    record = functools.reduce(PoolRecord.commit_round, reversed(chain), record)
    if not _may_have_quorum(manifest, reports, tile_sizes, counts_damaged=False):
        record = msgspec.structs.replace(record, lacks_copies=True)
    return record


async def _check_ticket_evidence(metadata: MetadataStore, record: PoolRecord, *, allows_loss: bool) -> bool:
    """Return whether record reaches the ticket that stopped the pool. If not, raise unless allows_loss."""
    ticket_position = await read_ticket_position(metadata)
    # The manifests of release 0.3.0 have no timeline.
    position = ticket_position[0] if record.timeline is msgspec.UNSET else record.timeline, record.version
    if position < ticket_position and not allows_loss:
        raise InsufficientEvidenceError(
            f"the ticket that stopped the pool proves (timeline, version)={ticket_position}, but the reports "
            f"end at {position}; use later disks, or pass --allow-possible-loss to give up those commits"
        )
    return position >= ticket_position


def _build_ticket_limit(
    record: PoolRecord,
    manifest: Manifest | None,
    rollback: RecordRollback | None,
    old_records: Sequence[PoolRecord],
    abandoned: Sequence[PoolRecord],
) -> TicketLimit | None:
    """Return a new limit if rollback starts a timeline without `confirm-access`, or else the last one."""
    timeline, stored_limit = record.timeline or 0, _find_ticket_limit(record, old_records)
    limit = (manifest and manifest.ticket_limit) or stored_limit
    if not rollback or rollback.suspends_access or rollback.timeline <= timeline:
        return limit
    if not abandoned:
        if not stored_limit or stored_limit.timeline != rollback.timeline:
            return limit
        if stored_limit.previous_timeline == timeline:  # This repeats the recovery that stored it.
            limit = stored_limit.previous_limit or None
    if limit and limit.timeline == timeline:
        limit = functools.reduce(_exempt_tickets, abandoned, limit)
    else:
        limit = None
    return TicketLimit(
        previous_timeline=timeline,
        timeline=rollback.timeline,
        version=record.version,
        previous_limit=limit or msgspec.UNSET,
    )


def _exempt_tickets(limit: TicketLimit, old: PoolRecord) -> TicketLimit:
    """Raise each limit that old's rollback had erased, since old has signed tickets of that timeline too."""
    if old.ticket_limit and old.ticket_limit.timeline >= limit.timeline:
        return limit
    previous = _exempt_tickets(limit.previous_limit, old) if limit.previous_limit else msgspec.UNSET
    return msgspec.structs.replace(limit, version=max(limit.version, old.version), previous_limit=previous)


def _find_ticket_limit(record: PoolRecord, old_records: Sequence[PoolRecord]) -> TicketLimit | None:
    """Return the latest ticket_limit of record's pool under any prefix."""
    limits = (old.ticket_limit for old in old_records if old.ticket_limit and old.pool_id == record.pool_id)
    return max(limits, key=lambda limit: limit.timeline, default=None)


def _check_job(
    record: PoolRecord, reports: Sequence[LogReport], old_records: Sequence[PoolRecord], *, allows_loss: bool
) -> None:
    if any(report.base_digest not in (b"", record.base_digest) for report in reports):
        raise InvalidInputError("the base weights in --job-directory differ from those that the pool ran")
    job_ids = {old.job_id for old in old_records if old.pool_id == record.pool_id}
    if other_ids := job_ids - {record.job_id}:
        raise InvalidInputError(f"the pool runs job_id={min(other_ids)}, not job_id={record.job_id}")
    if record.step_count and not (job_ids or allows_loss or any(r.is_job_verified for r in reports)):
        raise InsufficientEvidenceError(
            f"no report shows that pool_id={record.pool_id} ran job_id={record.job_id}; check "
            "--job-directory, and pass --allow-possible-loss"
        )


def _has_lost_commits(
    old: PoolRecord, record: PoolRecord, reports: Sequence[LogReport], tile_sizes: Sequence[int]
) -> bool:
    """Return whether old may have acked a round that record lacks."""
    if old.pool_id != record.pool_id:
        # A pool that was created after the store's data was lost may be replaced until it has acked a step.
        return old.step_count > 0 or (old.job_id != record.job_id and old.version > 0)
    if _is_behind_fence(record, old):
        return True
    if old.unchecked_reports and old.commit_epoch < record.commit_epoch and old.version <= record.version:
        # No server has used old. Its outdated reports may have ended with a round that was then aborted.
        parent = old.ancestry._replace(version=old.version - 1)
        return not record.ancestry.contains_commit(parent.get_last_commit())
    if not _is_dropped_child(old, record):
        return not record.contains_record(old)
    # No server acks a round that lacks copies. But the store may be restored from before it had them all.
    entry = old.get_round_entry(old.version)
    lacking_ids = {r.member_id for r in reports if all(item.entry != entry for item in r.entries)}
    ranks = [rank for rank, holder in enumerate(old.holders) if holder.member_id not in lacking_ids]
    return old.get_placement(tile_sizes).is_quorum(ranks)


def _precedes_restore(old: PoolRecord, record: PoolRecord) -> bool:
    """Return whether the restore that created record's pool has already given up old's."""
    is_earlier = old.job_id == record.job_id and (old.timeline or 0) < (record.timeline or 0)
    return old.pool_id != record.pool_id and record.ancestry.is_restored and is_earlier


def _is_behind_fence(record: PoolRecord, old: PoolRecord) -> bool:
    """Release 0.3.0 stored no fenced_version."""
    proven_version = old.version + 1 if old.fenced_version is msgspec.UNSET else old.fenced_version
    return bool(old.fenced_by) and record.version < proven_version


def _is_dropped_child(old: PoolRecord, record: PoolRecord) -> bool:
    return bool(old.lacks_copies) and old.version == record.version + 1 and old.contains_record(record)


def _check_replacement(old: PoolRecord, prefix: str | None, record: PoolRecord, *, allows_loss: bool) -> None:
    """Raise unless an operator has chosen to give up old's commits. prefix is None for the target store."""
    is_same_pool = old.pool_id == record.pool_id
    is_descendant = is_same_pool and old.contains_record(record)
    if is_same_pool and _is_behind_fence(record, old) and record.contains_record(old):
        if allows_loss:
            return
        raise InsufficientEvidenceError(
            f"member_id={old.fenced_by} has proven a commit after version={record.version}, the last one in "
            "the reports; add its report, or pass --allow-possible-loss to give up those commits"
        )
    if old.has_unconfirmed_rollback and not is_descendant:  # The reports are of its later disks.
        return
    if allows_loss and (
        prefix is not None or (is_same_pool and not is_descendant) or _is_dropped_child(old, record)
    ):
        return
    if prefix is not None:
        raise InsufficientEvidenceError(
            f"the pool with --etcd-prefix {prefix} has commits up to version={old.version} that the reports "
            "lack; make new reports, or pass --allow-possible-loss to give up those commits"
        )
    if not is_same_pool:
        raise InvalidInputError(
            f"the metadata store holds pool_id={old.pool_id} with step_count={old.step_count}, "
            f"but the reports are of pool_id={record.pool_id}; recover with a new --etcd-prefix"
        )
    raise InsufficientEvidenceError(
        f"the metadata store has committed (epoch, version)={old.commit_epoch, old.version}, which "
        f"{record.commit_epoch, record.version} in the reports does not include; they are old or incomplete"
        + ("" if is_descendant else ", or of another history, which --allow-possible-loss selects")
    )


def _has_uncommitted_choice(old: PoolRecord) -> bool:
    """Return whether old is the result of a deliberate recovery that no log shows yet."""
    return bool(old.recovery and old.recovery.is_operator_approved and old.commit_epoch < old.recovery.epoch)


def _build_rollback(
    record: PoolRecord, old_records: Sequence[PoolRecord], abandoned: Sequence[PoolRecord]
) -> RecordRollback | None:
    """Return the command that makes the tickets of abandoned records no evidence of a further loss.

    A recovery that knows of no loss keeps the timeline, so that a ticket still reveals outdated reports.
    """
    kept_records = [old for old in old_records if old.pool_id == record.pool_id and old not in abandoned]
    commands = [old.pending_rollback for old in kept_records if old.pending_rollback]
    if not abandoned:
        return next(iter(commands), None)
    timeline = max(time.time_ns(), *((old.timeline or 0) + 1 for old in (record, *abandoned)))
    # Only a higher version tells the tickets of still later disks from those of the abandoned records.
    suspends_access = any(command.suspends_access for command in commands) or not all(
        old.has_unconfirmed_rollback
        and old.version <= record.version
        and old.job_id == record.job_id
        and not old.replaced_by
        for old in abandoned
    )
    return RecordRollback(previous_timeline=None, timeline=timeline, suspends_access=suspends_access)


def select_last_round(
    reports: Sequence[LogReport],
    tile_sizes: Sequence[int],
    lost_member_ids: Collection[str] = (),
    *,
    allows_loss: bool = False,
    stored: PoolRecord | None = None,
) -> Manifest | None:
    """Return a round that includes every committed one, or None if the pool has committed no round.

    Every server of the pool must be in reports or in lost_member_ids. allows_loss accepts the risk that
    several lost members continued without the others. stored is the record in the metadata store.
    Raises InsufficientEvidenceError.
    """
    _check_reports(reports, lost_member_ids)
    if len(set(lost_member_ids)) > 1 and not allows_loss:
        raise InsufficientEvidenceError(
            f"the lost members {sorted(lost_member_ids)} could have committed rounds without the others; "
            "pass --allow-possible-loss to recover the last round that the others know"
        )
    reports = _omit_rounds(reports, _find_unacked_rounds(stored, reports, tile_sizes))
    if not _count_manifests(reports):
        _check_no_commit(reports, lost_member_ids, stored, allows_loss=allows_loss)
        return None
    current_reports = _omit_abandoned_reports(reports)
    latest = _select_latest_manifest(reports, current_reports)
    reports = [report for report in reports if _includes_report(latest, report)]
    manifests = {manifest.compute_hash(): manifest for manifest in _count_manifests(reports)}
    known_ids = {*(report.member_id for report in reports), *lost_member_ids}
    parent = manifests.get(latest.parent_hash)
    outdated_ids = sorted(r.member_id for r in reports if _is_outdated(r, latest, parent))
    if outdated_ids and not allows_loss:
        raise InsufficientEvidenceError(
            f"the reports of {outdated_ids} are older than version={latest.version}, or of other disks than "
            "those that took part in it; make new reports, replace them with --lost-member, or pass "
            "--allow-possible-loss"
        )
    holders = (*latest.holders, *(parent.holders if parent else ()))
    if unknown_ids := sorted({holder.member_id for holder in holders} - known_ids):
        raise InsufficientEvidenceError(
            f"the members {unknown_ids} have no report and may hold later rounds; add their reports, or "
            "name those whose disks are lost with --lost-member"
        )

    selected = parent if _must_discard(latest, reports, tile_sizes) else latest
    if selected is None and latest.version == 1:
        _check_no_commit(reports, lost_member_ids, stored, allows_loss=allows_loss)
        return None
    if selected is None:
        raise InsufficientEvidenceError(f"version={latest.version} is incomplete and no log holds its parent")
    for entry, name, holder_ids in _find_missing_blobs(selected, reports, tile_sizes):
        raise InsufficientEvidenceError(
            f"version={selected.version} may have been committed, but none of {sorted(holder_ids)} reports "
            f"an intact {name} in {entry.file_name}"
        )
    _check_no_later_commit(current_reports, selected.version, selected.step_count)
    return selected


def _check_no_later_commit(reports: Sequence[LogReport], version: int, step_count: int) -> None:
    for report in reports:
        # An entry for version v + 1 proves that version v was committed.
        if report.last_step_number > step_count or any(
            item.entry.version > version + 1 for item in report.entries
        ):
            raise InsufficientEvidenceError(
                f"the disk of member_id={report.member_id} proves a commit after {version=}, "
                "the last one whose data is complete"
            )


def _check_no_commit(
    reports: Sequence[LogReport],
    lost_member_ids: Collection[str],
    stored: PoolRecord | None,
    *,
    allows_loss: bool,
) -> None:
    """Raise unless the pool is at version 0. Without a round, only stored names the pool's members."""
    _check_no_later_commit(reports, version=0, step_count=0)
    member_ids: set[str] = set()  # A record from before the first epoch names none, and so confirms nothing.
    if stored and (stored.pool_id, stored.version) == (reports[0].pool_id, 0) and not lost_member_ids:
        member_ids = {member.member_id for member in stored.members} or set(stored.unchecked_reports or ())
    is_confirmed = member_ids and member_ids <= {report.member_id for report in reports}
    if not (is_confirmed or allows_loss):
        raise InsufficientEvidenceError(
            "no report contains an intact round; add the reports of the pool's members, or pass "
            "--allow-possible-loss if the pool has never acked a step"
        )


def _omit_abandoned_reports(reports: Sequence[LogReport]) -> list[LogReport]:
    """Omit the reports that precede an operator's choice of a history, which another report shows."""
    manifests = [report.find_last_manifest() for report in reports]
    ancestries = [manifest.ancestry if manifest else Ancestry(b"", 0) for manifest in manifests]
    return [
        report
        for report, own in zip(reports, ancestries, strict=True)
        if not any(other.has_abandoned(own) and not own.has_abandoned(other) for other in ancestries)
    ]


def _select_latest_manifest(reports: Sequence[LogReport], current_reports: Sequence[LogReport]) -> Manifest:
    """Return the latest logged round that includes every commit that current_reports prove."""
    counts = _count_manifests(reports)
    manifests = sorted(counts, key=lambda m: (_get_round_entry(m), counts[m]), reverse=True)
    for manifest in manifests:
        if all(_includes_report(manifest, report) for report in current_reports):
            return manifest
    groups: dict[bool, list[str]] = {True: [], False: []}
    for report in current_reports:
        description = f"{report.member_id} ({report.last_step_number} steps)"
        groups[_includes_report(manifests[0], report)].append(description)
    raise InsufficientEvidenceError(
        f"the reports are of different histories, which cannot be merged: that of {', '.join(groups[True])} "
        f"lacks commits of {', '.join(groups[False])}; delete the reports of the history that you give up"
    )


def _includes_report(manifest: Manifest, report: LogReport) -> bool:
    """Return whether manifest includes the last commit that report's rounds prove."""
    if (last := report.find_last_manifest()) is None:
        return True
    if not last.branches and _get_round_entry(last) > _get_round_entry(manifest):
        return False
    if last.version == manifest.version + 1:
        return last.parent_hash == manifest.compute_hash()
    if last.version == manifest.version:
        return last.parent_hash == manifest.parent_hash
    return manifest.ancestry.contains_commit(last.get_parent_commit())


def _is_outdated(report: LogReport, latest: Manifest, parent: Manifest | None) -> bool:
    """Return whether report does not know the process that was its member in one of those rounds."""
    return any(
        manifest.start_ids[rank] not in {b"", *report.start_ids}
        if manifest.start_ids
        else manifest is parent and not report.entries
        for manifest in filter(None, (latest, parent))
        for rank, holder in enumerate(manifest.holders)
        if holder.member_id == report.member_id
    )


def _find_unacked_rounds(
    stored: PoolRecord | None, reports: Sequence[LogReport], tile_sizes: Sequence[int]
) -> tuple[tuple[int, int], ...]:
    """Return the uncommitted attempts to follow a round that lacks copies, if that round is incomplete.

    Their entries prove only a commit that no server has acked.
    """
    if stored is None or stored.pool_id != reports[0].pool_id:
        return ()
    rounds = set(stored.recovery.unacked_rounds if stored.recovery else ())
    if stored.lacks_copies and not any(
        not any(_find_missing_blobs(manifest, reports, tile_sizes))
        or _may_have_quorum(manifest, reports, tile_sizes, counts_damaged=True)
        for manifest in _count_manifests(reports)
        if manifest.version >= stored.version
    ):
        entries = (item.entry for report in reports for item in report.entries)
        rounds |= {(entry.epoch, entry.version) for entry in entries if entry.version == stored.version + 1}
    return tuple(sorted(rounds))


def _omit_rounds(reports: Sequence[LogReport], rounds: Collection[tuple[int, int]]) -> list[LogReport]:
    return [
        msgspec.structs.replace(
            report, entries=[i for i in report.entries if (i.entry.epoch, i.entry.version) not in rounds]
        )
        for report in reports
    ]


def _count_manifests(reports: Sequence[LogReport]) -> Counter[Manifest]:
    return Counter(item.manifest for report in reports for item in report.entries if item.manifest)


def _may_have_quorum(
    manifest: Manifest, reports: Sequence[LogReport], tile_sizes: Sequence[int], *, counts_damaged: bool
) -> bool:
    """Return whether the members that logged manifest form a quorum with those that have no report."""
    entry, accepted = _get_round_entry(manifest), (manifest, None) if counts_damaged else (manifest,)
    lacking_ids = {
        report.member_id
        for report in reports
        if not any(item.entry == entry and item.manifest in accepted for item in report.entries)
    }
    ranks = [rank for rank, holder in enumerate(manifest.holders) if holder.member_id not in lacking_ids]
    return manifest.get_placement(tile_sizes).is_quorum(ranks)


def _must_discard(manifest: Manifest, reports: Sequence[LogReport], tile_sizes: Sequence[int]) -> bool:
    """Return whether the round cannot be replayed or is disputed, and the reports prove it uncommitted."""
    entry, reporter_ids = _get_round_entry(manifest), {report.member_id for report in reports}
    missing_blobs = _find_missing_blobs(manifest, reports, tile_sizes)
    holder_id_sets = [holder_ids for missing_entry, _, holder_ids in missing_blobs if missing_entry == entry]
    # Each blob of a committed round is intact on at least one of its holders.
    if any(holder_ids <= reporter_ids for holder_ids in holder_id_sets):
        return True
    is_disputed = sum(_get_round_entry(other) == entry for other in _count_manifests(reports)) > 1
    return (is_disputed or bool(holder_id_sets)) and not _may_have_quorum(
        manifest, reports, tile_sizes, counts_damaged=True
    )


def _check_reports(reports: Sequence[LogReport], lost_member_ids: Collection[str]) -> None:
    member_ids = [*(report.member_id for report in reports), *set(lost_member_ids)]
    for report in reports:
        if member_ids.count(report.member_id) > 1:
            raise InvalidInputError(f"member_id={report.member_id} is given more than once")
        if report.created_at < datetime.now(UTC) - _MAX_REPORT_AGE:
            raise InsufficientEvidenceError(
                f"the report of member_id={report.member_id} is from {report.created_at:%F %H:%M} UTC, "
                "which is more than a day ago; make a new one"
            )
        if report.pool_id != reports[0].pool_id:
            raise InvalidInputError(
                f"member_id={report.member_id} has pool_id={report.pool_id}, but "
                f"member_id={reports[0].member_id} has pool_id={reports[0].pool_id}"
            )


def _get_round_entry(manifest: Manifest) -> LogEntry:
    return LogEntry(EntryKind.ROUND, manifest.epoch, manifest.version)


def _find_missing_blobs(
    manifest: Manifest, reports: Sequence[LogReport], tile_sizes: Sequence[int]
) -> Iterator[tuple[LogEntry, str, set[str]]]:
    """Yield (entry, blob name, its holders) for each blob that manifest needs and no report has."""
    record = PoolRecord(pool_id="", job_id="", base_digest=b"").commit_round(manifest)
    round_names: dict[int, set[str]] = {}  # By version.
    base_versions: dict[str, int] = {}  # Of each part's latest intact state.
    for item in (item for report in reports for item in report.entries if record.is_entry_needed(item.entry)):
        if item.manifest == manifest:
            base_versions |= dict.fromkeys(item.spilled_blob_names, manifest.version)
        if item.entry.kind is EntryKind.SNAPSHOT:
            for name in item.blob_names:
                if (version := item.part_versions.get(name, item.entry.version - 1)) <= manifest.version:
                    base_versions[name] = max(version, base_versions.get(name, 0))
        # A server does not replay a round whose manifest it cannot read.
        elif item.manifest and (item.entry.version != manifest.version or item.manifest == manifest):
            round_names.setdefault(item.entry.version, set()).update(item.blob_names)
    all_ranks = tuple(range(len(manifest.holders)))
    tile_holders = manifest.get_placement(tile_sizes).tile_holders
    for part, ranks in enumerate([all_ranks, *tile_holders], LEDGER_PART):
        name, holder_ids = get_part_blob_name(part), {manifest.holders[rank].member_id for rank in ranks}
        if name not in base_versions:
            yield (
                record.get_round_entry(manifest.snapshot_version)._replace(kind=EntryKind.SNAPSHOT),
                name,
                holder_ids,
            )
        first_version = base_versions.get(name, manifest.snapshot_version - 1) + 1
        for version in range(first_version, manifest.version + 1):
            if name not in round_names.get(version, ()):
                yield record.get_round_entry(version), name, holder_ids
