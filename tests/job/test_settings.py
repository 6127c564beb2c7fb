"""job.toml as operators edit it, and bundle.json."""

import tomllib

import pytest
import tomli_w

from splittune.common.errors import InvalidInputError
from splittune.engine.engine_settings import EngineSettings
from splittune.job.bundle import load_manifest
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.job.training_settings import Schedule, TensorEncoding, TrainingSettings
from tests.support.jobs import copy_tiny_job


@pytest.fixture
def job(tmp_path):
    return copy_tiny_job(tmp_path, job_id="tiny", training={"token_budget": 5000}, device={"epsilon": 0.002})


def replace_text(path, old, new):
    content = path.read_text()
    assert old in content
    path.write_text(content.replace(old, new))


def test_edited_training_setting_takes_effect(job):
    replace_text(job.settings_path, "token_budget = 5000", "token_budget = 7_000  # One shift.")

    assert job.load_settings().training.token_budget == 7000


def test_byte_order_mark_and_crlf_give_the_same_settings(job):
    expected = job.load_settings()
    job.settings_path.write_text(job.settings_path.read_text(), encoding="utf-8-sig", newline="\r\n")

    assert job.load_settings() == expected


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("token_budget = 5000", "token_budget = 5,000", r"not valid UTF-8 TOML.*line \d+"),
        ("token_budget = 5000", 'token_budget = "5000"', r"Expected `int`.*training.token_budget"),
        ("token_budget = 5000", "token_budget = 0", "training.token_budget=0"),
        ("token_budget = 5000", "token_buget = 5000", "unknown field `token_buget`"),
        ("[pool]", "[pools]", "unknown field `pools`"),
        ("format_version = 3", "format_version = 5", "format_version=5 must be from 1 to 4"),
        ("cut_layer = 2", "cut_layer = 12", "cut_layer=12 must be at least 1 and less than layer_count=4"),
        ("cut_layer = 2", "cut_layer = 1", "do not describe the device bundle"),
        ("cut_layer = 2", "", "missing required field `cut_layer`"),
        ("max_activation = ", "max_activation = nan # ", "max_activation=nan"),
        ("epsilon = 0.002", "epsilon = 0.001", "device.epsilon=0.001 differs from 0.002"),
        ('job_id = "tiny"', 'job_id = "other"', "job_id=other differs from tiny"),
    ],
)
def test_invalid_edit_names_the_file_and_the_cause(job, old, new, message):
    replace_text(job.settings_path, old, new)

    with pytest.raises(InvalidInputError, match=f"job.toml.*{message}"):
        job.load_settings()


@pytest.mark.parametrize(
    "lines",
    [
        'precision = "int8"',
        'precision = "bfloat16"',
        'precision = "auto"\nuses_int8_passes = true\nuses_sampled_gradients = true',
        'precision = "auto"\nuses_midpoint_gradient = true',
    ],
)
def test_stored_job_with_inexact_arithmetic_opens_with_the_default(job, lines):
    expected = job.load_settings()
    replace_text(job.settings_path, 'precision = "auto"', lines)

    assert job.load_settings() == expected


@pytest.mark.parametrize("pool", [{"precision": "int8"}, {"uses_int8_passes": True}])
def test_new_job_cannot_select_inexact_arithmetic(job, pool):
    with pytest.raises(InvalidInputError, match=rf"pool\.{next(iter(pool))}=.* removed .* omit it"):
        apply_overrides(job.load_settings(), {"pool": pool})


def test_removed_setting_may_be_turned_off(job):
    settings = job.load_settings()
    assert apply_overrides(settings, {"pool": {"uses_midpoint_gradient": False}}) == settings


def test_missing_job_suggests_prepare(tmp_path):
    with pytest.raises(InvalidInputError, match="splittune prepare"):
        JobDirectory(tmp_path).load_settings()


@pytest.mark.parametrize(
    ("content", "message"), [('{"format_version": 3}', "format_version=3 must be one"), ("{", "truncated")]
)
def test_invalid_manifest_names_the_file_and_the_cause(tmp_path, content, message):
    (tmp_path / "bundle.json").write_text(content)

    with pytest.raises(InvalidInputError, match=f"bundle.json.*{message}"):
        load_manifest(tmp_path)


def test_format_1_keeps_the_linear_schedule_and_its_defaults(job):
    table = tomllib.loads(job.settings_path.read_text()) | {
        "format_version": 1,
        "training": {"momentum": 0.5},
    }
    job.settings_path.write_text(tomli_w.dumps(table))

    assert job.load_settings().resolve_training() == TrainingSettings(
        schedule=Schedule.LINEAR,
        token_budget=60_000_000,
        reference_round_tokens=8192,
        learning_rate=6e-4,
        head_learning_rate=3e-4,
        vector_learning_rate=2e-3,
        momentum=0.5,
    )


@pytest.mark.parametrize(
    ("format_version", "stored", "expected"),
    [
        (2, ["int8", "int4", "int8"], ["compressed"] * 3),
        (2, ["float32", "int8", "bfloat16"], ["float32", "int8", "bfloat16"]),
        (3, ["int8", "int4", "int8"], ["int8", "int4", "int8"]),
    ],
)
def test_only_the_default_encodings_of_format_2_mean_compressed(job, format_version, stored, expected):
    names = ["gradient_encoding", "update_encoding", "state_encoding"]
    table = tomllib.loads(job.settings_path.read_text()) | {"format_version": format_version}
    table["training"] |= dict(zip(names, stored, strict=True))
    job.settings_path.write_text(tomli_w.dumps(table))

    settings = job.load_settings()

    training = EngineSettings.from_job(settings, thread_count=1).training
    assert [getattr(training, name) for name in names] == list(map(TensorEncoding, expected))
    # The pool compares these with the values that it recorded at its first start.
    assert [getattr(settings.training, name) for name in names] == stored
