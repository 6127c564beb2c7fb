"""Time the planning of one shard of a very large fleet, and `merge-reports` on all its shards.

    python -m benchmarks.operations.many_shards --devices 100000 --enrolled-devices 500000 --shards 1000

Shards plan independently, each on its own machine. The merged reports are copies of the planned shard's,
with other sites, and with an ack for every step.
"""

import argparse
import random
import subprocess
import tempfile
import time
from pathlib import Path

import msgspec

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.planning import plan_slots
from splittune.emulation.fleet.report import FleetIdentity, ShardReport
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.shard import count_stages
from splittune.emulation.fleet.workload import Workload
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND
from tests.support.jobs import copy_tiny_job

INTERVAL_SECONDS, DURATION_SECONDS = 3.0, 180.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--devices", type=int, default=100_000)
    parser.add_argument("--enrolled-devices", type=int, default=500_000)
    parser.add_argument("--sites", type=int, default=5_000)
    parser.add_argument("--shards", type=int, default=1_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job = copy_tiny_job(Path(directory, "job"))
        workload = Workload(
            stage_rates=(arguments.devices / INTERVAL_SECONDS,),
            duration_seconds=DURATION_SECONDS,
            enrolled_device_count=arguments.enrolled_devices,
        )
        fleet = {"device_count": arguments.devices, "shard_count": arguments.shards, "workload": workload}
        settings = FleetSettings(
            job_directory=str(job.path),
            urls=["https://127.0.0.1:1"],
            output_directory=directory,
            site_count=arguments.sites,
            **fleet,
        )
        start_time = time.monotonic()
        slots = plan_slots(settings, job.load_settings().device)
        print(f"planning a shard of {len(slots):,} devices: {time.monotonic() - start_time:.1f} s")

        visits, generator = (
            [visit for slot in slots for visit in slot],
            PickNoteGenerator(site_count=arguments.sites),
        )
        [stage] = count_stages(settings, visits, start_time=0.0)
        stage.on_time_timeline = stage.ack_timeline = stage.due_timeline
        stage.latency_buckets = stage.upload_delay_buckets = dict.fromkeys(range(-100, 50), 1)
        identity = FleetIdentity(job_id="job", load_source="device_processes", first_device_index=0, **fleet)
        paths = [Path(directory, f"report-{index}.json") for index in range(arguments.shards)]
        for index, path in enumerate(paths):
            sites = {generator.get_site(random.randrange(arguments.enrolled_devices)) for _ in visits}
            stage.site_due_counts = stage.site_on_time_counts = dict.fromkeys(sites, 60)
            costs = {"cpu_seconds": 1.0, "private_bytes": 1, "errors": []}
            report = ShardReport(
                fleet=identity, shard_index=index, device_count=len(slots), stages=[stage], **costs
            )
            path.write_bytes(msgspec.json.encode(report))
        start_time = time.monotonic()
        subprocess.run(
            [*SPLITTUNE_COMMAND, "merge-reports", "--json", *paths], stdout=subprocess.DEVNULL, check=True
        )
        print(f"merging {len(paths):,} reports: {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    main()
