"""The cost of replaying the round log."""

import asyncio
from collections import Counter

from splittune.replication.formats.round_log import RoundLog
from tests.simulation.harness import Simulation
from tests.simulation.test_scenarios import restart_pool, run_after_warm_up


def test_replay_does_not_open_an_entry_for_each_concurrent_part(monkeypatch):
    simulation, open_counts, open_entry = Simulation(0, server_count=1), Counter(), RoundLog.open_entry

    async def count_and_open(log, entry):
        open_counts[entry, bool(simulation.processes["s0"].member.lineage_id)] += 1
        await asyncio.sleep(0.01)
        return await open_entry(log, entry)

    @run_after_warm_up(simulation)
    async def restart_server():
        version = simulation.record.version
        monkeypatch.setattr(RoundLog, "open_entry", count_and_open)
        restart_pool(simulation)
        await simulation.wait_until(lambda: simulation.record.version > version + 2)

    startup_counts = [count for (_, has_started), count in open_counts.items() if not has_started]
    replay_counts = [count for (_, has_started), count in open_counts.items() if has_started]
    # Two checks read the last manifest, and `roll_record_forward` opens the next round up to twice.
    assert sum(startup_counts) <= 4
    assert len(replay_counts) > 1 and max(replay_counts) <= 2  # For its manifest and for its parts.
    *other_counts, max_count = sorted(
        open_counts[entry, False] + open_counts[entry, True] for entry in {entry for entry, _ in open_counts}
    )
    assert max(other_counts) <= 3 and max_count <= 4  # Only the last round is read by both checks.
