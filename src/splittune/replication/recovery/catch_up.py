"""Brings a replica to a committed version, part by part, from peers' memory and from logs.

One procedure serves a new member, a member that missed rounds, and a whole pool after power loss.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from itertools import starmap

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_all
from splittune.replication.context import MemberContext
from splittune.replication.formats.peer_messages import (
    CompareRecords,
    FetchDeviceHistory,
    FetchHistory,
    FetchHistoryInventory,
    FetchManifest,
    FetchOptimizerState,
    FetchPart,
    PartDelta,
    Query,
)
from splittune.replication.formats.pool_record import LEDGER_PART, PoolRecord
from splittune.replication.interface import MemberInfo
from splittune.replication.lineage.lost_commits import has_ancestor_round, may_contain_last_step
from splittune.replication.migrations.spilled_tiles import read_spilled_delta
from splittune.replication.migrations.stored_optimizer_state import StoredOptimizerState
from splittune.replication.state.replica import is_replay_cheaper
from splittune.replication.storage.committed_log import build_empty_updates

RETRY_INTERVAL_SECONDS = 0.2
_CONCURRENT_FETCH_COUNT = 32  # The trainer applies the parts that have arrived as one batch, on all threads.
_logger = logging.getLogger(__name__)


def _is_recent(held_version: int | None, version: int) -> bool:
    """Version 0 is that of a process that has just started."""
    return held_version is not None and held_version > 0 and is_replay_cheaper(held_version, version)


class StateTransfer:
    def __init__(self, context: MemberContext) -> None:
        self.missing_data = ""  # Names the members needed, while committed data is unreachable.
        self._context = context
        self._has_logged_unverified_history = False
        self.optimizer_state = StoredOptimizerState(context, self.catch_up, self._report_missing_data)

    async def catch_up(self, record: PoolRecord) -> bool:
        """Try once to bring every part to record.version or later, and return whether all are.

        Raises PoolMismatchError if this disk holds steps that are not the pool's.
        """
        context, replica = self._context, self._context.replica
        if not record.version:
            context.history.is_verified.set()
        if not record.has_separate_optimizer_state:
            self.optimizer_state.discard_states()
        await context.committed_log.load_entries(record)
        if context.history.is_verified.is_set() and not context.history.list_current_peers():
            await self._apply_empty_rounds()

        async def advance_part(part: int, source: MemberInfo) -> bool:
            has_advanced = False
            while not replica.has_part(part, record.version):
                query = FetchPart(part, replica.part_versions[part], record.version)
                if (delta := await self._fetch_delta(source, query)) is None:
                    break
                await replica.apply_delta(part, delta)
                has_advanced = True
            return has_advanced

        async def fetch_part(part: int, holder_ids: list[str]) -> bool:
            # The ledger's records go into the history, where they would hide a difference.
            if part == LEDGER_PART and not await self._verify_history(record):
                return False
            sources = self._order_sources(part, holder_ids, record.version)
            # One disk may have the round that is missing from another.
            while any([await advance_part(part, source) for source in sources]):
                pass
            return replica.has_part(part, record.version)

        parts = [part for part in replica.part_versions if not replica.has_part(part, record.version)]
        if not await self._fetch_all(record, parts, fetch_part):
            return False
        if record.has_separate_optimizer_state and context.info not in record.members:
            peers = [heartbeat.info for heartbeat in context.peers.get_heartbeats().values()]
            with suppress(OSError):  # The next epoch's start reports it.
                await self.optimizer_state.adopt_states(record, peers)
        return True

    async def handle_query(self, query: Query) -> Buffer | None:
        """Return the committed data that query asks for, if this member has any of it."""
        context = self._context
        match query:
            case FetchHistory() | FetchDeviceHistory() | FetchHistoryInventory() | CompareRecords():
                return await context.history.handle_query(query)
            case FetchOptimizerState():
                return await self.optimizer_state.handle_query(query)
            case FetchManifest(epoch, version):
                return await context.committed_log.read_manifest(epoch, version)
            case FetchPart():
                delta = await self._read_delta(query)
                return None if delta is None else msgspec.msgpack.encode(delta)

    def _report_missing_data(self, description: str) -> None:
        self.missing_data = description

    async def _apply_empty_rounds(self) -> None:
        """They need no source, and add no record to the history. Every disk that logged them may be lost."""
        view, replica = self._context.view, self._context.replica
        deltas = {
            part: PartDelta(version, None, build_empty_updates(part, view.record.version - version))
            for part, version in replica.part_versions.items()
            if version and version < view.record.version and view.is_version_current(version)
        }
        await run_all(starmap(replica.apply_delta, deltas.items()))

    async def _read_delta(self, query: FetchPart) -> PartDelta | None:
        context, part, held_version, delta = self._context, query.part, query.held_version, None
        # A whole tile from memory would be outdated again before a large model has been copied.
        prefers_log = _is_recent(held_version, query.target_version) and not context.replica.has_updates(
            held_version
        )
        if prefers_log or not context.replica.has_part(part, query.target_version):
            delta = await context.committed_log.read_delta(context.view.record, part, held_version)
            delta = delta or await read_spilled_delta(context.disk, context.view.record, part, held_version)
        return delta or await context.replica.read_delta(part, held_version)

    async def _verify_history(self, record: PoolRecord) -> bool:
        """Return whether this disk's history is known to precede record.

        Version numbers do not show that: a pool whose metadata store was restored reuses them (journal/0220).
        """
        context = self._context
        try:
            is_verified = (
                context.info in record.members
                or context.committed_log.has_last_manifest(record)
                or await context.history.compare_last_records(
                    context.history.store.files, partial(self._accepts_absence, record)
                )
                # No peer can confirm another if every disk has only a snapshot, or if those of the
                # caught-up peers have failed.
                or (
                    context.view.has_grace_period_elapsed
                    and not context.history.list_current_peers()
                    and (
                        context.committed_log.get_coverage(record).snapshot_version >= record.version
                        or (
                            self._is_only_in_memory(record.version)
                            and await self._verify_history_by_log(record)
                        )
                    )
                )
            )
        except OSError as error:
            _logger.warning("cannot read the step history: %s", error)
            return False
        if is_verified:
            context.history.is_verified.set()
        return is_verified

    async def _verify_history_by_log(self, record: PoolRecord) -> bool:
        """`open_pool` compares only the parent of the last logged round, and the log may be empty."""
        history = self._context.history
        if history.is_verified.is_set() or await has_ancestor_round(
            self._context.log, record, await history.store.files.get_last_step_number()
        ):
            return True
        self._log_unverified_history(record)
        return False

    async def _accepts_absence(self, record: PoolRecord) -> bool:
        """Return whether this disk may supply a step that every peer lacks."""
        context, history = self._context, self._context.history
        if not context.view.has_grace_period_elapsed:
            return False
        if history.is_verified.is_set() or await may_contain_last_step(
            record, context.log, history.store.files
        ):
            return True
        self._log_unverified_history(record)
        return False

    def _log_unverified_history(self, record: PoolRecord) -> None:
        if not self._has_logged_unverified_history:
            _logger.warning(
                "no peer can confirm this server's last step record, which may be of another history; keep "
                "this data directory, and use an empty one to copy version=%d",
                record.version,
            )
        self._has_logged_unverified_history = True

    def _is_only_in_memory(self, version: int) -> bool:
        """Return whether some peers have version in memory, and none of them has an intact log."""
        heartbeats = self._context.peers.get_heartbeats().values()
        peers = [peer for peer in heartbeats if (peer.state_version or 0) >= version]
        return bool(peers) and not any(peer.has_intact_log or peer.is_eligible for peer in peers)

    async def _fetch_all(
        self, record: PoolRecord, parts: list[int], fetch: Callable[[int, list[str]], Awaitable[bool]]
    ) -> bool:
        missing_holder_ids: set[tuple[str, ...]] = set()
        if parts:
            member_ids = [holder.member_id for holder in record.holders]
            tile_sizes = self._context.replica.trainer.tile_sizes
            placement = record.get_placement(tile_sizes).tile_holders if member_ids else ()
            remaining_parts = iter(parts)

            async def run_worker() -> None:
                for part in remaining_parts:
                    is_on_all = part == LEDGER_PART or not placement
                    holder_ids = member_ids if is_on_all else [member_ids[rank] for rank in placement[part]]
                    if not await fetch(part, holder_ids):
                        missing_holder_ids.add(tuple(sorted(holder_ids)))
                    self._context.activity.record_progress()
                    await asyncio.sleep(0)

            await run_all(run_worker() for _ in parts[:_CONCURRENT_FETCH_COUNT])
        needed = " and ".join(f"one of [{', '.join(ids)}]" for ids in sorted(missing_holder_ids))
        missing_data = needed and f"version {record.version} needs intact data from {needed}"
        if missing_data and not self.missing_data and self._context.view.has_grace_period_elapsed:
            _logger.warning("%s", missing_data)
        self.missing_data = missing_data if self._context.view.has_grace_period_elapsed else ""
        return not missing_holder_ids

    def _order_sources(self, part: int, holder_ids: list[str], version: int) -> list[MemberInfo]:
        """Return reachable members: those with about version in memory, then holders, then the rest.

        Holders are first for a recent part, because only their logs have all the updates that it lacks.
        """
        is_recent = _is_recent(self._context.replica.part_versions[part], version)
        heartbeats = self._context.peers.get_heartbeats()
        peers = [heartbeat.info for heartbeat in heartbeats.values()]
        offset = part % max(1, len(peers))  # Spreads the parts over the peers.

        def get_priority(source: MemberInfo) -> tuple[bool, bool]:
            heartbeat = heartbeats.get(source.member_id)
            state_version = heartbeat.state_version if heartbeat else None
            is_current = state_version is not None and state_version >= version - 1
            is_holder = source.member_id in holder_ids
            return (not is_holder, not is_current) if is_recent else (not is_current, not is_holder)

        return sorted([self._context.info, *peers[offset:], *peers[:offset]], key=get_priority)

    async def _fetch_delta(self, source: MemberInfo, query: FetchPart) -> PartDelta | None:
        if source != self._context.info:
            answer = await self._context.peers.send_request(source, query)
            return None if answer is None else msgspec.msgpack.decode(answer, type=PartDelta)
        try:
            return await self._context.activity.track_operation(self._read_delta(query))
        except OSError as error:
            _logger.warning("cannot read the local log: %s", error)
            return None
