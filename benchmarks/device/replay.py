"""Time the replay of a device's acked list, batched and step by step, and check that the bits agree.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.device.replay JOB_DIRECTORY/bundle
"""

import argparse
import json
import resource
import time
from pathlib import Path

import numpy as np

from splittune.device.replay.front import replay_front

MONTH_STEP_COUNT = 290_000


def time_replay(bundle_directory: Path, step_count: int, batch_size: int) -> tuple[float, str]:
    """Return the seconds per step and the final digest."""
    steps = list(enumerate(np.random.default_rng(0).standard_normal(step_count, np.float32).tolist()))
    front = replay_front(bundle_directory)
    start_time = time.perf_counter()
    for start in range(0, step_count, batch_size):
        front.apply_steps(steps[start : start + batch_size])
        front.add_pending_updates()
    return (time.perf_counter() - start_time) / step_count, front.compute_digest()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle_directory", type=Path)
    parser.add_argument("--steps", type=int, default=4096, help="steps of the batched replay")
    parser.add_argument("--compared-steps", type=int, default=512, help="steps replayed both ways")
    arguments = parser.parse_args()
    directory, compared_count = arguments.bundle_directory, arguments.compared_steps

    sequential_seconds, sequential_digest = time_replay(directory, compared_count, batch_size=1)
    if time_replay(directory, compared_count, batch_size=compared_count)[1] != sequential_digest:
        raise SystemExit("batched and step-by-step replay gave different digests")
    batched_seconds, _ = time_replay(directory, arguments.steps, batch_size=arguments.steps)
    result = {
        "sequential_seconds_per_1000_steps": 1000 * sequential_seconds,
        "batched_seconds_per_1000_steps": 1000 * batched_seconds,
        "batched_minutes_per_month_of_steps": MONTH_STEP_COUNT * batched_seconds / 60,
        "peak_resident_megabytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6,
    }
    print(json.dumps({name: round(value, 2) for name, value in result.items()}))


if __name__ == "__main__":
    main()
