import asyncio

import msgspec
import numpy as np
import pytest

from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.protocol.stored_steps import EXTENSION_DTYPE, StoredSteps
from splittune.replication.formats import history_files
from splittune.replication.formats.ancestry import CommitId
from splittune.replication.formats.blob_file import write_blob_file
from splittune.replication.formats.history_coverage import HistoryCoverage
from splittune.replication.formats.history_files import HistoryFiles, compute_key_offsets
from splittune.replication.formats.history_rows import ROW_SIZE_BYTES, encode_rows
from splittune.replication.formats.row_checksums import compute_row_checksums
from splittune.replication.history.store import HistoryStore
from tests.replication.formats.test_formats import disk  # noqa: F401


def create_steps(step_numbers, *, max_key_count=3, untagged_count=0):
    """Return some steps of one history, whose first untagged_count steps are from an earlier release."""
    rng, numbers = np.random.default_rng(0), np.arange(1, max(step_numbers) + 1)
    records = np.frombuffer(rng.bytes(len(numbers) * STEP_RECORD_DTYPE.itemsize), STEP_RECORD_DTYPE).copy()
    records["step_number"], records["previous_step_number"] = numbers, np.maximum(0, numbers - 3)
    extensions = np.zeros(len(numbers), EXTENSION_DTYPE)
    extensions["branch_tag"] = 0x89ABCDEF * (numbers > untagged_count)
    counts = extensions["note_key_count"]
    counts[:] = (numbers + 1) % (max_key_count + 1) * (numbers > untagged_count)
    extensions["note_key_offset"] = compute_key_offsets(1, counts, 0)
    steps = StoredSteps(records, extensions, rng.integers(0, 2**64, counts.sum(), np.uint64))
    return steps.take_steps(np.array(step_numbers) - 1)


def list_steps(steps):
    records = [record.tobytes() for record in steps.records]
    return list(zip(records, steps.extensions.tolist(), steps.list_note_keys(), strict=True))


@pytest.fixture
def files(disk, monkeypatch):  # noqa: F811
    monkeypatch.setattr(history_files, "SEGMENT_RECORD_COUNT", 16)
    return HistoryFiles(disk)


@pytest.mark.parametrize("untagged_count", [0, 14, 100])
def test_steps_are_read_as_written_in_any_order(files, untagged_count):
    steps = create_steps([2, 3, *range(13, 21), 25, 26, 60], untagged_count=untagged_count)

    async def check_history():
        for remainder in (1, 0):
            await files.write_steps(steps.select_steps(steps.step_numbers // 3 % 2 == remainder))
        assert list_steps(await files.read_steps(1, 70)) == list_steps(steps)
        assert list_steps(await files.read_steps(16, 2)) == list_steps(steps)[5:7]
        assert await files.get_last_step_number() == 60

    asyncio.run(check_history())


@pytest.mark.parametrize(
    ("name", "size_bytes", "untagged_count"),
    [
        ("history-00000001", ROW_SIZE_BYTES, 100),
        ("history-00000001", ROW_SIZE_BYTES, 0),
        ("notekeys-00000001", 16, 0),
    ],
)
def test_every_flipped_bit_makes_its_step_missing(files, name, size_bytes, untagged_count):
    steps = create_steps([16, 17, 18], untagged_count=untagged_count)

    async def flip_bits():
        await files.write_steps(steps)
        content = await files._disk.read(name, 0, size_bytes)
        for bit_index in range(8 * size_bytes):
            await files._disk.write(
                name, 0, [(int.from_bytes(content) ^ 1 << bit_index).to_bytes(size_bytes)]
            )
            assert list_steps(await files.read_steps(16, 3)) == list_steps(steps)[::2]

    asyncio.run(flip_bits())


def test_swapped_keys_and_a_moved_row_make_their_steps_missing(files):
    steps = create_steps([1, 2, 3])

    async def move_bytes():
        await files.write_steps(steps)
        await files._disk.write("notekeys-00000000", 0, [steps.note_keys[1::-1].tobytes()])
        await files._disk.write("history-00000000", 3 * ROW_SIZE_BYTES, [encode_rows(steps)[2].tobytes()])
        assert (await files.read_steps(1, 4)).step_numbers.tolist() == [2, 3]

    asyncio.run(move_bytes())


def test_segment_with_a_deleted_file_is_no_copy_and_has_no_step_without_its_keys(files):
    async def delete_files():
        await files.write_steps(create_steps(range(1, 64), untagged_count=16))
        await files.write_coverage(HistoryCoverage(63), 63)
        await files._disk.delete("history-00000001")
        await files._disk.delete("notekeys-00000003")
        store = HistoryStore(files, is_foreign=None)
        await store.load_coverage()
        assert store.coverage.gaps == ((17, 32), (49, 63))
        assert (await files.read_steps(49, 16)).step_numbers.tolist() == [51, 55, 59, 63]
        for index in await files.list_segments():
            await files.delete_segment(index)
        assert list(await files._disk.list_sizes()) == ["cursor"]

    asyncio.run(delete_files())


def test_device_steps_follow_links_up_to_a_damaged_step_or_another_segment(files):
    steps = create_steps(range(1, 33), untagged_count=5)

    async def check_links(expected_numbers, max_count=100):
        linked_steps = await files.read_device_steps(expected_numbers[0], max_count)
        assert list_steps(linked_steps) == list_steps(steps.take_steps(np.array(expected_numbers) - 1))

    async def check_history():
        assert not len(await files.read_device_steps(31, 100))
        await files.write_steps(steps)
        await check_links([31, 28, 25, 22, 19])
        await check_links([16, 13, 10, 7, 4, 1])
        await check_links([16, 13], max_count=2)
        await files._disk.write("history-00000000", 9 * ROW_SIZE_BYTES + 8, [b"\x05"])
        await check_links([16, 13])
        key_offset = int(steps.extensions["note_key_offset"][24])
        await files._disk.write("notekeys-00000001", 8 * key_offset, [bytes(8)])
        await check_links([31, 28])

    asyncio.run(check_history())


def test_untagged_step_keeps_the_row_and_the_commit_of_release_0_3_1(files):
    steps, commit = create_steps([1], untagged_count=1), CommitId(b"branch-1", 3)
    record = steps.records.tobytes()
    checksum = compute_row_checksums(np.frombuffer(record, "<u8")[None]).tobytes()

    async def read_commit():
        blobs = {"record": record, "commit": msgspec.msgpack.encode(commit)}
        await write_blob_file(files._disk, "step-commit", blobs)
        assert await files.read_step_commit() is None
        await files.write_steps(steps)
        assert await files._disk.read("history-00000000", 0, 100) == record + checksum
        assert await files.read_step_commit() == commit

    asyncio.run(read_commit())


def test_tagged_row_is_stable():
    extensions = np.array([(0x89ABCDEF, 2, 5)], EXTENSION_DTYPE).tobytes()

    [row] = encode_rows(StoredSteps.from_bytes(bytes(range(64)), extensions, bytes(range(16))))

    assert row.tobytes().hex() == "0200050000001080" + bytes(range(8, 64)).hex() + "45d49d95efcdab89"
