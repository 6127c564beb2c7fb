"""Measure the CPU time per step and the private memory of forked device processes.

Targets for the reference model: 12 ms and 60 MB. Start a pool on other cores, then:

    OPENBLAS_NUM_THREADS=1 taskset -c 0 python -m benchmarks.device.step_cost \\
        --job-directory JOB_DIRECTORY --url URL --notes FILE

The defaults put 60 devices on the core at the peak step interval, so each step starts with cold caches.
"""

import argparse
import gc
import json
import multiprocessing
import random
import statistics
import tempfile
import time
import uuid
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from pathlib import Path

import psutil

from splittune.common.secrets import SecretsDirectory
from splittune.device import Device, DeviceOptions, FrontRuntime, StepStatus
from splittune.job.settings import JobDirectory
from splittune.notes.reader import read_notes

NOTES_PER_DEVICE = 300
TIMEOUT_SECONDS = 300


def measure_device(
    arguments: argparse.Namespace,
    runtime: FrontRuntime,
    texts: list[str],
    barrier: Barrier,
    results: SimpleQueue,
) -> None:
    secrets = SecretsDirectory(JobDirectory(arguments.job_directory).secrets_directory)
    credential = secrets.issue_credential(f"benchmark-{uuid.uuid4()}")
    with tempfile.TemporaryDirectory() as directory:
        options = DeviceOptions(event_path=Path(directory) / "events.jsonl")
        with Device(arguments.url, credential, directory, texts, runtime=runtime, options=options) as device:
            device.run_step(timeout_seconds=TIMEOUT_SECONDS)  # Connects and allocates buffers.
            barrier.wait(TIMEOUT_SECONDS)
            token_count, start_cpu_seconds = 0, time.process_time()
            for _ in range(arguments.steps):
                time.sleep(random.uniform(0.5, 1.5) * arguments.interval_seconds)
                result = device.run_step(timeout_seconds=TIMEOUT_SECONDS)
                if result.status is not StepStatus.ACKED:
                    raise SystemExit(f"a step ended with status={result.status}")
                token_count += result.token_count
            results.put(
                {
                    "cpu_milliseconds_per_step": 1000
                    * (time.process_time() - start_cpu_seconds)
                    / arguments.steps,
                    "tokens_per_step": token_count / arguments.steps,
                    "private_megabytes": psutil.Process().memory_full_info().uss / 1e6,
                }
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--url", required=True)
    parser.add_argument("--notes", type=Path, required=True)
    parser.add_argument("--devices", type=int, default=60)
    parser.add_argument("--steps", type=int, default=128, help="steps per device")
    parser.add_argument("--interval-seconds", type=float, default=2.6)
    arguments = parser.parse_args()

    runtime = FrontRuntime(JobDirectory(arguments.job_directory).bundle_directory)
    texts = [note.text for note in read_notes(arguments.notes)]
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(arguments.devices), context.SimpleQueue()
    gc.freeze()  # Otherwise garbage collection in a child copies the parent's pages.
    for index in range(arguments.devices):
        device_texts = random.Random(index).choices(texts, k=NOTES_PER_DEVICE)
        context.Process(
            target=measure_device, args=(arguments, runtime, device_texts, barrier, results), daemon=True
        ).start()
    rows = []
    while multiprocessing.active_children() or not results.empty():
        if results.empty():
            time.sleep(0.5)
        else:
            rows.append(results.get())
    if len(rows) < arguments.devices:
        raise SystemExit(f"{arguments.devices - len(rows)} devices failed")
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    summary = {
        name: {"mean": round(statistics.mean(values), 1), "max": round(max(values), 1)}
        for name, values in columns.items()
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
