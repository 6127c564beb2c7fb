"""One contract suite for the real and the simulated disk, and the formats stored on them."""

import asyncio
import os
import random
import threading
from contextlib import closing
from types import SimpleNamespace

import pytest

from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.formats import blob_file
from splittune.replication.formats.blob_file import BlobFile, UnsupportedFormatError, write_blob_file
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog
from tests.simulation.ports import DiskImage, SimulatedDisk

BLOBS = {"first": b"alpha" * 5, "empty": b"", "second": b"beta" * 9}


@pytest.fixture(params=["directory", "simulated"])
def disk(request, tmp_path):
    if request.param == "simulated":
        process = SimpleNamespace(
            rng=random.Random(0),
            check_alive=lambda: None,
            reach_point=lambda _: None,
            simulation=SimpleNamespace(check_committed=lambda *_: None),
            sleep=lambda _: asyncio.sleep(0),
        )
        yield SimulatedDisk(process, DiskImage())
    else:
        directory_disk = DirectoryDisk(tmp_path)
        yield directory_disk
        directory_disk.close()


async def read_blobs(disk, name):
    file = await BlobFile.open(disk, name)
    return {key: blob for key in BLOBS if (blob := await file.read_blob(key)) is not None}


def test_disk_contract(disk):
    async def check_disk():
        await disk.write("file", 2, [b"ab", memoryview(b"cd")])
        await disk.write("file", 3, [b"X"])
        await disk.sync("file")
        assert await disk.read("file", 0, 100) == b"\0\0aXcd"
        assert await disk.list_sizes() == {"file": 6}
        await disk.delete("file")
        await disk.delete("file")
        assert await disk.read("file", 0, 100) == b""

    asyncio.run(check_disk())


@pytest.mark.parametrize("max_write_bytes", [1, 7, 1 << 20])
def test_write_of_thousands_of_buffers_continues_after_short_writes(tmp_path, monkeypatch, max_write_bytes):
    rng, write_vector = random.Random(0), os.pwritev
    buffers = [rng.randbytes(rng.randrange(5)) for _ in range(3000)]

    def write_prefix(descriptor, views, offset):
        if sum(map(len, views)) > max_write_bytes:
            views = [b"".join(views)[:max_write_bytes]]
        return write_vector(descriptor, views, offset)

    monkeypatch.setattr(os, "pwritev", write_prefix)
    with closing(DirectoryDisk(tmp_path)) as disk:
        asyncio.run(disk.write("file", 3, buffers))

    assert (tmp_path / "file").read_bytes() == bytes(3) + b"".join(buffers)


def test_directory_has_one_user(tmp_path):
    disk = DirectoryDisk(tmp_path)
    with pytest.raises(InvalidInputError, match="in use"):
        DirectoryDisk(tmp_path)
    disk.close()
    DirectoryDisk(tmp_path).close()


async def stream_blobs(disk, name, blobs):
    async def iterate_blobs():
        for item in blobs.items():
            yield item

    await blob_file.stream_blob_file(disk, name, iterate_blobs())


def test_streamed_file_holds_few_blobs_in_memory_and_replaces_earlier_content(disk):
    size_bytes, blob_count = 3 << 20, 8

    async def iterate_blobs():
        for index in range(blob_count):
            assert (await disk.list_sizes())["file"] >= (index - 1) * size_bytes
            assert not (await BlobFile.open(disk, "file")).blob_names
            yield str(index), bytes([index]) * size_bytes

    async def check_file():
        await write_blob_file(disk, "file", BLOBS)
        await blob_file.stream_blob_file(disk, "file", iterate_blobs())
        file = await BlobFile.open(disk, "file")
        assert len(file.blob_names) == blob_count and await file.verify_blobs()
        assert await file.read_blob("5") == bytes([5]) * size_bytes

    asyncio.run(check_file())


def test_large_checksums_leave_the_event_loop(monkeypatch):
    monkeypatch.setattr(blob_file, "compute_checksum", lambda _: threading.current_thread())

    assert asyncio.run(blob_file.compute_checksums([bytes(100)])) == [threading.current_thread()]
    assert asyncio.run(blob_file.compute_checksums([bytes(17 << 20)])) != [threading.current_thread()]


@pytest.mark.parametrize("write_blobs", [write_blob_file, stream_blobs])
def test_every_flipped_bit_and_torn_tail_is_detected(disk, write_blobs):
    async def check_damage():
        await write_blobs(disk, "file", BLOBS)
        assert await read_blobs(disk, "file") == BLOBS
        contents = await disk.read("file", 0, 1 << 20)
        for index in range(len(contents)):
            flipped = bytearray(contents)
            flipped[index] ^= 1 << index % 8
            for damaged in (flipped, contents[:index]):
                await disk.delete("file")
                await disk.write("file", 0, [damaged])
                assert (await read_blobs(disk, "file")).items() < BLOBS.items()
        await disk.write("file", 0, [contents.replace(b"beta", b"BETA")])
        assert (await read_blobs(disk, "file")).keys() == {"first", "empty"}

    asyncio.run(check_damage())


def test_later_format_version_is_refused(disk, monkeypatch):
    with monkeypatch.context() as patch:
        encode_header = blob_file._encode_header
        patch.setattr(blob_file, "_encode_header", lambda _, index: encode_header(4, index))
        asyncio.run(write_blob_file(disk, "file", BLOBS))

    with pytest.raises(UnsupportedFormatError, match="format_version=4"):
        asyncio.run(BlobFile.open(disk, "file"))


ENTRY = LogEntry(EntryKind.ROUND, 1, 7)


def test_entry_takes_prepared_blobs_only_if_it_has_all_of_them(disk):
    async def check_log():
        log, other_entry = RoundLog(disk), ENTRY._replace(version=6)
        await log.prepare_blobs("key", {"second": BLOBS["second"]})
        assert await log.list_entries() == [] and await read_blobs(disk, "prepared-key") == {}
        for blobs in ({"first": b"a"}, {"second": b"a"}, {"second": BLOBS["second"].upper()}):
            await log.write_entry(other_entry, blobs)
            assert await read_blobs(disk, other_entry.file_name) == blobs
            await log.delete_entry(other_entry)
        await log.delete_partial_files(())

        await log.write_entry(ENTRY, BLOBS)
        await log.delete_prepared_blobs("key")

        assert await read_blobs(disk, ENTRY.file_name) == BLOBS
        assert (await log.open_entry(ENTRY)).format_version == 2
        assert list(await disk.list_sizes()) == [ENTRY.file_name]

    asyncio.run(check_log())


@pytest.mark.parametrize("event", ["expiry", "restart", "deletion", "truncation"])
def test_entry_is_whole_after_its_prepared_blobs_are_lost(disk, event):
    async def check_log():
        log = RoundLog(disk)
        await log.prepare_blobs("key", {"second": BLOBS["second"]})
        if event == "expiry":
            await log.delete_prepared_blobs("key")
        elif event == "restart":
            log = RoundLog(disk)
            await log.delete_partial_files(())
        else:
            await disk.delete("prepared-key")
        assert await disk.list_sizes() == {}
        if event == "truncation":
            await disk.write("prepared-key", 0, [b"short"])

        await log.write_entry(ENTRY, BLOBS)

        assert await read_blobs(disk, ENTRY.file_name) == BLOBS

    asyncio.run(check_log())
