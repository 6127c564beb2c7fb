"""The arguments and the summary of `splittune prepare`."""

import json

import pytest

from splittune.cli.main import main
from splittune.job.settings import JobDirectory
from tests.support.models import SAMPLE_NOTES, build_model, save_model


@pytest.fixture
def command(tmp_path):
    model = save_model(build_model(), tmp_path / "model")
    return ["prepare", f"--model={model}", f"--job-directory={tmp_path / 'job'}"]


def test_summary_reports_device_memory_compute_and_upload(command, capsys):
    assert main([*command, "--device-memory=2GB"]) == 0

    output = capsys.readouterr().out
    for expected in ("2 of 4 blocks", "Device memory", "GFLOP per step of 32 tokens", "7 kB per step"):
        assert expected in output


def test_flags_take_precedence_over_the_settings_file(command, tmp_path, capsys):
    (tmp_path / "notes.txt").write_text("\n".join(SAMPLE_NOTES))
    (tmp_path / "in.toml").write_text(
        "training.token_budget = 1\n[device]\nepsilon = 0.5\nmean_step_tokens = 10"
    )
    command += [
        "--vocabulary-size=300",
        f"--text={tmp_path / 'notes.txt'}",
        f"--settings={tmp_path / 'in.toml'}",
    ]
    command += ["--set=device.epsilon=2e-3", "--set=pool.precision=float32", "--token-budget=900", "--json"]

    assert main(command) == 0

    summary, settings = json.loads(capsys.readouterr().out), JobDirectory(tmp_path / "job").load_settings()
    assert (summary["vocabulary_size"], summary["token_budget"]) == (300, 900)
    assert summary["device"]["mean_upload_bytes"] == 10 * (4 * (29 + 21) + 4)
    assert (settings.device.epsilon, settings.pool.precision) == (0.002, "float32")


@pytest.mark.parametrize(
    ("argument", "message"),
    [
        ("--device-memory=16MiB", "more than device_memory=17 MB"),
        ("--set=device.epsilon=small", "device.epsilon"),
        ("--text=notes.txt", "without --vocabulary-size"),
        ("--settings=absent.toml", "absent.toml"),
    ],
)
def test_invalid_value_gives_an_error_and_no_job(command, tmp_path, capsys, argument, message):
    assert main([*command, argument]) != 0

    assert message in capsys.readouterr().err
    assert not (tmp_path / "job").exists()


@pytest.mark.parametrize(
    ("argument", "message"),
    [("--device-memory=2", "MB, GB, MiB or GiB"), ("--set=epsilon", "SECTION.NAME=VALUE")],
)
def test_malformed_argument_shows_the_expected_form(command, capsys, argument, message):
    with pytest.raises(SystemExit):
        main([*command, argument])

    assert message in capsys.readouterr().err.splitlines()[-1]
