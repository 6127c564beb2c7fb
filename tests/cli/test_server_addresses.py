"""`serve` and `doctor` refuse an address at which no other machine could reach the server."""

import json
import socket

import pytest

from splittune.cli.main import main
from tests.support.jobs import copy_tiny_job


@pytest.fixture
def server_arguments(tmp_path):
    return [
        f"--job-directory={copy_tiny_job(tmp_path / 'job').path}",
        f"--data-directory={tmp_path / 'data'}",
        f"--metadata-file={tmp_path / 'metadata'}",
        "--member-id=server",
    ]


def get_address_check(arguments, capsys):
    main(["doctor", *arguments, "--skip-ports", "--json"])
    return next(c for c in json.loads(capsys.readouterr().out)["checks"] if c["name"] == "addresses")


@pytest.mark.parametrize("host_name", ["a" * 64, "server-4..example"])
@pytest.mark.parametrize(
    ("given_option", "missing_option"),
    [("--advertise-url", "--advertise-peer"), ("--advertise-peer", "--advertise-url")],
)
def test_invalid_host_name_is_refused_if_it_would_be_advertised(
    server_arguments, monkeypatch, capsys, host_name, given_option, missing_option
):
    monkeypatch.setattr(socket, "gethostname", lambda: host_name)
    arguments = [*server_arguments, f"{given_option}=127.0.0.1:1"]

    assert get_address_check(arguments, capsys)["severity"] == "error"
    assert get_address_check([*arguments, f"{missing_option}=127.0.0.1:2"], capsys)["severity"] == "ok"
    assert main(["serve", *arguments]) != 0
    error = capsys.readouterr().err
    assert host_name in error and missing_option in error
