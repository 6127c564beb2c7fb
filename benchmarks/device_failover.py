"""Measure devices' latency while a third of the servers fail: python -m benchmarks.device_failover

Threads run the production client against a local pool of the tests' tiny model, and lose a fraction of the
packets that they receive. Targets: 2 s after `--fault kill`, and 3 s after `--fault silence` (SIGSTOP).
`--fault slow` stops etcd instead, so every server is slow and none is silent; no upload should repeat.
"""

import argparse
import contextlib
import json
import random
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from splittune.common.secrets import SecretsDirectory
from splittune.device import Device, DeviceOptions, FrontRuntime
from splittune.device.state import ComputedStep, DeviceState
from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.events import AckEvent, Event, SubmitEvent
from splittune.protocol.messages import Encoding
from tests.support.etcd import EtcdCluster
from tests.support.faults.control import drop_incoming_packets, wrap_function
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import build_payload

_INTERVAL_SECONDS = 2.6
_WARMUP_SECONDS = 12.0
_WINDOW_SECONDS = 10.0
_ETCD_PAUSE_SECONDS = 2.0


class _ConstantState(DeviceState):
    def __init__(self, hidden_size: int) -> None:
        self._step = ComputedStep(build_payload(hidden_size, token_count=32))

    def compute_step(self, seed: int, encoding: Encoding) -> ComputedStep:
        return self._step


def run_device(
    pool: LocalPool, runtime: FrontRuntime, directory: Path, index: int, end_time: float
) -> list[Event]:
    events: list[Event] = []
    with Device(
        pool.urls[index % len(pool.urls)],
        SecretsDirectory(pool.job.secrets_directory).issue_credential(f"device-{index}"),
        directory / f"device-{index}",
        runtime=runtime,
        options=DeviceOptions(on_event=events.append),
        state=_ConstantState(runtime.manifest.hidden_size),
    ) as device:
        due_time = time.time() + random.uniform(0, _INTERVAL_SECONDS)
        while due_time < end_time:
            time.sleep(max(0, due_time - time.time()))
            device.run_step(due_time, timeout_seconds=60)
            due_time = max(due_time + _INTERVAL_SECONDS, time.time())
    return events


def summarize_devices(event_lists: list[list[Event]], start_time: float, end_time: float) -> dict[str, float]:
    """Describe the steps that were in progress between start_time and end_time."""
    latencies, upload_count = [], 0
    for events in event_lists:
        acks = [event for event in events if isinstance(event, AckEvent)]
        acks = [ack for ack in acks if ack.time > start_time and ack.due_time < end_time]
        latencies += [ack.time - ack.due_time for ack in acks]
        sequences = {ack.sequence for ack in acks}
        upload_count += sum(
            isinstance(event, SubmitEvent) and event.sequence in sequences for event in events
        )
    return {
        "step_count": len(latencies),
        "uploads_per_step": round(upload_count / len(latencies), 3),
        "p99_seconds": round(float(np.quantile(latencies, 0.99)), 2),
        "max_seconds": round(max(latencies), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["kill", "silence", "slow"], required=True)
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--devices", type=int, default=300)
    parser.add_argument("--packet-loss", type=float, default=0.02)
    arguments = parser.parse_args()

    with (
        tempfile.TemporaryDirectory(prefix="splittune-") as name,
        EtcdCluster(Path(name) / "etcd", member_count=1) as etcd,
        LocalPool(
            copy_tiny_job(Path(name) / "job", training={"token_budget": 10**8}),
            Path(name) / "pool",
            server_count=arguments.servers,
            thread_count=1,
            etcd_endpoints=etcd.endpoints,
            is_temporary=True,
        ) as pool,
        ThreadPoolExecutor(arguments.devices) as executor,
    ):
        pool.start_servers()

        @wrap_function(socket.socket, "connect")
        def connect_with_loss(connect, tcp_socket, address):
            drop_incoming_packets(tcp_socket, arguments.packet_loss)
            connect(tcp_socket, address)

        runtime, fault_time = FrontRuntime(pool.job.bundle_directory), time.time() + _WARMUP_SECONDS
        end_time = fault_time + _WINDOW_SECONDS
        futures = [
            executor.submit(run_device, pool, runtime, Path(name), index, end_time)
            for index in range(arguments.devices)
        ]
        time.sleep(fault_time - time.time())
        failed_indexes = random.sample(range(arguments.servers), arguments.servers // 3)
        if arguments.fault == "slow":
            etcd.pause_member(0)
            time.sleep(_ETCD_PAUSE_SECONDS)
            etcd.resume_member(0)
        with contextlib.ExitStack() as stack:
            for index in failed_indexes if arguments.fault != "slow" else ():
                server = psutil.Process(pool.servers[index].get_process().pid)
                for process in [server, *server.children(recursive=True)]:
                    if arguments.fault == "kill":
                        with contextlib.suppress(psutil.NoSuchProcess):
                            process.kill()
                    else:
                        process.suspend()
                        stack.callback(process.resume)
            event_lists = [future.result() for future in futures]
        failed_urls = {pool.urls[index] for index in failed_indexes}

    groups: dict[bool, list[list[Event]]] = {True: [], False: []}
    for events in event_lists:
        urls = [event.url for event in events if isinstance(event, SubmitEvent) and event.time < fault_time]
        groups[urls[-1] in failed_urls].append(events)
    results = {
        "before": summarize_devices(event_lists, fault_time - 7, fault_time - 2),
        "devices_of_failed_servers": summarize_devices(groups[True], fault_time, end_time),
        "other_devices": summarize_devices(groups[False], fault_time, end_time),
    }
    print(json.dumps(results))


if __name__ == "__main__":
    main()
