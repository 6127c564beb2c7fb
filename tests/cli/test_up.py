import contextlib
import re
import subprocess
from pathlib import Path

import psutil

from splittune.common.credentials import read_credential
from splittune.common.secrets import SecretsDirectory
from splittune.emulation.pool.processes import PortReservation, ProcessGroup
from splittune.operations.client import OperatorClient
from splittune.operations.enrollment import enroll_devices
from tests.support.commands import build_command, run_failing_command, run_json_command, wait_until_exited
from tests.support.jobs import copy_tiny_job


def test_up_restarts_a_killed_server_and_stops_on_sigterm(tmp_path: Path) -> None:
    job = copy_tiny_job(tmp_path / "job")
    with (
        contextlib.closing(PortReservation()) as reservation,
        contextlib.closing(PortReservation()) as peer_reservation,
        ProcessGroup() as group,
    ):
        arguments = ["up", "--job-directory", job.path, "--data-directory", tmp_path / "pool", "--servers", 1]
        arguments += ["--port", reservation.address.split(":")[1]]
        peer_port = int(peer_reservation.address.split(":")[1])
        assert "must differ" in run_failing_command(*arguments, "--peer-port", arguments[-1])
        arguments += ["--peer-port", peer_port]
        process = group.start_process(build_command(*arguments), stdout=subprocess.PIPE)
        url, pid = re.search(r"(https://\S+) +pid (\d+)", process.stdout.readline().decode()).groups()
        assert "Address already in use" in run_failing_command(*arguments)

        server = psutil.Process(int(pid))
        assert peer_port in [connection.laddr.port for connection in server.net_connections("tcp")]
        server.kill()
        wait_until_exited([server])
        with OperatorClient([url], read_credential(job.secrets_directory / "operator.json")) as client:
            client.wait_until_serving(1, timeout_seconds=300)

        descendants = psutil.Process(process.pid).children(recursive=True)
        process.terminate()
        process.communicate()
        assert process.returncode == 0
        wait_until_exited(descendants)


def test_up_continues_after_a_stop(tmp_path: Path) -> None:
    job = copy_tiny_job(tmp_path / "job")
    secrets = SecretsDirectory(job.secrets_directory)
    credential_path = enroll_devices(secrets, {"scanner": ""}, tmp_path)["scanner"]
    (tmp_path / "notes.txt").write_text("".join(f"short pick in bin {index}\n" for index in range(100)))
    with contextlib.closing(PortReservation()) as reservation, ProcessGroup() as group:
        url = f"https://{reservation.address}"
        arguments = ["up", "--job-directory", job.path, "--data-directory", tmp_path / "pool", "--servers", 1]
        arguments += ["--port", reservation.address.split(":")[1]]
        device_arguments = ["device", "--url", url, "--credential", credential_path, "--steps", 2]
        device_arguments += ["--notes", tmp_path / "notes.txt", "--data-directory", tmp_path / "scanner"]
        for expected_step_count in (2, 4):
            process = group.start_process(build_command(*arguments))
            run_json_command(*device_arguments)
            status = run_json_command(
                "status", "--url", url, "--credential", secrets.operator_credential_path
            )
            process.terminate()

            assert status["step_count"] == expected_step_count
            assert process.wait() == 0
