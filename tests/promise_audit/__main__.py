"""Record a pool's clients under faults, then check the record. Needs Linux, root, iproute2 and etcd.

    python -m tests.promise_audit disks --job-directory JOB --output-directory NEW_DIRECTORY

The run has its own network and PID namespaces. `run.sh` runs every suite. Results: journal/2080.
"""

import argparse
import asyncio
import os
import resource
import shutil
import sys
import time
import traceback
from collections.abc import Awaitable
from pathlib import Path

import msgspec

from splittune.common.secrets import create_secrets
from tests.promise_audit import (
    disks,
    enrollment,
    faults,
    large_rounds,
    operations,
    slow_servers,
    steering,
    streaming,
)
from tests.promise_audit.deployment import Deployment
from tests.promise_audit.recorder import Record
from tests.promise_audit.workload import Workload

_SCENARIO_TIMEOUT_SECONDS = 120
_TIMEOUT_FACTORS = {"submit_large_batches": 2, "verify_deeply": 2}  # These are limited by the CPU.
# These have four faults each.
_TIMEOUT_FACTORS |= dict.fromkeys(["enroll_and_renew_during_faults", "change_settings", "revert_weights"], 3)
_SUITES = {
    "disks": [
        faults.kill_coordinator,
        faults.kill_front_ends,
        faults.pause_front_end,
        faults.pause_coordinator,
        faults.kill_all_and_delete_two_disks,
        operations.wait_for_rehearsal,
        operations.export_model,
    ],
    "old-disks": [
        faults.withhold_all_copies,  # First, since a server that has run in a smaller pool has every tile.
        faults.stop_server_and_copy_disk,
        faults.restart_with_old_and_empty_disks,
        faults.restart_all_with_old_and_corrupt_disks,
    ],
    "links": [
        faults.isolate_coordinator,
        faults.partition_minority,
        faults.block_one_link,
        faults.block_coordinator_from_etcd,
        faults.kill_etcd_quorum,
        faults.pause_etcd,
        operations.submit_late_steps,
    ],
    "random": [faults.inject_overlapping_faults] * 4,
    "operations": [
        operations.revoke_device,
        operations.pin_and_back_up,
        operations.pause_and_resume,
        operations.finish_and_extend,
        operations.recover_deleted_etcd,
        operations.check_pin_and_revocation,
    ],
    "replacement": [
        operations.revoke_device,
        operations.pin_and_back_up,
        faults.replace_every_server,
        operations.check_pin_and_revocation,
        operations.export_model,
    ],
    "float32": [
        faults.copy_all_disks,
        slow_servers.submit_backlog,
        faults.kill_coordinator,
        *[faults.inject_overlapping_faults] * 2,
        faults.kill_all_and_delete_two_disks,
    ],
    "slow": [
        slow_servers.starve_server,
        slow_servers.stall_server_until_demoted,
        slow_servers.wait_for_every_server_to_compute,
    ],
    "history": [
        operations.revoke_device,
        operations.pin_and_back_up,
        faults.replace_zones_during_slow_history_copies,
        operations.restore_etcd_with_stale_zone,
        operations.check_pin_and_revocation,
        operations.export_model,
    ],
    "handover": [
        operations.revoke_device,
        operations.pin_and_back_up,
        operations.stop_and_erase_history_holders,
        operations.check_pin_and_revocation,
        operations.export_model,
    ],
    "reference": [
        faults.kill_coordinator,
        faults.pause_coordinator,
        faults.isolate_coordinator,
        faults.kill_all_and_delete_two_disks,
        operations.overload_pool,
    ],
    "file-systems": [
        disks.cut_power,
        disks.fail_two_disks,
        disks.freeze_disk,
        disks.fill_disks,
        disks.fail_all_disks,
        *[disks.cut_power] * 3,
    ],
    "streaming": [
        streaming.kill_coordinator_during_bursts,
        streaming.inject_faults_during_bursts,
        *[streaming.destroy_servers_before_states_arrive] * 3,
        streaming.cut_power_before_states_arrive,
    ],
    "enrollment": [enrollment.enroll_and_renew_during_faults],
    "steering": [steering.change_settings, steering.revert_weights, faults.kill_all_and_delete_two_disks],
    "24-servers": [
        faults.kill_coordinator,
        faults.pause_coordinator,
        faults.isolate_coordinator,
        faults.block_one_link,
        faults.partition_minority,
        faults.destroy_zone,
        faults.inject_overlapping_faults,
        faults.kill_all_and_delete_two_disks,
    ],
    "large-rounds": [large_rounds.submit_large_batches, large_rounds.wait_for_recomputed_rehearsal],
}
_ROLLBACKS = {"operations": operations.restore_backup, "float32": operations.roll_back_all_disks}
# With 7 servers, one zone has enough servers to form a pool by itself.
_SERVER_COUNTS = {"slow": 8, "history": 7, "handover": 7, "reference": 3, "large-rounds": 3}
_SERVER_COUNTS |= {"streaming": 6, "24-servers": 24}
_SUITES_WITH_FILE_SYSTEMS = ("file-systems", "streaming", "enrollment", "steering")
_ADDITIONAL_COVERAGE = {
    "slow": [
        "recomputed rounds with dropped steps",
        *(f"recomputed rounds with demotion={level}" for level in ("NO_TILES", "NO_STEPS")),
        "recomputed rounds that left out a member",
    ],
    "float32": ["recomputed rounds with steps of the previous version"],
    "streaming": [
        "recomputed rounds with streamed steps",
        "recomputed rounds with steps of the previous version",
        "recomputed rounds with a result before all optimizer states",
    ],
    "steering": ["replays of a revert"],
    "history": ["replays of a weight decay past the horizon"],
    "large-rounds": ["recomputed large batches", "controls with large batches"],
}


async def record_scenario(
    record: Record, name: str, scenario: Awaitable[None], timeout_factor: int = 1
) -> bool:
    """Return whether the scenario succeeded."""
    result = {"name": name, "start_time": time.monotonic(), "error": None}
    try:
        await asyncio.wait_for(
            scenario, _SCENARIO_TIMEOUT_SECONDS * _TIMEOUT_FACTORS.get(name, timeout_factor)
        )
    except Exception:
        result["error"] = traceback.format_exc()
    result["end_time"] = time.monotonic()
    record.scenarios.append(result)
    duration_seconds = result["end_time"] - result["start_time"]
    print(time.strftime("%T"), f"{name}: {duration_seconds:.1f} s", result["error"] or "", flush=True)
    return result["error"] is None


async def record_suite(suite: str, directory: Path, seed: int) -> None:
    is_reference = suite in ("reference", "large-rounds")
    sample_interval = {"reference": 12, "large-rounds": 4, "streaming": 3}.get(suite, 1)
    deployment = Deployment(
        directory, _SERVER_COUNTS.get(suite, 5), 2 if is_reference else 1, sample_interval
    )
    workload = Workload(deployment, seed)
    record = workload.recorder.record
    record.sample_interval = sample_interval
    record.required_coverage += _ADDITIONAL_COVERAGE.get(suite, [])

    async def start_pool(workload: Workload) -> None:
        if suite in _SUITES_WITH_FILE_SYSTEMS:
            disks.create_file_systems(deployment)
        deployment.start_etcd()
        await deployment.create_pool()
        deployment.start_servers(deployment.indexes)
        await workload.start_clients(*((24, 0.5, 8.0) if is_reference else (40, 0.3, 1.0)))

    async def run_and_recover(scenario) -> None:
        await scenario(workload)
        await workload.wait_for_all_servers()
        await workload.wait_for_steps(80)
        if not is_reference:  # Its files take too long to search.
            deployment.retain_files()

    async def verify_history() -> None:
        await workload.stop_clients()
        await workload.call_operator("commands", {"type": "set_paused", "is_paused": True})
        await workload.call_operator("checkpoint")
        record.step_records = await workload.read_step_records()
        await operations.wait_for_three_history_copies(workload)
        print(await deployment.run_command("verify", str(directory), *deployment.url_options), flush=True)

    timeout_factor = 3 if suite == "24-servers" else 1  # Their starts share a few cores.
    for scenario in (start_pool, operations.wait_for_rehearsal, *_SUITES[suite]):
        if not await record_scenario(record, scenario.__name__, run_and_recover(scenario), timeout_factor):
            break
    await record_scenario(record, "verify_history", verify_history())
    if suite == "large-rounds":
        await record_scenario(record, "verify_deeply", large_rounds.verify_deeply(workload))
    if final_scenario := _ROLLBACKS.get(suite):
        workload.recorder.record = Record()  # The pool then reuses step numbers and versions.
        await record_scenario(record, final_scenario.__name__, final_scenario(workload, record))
    await record_scenario(record, "stop_pool", deployment.stop_processes(list(deployment.processes)))
    await workload.recorder.session.close()
    deployment.retain_files()
    (directory / "record.msgpack").write_bytes(msgspec.msgpack.encode(record))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=_SUITES)
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    if os.getpid() != 1:
        os.environ |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "GOMAXPROCS": "2"}
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", *sys.orig_argv])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    directory = arguments.output_directory.resolve()
    shutil.copytree(
        arguments.job_directory, directory / "job", ignore=shutil.ignore_patterns("pool.json", "secrets")
    )
    create_secrets(directory / "job" / "secrets")
    asyncio.run(record_suite(arguments.suite, directory, arguments.seed))
    os.execv(sys.executable, [sys.executable, "-m", "tests.promise_audit.checker", str(directory)])


if __name__ == "__main__":
    main()
