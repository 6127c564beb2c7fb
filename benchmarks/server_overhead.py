"""CPU time of a server's event loop per step, and its effect on the compute threads.

    python -m benchmarks.server_overhead --job-directory JOB

The first measurement runs 700 connected devices at --rate. The second alternates saturated rounds with
and without --rate extra uploads a second. Those are retries of committed steps, so they cost TLS, HTTP
and decoding but no model compute: the slowdown bounds the gain from moving HTTPS to another process.
"""

import argparse
import asyncio
import contextlib
import random
import time
from pathlib import Path

import msgspec
import psutil
import uvloop

from benchmarks.overload import WARM_UP_SECONDS, Device, Scenario, measure_capacity, start_pool
from splittune.protocol.messages import Grant, SubmitRequest

CONNECTION_COUNT = 700


async def repeat_committed_step(device, interval_seconds, is_active):
    await asyncio.sleep(random.uniform(0, 2 * interval_seconds))
    while not isinstance(grant := await device.begin_step(), Grant):
        await asyncio.sleep(grant.retry_after_seconds)
    request = SubmitRequest(ticket=grant.ticket, payload=random.choice(device.scenario.payloads))
    while True:
        await device.send_request("submit", msgspec.msgpack.encode(request))
        await is_active.wait()
        await asyncio.sleep(random.uniform(0, 2 * interval_seconds))
        await device.begin_step()


def read_loop_cpu_seconds(pool):
    pid = pool.servers[0].process.pid
    [thread] = [thread for thread in psutil.Process(pid).threads() if thread.id == pid]
    return thread.user_time + thread.system_time


async def run_measurements(pool, rate, duration_seconds):
    interval_seconds = CONNECTION_COUNT / rate
    for _ in range(2):
        await measure_capacity(pool, 4)
    async with contextlib.aclosing(Scenario(pool)) as scenario:
        devices = scenario.start_devices(
            CONNECTION_COUNT, Device.follow_protocol, interval_seconds, interval_seconds
        )
        await asyncio.sleep(WARM_UP_SECONDS)
        start_time, cpu_seconds = time.monotonic(), read_loop_cpu_seconds(pool)
        goodput, _ = await scenario.measure_goodput(devices, duration_seconds)
        core_fraction = (read_loop_cpu_seconds(pool) - cpu_seconds) / (time.monotonic() - start_time)
    print(
        f"{goodput:.0f} steps/s: the event loop takes {1000 * core_fraction / goodput:.2f} ms of CPU per step"
    )
    async with contextlib.aclosing(Scenario(pool)) as scenario:
        is_active = asyncio.Event()
        scenario.start_devices(CONNECTION_COUNT, repeat_committed_step, interval_seconds, is_active)
        await asyncio.sleep(2 * CONNECTION_COUNT / goodput + WARM_UP_SECONDS)
        for _ in range(3):
            plain = await measure_capacity(pool, duration_seconds)
            is_active.set()
            loaded = await measure_capacity(pool, duration_seconds)
            is_active.clear()
            print(
                f"capacity {plain:.0f} steps/s; {loaded:.0f} beside {rate:.0f} retries a second", flush=True
            )
    with pool.create_client() as client:
        figures = client.get_status().servers[0].figures
    print(f"longest event-loop delay {figures.max_event_loop_lag_seconds:.3f} s")
    print("round phases", {name: round(seconds, 3) for name, seconds in figures.phase_seconds.items()})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--server-cores", type=int, default=8)
    parser.add_argument("--rate", type=float, default=300)
    parser.add_argument("--duration-seconds", type=float, default=10)
    arguments = parser.parse_args()
    with start_pool(arguments.job_directory, 1, arguments.server_cores) as pool:
        uvloop.run(run_measurements(pool, arguments.rate, arguments.duration_seconds))


if __name__ == "__main__":
    main()
