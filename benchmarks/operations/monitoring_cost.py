"""Measures the CPU time and size of the monitoring statistics in a large pool.

python -m benchmarks.operations.monitoring_cost
"""

import random
import time
from collections.abc import Callable
from types import SimpleNamespace

import msgspec
import numpy as np

from splittune.job.pool_settings import PoolSettings
from splittune.replication.state.ledger import Ledger
from splittune.replication.state.step_observations import encode_observations
from splittune.server.statistics.counters import ServerStatistics, merge_windows
from tests.support.rounds import ScoredStep, build_member_input, build_update

MEMBER_COUNT, ROUND_STEP_COUNT, DEVICE_COUNT, SITE_COUNT = 24, 10_000, 60_000, 200
SERVER_STEPS_PER_SECOND = 460


def measure_milliseconds(function: Callable[[], object]) -> float:
    start_time = time.thread_time()
    function()
    return 1000 * (time.thread_time() - start_time)


def measure_ledger(faulty_fraction: float) -> None:
    ledger, rng, timings = Ledger("job", 10**12), random.Random(0), []
    for _ in range(60):
        steps = [
            ScoredStep(
                f"device-{index}",
                f"site-{index % SITE_COUNT}",
                12.0 if index < faulty_fraction * DEVICE_COUNT else rng.uniform(1, 4),
                linearized_scalar=1.0,
            )
            for index in rng.sample(range(DEVICE_COUNT), ROUND_STEP_COUNT)
        ]
        own_input = build_member_input(steps[: ROUND_STEP_COUNT // MEMBER_COUNT], 0.0)
        update = build_update(ledger, steps, MEMBER_COUNT)
        encoded_update = msgspec.msgpack.encode(update)
        timings.append(
            (
                measure_milliseconds(lambda: encode_observations(*own_input)),  # noqa: B023
                measure_milliseconds(lambda: ledger.apply_update(encoded_update)),  # noqa: B023
                measure_milliseconds(ledger.update_statistics),
            )
        )
    encoding, applying, adding = np.median(timings, axis=0)
    print(
        f"{faulty_fraction:.0%} faulty devices: {encoding:.2f} ms to encode, "
        f"{applying:.2f} ms to apply a round before its acks and {adding:.2f} ms to add it afterwards, "
        f"{sum(map(len, update.observations)) / 1e3:.0f} kB of log a round, "
        f"{len(ledger.statistics.export_state()) / 1e3:.0f} kB of state"
    )


def measure_server() -> None:
    clock, rng = SimpleNamespace(now=0.0), random.Random(0)
    statistics = ServerStatistics(PoolSettings(), lambda: clock.now)
    for version in range(8):
        statistics.record_version(version, version * ROUND_STEP_COUNT)
    acks = [
        (
            f"site-{rng.randrange(SITE_COUNT)}",
            SimpleNamespace(staleness=4 - rng.randrange(4), scored_version=4),
            rng.uniform(0.6, 1.5),
            rng.uniform(0.2, 1),
        )
        for _ in range(59 * SERVER_STEPS_PER_SECOND)
    ]

    def record_acks() -> None:
        for ack in acks:
            clock.now += 1 / SERVER_STEPS_PER_SECOND
            statistics.record_ack(*ack)

    print(f"{1000 * measure_milliseconds(record_acks) / len(acks):.2f} µs to record an ack")
    report_milliseconds = measure_milliseconds(statistics.get_window)
    window, _ = statistics.get_window()
    print(f"{report_milliseconds:.1f} ms and {len(msgspec.msgpack.encode(window)) / 1e3:.0f} kB for a report")
    merging = measure_milliseconds(lambda: merge_windows([window] * MEMBER_COUNT).steps.build_distributions())
    print(f"{merging:.0f} ms to merge {MEMBER_COUNT} reports into distributions by site")


if __name__ == "__main__":
    for fraction in (0.0, 0.01, 0.5):
        measure_ledger(fraction)
    measure_server()
