"""Simulates 24 servers in each scenario, with each admission mechanism changed in turn (journal/0155).

Run from the repository root:

    python -m experiments.scheduling.scheduling_policies [SCENARIO_PATTERN [VARIANT_PATTERN [SEED...]]]
"""

import itertools
import os
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np

from splittune.server.admission import controller, load, pacing, routing, scheduler
from tests.support.scheduling import Conditions, SchedulingSimulation

SPEEDS = np.linspace(353, 564, 24).tolist()  # The sum is 11,000 steps/s.
INTERVAL_SECONDS = 2.6
# These follow the traces of 24 real servers (journal/0206).
MEASURED_SPEEDS = np.linspace(540, 800, 24).tolist()
MEASURED_POOL = Conditions(
    round_trip_seconds=0.005,
    device_seconds=(0.02, 0.15),
    stall_seconds=0.07,
    commit_seconds=0.34,
    speed_jitter=0.06,
)
LOSSY_LINKS = replace(MEASURED_POOL, round_trip_seconds=0.04, device_seconds=(0.1, 0.4))
EIGHT_SERVERS = replace(LOSSY_LINKS, stall_seconds=0.11, commit_seconds=0.22)
# These follow the runs of journal/0244. A request's CPU time is taken from the compute threads.
PLANNED_SPEEDS = np.linspace(650, 890, 8).tolist()
PLANNED_ROUNDS = replace(
    LOSSY_LINKS, stall_seconds=0.08, commit_seconds=0.36, begin_cost_tokens=1.6, handshake_cost_tokens=6
)
PLANNED_CAPACITY = 5_000
# These approximate the runs of journal/0470.
RELEASE_POOL = replace(
    PLANNED_ROUNDS,
    round_trip_seconds=0.005,
    device_seconds=(0.02, 0.15),
    commit_seconds=0.55,
    max_open_round_count=3,
)
RELEASE_SPEEDS = {
    "linear": np.linspace(480, 1_240, 24).tolist(),
    "skewed": [600, 640, 680, 740, 800, 860, 1_000, 1_560] * 3,
    "equal": [860] * 24,
}
VARIANTS = {
    "default": nullcontext,
    "no routing": partial(patch.object, routing.UploadRouter, "select_peer", lambda *_, **__: None),
    "two open rounds": partial(patch.object, load, "MAX_OPEN_ROUND_COUNT", 2),
    "no correction": partial(patch.object, controller, "_CORRECTION_ROUNDS", 1e9),
    "no overflow": partial(patch.object, routing, "_QUEUE_MARGIN_ROUNDS", 1e9),
    "no minimum wait": partial(patch.object, controller, "_MIN_WAIT_ROUNDS", 0),
    "one step a turn": partial(patch.object, controller, "_MIN_RESERVED_FRACTION", 0.8),
    "no fixed cost": partial(patch.object, load, "_FIXED_COST_TOKENS", 0),
    "no short rounds": partial(patch.object, scheduler, "_SHORT_ROUND_FRACTIONS", ()),
    "no pacing": partial(patch.object, pacing, "_PACED_ACK_ROUNDS", 0),
    "first in, first out": partial(patch.object, scheduler, "_MAX_POSTPONEMENT_ROUNDS", 0),
    **{f"speed rounds {x}": partial(patch.object, load, "_SPEED_ROUND_COUNT", x) for x in (5, 7)},
    "capacity rounds 7": partial(patch.object, load, "_CAPACITY_ROUND_COUNT", 7),
    **{f"compute {x}": partial(patch.object, load, "_COMPUTE_FRACTION", x) for x in (0.6, 0.8)},
    **{f"margin {x}": partial(patch.object, routing, "_MARGIN_STEP_COUNT", x) for x in (0, 48)},
}


def start_pool(rate, speeds=SPEEDS, warm_up_seconds=10, conditions=None, **options):
    simulation = SchedulingSimulation(speeds, conditions)
    simulation.add_devices(rate * INTERVAL_SECONDS, **options)
    simulation.run_for(warm_up_seconds)
    return simulation


def run_steady(rate, duration_seconds=60, **options):
    return start_pool(rate, **options).run_for(duration_seconds)


def run_network_bound(rate):
    """Speeds and durations are close to those of eight real servers, one of which had unshared cores."""
    conditions = Conditions(
        stall_seconds=0.11,
        commit_seconds=0.32,
        device_seconds=(0.05, 0.25),
        pause_interval_seconds=8,
        speed_jitter=0.04,
    )
    return run_steady(rate, 120, speeds=[690, 690, 690, 620, 760, 650, 720, 1480], conditions=conditions)


def run_second_shift():
    simulation = start_pool(3_000)
    simulation.add_devices(4_000, start_seconds=10)
    simulation.add_devices(4_000, start_seconds=10, is_in_phase=True)
    return simulation.run_for(20)


def run_burst():
    simulation = start_pool(28, warm_up_seconds=30)
    simulation.add_devices(8_000, is_in_phase=True)
    return simulation.run_for(10)


def run_failure(server_count):
    simulation = start_pool(3_000)
    simulation.remove_servers(list(simulation.servers)[-server_count:])
    return simulation.run_for(10)


def start_fleet(device_count, rate, conditions, speeds=MEASURED_SPEEDS):
    simulation = SchedulingSimulation(speeds, conditions)
    simulation.add_fleet(device_count, rate)
    simulation.run_for(15)
    return simulation


def run_peak(rate, pause_seconds=0.0):
    simulation = start_fleet(round(2.55 * rate), rate, MEASURED_POOL)
    simulation.pause_pool(pause_seconds)
    return simulation.run_for(20)


def run_slowdown(speed_factor):
    simulation = start_fleet(28_000, 11_000, MEASURED_POOL)
    simulation.servers["12"].steps_per_second *= speed_factor
    return simulation.run_for(20)


def run_measured_failure(server_count, regroup_seconds):
    simulation = start_fleet(8_000, 3_000, replace(LOSSY_LINKS, regroup_seconds=regroup_seconds))
    simulation.remove_servers(list(simulation.servers)[:server_count])
    return simulation.run_for(10)


def run_measured_shift(in_phase_count):
    simulation = SchedulingSimulation(MEASURED_SPEEDS, LOSSY_LINKS)
    for _ in range(2):
        simulation.add_fleet(8_000 - in_phase_count, 3_000 * (1 - in_phase_count / 8_000), start_seconds=10)
        simulation.add_devices(in_phase_count, start_seconds=10, is_in_phase=True, has_fixed_schedule=True)
        simulation.run_for(10)
    return simulation.run_for(10)


def start_planned_pool(load_factor, server_count=8):
    rate = load_factor * PLANNED_CAPACITY * server_count / 8
    return start_fleet(round(3 * rate), rate, PLANNED_ROUNDS, PLANNED_SPEEDS * (server_count // 8))


def run_planned_load(load_factor, pause_seconds=0.0, speed_factor=1.0):
    simulation = start_planned_pool(load_factor)
    simulation.pause_pool(pause_seconds)
    simulation.servers["1"].steps_per_second *= speed_factor
    return simulation.run_for(60)


def run_planned_failure():
    simulation = start_planned_pool(0.92, 24)
    simulation.remove_servers(["4"])
    return simulation.run_for(60)


def run_planned_shift():
    simulation = start_planned_pool(3_000 / (3 * PLANNED_CAPACITY), 24)
    simulation.add_fleet(4_000, 1_500, start_seconds=10)
    simulation.add_devices(4_000, start_seconds=10, is_in_phase=True, has_fixed_schedule=True)
    simulation.run_for(10)
    return simulation.run_for(20)


def run_sudden_start(speeds, rate=15_300, **options):
    simulation = SchedulingSimulation(speeds, RELEASE_POOL)
    simulation.warm_up_servers()
    simulation.add_fleet(round(2.5 * rate), rate, **options)
    return simulation.run_for(15)


def run_slow_commits(rate):
    return start_fleet(3 * rate, rate, replace(RELEASE_POOL, commit_seconds=0.9), PLANNED_SPEEDS).run_for(20)


def run_release_shift():
    conditions = replace(RELEASE_POOL, round_trip_seconds=0.04, device_seconds=(0.1, 0.9), commit_seconds=0.6)
    simulation = SchedulingSimulation(RELEASE_SPEEDS["skewed"], conditions)
    simulation.warm_up_servers()
    for _ in range(2):
        simulation.add_fleet(4_000, 1_500, start_seconds=10)
        simulation.add_devices(4_000, start_seconds=10, is_in_phase=True, has_fixed_schedule=True)
        simulation.run_for(10)
    return simulation.run_for(20)


def run_release_failure():
    simulation = start_fleet(12_000, 4_000, RELEASE_POOL, PLANNED_SPEEDS)
    simulation.remove_servers(["4"])
    return simulation.run_for(20)


SCENARIOS = {
    **{f"release start {name}": partial(run_sudden_start, speeds) for name, speeds in RELEASE_SPEEDS.items()},
    "release three URLs": partial(run_sudden_start, RELEASE_SPEEDS["skewed"], 3_000, urls=["0", "1", "2"]),
    **{f"release commits {rate}": partial(run_slow_commits, rate) for rate in (4_500, 6_500)},
    "release overload": lambda: start_fleet(22_500, 7_500, RELEASE_POOL, PLANNED_SPEEDS).run_for(20),
    "release shift": run_release_shift,
    "release failure": run_release_failure,
    **{f"planned load {x}": partial(run_planned_load, x) for x in (0.94, 0.98, 1.02, 1.1, 1.5)},
    **{f"planned pause {x}": partial(run_planned_load, 0.93, x) for x in (0.5, 1.5)},
    "planned slowdown": partial(run_planned_load, 0.93, speed_factor=0.67),
    "planned failure": run_planned_failure,
    "planned shift": run_planned_shift,
    **{f"measured {rate}": partial(run_peak, rate) for rate in (10_000, 11_000, 12_000)},
    **{f"measured pause {x}": partial(run_peak, 11_000, x) for x in (0.5, 1, 2)},
    **{f"measured slowdown {x}": partial(run_slowdown, x) for x in (0.5, 0.7)},
    "measured lossy 3000": lambda: start_fleet(8_000, 3_000, LOSSY_LINKS).run_for(20),
    "measured eight 1400": lambda: start_fleet(3_700, 1_400, EIGHT_SERVERS, MEASURED_SPEEDS[::3]).run_for(20),
    "measured kill": partial(run_measured_failure, 1, 0.5),
    "measured silent zone": partial(run_measured_failure, 8, 1.4),
    **{f"measured shift {x}": partial(run_measured_shift, x) for x in (0, 4_000)},
    **{f"steady {rate}": partial(run_steady, rate) for rate in (28, 3_000, 9_400, 9_900)},
    "released devices 9400": partial(run_steady, 9_400, uses_next_grant=False),
    "slow exchange 8800": partial(
        run_steady, 8_800, conditions=Conditions(stall_seconds=0.07, commit_seconds=0.28)
    ),
    **{f"network-bound {rate}": partial(run_network_bound, rate) for rate in (4_600, 9_000)},
    "cold 8000": partial(run_steady, 8_000, 10, warm_up_seconds=0),
    "one entry URL 3000": partial(run_steady, 3_000, 30, warm_up_seconds=0, start_seconds=20, urls=["0"]),
    "eight servers 3000": partial(run_steady, 3_000, speeds=np.linspace(353, 564, 8).tolist()),
    "in phase 3000": partial(run_steady, 3_000, 30, is_in_phase=True),
    "released in phase 3000": partial(run_steady, 3_000, 30, is_in_phase=True, uses_next_grant=False),
    "burst after light load": run_burst,
    "second shift": run_second_shift,
    "one server fails": partial(run_failure, 1),
    "eight servers fail": partial(run_failure, 8),
    **{f"overload {rate}": partial(run_steady, rate, 30) for rate in (12_000, 22_000)},
}


def run_case(case):
    scenario, variant, seed = case
    seeded_simulation = partial(SchedulingSimulation, seed=seed)
    with VARIANTS[variant](), patch.dict(globals(), SchedulingSimulation=seeded_simulation):
        result = SCENARIOS[scenario]()
    count = len(result.latencies)
    return (
        f"{scenario:22} {variant:15} seed {seed}  acked/s {result.steps_per_second:5.0f}  "
        f"on time {result.on_time_fraction:7.2%}  p50 {np.median(result.latencies):4.2f} s  "
        f"p99 {np.quantile(result.latencies, 0.99):5.2f} s  "
        f"upload p99 {np.quantile(result.upload_latencies, 0.99):4.2f} s  "
        f"period {result.duration_seconds / len(result.round_step_counts):.2f} s  "
        f"refusals {result.refusal_counts.total() / count:7.2%}  "
        f"begins {result.begin_count / count:7.2%}  refused uploads {result.refused_upload_count}  "
        f"redirects {result.redirect_count / count:.2%}"
    )


if __name__ == "__main__":
    scenario_pattern, variant_pattern, *_ = *sys.argv[1:], *("", "default")[len(sys.argv) - 1 :]
    cases = itertools.product(
        filter(partial(re.search, scenario_pattern), SCENARIOS),
        filter(partial(re.search, variant_pattern), VARIANTS),
        [int(seed) for seed in sys.argv[3:]] or [0],
    )
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for line in executor.map(run_case, cases):
            print(line, flush=True)
