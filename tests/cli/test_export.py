"""`splittune export` and a successor job, with real server processes and a real device."""

import json
import shutil
from urllib.parse import urlsplit

import pytest
import safetensors.torch
import torch
import transformers

from splittune.cli.main import main
from splittune.device import Device
from splittune.device.client import RejectedError
from splittune.device.replay.front import replay_front
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.settings import JobDirectory
from splittune.model.families import convert_to_canonical
from splittune.model.job_weights import load_base_weights
from splittune.model.preparation.export_dtype import get_dtype_name
from splittune.operations.client import OperatorClient
from splittune.protocol.access import read_access_rules
from splittune.protocol.control import SetAccessConfirmed, SetRevoked, SetSiteLimit
from splittune.protocol.messages import WeightKind
from tests.support.jobs import copy_tiny_job
from tests.support.models import SAMPLE_NOTES

DEVICE_ID = "handheld-1"


@pytest.fixture
def pool(tmp_path):
    job = copy_tiny_job(
        tmp_path / "job", training={"token_budget": 10_000}, device={"max_passes_per_note": 100}
    )
    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        yield pool


@pytest.fixture
def client(pool):
    with OperatorClient(pool.urls, pool.operator_credential) as client:
        yield client


@pytest.fixture
def device(pool, tmp_path):
    with Device(
        pool.urls, pool.secrets.issue_credential(DEVICE_ID), tmp_path / "device", SAMPLE_NOTES
    ) as device:
        yield device


def run_export(job, pool, output_directory, *arguments):
    command = ["export", f"--job-directory={job.path}", f"--url={pool.urls[0]}", "--json"]
    return main([*command, f"--output-directory={output_directory}", *arguments])


def load_exported_weights(directory):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    return convert_to_canonical(model.config, model.state_dict())


def replay_acks(job, acks):
    return replay_front(job.bundle_directory, [(ack.seed, ack.scalar) for ack in acks])


def test_export_combines_the_selected_checkpoint_and_front(tmp_path, pool, client, device, capsys):
    job = pool.job
    assert device.train(3) == 3
    client.pin_checkpoint()
    pinned_back, pinned_digest = (
        safetensors.torch.load(client.download_checkpoint().safetensors),
        device.compute_digest(),
    )
    assert device.train(2) == 2
    latest_back = safetensors.torch.load(client.download_checkpoint().safetensors)
    assert not torch.equal(latest_back["head.weight"], pinned_back["head.weight"])

    assert run_export(job, pool, tmp_path / "latest") == 0
    assert json.loads(capsys.readouterr().out)["step_count"] == 5
    expected = load_base_weights(job) | latest_back
    torch.testing.assert_close(load_exported_weights(tmp_path / "latest"), expected, atol=0, rtol=0)

    assert run_export(job, pool, tmp_path / "pinned", "--pinned", f"--device-id={DEVICE_ID}") == 0
    assert json.loads(capsys.readouterr().out)["front_digest"] == pinned_digest
    front = replay_acks(job, client.read_device_acks(DEVICE_ID)[:3])
    expected |= pinned_back | {name: torch.from_numpy(weight) for name, weight in front.weights.items()}
    torch.testing.assert_close(load_exported_weights(tmp_path / "pinned"), expected, atol=0, rtol=0)


def test_checkpoint_pin_and_export_have_the_live_weights(tmp_path, pool, client, device, capsys):
    assert device.train(6) == 6
    chunks = []
    client.stream_body("/checkpoint", chunks.extend)
    tensors = safetensors.torch.load(b"".join(chunks))
    average, live = (
        safetensors.torch.load(client.download_checkpoint(weights=kind).safetensors) for kind in WeightKind
    )
    assert not torch.equal(average["head.weight"], live["head.weight"])
    expected = average | {f"live.{name}": tensor for name, tensor in live.items()}
    torch.testing.assert_close(tensors, expected, atol=0, rtol=0)

    def check_export(expected_kind, expected_back, *arguments):
        directory = tmp_path / "".join(["model", *arguments])
        assert run_export(pool.job, pool, directory, *arguments) == 0
        assert json.loads(capsys.readouterr().out)["weights"] == expected_kind
        expected = load_base_weights(pool.job) | expected_back
        torch.testing.assert_close(load_exported_weights(directory), expected, atol=0, rtol=0)

    check_export("live", live, "--weights=live")
    assert client.pin_checkpoint(WeightKind.LIVE).weights is WeightKind.LIVE
    assert device.train(1) == 1
    check_export("live", live, "--pinned")
    check_export("average", average, "--pinned", "--weights=average")


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
def test_dtype_rounds_every_weight(tmp_path, pool, dtype):
    assert run_export(pool.job, pool, tmp_path / "model", f"--dtype={get_dtype_name(dtype)}") == 0

    expected = {name: weight.to(dtype).float() for name, weight in load_base_weights(pool.job).items()}
    torch.testing.assert_close(load_exported_weights(tmp_path / "model"), expected, atol=0, rtol=0)
    stored = safetensors.torch.load_file(tmp_path / "model/model.safetensors")
    assert {tensor.dtype for tensor in stored.values()} == {dtype}
    assert transformers.AutoConfig.from_pretrained(tmp_path / "model").dtype == dtype


def test_downloaded_checkpoint_has_no_name_that_a_crash_could_leave(tmp_path, pool, monkeypatch):
    listings, stream_body = [], OperatorClient.stream_body

    def list_files_after_download(*arguments):
        stream_body(*arguments)
        listings.append(sorted(path.name for path in tmp_path.iterdir()))

    monkeypatch.setattr(OperatorClient, "stream_body", list_files_after_download)

    assert run_export(pool.job, pool, tmp_path / "model") == 0
    assert listings == [["job", "pool"]]


def test_invalid_export_names_the_cause_and_writes_nothing(tmp_path, pool, capsys):
    for argument, message in (
        ("--device-id=unknown", "device_id='unknown' has no acked step"),
        ("--pinned", "pinned"),
        ("--format=gguf --adapter-for=base", "omit --adapter-for"),
        (f"--output-directory={pool.job.path}", "is not empty"),
    ):
        assert run_export(pool.job, pool, tmp_path / "model", *argument.split()) != 0
        assert message in capsys.readouterr().err
        assert not (tmp_path / "model").exists()


def test_device_follows_a_successor_job_that_starts_from_the_pinned_checkpoint(
    tmp_path, pool, client, device, capsys, request
):
    previous_job, job = pool.job, JobDirectory(tmp_path / "successor")
    assert device.train(3) == 3
    client.pin_checkpoint()
    pinned_back = safetensors.torch.load(client.download_checkpoint().safetensors)
    assert device.train(4) == 4  # The training to undo.
    client.execute_command(SetRevoked(["stolen"]))
    client.execute_command(SetSiteLimit("north", 0.0))

    assert run_export(previous_job, pool, tmp_path / "model", "--pinned") == 0
    command = ["prepare", f"--model={tmp_path / 'model'}", f"--job-directory={job.path}"]
    assert main([*command, f"--previous-job-directory={previous_job.path}"]) == 0
    pool.stop_server(0)
    port = urlsplit(pool.urls[0]).port
    successor = LocalPool(job, tmp_path / "successor-pool", server_count=1, thread_count=1, first_port=port)
    request.addfinalizer(successor.close)
    successor.start_servers()
    client.reset_lineage()

    checkpoint = client.download_checkpoint()
    assert checkpoint.step_count == 0
    pinned_back["head.weight"] -= pinned_back["head.weight"].mean(0)
    torch.testing.assert_close(safetensors.torch.load(checkpoint.safetensors), pinned_back, atol=0, rtol=0)
    assert client.get_access_rules().site_steps_per_second == {"north": 0.0}
    client.execute_command(SetAccessConfirmed())
    stolen = Device(pool.urls, pool.secrets.issue_credential("stolen"), tmp_path / "stolen", SAMPLE_NOTES)
    with stolen, pytest.raises(RejectedError, match="revoked"):
        stolen.train(1)
    assert device.train(2) == 2
    assert (device.job_id, device.step_count) == (job.load_settings().job_id, 2)
    assert device.compute_digest() == replay_acks(job, client.read_device_acks(DEVICE_ID)).compute_digest()
    assert run_export(previous_job, pool, tmp_path / "mismatch") != 0
    assert f"the pool runs job_id={device.job_id}" in capsys.readouterr().err


def test_successor_job_from_another_model_needs_the_revocations_of_the_pool(tmp_path, pool, client, capsys):
    assert run_export(pool.job, pool, tmp_path / "model") == 0
    (pool.job.secrets_directory / "access.json").unlink()
    client.execute_command(SetRevoked(["stolen"]))
    command = ["prepare", f"--model={tmp_path / 'model'}", f"--job-directory={tmp_path / 'successor'}"]
    command.append(f"--previous-job-directory={pool.job.path}")

    assert main(command) == 1
    assert "does not have the revocations" in capsys.readouterr().err
    assert main([*command, f"--previous-url={pool.urls[0]}"]) == 0
    assert read_access_rules(tmp_path / "successor").revoked_device_ids == {"stolen"}


def test_backup_compares_an_earlier_job_with_a_servers_copy(pool, tmp_path, capsys):
    job = JobDirectory(shutil.copytree(pool.job.path, tmp_path / "copy"))
    (job.path / "checksums.json").unlink()  # As in a job of release 0.3.0.
    path = job.huggingface_directory / "tokenizer_config.json"
    path.write_text(path.read_text().replace('"model_max_length"', '"model_max_lengtj"'))
    command = ["backup", f"--job-directory={job.path}", f"--url={pool.urls[0]}", "--timeout-seconds=120"]
    command.append(f"--output-directory={tmp_path / 'output'}")

    assert main(command) == 1
    assert f"{path} differs from a server's copy" in capsys.readouterr().err

    shutil.copy(path, pool.job.huggingface_directory)  # The remedy after a deliberate edit.
    (pool.job.huggingface_directory / "chat_template.jinja").write_text("{{ messages }}")
    assert main(command) == 1
    assert f"{path.with_name('chat_template.jinja')} is missing" in capsys.readouterr().err

    shutil.copy(pool.job.huggingface_directory / "chat_template.jinja", job.huggingface_directory)
    assert main(command) == 0
