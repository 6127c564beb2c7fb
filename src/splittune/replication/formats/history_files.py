"""Step records on disk: one file for each segment, with offsets computed from the step numbers.

Each record is followed by a checksum. A record that was never written and a damaged one both read as
missing, so one repair path fills a new member's disk and corrects flipped bits. The directory's
identity file carries the format version.
"""

import itertools
import re
import struct
from collections.abc import Iterator

import msgspec
import numpy as np

from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords, get_parent_versions
from splittune.replication.formats.ancestry import Ancestry, CommitId
from splittune.replication.formats.blob_file import BlobFile, read_unless_damaged, write_blob_file
from splittune.replication.formats.history_coverage import HistoryCoverage, StepRange
from splittune.replication.formats.row_checksums import compute_row_checksums
from splittune.replication.ports import Disk, is_damage_error

SEGMENT_RECORD_COUNT = 1 << 20
_WORD_COUNT = STEP_RECORD_DTYPE.itemsize // 8
_ROW_SIZE_BYTES = STEP_RECORD_DTYPE.itemsize + 8
_BLOCK_SIZE_BYTES = 4096
_TAIL_RECORD_COUNT = 1 << 10  # Read at a time, in search of the last intact one.
_CURSOR_NAME = "cursor"
_STEP_COMMIT_NAME = "step-commit"
_STEP_NUMBERS = struct.Struct("<QQ")  # A row starts with step_number and previous_step_number.


class HistoryFiles:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    async def write_records(self, records: StepRecords) -> None:
        """Store committed records, sorted by step number, and return once they are durable."""
        if not len(records):
            return
        names: dict[str, None] = {}
        for run in np.split(records, np.flatnonzero(np.diff(records["step_number"]) != 1) + 1):
            words = np.frombuffer(run.tobytes(), "<u8").reshape(-1, _WORD_COUNT)
            rows = np.column_stack([words, compute_row_checksums(words)])
            for name, offset, count in _locate_range(int(run["step_number"][0]), len(run)):
                await self._write_rows(name, offset, rows[:count].tobytes())
                rows = rows[count:]
                names[name] = None
        for name in names:
            await self._disk.sync(name)

    async def read_records(self, first_step_number: int, count: int) -> StepRecords:
        """Return the intact records of a range, in order."""
        chunks = []
        for name, offset, row_count in _locate_range(first_step_number, count):
            chunk = await self._read_rows(name, offset, row_count * _ROW_SIZE_BYTES)
            chunks.append(chunk[: len(chunk) - len(chunk) % _ROW_SIZE_BYTES])
        rows = np.frombuffer(b"".join(chunks), "<u8").reshape(-1, _WORD_COUNT + 1)
        words = rows[:, :-1]
        return np.frombuffer(words[compute_row_checksums(words) == rows[:, -1]].tobytes(), STEP_RECORD_DTYPE)

    async def read_device_records(self, step_number: int, max_count: int) -> StepRecords:
        """Return a step and its device's earlier ones in that file, newest first, up to a missing one."""
        [(name, offset, _)] = _locate_range(step_number, 1)
        first_step_number = step_number - offset // _ROW_SIZE_BYTES
        row_counts = itertools.count(1)

        def find_previous_row(row: bytes) -> int | None:
            number, previous_number = _STEP_NUMBERS.unpack_from(row)
            if next(row_counts) < max_count and first_step_number <= previous_number < number <= step_number:
                return int(previous_number - first_step_number) * _ROW_SIZE_BYTES
            return None

        content = b"".join(await self._disk.read_linked(name, offset, _ROW_SIZE_BYTES, find_previous_row))
        rows = np.frombuffer(content, "<u8").reshape(-1, _WORD_COUNT + 1)
        words = rows[:, :-1]
        # The link in a damaged row may lead to another device's steps.
        is_intact = np.logical_and.accumulate(compute_row_checksums(words) == rows[:, -1])
        return np.frombuffer(words[is_intact].tobytes(), STEP_RECORD_DTYPE)

    async def get_last_step_number(self) -> int:
        """Return the highest step number that has an intact row on this disk, or 0."""
        for index, size_bytes in sorted((await self._list_sizes()).items(), reverse=True):
            row_count = min(size_bytes // _ROW_SIZE_BYTES, SEGMENT_RECORD_COUNT)
            for end_row in range(row_count, 0, -_TAIL_RECORD_COUNT):
                count = min(end_row, _TAIL_RECORD_COUNT)
                records = await self.read_records(get_segment_range(index)[0] + end_row - count, count)
                if len(records):
                    return int(records["step_number"][-1])
        return 0

    async def evict_segment(self, index: int) -> None:
        """Make the next reads of a segment bypass the page cache."""
        await self._disk.evict_cached_pages(_get_segment_name(index))

    async def list_segments(self) -> set[int]:
        return set(await self._list_sizes())

    async def delete_segment(self, index: int) -> None:
        await self._disk.delete(_get_segment_name(index))

    async def read_coverage(self) -> HistoryCoverage:
        """Return the last saved coverage, or less if its file is damaged."""
        file = await BlobFile.open(self._disk, _CURSOR_NAME)
        if encoded_coverage := await file.read_blob("coverage"):  # Absent in release 0.1.0.
            return msgspec.msgpack.decode(encoded_coverage, type=HistoryCoverage)
        return HistoryCoverage(int.from_bytes(await file.read_blob("complete_count") or b"", "little"))

    async def read_member_step_count(self) -> int:
        """Return the saved `HistoryStore.member_step_count`."""
        if count := await (await BlobFile.open(self._disk, _CURSOR_NAME)).read_blob("member_step_count"):
            return int.from_bytes(count, "little")
        return (await self.read_coverage()).checked_count  # Release 0.2.0 copied every step to every disk.

    async def write_coverage(self, coverage: HistoryCoverage, member_step_count: int) -> None:
        blobs = {
            "coverage": msgspec.msgpack.encode(coverage),
            "member_step_count": member_step_count.to_bytes(8, "little"),
        }
        await write_blob_file(self._disk, _CURSOR_NAME, blobs)

    async def write_step_commit(self, ancestry: Ancestry) -> None:
        """Store this disk's last record with the commit of its round. ancestry must include that round."""
        if len(records := await self.read_records(max(1, await self.get_last_step_number()), 1)):
            version = int(get_parent_versions(records)[0]) + 1
            commit = CommitId(ancestry.get_branch_id(version), version)
            if version <= ancestry.version and commit != await self.read_step_commit():
                blobs = {"record": records.tobytes(), "commit": msgspec.msgpack.encode(commit)}
                await write_blob_file(self._disk, _STEP_COMMIT_NAME, blobs)

    async def read_step_commit(self) -> CommitId | None:
        """Return the commit that `write_step_commit` has stored, if this disk still has that record."""
        file = await BlobFile.open(self._disk, _STEP_COMMIT_NAME)
        content, encoded_commit = await file.read_blob("record"), await file.read_blob("commit")
        if content and encoded_commit:
            step_number, _ = _STEP_NUMBERS.unpack_from(content)
            if (await self.read_records(step_number, 1)).tobytes() == content:
                return msgspec.msgpack.decode(encoded_commit, type=CommitId)
        return None

    async def _read_rows(self, name: str, offset: int, size_bytes: int) -> bytes:
        """Like `Disk.read`, with zeros for each unreadable block."""
        if (content := await read_unless_damaged(self._disk, name, offset, size_bytes)) is not None:
            return content
        blocks = (await self._read_blocks(name, offset, size_bytes)).values()
        content = b"".join(bytes(_BLOCK_SIZE_BYTES) if block is None else block for block in blocks)
        return content[offset % _BLOCK_SIZE_BYTES :][:size_bytes]

    async def _write_rows(self, name: str, offset: int, rows: bytes) -> None:
        try:
            await self._disk.write(name, offset, [rows])
        except OSError as error:
            if not is_damage_error(error):
                raise
            # The kernel reads a block before it changes part of it, so only a whole one replaces a bad one.
            # A write beyond the end of the file also changes its last block.
            last_offset = max(0, (await self._disk.list_sizes()).get(name, 0) - 1)
            blocks = await self._read_blocks(name, min(offset, last_offset), 1)
            for block_offset, block in (blocks | await self._read_blocks(name, offset, len(rows))).items():
                if block is None:
                    await self._disk.write(name, block_offset, [bytes(_BLOCK_SIZE_BYTES)])
            await self._disk.write(name, offset, [rows])

    async def _read_blocks(self, name: str, offset: int, size_bytes: int) -> dict[int, bytes | None]:
        """Return each block that a range overlaps, by its offset. An unreadable one is None."""
        return {
            block_offset: await read_unless_damaged(self._disk, name, block_offset, _BLOCK_SIZE_BYTES)
            for block_offset in range(
                offset - offset % _BLOCK_SIZE_BYTES, offset + size_bytes, _BLOCK_SIZE_BYTES
            )
        }

    async def _list_sizes(self) -> dict[int, int]:
        """Return the size in bytes of each segment's file, by segment index."""
        sizes = (await self._disk.list_sizes()).items()
        return {index: size for name, size in sizes if (index := parse_segment_name(name)) is not None}


def parse_segment_name(name: str) -> int | None:
    """Return the index of the segment that has this file name, if any does."""
    return int(match[1]) if (match := re.fullmatch(r"history-(\d+)", name)) else None


def get_segment_index(step_number: int) -> int:
    return (step_number - 1) // SEGMENT_RECORD_COUNT


def get_segment_range(index: int) -> StepRange:
    return index * SEGMENT_RECORD_COUNT + 1, (index + 1) * SEGMENT_RECORD_COUNT


def _get_segment_name(index: int) -> str:
    return f"history-{index:08d}"


def _locate_range(first_step_number: int, count: int) -> Iterator[tuple[str, int, int]]:
    """Yield (file name, byte offset, row count) for each segment that the range overlaps."""
    index, end_index = first_step_number - 1, first_step_number - 1 + count
    while index < end_index:
        segment_index, row_index = divmod(index, SEGMENT_RECORD_COUNT)
        row_count = min(end_index - index, SEGMENT_RECORD_COUNT - row_index)
        yield _get_segment_name(segment_index), row_index * _ROW_SIZE_BYTES, row_count
        index += row_count
