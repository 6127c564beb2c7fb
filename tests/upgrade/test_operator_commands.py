"""The current operator commands against a pool that still runs an earlier release."""

import json

import pytest

from splittune.cli.main import main
from splittune.protocol.control import REVOCATION_BATCH_SIZE


@pytest.fixture
def server_count() -> int:
    return 2


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_each_command_works_or_names_the_release_as_the_cause(deployment, release, capsys):
    deployment.train_on_release(3)
    output_option = f"--output-directory={deployment.directory / 'output'}"
    commands = [["check-removal", "server-0", *deployment.operator_options]]
    if release == "0.1.0":
        commands += [
            ["status", *deployment.operator_options],
            ["shrink", "--server-count=2", *deployment.operator_options],
            ["backup", output_option, *deployment.job_options],
            ["export", "--pinned", output_option, *deployment.job_options],
        ]
    for command in commands:
        assert main([*command, "--timeout-seconds=300"]) == 1
        assert "use the `splittune` of the pool's release" in capsys.readouterr().err

    device_ids = [*(f"unused-{index}" for index in range(REVOCATION_BATCH_SIZE)), "kept"]
    (path := deployment.directory / "devices.csv").write_text("\n".join(["device_id", *device_ids]))
    options = f"--csv={path}", "--json", "--timeout-seconds=300", *deployment.operator_options
    assert main(["revoke", *options]) == 0
    assert json.loads(capsys.readouterr().out)["unseen_device_ids"] is None
    assert deployment.run_operator_command(deployment.released, "status", "--device=kept")["is_revoked"]
