"""The step history: every member stores all of it, and repairs its gaps from the others.

A member makes the last round's records durable before it votes for the next round. So the records
of a round are always in that round's log entries, or in the history of every member of a later round.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator

import numpy as np

from splittune.common.concurrency import run_until_first
from splittune.common.errors import InvalidInputError
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.history_coverage import HistoryCoverage, StepRange, find_gaps
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.peer_messages import FetchHistory
from splittune.replication.interface import PoolMismatchError, PoolUnavailableError
from splittune.replication.state.ledger import Ledger

_CHUNK_RECORD_COUNT = 1 << 14
_LINKED_RECORD_COUNT = 256  # Writes to the file wait for this many random reads.
_COMPARED_RECORD_COUNT = 64  # More than a damaged sector holds.
_BACKFILL_INTERVAL_SECONDS = 0.05  # Limits backfill to about 20 MB/s.
_SCRUB_INTERVAL_SECONDS = 1.0
_logger = logging.getLogger(__name__)


class StepHistory:
    def __init__(self, files: HistoryFiles, ledger: Ledger, peers: Peers) -> None:
        # Set once this disk's records are known to be the pool's. Until then it sends and repairs none.
        self.is_verified = asyncio.Event()
        self._files = files
        self._ledger = ledger
        self._peers = peers
        # The kernel reports a write error to one sync only, so writes and their syncs must not interleave.
        self._write_lock = asyncio.Lock()
        self._flushed_step_count = 0
        self._needs_backfill = asyncio.Event()
        self._coverage = HistoryCoverage()
        self._saved_coverage: HistoryCoverage | None = None  # None if it must be read.

    @property
    def gaps(self) -> tuple[StepRange, ...] | None:
        """The steps that this disk lacks and no peer has sent. None until it has asked for every step."""
        previous_count = self._ledger.step_count - len(self._ledger.last_records)
        is_checked = self._coverage.checked_count >= max(self._flushed_step_count, previous_count)
        return self._coverage.gaps if is_checked else None

    @property
    def missing_step_count(self) -> int | None:
        return None if self.gaps is None else self._coverage.missing_count

    @property
    def is_complete(self) -> bool:
        """Whether this member holds every step, apart from the latest ones that are being written."""
        return self.gaps == ()

    @property
    def is_flushed(self) -> bool:
        return self._flushed_step_count >= self._ledger.step_count

    async def load_coverage(self) -> None:
        """Call once, before any other coroutine."""
        saved_coverage = await self._read_saved_coverage()
        self._coverage = saved_coverage.truncate_steps(await self._files.get_last_step_number())

    async def flush_records(self) -> None:
        """Make the records of the ledger's last round durable."""
        if self.is_flushed:
            return
        async with self._write_lock:
            if self.is_flushed:
                return
            records, step_count = self._ledger.last_records, self._ledger.step_count
            await self._write_records(records)
            self._flushed_step_count = step_count
            self._coverage = self._coverage.replace_range((step_count - len(records) + 1, step_count), [])
            if self._coverage.checked_count < step_count:
                self._needs_backfill.set()

    async def compare_last_records(self, *, accepts_absence: bool) -> bool:
        """Return whether a peer has this disk's last records, or with accepts_absence answers without them.

        Raises PoolMismatchError if the peer has other records with the same step numbers.
        """
        first = max(1, await self._files.get_last_step_number() - _COMPARED_RECORD_COUNT + 1)
        if not len(records := await self._files.read_records(first, _COMPARED_RECORD_COUNT)):
            return True
        last_record, has_answer = records[-1:], False
        step_number = int(last_record["step_number"][0])
        async with contextlib.aclosing(self._query_peers(step_number, 1)) as answers:
            async for answer in answers:
                if not len(answer):
                    has_answer = True
                elif answer.tobytes() == last_record.tobytes():
                    return True
                else:
                    raise PoolMismatchError(
                        f"this server's record of {step_number=} differs from the pool's: the pool continued "
                        "from an earlier state, as after a restore of its metadata store. This data "
                        "directory may hold acked steps that the pool lacks; to join, use an empty one"
                    )
        return has_answer and accepts_absence

    async def read_local_steps(self, first_step_number: int, count: int) -> StepRecords:
        """Return the records of a range that this member holds, and schedule the repair of damaged ones."""
        latest, checked_count = self._ledger.last_records, self._coverage.checked_count
        step_range = first_step_number, first_step_number + count - 1
        try:
            records = await self._files.read_records(first_step_number, count)
        except OSError:
            self._coverage = self._coverage.add_gaps([step_range])
            raise
        if len(records) == count:
            return records
        gaps = find_gaps(step_range, records["step_number"])
        self._coverage = self._coverage.add_gaps((first, min(last, checked_count)) for first, last in gaps)
        numbers = latest["step_number"]
        return _merge_records(records, latest[(numbers >= step_range[0]) & (numbers <= step_range[1])])

    async def read_steps(self, first_step_number: int, count: int) -> StepRecords:
        """Return up to count consecutive committed records. Raises PoolUnavailableError on a gap."""
        count = max(0, min(count, self._ledger.step_count + 1 - first_step_number))
        records = await self.read_available_steps(first_step_number, count)
        if len(records) < count:
            raise PoolUnavailableError(
                f"no reachable member holds {count - len(records)} of the {count} steps from "
                f"step_number={first_step_number}"
            )
        return records

    async def read_available_steps(self, first_step_number: int, count: int) -> StepRecords:
        """Return the committed records of a range, without those that no reachable member holds."""
        if first_step_number < 1:
            raise InvalidInputError(f"first_step_number={first_step_number} must be at least 1")
        end = min(first_step_number + count, self._ledger.step_count + 1)
        try:
            chunks = [
                (await self._read_and_repair(first, min(_CHUNK_RECORD_COUNT, end - first))).tobytes()
                for first in range(first_step_number, end, _CHUNK_RECORD_COUNT)
            ]
        except OSError as error:
            raise PoolUnavailableError(f"cannot access the step history: {error}") from error
        return np.frombuffer(b"".join(chunks), STEP_RECORD_DTYPE)

    async def read_device_steps(
        self, device_key: int, after_sequence: int, cursor: int | None, limit: int
    ) -> tuple[StepRecords, int | None]:
        """Return a device's newest records with sequence > after_sequence, in ascending order.

        The second result is the cursor of the next older page, or None after the oldest.
        """
        if cursor is None:
            last_record = self._ledger.get_last_record(device_key)
            cursor = None if last_record is None else int(last_record["step_number"])
        elif cursor < 1:
            raise InvalidInputError(f"cursor={cursor} must be at least 1")
        page = np.zeros(0, STEP_RECORD_DTYPE)  # Newest first.
        while cursor is not None and len(page) < limit:
            records = await self._read_linked_steps(cursor, min(limit - len(page), _LINKED_RECORD_COUNT))
            if not len(records) or int(records[0]["device_key"]) != device_key:
                raise InvalidInputError(f"cursor={cursor} is not a step of this device")
            page = np.concatenate([page, records[records["sequence"] > after_sequence]])
            is_oldest = int(records[-1]["sequence"]) <= max(0, after_sequence) + 1
            cursor = None if is_oldest else int(records[-1]["previous_step_number"])
        return page[::-1].copy(), cursor

    async def repair_forever(self) -> None:
        """Copy the steps that this disk lacks from peers, and reread old records to find damaged ones."""
        await self.is_verified.wait()
        await run_until_first(self._backfill_forever(), self._fill_gaps_forever(), self._scrub_forever())

    async def _read_linked_steps(self, step_number: int, max_count: int) -> StepRecords:
        """Return a committed step and some of its device's preceding ones, newest first."""
        if step_number <= self._ledger.step_count:
            with contextlib.suppress(OSError):  # read_steps reports it.
                if len(records := await self._files.read_device_records(step_number, max_count)):
                    return records
        return await self.read_steps(step_number, 1)

    async def _backfill_forever(self) -> None:
        """Extend the coverage to the last flushed round."""
        while True:
            await self._needs_backfill.wait()
            first = self._coverage.checked_count + 1
            if first > self._flushed_step_count:
                self._needs_backfill.clear()
            elif not await self._try_repair(first, self._flushed_step_count):
                await asyncio.sleep(_SCRUB_INTERVAL_SECONDS)
            elif self._flushed_step_count - self._coverage.checked_count >= _CHUNK_RECORD_COUNT and any(
                peer.waiting_seconds is not None for peer in self._peers.get_heartbeats().values()
            ):  # Without an open round there is nothing to disturb, and the pool may wait for this copy.
                await asyncio.sleep(_BACKFILL_INTERVAL_SECONDS)

    async def _fill_gaps_forever(self) -> None:
        """Ask again for missing steps, since a server that holds them may start at any time."""
        while True:
            next_number = 1
            while gap := next((gap for gap in self._coverage.gaps if gap[1] >= next_number), None):
                first = max(gap[0], next_number)
                next_number = min(first + _CHUNK_RECORD_COUNT, self._coverage.gaps[-1][1] + 1)
                await self._try_repair(first, next_number - 1)
                await asyncio.sleep(_BACKFILL_INTERVAL_SECONDS)
            await asyncio.sleep(_SCRUB_INTERVAL_SECONDS)

    async def _scrub_forever(self) -> None:
        while True:
            # Each pass has a fixed end, since steps may arrive faster than it reads them.
            end_count = self._coverage.checked_count
            for start_count in range(0, max(1, end_count), _CHUNK_RECORD_COUNT):
                await asyncio.sleep(_SCRUB_INTERVAL_SECONDS)
                try:
                    await self._save_coverage_if_outdated()
                    await self.read_local_steps(
                        start_count + 1, min(_CHUNK_RECORD_COUNT, end_count - start_count)
                    )
                except OSError as error:
                    _logger.warning("cannot scrub the step history: %s", error)

    async def _try_repair(self, first_step_number: int, last_step_number: int) -> bool:
        """Repair at most one chunk of a range, and return whether the disk worked."""
        count = min(_CHUNK_RECORD_COUNT, last_step_number + 1 - first_step_number)
        try:
            await self._repair_range(first_step_number, count)
        except OSError as error:
            _logger.warning("cannot copy the step history: %s", error)
            return False
        return True

    async def _read_and_repair(self, first_step_number: int, count: int) -> StepRecords:
        records = await self.read_local_steps(first_step_number, count)
        return records if len(records) == count else await self._repair_range(first_step_number, count)

    async def _repair_range(self, first_step_number: int, count: int) -> StepRecords:
        """Make durable, and return, the records of a range that any reachable member holds."""
        records = np.zeros(0, STEP_RECORD_DTYPE)
        try:
            records = await self.read_local_steps(first_step_number, count)
        except OSError as error:  # Writing the peers' records replaces an unreadable sector.
            _logger.warning("cannot read the step history: %s", error)
        if len(records) < count:
            async with contextlib.aclosing(self._query_peers(first_step_number, count)) as answers:
                async for answer in answers:
                    if len(records := _merge_records(records, answer)) == count:
                        break
        step_range, numbers = (first_step_number, first_step_number + count - 1), records["step_number"]
        async with self._write_lock:
            # A readable record may be only in the page cache, after a failed sync or a crash before one.
            # Another sync alone would not write it, because a failed write-back leaves its page clean.
            await self._write_records(records[~self._coverage.contains_steps(numbers)])
            self._coverage = self._coverage.replace_range(step_range, find_gaps(step_range, numbers))
        return records

    async def _query_peers(self, first_step_number: int, count: int) -> AsyncGenerator[StepRecords, None]:
        """Yield the records of a range that each answering peer holds."""
        peers = [heartbeat.info for heartbeat in self._peers.get_heartbeats().values()]
        offset = first_step_number // _CHUNK_RECORD_COUNT % max(1, len(peers))  # Spreads the load.
        for peer in [*peers[offset:], *peers[:offset]]:
            answer = await self._peers.send_request(peer, FetchHistory(first_step_number, count))
            if answer is not None:
                yield np.frombuffer(answer, STEP_RECORD_DTYPE)

    async def _write_records(self, records: StepRecords) -> None:
        """Store records, or leave them outside the coverage and the saved one. Needs _write_lock."""
        if not len(records):
            return
        step_range = int(records[0]["step_number"]), int(records[-1]["step_number"])
        try:
            saved_coverage = await self._read_saved_coverage()
            if (coverage := saved_coverage.add_gaps([step_range])) != saved_coverage:
                await self._save_coverage(coverage)
            await self._files.write_records(records)
        except BaseException:  # A cancelled write has an unknown outcome too.
            self._coverage = self._coverage.add_gaps([step_range])
            raise

    async def _save_coverage_if_outdated(self) -> None:
        async with self._write_lock:
            saved, current = await self._read_saved_coverage(), self._coverage
            if (
                saved.gaps != current.gaps
                or current.checked_count - saved.checked_count >= _CHUNK_RECORD_COUNT
            ):
                await self._save_coverage(current)

    async def _read_saved_coverage(self) -> HistoryCoverage:
        if self._saved_coverage is None:
            self._saved_coverage = await self._files.read_coverage()
        return self._saved_coverage

    async def _save_coverage(self, coverage: HistoryCoverage) -> None:
        self._saved_coverage = None
        await self._files.write_coverage(coverage)
        self._saved_coverage = coverage


def _merge_records(first: StepRecords, second: StepRecords) -> StepRecords:
    records = np.frombuffer(first.tobytes() + second.tobytes(), STEP_RECORD_DTYPE)
    return records.take(np.unique(records["step_number"], return_index=True)[1])
