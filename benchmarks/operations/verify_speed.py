"""Time `splittune verify` on the generated evidence of a large run.

python -m benchmarks.operations.verify_speed
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND
from tests.support.jobs import copy_tiny_job
from tests.support.synthetic_runs import generate_run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=8000)
    parser.add_argument("--steps-per-device", type=int, default=250)
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="splittune-") as name:
        job = copy_tiny_job(Path(name) / "job")
        generate_run(job, device_count=arguments.devices, round_count=arguments.steps_per_device).write_files(
            Path(name)
        )
        for _ in range(3):
            start_time = time.monotonic()
            subprocess.run([*SPLITTUNE_COMMAND, "verify", name, "--replay-seconds=1"], check=True)
            print(f"{time.monotonic() - start_time:.1f} s, including 1 s of front replay", flush=True)


if __name__ == "__main__":
    main()
