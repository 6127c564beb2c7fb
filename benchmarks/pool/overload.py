"""Goodput, fairness and memory of a pool under overload and beside misbehaving devices.

    python -m benchmarks.pool.overload --job-directory JOB [--url URL ...]

Without --url it starts a local pool. With --url it trains that pool's job, so use a disposable one with a
budget of 10**10 tokens. Each scenario's goodput is compared with the capacity measured before and after it.
"""

import argparse
import contextlib
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.support.server_load import Device, DeviceGroup, Target, start_pool
from splittune.job.settings import JobDirectory

INTERVAL_SECONDS = 2.6
# All devices connect within one interval. Storms are measured meanwhile, and other scenarios afterwards.
STORM_WARM_UP_SECONDS = 2.0
CONNECT_SECONDS = 20.0
# Name: (devices per server that connect in a storm, misbehaving devices per server, their behavior)
SCENARIOS = {
    "twice capacity": (0, 0, None),
    "storm of 1,000 per server": (1_000, 0, None),
    "storm of 2,500 per server": (2_500, 0, None),
    "flooders": (0, 1, Device.flood_requests),
    "unused grants": (0, 100, Device.discard_grants),
    "stalled uploads": (0, 400, Device.stall_uploads),
}


def run_scenarios(target, names, duration_seconds):
    server_count = len(target.urls)
    for _ in range(2):
        target.measure_capacity(4)
    capacity = target.measure_capacity(duration_seconds / 3)
    for name in names:
        storm_count, bad_count, behavior = SCENARIOS[name]
        fleet = DeviceGroup(
            storm_count * server_count or 2 * capacity * INTERVAL_SECONDS,
            Device.follow_protocol,
            (INTERVAL_SECONDS, INTERVAL_SECONDS),
        )
        goodput, results, statuses = target.run_load(
            [fleet, DeviceGroup(bad_count * server_count, behavior)],
            duration_seconds,
            warm_up_seconds=STORM_WARM_UP_SECONDS if storm_count else CONNECT_SECONDS,
        )
        previous_capacity, capacity = capacity, target.measure_capacity(duration_seconds / 3)
        devices = [result for result in results if result.group_index == 0]
        ack_counts = np.array([len(device.ack_times) for device in devices])
        sites = np.array([device.site for device in devices])
        figures = [server.figures for status in statuses for server in status.servers if server.figures]
        summary = {
            "scenario": name,
            "goodput": round(goodput),
            "capacity": [round(previous_capacity), round(capacity)],
            "goodput_percent": round(200 * goodput / (previous_capacity + capacity)),
            "device_acks_min_median_max": np.quantile(ack_counts, [0, 0.5, 1]).tolist(),
            "min_site_share": min(ack_counts[sites == site].mean() for site in set(sites))
            / ack_counts.mean(),
            "max_bad_device_acks": max(len(result.ack_times) * result.group_index for result in results),
            "max_first_reply_seconds": max(device.first_reply_seconds for device in devices),
            "refusal_count": sum(device.refusal_count for device in devices),
            "upload_to_ack_p99_seconds": statuses[-1].recent.ack_seconds.p99,
            "max_queued_steps": max(entry.queued_step_count for entry in figures),
            "max_server_megabytes": max(entry.resident_bytes for entry in figures) // 10**6,
            "max_loop_lag_seconds": max(entry.max_event_loop_lag_seconds for entry in figures),
            "epoch": statuses[-1].epoch,
        }
        rounded = {key: round(float(value), 2) for key, value in summary.items() if isinstance(value, float)}
        print(msgspec.json.encode(summary | rounded).decode(), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--url", action="append")
    parser.add_argument("--scenario", action="append", choices=SCENARIOS)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--server-cores", type=int, default=2)
    parser.add_argument("--duration-seconds", type=float, default=30)
    arguments = parser.parse_args()
    with (
        contextlib.nullcontext(Target(JobDirectory(arguments.job_directory), arguments.url))
        if arguments.url
        else start_pool(arguments.job_directory, arguments.servers, arguments.server_cores)
    ) as target:
        run_scenarios(target, arguments.scenario or SCENARIOS, arguments.duration_seconds)


if __name__ == "__main__":
    main()
