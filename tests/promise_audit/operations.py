"""Operator procedures under load. Each asserts what the manual says about it."""

import asyncio
import contextlib
import itertools
import json
import os
import shutil
import signal
import time
import tomllib
from collections import Counter

import safetensors.numpy

from tests.promise_audit.client import AuditDevice
from tests.promise_audit.front import STEP_DTYPE, Front, digest_tensors, generate_note
from tests.promise_audit.recorder import Exchange, Record
from tests.promise_audit.small_segments import SEGMENT_RECORD_COUNT
from tests.promise_audit.workload import Workload

_MIN_OVERLOAD_ROUNDS = 4
_HANDOVER_DELAY_SECONDS = 25  # Longer than a server waits when the whole pool stops.
_CHECKPOINT_NAMES = {
    "gpt_neox.": "",
    "layers.": "blocks.",
    "input_layernorm": "attention_norm",
    "post_attention_layernorm": "mlp_norm",
    "attention.query_key_value": "attention_input",
    "attention.dense": "attention_output",
    "mlp.dense_h_to_4h": "mlp_input",
    "mlp.dense_4h_to_h": "mlp_output",
    "final_layer_norm": "final_norm",
    "embed_out": "head",
    "lm_head": "head",
}


def _select_exchanges(workload: Workload, start_time: float) -> list[Exchange]:
    return [item for item in workload.recorder.record.exchanges if item.sent_time > start_time]


async def _wait_for_cause(workload: Workload, cause: str) -> None:
    start_time = time.monotonic()
    while not any(item.response.get("cause") == cause for item in _select_exchanges(workload, start_time)):
        await asyncio.sleep(0.3)


async def wait_for_rehearsal(workload: Workload) -> None:
    """Return once a further generated step has committed."""

    async def count_steps() -> int:
        sites = (await workload.call_operator("status"))["sites"]
        return sum(site["acked_step_count"] for site in sites if site["site"] == "(rehearsal)")

    initial_count = await count_steps()
    while await count_steps() <= initial_count:
        await asyncio.sleep(0.5)


async def submit_late_steps(workload: Workload) -> None:
    """Upload with tickets on both sides of the staleness bound."""
    bound = (await workload.call_operator("status"))["max_staleness_versions"]
    offsets = [offset for offset in range(-12, 3) for _ in range(2)]
    devices = [workload.build_device(60 + index) for index in range(len(offsets))]
    responses = await asyncio.gather(
        *(device.submit_late_step(bound + offset) for device, offset in zip(devices, offsets, strict=True))
    )
    assert any(response.get("cause") == "stale" for response in responses), f"{responses=}"
    assert any(response.get("type") == "ack" for response in responses), f"{responses=}"


async def export_model(workload: Workload) -> None:
    for kind in ("average", "live"):
        await _export_weights(workload, kind)


async def _export_weights(workload: Workload, kind: str) -> None:
    """Record `splittune export` as a read, with the digest of its back under the checkpoint's names."""
    deployment = workload.deployment
    exchange = Exchange("device-3", "export", "", {}, time.monotonic())
    directory = workload.directory / f"export-{exchange.sent_time}"
    options = [deployment.job_option, *deployment.url_options, f"--output-directory={directory}", "--json"]
    options.append(f"--weights={kind}")
    summary = json.loads(await deployment.run_command("export", *options, f"--device-id={exchange.actor}"))
    exchange.received_time, exchange.status = time.monotonic(), 200
    job = tomllib.loads((workload.directory / "job/job.toml").read_text())
    back = {}
    for name, value in safetensors.numpy.load_file(directory / "model.safetensors").items():
        if "query_key_value" in name:  # Transformers interleaves the three by head.
            value = value.reshape(job["architecture"]["head_count"], 3, -1).swapaxes(0, 1)
        for source, target in _CHECKPOINT_NAMES.items():
            name = name.replace(source, target)
        if "embed_in" not in name and not (
            name.startswith("blocks") and int(name.split(".")[1]) < job["cut_layer"]
        ):
            back[name] = value
    exchange.response = summary | {"digests": {kind: digest_tensors(back)}}
    workload.recorder.record.exchanges.append(exchange)


async def overload_pool(workload: Workload) -> None:
    """Offer at once several times the steps that the servers can queue, whatever the machine's speed.

    The payloads are computed beforehand and the servers share two cores, so that they are the bottleneck.
    """
    deployment, bundle, payloads = workload.deployment, workload.bundle, []
    for seed in range(32):
        notes = [generate_note(workload.rng) for _ in range(6)]
        payloads.append(await asyncio.to_thread(bundle.build_payload, bundle.base_weights, seed, notes))
    devices, cores = list(map(workload.build_device, range(100, 1000))), os.sched_getaffinity(0)
    for index in deployment.indexes:
        deployment.set_process_cores(f"server-{index}", set(sorted(cores)[-2:]))
    await workload.wait_for_steps()
    servers = (await workload.call_operator("status"))["servers"]
    round_token_count = sum(
        server["figures"]["round_token_budget"] for server in servers if server["figures"]
    )
    offered_token_count = len(devices) * min(len(payload["labels"]) // 4 for payload in payloads)
    async with contextlib.AsyncExitStack() as stack:
        for offset in range(0, len(devices), 30):
            await asyncio.gather(
                *(stack.enter_async_context(d.hold_connection()) for d in devices[offset : offset + 30])
            )
        start_time = time.monotonic()
        await asyncio.gather(*map(AuditDevice.submit_payload, devices, itertools.cycle(payloads)))
    for index in deployment.indexes:
        deployment.set_process_cores(f"server-{index}", cores)
    actors = {device.credential["id"] for device in devices}
    counts, max_seconds = Counter(), Counter()  # By outcome. None is a timeout: no response within 5 s.
    for item in _select_exchanges(workload, start_time):
        if item.actor in actors:
            outcome = item.response.get("cause") or item.response.get("type")
            counts[outcome] += 1
            max_seconds[outcome] = max(max_seconds[outcome], round(item.received_time - item.sent_time, 1))
    print(f"{offered_token_count=}, {round_token_count=}, {counts=}, {max_seconds=}", flush=True)
    assert offered_token_count >= _MIN_OVERLOAD_ROUNDS * round_token_count, "the burst is no overload"
    assert counts["overloaded"] and counts["ack"] and not counts[None], f"{counts=}"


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
    await _recover_metadata(workload, deployment.indexes[1:], "--lost-member=server-0")


async def restore_etcd_with_stale_zone(workload: Workload) -> None:
    """The disks of one zone match a backup of etcd. Its servers must not continue from that backup."""
    deployment, etcd_names = workload.deployment, [f"etcd-{index}" for index in range(3)]
    stale_indexes = deployment.get_zone_indexes(0)
    current_indexes = [index for index in deployment.indexes if index not in stale_indexes]
    await deployment.stop_processes([*etcd_names, *(f"server-{index}" for index in stale_indexes)])
    for name in etcd_names:
        shutil.copytree(workload.directory / name, workload.directory / "etcd-backup" / name)
    deployment.start_etcd()
    await workload.wait_for_steps(200)
    await deployment.kill_servers_and_etcd()
    deployment.retain_files()
    for name in etcd_names:
        shutil.rmtree(workload.directory / name)
        (workload.directory / "etcd-backup" / name).rename(workload.directory / name)
    deployment.start_etcd()
    start_time = time.monotonic()
    for indexes in (current_indexes, stale_indexes):
        deployment.start_servers(indexes)
        assert all(await deployment.wait_for_server_exits(indexes))
        for index in indexes:
            assert "the metadata store is behind" in deployment.read_server_log(index)[-1000:], f"{index=}"
    acks = [item for item in _select_exchanges(workload, start_time) if item.response.get("type") == "ack"]
    assert not acks, f"{acks[0]=}"
    await _recover_metadata(workload, deployment.indexes)


async def _recover_metadata(workload: Workload, indexes: list[int], *extra_options: str) -> None:
    """Rebuild the pool's record from the logs of the stopped servers at indexes, and start every server."""
    deployment = workload.deployment

    async def inspect_log(index: int) -> str:
        path = f"{workload.directory}/report-{index}.json"
        options = [deployment.job_option, *deployment.get_member_options(index), f"--output-file={path}"]
        await deployment.run_command("inspect-log", *options)
        return path

    paths = await asyncio.gather(*map(inspect_log, indexes))
    options = [deployment.job_option, *deployment.etcd_options, *extra_options]
    await deployment.run_command("recover-metadata", *paths, *options)
    deployment.start_servers(deployment.indexes)


async def wait_for_three_history_copies(workload: Workload) -> None:
    """Each full segment must end up in three files, in at least two zones. The last may still be open."""
    deployment = workload.deployment
    segment_count = (await workload.call_operator("version"))["step_count"] // SEGMENT_RECORD_COUNT - 1
    assert segment_count > 0
    for segment in range(segment_count):
        paths = [
            deployment.get_data_directory(index) / f"history-{segment:08d}" for index in deployment.indexes
        ]
        while len(indexes := [index for index, path in enumerate(paths) if path.exists()]) != 3:
            await asyncio.sleep(0.3)
        assert len({index % 3 for index in indexes}) >= 2, f"{segment=} is on the servers {indexes}"


async def stop_and_erase_history_holders(workload: Workload) -> None:
    """Send SIGTERM to all three holders of the first segment while no copy proceeds, then erase them."""
    deployment = workload.deployment
    await wait_for_three_history_copies(workload)
    expected_records = await workload.read_step_records()
    paths = {index: deployment.get_data_directory(index) / "history-00000000" for index in deployment.indexes}
    indexes = [index for index, path in paths.items() if path.exists()]
    processes = [deployment.processes[f"server-{index}"] for index in indexes]
    (trigger_path := deployment.observed_directory / "delay-history").touch()
    for process in processes:
        process.send_signal(signal.SIGTERM)
    await asyncio.sleep(_HANDOVER_DELAY_SECONDS)
    await workload.wait_for_steps()
    exit_codes = [process.poll() for process in processes]
    trigger_path.unlink()
    assert exit_codes == [None] * 3, f"{exit_codes=} before the step history was copied"
    assert await deployment.wait_for_server_exits(indexes) == [0] * 3
    deployment.delete_disks(indexes)
    assert sum(path.exists() for path in paths.values()) >= 2, "the first segment has fewer than 2 copies"
    assert (await workload.read_step_records()).startswith(expected_records)
    deployment.start_servers(indexes)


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
    deployment.observed_directory = workload.directory / "observed-after-restore"
    deployment.etcd_options.append("--etcd-prefix=/splittune/restored/")
    options = [*deployment.get_member_options(1), *deployment.etcd_options, "--json"]
    backup = json.loads(
        await deployment.run_command("restore", f"--backup-directory={workload.directory}/backup", *options)
    )
    deployment.start_servers(deployment.indexes)
    await workload.wait_for_all_servers()
    assert (await workload.build_device(99).begin_step()).get("cause") == "paused"
    await workload.run_operator_command("confirm-access")
    restored = await workload.call_operator("checkpoint")
    assert restored["step_count"] == backup["step_count"]
    for checkpoint in (restored, await workload.call_operator("checkpoint/pinned")):
        for item in record.exchanges:
            if "digests" in item.response and item.response["step_count"] == checkpoint["step_count"]:
                assert item.response["digests"].items() <= checkpoint["digests"].items(), (
                    f"{checkpoint=} {item=}"
                )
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
    await _train_devices(workload, devices)


async def roll_back_all_disks(workload: Workload, record: Record) -> None:
    """Put back the copy of `faults.copy_all_disks`. The clients of record have stopped."""
    deployment = workload.deployment
    await deployment.kill_servers_and_etcd()
    deployment.retain_files()
    for path in deployment.list_data_directories():
        shutil.rmtree(path)
        (workload.directory / "all-disks" / path.name).rename(path)
    deployment.observed_directory = workload.directory / "observed-after-rollback"
    deployment.start_etcd()
    deployment.start_servers(deployment.indexes)
    for index in deployment.indexes:
        await workload.wait_for_state(index, "serving")
    step_count = (await workload.call_operator("version"))["step_count"]
    assert step_count < len(record.step_records) // STEP_DTYPE.itemsize

    await asyncio.gather(*(device.begin_step() for device in workload.devices))
    while "rollback" not in [
        warning["kind"] for warning in (await workload.call_operator("status"))["warnings"]
    ]:
        await asyncio.sleep(0.2)
    await deployment.kill_servers_and_etcd()
    deployment.start_etcd()
    deployment.start_servers(deployment.indexes)
    await workload.wait_for_all_servers()
    for url in deployment.urls:
        read = await workload.recorder.send_request(workload.operator, url, "/v1/operator/checkpoint")
        assert read.status != 200, "P4: a checkpoint is older than an acked step"
    assert (await workload.build_device(99).begin_step()).get("cause") == "paused"
    assert (await workload.call_operator("version"))["step_count"] == step_count

    await workload.run_operator_command("confirm-access")
    await workload.wait_for_all_servers()
    await asyncio.gather(*(device.begin_step() for device in workload.devices))
    await _train_devices(workload, list(map(workload.build_device, range(60, 100))))


async def _train_devices(workload: Workload, devices: list[AuditDevice]) -> None:
    steps = asyncio.gather(*(device.run_steps(0.1, asyncio.Event()) for device in devices))
    await workload.wait_for_steps()
    steps.cancel()
    await asyncio.gather(steps, return_exceptions=True)
