"""Devices' latency around a failure, in the scheduling model, for several sizes of the rounds after an abort.

    python -m experiments.scheduling.failover_latency

Each cell is the share of steps within 2 s and the p99, over 10 s, as the mean of the seeds (journal/0372).
"""

import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest import mock

import numpy as np

from splittune.job.server_cost import MAX_OPEN_ROUND_COUNT
from splittune.server.admission import scheduler
from tests.support.scheduling import Conditions, SchedulingSimulation

# Servers, failed servers, steps a second, seconds for the snapshot, and whether the failed ones are silent.
SCENARIOS = {
    "power loss": (24, 1, 5_500, 0.2, True),
    "power loss at 8,000": (24, 1, 8_000, 0.2, True),
    "partition": (8, 3, 1_700, 0.55, False),
}
SHORT_ROUNDS = [(0.35,) * 3, (0.35,), (0.5,) * 3, (0.6,) * 3, (0.35, 0.55, 0.75), (0.2, 0.3, 0.45, 0.75), ()]
SEED_COUNT = 6
PEER_TIMEOUT_SECONDS = 0.8
DEVICE_TIMEOUT_SECONDS = 1.05


class FailoverSimulation(SchedulingSimulation):
    """Unlike a killed process, a failed server keeps its devices until one of the two timeouts."""

    def fail_servers(self, urls, snapshot_seconds, is_silent):
        self._is_silent, self._refusal_time = is_silent, self.now + PEER_TIMEOUT_SECONDS
        self.remove_servers(urls)
        self._commit_time = self.now + self._conditions.regroup_seconds + snapshot_seconds

    def _fail_over(self, device, handle_request):
        delay_seconds = DEVICE_TIMEOUT_SECONDS if self._is_silent else max(0, self._refusal_time - self.now)
        self._schedule_call(delay_seconds, super()._fail_over, device, handle_request)


def measure_failover(scenario, short_rounds, seed):
    server_count, failed_count, steps_per_second, snapshot_seconds, is_silent = scenario
    conditions = Conditions(
        device_seconds=(0.05, 0.25),
        stall_seconds=0.1,
        commit_seconds=0.25,
        pause_interval_seconds=math.inf,
        regroup_seconds=0.85,
        max_open_round_count=MAX_OPEN_ROUND_COUNT,
    )
    simulation = FailoverSimulation([750.0] * server_count, conditions, seed=seed)
    simulation.add_fleet(round(2.9 * steps_per_second), steps_per_second)
    simulation.run_for(6 + 0.07 * seed)
    simulation.fail_servers(list(simulation.servers)[:failed_count], snapshot_seconds, is_silent)
    with mock.patch.object(scheduler, "_SHORT_ROUND_FRACTIONS", short_rounds):
        result = simulation.run_for(10)
    return result.on_time_fraction, np.quantile(result.latencies, 0.99)


if __name__ == "__main__":
    with ProcessPoolExecutor(SEED_COUNT) as executor:
        for short_rounds in SHORT_ROUNDS:
            cells = []
            for name, scenario in SCENARIOS.items():
                results = executor.map(partial(measure_failover, scenario, short_rounds), range(SEED_COUNT))
                on_time_fraction, p99_seconds = np.mean(list(results), axis=0)
                cells.append(f"{name}: {on_time_fraction:.1%}, {p99_seconds:.2f} s")
            print(short_rounds, "; ".join(cells), flush=True)
