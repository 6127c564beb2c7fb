"""Well-behaved and misbehaving devices with precomputed activations, for the server's benchmarks."""

import asyncio
import contextlib
import functools
import gc
import math
import os
import random
import resource
import shutil
import tempfile
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
import numpy as np
import uvloop

from splittune.common.credentials import create_client_context, read_credential
from splittune.common.secrets import SecretsDirectory
from splittune.device import FrontRuntime
from splittune.emulation.fleet.load_generator import precompute_payloads
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.preparation.settings_files import write_settings
from splittune.operations.client import OperatorClient
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash
from splittune.protocol.messages import Ack, BeginRequest, Grant, Refusal, SubmitRequest
from tests.support.raw_devices import Reply

WARM_UP_SECONDS = 8.0


class DeviceGroup(NamedTuple):
    count: float
    behavior: object  # A coroutine method of Device.
    arguments: tuple = ()


class DeviceResult(NamedTuple):
    group_index: int
    site: str
    ack_times: list[float]
    refusal_count: int
    first_reply_seconds: float  # From its first connection attempt.


@dataclass(frozen=True)
class Target:
    job: JobDirectory
    urls: list[str]

    def get_status(self):
        credential = read_credential(SecretsDirectory(self.job.secrets_directory).operator_credential_path)
        with OperatorClient(self.urls, credential) as client:
            return client.get_status()

    def run_load(self, groups, duration_seconds, warm_up_seconds=WARM_UP_SECONDS):
        """Return the first group's acked steps per second, each device's result, and sampled statuses."""
        build_payloads(self.job)  # The forked workers inherit the cached result.
        worker_count = len(os.sched_getaffinity(0))
        start_time = time.monotonic() + warm_up_seconds
        end_time, statuses = start_time + duration_seconds, []
        with ProcessPoolExecutor(worker_count) as executor:
            run_shard = functools.partial(run_worker, self, groups, end_time, worker_count)
            shards = executor.map(run_shard, range(worker_count))
            for sample_time in np.linspace(start_time, end_time - 0.5, 5):
                time.sleep(max(0, sample_time - time.monotonic()))
                statuses.append(self.get_status())
            results = [result for shard in shards for result in shard]
        times = np.sort(np.concatenate([result.ack_times for result in results if result.group_index == 0]))
        times = times[times > start_time]
        # Acks arrive in one burst per round, so the rate is taken between the ends of two bursts.
        first, *_, last = np.flatnonzero(np.diff(times) > 0.1)
        return (last - first) / (times[last] - times[first]), results, statuses

    def build_saturating_group(self):
        """Return just enough closed-loop devices to fill every round."""
        token_count = sum(server.figures.round_token_budget for server in self.get_status().servers)
        return DeviceGroup(2.3 * token_count / 32, Device.follow_protocol, (0, 1))

    def measure_capacity(self, duration_seconds):
        return self.run_load([self.build_saturating_group()], duration_seconds)[0]


@functools.cache
def build_payloads(job):
    texts = PickNoteGenerator(seed=0).sample_notes(50)
    return precompute_payloads(FrontRuntime(job.bundle_directory), texts, 256, seed=0)


class Worker:
    """What the devices of one process share."""

    def __init__(self, target):
        self.urls = target.urls
        self.settings = target.job.load_settings()
        self.secrets = SecretsDirectory(target.job.secrets_directory)
        self.context = create_client_context(self.secrets.ca_certificate)
        self.payloads = build_payloads(target.job)


def run_worker(target, groups, end_time, worker_count, worker_index):
    async def run_device(group_index):
        device, group = Device(worker), groups[group_index]
        with contextlib.suppress(TimeoutError):
            async with device.session, asyncio.timeout(end_time - time.monotonic()):
                await asyncio.sleep(3 * group_index)
                await group.behavior(device, *group.arguments)
        return DeviceResult(
            group_index, device.site, device.ack_times, device.refusal_count, device.first_reply_seconds
        )

    async def run_devices():
        group_indexes = [index for index, group in enumerate(groups) for _ in range(round(group.count))]
        return await asyncio.gather(*map(run_device, group_indexes[worker_index::worker_count]))

    gc.disable()
    worker = Worker(target)
    return uvloop.run(run_devices())


class Device:
    def __init__(self, worker):
        self.worker = worker
        self.site = f"site-{min(int(random.expovariate(1)), 3)}"
        self.credential = worker.secrets.issue_credential(uuid.uuid4().hex, self.site)
        self.url = random.choice(worker.urls)
        self.chain_hash = EMPTY_CHAIN_HASH
        self.ack_times = []
        self.refusal_count = 0
        self.first_reply_seconds = math.inf
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=worker.context, keepalive_timeout=100),
            headers={"Authorization": self.credential.authorization},
        )

    async def send_request(self, name, body, headers=None):
        start_time = time.monotonic()
        async with self.session.post(f"{self.url}/v1/{name}", data=body, headers=headers) as response:
            reply = msgspec.msgpack.decode(await response.read(), type=Reply)
        if math.isinf(self.first_reply_seconds):
            self.first_reply_seconds = time.monotonic() - start_time
        assert isinstance(reply, Ack | Grant | Refusal), reply
        return reply

    async def begin_step(self):
        request = BeginRequest(
            job_id=self.worker.settings.job_id,
            base_digest=self.worker.settings.base_digest,
            device_id=self.credential.id,
            sequence=len(self.ack_times) + 1,
            chain_hash=self.chain_hash,
        )
        return await self.send_request("begin", msgspec.msgpack.encode(request))

    async def attempt_step(self, copy_count=1):
        replies = await asyncio.gather(*(self.begin_step() for _ in range(copy_count)))
        if grants := [reply for reply in replies if isinstance(reply, Grant)]:
            self.url = grants[0].upload_url or self.url
            request = SubmitRequest(ticket=grants[0].ticket, payload=random.choice(self.worker.payloads))
            body = msgspec.msgpack.encode(request)
            replies = await asyncio.gather(*(self.send_request("submit", body) for _ in range(copy_count)))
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
                self.refusal_count += 1
                await asyncio.sleep(reply.retry_after_seconds)
            due_time = max(time.monotonic(), due_time + interval_seconds * random.uniform(0.7, 1.3))

    async def flood_requests(self):
        """Ignore retry-after, and send every request and ticket on 16 connections."""
        while True:
            await self.attempt_step(copy_count=16)

    async def discard_grants(self):
        while True:
            self.url = random.choice(self.worker.urls)
            await self.begin_step()
            await asyncio.sleep(1)

    async def stall_uploads(self):
        size_bytes = 4 * self.worker.settings.architecture.hidden_size * 256

        async def generate_body():
            yield bytes(size_bytes - 1)
            await asyncio.Event().wait()

        while True:
            with contextlib.suppress(aiohttp.ClientError):
                await self.send_request("submit", generate_body(), {"Content-Length": str(size_bytes)})
            await asyncio.sleep(random.uniform(10, 30))


@contextlib.contextmanager
def start_pool(job_directory, server_count, server_core_count, launcher=None):
    """Pin each server to its own cores, and this process to the remaining ones."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory:
        job = JobDirectory(shutil.copytree(job_directory, Path(directory, "job")))
        write_settings(job, apply_overrides(job.load_settings(), {"training": {"token_budget": 10**10}}))
        with LocalPool(
            job, Path(directory), server_count=server_count, thread_count=server_core_count, is_temporary=True
        ) as pool:
            for index, server in enumerate(pool.servers):
                server.cores = cores[index * server_core_count :][:server_core_count]
                server.launcher = launcher or server.launcher
            pool.start_servers()
            os.sched_setaffinity(0, cores[server_count * server_core_count :] or cores)
            yield Target(job, pool.urls)
            os.sched_setaffinity(0, cores)
            pool.check_servers()
