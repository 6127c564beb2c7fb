"""Runs `splittune` as a user does, in a separate process."""

import json
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND

_EXIT_TIMEOUT_SECONDS = 60


def build_command(*arguments: object) -> list[str]:
    return [*SPLITTUNE_COMMAND, *map(str, arguments)]


def run_json_command(*arguments: object) -> Any:
    """Run a command that must succeed, with --json, and return its output."""
    result = subprocess.run(build_command(*arguments, "--json"), capture_output=True, text=True)
    assert result.returncode == 0, result.stderr + result.stdout
    return json.loads(result.stdout)


def run_failing_command(*arguments: object) -> str:
    """Run a command that must fail without a traceback, and return its last line on stderr."""
    result = subprocess.run(build_command(*arguments), capture_output=True, text=True)
    assert result.returncode != 0 and "Traceback" not in result.stderr, result.stderr
    return result.stderr.splitlines()[-1]


def read_ack_rows(run_directory: Path) -> list[dict[str, Any]]:
    lines = [
        line for path in run_directory.glob("history/*.jsonl") for line in path.read_text().split("\n")[:-1]
    ]
    return [row for row in map(json.loads, lines) if row["event"] == "ack"]


def wait_until_exited(processes: Sequence[psutil.Process]) -> None:
    def is_alive(process: psutil.Process) -> bool:
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
    while survivors := list(filter(is_alive, processes)):
        assert time.monotonic() < deadline, f"still running: {survivors}"
        time.sleep(0.05)
