"""Measure the CPU time that a server spends on a replacement device's history, from the page cache."""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from splittune.protocol.step_records import STEP_RECORD_DTYPE, build_ack
from splittune.protocol.stored_steps import StoredSteps
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.history.step_history import StepHistory
from splittune.replication.state.ledger import Ledger

_PAGE_SIZE = 2048


async def time_history(directory: Path, ack_count: int, device_count: int) -> float:
    records = np.zeros(ack_count * device_count, STEP_RECORD_DTYPE)
    indexes = np.arange(len(records))
    records["step_number"] = indexes + 1
    records["previous_step_number"] = np.maximum(indexes + 1 - device_count, 0)
    records["device_key"], records["sequence"] = indexes % device_count, indexes // device_count + 1
    disk = DirectoryDisk(directory)
    files = HistoryFiles(disk)
    await files.write_steps(StoredSteps.from_bytes(records.tobytes()))
    ledger = SimpleNamespace(step_count=len(records), has_foreign_tag=Ledger("job", 1).has_foreign_tag)
    history = StepHistory(files, ledger, None, None, None, lambda: True)
    await history.store.load_coverage()

    start_seconds, cursor, read_count = time.process_time(), len(records), 0
    while cursor is not None:
        page, cursor = await history.read_device_steps(device_count - 1, 0, cursor, _PAGE_SIZE)
        msgspec.msgpack.encode([build_ack("job", record) for record in page.records])
        read_count += len(page)
    disk.close()
    assert read_count == ack_count
    return time.process_time() - start_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--acks", type=int, default=290_000)
    parser.add_argument("--devices", type=int, default=8, help="whose steps alternate in the history")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        seconds = asyncio.run(time_history(Path(directory), arguments.acks, arguments.devices))
    print(json.dumps({"cpu_seconds": round(seconds, 1)}))


if __name__ == "__main__":
    main()
