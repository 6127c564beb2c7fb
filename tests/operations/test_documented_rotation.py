import re
import subprocess
from pathlib import Path

import pytest

from tests.support.jobs import copy_tiny_job

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


@pytest.mark.parametrize("served_name", ["job", "job-2"])
def test_documented_rotation_reaches_the_job_that_the_servers_run(tmp_path, served_name):
    manual = (REPOSITORY_DIRECTORY / "docs" / "operations.md").read_text()
    commands = re.search(r"splittune rotate-certificate [^\n]*\n(.*?)```", manual, re.DOTALL)[1]
    job, server_directory = copy_tiny_job(tmp_path / "job"), tmp_path / "server"
    for name in ("job", "job-2"):
        (server_directory / name / "secrets").mkdir(parents=True)
    environment = (REPOSITORY_DIRECTORY / "deploy" / "server.env").read_text()
    served_directory = server_directory / served_name
    (server_directory / "server.env").write_text(
        environment.replace("/etc/splittune/job", str(served_directory))
    )

    functions = 'ssh() { (eval "$2"); }; chown() { :; }\n'
    script = functions + commands.replace("/etc/splittune", str(server_directory))
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, check=True)

    expected = (job.secrets_directory / "server.pem").read_bytes()
    assert [path.read_bytes() for path in (served_directory / "secrets").glob("server.pem")] == [expected]
