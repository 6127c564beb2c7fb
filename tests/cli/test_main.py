import re
import subprocess
import sys
from pathlib import Path

import pytest

from splittune.cli.main import list_commands, main

# A None entry in sys.modules makes the import fail, as on an install without the `server` extra.
DEVICE_INSTALL_SCRIPT = """
import sys
for name in (
    "aiohttp cryptography numba onnx onnxscript prometheus_client psutil tomli_w torch transformers uvloop "
    "xxhash matplotlib"
).split():
    sys.modules[name] = None
import splittune.device
from splittune.cli.main import main
sys.exit(main())
"""


def run_on_device_install(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-c", DEVICE_INSTALL_SCRIPT, *arguments], capture_output=True, text=True
    )


@pytest.mark.parametrize("command", list_commands())
def test_help_needs_no_server_dependency(command: str) -> None:
    result = run_on_device_install(command, "--help")

    assert result.returncode == 0, result.stderr
    assert result.stdout.startswith(f"usage: splittune {command}")
    assert "default: None" not in result.stdout


def test_help_lists_each_command_once_under_a_task(capsys: pytest.CaptureFixture[str]) -> None:
    with pytest.raises(SystemExit, match="0"):
        main(["--help"])

    output = capsys.readouterr().out
    assert sorted(re.findall(r"^  (\w[\w-]*)", output, re.MULTILINE)) == sorted(list_commands())
    assert "\nBack up and recover:\n  backup " in output


@pytest.mark.parametrize(
    ("arguments", "extra"),
    [("demo --output-directory {0}", "full"), ("up --job-directory {0} --data-directory {0}", "server")],
)
def test_server_command_on_a_device_install_names_the_extra(
    tmp_path: Path, arguments: str, extra: str
) -> None:
    result = run_on_device_install(*(argument.format(tmp_path) for argument in arguments.split()))

    (line,) = result.stderr.splitlines()
    assert result.returncode == 1
    assert f"`{extra}` extra" in line


@pytest.mark.parametrize(
    "argv", [["unknown"], ["demo", "--steps", "0"], ["bench", "--rate", "nan"], ["fleet"]]
)
def test_usage_error_is_one_line(argv: list[str], capsys: pytest.CaptureFixture[str]) -> None:
    with pytest.raises(SystemExit, match="2"):
        main(argv)

    assert len(capsys.readouterr().err.splitlines()) == 1


def test_generate_notes_does_not_overwrite_a_file(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    argv = ["generate-notes", "--output-directory", str(tmp_path), "--devices", "2", "--train-notes"]

    assert main([*argv, "3"]) == 0
    assert main([*argv, "4"]) == 1

    assert len((tmp_path / "train.jsonl").read_bytes().splitlines()) == 6
    assert capsys.readouterr().err.count("\n") == 1
