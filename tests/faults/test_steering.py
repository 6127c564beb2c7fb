"""`set` on a training pool, with real servers, devices and etcd."""

import shutil

import msgspec

from splittune.operations.verification.pool_evidence import load_pool_evidence, write_pool_evidence
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import SetAccessConfirmed, SetPaused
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


def lose_etcd_and_a_disk(deployment):
    deployment.kill_servers(range(3))
    for index in range(3):
        deployment.drop_unsynced_writes(index)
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
