"""Measure the acks of connected devices while thousands of others connect within a second.

    python -m benchmarks.operations.reconnections --servers 6 --reconnecting-devices 8000 --load-generator

Each new connection sends --requests in turn. It obeys refusals, but does not repeat a `begin` or use its
grant. These clients stand in for other machines, so they run at a low priority.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import random
import resource
import time
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import uvloop

from benchmarks.support.loaded_pool import add_load_arguments, start_loaded_pool
from splittune.common.credentials import create_client_context
from splittune.common.secrets import SecretsDirectory
from splittune.emulation.fleet.report import format_stage
from splittune.job.settings import JobDirectory
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH
from splittune.protocol.messages import BeginRequest, HistoryRequest, Refusal, Rejection
from tests.support.raw_devices import Reply

REQUEST_NAMES = "job", "history", "begin"
START_SECONDS, DURATION_SECONDS = 5.0, 30.0


def run_devices(
    names: list[str], job_path: Path, urls: list[str], indexes: range, start_time: float
) -> list[list[tuple]]:
    """Return the seconds until the last answer, and the number of refusals, by device and request."""

    async def reconnect_device(index: int) -> list[tuple]:
        credential, results, writer = secrets.issue_credential(f"reconnecting-{index}"), [], None
        identity = {
            "job_id": settings.job_id,
            "base_digest": settings.base_digest,
            "device_id": credential.id,
        }
        requests = {
            "job": None,
            "history": HistoryRequest(job_id=settings.job_id, after_sequence=0),
            "begin": BeginRequest(sequence=1, chain_hash=EMPTY_CHAIN_HASH, **identity),
        }
        await asyncio.sleep(start_time + random.random() - time.monotonic())
        for name in names:
            message = requests[name]
            line = f"{'POST' if message else 'GET'} /v1/{name}"
            body = msgspec.msgpack.encode(message) if message else b""
            head = f"{line} HTTP/1.1\r\nHost: pool\r\nAuthorization: {credential.authorization}\r\n"
            for refusal_count in itertools.count():
                if writer is None:
                    url = urlsplit(random.choice(urls))
                    reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context)
                    writers.append(writer)
                writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
                size_bytes = (
                    (await reader.readuntil(b"\r\n\r\n")).partition(b"Content-Length: ")[2].split()[0]
                )
                reply = msgspec.msgpack.decode(await reader.readexactly(int(size_bytes)), type=Reply)
                assert not isinstance(reply, Rejection), reply
                if not isinstance(reply, Refusal) or isinstance(message, BeginRequest):
                    results.append(
                        (time.monotonic() - start_time, refusal_count + isinstance(reply, Refusal))
                    )
                    break
                writer.close()  # The production client then tries another server.
                writer = None
                await asyncio.sleep(reply.retry_after_seconds)
        return results

    async def reconnect_devices() -> list[list[tuple]]:
        return await asyncio.gather(*map(reconnect_device, indexes))

    job, writers = JobDirectory(job_path), []
    settings, secrets = job.load_settings(), SecretsDirectory(job.secrets_directory)
    context = create_client_context(secrets.ca_certificate)
    os.nice(5)
    return uvloop.run(reconnect_devices())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--reconnecting-devices", type=int, default=8_000)
    parser.add_argument("--requests", nargs="+", choices=REQUEST_NAMES, default=REQUEST_NAMES[:2])
    parser.set_defaults(servers=6, devices=300)
    arguments, worker_count = parser.parse_args(), len(os.sched_getaffinity(0))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_loaded_pool(arguments, DURATION_SECONDS) as run, multiprocessing.Pool(worker_count) as workers:
        epoch, start_time = run.client.get_status().epoch, time.monotonic() + START_SECONDS
        start_cpu_seconds = run.get_cpu_seconds()
        indexes = range(arguments.reconnecting_devices)
        shards = [
            (arguments.requests, run.pool.job.path, run.pool.urls, indexes[index::worker_count], start_time)
            for index in range(worker_count)
        ]
        seconds, refusal_counts = np.concatenate(workers.starmap(run_devices, shards, 1)).T
        workers.close()
        workers.join()
        print("CPU seconds until the last answer:", run.count_cpu_seconds_since(start_cpu_seconds))
        summary, status = run.wait_for_fleet(), run.client.get_status()
    lag_seconds = max(server.figures.max_event_loop_lag_seconds for server in status.servers)
    print("connected devices:", format_stage(stage := summary["stages"][0]), stage["refusal_counts"])
    print(f"new epochs: {status.epoch - epoch}; longest stall: {lag_seconds:.2f} s")
    for name, times, counts in zip(arguments.requests, seconds, refusal_counts, strict=True):
        print(
            f"{name}: median {np.median(times):.1f} s, last {times.max():.1f} s, {counts.sum():,.0f} refusals"
        )


if __name__ == "__main__":
    main()
