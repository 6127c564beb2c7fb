"""Routing and overload on modelled servers with streaming rounds (journal/1680, 1681).

    python -m experiments.scheduling.streaming_loads [SCENARIO_PATTERN [SEED...]]

The speeds of the 24 servers differ by a factor of 2. Each cell is the range over the seeds.
"""

import itertools
import os
import random
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from splittune.protocol.messages import RefusalCause
from tests.support.streaming import DUTY_CYCLE, STREAMING_CONDITIONS, StreamingSimulation

SPEEDS = np.linspace(440, 880, 24).tolist()
INTERVAL_SECONDS = 3.5
ON_TIME_UPLOAD_SECONDS = 1.7  # The link takes the rest of the 2 s.


class Pool(StreamingSimulation):
    def __init__(self, seed, speeds=SPEEDS):
        super().__init__(speeds, STREAMING_CONDITIONS, seed=seed)
        self.capacity = DUTY_CYCLE * sum(speeds)
        self.warm_up_servers()

    def add_load(self, load_factor):
        rate = load_factor * self.capacity
        for device in self.add_fleet(round(INTERVAL_SECONDS * rate), rate):
            device.connected_url = device.url

    def steal_cores(self, seed):
        """Each host takes 15 to 45% of its server's speed for 2 to 10 s, about every 100 s."""
        rng = random.Random(seed)
        for server in self.servers.values():
            set_speed, time = partial(setattr, server, "steps_per_second"), 0.0
            while (time := time + rng.expovariate(1 / 100)) < 100:
                self._schedule_call(time, set_speed, server.steps_per_second * rng.uniform(0.55, 0.85))
                self._schedule_call(time := time + rng.uniform(2, 10), set_speed, server.steps_per_second)


def run_steady(load_factor, warm_up_seconds, duration_seconds, seed):
    pool = Pool(seed)
    pool.steal_cores(seed)
    pool.add_load(load_factor)
    pool.run_for(warm_up_seconds)
    return pool, pool.run_for(duration_seconds)


def run_slowdown(seed):
    pool = Pool(seed)
    pool.add_load(2 / 3)
    pool.run_for(10)
    pool.servers["23"].steps_per_second /= 3
    return pool, pool.run_for(10)


def run_overload(initial_factor, load_factor, seed):
    pool = Pool(seed, SPEEDS[1::3])
    if initial_factor:
        pool.add_load(initial_factor)
    pool.run_for(10)
    pool.add_load(load_factor - initial_factor)
    return pool, pool.run_for(60)


SCENARIOS = {
    "first 10 s at 0.92": partial(run_steady, 0.92, 0, 10),
    **{f"steady {factor}": partial(run_steady, factor, 10, 25) for factor in (0.92, 0.95)},
    "slowdown": run_slowdown,
    **{f"overload {factor}": partial(run_overload, 2 / 3, factor) for factor in (1.1, 3)},
    "overload 3 from idle": partial(run_overload, 0, 3),
}
COLUMNS = "rate", "on time", "uploads on time", "moves", "begins", "refused begins", "refused uploads"


def run_case(case):
    pool, result = SCENARIOS[case[0]](case[1])
    counts = (
        result.handshake_counts.total(),
        result.begin_count,
        result.refusal_counts[RefusalCause.OVERLOADED],
        result.refused_upload_count,
    )
    return 100 * np.array(
        [
            result.steps_per_second / pool.capacity,
            result.on_time_fraction,
            np.mean(np.array(result.upload_latencies) < ON_TIME_UPLOAD_SECONDS),
            *(count / len(result.latencies) for count in counts),
        ]
    )


if __name__ == "__main__":
    names = [name for name in SCENARIOS if re.search([*sys.argv, ""][1], name)]
    seeds = [int(seed) for seed in sys.argv[2:]] or [0]
    with ProcessPoolExecutor(min(12, len(os.sched_getaffinity(0)))) as executor:
        results = executor.map(run_case, itertools.product(names, seeds))
        for name in names:
            rows = np.array([next(results) for _ in seeds])
            cells = (f"{c} {x.min():.1f} to {x.max():.1f}%" for c, x in zip(COLUMNS, rows.T, strict=True))
            print(f"{name}: {'; '.join(cells)}", flush=True)
