import asyncio
import os
import subprocess
import sys
from contextlib import ExitStack, closing

import pytest

from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.disk import DirectoryDisk

# Exits as `splittune serve` does after its exit timeout, while a write is blocked.
WRITE_AND_EXIT = """
import asyncio, os, pathlib, sys
from splittune.replication.adapters.disk import DirectoryDisk

async def write_and_exit():
    write = asyncio.create_task(DirectoryDisk(pathlib.Path(sys.argv[1])).write("file", 0, [b"a"]))
    await asyncio.wait([write], timeout=3)
    print(flush=True)
    os._exit(1)

asyncio.run(write_and_exit())
"""


def test_replaced_directory_is_used_only_once_it_is_reopened_and_locked(tmp_path):
    path = tmp_path / "data"
    with closing(DirectoryDisk(path)) as disk:
        assert not asyncio.run(disk.reopen_directory())
        path.rename(tmp_path / "old")
        with closing(DirectoryDisk(path)):
            with pytest.raises(OSError, match="was replaced"):
                asyncio.run(disk.write("file", 0, [b"a"]))
            with pytest.raises(InvalidInputError, match="in use"):
                asyncio.run(disk.reopen_directory())

        assert asyncio.run(disk.reopen_directory())

        asyncio.run(disk.write("file", 0, [b"b"]))
        assert (path / "file").read_bytes() == b"b"
        DirectoryDisk(tmp_path / "old").close()
        with pytest.raises(InvalidInputError, match="in use"):
            DirectoryDisk(path)


def test_exchanged_directories_do_not_wait_for_each_others_lock(tmp_path):
    with closing(DirectoryDisk(tmp_path / "a")) as first, closing(DirectoryDisk(tmp_path / "b")) as second:
        for name, new_name in ("ac", "ba", "cb"):
            (tmp_path / name).rename(tmp_path / new_name)

        with pytest.raises(InvalidInputError, match="in use"):
            asyncio.run(first.reopen_directory())

        assert asyncio.run(second.reopen_directory()) and asyncio.run(first.reopen_directory())


def test_calls_on_a_hung_directory_neither_block_nor_change_its_replacement(tmp_path):
    async def replace_hung_directory(disk):
        os.mkfifo(tmp_path / "data" / "file")  # Opening it blocks until it has a reader.
        writes = [asyncio.create_task(disk.write("file", 0, [b"old"])) for _ in range(2)]
        await asyncio.sleep(0.2)
        (tmp_path / "data").rename(tmp_path / "hung")
        (tmp_path / "data").mkdir()
        try:
            assert await disk.reopen_directory()
            await asyncio.wait_for(disk.write("file", 0, [b"new"]), 20)
        finally:
            descriptor = os.open(tmp_path / "hung" / "file", os.O_RDWR)
            await asyncio.gather(*writes, return_exceptions=True)
            os.close(descriptor)

    with closing(DirectoryDisk(tmp_path / "data")) as disk:
        asyncio.run(replace_hung_directory(disk))

    assert (tmp_path / "data" / "file").read_bytes() == b"new"


def test_call_that_overlaps_the_reopening_of_its_directory_raises_os_error(tmp_path, monkeypatch):
    path, stat_path = tmp_path / "data", os.stat

    def stat_during_reopening(*arguments):
        monkeypatch.undo()
        with pytest.raises(InvalidInputError, match="in use"):
            asyncio.run(disk.reopen_directory())
        return stat_path(*arguments)

    with closing(DirectoryDisk(path)) as disk:
        path.rename(tmp_path / "old")
        with closing(DirectoryDisk(path)):
            monkeypatch.setattr(os, "stat", stat_during_reopening)
            with pytest.raises(OSError, match="was replaced"):
                asyncio.run(disk.read("file", 0, 1))


@pytest.fixture
def frozen_directory(tmp_path):
    image_path, directory = tmp_path / "image", tmp_path / "mount"
    image_path.write_bytes(bytes(8 << 20))
    directory.mkdir()
    with ExitStack() as stack:
        try:
            subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
            subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
            subprocess.run(["fsfreeze", "--freeze", directory], check=True)
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory], check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            pytest.skip(f"cannot mount and freeze a file system: {error}")
        yield directory


@pytest.mark.xfail(
    raises=subprocess.TimeoutExpired, reason="The kernel keeps a process with a blocked write (journal/0582)."
)
def test_process_ends_although_its_file_system_is_frozen(frozen_directory):
    process = subprocess.Popen(
        [sys.executable, "-c", WRITE_AND_EXIT, frozen_directory], stdout=subprocess.PIPE
    )
    with process.stdout:
        assert process.stdout.readline()

    assert process.wait(3) == 1
