"""Time one round's durable write of the step history, for each layout of the note keys.

Usage: python -m experiments.history.note_key_layouts DIRECTORY
"""

import asyncio
import json
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.protocol.stored_steps import EXTENSION_DTYPE, StoredSteps, expand_ranges
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.history_rows import ROW_SIZE_BYTES, encode_rows
from splittune.replication.formats.row_checksums import compute_row_checksums

ROUND_STEP_COUNT, ROUND_COUNT, MEAN_KEY_COUNT, MAX_KEY_COUNT = 10_000, 30, 2.5, 128


def create_rounds():
    rng, offset = np.random.default_rng(0), 0
    for index in range(ROUND_COUNT):
        records = np.frombuffer(rng.bytes(64 * ROUND_STEP_COUNT), STEP_RECORD_DTYPE).copy()
        records["step_number"] = index * ROUND_STEP_COUNT + 1 + np.arange(ROUND_STEP_COUNT)
        counts = 1 + rng.poisson(MEAN_KEY_COUNT - 1, ROUND_STEP_COUNT)
        extensions = np.zeros(ROUND_STEP_COUNT, EXTENSION_DTYPE)
        extensions["branch_tag"], extensions["note_key_count"] = 1, counts
        extensions["note_key_offset"] = offset + np.cumsum(counts) - counts
        offset += counts.sum()
        yield StoredSteps(records, extensions, rng.integers(0, 2**64, counts.sum(), np.uint64))


async def write_rows(disk, steps, rows):
    await disk.write("history-0", (int(steps.step_numbers[0]) - 1) * rows[0].nbytes, [rows.tobytes()])
    await disk.sync("history-0")


async def write_without_keys(disk, steps):
    """Release 0.3.1."""
    words = np.frombuffer(steps.records.tobytes(), "<u8").reshape(-1, 8)
    await write_rows(disk, steps, np.column_stack([words, compute_row_checksums(words)]))


async def write_fixed_slots(disk, steps):
    """Each row has room for the keys of the largest step."""
    words, counts = np.zeros((len(steps), 8 + MAX_KEY_COUNT), "<u8"), steps.extensions["note_key_count"]
    words[:, :8] = steps.records.view("<u8").reshape(-1, 8)
    words.put(expand_ranges(8 + words.shape[1] * np.arange(len(steps)), counts), steps.note_keys)
    await write_rows(disk, steps, np.column_stack([words, compute_row_checksums(words)]))


async def write_local_heap(disk, steps):
    """Each disk chooses its offsets. A rewritten row then moves, so its keys must be durable before it."""
    rows = encode_rows(steps)
    await disk.write(
        "notekeys-0", 8 * int(steps.extensions["note_key_offset"][0]), [steps.note_keys.tobytes()]
    )
    await disk.sync("notekeys-0")
    await write_rows(disk, steps, rows)


async def write_replicated_offsets(disk, steps):
    """The package's layout."""
    await HistoryFiles(disk).write_steps(steps)


async def time_layout(write_round, directory):
    wall_seconds, cpu_seconds = [], []
    with closing(DirectoryDisk(directory)) as disk:
        for steps in create_rounds():
            start_time, start_cpu_seconds = time.perf_counter(), time.thread_time()
            await write_round(disk, steps)
            wall_seconds.append(time.perf_counter() - start_time)
            cpu_seconds.append(time.thread_time() - start_cpu_seconds)
        size_bytes = sum((await disk.list_sizes()).values())
        start_cpu_seconds = time.thread_time()
        read_count = len(await HistoryFiles(disk).read_steps(1, size_bytes // ROW_SIZE_BYTES // 30))
        read_seconds = time.thread_time() - start_cpu_seconds
    return {
        "layout": write_round.__name__.removeprefix("write_"),
        "event_loop_ms": round(1e3 * np.median(cpu_seconds), 2),
        "durable_ms": round(1e3 * np.median(wall_seconds), 2),
        "bytes_per_step": round(size_bytes / ROUND_COUNT / ROUND_STEP_COUNT, 1),
        "read_ms_per_round": round(1e3 * read_seconds * ROUND_STEP_COUNT / read_count, 2)
        if read_count
        else None,
    }


if __name__ == "__main__":
    for write_round in 3 * (
        write_without_keys,
        write_fixed_slots,
        write_local_heap,
        write_replicated_offsets,
    ):
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
            print(json.dumps(asyncio.run(time_layout(write_round, Path(directory)))))
