"""`prepare`, `export` and `backup` under a signal or a failing write."""

import errno
import os
import resource
import signal
from pathlib import Path

import pytest

from splittune.cli.main import main
from splittune.emulation.pool.local_pool import LocalPool
from tests.support.jobs import copy_tiny_job
from tests.support.models import build_model, save_model


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pool")
    job = copy_tiny_job(directory / "job")
    with LocalPool(job, directory / "pool", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        yield pool


@pytest.fixture(params=["prepare", "export", "backup"])
def argv(request, pool, tmp_path, tmp_path_factory, capsys):
    if request.param == "prepare":
        model = save_model(build_model(), tmp_path_factory.mktemp("model"))
        capsys.readouterr()
        return ["prepare", f"--model={model}", f"--job-directory={tmp_path / 'output'}"]
    pool_arguments = [f"--job-directory={pool.job.path}", f"--url={pool.urls[0]}"]
    return [request.param, *pool_arguments, f"--output-directory={tmp_path / 'output'}"]


def assert_command_can_be_repeated(argv, tmp_path):
    assert set(tmp_path.rglob("*")) <= {tmp_path / "output"}
    assert main(argv) == 0
    assert not list(tmp_path.rglob(".staging-*"))


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_at_every_rename(argv, tmp_path, monkeypatch, capsys, signal_number):
    rename = Path.rename

    def rename_with_signal(path, target):
        rename(path, target)
        signal.raise_signal(signal_number)

    previous_handler = signal.signal(signal_number, lambda *_: pytest.fail("the command set no handler"))
    try:
        with monkeypatch.context() as patch:
            patch.setattr(Path, "rename", rename_with_signal)
            assert main(argv) == 130
    finally:
        signal.signal(signal_number, previous_handler)

    assert capsys.readouterr().err == "splittune: interrupted\n"
    assert_command_can_be_repeated(argv, tmp_path)


# The limits fail the writes of different libraries: Python, tokenizers and safetensors.
@pytest.mark.parametrize("max_file_bytes", [100, 4000, 100_000])
def test_failed_write(argv, tmp_path, capsys, max_file_bytes):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, limits[1]))
    try:
        exit_code = main(argv)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    (line,) = capsys.readouterr().err.splitlines()
    assert exit_code == 1
    assert f"cannot write {tmp_path}" in line and os.strerror(errno.EFBIG) in line
    assert_command_can_be_repeated(argv, tmp_path)
