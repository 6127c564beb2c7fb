"""Everything that an earlier release stored, through its own commands, opens whole."""

import contextlib
import hashlib
import json
import shutil
import signal
import subprocess
import sys
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from splittune.common.durability import hash_file
from splittune.device import Device
from splittune.device.replay.front import Front, read_header
from splittune.device.state import SNAPSHOT_FORMAT_VERSION
from splittune.job.bundle import MANIFEST_FILE_NAME
from splittune.job.checksums import has_checksums
from splittune.job.settings import JobDirectory
from splittune.protocol.messages import Grant
from tests.server.test_process import wait_until
from tests.support.backups import load_state
from tests.support.models import build_model, save_model
from tests.support.raw_devices import RawDevice, retry_refusals
from tests.support.release import ReleasedPool, run_command
from tests.upgrade.deployment import (
    CURRENT,
    EXTENDED_TOKEN_BUDGET,
    assert_same_state,
    load_weights,
)

STEP_COUNT = 20  # Twice as many rounds pass the snapshot interval.
# The command takes a snapshot only after thousands of steps.
DEVICE_SCRIPT = """
import pathlib, sys
from splittune.device import Device, DeviceOptions
options = DeviceOptions(snapshot_interval_steps=4)
with Device([sys.argv[1]], *map(pathlib.Path, sys.argv[2:]), options=options) as device:
    device.train(10)
    print(device.compute_digest())
"""


@pytest.mark.parametrize(
    ("release", "store", "server_count", "signal_number"),
    [
        ("0.1.0", "etcd", 3, signal.SIGTERM),
        ("0.1.0", "sqlite", 5, signal.SIGKILL),
        ("0.2.0", "sqlite", 5, signal.SIGTERM),
        ("0.2.0", "etcd", 3, signal.SIGKILL),
        ("0.3.0", "etcd", 5, signal.SIGTERM),
        ("0.3.1", "sqlite", 3, signal.SIGKILL),
        ("0.3.1", "etcd", 5, signal.SIGTERM),
    ],
)
def test_stopped_pool_and_its_devices_continue(deployment, release, signal_number):
    released = deployment.released
    results = deployment.train_on_release(STEP_COUNT)
    deployment.run_operator_command(released, "pause")
    expected_backup = deployment.create_backup(released, "before")

    def damage_saved_optimizer_states():
        """Each tile's state stays intact on at least one of its three holders."""
        paths = [path for s in deployment.pool.servers[:2] for path in s.data_directory.glob("optimizer-*")]
        assert bool(paths) == ((release, signal_number) == ("0.2.0", signal.SIGTERM))
        for path in paths:
            path.write_bytes(path.read_bytes()[:-32] + bytes([0xFF] * 32))

    deployment.pool.upgrade_servers(signal_number, damage_saved_optimizer_states)

    has_state = (release, signal_number) != ("0.2.0", signal.SIGKILL)
    assert_same_state(
        expected_backup, deployment.create_backup(CURRENT, "after"), has_optimizer_state=has_state
    )
    if not has_state:
        deployment.wait_for_any_log("stored no optimizer state")
    status = deployment.run_operator_command(CURRENT, "status")
    assert (status["state"], status["step_count"]) == ("paused", 5 * STEP_COUNT)
    assert (status["token_budget"], status["revoked_device_count"]) == (EXTENDED_TOKEN_BUDGET, 1)
    assert (status["copy_count"], status["warnings"]) == (3, [])
    deployment.run_operator_command(CURRENT, "resume")
    assert deployment.run_device(CURRENT, "upgraded", 0) == results["upgraded"] | {"acked_step_count": 0}
    for launcher, device_id in ((released, "kept"), (CURRENT, "upgraded")):
        assert deployment.run_device(launcher, device_id, 5)["total_step_count"] == 2 * STEP_COUNT + 5
    deployment.assert_device_is_revoked(released)
    deployment.assert_promises_hold()

    # The logs now hold entries of both releases.
    trained_backup = deployment.create_backup(CURRENT, "trained")
    deployment.pool.upgrade_servers(signal.SIGKILL)
    assert_same_state(trained_backup, deployment.create_backup(CURRENT, "restarted"))

    if release == "0.3.1":  # It would take the tagged rows for damage, and report too few steps.
        deployment.pool.stop_servers(signal.SIGKILL)
        server = deployment.pool.servers[0]
        options = f"--data-directory={server.data_directory}", f"--member-id={server.member_id}"
        output_option = f"--output-file={deployment.directory / 'report.json'}"
        command = [*released, "inspect-log", deployment.job_options[0], *options, output_option]
        assert "format_version=3" in subprocess.run(command, capture_output=True, text=True).stderr


def test_released_backup_restores_and_takes_the_same_next_step(deployment):
    released, directory = deployment.released, deployment.directory
    deployment.train_on_release(STEP_COUNT)
    backup = deployment.create_backup(released, "backup")
    shutil.copytree(directory / "kept", directory / "kept-at-backup")
    deployment.run_device(released, "kept", 1)
    expected_update = load_weights(deployment.create_backup(released, "released-step")) - load_weights(backup)
    deployment.pool.stop_servers(signal.SIGKILL)
    shutil.rmtree(directory / "kept")
    (directory / "kept-at-backup").rename(directory / "kept")

    with deployment.restore_backup(backup):
        assert_same_state(backup, deployment.create_backup(CURRENT, "after"))
        deployment.assert_device_is_revoked(CURRENT)
        deployment.run_device(released, "kept", 1)
        update = load_weights(deployment.create_backup(CURRENT, "current-step")) - load_weights(backup)

    # The learning rate sets the update's norm, and the momentum most of its direction.
    norm, expected_norm = np.linalg.norm(update), np.linalg.norm(expected_update)
    assert norm == pytest.approx(expected_norm, rel=0.02)
    assert update @ expected_update / (norm * expected_norm) > 0.95


def test_released_logs_recover_lost_metadata(deployment):
    pool = deployment.pool
    deployment.train_on_release(5)
    expected_backup = deployment.create_backup(deployment.released, "before")
    pool.stop_servers(signal.SIGKILL if pool.release == "0.1.0" else signal.SIGTERM)
    for path in pool.directory.glob("metadata.sqlite*"):
        path.unlink()

    job_option = deployment.job_options[0]
    report_paths = [deployment.directory / f"{server.member_id}.json" for server in pool.servers]
    for server, path in zip(pool.servers, report_paths, strict=True):
        options = f"--data-directory={server.data_directory}", f"--member-id={server.member_id}"
        subprocess.run([*CURRENT, "inspect-log", job_option, *options, f"--output-file={path}"], check=True)
    metadata_option = f"--metadata-file={pool.directory / 'metadata.sqlite'}"
    run_command(CURRENT, "recover-metadata", *report_paths, job_option, metadata_option)
    pool.use_launcher(CURRENT)
    pool.start_servers()

    assert_same_state(expected_backup, deployment.create_backup(CURRENT, "after"))


@pytest.mark.parametrize(("release", "server_count"), [("0.2.0", 5)])
def test_tiles_that_the_release_wrote_from_memory_open(deployment):
    pool = deployment.pool
    deployment.train_on_release(5)
    deployment.run_operator_command(deployment.released, "pause")
    expected_backup = deployment.create_backup(deployment.released, "before")
    for server in pool.servers[:3]:  # Otherwise the pool may restore its copies between two kills.
        server.process.send_signal(signal.SIGSTOP)
    for index in range(3):
        pool.kill_server(index)
        shutil.rmtree(pool.servers[index].data_directory)
    deployment.wait_for_log(3, "wrote them from memory")
    pool.stop_servers(signal.SIGKILL)

    pool.use_launcher(CURRENT)
    pool.start_servers()

    assert_same_state(expected_backup, deployment.create_backup(CURRENT, "after"), has_optimizer_state=False)


@pytest.mark.parametrize("release", ["0.2.0"])
def test_upgrade_waits_for_the_only_server_that_saved_the_optimizer_state(deployment):
    pool = deployment.pool
    deployment.train_on_release(2)
    expected_backup = deployment.create_backup(deployment.released, "before")
    pool.stop_servers()
    # The first server to leave may miss the others' last round, so its saved state is outdated.
    names = [sorted(path.name for path in s.data_directory.glob("optimizer-*")) for s in pool.servers]
    indexes = sorted(range(3), key=names.__getitem__)[:2]
    for server in (pool.servers[index] for index in indexes):
        for path in server.data_directory.glob("optimizer-*"):
            path.unlink()
        server.log_path.unlink()

    pool.use_launcher(CURRENT)
    for index in indexes:
        pool.start_server(index)
    deployment.wait_for_log(indexes[1], "starts at version")
    pool.start_servers()

    assert_same_state(expected_backup, deployment.create_backup(CURRENT, "after"))


@pytest.mark.parametrize("release", ["0.2.0"])
def test_upgrade_stops_if_an_absent_server_may_have_the_optimizer_state(deployment):
    pool = deployment.pool
    deployment.run_device(deployment.released, "kept", 2)
    pool.stop_servers(signal.SIGKILL)
    script = (
        "import runpy; from splittune.replication.migrations import stored_optimizer_state as state; "
        "state._HOLDER_TIMEOUT_SECONDS = 1; runpy.run_module('splittune', run_name='__main__')"
    )

    pool.use_launcher([sys.executable, "-c", script])
    for index in (0, 1):
        pool.start_server(index)

    deployment.wait_for_log(1, "starts at version")
    wait_until(lambda: "no optimizer state" in str(deployment.run_operator_command(CURRENT, "status")))


@pytest.mark.parametrize(("release", "server_count"), [("0.2.0", 1)])
@pytest.mark.parametrize("offset", [0, -1], ids=["index", "state"])
def test_upgrade_stops_if_every_copy_of_an_optimizer_state_is_damaged(deployment, offset):
    deployment.run_device(deployment.released, "kept", 2)

    def damage_saved_optimizer_state():
        [path] = deployment.pool.servers[0].data_directory.glob("optimizer-*")
        content = bytearray(path.read_bytes())
        content[offset] ^= 1
        path.write_bytes(content)

    deployment.pool.upgrade_servers(signal.SIGTERM, damage_saved_optimizer_state)

    wait_until(lambda: "no optimizer state" in str(deployment.run_operator_command(CURRENT, "status")))
    deployment.run_operator_command(CURRENT, "confirm-access")
    deployment.run_device(CURRENT, "kept", 1)


@pytest.mark.parametrize(("release", "server_count"), [("0.2.0", 1)])
def test_ticket_from_before_a_restore_with_the_release_does_not_stop_the_pool(deployment):
    pool = deployment.pool
    previous_version = deployment.run_operator_command(deployment.released, "status")["version"]
    deployment.run_operator_command(deployment.released, "confirm-access")  # All that such a restore records.
    confirmed_version = load_state(deployment.create_backup(deployment.released, "before")).header.version
    pool.upgrade_servers(signal.SIGTERM)
    device = RawDevice(pool.job, pool.urls[0], "kept")
    with contextlib.closing(device.connection):
        signer = pool.secrets.signer
        ticket = signer.verify_ticket(device.obtain_grant().ticket)
        # So it remains evidence if a rollback repeats the upgrade.
        assert previous_version < ticket.timeline <= confirmed_version

        for timeline in (0, previous_version):  # An upgrade before that restore started at most the latter.
            old_ticket = signer.sign_ticket(replace(ticket, version=1000, timeline=timeline))
            assert isinstance(
                retry_refusals(partial(device.begin_step, last_ticket=old_ticket), "paused"), Grant
            )


def test_released_device_snapshot_opens_without_the_pool(deployment, release, monkeypatch):
    directory = deployment.directory
    arguments = deployment.pool.urls[0], directory / "kept.json", directory / "kept", directory / "notes.txt"
    python_command = deployment.released[:-2]
    expected_digest = subprocess.check_output([*python_command, "-c", DEVICE_SCRIPT, *arguments], text=True)
    deployment.pool.stop_servers(signal.SIGKILL)
    replayed_steps, apply_steps = [], Front.apply_steps

    def record_steps(front, steps):
        replayed_steps.extend(steps := list(steps))
        apply_steps(front, steps)

    monkeypatch.setattr(Front, "apply_steps", record_steps)

    def count_replayed_steps():
        replayed_steps.clear()
        with Device([arguments[0]], *arguments[1:]) as device:
            assert (device.step_count, device.compute_digest()) == (10, expected_digest.strip())
        return len(replayed_steps)

    def read_upgraded_header(file):
        header = json.loads(bytes(read_header(file)))
        [manifest_path] = arguments[2].rglob(MANIFEST_FILE_NAME)
        header["__metadata__"].update(
            format_version=str(SNAPSHOT_FORMAT_VERSION), manifest_sha256=hash_file(manifest_path)
        )
        return json.dumps(header)

    if release == "0.3.1":  # Its snapshot has the current format.
        assert count_replayed_steps() == 2
        return
    with monkeypatch.context() as patch:  # Only those two fields keep the released snapshot from use.
        patch.setattr("splittune.device.state.read_header", read_upgraded_header)
        assert count_replayed_steps() == 2  # Those after the snapshot.
    # The first start replays the log and replaces the snapshot, and the second replays nothing.
    assert [count_replayed_steps(), count_replayed_steps()] == [10, 0]


def test_released_job_exports_completes_and_has_a_successor(deployment):
    released, directory = deployment.released, deployment.directory
    deployment.train_on_release(5)
    completion_arguments = [
        "complete",
        "aisle bin",
        f"--credential={directory / 'kept.json'}",
        "--max-tokens=4",
    ]
    expected_completion = run_command(released, *completion_arguments, *deployment.url_options)

    def export_weights(launcher, name):
        options = "--pinned", "--device-id=kept", f"--output-directory={directory / name}"
        run_command(launcher, "export", *deployment.job_options, *options)
        return hashlib.sha256((directory / name / "model.safetensors").read_bytes()).hexdigest()

    expected_hash = export_weights(released, "released-model")

    deployment.pool.upgrade_servers(signal.SIGTERM)

    if not has_checksums(deployment.pool.job):
        model_option = f"--model={save_model(build_model(), directory / 'original')}"
        subprocess.run([*CURRENT, "upgrade-job", deployment.job_options[0], model_option], check=True)
    assert export_weights(CURRENT, "model") == expected_hash
    assert run_command(released, *completion_arguments, *deployment.url_options) == expected_completion
    completion = run_command(CURRENT, *completion_arguments, *deployment.url_options)["completion"]
    assert completion == expected_completion["completion"].partition("\ufffd")[0]  # Only whole characters.
    subprocess.run([*CURRENT, "issue-monitor-credential", deployment.job_options[0]], check=True)
    monitor_option = f"--credential={deployment.pool.secrets.monitor_credential_path}"
    assert run_command(CURRENT, "status", monitor_option, *deployment.url_options)["step_count"] == 25

    successor = JobDirectory(directory / "job-2")
    run_command(
        CURRENT,
        "prepare",
        f"--model={directory / 'released-model'}",
        f"--previous-job-directory={deployment.pool.job.path}",
        f"--job-directory={successor.path}",
    )
    metadata_option = f"--metadata-file={directory / 'pool-2' / 'metadata.sqlite'}"
    deployment.pool.stop_servers(signal.SIGKILL)
    with ReleasedPool(successor, directory / "pool-2", None) as deployment.pool:
        subprocess.run([*CURRENT, "create-pool", deployment.job_options[0], metadata_option], check=True)
        deployment.pool.start_servers()
        deployment.run_operator_command(CURRENT, "confirm-access")
        assert deployment.run_device(released, "kept", 2)["job_id"] == successor.load_settings().job_id
        deployment.assert_device_is_revoked(released)
