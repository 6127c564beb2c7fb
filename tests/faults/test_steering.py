"""`set` and `revert` on a training pool, with real servers, devices and etcd."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from splittune.operations.verification.pool_evidence import load_pool_evidence, write_pool_evidence
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import (
    DeleteCheckpoint,
    SetAccessConfirmed,
    SetPaused,
)
from tests.operations.recovery.test_backup import destroy_pool, run_backup, run_restore
from tests.operations.recovery.test_recover_metadata import erase_etcd, recover_metadata
from tests.support.commands import run_failing_command, run_json_command


def build_pool_arguments(deployment):
    urls = [f"--url={url}" for url in deployment.pool.urls]
    return [
        *urls,
        f"--credential={deployment.pool.secrets.operator_credential_path}",
        "--timeout-seconds=120",
    ]


def drop_unsynced_writes(deployment, index):
    """The deployment tracks only the log's syncs. A checkpoint's file is synced before it gets its name."""
    directory = deployment.get_data_directory(index)
    checkpoint_directory = (directory / "checkpoints").rename(directory.with_suffix(".checkpoints"))
    deployment.drop_unsynced_writes(index)
    checkpoint_directory.rename(directory / "checkpoints")


def lose_etcd_and_a_disk(deployment):
    deployment.kill_servers(range(3))
    for index in range(3):
        drop_unsynced_writes(deployment, index)
    shutil.rmtree(deployment.get_data_directory(0))
    erase_etcd(deployment)
    assert recover_metadata(deployment, [1, 2], "--lost-member=server-0") == 0
    deployment.start_servers()


def restore_from_backup(deployment):
    with deployment.create_client() as client:
        client.execute_command(SetPaused(True))
    run_backup(deployment, deployment.directory / "backup")
    destroy_pool(deployment)
    assert run_restore(deployment, deployment.directory / "backup") == 0
    deployment.start_servers()
    with deployment.create_client() as client:
        client.execute_command(SetAccessConfirmed())
        client.execute_command(SetPaused(False))


def verify_without(deployment, field_name):
    """Repeat the deep verification of a finished run, with an empty record in field_name."""
    evidence = load_pool_evidence(deployment.directory)
    summary = msgspec.structs.replace(evidence.summary, **{field_name: ()})
    write_pool_evidence(type(evidence)(summary, evidence.steps), deployment.directory)
    return verify_run(deployment.directory, deployment.job.path, is_deep=True, replay_seconds=0)


def test_settings_survive_the_loss_of_etcd_and_a_restore_and_verify(deployment):
    pool_arguments = build_pool_arguments(deployment)
    run_json_command("set", "training.learning_rate=0.002", "training.matrix_momentum=0", *pool_arguments)
    lose_etcd_and_a_disk(deployment)
    deployment.wait_for_progress()
    assert "replays its front" in run_failing_command("set", "device.epsilon=0.001", *pool_arguments)
    version = run_json_command("set", "training.matrix_momentum=0.5", *pool_arguments)
    deployment.wait_for_snapshot()
    restore_from_backup(deployment)

    rate_change, _, momentum_change = version["setting_changes"]
    assert (rate_change["value"], momentum_change["value"]) == (0.002, 0.5)
    assert run_json_command("status", *pool_arguments)["changed_settings"] == [rate_change, momentum_change]
    deployment.assert_promises_hold()
    assert "is the first whose weights differ" in verify_without(deployment, "setting_changes").format_text()


def test_revert_outlasts_its_checkpoint_and_survives_the_loss_of_etcd_and_a_restore(create_deployment):
    deployment = create_deployment(device_count=3, pool_settings={"snapshot_interval_versions": 10_000})
    deployment.start_servers()
    for device in deployment.devices:
        device.start_process()
    deployment.wait_for_progress()
    with deployment.create_client() as client:
        version = client.save_checkpoint("good").version
        deployment.wait_for_progress()
        revert = run_json_command("revert", "--checkpoint=good", *build_pool_arguments(deployment))
        client.execute_command(DeleteCheckpoint(version))
    deployment.wait_until(
        lambda: len(list(deployment.directory.glob("pool/*/checkpoints/*.safetensors"))) == 3, "the deletion"
    )
    maps = [Path(f"/proc/{server.process.pid}/maps") for server in deployment.pool.servers]
    deployment.wait_until(
        lambda: all("/checkpoints/" not in path.read_text() for path in maps), "the unmapping"
    )
    assert deployment.read_record().snapshot_version < version  # Only the log has the restored weights.

    lose_etcd_and_a_disk(deployment)
    deployment.wait_for_progress()
    restore_from_backup(deployment)
    deployment.add_server()
    deployment.start_servers()
    with deployment.create_client([3]) as client:
        assert len(client.find_checkpoint(str(revert["undo_version"])).holder_ids) < 4
        undo = client.revert_weights(revert["undo_version"])

    status = run_json_command("status", *build_pool_arguments(deployment))
    assert status["reverts"] == [revert, msgspec.to_builtins(undo)]
    deployment.assert_promises_hold()
    assert "is the first whose weights differ" in verify_without(deployment, "reverts").format_text()


def test_revert_of_adapters_commits_once_after_a_power_loss_at_any_point(create_deployment):
    deployment = create_deployment(device_count=3, training_settings={"adapter_rank": 8})
    deployment.start_training()
    crash_points = [
        *("after_prepare_replacements", "before_execute_command"),
        *("after_collect_votes", "before_commit_version", "after_execute_command"),
    ]
    with deployment.create_client() as client, ThreadPoolExecutor(1) as executor:
        version, reverts = client.pin_checkpoint().version, []
        for crash_point in (f"revert_{name}" for name in crash_points):
            deployment.wait_for_progress(step_count=1)
            for fault_file in deployment.server_faults:
                fault_file.set_faults(crash_point=crash_point)
            time.sleep(0.3)  # The servers poll that file.
            request = executor.submit(client.revert_weights, version)
            deployment.wait_until(
                lambda name=crash_point: any(
                    file.list_occurrences(name) for file in deployment.server_faults
                ),
                crash_point,
            )
            for index in range(3):
                deployment.pool.kill_server(index)
            deployment.clear_faults()
            for index in range(3):
                drop_unsynced_writes(deployment, index)
                deployment.pool.start_server(index)
            reverts.append(request.result())
            deployment.wait_for_members(range(3))
            assert client.get_version().reverts == tuple(reverts), crash_point

    deployment.assert_promises_hold()
