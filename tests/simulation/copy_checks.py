"""Compares each member's copy_count with the copies that the simulated disks really have."""

import asyncio
import functools
from types import SimpleNamespace

from splittune.replication.formats.blob_file import BlobFile
from splittune.replication.formats.pool_record import POOL_KEY
from splittune.replication.formats.round_log import EntryKind, list_snapshot_parts, parse_entry_names
from tests.simulation.ports import TILE_COUNT

DETECTION_SECONDS = 5  # A probe interval, the longest delay of a heartbeat, and its expiry.
HANG_DETECTION_SECONDS = 25


@functools.lru_cache(maxsize=4096)
def _list_stored_parts(file_name, content):
    """Return (entry, part name, version) for each part in a file."""

    async def read_range(_, offset, size_bytes):
        return content[offset : offset + size_bytes]

    [entry] = parse_entry_names([file_name])
    try:
        BlobFile.open(SimpleNamespace(read=read_range), file_name).send(None)
    except StopIteration as result:
        return [
            (entry, name, version) for name, (version, _) in list_snapshot_parts(result.value, entry).items()
        ]


def list_real_copies(simulation):
    """Return the names of the working disks that have each piece: a tile's snapshot, or one of its rounds."""
    record = simulation.record
    versions = range(record.snapshot_version - 1, record.version + 1)
    holders = {(f"tile/{index}", version): set() for index in range(TILE_COUNT) for version in versions}
    for name, disk in simulation.disks.items():
        for file_name, content in () if disk.is_failed or disk.is_hung else disk.synced_files.items():
            if file_name in disk.files and file_name.startswith(("round-", "snapshot-")):
                for entry, part_name, part_version in _list_stored_parts(file_name, content):
                    if entry.kind is EntryKind.SNAPSHOT:
                        held_versions = range(versions.start, part_version + 1)
                    else:
                        is_needed = (
                            entry == record.get_round_entry(entry.version) and entry.version > versions.start
                        )
                        held_versions = [entry.version] if is_needed else []
                    for version in held_versions:
                        holders.get((part_name, version), set()).add(name)
    return list(holders.values())


def count_real_copies(simulation):
    return min(map(len, list_real_copies(simulation)))


async def check_copy_counts_forever(simulation):
    """Fail if a member that knows the committed record overstates its copies beyond the detection time."""
    start_times, slow_disk_time = {}, -1.0
    while True:
        await asyncio.sleep(1)
        if POOL_KEY not in simulation.metadata_values:
            continue
        now, record = simulation.loop.time(), simulation.record
        if any(disk.is_hung or disk.latency_seconds > 0.1 for disk in simulation.disks.values()):
            slow_disk_time = now
        real_count = count_real_copies(simulation) if record.holders else 3
        start_times = {
            process: start_times.get(process, now)
            for process in simulation.processes.values()
            if real_count < 3
            and process.is_alive
            and not process.is_paused
            and (status := process.member.get_status()).committed_version == record.version
            and status.copy_count > real_count
        }
        for process, start_time in start_times.items():
            limit_seconds = HANG_DETECTION_SECONDS if slow_disk_time >= start_time - 8 else DETECTION_SECONDS
            assert now - start_time <= limit_seconds, f"{process.name} reports more copies than {real_count=}"
