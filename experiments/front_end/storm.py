"""Devices connect to a real pool all at once, download a bundle file and call `begin`.

    python -m experiments.front_end.storm JOB --servers 3 --devices 4300 --seconds 1 [--download NAME]

Prints the time to each device's first grant or refusal, and whether the pool changed its epoch.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import time
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.support.server_load import Device, Worker, start_pool


def run_shard(target, arguments, device_count):
    async def run_device():
        device = Device(worker)
        await asyncio.sleep(random.uniform(0, arguments.seconds))
        start_time = time.monotonic()
        if arguments.download:
            async with device.session.get(f"{device.url}/v1/bundle/{arguments.download}") as response:
                assert response.status == 200
                async for _ in response.content.iter_any():
                    pass
        await device.begin_step()
        devices.append(device)
        return time.monotonic() - start_time

    async def run_devices():
        seconds = await asyncio.gather(*(run_device() for _ in range(device_count)))
        await asyncio.gather(*(device.session.close() for device in devices))
        return seconds

    worker, devices = Worker(target), []
    return uvloop.run(run_devices())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("job_directory", type=Path)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--server-cores", type=int, default=2)
    parser.add_argument("--devices", type=int, default=4_300)
    parser.add_argument("--seconds", type=float, default=1)
    parser.add_argument("--download", metavar="NAME")
    arguments = parser.parse_args()
    with start_pool(arguments.job_directory, arguments.servers, arguments.server_cores) as target:
        Worker(target)  # The forked workers inherit its cached payloads.
        epoch, count = target.get_status().epoch, len(os.sched_getaffinity(0))
        with multiprocessing.Pool(count) as workers:
            shards = workers.starmap(run_shard, [(target, arguments, arguments.devices // count)] * count)
        status = target.get_status()
        figures = [server.figures for server in status.servers]
        print("seconds (median, p99, max):", np.quantile(np.concatenate(shards), [0.5, 0.99, 1]).round(2))
        print("new epochs:", status.epoch - epoch)
        print("longest loop delay:", round(max(entry.max_event_loop_lag_seconds for entry in figures), 3))
        print("resident MB:", max(entry.resident_bytes for entry in figures) // 10**6)


if __name__ == "__main__":
    main()
