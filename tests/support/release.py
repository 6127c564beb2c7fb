"""Earlier releases, extracted from the repository's history, and a deployment that starts on one."""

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
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool, LocalServer
from splittune.job.settings import JobDirectory
from tests.support.programs import find_program, skip_outside_ci

RELEASED_COMMITS = {"0.1.0": "c286bea", "0.2.0": "d1fa1db", "0.3.0": "aa5105b", "0.3.1": "4c1d67b"}
LAST_RELEASE = "0.3.1"
_REPOSITORY_DIRECTORY = Path(__file__).parents[2]

Launcher = Sequence[str]


@functools.cache
def get_released_launcher(release: str) -> Launcher:
    """Return the command that runs the released `splittune`, with this environment's dependencies."""
    cache_directory = _REPOSITORY_DIRECTORY / ".cache" / f"release-{RELEASED_COMMITS[release]}"
    source_directory = cache_directory / "src"
    cache_directory.mkdir(parents=True, exist_ok=True)
    with (cache_directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not source_directory.exists():
            _extract_source(release, source_directory)
    launcher = ("env", f"PYTHONPATH={source_directory}", sys.executable)
    path = subprocess.check_output(
        [*launcher, "-c", "import splittune; print(splittune.__file__)"], text=True
    )
    assert Path(path.strip()).is_relative_to(source_directory), path
    return (*launcher, "-m", "splittune")


def _extract_source(release: str, source_directory: Path) -> None:
    command = [find_program("git"), "archive", RELEASED_COMMITS[release], "src"]
    result = subprocess.run(command, cwd=_REPOSITORY_DIRECTORY, capture_output=True)
    if result.returncode:
        skip_outside_ci(
            f"the upgrade tests need commit {RELEASED_COMMITS[release]} ({release}): use a git clone, and "
            f"in a shallow one run `git fetch --unshallow` ({result.stderr.decode().strip()})"
        )
    with (
        tempfile.TemporaryDirectory(dir=source_directory.parent) as directory,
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

    def __init__(self, job: JobDirectory, directory: Path, release: str | None, **options: Any) -> None:
        """Without a release, it runs the current code, and the caller creates the pool."""
        super().__init__(job, directory, **{"thread_count": 1} | options)
        self.release = release
        self.use_launcher(get_released_launcher(release) if release else SPLITTUNE_COMMAND)

    def use_launcher(self, launcher: Launcher) -> None:
        for server in self.servers:
            server.launcher = launcher

    def upgrade_servers(self, signal_number: int, on_stop: Callable[[], None] = lambda: None) -> None:
        expected_code = 0 if signal_number == signal.SIGTERM else -signal_number
        assert self.stop_servers(signal_number) == [expected_code] * len(self.servers)
        on_stop()
        self.use_launcher(SPLITTUNE_COMMAND)
        self.start_servers()

    async def _initialize_store(self, server: LocalServer) -> None:
        if self.release not in (None, "0.1.0"):  # Its `serve` creates the pool itself.
            options = [f"--etcd={endpoint}" for endpoint in server.etcd_endpoints]
            options = options or [f"--metadata-file={self._metadata_path}"]
            run_command(server.launcher, "create-pool", f"--job-directory={self.job.path}", *options)
