"""Backup of a training pool and its restoration, with real servers, devices and etcd."""

import json
import shutil

import pytest

from splittune.cli.main import main
from splittune.device import Device, DeviceOptions
from splittune.device.client import RejectedError
from splittune.device.replay.front import replay_front
from splittune.operations.recovery.backup import verify_backup
from splittune.protocol.control import NameCheckpoint, SetAccessConfirmed, SetPaused, SetRevoked
from tests.support.backups import load_state, load_tiles
from tests.support.models import SAMPLE_NOTES
from tests.support.raw_devices import RawDevice


def run_backup(deployment, directory, *options):
    command = ["backup", f"--job-directory={deployment.job.path}", f"--output-directory={directory}"]
    assert main([*command, *options, *(f"--url={url}" for url in deployment.pool.urls)]) == 0
    return verify_backup(directory)


def run_restore(deployment, backup_directory, *arguments):
    command = ["restore", f"--backup-directory={backup_directory}", "--member-id=server-0"]
    command += [f"--data-directory={deployment.get_data_directory(0)}"]
    return main([*command, *deployment.etcd.build_serve_arguments(), *arguments])


def destroy_pool(deployment):
    deployment.kill_servers(index for index, server in enumerate(deployment.pool.servers) if server.process)
    deployment.etcd.kill_all_members()
    for owner in (*deployment.pool.servers, *deployment.etcd.members):
        shutil.rmtree(owner.data_directory)
    deployment.etcd.start_all_members()


def read_tiles(backup_directory):
    state = load_state(backup_directory)
    return [state.parts[index] for index in range(state.header.tile_count)]


def test_restored_pool_continues_as_if_it_had_not_stopped(create_deployment, tmp_path):
    deployment = create_deployment(server_count=4, device_count=3)
    deployment.start_training()
    with deployment.create_client() as client:
        client.execute_command(NameCheckpoint(client.pin_checkpoint().version, "first"))
        client.pin_checkpoint()
        client.execute_command(SetRevoked(["stolen"]))
        deployment.wait_for_progress()
        client.execute_command(SetPaused(True))
        pinned = client.download_checkpoint(is_pinned=True)
        run_backup(deployment, tmp_path / "backup")

        destroy_pool(deployment)
        shutil.rmtree(
            tmp_path / "backup" / "job"
        )  # The server that restores gets no secrets with the backup.
        assert run_restore(deployment, tmp_path / "backup") == 0
        deployment.start_servers()

    with deployment.create_client() as client:
        run_backup(deployment, tmp_path / "second-backup")
        tiles = read_tiles(tmp_path / "backup")
        assert read_tiles(tmp_path / "second-backup") == tiles
        assert all(load_tiles(tmp_path / "second-backup")[2])  # Each tile has an optimizer state.
        assert client.download_checkpoint(is_pinned=True) == pinned
        name = f"checkpoints/{client.find_checkpoint('first').version}.safetensors"
        assert (tmp_path / "second-backup" / name).read_bytes() == (tmp_path / "backup" / name).read_bytes()
        assert client.get_device_status("stolen").is_revoked
        client.execute_command(SetAccessConfirmed())
        client.execute_command(SetPaused(False))
    deployment.assert_promises_hold()


def test_restored_pool_has_the_note_keys_and_tags_and_adds_more(deployment, tmp_path):
    device, keys = (
        RawDevice(deployment.job, deployment.pool.urls[1], "keyed"),
        [b"1st note", b"", b"3rd note"],
    )
    for key in keys[:2]:
        device.take_step(note_keys=key)
    deployment.stop_devices(deployment.devices)
    step_count = run_backup(deployment, tmp_path / "backup").step_count
    device.connection.close()
    with deployment.create_client() as client:
        steps = client.read_stored_steps(1, step_count)
        destroy_pool(deployment)
        assert run_restore(deployment, tmp_path / "backup") == 0
        deployment.start_servers()
        client.execute_command(SetAccessConfirmed())
        device.take_step(note_keys=keys[2])

        assert client.read_stored_steps(1, step_count).encode() == steps.encode()
        [new_tag] = client.read_stored_steps(step_count + 1, 1).extensions["branch_tag"]
    assert steps.extensions["branch_tag"].all() and new_tag not in steps.extensions["branch_tag"]
    assert device.read_note_keys() == keys


def test_backup_under_load_is_consistent_and_a_later_device_keeps_its_list(deployment, tmp_path):
    def open_device(**options):
        credential = deployment.pool.secrets.issue_credential("handheld")
        directory, urls = tmp_path / "handheld", deployment.pool.urls
        return Device(urls, credential, directory, SAMPLE_NOTES, options=DeviceOptions(**options))

    with open_device() as device:
        assert device.train(3) == 3
        manifest = run_backup(deployment, tmp_path / "backup")
        assert device.train(2) == 2
    (log_path,) = tmp_path.glob("handheld/job-*/acks.log")
    log_content = log_path.read_bytes()
    deployment.stop_devices(deployment.devices)
    with deployment.create_client() as client:
        records = client.read_steps(1, client.get_version().step_count)
        expected_records = records[records["scored_version"] < manifest.version]
        destroy_pool(deployment)
        assert run_restore(deployment, tmp_path / "backup") == 0
        deployment.start_servers()
        assert client.read_steps(1, len(records)).tobytes() == expected_records.tobytes()
        client.execute_command(SetAccessConfirmed())

        with open_device() as device, pytest.raises(RejectedError, match="--reset-on-divergence"):
            device.train(1)
        with open_device() as device, pytest.raises(RejectedError, match="--reset-on-divergence"):
            device.synchronize()
        assert log_path.read_bytes() == log_content
        with open_device(reset_on_divergence=True) as device:
            assert (device.train(1), device.step_count) == (1, 4)
            steps = [(ack.seed, ack.scalar) for ack in client.read_device_acks("handheld")]
            assert (
                device.compute_digest()
                == replay_front(deployment.job.bundle_directory, steps).compute_digest()
            )
    assert [path.read_bytes() for path in log_path.parent.glob("acks.diverged-*")] == [log_content]


def test_restore_refuses_existing_data_and_damaged_backups(deployment, tmp_path, capsys):
    def assert_refused(message, *arguments):
        assert run_restore(deployment, backup_directory, *arguments) == 1
        assert message in capsys.readouterr().err
        assert not (tmp_path / "new").exists()

    backup_directory = tmp_path / "backup"
    run_backup(deployment, backup_directory)
    assert backup_directory.stat().st_mode & 0o077 == 0
    arguments = [f"--data-directory={tmp_path / 'new'}", "--etcd-prefix=/restored/"]
    assert_refused("already holds pool_id", arguments[0])
    assert_refused("is not empty", arguments[1])
    for name in ("state.bin", "history.bin", "extensions.bin", "job/back.safetensors"):
        content = (backup_directory / name).read_bytes()
        (backup_directory / name).write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        assert_refused(f"{name} is missing or damaged", *arguments)
        (backup_directory / name).write_bytes(content)
    manifest_path = backup_directory / "backup.json"
    manifest = json.loads(manifest_path.read_text())
    manifest_path.write_text(json.dumps(manifest | {"step_count": manifest["step_count"] ^ 1}))
    assert_refused("backup.json is damaged", *arguments)
    manifest_path.write_text(json.dumps(json.loads(manifest_path.read_text()) | {"format_version": 3}))
    assert_refused("format_version", *arguments)


def test_backup_of_a_pool_that_cannot_commit_is_restored(create_deployment, tmp_path):
    deployment = create_deployment(server_count=5, device_count=3)
    deployment.start_training()
    deployment.wait_for_members(range(5))
    deployment.kill_servers(range(3))
    backup = run_backup(deployment, tmp_path / "backup", "--from-survivor")

    destroy_pool(deployment)
    assert run_restore(deployment, tmp_path / "backup") == 0
    for index in range(3):  # The backup's policy applies, but not the old pool's size.
        deployment.pool.start_server(index)
    deployment.wait_for_members(range(3))

    with deployment.create_client([0]) as client:
        assert client.get_version().step_count == backup.step_count
        client.execute_command(SetAccessConfirmed())
    deployment.assert_promises_hold()
