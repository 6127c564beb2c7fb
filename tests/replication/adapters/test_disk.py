import asyncio
from contextlib import closing

import pytest

from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.disk import DirectoryDisk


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
