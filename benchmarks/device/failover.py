"""Measure devices' latency while servers fail.

    unshare --map-root-user --net python -m benchmarks.device.failover --fault partition

Threads run the production client against a local pool of the tests' tiny model, through a link with delay
and loss. The faults are `kill`; `silence`, in which the servers stop and answer no packet, as after a power
loss; and `partition`, in which they lose their peers but not their devices. The target is 95% of steps within
2 s in the worst 10 s. `slow` stops etcd instead, so every server is slow; no upload should repeat.
"""

import argparse
import json
import random
import tempfile
import time
from collections.abc import MutableSequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.support.lossy_link import REMOTE_HOST, open_lossy_link
from splittune.common.credentials import Credential
from splittune.device import Device, DeviceOptions, FrontRuntime
from splittune.device.state import ComputedStep, DeviceState
from splittune.protocol.events import AckEvent, Event, SubmitEvent
from splittune.protocol.messages import Encoding
from tests.support.faults.deployment import Deployment
from tests.support.raw_devices import build_payload

_INTERVAL_SECONDS = 2.6
_WARMUP_SECONDS = 14.0
_WINDOW_SECONDS = 10.0
_ETCD_PAUSE_SECONDS = 2.0


class _ConstantState(DeviceState):
    def __init__(self, hidden_size: int) -> None:
        self._step = ComputedStep(build_payload(hidden_size, token_count=32))

    def compute_step(self, seed: int, encoding: Encoding) -> ComputedStep:
        return self._step


def run_device(
    url: str, credential: Credential, runtime: FrontRuntime, directory: Path, end_time: float
) -> list[Event]:
    events: list[Event] = []
    with Device(
        url,
        credential,
        directory / credential.id,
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
    """Describe the steps that were due between start_time and end_time."""
    latencies, upload_count = [], 0
    for events in event_lists:
        acks = [event for event in events if isinstance(event, AckEvent)]
        acks = [ack for ack in acks if start_time <= ack.due_time < end_time]
        latencies += [ack.time - ack.due_time for ack in acks]
        sequences = {ack.sequence for ack in acks}
        upload_count += sum(
            isinstance(event, SubmitEvent) and event.sequence in sequences for event in events
        )
    return {
        "step_count": len(latencies),
        "uploads_per_step": round(upload_count / len(latencies), 3),
        "percent_within_2_seconds": round(100 * float(np.mean(np.array(latencies) <= 2)), 1),
        "p99_seconds": round(float(np.quantile(latencies, 0.99)), 2),
        "max_seconds": round(max(latencies), 2),
    }


def inject_fault(
    fault: str, deployment: Deployment, failed_indexes: list[int], is_blocked: MutableSequence[bool]
) -> None:
    if fault == "slow":
        deployment.etcd.pause_member(0)
        time.sleep(_ETCD_PAUSE_SECONDS)
        deployment.etcd.resume_member(0)
    elif fault == "partition":
        other_indexes = set(range(len(deployment.pool.servers))) - set(failed_indexes)
        deployment.block_messages(failed_indexes, other_indexes)
        deployment.block_messages(other_indexes, failed_indexes)
    elif fault == "kill":
        deployment.kill_servers(failed_indexes)
    else:
        for index in failed_indexes:
            is_blocked[int(deployment.pool.servers[index].address.rpartition(":")[2])] = True
            deployment.pool.pause_server(index)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--fault", choices=["kill", "silence", "partition", "slow"], required=True)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--failed-servers", type=int, default=3)
    parser.add_argument("--devices", type=int, default=400)
    parser.add_argument("--packet-loss", type=float, default=0.02)
    parser.add_argument("--round-trip-seconds", type=float, default=0.04)
    arguments = parser.parse_args()

    with (
        open_lossy_link(arguments.round_trip_seconds, arguments.packet_loss) as is_blocked,
        tempfile.TemporaryDirectory(prefix="splittune-") as name,
        # The reference model's rounds take about this long under a moderate load.
        Deployment(
            Path(name),
            server_count=arguments.servers,
            device_count=0,
            pool_settings={"min_round_seconds": 0.3, "snapshot_interval_versions": 32},
        ) as deployment,
        ThreadPoolExecutor(arguments.devices) as executor,
    ):
        pool = deployment.pool
        urls = [url.replace("127.0.0.1", REMOTE_HOST) for url in pool.urls]
        for server, url in zip(pool.servers, urls, strict=True):
            server.extra_arguments = [f"--listen=0.0.0.0:{url.rpartition(':')[2]}", f"--advertise-url={url}"]
        deployment.start_servers()
        runtime, start_time = FrontRuntime(pool.job.bundle_directory), time.time()
        fault_time = start_time + _WARMUP_SECONDS
        futures = [
            executor.submit(
                run_device,
                urls[index % len(urls)],
                pool.secrets.issue_credential(f"device-{index}"),
                runtime,
                Path(name),
                fault_time + _WINDOW_SECONDS,
            )
            for index in range(arguments.devices)
        ]
        if (remaining_seconds := fault_time - time.time()) < 0:
            raise SystemExit(f"the devices took over {_WARMUP_SECONDS:g} s to start; use fewer --devices")
        time.sleep(remaining_seconds)
        failed_indexes = random.sample(range(arguments.servers), arguments.failed_servers)
        inject_fault(arguments.fault, deployment, failed_indexes, is_blocked)
        event_lists = [future.result() for future in futures]

    window_start_time = fault_time - 2  # Earlier steps were acked or late before the fault.
    results = {
        "first_steps": summarize_devices(event_lists, start_time, start_time + _INTERVAL_SECONDS),
        "before": summarize_devices(event_lists, fault_time - 7, window_start_time),
        "fault": summarize_devices(event_lists, window_start_time, window_start_time + _WINDOW_SECONDS),
    }
    print(json.dumps(results))


if __name__ == "__main__":
    main()
