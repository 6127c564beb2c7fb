"""Measure a large model's rate, refusals and site shares on local servers, at successive offered rates.

    python -m benchmarks.pool.large_pool_overload --job-directory job --threads 2 --load-generator \\
        --devices 200 --rate 70 --duration-seconds 120

A site's share is its acks a device, over the pool's. The pool's data is in TMPDIR.
"""

import argparse
import json
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

from benchmarks.pool.large_pool import read_peak_gib
from benchmarks.support.loaded_pool import add_load_arguments, build_fleet_command, open_pool
from splittune.emulation.pool.processes import interrupt_on_termination
from splittune.operations.verification.device_evidence import list_event_logs
from splittune.protocol.events import AckEvent, RefusalEvent, StartEvent, read_events

_STAGE_NAMES = "offered_steps_per_second", "steps_per_second", "ack_p50_seconds", "ack_p99_seconds"


def summarize_stage(run_directory: Path, stage: dict[str, Any]) -> dict[str, Any]:
    device_counts, ack_counts, refusal_counts = Counter[str](), Counter[str](), Counter[str]()
    refusal_seconds, ack_seconds = [0.0], [0.0]
    for path in list_event_logs(run_directory):
        start, *events = read_events(path)
        assert isinstance(start, StartEvent)
        device_counts[start.site] += 1
        for event in events:
            if not 0 <= event.time - stage["window_start_time"] <= stage["duration_seconds"]:
                continue
            if isinstance(event, AckEvent):
                ack_counts[start.site] += 1
                ack_seconds.append(event.time - event.sent_time)
            elif isinstance(event, RefusalEvent):
                refusal_counts[f"{event.request} {event.cause.value}"] += 1
                refusal_seconds.append(event.time - event.sent_time)
    acks_per_device = ack_counts.total() / device_counts.total()
    return {name: stage[name] for name in (*_STAGE_NAMES, "timeout_count")} | {
        "max_upload_to_ack_seconds": round(max(ack_seconds), 2),
        "refusal_counts": refusal_counts,
        "max_refusal_seconds": round(max(refusal_seconds), 2),
        "site_devices_and_shares": [
            (count, round(ack_counts[site] / count / acks_per_device, 2))
            for site, count in device_counts.most_common()
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--earlier-rate", type=float, action="append", default=[], help="precedes --rate")
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--duration-seconds", type=float, default=120, help="of each rate, after 20 s")
    arguments = parser.parse_args()

    interrupt_on_termination()
    with open_pool(arguments) as (directory, _, pool):
        pool.start_servers()
        for index, rate in enumerate([*arguments.earlier_rate, arguments.rate]):
            arguments.rate, run_directory = rate, directory / f"run-{index}"
            command = build_fleet_command(arguments, pool, run_directory, arguments.duration_seconds)
            command += [f"--sites={arguments.sites}", f"--first-device={index * arguments.devices}"]
            command += ["--warmup-seconds=20", "--drain-seconds=15"]
            [stage] = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))["stages"]
            print(
                json.dumps(summarize_stage(run_directory, stage) | {"peak_gib": read_peak_gib(pool)}),
                flush=True,
            )


if __name__ == "__main__":
    main()
