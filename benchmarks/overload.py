"""Goodput, fairness and memory of a local pool under overload and beside misbehaving devices.

    python -m benchmarks.overload --job-directory JOB

Devices upload precomputed activations. Capacity is measured before and after each scenario, with just enough
closed-loop devices to fill every round, and the scenario's goodput is compared with the mean of the two.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import os
import random
import resource
import shutil
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop

from splittune.device import FrontRuntime
from splittune.emulation.load_generator import precompute_payloads
from splittune.emulation.local_pool import LocalPool
from splittune.emulation.pick_notes import PickNoteGenerator
from splittune.preparation.settings_files import write_settings
from splittune.protocol.credentials import create_client_context
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash
from splittune.protocol.job import JobDirectory, apply_overrides
from splittune.protocol.messages import Ack, BeginRequest, Grant, Refusal, SubmitRequest
from tests.support.raw_devices import Reply

INTERVAL_SECONDS = 2.6
STORM_SECONDS = 10.0
WARM_UP_SECONDS = 4.0
_device_numbers = itertools.count()


@functools.cache
def build_payloads(job):
    texts = PickNoteGenerator(seed=0).sample_notes(50)
    return precompute_payloads(FrontRuntime(job.bundle_directory), texts, 256, seed=0)


class Scenario:
    """A set of running devices."""

    def __init__(self, pool):
        self.pool = pool
        self.settings = pool.job.load_settings()
        self.context = create_client_context(pool.secrets.ca_certificate)
        self.payloads = build_payloads(pool.job)
        self.devices = []
        self.tasks = []
        self.refusal_counts = Counter()
        self.ack_seconds = []

    def start_devices(self, count, behavior, *arguments):
        devices = [Device(self) for _ in range(round(count))]
        self.devices += devices
        self.tasks += [asyncio.create_task(behavior(device, *arguments)) for device in devices]
        return devices

    async def measure_goodput(self, devices, duration_seconds):
        """Return the acked steps per second of devices, and the peak resident bytes of a server."""
        await asyncio.sleep(WARM_UP_SECONDS)
        self.ack_seconds.clear()
        start_time, peak_bytes = time.monotonic(), 0
        processes = [psutil.Process(server.process.pid) for server in self.pool.servers]
        while time.monotonic() < start_time + duration_seconds:
            await asyncio.sleep(0.25)
            peak_bytes = max(peak_bytes, *(process.memory_info().rss for process in processes))
        times = np.sort(
            [ack_time for device in devices for ack_time in device.ack_times if ack_time > start_time]
        )
        # Acks arrive in one burst per round, so the rate is taken between the ends of two bursts.
        burst_ends = np.flatnonzero(np.diff(times) > 0.1)
        first, last = (burst_ends[0], burst_ends[-1]) if len(burst_ends) > 3 else (0, len(times) - 1)
        return (last - first) / (times[last] - times[first]), peak_bytes

    async def aclose(self):
        for task in self.tasks:
            task.cancel()
        for task in self.tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task
        await asyncio.gather(*(device.session.close() for device in self.devices))


class Device:
    def __init__(self, scenario):
        self.scenario = scenario
        self.site = f"site-{min(int(random.expovariate(1)), 3)}"
        self.credential = scenario.pool.secrets.issue_credential(f"device-{next(_device_numbers)}", self.site)
        self.url = random.choice(scenario.pool.urls)
        self.chain_hash = EMPTY_CHAIN_HASH
        self.ack_times = []
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=scenario.context, keepalive_timeout=100),
            headers={"Authorization": self.credential.authorization},
        )

    async def send_request(self, name, body, headers=None):
        async with self.session.post(f"{self.url}/v1/{name}", data=body, headers=headers) as response:
            reply = msgspec.msgpack.decode(await response.read(), type=Reply)
        assert isinstance(reply, Ack | Grant | Refusal), reply
        return reply

    async def begin_step(self):
        request = BeginRequest(
            job_id=self.scenario.settings.job_id,
            base_digest=self.scenario.settings.base_digest,
            device_id=self.credential.id,
            sequence=len(self.ack_times) + 1,
            chain_hash=self.chain_hash,
        )
        return await self.send_request("begin", msgspec.msgpack.encode(request))

    async def attempt_step(self, copy_count=1):
        replies = await asyncio.gather(*(self.begin_step() for _ in range(copy_count)))
        if grants := [reply for reply in replies if isinstance(reply, Grant)]:
            self.url = grants[0].upload_url or self.url
            request = SubmitRequest(ticket=grants[0].ticket, payload=random.choice(self.scenario.payloads))
            body, start_time = msgspec.msgpack.encode(request), time.monotonic()
            replies = await asyncio.gather(*(self.send_request("submit", body) for _ in range(copy_count)))
            self.scenario.ack_seconds.append(time.monotonic() - start_time)
        if acks := {reply for reply in replies if isinstance(reply, Ack)}:
            [ack] = acks
            self.chain_hash = extend_chain_hash(self.chain_hash, ack.seed, ack.scalar)
            self.ack_times.append(time.monotonic())
            return ack
        return replies[0]

    async def follow_protocol(self, interval_seconds, connect_seconds):
        due_time = time.monotonic() + random.uniform(0, connect_seconds)
        while True:
            await asyncio.sleep(due_time - time.monotonic())
            while isinstance(reply := await self.attempt_step(), Refusal):
                self.scenario.refusal_counts[reply.cause.value] += 1
                await asyncio.sleep(reply.retry_after_seconds)
            due_time = max(time.monotonic(), due_time + interval_seconds * random.uniform(0.7, 1.3))

    async def flood_requests(self):
        """Ignore retry-after, and send every request and ticket on 16 connections."""
        while True:
            await self.attempt_step(copy_count=16)

    async def discard_grants(self):
        while True:
            self.url = random.choice(self.scenario.pool.urls)
            await self.begin_step()
            await asyncio.sleep(1)

    async def stall_uploads(self):
        size_bytes = 4 * self.scenario.settings.architecture.hidden_size * 256

        async def generate_body():
            yield bytes(size_bytes - 1)
            await asyncio.Event().wait()

        while True:
            with contextlib.suppress(aiohttp.ClientError):
                await self.send_request("submit", generate_body(), {"Content-Length": str(size_bytes)})
            await asyncio.sleep(random.uniform(10, 30))


async def measure_capacity(pool, duration_seconds):
    with pool.create_client() as client:
        round_step_count = (
            sum(server.figures.round_token_budget for server in client.get_status().servers) / 32
        )
    async with contextlib.aclosing(Scenario(pool)) as scenario:
        devices = scenario.start_devices(2.3 * round_step_count, Device.follow_protocol, 0, 1)
        return (await scenario.measure_goodput(devices, duration_seconds))[0]


async def run_scenarios(pool, duration_seconds):
    server_count = len(pool.servers)
    cases = {  # (devices in a storm, misbehaving devices, their behavior)
        "twice capacity": (0, 0, None),
        "storm, 333 per server": (333 * server_count, 0, None),
        "storm, 2,500 per server": (2_500 * server_count, 0, None),
        "one flooder": (0, 1, Device.flood_requests),
        "unused grants": (0, 100 * server_count, Device.discard_grants),
        "stalled uploads": (0, 400 * server_count, Device.stall_uploads),
    }
    for _ in range(2):
        await measure_capacity(pool, 5)
    capacity = await measure_capacity(pool, duration_seconds / 2)
    for name, (storm_count, bad_count, behavior) in cases.items():
        async with contextlib.aclosing(Scenario(pool)) as scenario:
            devices = scenario.start_devices(
                storm_count or 2 * capacity * INTERVAL_SECONDS,
                Device.follow_protocol,
                INTERVAL_SECONDS,
                STORM_SECONDS if storm_count else INTERVAL_SECONDS,
            )
            bad_devices = scenario.start_devices(bad_count, behavior)
            goodput, peak_bytes = await scenario.measure_goodput(devices, duration_seconds)
        with pool.create_client() as client:
            status = client.get_status()
        previous_capacity, capacity = capacity, await measure_capacity(pool, duration_seconds / 2)
        ack_counts = np.array([len(device.ack_times) for device in devices])
        sites = np.array([device.site for device in devices])
        result = {
            "scenario": name,
            "goodput": round(goodput),
            "capacity": [round(previous_capacity), round(capacity)],
            "goodput_percent": round(200 * goodput / (previous_capacity + capacity)),
            "device_acks_min_median_max": np.quantile(ack_counts, [0, 0.5, 1]).tolist(),
            "min_site_share": min(ack_counts[sites == site].mean() for site in set(sites))
            / ack_counts.mean(),
            "bad_device_acks": sum(len(device.ack_times) for device in bad_devices),
            "upload_to_ack_p99_seconds": np.quantile(scenario.ack_seconds, 0.99),
            "refusals": scenario.refusal_counts,
            "peak_server_megabytes": peak_bytes // 10**6,
            "max_loop_lag_seconds": max(
                server.figures.max_event_loop_lag_seconds for server in status.servers
            ),
            "epoch": status.epoch,
        }
        rounded = {key: round(float(value), 2) for key, value in result.items() if isinstance(value, float)}
        print(msgspec.json.encode(result | rounded).decode(), flush=True)


@contextlib.contextmanager
def start_pool(job_directory, server_count, server_core_count, launcher=None):
    """Pin each server to its own cores, and this process to the remaining ones."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory:
        job = JobDirectory(shutil.copytree(job_directory, Path(directory, "job")))
        write_settings(job, apply_overrides(job.load_settings(), {"training": {"token_budget": 10**10}}))
        with LocalPool(
            job, Path(directory), server_count=server_count, thread_count=server_core_count
        ) as pool:
            for index, server in enumerate(pool.servers):
                server.cores = cores[index * server_core_count :][:server_core_count]
                server.launcher = launcher or server.launcher
            pool.start_servers()
            os.sched_setaffinity(0, cores[server_count * server_core_count :] or cores)
            yield pool
            os.sched_setaffinity(0, cores)
            pool.check_servers()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--server-cores", type=int, default=2)
    parser.add_argument("--duration-seconds", type=float, default=30)
    arguments = parser.parse_args()
    with start_pool(arguments.job_directory, arguments.servers, arguments.server_cores) as pool:
        uvloop.run(run_scenarios(pool, arguments.duration_seconds))


if __name__ == "__main__":
    main()
