"""What each of the rounds' optional mechanisms gains, in a simulated pool of 8 (journal/0374).

python -m experiments.scheduling.round_ablations
"""

import asyncio
import logging
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from unittest import mock

from splittune.job.training_settings import UNLIMITED_TOKEN_BUDGET
from splittune.replication.rounds import attempt, coordinator, stragglers
from tests.simulation.harness import Simulation

ABLATIONS = {
    "none": nullcontext(),
    "demotion": mock.patch.object(stragglers.DemotionPolicy, "add_round", lambda *_: None),
    "NO_STEPS": mock.patch.dict(stragglers._DEMOTION_SCORES, {stragglers.Demotion.NO_TILES: 1e9}),
    "arrival times": mock.patch.object(attempt, "find_late_ranks", lambda *_: ()),
    "leaving out": mock.patch.object(coordinator, "COPY_COUNT", 8),
    "deadline": mock.patch.object(coordinator, "_COMPUTE_ROUNDS", 1e3),
}
SLOWDOWNS = [
    ("s0", "send_delay_seconds", 0.4),
    ("s5", "send_delay_seconds", 0.2),
    ("s5", "send_delay_seconds", 0.4),
    ("s5", "step_seconds", 0.3),
]


def create_pool(seed):
    simulation = Simulation(
        seed, server_count=8, device_count=40, max_staleness_versions=50, token_budget=UNLIMITED_TOKEN_BUDGET
    )
    simulation.step_seconds = 0.02
    return simulation


def count_steps(name, attribute, seconds):
    """Return the steps that commit in the 15 virtual seconds after one member slows down."""
    simulation, counts = create_pool(1), []

    async def run_scenario():
        await simulation.wait_for_full_pool()
        counts.append(simulation.record.step_count)
        setattr(simulation.processes[name], attribute, seconds)
        await asyncio.sleep(15)

    simulation.run(run_scenario)
    return simulation.record.step_count - counts[0]


def measure_ablation(name):
    with ABLATIONS[name]:
        return name, [count_steps(*slowdown) for slowdown in SLOWDOWNS]


def count_kept_steps(name, seed):
    """Classify the steps in the survivors' open rounds, shortly before they notice a power loss."""
    simulation, counts = create_pool(seed), Counter()

    async def run_scenario():
        await simulation.wait_for_full_pool()
        await asyncio.sleep(1 + simulation.rng.random())
        step_count = simulation.record.step_count
        simulation.cut_power([name])
        await asyncio.sleep(0.63)
        counts["committed meanwhile"] = simulation.record.step_count - step_count
        for process in simulation._get_live_processes():
            for index, open_attempt in enumerate(process.attempts):
                if (computation := open_attempt.computation) and computation.has_succeeded:
                    counts["computed again" if index else "kept"] += len(computation.steps)
                else:
                    counts["not computed"] += len(open_attempt.verdicts)

    simulation.run(run_scenario)
    return counts


if __name__ == "__main__":
    with ProcessPoolExecutor(3, initializer=logging.disable) as executor:
        print("without", SLOWDOWNS, *executor.map(measure_ablation, ABLATIONS), sep="\n")
        for failed_name in ("s0", "s5"):
            print(failed_name, sum(executor.map(count_kept_steps, [failed_name] * 20, range(20)), Counter()))
