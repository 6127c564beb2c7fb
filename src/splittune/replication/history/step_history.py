"""The step history: every committed step's record, on this server's disk or on those of its peers.

A member makes the last round's records durable before it votes for the next round. So the records
of a round are always in that round's log entries, or in the history of every member of a later round.
Once a segment is sealed, `history_repair` reduces it to three copies.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Collection

import msgspec
import numpy as np

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_all
from splittune.common.errors import InvalidInputError
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords, get_parent_versions
from splittune.protocol.stored_steps import StoredSteps
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.history_coverage import HistoryCoverage, StepRange
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.peer_messages import (
    CompareRecords,
    FetchDeviceHistory,
    FetchHistory,
    FetchHistoryInventory,
    HistoryQuery,
)
from splittune.replication.formats.pool_record import DivergedStepsError
from splittune.replication.history import store as history_store
from splittune.replication.history.replica_map import HistoryInventory, HistoryReplicaMap, pack_indexes
from splittune.replication.history.store import HistoryStore, split_range
from splittune.replication.interface import MemberInfo, PoolUnavailableError
from splittune.replication.state.ledger import Ledger
from splittune.replication.storage.monitored_disk import MonitoredDisk

_LINKED_RECORD_COUNT = 256  # Writes to the file wait for this many random reads.
_COMPARED_RECORD_COUNT = 64  # More than a damaged sector holds.
_MAX_PAGE_KEY_COUNT = 1 << 17  # 1 MiB. It exceeds the number of keys that one step can have.
_logger = logging.getLogger(__name__)


class StepHistory:
    def __init__(
        self,
        files: HistoryFiles,
        ledger: Ledger,
        peers: Peers,
        info: MemberInfo,
        disk: MonitoredDisk,
        has_all_copies: Callable[[], bool] = lambda: True,
    ) -> None:
        """has_all_copies returns `Member._has_all_copies`."""
        self.store = HistoryStore(files, ledger.has_foreign_tag)
        # Set once this disk's records are known to be the pool's. Until then it sends and repairs none.
        self.is_verified = asyncio.Event()
        self.needs_backfill = asyncio.Event()
        self.flushed_step_count = 0
        self.survey: HistoryReplicaMap | None = None  # A recent one, which tells reads whom to ask first.
        self.withdrawn_segments: Collection[int] = ()  # This server may be about to delete them.
        self.is_leaving = False  # If so, no other server may rely on this disk's copies.
        self.segments_to_verify: asyncio.Queue[int] = asyncio.Queue(256)
        self._ledger = ledger
        self._peers = peers
        self._info = info
        self._disk = disk
        self._has_all_copies = has_all_copies
        self._flush_lock = asyncio.Lock()

    @property
    def earlier_step_count(self) -> int:
        """The number of steps before the last round's, which are still being written."""
        return self._ledger.step_count - len(self._ledger.last_records)

    @property
    def is_checked(self) -> bool:
        """Whether this server has asked for every step of the segments that it keeps."""
        return self.store.coverage.checked_count >= max(self.flushed_step_count, self.earlier_step_count)

    @property
    def is_flushed(self) -> bool:
        if not (rounds := self._ledger.unflushed_rounds):
            return True
        return self._get_flushable_step_count() <= min(
            self.flushed_step_count, int(rounds[0].step_numbers[0]) - 1
        )

    def _get_flushable_step_count(self) -> int:
        """A stored record proves an ack, so it waits while a recovery may still drop its round."""
        ledger = self._ledger
        if self._has_all_copies() or ledger.version - 1 not in get_parent_versions(ledger.last_records[:1]):
            return ledger.step_count
        return self.earlier_step_count

    async def flush_records(self) -> None:
        """Make the records of the ledger's last rounds durable."""
        if self.is_flushed:
            return
        async with self._flush_lock:
            if self.is_flushed:
                return
            rounds, step_count = self._ledger.unflushed_rounds, self._get_flushable_step_count()
            if flushable_rounds := [steps for steps in rounds if steps.step_numbers[-1] <= step_count]:
                await self.store.append_steps(StoredSteps.concatenate(flushable_rounds))
            self.flushed_step_count = step_count
            while rounds and rounds[0].step_numbers[-1] <= step_count:
                rounds.popleft()
            if self.store.coverage.checked_count < step_count:
                self.needs_backfill.set()

    async def compare_last_records(
        self, files: HistoryFiles, accepts_absence: Callable[[], Awaitable[bool]]
    ) -> bool:
        """Return whether a peer has the last records of files, or, if none has them, accepts_absence().

        Raises DivergedStepsError if the peer has other records with the same step numbers.
        """
        first = max(1, await files.get_last_step_number() - _COMPARED_RECORD_COUNT + 1)
        if not len(steps := await files.read_steps(first, _COMPARED_RECORD_COUNT)):
            return True
        step_number, answered_peers = int(steps.step_numbers[-1]), set()
        last_step = steps.select_steps(steps.step_numbers == step_number)
        async with contextlib.aclosing(
            self._query_peers(FetchHistory(step_number, 1), step_number)
        ) as answers:
            async for peer, answer in answers:
                if not len(answer):
                    answered_peers.add(peer)
                elif answer.encode() == last_step.encode():
                    return True
                else:
                    raise DivergedStepsError(step_number)
        is_absent = bool(answered_peers) and answered_peers.issuperset(self.list_current_peers())
        if not (is_absent and await accepts_absence()):
            return False
        # The ledger outlasts a loss of the history.
        async with contextlib.aclosing(
            self._query_peers(CompareRecords(steps.encode()), step_number)
        ) as answers:
            async for peer, foreign_steps in answers:
                if len(foreign_steps):
                    raise DivergedStepsError(int(foreign_steps.step_numbers[0]))
                answered_peers.discard(peer)
        return not answered_peers

    def list_current_peers(self) -> list[MemberInfo]:
        """Return the peers that hear this server, are caught up and have a working disk."""
        return [
            heartbeat.info
            for heartbeat in self._peers.get_heartbeats().values()
            if heartbeat.is_eligible and self._info.member_id in heartbeat.reachable_member_ids
        ]

    def list_staying_peers(self) -> list[MemberInfo]:
        """Return the current peers that are not leaving."""
        leaving_infos = {peer.info for peer in self._peers.get_heartbeats().values() if peer.is_leaving}
        return [info for info in self.list_current_peers() if info not in leaving_infos]

    async def read_steps(self, first_step_number: int, count: int) -> StepRecords:
        """Return up to count consecutive committed records. Raises PoolUnavailableError on a gap."""
        count = max(0, min(count, self._ledger.step_count + 1 - first_step_number))
        records = await self.read_available_steps(first_step_number, count)
        _check_complete(first_step_number, count, len(records))
        return records

    async def read_available_steps(self, first_step_number: int, count: int) -> StepRecords:
        """Return the committed records of a range, without those that no reachable member holds."""
        chunks = [steps.records.tobytes() async for steps in self._iterate_steps(first_step_number, count)]
        return np.frombuffer(b"".join(chunks), STEP_RECORD_DTYPE)

    async def read_stored_steps(self, first_step_number: int, count: int) -> StoredSteps:
        """Like read_available_steps, with the note keys and tags."""
        return StoredSteps.concatenate([s async for s in self._iterate_steps(first_step_number, count)])

    async def _iterate_steps(self, first_step_number: int, count: int) -> AsyncIterator[StoredSteps]:
        if first_step_number < 1:
            raise InvalidInputError(f"first_step_number={first_step_number} must be at least 1")
        step_range = first_step_number, min(first_step_number + count - 1, self._ledger.step_count)
        for first, last in split_range(step_range, history_store.CHUNK_RECORD_COUNT):
            try:
                if len(steps := await self._read_local_steps((first, last))) <= last - first:
                    steps = await self.fetch_range((first, last))
            except OSError:
                steps = await self._collect_range((first, last))
            yield steps

    async def read_device_steps(
        self, device_key: int, after_sequence: int, cursor: int | None, limit: int
    ) -> tuple[StoredSteps, int | None]:
        """Return up to limit of a device's newest steps with sequence > after_sequence, in ascending order.

        The second result is the cursor of the next older page, or None after the oldest.
        """
        if cursor is None:
            last_record = self._ledger.get_last_record(device_key)
            cursor = None if last_record is None else int(last_record["step_number"])
        elif cursor < 1:
            raise InvalidInputError(f"cursor={cursor} must be at least 1")
        chunks, step_count, key_count = [], 0, 0  # Newest first.
        while cursor is not None and step_count < limit and key_count <= _MAX_PAGE_KEY_COUNT:
            steps = await self._read_linked_steps(cursor, min(limit - step_count, _LINKED_RECORD_COUNT))
            if not len(steps) or int(steps.records[0]["device_key"]) != device_key:
                raise InvalidInputError(f"cursor={cursor} is not a step of this device")
            fits_page = key_count + steps.compute_key_boundaries()[1:] <= _MAX_PAGE_KEY_COUNT
            step_count, key_count = step_count + len(steps), key_count + len(steps.note_keys)
            chunks.append(steps.select_steps(fits_page & (steps.records["sequence"] > after_sequence)))
            for record in steps.records[fits_page][-1:]:
                is_oldest = int(record["sequence"]) <= max(0, after_sequence) + 1
                cursor = None if is_oldest else int(record["previous_step_number"])
        page = StoredSteps.concatenate(chunks)
        return page.take_steps(np.arange(len(page))[::-1]), cursor

    async def fetch_range(self, step_range: StepRange) -> StoredSteps:
        """Return the steps that any reachable server has of a range within one segment.

        If this server keeps that segment, they are durable on its disk afterwards.
        """
        steps = await self._collect_range(step_range)
        if self.store.is_kept(step_range[0]):
            await self.store.repair_range(step_range, steps)
        return steps

    async def _collect_range(self, step_range: StepRange) -> StoredSteps:
        """Like fetch_range, but it writes nothing, so it also works with a failed disk."""
        count = step_range[1] + 1 - step_range[0]
        try:
            steps = await self._read_local_steps(step_range)
        except OSError as error:  # Writing the peers' steps replaces an unreadable sector.
            _logger.warning("cannot read the step history: %s", error)
            steps = self._select_recent_steps(step_range)
        if len(steps) < count:
            query = FetchHistory(step_range[0], count)
            async with contextlib.aclosing(self._query_peers(query, step_range[0])) as answers:
                async for _, answer in answers:
                    # The peer's ledger may not have reached these steps yet.
                    answer = answer.select_steps(~self._ledger.has_foreign_tag(answer))
                    if len(steps := _merge_steps(steps, answer)) == count:
                        break
        return steps

    async def survey_copies(self, segments_by_id: dict[str, list[int]] | None = None) -> HistoryReplicaMap:
        """Ask every reachable server what it holds, and some to confirm the segments of segments_by_id."""

        async def fetch_inventory(peer: MemberInfo) -> HistoryInventory | None:
            query = FetchHistoryInventory((segments_by_id or {}).get(peer.member_id, []))
            answer = await self._peers.send_request(peer, query)
            return None if answer is None else msgspec.msgpack.decode(answer, type=HistoryInventory)

        step_count = self.earlier_step_count
        peers = [heartbeat.info for heartbeat in self._peers.get_heartbeats().values()]
        answers = zip(peers, await run_all(map(fetch_inventory, peers)), strict=True)
        inventories = {peer: inventory for peer, inventory in answers if inventory}
        return HistoryReplicaMap(inventories | {self._info: self.build_inventory(())}, step_count)

    def build_inventory(self, segments_to_confirm: Collection[int]) -> HistoryInventory:
        """Confirm the given segments that this server has reread and is not about to delete.

        It starts to reread the others, so that a later request can succeed.
        """
        if not self._disk.is_readable:
            return HistoryInventory(HistoryCoverage(), b"", is_leaving=self.is_leaving)
        store, withdrawn_segments = self.store, tuple(self.withdrawn_segments)
        has_failed = not self._disk.holds_copies
        segments = store.kept_segments.intersection(
            () if self.is_leaving or has_failed else segments_to_confirm
        )
        segments.difference_update(withdrawn_segments)
        for segment in sorted(segments - store.verified_segments):
            with contextlib.suppress(asyncio.QueueFull):
                self.segments_to_verify.put_nowait(segment)
        confirmed_segments = frozenset(segments & store.verified_segments)
        kept_segment_bits = pack_indexes(store.kept_segments)
        return HistoryInventory(
            store.coverage,
            kept_segment_bits,
            confirmed_segments,
            withdrawn_segments,
            self.is_leaving,
            has_failed,
        )

    async def handle_query(self, query: HistoryQuery) -> Buffer | None:
        if not (self.is_verified.is_set() and self._disk.is_readable):
            return None
        match query:
            case FetchHistory(first, count):
                parts = split_range((first, first + count - 1))
                return StoredSteps.concatenate([await self._read_local_steps(p) for p in parts]).encode()
            case FetchDeviceHistory(step_number, max_count):
                return (await self.store.files.read_device_steps(step_number, max_count)).encode()
            case CompareRecords(content):
                return self._ledger.find_foreign_steps(StoredSteps.decode(content)).encode()
            case FetchHistoryInventory(segments_to_confirm):
                return msgspec.msgpack.encode(self.build_inventory(segments_to_confirm))

    async def _read_local_steps(self, step_range: StepRange) -> StoredSteps:
        """Return the steps of a range within one segment that are on this disk or in the ledger."""
        recent_steps = self._select_recent_steps(step_range)  # A flush during the read discards them.
        if len(steps := await self.store.read_steps(step_range)) > step_range[1] - step_range[0]:
            return steps
        return _merge_steps(steps, recent_steps) if len(recent_steps) else steps

    def _select_recent_steps(self, step_range: StepRange) -> StoredSteps:
        """Return the steps of a range that the ledger has in memory."""
        rounds, (first, last) = self._ledger.unflushed_rounds or [self._ledger.last_steps], step_range
        return StoredSteps.concatenate(
            [r.select_steps((r.step_numbers >= first) & (r.step_numbers <= last)) for r in rounds]
        )

    async def _read_linked_steps(self, step_number: int, max_count: int) -> StoredSteps:
        """Return a committed step and some of its device's preceding ones, newest first."""

        def truncate_at_foreign_step(steps: StoredSteps) -> StoredSteps:
            return steps.select_steps(~np.logical_or.accumulate(self._ledger.has_foreign_tag(steps)))

        if step_number > self._ledger.step_count:
            return StoredSteps.from_bytes()
        if self.store.is_kept(step_number):
            with contextlib.suppress(OSError):  # read_stored_steps reports it.
                steps = await self.store.files.read_device_steps(step_number, max_count)
                if len(steps := truncate_at_foreign_step(steps)):
                    return steps
        elif step_number <= self.earlier_step_count:
            query = FetchDeviceHistory(step_number, max_count)
            async with contextlib.aclosing(self._query_peers(query, step_number)) as answers:
                async for _, answer in answers:
                    if len(steps := truncate_at_foreign_step(answer)):
                        return steps
        steps = await self.read_stored_steps(step_number, 1)
        _check_complete(step_number, 1, len(steps))
        return steps

    async def _query_peers(
        self, query: FetchHistory | FetchDeviceHistory | CompareRecords, step_number: int
    ) -> AsyncGenerator[tuple[MemberInfo, StoredSteps], None]:
        """Yield each answering peer and its steps, starting with the known holders of step_number."""
        peers = [heartbeat.info for heartbeat in self._peers.get_heartbeats().values()]
        known_holders = self.survey.list_holders(step_number) if self.survey else []
        for group in ([p for p in peers if p in known_holders], [p for p in peers if p not in known_holders]):
            offset = step_number // history_store.CHUNK_RECORD_COUNT % max(1, len(group))  # Spreads the load.
            for peer in [*group[offset:], *group[:offset]]:
                if (answer := await self._peers.send_request(peer, query)) is not None:
                    yield peer, StoredSteps.decode(answer)


def _check_complete(first_step_number: int, count: int, available_count: int) -> None:
    if available_count < count:
        raise PoolUnavailableError(
            f"no reachable member holds {count - available_count} of the {count} steps from "
            f"step_number={first_step_number}"
        )


def _merge_steps(first: StoredSteps, second: StoredSteps) -> StoredSteps:
    if not len(first):
        return second
    steps = StoredSteps.concatenate([first, second])
    return steps.take_steps(np.unique(steps.step_numbers, return_index=True)[1])
