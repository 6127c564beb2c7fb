"""The choice of the last round, for every set of members that may have logged it."""

import asyncio
from contextlib import nullcontext, suppress
from itertools import combinations, count

import msgspec
import pytest

from splittune.common.errors import InvalidInputError
from splittune.operations.recovery.commit_record import (
    InsufficientEvidenceError,
    recover_record,
    select_last_round,
)
from splittune.operations.recovery.log_report import EntryReport, LogReport
from splittune.protocol.control import RecordRollback
from splittune.replication.adapters.metadata.previous_pools import PreviousPool
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from splittune.replication.formats.placement import place_tiles
from splittune.replication.formats.pool_record import (
    POOL_KEY,
    Holder,
    Manifest,
    PoolRecord,
    Recovery,
    TicketLimit,
    decode_record,
    encode_record,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.formats.ticket_evidence import store_ticket_position
from splittune.replication.interface import PoolMismatchError
from splittune.replication.ports import MetadataUnavailableError

MEMBER_IDS = "abcdef"
TILE_SIZES = [1] * 6
PLACEMENT = place_tiles(TILE_SIZES, [""] * len(MEMBER_IDS))
PARENT = Manifest(
    parent_hash=b"",
    epoch=1,
    version=1,
    snapshot_version=1,
    step_count=10,
    parent_state_digest=b"",
    holders=tuple(Holder(member_id, "") for member_id in MEMBER_IDS),
    ledger_checksum=b"",
    tiles_checksum=b"",
)
LATEST = msgspec.structs.replace(PARENT, parent_hash=PARENT.compute_hash(), version=2, step_count=20)


def build_reports(writer_ids, lost_ids="", last_step_number=10):
    reports = []
    for rank, member_id in enumerate(MEMBER_IDS):
        tiles = [index for index, ranks in enumerate(PLACEMENT) if rank in ranks]
        names = frozenset(
            ["ledger", *(f"{kind}/{index}" for kind in ("tile", "optimizer") for index in tiles)]
        )
        entries = [
            EntryReport(LogEntry(EntryKind.SNAPSHOT, 1, 1), None, names),
            EntryReport(LogEntry(EntryKind.ROUND, 1, 1), PARENT, names),
        ]
        if member_id in writer_ids:
            entries.append(EntryReport(LogEntry(EntryKind.ROUND, 1, 2), LATEST, names))
        if member_id not in lost_ids:
            reports.append(
                LogReport(
                    member_id=member_id,
                    pool_id="pool",
                    job_id="job",
                    last_step_number=last_step_number,
                    entries=entries,
                )
            )
    return reports


@pytest.mark.parametrize("lost_ids", ["", *MEMBER_IDS])
def test_latest_round_is_discarded_only_if_it_cannot_have_committed(lost_ids):
    tile_holder_ids = [{MEMBER_IDS[rank] for rank in ranks} for ranks in PLACEMENT]
    for writer_ids in (set(ids) for size in range(7) for ids in combinations(MEMBER_IDS, size)):
        is_complete = all(holder_ids & writer_ids - set(lost_ids) for holder_ids in tile_holder_ids)
        selected = select_last_round(build_reports(writer_ids, lost_ids), TILE_SIZES, list(lost_ids))
        assert selected == (LATEST if is_complete else PARENT), writer_ids


def test_history_of_an_incomplete_round_prevents_the_recovery():
    with pytest.raises(InsufficientEvidenceError, match="proves a commit after version=1"):
        select_last_round(build_reports("a", last_step_number=20), TILE_SIZES)


def test_damaged_copies_with_a_lost_holder_prevent_the_recovery():
    reports = build_reports(MEMBER_IDS, lost_ids="a")
    for report in reports:
        entry = report.entries.pop()
        report.entries.append(msgspec.structs.replace(entry, blob_names=entry.blob_names - {"tile/0"}))
    with pytest.raises(InsufficientEvidenceError, match="version=2 may have been committed"):
        select_last_round(reports, TILE_SIZES, ["a"])


def test_several_lost_members_need_explicit_acceptance():
    reports = build_reports(MEMBER_IDS, lost_ids="ab")
    with pytest.raises(InsufficientEvidenceError, match="--allow-possible-loss"):
        select_last_round(reports, TILE_SIZES, ["a", "b"])
    assert select_last_round(reports, TILE_SIZES, ["a", "b"], allows_loss=True) == LATEST


def test_reports_must_be_of_distinct_members_of_one_pool():
    first, *others = build_reports(MEMBER_IDS)
    with pytest.raises(InvalidInputError, match="more than once"):
        select_last_round([first, first, *others], TILE_SIZES)
    with pytest.raises(InvalidInputError, match="pool_id=other"):
        select_last_round([msgspec.structs.replace(first, pool_id="other"), *others], TILE_SIZES)


@pytest.mark.parametrize(
    ("timeline", "is_restored", "has_own_record", "is_accepted", "is_retired"),
    [
        (5, True, False, True, True),
        (msgspec.UNSET, False, True, True, False),
        (0, True, False, False, False),
        (5, False, False, False, False),
    ],
)
def test_pool_from_before_a_restore_does_not_prevent_the_recovery(
    tmp_path, timeline, is_restored, has_own_record, is_accepted, is_retired
):
    previous = PoolRecord(pool_id="previous", job_id="job", base_digest=b"", version=4, step_count=4)
    own = PoolRecord(pool_id="pool", job_id="job", base_digest=b"").commit_round(PARENT)
    branches = PARENT.ancestry.start_branch(b"branch-1", is_operator_approved=is_restored)
    manifest = msgspec.structs.replace(LATEST, timeline=timeline, branches=branches)

    async def recover_pool():
        async with (
            SqliteMetadataStore(tmp_path / "old") as old_store,
            SqliteMetadataStore(tmp_path / "new") as store,
        ):
            await old_store.put(POOL_KEY, encode_record(previous))
            if has_own_record:
                await store.put(POOL_KEY, encode_record(own))
            pools = [PreviousPool("/old/", old_store, previous)]
            with nullcontext() if is_accepted else pytest.raises(InsufficientEvidenceError, match="/old/"):
                record = await recover_record(
                    store, build_reports(MEMBER_IDS), manifest, b"", TILE_SIZES, previous_pools=pools
                )
                assert not record.pending_rollback
            assert bool(decode_record(await old_store.get(POOL_KEY)).replaced_by) == is_retired

    asyncio.run(recover_pool())


def test_pool_from_before_a_restore_is_not_recovered_beside_the_restored_one(tmp_path):
    restored = PoolRecord(pool_id="later", job_id="job", base_digest=b"", version=4, step_count=4, timeline=5)
    own = PoolRecord(pool_id="pool", job_id="job", base_digest=b"").commit_round(PARENT)

    async def recover_pool():
        async with SqliteMetadataStore(tmp_path / "new") as store:  # Release 0.3.0 did not retire it.
            await store.put(POOL_KEY, encode_record(own))
        with pytest.raises(InsufficientEvidenceError, match="/old/"):
            await recover_into_new_store(tmp_path, restored)
        record = await recover_into_new_store(tmp_path, restored, allows_loss=True)
        assert record.pending_rollback.suspends_access

    asyncio.run(recover_pool())


@pytest.mark.parametrize("write_count", range(4))
def test_repetition_of_an_interrupted_recovery_still_needs_a_confirmation(tmp_path, monkeypatch, write_count):
    lost_round = msgspec.structs.replace(LATEST, parent_hash=LATEST.compute_hash(), version=3, step_count=30)
    previous = PoolRecord(pool_id="pool", job_id="job", base_digest=b"").commit_round(lost_round)
    compare_and_swap, counter = SqliteMetadataStore.compare_and_swap, count()

    async def swap_or_fail(store, *arguments):
        if next(counter) == write_count:
            raise MetadataUnavailableError("simulated failure")
        return await compare_and_swap(store, *arguments)

    async def recover_pool(old_store, store):
        old = decode_record(await old_store.get(POOL_KEY))
        pools = [] if old.replaced_by else [PreviousPool("/old/", old_store, old)]
        reports = build_reports(MEMBER_IDS)
        return await recover_record(
            store, reports, LATEST, b"", TILE_SIZES, allows_loss=True, previous_pools=pools
        )

    async def recover_twice():
        async with (
            SqliteMetadataStore(tmp_path / "old") as old_store,
            SqliteMetadataStore(tmp_path / "new") as store,
        ):
            await old_store.put(POOL_KEY, encode_record(previous))
            monkeypatch.setattr(SqliteMetadataStore, "compare_and_swap", swap_or_fail)
            with suppress(MetadataUnavailableError):
                await recover_pool(old_store, store)
            monkeypatch.undo()
            if not decode_record(await old_store.get(POOL_KEY)).replaced_by and (
                value := await store.get(POOL_KEY)
            ):
                with pytest.raises(PoolMismatchError, match="interrupted"):
                    decode_record(value).check_not_fenced()

            record = await recover_pool(old_store, store)

            assert record.pending_rollback.suspends_access and record.recovery.is_operator_approved
            assert decode_record(await old_store.get(POOL_KEY)).replaced_by
            decode_record(await store.get(POOL_KEY)).check_not_fenced()

    asyncio.run(recover_twice())


async def recover_into_new_store(directory, previous, ticket_version=0, *, allows_loss=False):
    async with (
        SqliteMetadataStore(directory / "old") as old_store,
        SqliteMetadataStore(directory / "new") as store,
    ):
        await old_store.put(POOL_KEY, encode_record(previous))
        await store_ticket_position(old_store, (0, ticket_version))
        pools = [PreviousPool("/old/", old_store, previous)]
        reports = build_reports(MEMBER_IDS)
        return await recover_record(
            store, reports, LATEST, b"", TILE_SIZES, allows_loss=allows_loss, previous_pools=pools
        )


@pytest.mark.parametrize("is_behind_ticket", [False, True])
def test_recovery_behind_the_ticket_of_a_stop_needs_both_confirmations(tmp_path, is_behind_ticket):
    manifest = msgspec.structs.replace(LATEST, epoch=2, is_rolled_back=True)
    previous = PoolRecord(pool_id="pool", job_id="job", base_digest=b"").commit_round(manifest)
    arguments = tmp_path, previous, LATEST.version + is_behind_ticket
    if is_behind_ticket:
        with pytest.raises(InsufficientEvidenceError, match="ticket that stopped the pool"):
            asyncio.run(recover_into_new_store(*arguments))

    record = asyncio.run(recover_into_new_store(*arguments, allows_loss=is_behind_ticket))

    assert record.pending_rollback.suspends_access == is_behind_ticket


@pytest.mark.parametrize("suspends_access", [False, True])
def test_recovery_that_ends_another_pools_stop_keeps_a_pending_suspension(tmp_path, suspends_access):
    command = RecordRollback(previous_timeline=None, timeline=5, suspends_access=suspends_access)
    own = PoolRecord(pool_id="pool", job_id="job", base_digest=b"", pending_rollback=command)
    stopped = PoolRecord(
        pool_id="other",
        job_id="job",
        base_digest=b"",
        version=1,
        step_count=1,
        timeline=1,
        is_rolled_back=True,
    )

    async def recover_pool():
        async with SqliteMetadataStore(tmp_path / "new") as store:
            await store.put(POOL_KEY, encode_record(own.commit_round(LATEST)))
        return await recover_into_new_store(tmp_path, stopped)

    assert asyncio.run(recover_pool()).pending_rollback.suspends_access == suspends_access


def test_second_recovery_keeps_the_ticket_limit(tmp_path):
    limit = TicketLimit(previous_timeline=0, timeline=5, version=1)
    recovery = Recovery(
        recovery_id="id", epoch=1, is_operator_approved=True, unacked_rounds=(), ticket_limit=limit
    )
    previous = PoolRecord(pool_id="pool", job_id="job", base_digest=b"", recovery=recovery)

    record = asyncio.run(recover_into_new_store(tmp_path, previous.commit_round(LATEST)))

    assert record.recovery.ticket_limit == limit
