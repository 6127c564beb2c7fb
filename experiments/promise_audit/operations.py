"""Operator procedures under load. Each asserts what the manual says about it."""

import asyncio
import json
import shutil
import time

from experiments.promise_audit.front import Front
from experiments.promise_audit.recorder import Exchange, Record
from experiments.promise_audit.workload import Workload


def _select_exchanges(workload: Workload, start_time: float) -> list[Exchange]:
    return [item for item in workload.recorder.record.exchanges if item.sent_time > start_time]


async def _wait_for_cause(workload: Workload, cause: str) -> None:
    start_time = time.monotonic()
    while not any(item.response.get("cause") == cause for item in _select_exchanges(workload, start_time)):
        await asyncio.sleep(0.3)


async def overload_pool(workload: Workload) -> None:
    stop = asyncio.Event()
    devices = [workload.build_device(index) for index in range(100, 500)]
    for device in devices:
        device.max_note_count = 6
    burst = asyncio.gather(*(device.run_steps(0.2, stop) for device in devices))
    try:
        await asyncio.wait_for(_wait_for_cause(workload, "overloaded"), 20)
        await asyncio.sleep(3)
    finally:
        stop.set()
        await burst


async def revoke_device(workload: Workload) -> None:
    await workload.run_operator_command("revoke", "--device-id=device-5")
    start_time = time.monotonic()
    before = await workload.call_operator("device?device_id=device-5")
    await _wait_for_cause(workload, "revoked")
    await asyncio.sleep(1)
    after = await workload.call_operator("device?device_id=device-5")
    statuses = {item.status for item in _select_exchanges(workload, start_time) if item.actor == "device-5"}
    assert 200 not in statuses, "a revoked device received status 200"
    assert before["acked_step_count"] == after["acked_step_count"], "a step committed after the revocation"


async def pause_and_resume(workload: Workload) -> None:
    paused = await workload.run_operator_command("pause")
    await _wait_for_cause(workload, "paused")
    await asyncio.sleep(1)
    current = await workload.call_operator("version")
    await workload.run_operator_command("resume")
    assert current["step_count"] == paused["step_count"], f"{paused=} {current=}"


async def finish_and_extend(workload: Workload) -> None:
    initial = await workload.call_operator("version")
    token_budget = initial["token_count"] + 1500
    await workload.call_operator("commands", {"type": "set_token_budget", "token_budget": token_budget})
    await _wait_for_cause(workload, "finished")
    finished = await workload.call_operator("version")
    await asyncio.sleep(1)
    current = await workload.call_operator("version")
    await workload.run_operator_command("extend", f"--token-budget={initial['budget_changes'][0][1]}")
    assert token_budget <= finished["token_count"] == current["token_count"], f"{finished=} {current=}"


async def pin_and_back_up(workload: Workload) -> None:
    deployment = workload.deployment
    pinned = await workload.run_operator_command("pin")
    assert (await workload.call_operator("checkpoint/pinned"))["version"] == pinned["version"]
    before = await workload.call_operator("version")
    options = [
        deployment.job_option,
        *deployment.url_options,
        f"--output-directory={workload.directory}/backup",
    ]
    backup = json.loads(await deployment.run_command("backup", *options, "--json"))
    assert backup["step_count"] >= before["step_count"], f"{before=} {backup=}"


async def recover_deleted_etcd(workload: Workload) -> None:
    deployment = workload.deployment
    await deployment.kill_servers_and_etcd()
    for index in range(3):
        shutil.rmtree(workload.directory / f"etcd-{index}")
    deployment.start_etcd()
    deployment.delete_disks([0])

    async def inspect_log(index: int) -> str:
        path = f"{workload.directory}/report-{index}.json"
        options = [deployment.job_option, *deployment.get_member_options(index), f"--output-file={path}"]
        await deployment.run_command("inspect-log", *options)
        return path

    paths = await asyncio.gather(*map(inspect_log, deployment.indexes[1:]))
    options = [deployment.job_option, *deployment.etcd_options, "--lost-member=server-0"]
    await deployment.run_command("recover-metadata", *paths, *options)
    deployment.start_servers(deployment.indexes)


async def check_pin_and_revocation(workload: Workload) -> None:
    expected = (await workload.call_operator("status"))["pinned_checkpoint"]["version"]
    for url in workload.deployment.urls:
        assert (await workload.call_operator("checkpoint/pinned", url=url))["version"] == expected
    assert (await workload.build_device(5).begin_step()).get("cause") == "revoked"


async def restore_backup(workload: Workload, record: Record) -> None:
    """Replace the pool by its backup. record is that of the old pool, and the clients have stopped."""
    deployment = workload.deployment
    await deployment.stop_servers(deployment.indexes)
    deployment.delete_disks(deployment.indexes)
    deployment.etcd_options.append("--etcd-prefix=/splittune/restored/")
    options = [*deployment.get_member_options(1), *deployment.etcd_options, "--json"]
    backup = json.loads(
        await deployment.run_command("restore", f"--backup-directory={workload.directory}/backup", *options)
    )
    deployment.start_servers(deployment.indexes)
    await workload.wait_for_all_servers()
    await workload.run_operator_command("confirm-access")
    restored = await workload.call_operator("checkpoint")
    assert restored["step_count"] == backup["step_count"]
    for checkpoint in (restored, await workload.call_operator("checkpoint/pinned")):
        for item in record.exchanges:
            if "digest" in item.response and item.response["step_count"] == checkpoint["step_count"]:
                assert item.response["digest"] == checkpoint["digest"], f"{checkpoint=} {item=}"
    assert record.step_records.startswith(await workload.read_step_records())
    await check_pin_and_revocation(workload)
    later_actors = {
        item.actor for item in record.exchanges if item.response.get("step_number", 0) > backup["step_count"]
    }
    devices = workload.devices[6:-2]  # Excludes the clones and the revoked device.
    for device in devices:
        if device.credential["id"] in later_actors and device.front.sequence:
            response = await device.begin_step()
            assert response.get("cause") == "diverged", f"{response=}"
            device.front = Front(workload.bundle)
    stop = asyncio.Event()
    steps = asyncio.gather(*(device.run_steps(0.1, stop) for device in devices))
    await workload.wait_for_steps()
    steps.cancel()
    await asyncio.gather(steps, return_exceptions=True)
