"""`Device.add_notes` and `Device.remove_notes`."""

import itertools
import signal
import subprocess
import sys
from collections import Counter

import pytest

from splittune.common.credentials import write_credential
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.device.note_store import NoteStore
from tests.device.test_note_source import count_trained_notes
from tests.device.test_replacement import PASS_COUNT

_ADD_NOTES = """
import itertools, sys
from splittune.device import Device

device = Device(*sys.argv[1:])
for index in itertools.count():
    device.add_notes([f"bin {index}", f"label {index}"])
    print(index, flush=True)
"""


def test_killed_application_loses_no_added_note(pool, open_device, tmp_path):
    write_credential(tmp_path / "credential.json", pool.credential)
    command = [
        sys.executable,
        "-c",
        _ADD_NOTES,
        pool.urls[0],
        tmp_path / "credential.json",
        tmp_path / "state",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        lines = list(itertools.islice(process.stdout, 10))
        process.send_signal(signal.SIGKILL)
        lines += process.stdout
    with open_device(notes=()) as device:
        device.train(10_000)

    counts = count_trained_notes(pool)
    assert len(counts) // 2 >= len(lines) >= 10
    texts = [f"{word} {index}" for word in ("bin", "label") for index in range(len(counts) // 2)]
    assert counts == dict.fromkeys(texts, PASS_COUNT)


def test_program_that_adds_its_notes_at_each_start_repeats_no_pass(pool, open_device):
    for directory_name in ("state", "state", "replacement", "replacement"):
        with open_device(directory_name, ["listed"]) as device:
            for texts in (["a", " b ", ""], ["a", "listed"]):
                device.train(1000)
                device.add_notes(texts)
            device.train(1000)
            assert len(device.get_note_ids()) == 4

    assert count_trained_notes(pool) == {"a": 2 * PASS_COUNT, "b": PASS_COUNT, "listed": 2 * PASS_COUNT}


@pytest.mark.parametrize(("note_ids", "generation_count"), [(None, 3), (["7"], 1)])
def test_note_that_is_added_after_its_removal_is_new_unless_it_has_the_same_id(
    pool, open_device, note_ids, generation_count
):
    with open_device(notes=["listed"]) as device:
        for _ in range(2):
            added_ids = device.add_notes(["a"], note_ids)
            device.train(1000)
            assert device.remove_notes([*added_ids, "unknown"]) == 1
    with open_device(notes=["listed"]) as device:
        device.add_notes(["a"], note_ids)
        device.train(1000)

    assert count_trained_notes(pool) == {"a": generation_count * PASS_COUNT, "listed": PASS_COUNT}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_text_that_was_removed_before_a_replacement_is_a_new_note(pool, open_device, is_restarted):
    texts = ["bin empty", "bin empty", *map(str, range(200))]
    later_texts = [f"label {index} torn" for index in range(20)]
    with open_device(notes=()) as device:
        note_ids = device.add_notes(texts)
        device.train(1000)
        device.remove_notes(note_ids)
        device.add_notes(later_texts)
        device.train(0 if is_restarted else 1000)
    with open_device(notes=()) as device:
        device.train(1000)
    with open_device("replacement", ()) as device:
        device.add_notes(texts + later_texts)
        device.train(1000)

    assert count_trained_notes(pool) == {
        text: PASS_COUNT * count for text, count in Counter(2 * texts + later_texts).items()
    }


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("listed_notes", [[], ["bin empty"]])
def test_text_that_a_replacement_removes_before_its_first_step_returns_as_a_new_note(
    pool, open_device, listed_notes, is_restarted
):
    texts = ["bin empty", "bin empty", "label torn"]
    with open_device(notes=listed_notes) as device:
        device.add_notes(texts)
        device.train(1000)
    with open_device("replacement", listed_notes) as device:
        device.remove_notes(device.add_notes(texts)[1:])
        if not is_restarted:
            device.add_notes(texts[1:])
            device.train(1000)
    with open_device("replacement", listed_notes) as device:
        device.add_notes(texts)
        device.train(1000)

    expected_counts = Counter(listed_notes + texts + texts[1:])
    assert count_trained_notes(pool) == {text: PASS_COUNT * count for text, count in expected_counts.items()}


@pytest.mark.parametrize("directory_name", ["state", "replacement"])
@pytest.mark.parametrize("added_count", [0, 1])
def test_removal_of_one_of_equal_notes_before_the_first_step_changes_no_other_count(
    pool, open_device, directory_name, added_count
):
    with open_device(notes=()) as device:
        device.add_notes(["bin empty"] * 2)
        device.train(1000)
    with open_device(directory_name, ()) as device:
        device.remove_notes(device.add_notes(["bin empty"] * (2 + added_count))[:1])
        device.train(1000)

    assert count_trained_notes(pool) == {"bin empty": (2 + added_count) * PASS_COUNT}


def test_note_that_a_new_device_removes_and_adds_before_its_first_step_repeats_no_pass(pool, open_device):
    with open_device(notes=()) as device:
        device.remove_notes(device.add_notes(["bin empty"]))
        device.add_notes(["bin empty"])
        device.train(1000)

    assert count_trained_notes(pool) == {"bin empty": PASS_COUNT}


def test_restart_after_the_removal_of_the_first_of_equal_notes_repeats_no_pass(pool, open_device):
    with open_device(notes=()) as device:
        first_id, second_id = device.add_notes(["bin empty"] * 2)
        device.train(1000)
        device.remove_notes([first_id])
    with open_device(notes=()) as device:
        assert device.add_notes(["bin empty"]) == device.get_note_ids() == [second_id]
        device.train(1000)

    assert count_trained_notes(pool) == {"bin empty": 2 * PASS_COUNT}


@pytest.mark.parametrize(("note_ids", "note_count"), [([None] * 3, 1), ([["1"], ["2"], ["3"]], 3)])
def test_stored_text_is_a_new_note_at_a_later_start_only_with_a_new_id(
    pool, open_device, note_ids, note_count
):
    for directory_name, ids in zip(("state", "state", "replacement"), note_ids, strict=True):
        with open_device(directory_name, ()) as device:
            device.add_notes(["bin empty"], ids)
            device.train(1000)

    assert count_trained_notes(pool) == {"bin empty": note_count * PASS_COUNT}


def test_ids_distinguish_equal_texts_and_replace_changed_ones(pool, open_device):
    for note_id in "12":
        with open_device(notes=()) as device:
            device.add_notes(["a", "typo"], [note_id, "3"])
            device.add_notes(["corrected"], ["3"])
            device.train(1000)

    assert count_trained_notes(pool) == {"a": 2 * PASS_COUNT, "corrected": PASS_COUNT}


def test_removal_frees_the_file_and_ends_the_training(pool, open_device, tmp_path):
    with open_device(notes=()) as device:
        device.warm_up()
        device.add_notes([f"{index} {'x' * 200}" for index in range(2000)])
        device.train(1)
        device.remove_notes(device.get_note_ids())
        assert device.train(1) == 0

    assert (tmp_path / "state" / "notes.sqlite").stat().st_size < 50_000


@pytest.mark.parametrize("note_ids", ["ab", ["1"], ["1", "1"], ["1", " "], ["1", 2], ["1", "\ud800"]])
def test_invalid_ids_add_nothing(open_device, note_ids):
    with open_device(notes=()) as device:
        with pytest.raises(InvalidInputError):
            device.add_notes(["a", "b"], note_ids)
        assert device.get_note_ids() == []


def test_damaged_store_is_an_error_and_stays_unchanged(tmp_path):
    (path := tmp_path / "notes.sqlite").write_bytes(b"x" * 5000)
    with pytest.raises(SplittuneError, match=str(path)):
        NoteStore(path, sync_writes=True).add_notes(["a"], None)
    assert path.read_bytes() == b"x" * 5000


def test_indexing_imports_no_module():
    """Each forked device of a fleet would have its own copy."""
    script = """
import sys
from splittune.device.passes.note_index import NoteIndex

names = set(sys.modules)
NoteIndex(["a", "a"], None, 256, None).add_new_texts()
print(*set(sys.modules) - names)
"""
    assert subprocess.check_output([sys.executable, "-c", script]).split() == []
