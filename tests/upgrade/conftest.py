import contextlib
import fcntl
import shutil
from pathlib import Path

import pytest

from splittune.job.settings import JobDirectory
from tests.support.etcd import EtcdCluster
from tests.support.release import RELEASED_COMMITS, ReleasedPool, get_released_launcher, run_command
from tests.upgrade.deployment import DEVICE_SITES, TOKEN_BUDGET, Deployment

# With its defaults, a stopping server of 0.2.0 may wait 3 * lag_timeout_seconds = 12.6 s before it saves its
# optimizer state, but exits after 10 s. These make it 18 s and 30 s. The last two are the defaults.
_POOL_SETTINGS = {
    "0.2.0": (
        "target_round_seconds=3.0",
        "lag_timeout_seconds=6.0",
        "min_round_seconds=0.1",
        "max_staleness_versions=121",
    )
}


@pytest.fixture(params=RELEASED_COMMITS)
def release(request) -> str:
    return request.param


@pytest.fixture
def store() -> str:
    return "sqlite"


@pytest.fixture
def server_count() -> int:
    return 3


@pytest.fixture
def pool_settings(release) -> tuple[str, ...]:
    return _POOL_SETTINGS.get(release, ())


@pytest.fixture
def released_files(tmp_path_factory, worker_id, release, pool_settings) -> Path:
    """A directory with the job and the credentials that the release wrote. All workers share it."""
    base_directory = tmp_path_factory.getbasetemp()
    name = "-".join(("released", release, *pool_settings))
    directory = (base_directory if worker_id == "master" else base_directory.parent) / name
    launcher = get_released_launcher(release)
    with directory.with_name(f"{directory.name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not directory.exists():
            from tests.support.models import build_model, save_model

            staged = tmp_path_factory.mktemp("released-files")
            model = save_model(build_model(), tmp_path_factory.mktemp("model"))
            job_option = f"--job-directory={staged / 'job'}"
            options = [f"--model={model}", job_option, f"--token-budget={TOKEN_BUDGET}"]
            options += [f"--set=pool.{setting}" for setting in pool_settings]
            run_command(launcher, "prepare", *options)
            for device_id, site in DEVICE_SITES.items():
                options = f"--device-id={device_id}", f"--site={site}", f"--output-directory={staged}"
                run_command(launcher, "enroll", job_option, *options)
            staged.rename(directory)
    return directory


@pytest.fixture
def deployment(release, store, server_count, released_files, tmp_path):
    """A serving pool of the release."""
    shutil.copytree(released_files, tmp_path, dirs_exist_ok=True)
    with contextlib.ExitStack() as stack:
        endpoints = []
        if store == "etcd":
            endpoints = stack.enter_context(EtcdCluster(tmp_path / "etcd")).endpoints
        job = JobDirectory(tmp_path / "job")
        pool = stack.enter_context(
            ReleasedPool(job, tmp_path / "pool", release, server_count=server_count, etcd_endpoints=endpoints)
        )
        pool.start_servers()
        yield Deployment(tmp_path, pool)
