"""How much HTTPS traffic slows the compute threads, in the server's process and in a separate one.

    python -m benchmarks.server_overhead --job-directory JOB --url URL --idle-url URL

Start two `--single-server` pools of a disposable job on one machine, and run this on another. The first is
kept saturated. Extra uploads that fail validation go alternately nowhere, to the first, and to the second,
which shares the cores but not the GIL: the difference is the gain from a separate HTTPS process.
"""

import argparse
from pathlib import Path

from benchmarks.server_load import Device, DeviceGroup, Target
from splittune.job.settings import JobDirectory

CONNECTION_COUNT = 700


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--url", required=True)
    parser.add_argument("--idle-url", required=True)
    parser.add_argument("--rate", type=float, default=300, help="extra uploads per second")
    arguments = parser.parse_args()
    target = Target(JobDirectory(arguments.job_directory), [arguments.url])
    for _ in range(2):
        target.measure_capacity(3)
    fleet = target.build_saturating_group()
    for name, url in [
        ("none", None),
        ("same process", arguments.url),
        ("other process", arguments.idle_url),
    ] * 4:
        extra = DeviceGroup(
            CONNECTION_COUNT if url else 0,
            Device.upload_rejected_steps,
            (url, CONNECTION_COUNT / arguments.rate),
        )
        goodput, _, statuses = target.run_load([fleet, extra], 6)
        figures = statuses[-1].servers[0].figures
        print(
            f"{name:13} {goodput:4.0f} steps/s, compute {figures.compute_tokens_per_second:6.0f} "
            f"tokens/s, longest loop delay {figures.max_event_loop_lag_seconds:.3f} s",
            flush=True,
        )


if __name__ == "__main__":
    main()
