"""The read-only role, against every route of a real pool."""

import json
import re

import pytest

from splittune.cli.main import main
from splittune.common.credentials import read_credential
from splittune.protocol.connection import PoolConnection
from splittune.protocol.operator import OPERATOR_PREFIX
from splittune.server.api.backup_api import BackupApi
from splittune.server.api.operator_api import OperatorApi
from tests.support.raw_devices import TIMEOUT_SECONDS


@pytest.fixture
def send_request(pool):
    connection = PoolConnection(pool.urls, read_credential(pool.job.secrets_directory / "monitor.json"))
    yield lambda method, path: connection.send_request(method, path, timeout_seconds=TIMEOUT_SECONDS)
    connection.close()


def test_monitor_is_rejected_on_every_other_route(send_request):
    routes = [*OperatorApi(None).build_routes(), *BackupApi(None).build_routes()]
    requests = [
        (route.method, re.sub(r"\{version:.*", "1", re.sub(r"\{sha256:.*", "0" * 64, route.path)))
        for route in routes
    ]
    requests += [("GET", "/v1/job"), ("GET", "/v1/bundle/manifest.json"), ("GET", "/metrics")]
    requests += [("POST", f"/v1/{name}") for name in ("begin", "submit", "history", "predict")]

    allowed_paths = [path for method, path in requests if send_request(method, path).status != 401]

    assert ("GET", f"{OPERATOR_PREFIX}/state") in requests
    operator_paths = [f"{OPERATOR_PREFIX}/status", f"{OPERATOR_PREFIX}/device"]
    assert allowed_paths == ["/healthz", "/readyz", *operator_paths, "/metrics"]


def test_monitor_reads_a_device_summary_without_acks(send_request, device, operator):
    ack = device.take_step()

    summary = json.loads(send_request("GET", f"{OPERATOR_PREFIX}/device?device_id={device.device_id}").body)

    assert (summary["acked_step_count"], summary["recent_acks"]) == (1, [])
    assert operator.get_device_status(device.device_id).recent_acks == [ack]


def test_job_without_the_credential_issues_one_that_running_servers_accept(pool, capsys):
    path = pool.job.secrets_directory / "monitor.json"
    path.unlink()

    assert main(["issue-monitor-credential", f"--job-directory={pool.job.path}"]) == 0

    assert path.stat().st_mode & 0o777 == 0o600
    assert main(["status", f"--url={pool.urls[0]}", f"--credential={path}"]) == 0
    assert main(["pause", f"--url={pool.urls[0]}", f"--credential={path}"]) == 1
    assert "role=monitor; expected operator" in capsys.readouterr().err
