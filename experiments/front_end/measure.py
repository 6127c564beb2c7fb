"""CPU time of a step's requests, and the delay that they cause on the round protocol's event loop.

    python -m experiments.front_end.measure --server-cores 8-11 --client-cores 12-15

The pool is a stub that acks every 0.5 s. Threads multiply matrices on every server core, without the GIL.
The result has the steps per second, the CPU time per step in the front end and on the round protocol's loop,
that loop's longest delay, and the front end's page faults per step and resident memory.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import random
import resource
import sys
import tempfile
import threading
import time
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import msgspec
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from splittune.common.credentials import create_client_context
from splittune.common.secrets import SecretsDirectory
from splittune.job.pool_settings import PoolSettings
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.messages import Ack, BeginRequest, Grant, StepPayload, SubmitRequest
from splittune.server.frontend import supervisor
from splittune.server.frontend.link import Start
from splittune.server.frontend.supervisor import Backend, FrontEndSupervisor
from splittune.server.interface import Permit, Receipt
from splittune.server.statistics.counters import ServerStatistics
from tests.support.jobs import copy_tiny_job

ROUND_SECONDS = 0.5
ACK_DELAY_SECONDS = 0.7  # With the wait for a round, as in a pool near its capacity.
INTERVAL_SECONDS = 2.6
WARM_UP_SECONDS = 7.0
PERMIT = Permit(version=0, upload_url=None, server_list_hash=0, ack_timeout_seconds=5.0)


class StubGateway:
    def __init__(self):
        self.step_count = 0
        self._commit = asyncio.Event()

    async def run_rounds(self):
        while True:
            await asyncio.sleep(ROUND_SECONDS)
            commit, self._commit = self._commit, asyncio.Event()
            commit.set()

    async def begin_step(self, *arguments):
        return PERMIT

    async def submit_step(self, caller, upload):
        assert upload.rejection is None
        self.step_count += 1
        await asyncio.sleep(ACK_DELAY_SECONDS)
        await self._commit.wait()
        fields = {"step_number": 1, "seed": 1, "scalar": 0.5, "scored_version": 0, "staleness": 0}
        ack = Ack(sequence=1, payload_hash=upload.payload_hash, **fields)
        return Receipt(ack=ack, next_permit=PERMIT if upload.requests_next_grant else None)


async def serve_in_child(arguments, settings, secrets, gateway):
    start, statistics = Start(settings, str(secrets.path), ""), ServerStatistics(settings.pool)
    backend = Backend(
        start=start,
        gateway=gateway,
        describe_job=None,
        complete_tree=None,
        claim_credential=None,
        assign_site=lambda caller: caller,
        is_near_capacity=lambda: arguments.near_capacity,
        statistics=statistics,
    )
    await FrontEndSupervisor(f"127.0.0.1:{arguments.port}").serve_calls(backend)


async def run_device(arguments, settings, secrets, context, payloads, index, delay_seconds, grant_seconds):
    async def send_request(path, message):
        body = msgspec.msgpack.encode(message)
        head = f"POST {path} HTTP/1.1\r\nHost: pool\r\nAccept-Encoding: identity\r\n"
        head += "Prefer: processing\r\n" * (not arguments.no_heartbeats)
        head += f"Authorization: {credential.authorization}\r\nContent-Type: application/msgpack\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode())
        part_bytes = -(-len(body) // arguments.upload_parts) if len(body) > 2_000 else len(body)
        for offset in range(0, len(body), part_bytes):
            await asyncio.sleep(0.02 * bool(offset))
            writer.write(body[offset : offset + part_bytes])
        while b" 102 " in (response_head := await reader.readuntil(b"\r\n\r\n"))[:16]:
            pass
        size_bytes = int(response_head.partition(b"Content-Length: ")[2].split()[0])
        return msgspec.msgpack.decode(await reader.readexactly(size_bytes), type=Grant | Ack)

    credential = secrets.issue_credential(f"device-{index}")
    await asyncio.sleep(delay_seconds)
    due_time = time.monotonic()
    reader, writer = await asyncio.open_connection("127.0.0.1", arguments.port, ssl=context)
    identity = {"job_id": settings.job_id, "base_digest": settings.base_digest, "device_id": credential.id}
    begin = BeginRequest(sequence=1, chain_hash=bytes(16), **identity)
    grant = await send_request("/v1/begin", begin)
    grant_seconds.append(time.monotonic() - due_time)
    while index < arguments.rate * INTERVAL_SECONDS:
        grant = grant or await send_request("/v1/begin", begin)
        await asyncio.sleep(0.15)
        submit = SubmitRequest(
            ticket=grant.ticket,
            payload=random.choice(payloads),
            requests_next_grant=not arguments.no_next_grant,
        )
        grant = (await send_request("/v1/submit", submit)).next_grant
        due_time = max(due_time + INTERVAL_SECONDS, time.monotonic() + INTERVAL_SECONDS / 2)
        await asyncio.sleep(due_time - time.monotonic())
    await asyncio.Event().wait()


def run_clients(arguments, settings, secrets, shard_index, results):
    async def run_devices():
        device_count, tasks = round(arguments.rate * INTERVAL_SECONDS), []
        for index in range(shard_index, device_count + arguments.storm, len(arguments.client_cores)):
            is_storm = index >= device_count
            delay_seconds = 2 + random.uniform(0, INTERVAL_SECONDS) + is_storm * WARM_UP_SECONDS
            times = grant_seconds if is_storm else []
            device = run_device(arguments, settings, secrets, context, payloads, index, delay_seconds, times)
            tasks.append(asyncio.create_task(device))
        await asyncio.sleep(2 + WARM_UP_SECONDS + arguments.seconds)
        results.put(grant_seconds)
        await asyncio.Event().wait()

    os.sched_setaffinity(0, arguments.client_cores)
    gc.disable()
    context, grant_seconds, payloads = create_client_context(secrets.ca_certificate), [], []
    for count in (
        np.random.lognormal(np.log(arguments.tokens) - 0.18, 0.6, 200).clip(1, 256).round().astype(int)
    ):
        passes = np.random.randn(2, count, settings.architecture.hidden_size).astype(np.float32)
        plus, minus = encode_passes(passes, DEFAULT_ENCODING)
        fields = {"note_lengths": np.array([count], "<u2").tobytes(), "labels": bytes(4 * count)}
        payloads.append(StepPayload(**fields, plus=plus, minus=minus, encoding=DEFAULT_ENCODING))
    uvloop.run(run_devices())


def multiply_matrices():
    os.nice(5)  # Per thread, as in the engine.
    left, right = np.ones((4096, 1024), np.float32), np.ones((1024, 2048), np.float32)
    output = left @ right
    while True:
        np.matmul(left, right, out=output)


async def measure_server(arguments, settings, secrets, client_ids):
    def find_front_end():
        return next(child for child in psutil.Process().children() if child.pid not in client_ids)

    def read_counters():
        directory = Path(f"/proc/{find_front_end().pid}")
        front_end_seconds = int((directory / "schedstat").read_text().split()[0]) / 1e9
        fault_count = int((directory / "stat").read_text().split()[9])
        loop_fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        return np.array([time.thread_time(), front_end_seconds, fault_count, loop_fault_count])

    gateway = StubGateway()
    compute_threads = [
        threading.Thread(target=multiply_matrices, daemon=True) for _ in arguments.server_cores
    ]
    for thread in compute_threads:
        thread.start()
    coroutines = gateway.run_rounds(), serve_in_child(arguments, settings, secrets, gateway)
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    await asyncio.sleep(2 + WARM_UP_SECONDS)
    while not arguments.storm and gateway.step_count < 3 * arguments.rate * INTERVAL_SECONDS:
        await asyncio.sleep(0.1)  # On a busy machine, devices take longer to connect.
    initial_step_count = gateway.step_count
    before, lags, end_time = read_counters(), [], time.monotonic() + arguments.seconds
    while (start_time := time.monotonic()) < end_time:
        await asyncio.sleep(0.05)
        lags.append(time.monotonic() - start_time - 0.05)
    assert not any(task.done() for task in tasks)
    step_count = gateway.step_count - initial_step_count
    loop_seconds, front_end_seconds, fault_count, loop_fault_count = (read_counters() - before) / step_count
    return {
        "rate": round(step_count / arguments.seconds),
        "front_end_ms": round(1e3 * front_end_seconds, 3),
        "loop_ms": round(1e3 * loop_seconds, 3),
        "max_lag_ms": round(1e3 * max(lags)),
        "faults": round(fault_count, 1),
        "loop_faults": round(loop_fault_count, 1),
        "resident_mb": find_front_end().memory_info().rss // 10**6,
    }


def parse_cores(text):
    first, last = map(int, text.split("-"))
    return list(range(first, last + 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--server-cores", type=parse_cores, required=True)
    parser.add_argument("--client-cores", type=parse_cores, required=True)
    parser.add_argument("--port", type=int, default=9443)
    parser.add_argument("--rate", type=int, default=750, help="steps per second")
    parser.add_argument("--tokens", type=int, default=32, help="mean per step")
    parser.add_argument("--upload-parts", type=int, default=3, help="an upload arrives in parts, 20 ms apart")
    parser.add_argument("--no-next-grant", action="store_true", help="two requests per step")
    parser.add_argument("--no-heartbeats", action="store_true")
    parser.add_argument("--no-batching", action="store_true")
    parser.add_argument("--near-capacity", action="store_true", help="the server's messages pace the batches")
    parser.add_argument("--storm", type=int, default=0, help="further devices that connect and call begin")
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    directory = tempfile.TemporaryDirectory()
    job = copy_tiny_job(Path(directory.name, "job"))
    settings, secrets = job.load_settings(), SecretsDirectory(job.secrets_directory)
    settings = replace(
        settings,
        architecture=replace(settings.architecture, hidden_size=512, head_count=8),
        device=replace(settings.device, max_step_tokens=256),
        pool=PoolSettings(),
        max_activation=590.0,
    )
    if arguments.no_batching:
        script = "from splittune.server.frontend import process as p\n"
        script += "p._MIN_BATCHED_REQUESTS_PER_SECOND = 1e9; p.main()"
        supervisor.FRONT_END_COMMAND = (sys.executable, "-c", script)
    results = multiprocessing.Queue()
    clients = [
        multiprocessing.Process(target=run_clients, args=(arguments, settings, secrets, index, results))
        for index in range(len(arguments.client_cores))
    ]
    for client in clients:
        client.start()
    try:
        os.sched_setaffinity(0, arguments.server_cores)
        sys.setswitchinterval(0.0005)
        gc.freeze()
        gc.set_threshold(700, 10, 100)
        client_ids = [client.pid for client in clients]
        row = uvloop.new_event_loop().run_until_complete(
            measure_server(arguments, settings, secrets, client_ids)
        )
        if grant_seconds := [seconds for _ in clients for seconds in results.get()]:
            row |= {
                "grants": len(grant_seconds),
                "max_seconds": round(max(grant_seconds), 2),
            }
        print(json.dumps(row), flush=True)
    finally:
        for client in clients:
            client.kill()
    directory.cleanup()
    os._exit(0)  # The threads never return.


if __name__ == "__main__":
    main()
