"""Finds the external programs that scripts/install-test-programs.sh installs, and hides optional packages."""

import os
import shutil
import subprocess
from pathlib import Path
from typing import NoReturn

import pytest

FULL_EXTRA_PACKAGES = {"gguf", "huggingface_hub", "onnx", "torch", "transformers"}


def skip_outside_ci(reason: str) -> NoReturn:
    """End a test that lacks a prerequisite. With CI=true it fails, because a skip would go unnoticed."""
    if os.environ.get("CI") == "true":
        pytest.fail(reason, pytrace=False)
    pytest.skip(reason)


def find_program(name: str) -> str:
    """Return the path of the program, or call skip_outside_ci."""
    return shutil.which(name) or skip_outside_ci(f"{name} is not on PATH; run `make test-programs`")


def run_program(name: str, *arguments: object, cwd: Path | None = None, stdin: str = "") -> str:
    """Run a program that must succeed, and return its stdout."""
    command = [find_program(name), *map(str, arguments)]
    result = subprocess.run(command, cwd=cwd, input=stdin, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def block_full_extra(directory: Path) -> dict[str, str]:
    """Return environment variables with which a process and its children see only the `server` extra."""
    directory.mkdir()
    for name in FULL_EXTRA_PACKAGES:
        (directory / f"{name}.py").write_text(f"raise ModuleNotFoundError(name={name!r})")
    return {"PYTHONPATH": os.pathsep.join(filter(None, [str(directory), os.environ.get("PYTHONPATH")]))}
