"""A block that fails with EIO is damage, like one that fails its checksum."""

import asyncio
import errno
import os
from contextlib import closing

import numpy as np
import pytest

from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.formats.blob_file import BlobFile, write_blob_file
from splittune.replication.formats.history_files import HistoryFiles
from tests.replication.formats.test_history_files import create_steps, list_steps

BAD_OFFSETS = range(8192, 12288)


class BadBlockDisk(DirectoryDisk):
    """Behaves as btrfs does once a bit has flipped at BAD_OFFSETS of each file with damaged_prefix."""

    is_damaged = False
    damaged_prefix = ""

    def _read_file(self, name, offset, size_bytes):
        is_damaged = self.is_damaged and name.startswith(self.damaged_prefix)
        if is_damaged and offset < BAD_OFFSETS.stop and offset + size_bytes > BAD_OFFSETS.start:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return super()._read_file(name, offset, size_bytes)

    async def write(self, name, offset, buffers):
        end = offset + sum(map(len, buffers))
        self.is_damaged &= offset > BAD_OFFSETS.start or end < BAD_OFFSETS.stop
        start = min(offset, (await self.list_sizes()).get(name, 0))
        self._read_file(name, start, end - start)
        await super().write(name, offset, buffers)


@pytest.fixture
def disk(tmp_path):
    with closing(BadBlockDisk(tmp_path)) as disk:
        yield disk


def test_unreadable_blob_leaves_the_others_readable(disk):
    async def read_blobs():
        await write_blob_file(disk, "file", {"a": b"first", "b": bytes(20_000), "c": b"last"})
        disk.is_damaged = True
        file = await BlobFile.open(disk, "file")
        return await BlobFile.read_blobs([(file, name) for name in "abc"])

    assert asyncio.run(read_blobs()) == [b"first", None, b"last"]


@pytest.mark.parametrize("first_index", [150, 290])
def test_history_continues_after_an_unreadable_last_block(disk, first_index):
    files, steps = HistoryFiles(disk), create_steps(range(1, 301), max_key_count=0)

    async def append_records():
        await files.write_steps(steps.take_steps(range(150)))
        disk.is_damaged = True
        assert await files.get_last_step_number() == 113
        await files.write_steps(steps.take_steps(range(first_index, 300)))
        return await files.read_records(1, 300)

    assert asyncio.run(append_records())["step_number"].tolist() == [
        *range(1, 114),
        *range(first_index + 1, 301),
    ]


def test_unreadable_block_of_note_keys_hides_only_its_steps_until_they_are_written_again(disk):
    files, steps = HistoryFiles(disk), create_steps(range(1, 1501))
    offsets = 8 * steps.compute_key_boundaries()
    is_lost = (offsets[:-1] < BAD_OFFSETS.stop) & (offsets[1:] > np.maximum(offsets[:-1], BAD_OFFSETS.start))

    async def repair_steps():
        await files.write_steps(steps)
        disk.is_damaged, disk.damaged_prefix = True, "notekeys"
        assert list_steps(await files.read_steps(1, 1500)) == list_steps(steps.select_steps(~is_lost))
        await files.write_steps(steps.select_steps(is_lost))
        assert list_steps(await files.read_steps(1, 1500)) == list_steps(steps)

    assert is_lost.any()
    asyncio.run(repair_steps())
