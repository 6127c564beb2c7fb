"""Adds the optimizer state that releases 0.1.0 and 0.2.0 stored beside the weights to the replica's tiles.

0.1.0 wrote it into each round's entry, and 0.2.0 into an entry of its own at a planned stop. Only some disks
may have a tile's state, so the members of an epoch first collect all that any of them has. The epoch's first
snapshot then stores it with the tiles (journal/0250).
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import get_time
from splittune.engine.codecs import build_state_update
from splittune.protocol.control import LOST_OPTIMIZER_STATE, get_access_version
from splittune.replication.context import MemberContext
from splittune.replication.formats.peer_messages import FetchOptimizerState, PartDelta
from splittune.replication.formats.pool_record import PoolRecord, get_optimizer_blob_name
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.interface import MemberInfo

_HOLDER_TIMEOUT_SECONDS = 120.0  # For the start of a server that may hold some state.
_RETRY_INTERVAL_SECONDS = 0.2
_logger = logging.getLogger(__name__)


class StoredOptimizerState:
    def __init__(
        self,
        context: MemberContext,
        catch_up: Callable[[PoolRecord], Awaitable[bool]],
        report_wait: Callable[[str], None],
    ) -> None:
        self._context = context
        self._catch_up = catch_up
        self._report_wait = report_wait
        self._version: int | None = None  # Of _states, once this member's own disk has been read.
        self._states: dict[int, bytes] = {}  # By tile index.
        self._damaged_indexes: set[int] = set()  # Of the tiles that have a damaged copy on some disk.
        self._lock = asyncio.Lock()

    @property
    def _is_complete(self) -> bool:
        """Whether every tile has a state, or none needs one. Valid after `adopt_states`."""
        replica = self._context.replica
        return not replica.ledger.update_count or len(self._states) == len(replica.trainer.tile_sizes)

    @property
    def _has_lost_state(self) -> bool:
        """Whether some tile's state was stored, and only damaged copies of it were found."""
        return bool(self._damaged_indexes - self._states.keys())

    async def unify_states(self, record: PoolRecord) -> None:
        """If an earlier release committed record, return once its members have the same optimizer state.

        A state that no holder has was never stored, and starts empty as after a restart of that release.
        If every copy is damaged, or an absent holder may have one, the pool stops for an operator.
        """
        if not record.has_separate_optimizer_state:
            return
        context, deadline = self._context, get_time() + _HOLDER_TIMEOUT_SECONDS
        while True:
            sources = [*{*record.members, *(peer.info for peer in context.peers.get_heartbeats().values())}]
            absent_ids = {holder.member_id for holder in record.holders} - {s.member_id for s in sources}
            if await self._catch_up(record) and await self.adopt_states(record, record.members):
                has_all_answers = await self.adopt_states(record, sources) and not absent_ids
                if self._is_complete or has_all_answers or record.pending_rollback or get_time() > deadline:
                    break
                self._report_wait(f"waiting for the optimizer state of {sorted(absent_ids)}")
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        is_state_lost = not self._is_complete and (self._has_lost_state or not has_all_answers)
        if not (self._is_complete or is_state_lost):
            _logger.warning(
                "release 0.2.0 stored no optimizer state for some tiles at version=%d, so it starts empty; "
                "a backup of that version has it",
                record.version,
            )
        # A restore with release 0.2.0 started no timeline, so earlier tickets would stop the pool.
        # The version of its confirmation is equal in a repeated upgrade, and greater after a further restore.
        timeline = get_access_version(context.replica.ledger.control)
        if not record.pending_rollback and (timeline or is_state_lost):
            evidence = LOST_OPTIMIZER_STATE if is_state_lost else ""
            await context.view.swap_record(record, record.request_rollback(evidence, timeline))

    async def release_states(self, record: PoolRecord) -> None:
        """Free what `unify_states` has collected, once this member has applied the next round."""
        if record.has_separate_optimizer_state:
            replica = self._context.replica
            await self._context.signal.wait_until(lambda: (replica.version or 0) > record.version)
            self.discard_states()

    async def adopt_states(self, record: PoolRecord, sources: Iterable[MemberInfo]) -> bool:
        """Give the replica, which is at record.version, what sources have. Return whether all answered."""
        context, has_all_answers = self._context, True
        await self._read_own_states(record)
        for source in sources:
            while source != context.info:
                query = FetchOptimizerState(record.version, sorted(self._states))
                if (answer := await context.peers.send_request(source, query)) is None:
                    has_all_answers = False
                copies = msgspec.msgpack.decode(answer, type=dict[int, bytes]) if answer else {}
                self._damaged_indexes |= {index for index, state in copies.items() if not state}
                if not (states := {index: state for index, state in copies.items() if state}):
                    break
                self._states |= states
                context.activity.record_progress()
        for index, state in list(self._states.items()):
            if context.replica.part_versions[index] == record.version:
                update = memoryview(build_state_update(state))
                await context.replica.apply_delta(index, PartDelta(record.version - 1, None, [update]))
        return has_all_answers

    def discard_states(self) -> None:
        """Call it once a later version is committed."""
        # Unless this member has applied that commit, its states may not be those of the commit's members.
        if self._version is not None and self._version in self._context.replica.part_versions.values():
            self._context.replica.invalidate_state()
        self._version, self._states, self._damaged_indexes = None, {}, set()

    async def handle_query(self, query: FetchOptimizerState) -> Buffer | None:
        record = self._context.view.record
        if not record.has_separate_optimizer_state or record.version != query.version:
            return None
        await self._read_own_states(record)
        indexes = sorted(self._states.keys() - set(query.known_tile_indexes))[:16]
        copies = dict.fromkeys(self._damaged_indexes, b"") | {index: self._states[index] for index in indexes}
        return msgspec.msgpack.encode(copies)

    async def _read_own_states(self, record: PoolRecord) -> None:
        async with self._lock:
            if self._version is not None:
                return
            entries = await self._context.log.list_entries()
            for kind in (EntryKind.ROUND, EntryKind.OPTIMIZER):
                entry = LogEntry(kind, record.commit_epoch, record.version)
                file = await self._context.log.open_entry(entry)
                has_damaged_index = kind is EntryKind.OPTIMIZER and entry in entries and not file.blob_names
                for index in range(len(self._context.replica.trainer.tile_sizes)):
                    if state := await file.read_blob(name := get_optimizer_blob_name(index)):
                        self._states[index] = state
                    elif has_damaged_index or (state is None and name in file.blob_names):
                        self._damaged_indexes.add(index)
            self._version = record.version
