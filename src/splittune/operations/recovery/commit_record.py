"""Reconstructs the pool's commit record from the logs of its stopped servers, losing no acked step.

A round commits only after all of its members have logged it, and starts only after its parent has
committed. So the last committed round is the latest logged one, or that round's parent. Committing a
round that was never acked is harmless: its devices get their acks when they retry. The latest round is
therefore adopted whenever its data is complete.
"""

from collections.abc import Collection, Iterator, Sequence

import msgspec

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.operations.recovery.log_report import LogReport
from splittune.replication.formats.placement import place_tiles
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
    metadata: MetadataStore, reports: Sequence[LogReport], manifest: Manifest, base_digest: bytes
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
    ).commit_round(manifest)
    if any(
        record.has_holder(report.member_id) and all(item.manifest != manifest for item in report.entries)
        for report in reports
    ):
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
    items = [item for report in reports for item in report.entries]
    manifests = {item.manifest.compute_hash(): item.manifest for item in items if item.manifest}
    if not manifests:
        raise InsufficientEvidenceError("no report contains an intact round")
    latest = max(manifests.values(), key=_get_round_entry)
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


def _must_discard(manifest: Manifest, reports: Sequence[LogReport], tile_sizes: Sequence[int]) -> bool:
    """Return whether the round cannot be replayed and the reports prove that it did not commit."""
    entry = _get_round_entry(manifest)
    items = {report.member_id: item for report in reports for item in report.entries if item.entry == entry}
    if any(item.manifest not in (None, manifest) for item in items.values()):
        return True
    reporter_ids = {report.member_id for report in reports} & {h.member_id for h in manifest.holders}
    # A committed round has a file on every member, and each blob is intact on at least one of its holders.
    return any(
        missing_entry == entry and (reporter_ids - items.keys() or holder_ids <= reporter_ids)
        for missing_entry, _, holder_ids in _find_missing_blobs(manifest, reports, tile_sizes)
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
    intact_names: dict[LogEntry, set[str]] = {}
    spilled_names: set[str] = set()  # These tiles need no log entry.
    for report in reports:
        for item in report.entries:
            if item.manifest == manifest:
                spilled_names |= item.spilled_blob_names
            # A server does not replay a round whose manifest it cannot read.
            if item.manifest or item.entry.kind is EntryKind.SNAPSHOT:
                intact_names.setdefault(item.entry, set()).update(item.blob_names)
    placement = place_tiles(tile_sizes, [holder.zone for holder in manifest.holders])
    part_ranks = {get_part_blob_name(index): ranks for index, ranks in enumerate(placement)}
    part_ranks[get_part_blob_name(LEDGER_PART)] = tuple(range(len(manifest.holders)))
    required_blobs = {LogEntry(EntryKind.SNAPSHOT, manifest.epoch, manifest.snapshot_version): part_ranks}
    for version in range(manifest.snapshot_version, manifest.version + 1):
        required_blobs[LogEntry(EntryKind.ROUND, manifest.epoch, version)] = part_ranks
    for entry, ranks_by_name in required_blobs.items():
        for name in sorted(ranks_by_name.keys() - intact_names.get(entry, set()) - spilled_names):
            yield entry, name, {manifest.holders[rank].member_id for rank in ranks_by_name[name]}
