"""`splittune doctor` against a real etcd with mutual TLS."""

import json
import os
import resource
import shutil
import socket
import time
from datetime import datetime, timedelta
from types import SimpleNamespace

import psutil
import pytest

from splittune.cli.main import main
from splittune.common.secrets import SecretsDirectory
from splittune.operations import preflight
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job


@pytest.fixture
def etcd(tmp_path):
    with EtcdCluster(tmp_path / "etcd", use_tls=True) as etcd:
        yield etcd


@pytest.fixture
def secrets(tmp_path):
    return SecretsDirectory(copy_tiny_job(tmp_path / "job").secrets_directory)


@pytest.fixture
def run_doctor(tmp_path, etcd, secrets, capsys):
    def run_doctor(*arguments, severity="error"):
        command = ["doctor", f"--job-directory={tmp_path / 'job'}", f"--data-directory={tmp_path / 'data'}"]
        command += ["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--json"]
        exit_code = main([*command, *etcd.build_serve_arguments(), *arguments])
        checks = json.loads(capsys.readouterr().out)["checks"]
        return exit_code, {check["name"] for check in checks if check["severity"] == severity}

    return run_doctor


def test_healthy_machine_passes_and_keeps_no_data(tmp_path, etcd, run_doctor):
    assert run_doctor() == (0, set())
    assert not (tmp_path / "data").exists()
    assert "kvs" not in etcd.post_request(0, "/v3/kv/range", {"key": "AA==", "range_end": "AA=="})


def test_missing_signing_key_is_an_error_only_after_its_first_use(secrets, run_doctor):
    secrets.signing_key_path.unlink()
    secrets.operator_credential_path.unlink()  # As on a server.
    assert run_doctor() == (1, {"job"})

    secrets.monitor_credential_path.unlink()  # As `prepare` leaves a job.

    exit_code, names = run_doctor(severity="warning")
    assert exit_code == 0 and "job" in names and not secrets.signing_key_path.exists()


def test_every_error_is_reported_in_one_run(etcd, secrets, run_doctor, monkeypatch):
    etcd.kill_all_members()
    shutil.copy(etcd.certificate_path, secrets.server_certificate_path)
    secrets.path.chmod(0o755)
    secrets.signing_key_path.chmod(0o644)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (256, 256))
    monkeypatch.setattr(psutil, "disk_usage", lambda _: SimpleNamespace(free=1000))
    expected_names = {"job", "server certificate", f"etcd {etcd.endpoints[0]}", "disk space", "file limit"}
    with socket.create_server(("127.0.0.1", 0)) as listener:
        argument = f"--peer-listen=127.0.0.1:{listener.getsockname()[1]}"
        assert run_doctor(argument) == (1, expected_names | {"peer port"})
        assert run_doctor(argument, "--skip-ports") == (1, expected_names)


def test_serve_refuses_a_machine_that_doctor_finds_too_small(tmp_path, etcd, run_doctor, monkeypatch, capsys):
    monkeypatch.setattr(psutil, "disk_usage", lambda _: SimpleNamespace(free=1000))
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(total=2**28, available=2**28))
    assert run_doctor() == (1, {"memory", "disk space"})

    def get_refusal():
        command = ["serve", f"--job-directory={tmp_path / 'job'}", f"--data-directory={tmp_path / 'data'}"]
        assert main([*command, *etcd.build_serve_arguments()]) != 0
        return capsys.readouterr().err

    assert "0.2 GiB available" in (message := get_refusal()) and "GB free" in message
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "identity").touch()
    assert "0.2 GiB available" in (message := get_refusal()) and "GB free" not in message


def test_near_expiry_and_slow_sync_fail_only_in_strict_mode(secrets, run_doctor, monkeypatch):
    secrets.reissue_server_certificate(validity_days=5)
    monkeypatch.setattr(os, "fsync", lambda _: time.sleep(0.06))
    exit_code, names = run_doctor(severity="warning")
    assert exit_code == 0 and {"server certificate", "disk sync"} <= names
    assert run_doctor("--strict") == (1, set())


def test_expired_certificate_is_an_error(secrets, run_doctor, monkeypatch):
    secrets.reissue_server_certificate(validity_days=5)
    clock = SimpleNamespace(now=lambda zone: datetime.now(zone) + timedelta(days=6))
    monkeypatch.setattr(preflight, "datetime", clock)
    assert run_doctor() == (1, {"server certificate"})
