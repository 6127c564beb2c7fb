"""Inject overlapping random faults into real processes, then verify.

    python -m benchmarks.faults.random_faults

A seed fixes the sequence of faults, but not the timing of the processes.
"""

import argparse
import random
import shutil
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tests.support.faults.deployment import Deployment

_SERVER_COUNT = 5
_SERVER_FAULTS = {
    "blocked etcd": {"is_etcd_blocked": True},
    "lost commit reply": {"is_commit_reply_lost": True},
    "slow compute": {"compute_delay_seconds": 6.0},
    "slow disk": {"sync_delay_seconds": 2.0},
    "full disk": {"is_disk_full": True},
}
_PROCESS_FAULTS = ("kill", "power loss", "planned stop", "pause", "partition")


def inject_server_fault(
    deployment: Deployment, rng: random.Random, index: int, name: str
) -> Callable[[], None]:
    """Return the function that ends the fault."""
    pool, fault_file = deployment.pool, deployment.server_faults[index]
    if name in _SERVER_FAULTS:
        fault_file.set_faults(**_SERVER_FAULTS[name])
        return fault_file.set_faults
    if name == "partition":
        other_indexes = [other for other in range(_SERVER_COUNT) if other != index]
        deployment.block_messages([index], rng.sample(other_indexes, rng.randint(1, len(other_indexes))))
        return fault_file.set_faults
    if name == "pause":
        pool.pause_server(index)
        return partial(pool.resume_server, index)
    if name == "planned stop":
        assert pool.stop_server(index) == 0, pool.servers[index].describe_log()
    else:
        pool.kill_server(index)
    if name == "power loss":
        deployment.drop_unsynced_writes(index)
    return partial(pool.start_server, index)


def run_burst(deployment: Deployment, rng: random.Random, counts: Counter[str]) -> None:
    """Start faults on 1 to 5 servers, a device and perhaps etcd; end them in random order; await recovery."""
    device = rng.choice(deployment.devices)
    device.kill_process()
    repairs: list[Callable[[], None]] = [device.start_process]
    counts["device kill"] += 1
    for index in rng.sample(range(3), rng.choice([0, 0, 1, 2, 3])):
        deployment.etcd.kill_member(index)
        repairs.append(partial(deployment.etcd.start_member, index))
        counts["etcd kill"] += 1
    for index in rng.sample(range(_SERVER_COUNT), rng.randint(1, _SERVER_COUNT)):
        name = rng.choice([*_SERVER_FAULTS, *_PROCESS_FAULTS])
        repairs.append(inject_server_fault(deployment, rng, index, name))
        counts[name] += 1
        time.sleep(rng.expovariate(1))
    for repair in rng.sample(repairs, len(repairs)):
        time.sleep(rng.expovariate(1))
        repair()
    deployment.wait_for_members(range(_SERVER_COUNT))
    deployment.wait_for_progress(step_count=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--minutes", type=float, default=10.0)
    arguments = parser.parse_args()

    rng, counts = random.Random(arguments.seed), Counter[str]()
    directory = Path(tempfile.mkdtemp(prefix="splittune-faults-"))
    print(f"seed={arguments.seed}; a failed run leaves its logs in {directory}", flush=True)
    with Deployment(directory, server_count=_SERVER_COUNT, device_count=8, etcd_member_count=3) as deployment:
        deployment.start_training()
        for device in deployment.devices[:4]:
            device.fault_file.set_faults(request_loss=0.05, ack_loss=0.1, duplicate_delays_seconds=(0.0, 2.0))
        deadline = time.monotonic() + 60 * arguments.minutes
        while time.monotonic() < deadline:
            run_burst(deployment, rng, counts)
        deployment.assert_promises_hold()
        record = deployment.read_record()
    shutil.rmtree(directory)
    print(f"P1 to P5 hold for {record.step_count} steps, {record.epoch} epochs and {counts.total()} faults")
    print(dict(counts))


if __name__ == "__main__":
    main()
