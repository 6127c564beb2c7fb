"""Release 0.1.0, extracted from the repository's history, and a deployment that starts on it."""

import fcntl
import functools
import io
import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool, LocalServer
from splittune.job.settings import JobDirectory
from tests.support.programs import find_program, skip_outside_ci

RELEASED_COMMIT = "c286bea"
_REPOSITORY_DIRECTORY = Path(__file__).parents[2]
_CACHE_DIRECTORY = _REPOSITORY_DIRECTORY / ".cache" / f"release-{RELEASED_COMMIT}"

Launcher = Sequence[str]


@functools.cache
def get_released_launcher() -> Launcher:
    """Return the command that runs the released `splittune`, with this environment's dependencies."""
    source_directory = _CACHE_DIRECTORY / "src"
    _CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (_CACHE_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not source_directory.exists():
            _extract_source(source_directory)
    launcher = ("env", f"PYTHONPATH={source_directory}", sys.executable)
    path = subprocess.check_output(
        [*launcher, "-c", "import splittune; print(splittune.__file__)"], text=True
    )
    assert Path(path.strip()).is_relative_to(source_directory), path
    return (*launcher, "-m", "splittune")


def _extract_source(source_directory: Path) -> None:
    command = [find_program("git"), "archive", RELEASED_COMMIT, "src"]
    result = subprocess.run(command, cwd=_REPOSITORY_DIRECTORY, capture_output=True)
    if result.returncode:
        skip_outside_ci(
            f"the upgrade tests need commit {RELEASED_COMMIT} (release 0.1.0): use a git clone, and in a "
            f"shallow one run `git fetch --unshallow` ({result.stderr.decode().strip()})"
        )
    with (
        tempfile.TemporaryDirectory(dir=_CACHE_DIRECTORY) as directory,
        tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive,
    ):
        archive.extractall(directory, filter="data")
        shutil.move(Path(directory, "src"), source_directory)


def run_command(launcher: Launcher, *arguments: object) -> Any:
    """Run a command that must succeed, with --json, and return its output."""
    result = subprocess.run([*launcher, *map(str, arguments), "--json"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr + result.stdout
    return json.loads(result.stdout)


class ReleasedPool(LocalPool):
    """Runs the released `serve` until `use_launcher`. Nothing but commands touches the job or the store."""

    def __init__(self, job: JobDirectory, directory: Path, **options: Any) -> None:
        super().__init__(job, directory, **{"thread_count": 1} | options)
        self.use_launcher(get_released_launcher())

    def use_launcher(self, launcher: Launcher) -> None:
        for server in self.servers:
            server.launcher = launcher

    def upgrade_servers(self, signal_number: int) -> None:
        expected_code = 0 if signal_number == signal.SIGTERM else -signal_number
        assert self.stop_servers(signal_number) == [expected_code] * len(self.servers)
        self.use_launcher(SPLITTUNE_COMMAND)
        self.start_servers()

    async def _initialize_store(self, server: LocalServer) -> None:
        """The released `serve` creates the pool itself."""
