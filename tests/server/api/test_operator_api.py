"""The operator API, its client and its commands, against a pool of three server processes."""

import asyncio
import hashlib
import json
import re
import resource

import msgspec
import numpy as np
import pytest
import safetensors.torch
import torch

from splittune.cli.main import main
from splittune.inference.definition import run_back
from splittune.model.preparation.export_source import read_export_source
from splittune.model.transformer import TorchOperations
from splittune.operations.client import OperatorClient, OperatorRejectedError
from splittune.operations.enrollment import enroll_devices
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.control import DropGeneration, SetPinnedCheckpoint, SetSiteLimit, SetTokenBudget
from splittune.protocol.messages import PredictRequest
from splittune.server.api.operator_api import _encode_status
from tests.support.raw_devices import retry_refusals


@pytest.fixture
def run_cli(pool, capsys):
    def run_cli(*arguments, expected_exit_code=0):
        credential = f"--credential={pool.secrets.operator_credential_path}"
        exit_code = main([*arguments, f"--url={pool.urls[0]}", credential, "--timeout-seconds=120"])
        output = capsys.readouterr()
        assert exit_code == expected_exit_code, output.err
        return output.out + output.err

    return run_cli


def predict_token(device, activations):
    request = PredictRequest(job_id=device.settings.job_id, activations=activations)
    return retry_refusals(lambda: device.send_message("/v1/predict", request))


def test_reads_from_every_server_include_the_last_acked_step(pool, device):
    for url in pool.urls:
        ack = device.take_step()
        with OperatorClient([url], pool.operator_credential, 120) as client:
            checkpoint = client.download_checkpoint()
            assert checkpoint.version > ack.scored_version
            assert checkpoint.step_count == client.get_version().step_count == ack.step_number
            assert client.read_steps(ack.step_number, 10)["scalar"].tolist() == [ack.scalar]
            assert client.read_device_acks(device.device_id) == device.acks


def test_status_merges_the_figures_of_all_servers(operator, create_device, run_cli):
    before = operator.get_status()
    devices = [create_device("<east>", server_index=index) for index in range(3)]
    for device in devices * 12:
        device.take_step()
    slow_device = create_device("west", server_index=1)
    grant = slow_device.obtain_grant()
    devices[0].take_step()
    devices[2].take_step()
    ack = retry_refusals(lambda: slow_device.submit_step(grant.ticket))
    assert slow_device.begin_step() == ack
    slow_device.begin_step(job_id="other")

    status = operator.get_status()

    sites = {site.site: site for site in status.sites}
    assert sites["<east>"].acked_step_count == 38
    assert sites["west"].recent.staleness_versions.max == ack.staleness >= 2
    assert sites["west"].recent.staleness_steps.max >= 2
    assert sites["west"].recent.staleness_seconds.max > 0
    assert status.step_count == status.health.loss_curve[-1].step_number == before.step_count + 39
    assert status.counters.duplicate_count > before.counters.duplicate_count
    assert status.counters.rejection_counts["wrong_job"] == 1
    assert min(status.counters.peer_sent_bytes, status.counters.disk_written_bytes) > 0
    records = operator.read_steps(status.step_count - 31, 32)
    assert status.health.loss == pytest.approx(records["loss"].mean(), rel=1e-5)
    assert status.health.scalar_agreement > 0.7
    assert (status.serving_server_count, status.copy_count) == (3, 3)
    assert "<east>" in run_cli("status")
    assert json.loads(run_cli("status", "--json"))["step_count"] == status.step_count
    assert "1 acked steps" in run_cli("status", f"--device={slow_device.device_id}")


def test_pinned_checkpoint_has_three_copies_and_serves_predictions(pool, operator, device, run_cli):
    device.take_step()
    pinned = json.loads(run_cli("pin", "--json"))
    paths = [
        server.data_directory / "checkpoints" / f"{pinned['sha256']}.safetensors" for server in pool.servers
    ]
    assert [hashlib.sha256(path.read_bytes()).hexdigest() for path in paths] == [pinned["sha256"]] * 3
    paths[0].write_bytes(b"corrupt")
    ack = device.take_step()

    checkpoint = operator.download_checkpoint(is_pinned=True)
    activations = device.build_payload().plus
    prediction = predict_token(device, activations)

    assert checkpoint.safetensors == paths[0].read_bytes() == paths[1].read_bytes()
    assert prediction.version == checkpoint.version == pinned["version"] <= ack.scored_version
    hidden = torch.from_numpy(np.frombuffer(activations, "<f2").astype(np.float32)).view(8, -1)
    weights = safetensors.torch.load(checkpoint.safetensors)
    operations = TorchOperations(device.settings.architecture, weights, torch.arange(8))
    assert prediction.token_id == run_back(operations, hidden, device.settings.cut_layer)[-1].argmax()
    run_cli("pin", "--clear")
    assert predict_token(device, activations).version > ack.scored_version
    assert predict_token(device, activations[:-1]).cause == "invalid_payload"


def test_job_ends_at_its_budget_and_continues_when_extended(operator, device, run_cli):
    version = operator.get_version()
    operator.execute_command(SetTokenBudget(version.token_count + 8))
    device.take_step()
    assert retry_refusals(device.begin_step, "finished").cause == "finished"
    assert operator.get_status().state == "finished"
    assert predict_token(device, device.build_payload().plus).version > version.version
    assert "token_budget=1 " in run_cli("extend", "--token-budget=1", expected_exit_code=1)
    _, token_budget = version.budget_changes[-1]
    output = run_cli("extend", f"--token-budget={token_budget}")
    assert re.findall(r"\d[\d,]*", output) == [f"{token_budget:,}"]  # The total would include rehearsal.
    assert device.take_step().sequence == 2


def test_export_of_the_pin_has_a_budget_that_was_extended_later(pool, operator, run_cli, tmp_path):
    _, token_budget = operator.get_version().budget_changes[-1]
    operator.pin_checkpoint()
    operator.execute_command(SetTokenBudget(token_budget - 1))

    run_cli(
        "export", "--pinned", f"--job-directory={pool.job.path}", f"--output-directory={tmp_path / 'model'}"
    )

    operator.execute_command(SetTokenBudget(token_budget))
    operator.execute_command(SetPinnedCheckpoint(None))
    assert read_export_source(tmp_path / "model").extended_token_budget == token_budget - 1


def test_commands_change_the_status(operator, run_cli, tmp_path):
    csv_path = tmp_path / "lost.csv"
    csv_path.write_bytes(b"\xef\xbb\xbfDevice ID;Site\r\nlost-1;a\r\nlost/2 &x=;b\r\n")
    run_cli("pause")
    run_cli("limit-site", "dock", "--steps-per-second=2.5", "--allow-unknown-site")
    run_cli("revoke", "--device-id=lost-3", f"--csv={csv_path}")
    status = operator.get_status()
    run_cli("resume")
    run_cli("revoke", "--restore", "--device-id=lost-1")

    assert (status.state, status.revoked_device_count) == ("paused", 3)
    assert [site.limit_steps_per_second for site in status.sites if site.site == "dock"] == [2.5]
    assert operator.get_status().state == "training"
    assert operator.get_device_status("lost/2 &x=").is_revoked
    assert not operator.get_device_status("lost-1").is_revoked


def test_revoke_fails_for_listed_ids_that_match_no_enrolled_device(pool, operator, run_cli, device, tmp_path):
    device.take_step()
    enroll_devices(pool.secrets, dict.fromkeys(["17", "18", "00123"], ""), tmp_path / "credentials")
    (tmp_path / "lost.csv").write_text(f"device_id\n17.0\n18\n123\n{device.credential.id}\n")

    output = run_cli("revoke", f"--csv={tmp_path}/lost.csv", expected_exit_code=1)
    is_revoked = operator.get_device_status(device.credential.id).is_revoked
    restore_output = run_cli("revoke", "--restore", f"--csv={tmp_path}/lost.csv")
    pool.secrets.enrolled_devices_path.unlink()

    assert is_revoked
    assert "2 of the revoked ids match no enrolled device" in output
    assert "'17.0' (did you mean '17'?), '123' (did you mean '00123'?)" in output
    assert [line.split("'")[1] for line in restore_output.splitlines()[1:]] == ["17.0", "18", "123"]


def test_revoke_normalizes_ids_and_names_those_without_a_step(operator, run_cli, device):
    device.take_step()
    arguments = [f"--device-id={device.credential.id}", "--device-id=cafe\N{COMBINING ACUTE ACCENT}"]
    composed_id = "caf\N{LATIN SMALL LETTER E WITH ACUTE}"

    output = run_cli("revoke", *arguments)
    is_revoked = operator.get_device_status(composed_id).is_revoked
    run_cli("revoke", "--restore", *arguments)

    assert is_revoked
    assert output.splitlines() == [
        "Devices revoked: 2",
        f"device_id={composed_id!r} has no acked step in this job; check its spelling",
    ]


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        (SetTokenBudget(0), "token_budget=0"),
        (SetTokenBudget(2**70), "token_budget="),
        (SetSiteLimit("dock", -1.0), "steps_per_second=-1.0"),
        (SetPinnedCheckpoint(PinnedCheckpoint(1, "../other")), "checkpoint must be null"),
        (DropGeneration(1, 2), "only a server"),
    ],
)
def test_invalid_command_is_rejected(operator, command, expected_text):
    with pytest.raises(OperatorRejectedError, match=expected_text):
        operator.execute_command(command)


@pytest.mark.parametrize(
    "request_line",
    [
        *(
            f"GET /{path}"
            for path in (
                "status",
                "version",
                "checkpoint",
                "checkpoint/pinned",
                "checkpoint/1",
                "steps",
                "acks",
            )
        ),
        *("GET /device", "GET /internal/report", "POST /commands", "POST /checkpoint/pinned"),
        *(f"{method} /internal/checkpoints/{'0' * 64}" for method in ("GET", "PUT")),
    ],
)
def test_device_credential_cannot_use_operator_api(device, request_line):
    method, path = request_line.split()
    assert device.connection.send_request(method, f"/v1/operator{path}", timeout_seconds=120).status == 401


def test_servers_cannot_write_core_dumps(pool):
    limits = {resource.prlimit(server.get_process().pid, resource.RLIMIT_CORE) for server in pool.servers}

    assert limits == {(0, 0)}


def test_status_that_is_encoded_in_parts_equals_its_encoding_at_once(operator, device):
    device.take_step()
    status = operator.get_status()
    for site_count in (0, 1, 500, 1001):
        sites = [msgspec.structs.replace(status.sites[0], site=f"{index}]") for index in range(site_count)]
        large_status = msgspec.structs.replace(status, sites=sites)

        assert asyncio.run(_encode_status(large_status)) == msgspec.json.encode(large_status)
