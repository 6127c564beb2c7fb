"""A job without checksums is exported only after a comparison with its original model."""

import json
import shutil

import pytest
import transformers

from splittune.cli.main import main
from splittune.job.checksums import has_checksums, verify_job_files
from splittune.job.settings import JobDirectory
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.preparation.source_model import update_json_file
from tests.cli.test_damaged_job import replace_last_addition
from tests.device.test_recovery import flip_middle_bit
from tests.model.preparation.test_export import CHAT_TEMPLATE, export_base_model
from tests.support.jobs import copy_tiny_job
from tests.support.models import VOCABULARY_SIZE, build_model, save_model, save_model_with_bos


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    directory = tmp_path_factory.mktemp("original")
    model = save_model_with_bos(directory / "model", "opt", chat_template=CHAT_TEMPLATE, model_max_length=99)
    prepare_job(PrepareOptions(model=model, vocabulary_size=280), directory / "job")
    return directory


@pytest.fixture
def job(original, tmp_path):
    job = JobDirectory(shutil.copytree(original / "job", tmp_path / "job"))
    (job.path / "checksums.json").unlink()
    return job


def upgrade_job(job, model=None):
    return main(
        ["upgrade-job", f"--job-directory={job.path}", f"--model={model}" if model else "--without-model"]
    )


def replace_text(path, text, damaged_text):
    assert text in path.read_text()
    path.write_text(path.read_text().replace(text, damaged_text))


def test_export_refuses_the_job_and_names_the_command(job, tmp_path, capsys):
    arguments = [f"--job-directory={job.path}", f"--credential={tmp_path / 'missing'}"]

    assert (
        main(["export", *arguments, f"--output-directory={tmp_path / 'out'}", "--url=https://127.0.0.1:1"])
        == 1
    )
    assert f"splittune upgrade-job --job-directory {job.path} --model" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("name", "text", "damaged_text"),
    [
        ("tokenizer_config.json", '"model_max_length"', '"model_max_lengtj"'),
        ("tokenizer.json", '"add_prefix_space": false', '"add_prefix_space": true'),
        ("config.json", '"relu"', '"gelu"'),
        ("chat_template.jinja", "user", "uses"),
    ],
)
def test_damaged_export_file_is_restored_from_the_model(original, job, name, text, damaged_text):
    replace_text(job.huggingface_directory / name, text, damaged_text)

    assert upgrade_job(job, original / "model") == 0

    verify_job_files(job)
    assert (job.path / "checksums.json").read_text() == (original / "job/checksums.json").read_text()
    [previous_path] = job.path.glob(f"huggingface-old-*/{name}")
    assert damaged_text in previous_path.read_text()


def test_interrupted_and_repeated_upgrades_give_the_same_job(original, job):
    job.huggingface_directory.rename(job.path / ".huggingface-staging")
    for _ in range(2):
        assert upgrade_job(job, original / "model") == 0
        assert (job.path / "checksums.json").read_text() == (original / "job/checksums.json").read_text()
    assert [path.name for path in job.path.glob("*huggingface*")] == ["huggingface"]


@pytest.mark.parametrize(
    ("name", "damage_file", "message"),
    [
        ("back.safetensors", flip_middle_bit, "differs from model="),
        ("positions.safetensors", flip_middle_bit, "position embedding differs"),
        ("bundle/front.onnx", replace_last_addition, "front.onnx is damaged"),
    ],
)
def test_damaged_weights_get_no_checksums(original, job, capsys, name, damage_file, message):
    damage_file(job.path / name)

    assert upgrade_job(job, original / "model") == 1
    assert message in capsys.readouterr().err
    assert not has_checksums(job)


def test_another_model_is_refused(original, job, tmp_path, capsys):
    retrained = shutil.copytree(original / "model", tmp_path / "retrained")
    build_model("opt", vocab_size=VOCABULARY_SIZE + 2, init_std=0.04).save_pretrained(retrained)
    for model in (
        retrained,
        save_model_with_bos(tmp_path / "llama"),
        save_model(build_model(), tmp_path / "neox"),
    ):
        assert upgrade_job(job, model) == 1
        assert "pass the model that the job was prepared from" in capsys.readouterr().err
    assert not has_checksums(job)


def test_tokens_that_an_earlier_release_trimmed_are_not_added(tmp_path):
    model = save_model_with_bos(tmp_path / "model")
    job = prepare_job(PrepareOptions(model=model, vocabulary_size=280), tmp_path / "job")
    options = {"chat_template": CHAT_TEMPLATE, "additional_special_tokens": ["<|user|>"]}
    update_json_file(tmp_path / "model/tokenizer_config.json", options)
    update_json_file(
        tmp_path / "model/generation_config.json", {"bad_words_ids": [[VOCABULARY_SIZE + 1, 5], [6]]}
    )

    assert upgrade_job(job, model) == 0

    directory = export_base_model(job, tmp_path / "export")
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    assert (len(tokenizer), tokenizer.chat_template) == (280, None)
    assert json.loads((directory / "generation_config.json").read_text())["bad_words_ids"] == [[6]]


@pytest.mark.parametrize(
    ("name", "text", "damaged_text"),
    [
        ("config.json", '"relu"', '"gelu"'),
        ("tokenizer.json", '"add_prefix_space": false', '"add_prefix_space": true'),
        ("tokenizer.json", '"#": ', '"\\u0003": '),
    ],
)
def test_without_the_model_the_files_must_agree(original, job, capsys, name, text, damaged_text):
    replace_text(job.huggingface_directory / name, text, damaged_text)
    assert upgrade_job(job) == 1
    assert f"{name} is damaged" in capsys.readouterr().err

    shutil.copy(original / "job/huggingface" / name, job.huggingface_directory)
    assert upgrade_job(job) == 0
    assert has_checksums(job)


@pytest.mark.parametrize(
    ("text", "damaged_text"),
    [('"rope_theta": 1', '"rope_theta": 3'), ('"layer_norm_eps": 1e-05', '"layer_norm_eps": 1e-01')],
)
def test_without_the_model_the_numeric_options_must_agree(tmp_path, capsys, text, damaged_text):
    job = copy_tiny_job(tmp_path / "job")
    (job.path / "checksums.json").unlink()
    replace_text(job.huggingface_directory / "config.json", text, damaged_text)

    assert upgrade_job(job) == 1
    assert "config.json is damaged" in capsys.readouterr().err
