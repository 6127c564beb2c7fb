"""Every command that passes a job's files on refuses a damaged copy of the job."""

import json
import shutil
import subprocess

import pytest

from splittune.cli.main import main
from splittune.common.checked_file import DamagedFileError
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.checksums import verify_job_files, write_checksums
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.preparation.settings_files import write_settings
from splittune.model.tensor_files import TensorReader
from splittune.operations.preflight import check_job
from tests.device.test_recovery import delete_file, flip_middle_bit, truncate_file
from tests.support.commands import build_command
from tests.support.jobs import copy_tiny_job
from tests.support.models import build_model, save_model

NAMES = ["back.safetensors", "bundle/front.safetensors", "bundle/embedding.npy", "bundle/front.onnx"]


def list_server_arguments(job):
    arguments = [f"--job-directory={job.path}", f"--data-directory={job.path.parent / 'data'}"]
    arguments += [f"--metadata-file={job.path.parent / 'metadata'}"]
    return [*arguments, "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0"]


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize(
    ("damage_file", "has_checksums"), [(flip_middle_bit, True), (truncate_file, True), (delete_file, False)]
)
def test_doctor_refuses_a_damaged_job(tmp_path, capsys, name, damage_file, has_checksums):
    job = copy_tiny_job(tmp_path / "job")
    damage_file(job.path / name)
    if not has_checksums:
        (job.path / "checksums.json").unlink(missing_ok=True)

    assert main(["doctor", *list_server_arguments(job), "--json"]) == 1
    [check] = [check for check in json.loads(capsys.readouterr().out)["checks"] if check["name"] == "job"]
    assert check["severity"] == "error"
    assert name.rpartition("/")[2] in check["message"]


@pytest.mark.parametrize("has_checksums", [True, False])
def test_server_refuses_a_damaged_graph(tmp_path, has_checksums):
    job = copy_tiny_job(tmp_path / "job")
    if not has_checksums:
        (job.path / "checksums.json").unlink()
    flip_middle_bit(job.bundle_directory / "front.onnx")

    command = build_command("serve", *list_server_arguments(job))
    assert (
        "front.onnx is damaged" in subprocess.run(command, capture_output=True, text=True, timeout=120).stderr
    )


@pytest.mark.parametrize("name", ["bundle/front.safetensors", "huggingface/config.json"])
def test_export_refuses_a_damaged_job(tmp_path, capsys, name):
    job = copy_tiny_job(tmp_path / "job")
    flip_middle_bit(job.path / name)

    arguments = [f"--job-directory={job.path}", f"--output-directory={tmp_path / 'model'}"]
    assert main(["export", *arguments, "--url=https://127.0.0.1:1"]) == 1
    assert "is damaged" in capsys.readouterr().err


@pytest.mark.parametrize("command", ["verify .", "evaluate --heldout=n", "compare --train=n --heldout=n"])
def test_command_that_reports_on_a_job_refuses_a_damaged_one(tmp_path, capsys, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "history").mkdir()
    (tmp_path / "n").write_text("pallet damaged\n")
    flip_middle_bit(copy_tiny_job(tmp_path / "job").back_weights_path)

    assert main([*command.split(), "--job-directory=job"]) == 1
    assert "is damaged" in capsys.readouterr().err


def test_commands_refuse_a_fixed_setting_that_differs_from_the_pools(tmp_path, capsys):
    job = copy_tiny_job(tmp_path / "job")
    (tmp_path / "history").mkdir()
    with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        copy = JobDirectory(shutil.copytree(job.path, tmp_path / "copy"))
        write_settings(copy, apply_overrides(job.load_settings(), {"training": {"learning_rate": 0.0109}}))
        options = f"--job-directory={copy.path}", f"--url={pool.urls[0]}"
        previous_options = f"--previous-job-directory={copy.path}", f"--previous-url={pool.urls[0]}"
        for command in (
            ["backup", *options, f"--output-directory={tmp_path / 'backup'}"],
            ["verify", str(tmp_path), *options],
            ["prepare", *previous_options, f"--model={tmp_path}", f"--job-directory={tmp_path / 'job-2'}"],
        ):
            assert main(command) == 1
            assert "training.learning_rate=0.0109, but the pool" in capsys.readouterr().err


def replace_last_addition(path):
    before, operator, after = path.read_bytes().rpartition(b'"\x03Add')
    assert operator
    path.write_bytes(before + b'"\x03Sub' + after)


@pytest.mark.parametrize("damage_file", [flip_middle_bit, replace_last_addition])
def test_damaged_graph_of_an_earlier_job_is_refused(tmp_path, damage_file):
    job = copy_tiny_job(tmp_path / "job")
    (job.path / "checksums.json").unlink()
    check_job(job)
    damage_file(job.bundle_directory / "front.onnx")

    with pytest.raises(DamagedFileError, match=r"front\.onnx"):
        check_job(job)


def test_damaged_position_embedding_in_an_earlier_graph_is_refused(tmp_path):
    model = save_model(build_model("opt"), tmp_path / "model")
    job = prepare_job(PrepareOptions(model=model), tmp_path / "job")
    (job.path / "checksums.json").unlink()
    check_job(job)
    path = job.bundle_directory / "front.onnx"
    last_row = TensorReader(job.position_weights_path)["position_embedding.weight"][-1]
    path.write_bytes(path.read_bytes().replace(last_row.tobytes(), bytes(last_row.nbytes)))

    with pytest.raises(DamagedFileError, match=r"front\.onnx"):
        check_job(job)


def test_only_the_unused_graph_may_be_missing(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    checksums = json.loads((job.path / "checksums.json").read_text())
    (job.path / "checksums.json").write_text(json.dumps(checksums | {"bundle/front-int8.onnx": "0" * 64}))
    verify_job_files(job)

    (job.huggingface_directory / "tokenizer_config.json").unlink()
    with pytest.raises(DamagedFileError, match=r"tokenizer_config\.json is missing"):
        verify_job_files(job)


def test_missing_file_of_an_export_subdirectory_is_refused(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    template_path = job.huggingface_directory / "additional_chat_templates" / "tool_use.jinja"
    template_path.parent.mkdir()
    template_path.write_text("{{ messages }}")
    write_checksums(job)
    template_path.unlink()

    with pytest.raises(DamagedFileError, match=r"tool_use\.jinja is missing"):
        verify_job_files(job)
