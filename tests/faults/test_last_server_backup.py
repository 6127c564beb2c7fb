"""A backup from the only server that is left of a pool, which therefore waits."""

import tempfile

import pytest

from splittune.cli.main import main
from splittune.operations.downloads import download_file
from splittune.operations.recovery.backup import create_backup
from tests.operations.recovery.test_missing_data import erase_second_and_third_steps
from tests.support.faults.deployment import TIMEOUT_SECONDS


@pytest.fixture
def waiting_deployment(deployment):
    deployment.wait_for_progress(step_count=10)
    deployment.stop_devices(deployment.devices)
    deployment.kill_servers([1, 2])
    return deployment


def back_up_survivor(deployment, output_directory):
    timeout_seconds = 3 * deployment.job.load_settings().pool.get_request_timeout_seconds()
    with deployment.create_client([0], timeout_seconds, is_from_survivor=True) as client:
        return create_backup(deployment.job, client, output_directory)


def test_survivor_answers_only_a_command_that_asks_for_it(waiting_deployment, tmp_path, capsys):
    options = f"--job-directory={waiting_deployment.job.path}", f"--url={waiting_deployment.pool.urls[0]}"
    command = ["backup", *options, f"--output-directory={tmp_path / 'backup'}"]

    assert main([*command, "--timeout-seconds=8"]) == 1
    assert "--from-survivor" in capsys.readouterr().err
    assert main([*command, "--from-survivor"]) == 0


def test_server_that_cannot_write_a_temporary_file_sends_its_state(waiting_deployment, tmp_path):
    checkpoint_directory = waiting_deployment.get_data_directory(0) / "checkpoints"
    checkpoint_directory.rename(tmp_path / "removed")
    checkpoint_directory.touch()

    backup = back_up_survivor(waiting_deployment, tmp_path / "backup")

    assert backup.step_count == waiting_deployment.read_record().step_count
    assert not backup.missing_step_ranges


def test_lost_history_is_reported_and_prevents_no_backup(waiting_deployment, tmp_path):
    for path in waiting_deployment.get_data_directory(0).glob("history-0*"):
        path.unlink()

    backup = back_up_survivor(waiting_deployment, tmp_path / "backup")

    assert backup.step_count == waiting_deployment.read_record().step_count
    assert backup.missing_step_ranges[0][0] == 1


def test_lost_history_prevents_no_backup_although_the_status_omits_it(
    waiting_deployment, tmp_path, monkeypatch
):
    """A server with a read-only disk does not update that figure."""
    monkeypatch.setattr("splittune.operations.recovery.backup.count_missing_steps", lambda _: 0)
    erase_second_and_third_steps(waiting_deployment, 0)

    assert back_up_survivor(waiting_deployment, tmp_path / "backup").missing_step_ranges == [(2, 3)]


def test_pin_that_is_lost_during_the_backup_is_reported(deployment, tmp_path, monkeypatch):
    with deployment.create_client() as client:
        client.pin_checkpoint()
    deployment.kill_servers([1, 2])

    def delete_pin_and_download(client, request_path, *arguments):
        if request_path.startswith("/checkpoint"):
            (deployment.get_data_directory(0) / "checkpoints").rename(tempfile.mkdtemp(dir=tmp_path))
        download_file(client, request_path, *arguments)

    monkeypatch.setattr("splittune.operations.recovery.backup.download_file", delete_pin_and_download)

    backup = back_up_survivor(deployment, tmp_path / "backup")

    assert backup.is_pinned_checkpoint_missing
    assert "pinned.safetensors" not in backup.sha256_by_path


def test_stop_of_a_server_without_a_disk_waits_for_a_new_one(waiting_deployment, tmp_path):
    deployment, server = waiting_deployment, waiting_deployment.pool.servers[0]
    server.data_directory.rename(tmp_path / "removed")
    deployment.wait_until(lambda: "the disk failed" in server.log_path.read_text(), "the disk's failure")

    server.get_process().terminate()

    deployment.wait_until(lambda: "no disk has confirmed" in server.log_path.read_text(), "a warning")
    assert back_up_survivor(deployment, tmp_path / "backup").step_count == deployment.read_record().step_count
    server.data_directory.mkdir()
    assert deployment.pool.stop_server(0, TIMEOUT_SECONDS) == 0
    assert list(server.data_directory.glob("snapshot-*"))
