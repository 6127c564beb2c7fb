"""Output directories under interruptions, crashes and concurrent writers."""

import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from splittune.common.errors import InvalidInputError
from splittune.common.staging import check_directory_is_empty, stage_directory

OUTPUT_PATHS = {"bundle", "bundle/graph", "weights", "marker"}
CRASH_SCRIPT = """
import contextlib, os, signal, sys
from pathlib import Path
from splittune.common import staging
from tests.common.test_staging import inject_fault_after_rename, write_output
if sys.argv[3] == "True":
    staging._start_cleanup_process = contextlib.nullcontext
Path.rename = inject_fault_after_rename(int(sys.argv[2]), lambda: os.killpg(0, signal.SIGKILL))
write_output(Path(sys.argv[1]), "crashed")
"""


def write_output(directory, content):
    check_directory_is_empty("output_directory", directory)
    with stage_directory(directory, "marker") as staging_directory:
        (staging_directory / "bundle").mkdir()
        for name in OUTPUT_PATHS - {"bundle"}:
            (staging_directory / name).write_text(content)


def assert_output_equals(directory, content):
    assert {path.relative_to(directory).as_posix() for path in directory.rglob("*")} == OUTPUT_PATHS
    assert {path.read_text() for path in directory.rglob("*") if path.is_file()} == {content}


def inject_fault_after_rename(rename_count, inject_fault):
    rename, targets = Path.rename, []

    def rename_with_fault(path, target):
        targets.append(rename(path, target))
        if len(targets) == rename_count:
            inject_fault()

    return rename_with_fault


def crash_writer(directory, rename_count, is_power_loss=True):
    """Kill a writer's process group. After a power loss, no cleanup process runs."""
    command = [sys.executable, "-c", CRASH_SCRIPT, str(directory), str(rename_count), str(is_power_loss)]
    process = subprocess.run(command, cwd=Path(__file__).parents[2], start_new_session=True)
    assert process.returncode == -signal.SIGKILL


@pytest.mark.parametrize(("rename_count", "expected_paths"), [(1, set()), (2, set()), (3, OUTPUT_PATHS)])
def test_killed_writer_leaves_all_of_its_output_or_nothing(tmp_path, rename_count, expected_paths):
    crash_writer(tmp_path, rename_count, is_power_loss=False)

    deadline = time.monotonic() + 60
    while (tmp_path / ".staging-lock").exists():
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert {path.relative_to(tmp_path).as_posix() for path in tmp_path.rglob("*")} == expected_paths


def test_writer_waits_for_a_cleanup_in_progress(tmp_path):
    crash_writer(tmp_path, 1)
    lock_path = tmp_path / ".staging-lock"
    with ThreadPoolExecutor() as executor, lock_path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        write = executor.submit(write_output, tmp_path, "repeated")
        assert not wait([write], timeout=0.3).done

    write.result()
    assert_output_equals(tmp_path, "repeated")


@pytest.mark.parametrize("rename_count", [1, 2, 3])
def test_interrupt_between_renames_leaves_nothing(tmp_path, monkeypatch, rename_count):
    def raise_interrupt():
        raise KeyboardInterrupt

    monkeypatch.setattr(Path, "rename", inject_fault_after_rename(rename_count, raise_interrupt))

    with pytest.raises(KeyboardInterrupt):
        write_output(tmp_path, "interrupted")

    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("rename_counts", [[1], [2], [2, 1], [2, 3]])
def test_run_after_crashes_replaces_the_partial_output(tmp_path, rename_counts):
    for rename_count in rename_counts:  # A second crash happens during or after the first one's cleanup.
        crash_writer(tmp_path, rename_count)

    write_output(tmp_path, "repeated")

    assert_output_equals(tmp_path, "repeated")


def test_complete_output_of_a_crashed_writer_is_kept(tmp_path):
    crash_writer(tmp_path, 3)

    with pytest.raises(InvalidInputError, match="is not empty"):
        write_output(tmp_path, "repeated")

    assert (tmp_path / "marker").read_text() == "crashed"


def test_unrelated_file_beside_partial_output_is_kept(tmp_path):
    crash_writer(tmp_path, 1)
    (tmp_path / "weights").write_text("unrelated")

    with pytest.raises(InvalidInputError, match="is not empty"):
        write_output(tmp_path, "repeated")

    assert (tmp_path / "weights").read_text() == "unrelated"


def test_concurrent_writer_is_refused(tmp_path):
    with stage_directory(tmp_path, "marker") as staging_directory:
        (staging_directory / "marker").write_text("first")
        with pytest.raises(InvalidInputError, match="another process is writing"):
            write_output(tmp_path, "second")

    assert [path.read_text() for path in tmp_path.iterdir()] == ["first"]


def test_every_file_and_directory_entry_is_synced(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))

    write_output(tmp_path / "backups" / "today", "content")

    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} <= synced_inodes
