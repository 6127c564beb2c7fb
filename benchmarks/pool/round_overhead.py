"""Measure the event loop's CPU time per round and member: python -m benchmarks.pool.round_overhead

Production members run on the simulation's ports, with tiles and updates of the reference model's size.
The time excludes the transport and the model, and includes the simulated network and disk.
"""

import argparse
import asyncio
import cProfile
import json
import pstats
import time
from contextlib import nullcontext
from unittest.mock import patch

from splittune.engine.interface import StepScore
from splittune.protocol.arithmetic import Arithmetic
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH
from splittune.protocol.messages import StepPayload
from splittune.replication.interface import PendingStep
from tests.simulation import harness

_TILE = bytes(1 << 20)
_UPDATE = bytes(1 << 17)


class ConstantTrainer:
    arithmetic = Arithmetic()
    tile_sizes = (1 << 18,) * 57
    fed_token_counts = range(0)

    def __init__(self, process):
        self.weights = []

    def stage_update(self, version, tile_index, update):
        pass

    def get_state_offset(self, update):
        return len(update) * 2 // 5

    async def compute_steps(self, version, payloads, emit_gradient, report):
        report.set_dropped_step_count(0)
        for tile_index in range(len(self.tile_sizes)):
            emit_gradient(tile_index, _UPDATE)
        return [StepScore(1.0, 1.0)] * len(payloads)

    async def reduce_tile(self, version, tile_index, gradients, progress):
        return _UPDATE

    async def commit_version(self, version):
        pass

    discard_staged = commit_version

    async def export_tile(self, tile_index):
        return _TILE

    async def compute_digest(self):
        return b""


async def run_round(simulation, device_keys, note_counts):
    """Give every member an equal share of new devices' steps, and return the CPU time until their acks."""
    processes = list(simulation.processes.values())
    payloads = [
        StepPayload(note_lengths=b"", labels=bytes(4 * 32), plus=b"", minus=b"", note_keys=bytes(8 * count))
        for count in note_counts
    ]
    steps = [
        PendingStep(
            device_key=key,
            sequence=1,
            chain_hash=EMPTY_CHAIN_HASH,
            ticket_version=simulation.committed_version,
            payload=payloads[key % len(payloads)],
            payload_hash=bytes(16),
            outcome=simulation.loop.create_future(),
            site=f"site{key % 40}",
        )
        for key in device_keys
    ]
    start_seconds = time.process_time()
    for index, process in enumerate(processes):
        process.queue.return_steps(steps[index :: len(processes)])
    for step in steps:
        await step.outcome
    await asyncio.sleep(0.3)
    return time.process_time() - start_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=24)
    parser.add_argument("--round-steps", type=int, default=7000)
    parser.add_argument("--sessions", type=int, default=60_000)
    parser.add_argument("--note-counts", type=int, nargs="+", default=[2, 3], help="of the steps, in turn")
    parser.add_argument("--profile", action="store_true")
    arguments = parser.parse_args()
    simulation = harness.Simulation(
        0, server_count=arguments.members, device_count=0, snapshot_interval_versions=32
    )
    profile = cProfile.Profile()

    async def measure_rounds():
        simulation.stop_clients()
        await simulation.wait_for_full_pool()
        await run_round(simulation, range(1, arguments.sessions), arguments.note_counts)
        first_keys = range(
            arguments.sessions, arguments.sessions + 4 * arguments.round_steps, arguments.round_steps
        )
        with profile if arguments.profile else nullcontext():
            times = [
                await run_round(simulation, range(key, key + arguments.round_steps), arguments.note_counts)
                for key in first_keys
            ]
        print(json.dumps({"milliseconds": [round(1e3 * value / arguments.members, 1) for value in times]}))

    with patch.object(harness, "SimulatedTrainer", ConstantTrainer):
        simulation.run(measure_rounds)
    if arguments.profile:
        pstats.Stats(profile).sort_stats("cumulative").print_stats("splittune", 45)


if __name__ == "__main__":
    main()
