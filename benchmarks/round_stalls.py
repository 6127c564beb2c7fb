"""One member's pool-wide work in each round, on a real disk: python -m benchmarks.round_stalls

Every member plans, logs and applies the steps of all members, so this work grows with the pool's rate and
with its sessions. Prints the median, the 99th percentile and the maximum of each phase, in milliseconds.
"""

import argparse
import asyncio
import contextlib
import json
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.cluster.history import StepHistory
from splittune.replication.cluster.history_store import CHUNK_RECORD_COUNT, split_range
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog
from splittune.replication.interface import MemberSettings
from splittune.replication.rounds import plan as planning
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.replication.state.step_observations import OBSERVATION_DTYPE, Observations

SETTINGS = MemberSettings(
    job_id="job", token_budget=2**60, min_round_count=1, max_staleness_versions=100, min_round_seconds=0.1
)
# One of 24 members holds an eighth of the reference model's tiles.
TILE_UPDATES, TILE_STATES = bytes(1 << 20), bytes(15 << 20)
SITES = [f"site-{index}" for index in range(40)]


def build_proposals(ledger, device_keys, member_count):
    sessions = ledger.get_sessions(device_keys)
    steps = np.zeros(len(device_keys), planning._IDENTITY_DTYPE)
    steps["device_key"], steps["token_count"], steps["ticket_version"] = device_keys, 32, ledger.version
    steps["sequence"], steps["chain_hash"] = sessions["record"]["sequence"] + 1, sessions["chain_hash"]
    return np.array_split(steps, member_count)


def build_observations(step_count):
    rows = np.zeros(step_count, OBSERVATION_DTYPE)
    rows["site_index"] = np.arange(step_count) % len(SITES)
    observations = Observations(unix_time=0.0, sites=SITES, rows=rows.tobytes(), outlying_device_ids=[])
    return msgspec.msgpack.encode(observations)


async def measure_rounds(arguments, disk):
    durations, rng = defaultdict(list), np.random.default_rng(0)
    ledger, log = Ledger(SETTINGS.job_id, SETTINGS.token_budget), RoundLog(disk)
    history = StepHistory(HistoryFiles(disk), ledger, None, None)
    device_keys = rng.integers(1, 2**63, arguments.sessions, np.uint64)

    @contextlib.contextmanager
    def time_phase(name):
        start_time = time.perf_counter()
        yield
        durations[name].append(1e3 * (time.perf_counter() - start_time))

    async def delete_entries(snapshot_version):
        for entry in await log.list_entries():
            if entry.version < snapshot_version:
                await log.delete_entry(entry)

    async def scrub_history():
        while True:
            await asyncio.sleep(1)
            for chunk in split_range((1, history.store.coverage.checked_count), CHUNK_RECORD_COUNT):
                await asyncio.sleep(0.25)
                await history.store.read_records(chunk)
                await history.store.save_coverage_if_outdated()

    async with asyncio.TaskGroup() as tasks:
        scrubbing = tasks.create_task(scrub_history())
        for version in range(1, arguments.rounds + 1):
            round_keys = rng.choice(device_keys, arguments.round_steps, replace=False)
            proposals = build_proposals(ledger, round_keys, arguments.members)
            scores = [bytes(len(steps) * planning._SCORE_DTYPE.itemsize) for steps in proposals]
            observations = [build_observations(len(steps)) for steps in proposals]
            with time_phase("digest"):
                ledger.compute_digest()
            with time_phase("plan"):
                plan = planning.plan_round([steps.tobytes() for steps in proposals], ledger, SETTINGS)
            with time_phase("write history"):
                await history.flush_records()
            if has_snapshot := version % SETTINGS.snapshot_interval_versions == 0:
                with time_phase("export ledger"):
                    blobs = {"ledger": ledger.export_state(), "tiles": TILE_STATES}
                with time_phase("write snapshot"):
                    await log.write_entry(LogEntry(EntryKind.SNAPSHOT, 1, version), blobs)
            with time_phase("build update"):
                sessions = planning.build_sessions(plan, scores, ledger)
                update = msgspec.msgpack.encode(LedgerUpdate(sessions, [], [], observations))
            with time_phase("write round"):
                blobs = {"ledger": update, "tiles": TILE_UPDATES}
                await log.write_entry(LogEntry(EntryKind.ROUND, 1, version), blobs)
            with time_phase("apply"):
                ledger.apply_update(update)
            own_steps = proposals[0][["device_key", "sequence", "chain_hash"]].tolist()
            with time_phase("build acks"):
                for step in own_steps:
                    ledger.check_sequence(*step)
            if has_snapshot:
                tasks.create_task(delete_entries(version))
        scrubbing.cancel()
    return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=24)
    parser.add_argument("--round-steps", type=int, default=6000)
    parser.add_argument("--sessions", type=int, default=130_000)
    parser.add_argument("--rounds", type=int, default=2000)
    parser.add_argument("--directory", type=Path, help="for the member's data; must be on a disk")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        contextlib.closing(DirectoryDisk(Path(directory))) as disk,
    ):
        durations = uvloop.run(measure_rounds(arguments, disk))
    for name, values in durations.items():
        print(json.dumps({name: np.quantile(values, [0.5, 0.99, 1]).round(1).tolist()}))


if __name__ == "__main__":
    main()
