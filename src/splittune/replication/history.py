"""The step history: every member stores all of it, and repairs its gaps from the others.

A member makes the last round's records durable before it votes for the next round. So the records
of a round are always in that round's log entries, or in the history of every member of a later round.
"""

import asyncio
import contextlib
import logging

import numpy as np

from splittune.common.errors import InvalidInputError
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.ledger import Ledger
from splittune.replication.peer_messages import FetchHistory
from splittune.replication.peers import Peers
from splittune.replication.storage.history_files import HistoryFiles

_CHUNK_RECORD_COUNT = 1 << 14
_LINKED_RECORD_COUNT = 256  # Writes to the file wait for this many random reads.
_BACKFILL_INTERVAL_SECONDS = 0.05  # Limits backfill to about 20 MB/s.
_SCRUB_INTERVAL_SECONDS = 1.0
_logger = logging.getLogger(__name__)


class StepHistory:
    def __init__(self, files: HistoryFiles, ledger: Ledger, peers: Peers) -> None:
        self._files = files
        self._ledger = ledger
        self._peers = peers
        # The kernel reports a write error to one sync only, so writes and their syncs must not interleave.
        self._write_lock = asyncio.Lock()
        self._flushed_step_count = 0
        self._complete_count = 0  # Steps 1 to this number are durable on this disk.
        self._synced_count = 0  # Up to this step, every record that this disk returns is durable.
        self._saved_count: int | None = None  # The stored _complete_count; None if it must be read.
        self._missing_count: int | None = None

    @property
    def is_complete(self) -> bool:
        """Whether this member holds every step, apart from the latest ones that are being written."""
        previous_count = self._ledger.step_count - len(self._ledger.last_records)
        return self._complete_count >= max(self._flushed_step_count, previous_count)

    @property
    def missing_step_count(self) -> int | None:
        """Steps that no reachable member holds. None until this disk has all the others."""
        return 0 if self.is_complete else self._missing_count

    @property
    def is_flushed(self) -> bool:
        return self._flushed_step_count >= self._ledger.step_count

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
            self._extend_prefixes(step_count - len(records), step_count, is_complete=True)

    async def read_local_steps(self, first_step_number: int, count: int) -> StepRecords:
        """Return the records of a range that this member holds."""
        latest = self._ledger.last_records
        records = await self._files.read_records(first_step_number, count)
        if len(records) == count:
            return records
        numbers = latest["step_number"]
        is_in_range = (numbers >= first_step_number) & (numbers < first_step_number + count)
        return _merge_records(records, latest[is_in_range])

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
        """Fill this disk's gaps from peers, and reread old records slowly to find damaged ones."""
        async with self._write_lock:
            saved_count = min(await self._load_saved_count(), await self._files.get_last_step_number())
            self._extend_prefixes(0, saved_count, is_complete=True)
        scrubbed_count = 0
        while True:
            await self._backfill_records()
            await asyncio.sleep(_SCRUB_INTERVAL_SECONDS)
            # A partial chunk is the last one. Waiting to reach the end would follow new steps forever.
            end_count = min(scrubbed_count + _CHUNK_RECORD_COUNT, self._flushed_step_count)
            try:
                await self._repair_chunk(scrubbed_count, end_count)
                async with self._write_lock:
                    if abs(self._complete_count - await self._load_saved_count()) >= _CHUNK_RECORD_COUNT:
                        await self._save_count(self._complete_count)
            except OSError as error:
                _logger.warning("cannot scrub the step history: %s", error)
            scrubbed_count = end_count if end_count == scrubbed_count + _CHUNK_RECORD_COUNT else 0

    async def _read_linked_steps(self, step_number: int, max_count: int) -> StepRecords:
        """Return a committed step and some of its device's preceding ones, newest first."""
        if step_number <= self._ledger.step_count:
            with contextlib.suppress(OSError):  # read_steps reports it.
                if len(records := await self._files.read_device_records(step_number, max_count)):
                    return records
        return await self.read_steps(step_number, 1)

    async def _backfill_records(self) -> None:
        """Pass once over the steps after the complete prefix, and count those that no member sends."""
        checked_count, end_count = self._complete_count, self._flushed_step_count
        missing_count = 0
        try:
            while checked_count < end_count:
                start_count = checked_count
                checked_count = min(start_count + _CHUNK_RECORD_COUNT, end_count)
                missing_count += await self._repair_chunk(start_count, checked_count)
                if self._complete_count >= checked_count:
                    end_count = self._flushed_step_count
                if end_count - checked_count >= _CHUNK_RECORD_COUNT:
                    await asyncio.sleep(_BACKFILL_INTERVAL_SECONDS)
        except OSError as error:
            _logger.warning("cannot copy the step history: %s", error)
            self._missing_count = None
        else:
            self._missing_count = missing_count or None

    async def _repair_chunk(self, start_count: int, end_count: int) -> int:
        """Make steps start_count + 1 to end_count durable, and return how many are unavailable."""
        try:
            records = await self._read_and_repair(start_count + 1, end_count - start_count)
        except OSError:
            self._shorten_prefixes(start_count)
            raise
        missing_count = end_count - start_count - len(records)
        async with self._write_lock:
            if missing_count and end_count > self._synced_count:  # A concurrent write may have failed.
                local_records = await self._files.read_records(start_count + 1, end_count - start_count)
                records = _merge_records(records, local_records)
            # A readable record may be only in the page cache, after a failed sync or a crash before one.
            # Another sync alone would not write it, because a failed write-back leaves its page clean.
            await self._write_records(records[records["step_number"] > self._synced_count])
            self._extend_prefixes(start_count, end_count, is_complete=not missing_count)
        if missing_count:
            self._complete_count = min(self._complete_count, start_count)
        return missing_count

    async def _read_and_repair(self, first_step_number: int, count: int) -> StepRecords:
        """Return the records of a range that any reachable member holds, and store those fetched."""
        records = await self.read_local_steps(first_step_number, count)
        if len(records) == count:
            return records
        local_numbers = records["step_number"]
        for heartbeat in self._peers.get_heartbeats().values():
            answer = await self._peers.send_request(heartbeat.info, FetchHistory(first_step_number, count))
            records = _merge_records(records, np.frombuffer(answer or b"", STEP_RECORD_DTYPE))
            if len(records) == count:
                break
        async with self._write_lock:
            await self._write_records(records[~np.isin(records["step_number"], local_numbers)])
        return records

    async def _write_records(self, records: StepRecords) -> None:
        """Store records, or leave them outside both prefixes and the saved count. Needs _write_lock."""
        if not len(records):
            return
        start_count = int(records[0]["step_number"]) - 1
        try:
            if start_count < await self._load_saved_count():
                await self._save_count(start_count)
            await self._files.write_records(records)
        except BaseException:  # A cancelled write has an unknown outcome too.
            self._shorten_prefixes(start_count)
            raise

    async def _load_saved_count(self) -> int:
        if self._saved_count is None:
            self._saved_count = await self._files.read_complete_count()
        return self._saved_count

    async def _save_count(self, count: int) -> None:
        self._saved_count = None
        await self._files.write_complete_count(count)
        self._saved_count = count

    def _extend_prefixes(self, start_count: int, end_count: int, *, is_complete: bool) -> None:
        if start_count <= self._synced_count < end_count:
            self._synced_count = end_count
        if is_complete and start_count <= self._complete_count < end_count:
            self._complete_count = end_count

    def _shorten_prefixes(self, count: int) -> None:
        self._synced_count = min(self._synced_count, count)
        self._complete_count = min(self._complete_count, count)
        self._missing_count = None


def _merge_records(first: StepRecords, second: StepRecords) -> StepRecords:
    records = np.frombuffer(first.tobytes() + second.tobytes(), STEP_RECORD_DTYPE)
    return records.take(np.unique(records["step_number"], return_index=True)[1])
