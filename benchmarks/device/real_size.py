"""Run one memory-capped device against one real server, and compare it with backpropagation.

    splittune prepare --model EleutherAI/pythia-1.4b --device-memory 2GB --job-directory job
    python -m benchmarks.device.real_size --job-directory job

Device processes run on one core under RLIMIT_AS, which caps all mapped memory, resident or not. The first
takes acked steps; a replacement with an empty data directory then restores them. The exit code is nonzero
unless both end with the digest of an independent replay of the pool's list.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from splittune.device.replay.front import replay_front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient
from splittune.operations.enrollment import enroll_devices
from splittune.protocol.events import AckEvent, read_events

DEVICE_ID = "handheld"


def run_process(command: Sequence[str], memory_cap_bytes: int | None) -> dict[str, Any]:
    """Run command on one core, and return its JSON output with its peak resident memory."""

    def limit_resources() -> None:
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        if memory_cap_bytes is not None:
            resource.setrlimit(resource.RLIMIT_AS, (memory_cap_bytes, memory_cap_bytes))

    with subprocess.Popen(command, stdout=subprocess.PIPE, preexec_fn=limit_resources) as process:
        output = process.stdout.read()
        _, wait_status, usage = os.wait4(process.pid, 0)
    if exit_code := os.waitstatus_to_exitcode(wait_status):
        raise subprocess.CalledProcessError(exit_code, command)
    return {"peak_memory_mb": round(usage.ru_maxrss * 1024 / 1e6)} | json.loads(output)


def measure_front_costs(job: JobDirectory, memory_cap_bytes: int) -> dict[str, Any]:
    command = [sys.executable, str(Path(__file__).with_name("front_cost.py")), f"--job-directory={job.path}"]
    device_settings = job.load_settings().device
    results = {"replay of 1,000 steps": run_process([*command, "replay", "--steps=1000"], memory_cap_bytes)}
    for token_count in (device_settings.mean_step_tokens, device_settings.max_step_tokens):
        for method, cap_bytes in (("forward-only", memory_cap_bytes), ("sgd", None), ("adamw", None)):
            result = run_process([*command, method, f"--tokens={token_count}"], cap_bytes)
            results[f"{method}, {token_count} tokens"] = result
    return results


def measure_pool(job: JobDirectory, directory: Path, arguments: argparse.Namespace) -> dict[str, Any]:
    notes_path, event_path = directory / "notes.txt", directory / "events.jsonl"
    notes_path.write_text("\n".join(PickNoteGenerator(seed=0).generate_notes(0, 100)), encoding="utf-8")
    with LocalPool(
        job, directory / "pool", server_count=1, thread_count=arguments.server_threads, is_temporary=True
    ) as pool:
        start_time = time.perf_counter()
        pool.start_servers()
        start_seconds = time.perf_counter() - start_time
        credential_path = enroll_devices(pool.secrets, {DEVICE_ID: ""}, directory)[DEVICE_ID]
        command = [*SPLITTUNE_COMMAND, "device", "--json", f"--url={pool.urls[0]}"]
        command += [f"--credential={credential_path}", f"--notes={notes_path}", f"--event-file={event_path}"]
        devices = {
            name: run_process(
                [*command, f"--data-directory={directory / name}", f"--steps={step_count}"],
                arguments.memory_cap_bytes,
            )
            for name, step_count in (("device", arguments.steps), ("replacement", 0))
        }
        with OperatorClient(pool.urls, pool.operator_credential) as client:
            acks, figures = client.read_device_acks(DEVICE_ID), client.get_status().servers[0].figures
            losses = client.read_steps(1, len(acks))["loss"].tolist()

    digest = replay_front(job.bundle_directory, [(ack.seed, ack.scalar) for ack in acks]).compute_digest()
    ack_events = [event for event in read_events(event_path) if isinstance(event, AckEvent)]
    return devices | {
        "is_bit_identical": all(
            (result["front_digest"], result["total_step_count"]) == (digest, arguments.steps)
            for result in devices.values()
        ),
        "ack_seconds": [round(event.time - event.due_time, 1) for event in ack_events],
        "token_counts": [event.token_count for event in ack_events],
        "losses": [round(loss, 2) for loss in losses],
        "server": {
            "start_seconds": round(start_seconds, 1),
            "resident_memory_mb": round(figures.resident_bytes / 1e6),
            "disk_written_mb": round(figures.counters.disk_written_bytes / 1e6),
            "phase_seconds": {phase: round(seconds, 2) for phase, seconds in figures.phase_seconds.items()},
        },
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=3, help="each step logs a round in TMPDIR")
    parser.add_argument("--server-threads", type=int, default=8)
    parser.add_argument("--memory-cap-bytes", type=int, default=2_000_000_000)
    arguments = parser.parse_args()

    job = JobDirectory(arguments.job_directory)
    # A child's peak memory starts at its parent's, so children run before this process loads a front.
    print(json.dumps(measure_front_costs(job, arguments.memory_cap_bytes), indent=2), flush=True)
    with tempfile.TemporaryDirectory() as directory:
        result = measure_pool(job, Path(directory), arguments)
    print(json.dumps(result, indent=2))
    return 0 if result["is_bit_identical"] else 1


if __name__ == "__main__":
    sys.exit(main())
