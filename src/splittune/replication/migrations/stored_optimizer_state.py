"""Adds the optimizer state that releases 0.1.0 and 0.2.0 stored beside the weights to the replica's tiles.

0.1.0 wrote it into each round's entry, and 0.2.0 into an entry of its own at a planned stop. Only some disks
may have a tile's state, so the members of an epoch first collect all that any of them has. The epoch's first
snapshot then stores it with the tiles (journal/0250).
"""

import asyncio
from collections.abc import Iterable

import msgspec

from splittune.common.buffers import Buffer
from splittune.engine.codecs import build_state_update
from splittune.replication.context import MemberContext
from splittune.replication.formats.peer_messages import FetchOptimizerState, PartDelta
from splittune.replication.formats.pool_record import PoolRecord, get_optimizer_blob_name
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.interface import MemberInfo


class StoredOptimizerState:
    def __init__(self, context: MemberContext) -> None:
        self._context = context
        self._version: int | None = None  # Of _states, once this member's own disk has been read.
        self._states: dict[int, bytes] = {}  # By tile index.
        self._damaged_indexes: set[int] = set()  # Of the tiles that have a damaged copy on some disk.
        self._lock = asyncio.Lock()

    @property
    def is_complete(self) -> bool:
        """Whether every tile has a state, or none needs one. Valid after `adopt_states`."""
        replica = self._context.replica
        return not replica.ledger.update_count or len(self._states) == len(replica.trainer.tile_sizes)

    @property
    def has_lost_state(self) -> bool:
        """Whether some tile's state was stored, and only damaged copies of it were found."""
        return bool(self._damaged_indexes - self._states.keys())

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
