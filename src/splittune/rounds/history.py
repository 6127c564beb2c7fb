"""The step history: every member stores all of it, and repairs its gaps from the others.

A member makes the last round's records durable before it votes for the next round. So the records
of a round are always in that round's log entries, or in the history of every member of a later round.
"""

import asyncio
import logging

import numpy as np

from splittune.protocol.errors import InvalidInputError
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords
from splittune.rounds.interface import PoolUnavailableError
from splittune.rounds.ledger import Ledger
from splittune.rounds.peer_messages import FetchHistory
from splittune.rounds.peers import Peers
from splittune.storage.history_files import HistoryFiles

_CHUNK_RECORD_COUNT = 1 << 14
_BACKFILL_INTERVAL_SECONDS = 0.05  # Limits backfill to about 20 MB/s.
_SCRUB_INTERVAL_SECONDS = 1.0
_logger = logging.getLogger(__name__)


class StepHistory:
    def __init__(self, files: HistoryFiles, ledger: Ledger, peers: Peers) -> None:
        self._files = files
        self._ledger = ledger
        self._peers = peers
        self._flush_lock = asyncio.Lock()
        self._flushed_step_count = 0
        self._complete_count = 0  # Steps 1 to this number are durable on this disk.

    @property
    def is_complete(self) -> bool:
        """Whether this member holds every step, apart from the latest ones that are being written."""
        return self._complete_count >= self._flushed_step_count

    @property
    def is_flushed(self) -> bool:
        return self._flushed_step_count >= self._ledger.step_count

    async def flush_records(self) -> None:
        """Make the records of the ledger's last round durable."""
        async with self._flush_lock:
            if self.is_flushed:
                return
            records, step_count = self._ledger.last_records, self._ledger.step_count
            await self._files.write_records(records)
            self._flushed_step_count = step_count
            self._extend_complete_prefix(step_count - len(records), step_count)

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
        if first_step_number < 1:
            raise InvalidInputError(f"first_step_number={first_step_number} must be at least 1")
        end = min(first_step_number + count, self._ledger.step_count + 1)
        chunks = [
            (await self._read_and_repair(first, min(_CHUNK_RECORD_COUNT, end - first))).tobytes()
            for first in range(first_step_number, end, _CHUNK_RECORD_COUNT)
        ]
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
        rows: list[bytes] = []
        while cursor is not None and len(rows) < limit:
            records = await self.read_steps(cursor, 1)
            if not len(records) or int(records[0]["device_key"]) != device_key:
                raise InvalidInputError(f"cursor={cursor} is not a step of this device")
            sequence = int(records[0]["sequence"])
            if sequence > after_sequence:
                rows.append(records.tobytes())
            cursor = (
                int(records[0]["previous_step_number"]) if sequence > max(0, after_sequence) + 1 else None
            )
        return np.frombuffer(b"".join(reversed(rows)), STEP_RECORD_DTYPE), cursor

    async def repair_forever(self) -> None:
        """Fill this disk's gaps from peers, and reread old records slowly to find damaged ones."""
        saved_count = min(await self._files.read_complete_count(), await self._files.get_last_step_number())
        self._extend_complete_prefix(0, saved_count)
        scrubbed_count = 0
        while True:
            checked_count = self._complete_count
            end_count = self._flushed_step_count
            while checked_count < end_count:
                checked_count = await self._repair_chunk(checked_count)
                if self._complete_count >= checked_count:
                    end_count = self._flushed_step_count
                if end_count - checked_count >= _CHUNK_RECORD_COUNT:
                    await asyncio.sleep(_BACKFILL_INTERVAL_SECONDS)
            await asyncio.sleep(_SCRUB_INTERVAL_SECONDS)
            # A partial chunk is the last one. Waiting to reach the end would follow new steps forever.
            end_count = await self._repair_chunk(scrubbed_count)
            scrubbed_count = end_count if end_count == scrubbed_count + _CHUNK_RECORD_COUNT else 0
            if abs(self._complete_count - saved_count) >= _CHUNK_RECORD_COUNT:
                saved_count = self._complete_count
                try:
                    await self._files.write_complete_count(saved_count)
                except OSError as error:
                    _logger.warning("cannot save the history cursor: %s", error)

    async def _repair_chunk(self, start_count: int) -> int:
        """Check and repair the chunk after step start_count, and return its last step number."""
        end_count = min(start_count + _CHUNK_RECORD_COUNT, self._flushed_step_count)
        try:
            await self._read_and_repair(start_count + 1, end_count - start_count)
            self._extend_complete_prefix(start_count, end_count)
        except PoolUnavailableError:
            self._complete_count = min(self._complete_count, start_count)
        return end_count

    def _extend_complete_prefix(self, start_count: int, end_count: int) -> None:
        if start_count <= self._complete_count < end_count:
            self._complete_count = end_count

    async def _read_and_repair(self, first_step_number: int, count: int) -> StepRecords:
        try:
            records = await self.read_local_steps(first_step_number, count)
            if len(records) == count:
                return records
            local_numbers = records["step_number"]
            for heartbeat in self._peers.get_heartbeats().values():
                answer = await self._peers.send_request(
                    heartbeat.info, FetchHistory(first_step_number, count)
                )
                records = _merge_records(records, np.frombuffer(answer or b"", STEP_RECORD_DTYPE))
                if len(records) == count:
                    break
            await self._files.write_records(records[~np.isin(records["step_number"], local_numbers)])
        except OSError as error:
            raise PoolUnavailableError(f"cannot access the step history: {error}") from error
        if len(records) < count:
            raise PoolUnavailableError(
                f"no reachable member holds {count - len(records)} of the {count} steps from "
                f"step_number={first_step_number}"
            )
        return records


def _merge_records(first: StepRecords, second: StepRecords) -> StepRecords:
    records = np.frombuffer(first.tobytes() + second.tobytes(), STEP_RECORD_DTYPE)
    return records.take(np.unique(records["step_number"], return_index=True)[1])
