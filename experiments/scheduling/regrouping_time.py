"""Virtual time from a failure to the next epoch's first commit, in a simulated pool of 24 in 3 zones.

    python -m experiments.scheduling.regrouping_time [SEED_COUNT]

The simulation's rounds take about 0.12 s, and its messages up to 10 ms.
"""

import asyncio
import logging
import sys

from tests.simulation.harness import Simulation

FAULTS = {
    "kill": lambda simulation: simulation.kill_process("s5"),
    "kill coordinator": lambda simulation: simulation.kill_process("s0"),
    "silent machine": lambda simulation: simulation.cut_power(["s5"]),
    "silent zone": lambda simulation: simulation.cut_power(simulation.names[::3]),
}


def measure_regrouping(inject_fault, seed):
    """Return the seconds and the number of epochs."""
    simulation, results = Simulation(seed, server_count=24, zone_count=3), []

    async def run_scenario():
        await simulation.wait_for_full_pool()
        await asyncio.sleep(1 + simulation.rng.random())
        start_time, epoch = simulation.loop.time(), simulation.record.epoch
        inject_fault(simulation)
        await simulation.wait_until(lambda: simulation.record.commit_epoch > epoch)
        results.append((round(simulation.loop.time() - start_time, 2), simulation.record.epoch - epoch))

    simulation.run(run_scenario)
    return results[0]


logging.disable()
for name, inject_fault in FAULTS.items():
    seeds = range(int(sys.argv[1]) if len(sys.argv) > 1 else 5)
    print(name, sorted(measure_regrouping(inject_fault, seed) for seed in seeds), flush=True)
