"""Reconstructs the pool's commit record from the logs of its stopped servers, losing no acked step.

A round commits only after a quorum of its members has logged it, and starts only after its parent has
committed. So the last committed round is the latest logged one, or that round's parent. Committing a
round that was never acked is harmless: its devices get their acks when they retry. The latest round is
therefore adopted whenever its data is complete.
"""

import functools
from collections import Counter
from collections.abc import Collection, Iterator, Sequence

import msgspec

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.operations.recovery.log_report import LogReport
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    POOL_KEY,
    Manifest,
    PoolRecord,
    decode_record,
    encode_record,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.ports import MetadataStore

# An epoch without a round leaves no trace in the logs, and its number must not be used again.
_EPOCH_MARGIN = 1000


class InsufficientEvidenceError(SplittuneError):
    """The reports do not prove that a recovery would keep every acked step."""


async def recover_record(
    metadata: MetadataStore,
    reports: Sequence[LogReport],
    manifest: Manifest,
    base_digest: bytes,
    tile_sizes: Sequence[int],
) -> PoolRecord:
    """Store and return a record that commits manifest, the result of `select_last_round`."""
    pool_id = reports[0].pool_id
    epoch = max(item.entry.epoch for report in reports for item in report.entries)
    if (value := await metadata.get(POOL_KEY)) is not None:
        stored = decode_record(value)
        epoch = max(epoch, stored.epoch)
        # A pool that was created after the store's data was lost may be replaced until it has acked a step.
        if stored.pool_id != pool_id and stored.step_count:
            raise InvalidInputError(
                f"the metadata store holds pool_id={stored.pool_id} with step_count={stored.step_count}, "
                f"but the reports are of pool_id={pool_id}; recover with a new --etcd-prefix"
            )
        stored_round = (stored.commit_epoch, stored.version)
        # No server acks a round that lacks copies, and the reports prove that it never had them all.
        is_unacked_child = stored.lacks_copies is True and stored.version == manifest.version + 1
        is_ahead = stored_round > (manifest.epoch, manifest.version) and not is_unacked_child
        if stored.pool_id == pool_id and is_ahead:
            raise InsufficientEvidenceError(
                f"the metadata store has committed (epoch, version)={stored_round}, which is later than "
                f"{manifest.epoch, manifest.version} in the reports; they are old or incomplete"
            )
    record = PoolRecord(
        pool_id=pool_id, job_id=reports[0].job_id, base_digest=base_digest, epoch=epoch + _EPOCH_MARGIN
    )
    manifests = _count_manifests(reports)
    manifests_by_hash = {candidate.compute_hash(): candidate for candidate in manifests}
    chain = [manifest]
    while chain[-1].version > manifest.snapshot_version and chain[-1].parent_hash in manifests_by_hash:
        chain.append(manifests_by_hash[chain[-1].parent_hash])
    record = functools.reduce(PoolRecord.commit_round, reversed(chain), record)
    if not _may_have_quorum(manifest, reports, tile_sizes, counts_damaged=False):
        record = msgspec.structs.replace(record, lacks_copies=True)
    if not await metadata.compare_and_swap(POOL_KEY, value, encode_record(record)):
        raise SplittuneError("the pool record changed during the recovery; stop every server first")
    return record


def select_last_round(
    reports: Sequence[LogReport],
    tile_sizes: Sequence[int],
    lost_member_ids: Collection[str] = (),
    *,
    allows_loss: bool = False,
) -> Manifest:
    """Return a round that includes every committed one. Raises InsufficientEvidenceError.

    Every server of the pool must be in reports or in lost_member_ids. allows_loss accepts the risk that
    several lost members continued without the others.
    """
    _check_reports(reports, lost_member_ids)
    if len(set(lost_member_ids)) > 1 and not allows_loss:
        raise InsufficientEvidenceError(
            f"the lost members {sorted(lost_member_ids)} could have committed rounds without the others; "
            "pass --allow-possible-loss to recover the last round that the others know"
        )
    counts = _count_manifests(reports)
    manifests = {manifest.compute_hash(): manifest for manifest in counts}
    if not manifests:
        raise InsufficientEvidenceError("no report contains an intact round")
    latest = max(counts, key=lambda manifest: (_get_round_entry(manifest), counts[manifest]))
    known_ids = {*(report.member_id for report in reports), *lost_member_ids}
    parent = manifests.get(latest.parent_hash)
    holders = (*latest.holders, *(parent.holders if parent else ()))
    if unknown_ids := sorted({holder.member_id for holder in holders} - known_ids):
        raise InsufficientEvidenceError(
            f"the members {unknown_ids} have no report and may hold later rounds; add their reports, or "
            "name those whose disks are lost with --lost-member"
        )

    selected = parent if _must_discard(latest, reports, tile_sizes) else latest
    if selected is None:
        raise InsufficientEvidenceError(f"version={latest.version} is incomplete and no log holds its parent")
    for entry, name, holder_ids in _find_missing_blobs(selected, reports, tile_sizes):
        raise InsufficientEvidenceError(
            f"version={selected.version} may have been committed, but none of {sorted(holder_ids)} reports "
            f"an intact {name} in {entry.file_name}"
        )
    for report in reports:
        # An entry for version v + 1 proves that version v was committed.
        if report.last_step_number > selected.step_count or any(
            item.entry.version > selected.version + 1 for item in report.entries
        ):
            raise InsufficientEvidenceError(
                f"the disk of member_id={report.member_id} proves a commit after version={selected.version}, "
                "the last one whose data is complete"
            )
    return selected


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
