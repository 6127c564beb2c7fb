"""A restored pool and a successor job lack later revocations, so they serve no device until confirmation."""

import pytest

from splittune.cli.main import main
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient
from splittune.protocol.control import SetRevoked
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import RawDevice


@pytest.fixture
def pool(tmp_path):
    with LocalPool(
        copy_tiny_job(tmp_path / "job"), tmp_path / "pool", server_count=1, thread_count=1
    ) as pool:
        pool.start_servers()
        yield pool


def run_cli(pool, *arguments):
    return main(
        [*arguments, f"--url={pool.urls[0]}", f"--credential={pool.secrets.operator_credential_path}"]
    )


def save_output(pool, command, output_directory):
    with OperatorClient(pool.urls, pool.operator_credential) as client:
        client.execute_command(SetRevoked(["stolen-earlier"]))
        assert (
            run_cli(
                pool, command, f"--job-directory={pool.job.path}", f"--output-directory={output_directory}"
            )
            == 0
        )
        client.execute_command(SetRevoked(["stolen-later"]))


def assert_devices_wait_for_confirmation(pool, capsys):
    devices = [
        RawDevice(pool.job, pool.urls[0], name) for name in ("stolen-earlier", "stolen-later", "valid")
    ]
    for reply in (devices[1].begin_step(), devices[1].send_message("/v1/job", None)):
        assert getattr(reply, "cause", None) == "paused"
    assert (run_cli(pool, "resume"), run_cli(pool, "status")) == (1, 0)
    assert all("splittune confirm-access" in text for text in capsys.readouterr())

    assert run_cli(pool, "revoke", "--device-id=stolen-later") == 0
    assert run_cli(pool, "confirm-access") == 0

    assert [device.begin_step().cause for device in devices[:2]] == ["revoked", "revoked"]
    assert devices[2].take_step().sequence == 1
    for device in devices:
        device.connection.close()


def test_restored_pool_does_not_serve_a_device_revoked_after_the_backup(pool, tmp_path, capsys):
    save_output(pool, "backup", tmp_path / "backup")
    with LocalPool(pool.job, tmp_path / "restored", server_count=1, thread_count=1) as restored:
        server = restored.servers[0]
        command = ["restore", f"--backup-directory={tmp_path / 'backup'}", f"--member-id={server.member_id}"]
        command += [f"--data-directory={server.data_directory}"]
        assert main([*command, f"--metadata-file={restored.directory}/metadata.sqlite"]) == 0
        restored.start_servers()

        assert_devices_wait_for_confirmation(restored, capsys)


def test_successor_job_does_not_serve_a_device_revoked_after_the_export(pool, tmp_path, capsys):
    save_output(pool, "export", tmp_path / "model")
    command = ["prepare", f"--model={tmp_path / 'model'}", f"--job-directory={tmp_path / 'job-2'}"]
    assert main([*command, f"--previous-job-directory={pool.job.path}"]) == 0
    job = JobDirectory(tmp_path / "job-2")
    with LocalPool(job, tmp_path / "successor", server_count=1, thread_count=1) as successor:
        successor.start_servers()

        assert_devices_wait_for_confirmation(successor, capsys)


def test_exported_model_contains_no_device_id(pool, tmp_path):
    save_output(pool, "export", tmp_path / "model")

    assert [
        path.name for path in (tmp_path / "model").iterdir() if b"stolen-earlier" in path.read_bytes()
    ] == []
