"""A restored pool and a successor job lack later revocations, so they serve no device until confirmation."""

import contextlib

import pytest

from splittune.cli.main import main
from splittune.common.credentials import read_credential
from splittune.common.secrets import SecretsDirectory
from splittune.device import Device, DeviceOptions, RejectedError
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


@contextlib.contextmanager
def start_restored_pool(pool, backup_directory):
    with LocalPool(
        pool.job, backup_directory.with_name("restored"), server_count=1, thread_count=1
    ) as restored:
        server = restored.servers[0]
        command = ["restore", f"--backup-directory={backup_directory}", f"--member-id={server.member_id}"]
        command += [f"--data-directory={server.data_directory}"]
        assert main([*command, f"--metadata-file={restored.directory}/metadata.sqlite"]) == 0
        restored.start_servers()
        yield restored


@contextlib.contextmanager
def start_successor_pool(pool, model_directory):
    job_path = model_directory.with_name("job-2")
    command = ["prepare", f"--model={model_directory}", f"--job-directory={job_path}"]
    assert main([*command, f"--previous-job-directory={pool.job.path}"]) == 0
    with LocalPool(
        JobDirectory(job_path), job_path.with_name("successor"), server_count=1, thread_count=1
    ) as successor:
        successor.start_servers()
        yield successor


def test_restored_pool_does_not_serve_a_device_revoked_after_the_backup(pool, tmp_path, capsys):
    save_output(pool, "backup", tmp_path / "backup")
    with start_restored_pool(pool, tmp_path / "backup") as restored:
        assert_devices_wait_for_confirmation(restored, capsys)


def test_successor_job_does_not_serve_a_device_revoked_after_the_export(pool, tmp_path, capsys):
    save_output(pool, "export", tmp_path / "model")
    with start_successor_pool(pool, tmp_path / "model") as successor:
        assert_devices_wait_for_confirmation(successor, capsys)


@pytest.mark.parametrize(
    ("command", "start_pool"), [("backup", start_restored_pool), ("export", start_successor_pool)]
)
def test_later_enrollments_count_and_are_reset_with_their_token(pool, tmp_path, command, start_pool):
    def issue_token(pool, name, device_limit):
        options = [f"--job-directory={pool.job.path}", f"--url={pool.urls[0]}", "--site=north"]
        options += [f"--device-limit={device_limit}", f"--output-file={tmp_path / name}"]
        assert main(["issue-enrollment-token", *options]) == 0
        return read_credential(tmp_path / name)

    def train_device(pool, token, serial_number, *, renews=False):
        """Return the number of acked steps, or the cause of the rejection."""
        directory, options = tmp_path / serial_number, DeviceOptions(reset_on_divergence=True)
        with Device(
            pool.urls, token, directory, ["bin empty"], serial_number=serial_number, options=options
        ) as device:
            try:
                if renews:
                    device.renew_credential()
                return device.train(1)
            except RejectedError as error:
                return error.cause

    earlier = issue_token(pool, "earlier.json", 3)
    save_output(pool, command, tmp_path / "output")
    later = issue_token(pool, "later.json", 1)
    tokens = {"active": earlier, "renewed": earlier, "offline": earlier, "unknown": later}
    for name, token in tokens.items():
        with Device(pool.urls, token, tmp_path / name, serial_number=name) as device:
            for _ in range(1 + (name == "renewed")):
                device.renew_credential()

    with start_pool(pool, tmp_path / "output") as new_pool:
        assert run_cli(new_pool, "confirm-access") == 0
        assert train_device(new_pool, earlier, "active") == 1
        assert train_device(new_pool, earlier, "renewed", renews=True) == 1
        assert [train_device(new_pool, earlier, name) for name in ("new", "excess")] == [
            1,
            "enrollment_exhausted",
        ]

        revocation = ["enrollment-tokens", "--reset-devices", "--revoke"]
        assert run_cli(new_pool, *revocation, earlier.id) == 0
        assert run_cli(new_pool, *revocation, later.id) == 1
        assert run_cli(new_pool, *revocation, later.id, "--allow-unknown-token") == 0
        causes = [train_device(new_pool, token, name) for name, token in tokens.items()]
        assert causes == ["enrollment_revoked"] * 3 + ["unauthorized"]

        replacement = issue_token(new_pool, "replacement.json", len(tokens))
        assert [train_device(new_pool, replacement, name) for name in tokens] == [1] * len(tokens)


def test_reset_after_a_restore_covers_a_credential_that_was_renewed_many_times(pool, tmp_path):
    save_output(pool, "backup", tmp_path / "backup")
    credential = SecretsDirectory(pool.job.secrets_directory).issue_credential("renewed", "north")
    with Device(pool.urls, credential, tmp_path / "device") as device:
        for _ in range(40):
            device.renew_credential()

    with start_restored_pool(pool, tmp_path / "backup") as restored:
        assert run_cli(restored, "reset-device", "--device-id=renewed") == 1
        assert run_cli(restored, "reset-device", "--device-id=renewed", "--allow-unknown-device") == 0
        assert run_cli(restored, "confirm-access") == 0
        with (
            Device(restored.urls, credential, tmp_path / "device", ["bin empty"]) as device,
            pytest.raises(RejectedError, match=r"replaced|reset"),
        ):
            device.train(1)


def test_exported_model_contains_no_device_id(pool, tmp_path):
    save_output(pool, "export", tmp_path / "model")

    assert [
        path.name for path in (tmp_path / "model").iterdir() if b"stolen-earlier" in path.read_bytes()
    ] == []
