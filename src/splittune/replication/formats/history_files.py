"""Steps on disk: for each segment, a file of `history_rows` and a file of the steps' note keys.

A step's number gives the offset of its row, and the row that of its keys. A step that was never written, and
one with a damaged row or key, both read as missing. So one repair path fills a new member's disk and corrects
flipped bits. The directory's identity file carries the format version.
"""

import re
from collections.abc import Iterable, Iterator
from itertools import pairwise

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.concurrency import run_all
from splittune.protocol.messages import NOTE_KEY_SIZE_BYTES
from splittune.protocol.step_records import StepRecords
from splittune.protocol.stored_steps import NOTE_KEY_DTYPE, StoredSteps
from splittune.replication.formats.ancestry import CommitId
from splittune.replication.formats.blob_file import BlobFile, read_unless_damaged, write_blob_file
from splittune.replication.formats.history_coverage import HistoryCoverage, StepRange
from splittune.replication.formats.history_rows import (
    ROW_SIZE_BYTES,
    decode_extensions,
    decode_rows,
    encode_rows,
    get_previous_step_number,
    view_rows,
)
from splittune.replication.ports import Disk, is_damage_error

SEGMENT_RECORD_COUNT = 1 << 20
_BLOCK_SIZE_BYTES = 4096
_TAIL_RECORD_COUNT = 1 << 10  # Read at a time, in search of the last intact one.
_CURSOR_NAME = "cursor"
_STEP_COMMIT_NAME = "step-commit"


class HistoryFiles:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    async def write_steps(self, steps: StoredSteps) -> None:
        """Store committed steps, sorted by step number, and return once they are durable."""
        if not len(steps):
            return
        rows, numbers, key_boundaries = encode_rows(steps), steps.step_numbers, steps.compute_key_boundaries()
        is_run_start = (np.diff(numbers) != 1) | (numbers[:-1] % SEGMENT_RECORD_COUNT == 0)
        names: dict[str, None] = {}
        for start, end in pairwise([0, *(np.flatnonzero(is_run_start) + 1).tolist(), len(steps)]):
            [(index, offset, _)] = _locate_range(int(numbers[start]), end - start)
            # A concurrent read that finds a row then finds its keys too.
            if keys := steps.note_keys[key_boundaries[start] : key_boundaries[end]].tobytes():
                key_offset = int(steps.extensions["note_key_offset"][start])
                await self._write_range(_get_keys_name(index), key_offset * NOTE_KEY_SIZE_BYTES, keys)
                names[_get_keys_name(index)] = None
            await self._write_range(_get_rows_name(index), offset, rows[start:end].tobytes())
            names[_get_rows_name(index)] = None
        await run_all(map(self._disk.sync, names))

    async def read_steps(self, first_step_number: int, count: int) -> StoredSteps:
        """Return the intact steps of a range, in order."""
        parts = []
        for index, offset, row_count in _locate_range(first_step_number, count):
            content = await self._read_range(_get_rows_name(index), offset, row_count * ROW_SIZE_BYTES)
            first = get_segment_range(index)[0] + offset // ROW_SIZE_BYTES
            numbers = np.arange(first, first + len(content) // ROW_SIZE_BYTES)
            steps, is_intact = await self._read_note_keys(index, content, numbers)
            parts.append(steps.select_steps(is_intact))
        return StoredSteps.concatenate(parts)

    async def read_records(self, first_step_number: int, count: int) -> StepRecords:
        return (await self.read_steps(first_step_number, count)).records

    async def read_device_steps(self, step_number: int, max_count: int) -> StoredSteps:
        """Return a step and its device's earlier ones in that segment, newest first, up to a missing one."""
        [(index, offset, _)] = _locate_range(step_number, 1)
        first_step_number, numbers = get_segment_range(index)[0], [step_number]

        def find_previous_row(row: bytes) -> int | None:
            previous_number = get_previous_step_number(row)
            if len(numbers) < max_count and first_step_number <= previous_number < numbers[-1]:
                numbers.append(previous_number)
                return (previous_number - first_step_number) * ROW_SIZE_BYTES
            return None

        rows = await self._disk.read_linked(_get_rows_name(index), offset, ROW_SIZE_BYTES, find_previous_row)
        steps, is_intact = await self._read_note_keys(index, b"".join(rows), numbers[: len(rows)])
        # The link in a damaged row may lead to another device's steps.
        return steps.select_steps(np.logical_and.accumulate(is_intact))

    async def get_last_step_number(self) -> int:
        """Return the highest step number that is intact on this disk, or 0."""
        sizes = await self._disk.list_sizes()
        for index in sorted(_parse_segment_names(sizes), reverse=True):
            row_count = min(sizes.get(_get_rows_name(index), 0) // ROW_SIZE_BYTES, SEGMENT_RECORD_COUNT)
            for end_row in range(row_count, 0, -_TAIL_RECORD_COUNT):
                count = min(end_row, _TAIL_RECORD_COUNT)
                if len(steps := await self.read_steps(get_segment_range(index)[0] + end_row - count, count)):
                    return int(steps.step_numbers[-1])
        return 0

    async def evict_segment(self, index: int) -> None:
        """Make the next reads of a segment bypass the page cache."""
        for name in (_get_rows_name(index), _get_keys_name(index)):
            await self._disk.evict_cached_pages(name)

    async def list_segments(self) -> set[int]:
        """Return the segments that have at least one of their two files."""
        return _parse_segment_names(await self._disk.list_sizes())

    async def list_incomplete_segments(self) -> list[int]:
        """Return the segments that have lost one of their two files."""
        sizes, indexes = await self._disk.list_sizes(), []
        for index in sorted(_parse_segment_names(sizes)):
            if (row_count := sizes.get(name := _get_rows_name(index), 0) // ROW_SIZE_BYTES) == 0:
                indexes.append(index)
            elif _get_keys_name(index) not in sizes:  # A segment without keys needs no such file.
                last_row = await self._read_range(name, (row_count - 1) * ROW_SIZE_BYTES, ROW_SIZE_BYTES)
                extensions = decode_extensions(view_rows(last_row))
                if (extensions["note_key_offset"] + extensions["note_key_count"]).any():
                    indexes.append(index)
        return indexes

    async def delete_segment(self, index: int) -> None:
        await self._disk.delete(_get_rows_name(index))
        if _get_keys_name(index) in await self._disk.list_sizes():
            await self._disk.delete(_get_keys_name(index))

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

    async def read_step_commit(self) -> CommitId | None:
        """Return the commit of an untagged record that this disk still has, if release 0.3.1 stored one."""
        file = await BlobFile.open(self._disk, _STEP_COMMIT_NAME)
        content, encoded_commit = await file.read_blob("record"), await file.read_blob("commit")
        if content and encoded_commit:
            step_number = int(StoredSteps.from_bytes(content).step_numbers[0])
            if (await self.read_records(step_number, 1)).tobytes() == content:
                return msgspec.msgpack.decode(encoded_commit, type=CommitId)
        return None

    async def _read_note_keys(
        self, index: int, content: bytes, step_numbers: npt.ArrayLike
    ) -> tuple[StoredSteps, npt.NDArray[np.bool_]]:
        """Return `decode_rows` of content, which is from segment index, with the keys that it locates."""
        extensions = decode_extensions(rows := view_rows(content))
        name, ranges = _get_keys_name(index), _list_key_ranges(extensions)
        try:
            chunks = await self._disk.read_ranges([(name, *item) for item in ranges]) if ranges else []
        except OSError as error:
            if not is_damage_error(error):
                raise
            chunks = [await self._read_range(name, *item) for item in ranges]
        keys = b"".join(chunk.ljust(size, b"\0") for chunk, (_, size) in zip(chunks, ranges, strict=True))
        return decode_rows(rows, step_numbers, extensions, np.frombuffer(keys, NOTE_KEY_DTYPE))

    async def _read_range(self, name: str, offset: int, size_bytes: int) -> bytes:
        """Like `Disk.read`, with zeros for each unreadable block."""
        if (content := await read_unless_damaged(self._disk, name, offset, size_bytes)) is not None:
            return content
        blocks = (await self._read_blocks(name, offset, size_bytes)).values()
        content = b"".join(bytes(_BLOCK_SIZE_BYTES) if block is None else block for block in blocks)
        return content[offset % _BLOCK_SIZE_BYTES :][:size_bytes]

    async def _write_range(self, name: str, offset: int, content: bytes) -> None:
        try:
            await self._disk.write(name, offset, [content])
        except OSError as error:
            if not is_damage_error(error):
                raise
            # The kernel reads a block before it changes part of it, so only a whole one replaces a bad one.
            # A write beyond the end of the file also changes its last block.
            last_offset = max(0, (await self._disk.list_sizes()).get(name, 0) - 1)
            blocks = await self._read_blocks(name, min(offset, last_offset), 1)
            for block_offset, block in (blocks | await self._read_blocks(name, offset, len(content))).items():
                if block is None:
                    await self._disk.write(name, block_offset, [bytes(_BLOCK_SIZE_BYTES)])
            await self._disk.write(name, offset, [content])

    async def _read_blocks(self, name: str, offset: int, size_bytes: int) -> dict[int, bytes | None]:
        """Return each block that a range overlaps, by its offset. An unreadable one is None."""
        return {
            block_offset: await read_unless_damaged(self._disk, name, block_offset, _BLOCK_SIZE_BYTES)
            for block_offset in range(
                offset - offset % _BLOCK_SIZE_BYTES, offset + size_bytes, _BLOCK_SIZE_BYTES
            )
        }


def parse_segment_name(name: str) -> int | None:
    """Return the index of the segment that has a file of this name, if any does."""
    return int(match[1]) if (match := re.fullmatch(r"(?:history|notekeys)-(\d+)", name)) else None


def get_segment_index(step_number: int) -> int:
    return (step_number - 1) // SEGMENT_RECORD_COUNT


def get_segment_range(index: int) -> StepRange:
    return index * SEGMENT_RECORD_COUNT + 1, (index + 1) * SEGMENT_RECORD_COUNT


def compute_key_offsets(
    first_step_number: int, key_counts: npt.NDArray[np.uint32], previous_end: int
) -> npt.NDArray[np.int64]:
    """Return note_key_offset for consecutive steps. The keys of the step before them end at previous_end."""
    offsets = previous_end + np.cumsum(key_counts, dtype=np.int64) - key_counts
    for index in range((1 - first_step_number) % SEGMENT_RECORD_COUNT, len(offsets), SEGMENT_RECORD_COUNT):
        offsets[index:] -= offsets[index]
    return offsets


def _parse_segment_names(names: Iterable[str]) -> set[int]:
    return {index for index in map(parse_segment_name, names) if index is not None}


def _get_rows_name(index: int) -> str:
    return f"history-{index:08d}"


def _get_keys_name(index: int) -> str:
    return f"notekeys-{index:08d}"  # With another prefix, `DirectoryDisk` syncs it on another thread.


def _list_key_ranges(extensions: npt.NDArray[np.void]) -> list[tuple[int, int]]:
    """Return (byte offset, size in bytes) for each run of steps whose keys are adjacent."""
    extensions = extensions.take(np.flatnonzero(extensions["note_key_count"]))
    if not len(extensions):
        return []
    starts = extensions["note_key_offset"] * NOTE_KEY_SIZE_BYTES
    ends = starts + extensions["note_key_count"] * NOTE_KEY_SIZE_BYTES
    is_break = starts[1:] != ends[:-1]
    starts, ends = starts[np.r_[True, is_break]], ends[np.r_[is_break, True]]
    return list(zip(starts.tolist(), (ends - starts).tolist(), strict=True))


def _locate_range(first_step_number: int, count: int) -> Iterator[tuple[int, int, int]]:
    """Yield (segment index, byte offset, row count) for each segment that the range overlaps."""
    index, end_index = first_step_number - 1, first_step_number - 1 + count
    while index < end_index:
        segment_index, row_index = divmod(index, SEGMENT_RECORD_COUNT)
        row_count = min(end_index - index, SEGMENT_RECORD_COUNT - row_index)
        yield segment_index, row_index * ROW_SIZE_BYTES, row_count
        index += row_count
