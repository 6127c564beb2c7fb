"""A text that recurs after its note was removed is a new note."""

import contextlib
import itertools
import os
import random
from collections import Counter

import pytest

from splittune.common.errors import InvalidInputError
from splittune.device import Device, NotesFormat, note_source
from splittune.device.passes import removals
from splittune.device.passes.packer import NotePacker
from splittune.job.device_settings import DeviceSettings
from tests.device.passes.test_packer import tokenizer  # noqa: F401
from tests.device.test_note_source import count_trained_notes
from tests.device.test_recovery import find_file, zero_file
from tests.device.test_replacement import NEW_NOTES, OLD_NOTES, PASS_COUNT


@pytest.fixture
def write_notes(tmp_path, monkeypatch):
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 0.2)
    monkeypatch.setattr(removals, "REMOVAL_DELAY_SECONDS", 0.2)

    def write_lines(*lines, name="notes.txt"):
        (tmp_path / "new").write_text("".join(f"{line}\n" for line in lines))
        os.replace(tmp_path / "new", tmp_path / name)
        return tmp_path / name

    return write_lines


@pytest.mark.parametrize("rotated_lines", [[], ["other"]])
def test_text_that_recurs_in_a_rotated_file_gets_its_passes(pool, open_device, write_notes, rotated_lines):
    with open_device(notes=write_notes("bin empty")) as device:
        for _ in range(3):
            write_notes("bin empty")
            assert device.train(1000) == PASS_COUNT
            write_notes(*rotated_lines)
            device.train(1000)


def test_note_that_is_missing_during_a_rewrite_repeats_no_pass(open_device, write_notes, monkeypatch):
    monkeypatch.setattr(note_source, "UNTERMINATED_LINE_DELAY_SECONDS", 1000)
    monkeypatch.setattr(removals, "REMOVAL_DELAY_SECONDS", 1000)
    with open_device(notes=write_notes("bin empty", "torn label")) as device:
        device.train(1000)
        write_notes("new")
        assert device.train(PASS_COUNT) == PASS_COUNT
        write_notes("new", "torn label", "bin empty")
        assert device.train(1000) == 0


def append_lines(path, lines):
    with path.open("a") as file:
        file.writelines(f"{line}\n" for line in lines)


@pytest.mark.parametrize("rotation", ["rename", "truncation", "restart", "replacement"])
def test_checklist_that_recurs_in_its_order_gets_its_passes(pool, open_device, write_notes, rotation):
    checklist = OLD_NOTES[:12]
    with contextlib.ExitStack() as stack:
        device = stack.enter_context(open_device(notes=(path := write_notes(*checklist))))
        device.train(1000)
        if rotation == "replacement":
            write_notes("other")
        elif rotation == "truncation":
            path.write_text("")
        else:
            write_notes()
        if rotation in ("restart", "replacement"):
            stack.close()
            device = stack.enter_context(open_device("state" if rotation == "restart" else rotation, path))
        device.train(1000)
        append_lines(path, checklist)
        device.train(1000)

    counts = count_trained_notes(pool)
    assert {counts[note] for note in checklist} == {2 * PASS_COUNT}


@pytest.mark.parametrize("directory_name", ["state", "replacement"])
def test_incomplete_file_with_ids_repeats_no_pass(pool, tmp_path, write_notes, directory_name):
    rows = [f"{index},{note}" for index, note in enumerate(OLD_NOTES)]
    notes_format = NotesFormat(id_column="row")
    path = write_notes("row,text", *rows, name="notes.csv")
    with Device(pool.urls, pool.credential, tmp_path / "state", path, notes_format=notes_format) as device:
        device.train(1000)
    write_notes("row,text", *rows[:3], name="notes.csv")
    with Device(
        pool.urls, pool.credential, tmp_path / directory_name, path, notes_format=notes_format
    ) as device:
        device.train(1000)
        append_lines(path, rows[3:])
        device.train(1000)

    assert count_trained_notes(pool) == dict.fromkeys(OLD_NOTES, PASS_COUNT)


@pytest.mark.parametrize(
    ("old_notes", "kept_notes", "batches"),
    [
        (OLD_NOTES, OLD_NOTES[20:], [OLD_NOTES[:20]]),
        (OLD_NOTES, ["other", "another"], [OLD_NOTES]),
        (OLD_NOTES, [], [OLD_NOTES[::-1]]),
        (OLD_NOTES, [], [NEW_NOTES, OLD_NOTES]),
        (OLD_NOTES, [], [[note] for note in OLD_NOTES[:3]]),
        (OLD_NOTES, [], [OLD_NOTES[30:33]]),
        (OLD_NOTES, [], [[*OLD_NOTES[:2], "other", *OLD_NOTES[:1:-1]]]),
        (["ok"] * 10, [], [["ok"] * 10]),
    ],
)
def test_texts_that_return_after_a_truncation_are_new(
    pool, open_device, write_notes, old_notes, kept_notes, batches
):
    with open_device(notes=(path := write_notes(*old_notes))) as device:
        device.train(1000)
        path.write_text("")
        for lines in (kept_notes, *batches):
            append_lines(path, lines)
            device.train(1000)

    counts = Counter(old_notes) | Counter(kept_notes)
    counts.update(itertools.chain(*batches))
    assert count_trained_notes(pool) == {text: count * PASS_COUNT for text, count in counts.items()}


def test_long_text_that_returns_is_new(open_device, write_notes):
    with open_device(notes=(path := write_notes("~" * 300))) as device:
        step_count = device.train(1000)
        path.write_text("")
        device.train(1000)
        append_lines(path, ["~" * 300])
        assert device.train(1000) == step_count


def test_damaged_removal_log_skips_no_note(open_device, tmp_path):
    for notes in (["a", "b", "c"], ["c"]):
        with open_device(notes=notes) as device:
            device.train(1000)
    for name, notes in (("removals.log", ["c", "a"]), ("removals.copy.log", ["c", "a", "b"])):
        zero_file(find_file(tmp_path, name))
        with open_device(notes=notes) as device:
            assert device.train(1000) == PASS_COUNT


def test_replacement_knows_of_returned_notes_that_had_no_pass(pool, open_device):
    for notes, step_count in ((OLD_NOTES, 1000), (["other"], 1000), (OLD_NOTES, 1)):
        with open_device(notes=notes) as device:
            device.train(step_count)
    with open_device("replacement", OLD_NOTES) as device:
        device.train(1000)

    assert count_trained_notes(pool) == dict.fromkeys(OLD_NOTES, 2 * PASS_COUNT) | {"other": PASS_COUNT}


def test_device_without_notes_removes_none(open_device):
    for notes, step_count in ((["bin empty"], PASS_COUNT), ((), 0), (["bin empty"], 0)):
        with open_device(notes=notes) as device:
            assert device.train(1000) == step_count


def test_replacement_continues_a_later_generation(pool, open_device):
    for notes, step_count in ((["a"], 9), (["b"], 9), (["a"], 9), (["b"], 9), (["a"], 1)):
        with open_device(notes=notes) as device:
            device.train(step_count)
    for notes in (["a"], ["a", "b"]):  # Only the history shows that "b" was removed.
        with open_device("replacement", notes) as device:
            device.train(1000)

    assert count_trained_notes(pool) == {"a": 3 * PASS_COUNT, "b": 3 * PASS_COUNT}


@pytest.mark.parametrize("text", ["bin empty", "~" * 300])
@pytest.mark.parametrize("step_count", [0, 1])
def test_trim_of_a_finished_note_leaves_an_equal_one_its_passes(pool, open_device, text, step_count):
    with open_device(notes=[text]) as device:
        device.train(1000)
    expected_token_count = 2 * sum(payload.token_count for payload in pool.payloads)
    for directory_name, notes, count in (
        ("state", [text, text], step_count),
        ("state", [text], 1),
        ("state", [text], 1000),
        ("replacement", [text], 1000),
    ):
        with open_device(directory_name, notes) as device:
            device.warm_up()
            device.train(count)

    assert sum(payload.token_count for payload in pool.payloads) == expected_token_count


@pytest.mark.parametrize("seed", range(3))
def test_random_changes_and_replacements_give_each_note_its_passes(pool, open_device, seed):
    """Only finished notes are trimmed, so the expected counts do not depend on the order of the steps."""
    generator, notes, appended_counts, directory_name = (
        random.Random(seed),
        ["first"],
        Counter(["first"]),
        "0",
    )
    for index in range(12):
        new_notes = generator.choices("abcdef", k=generator.randrange(5))
        appended_counts.update(new_notes)
        kept_notes = notes[:1] + generator.sample(notes[1:], generator.randrange(len(notes)))
        for notes, step_count in ((notes + new_notes, 0), (kept_notes + new_notes, 1000)):  # noqa: B020
            with open_device(directory_name, notes, sync_writes=False) as device:
                device.warm_up()
                device.train(step_count)
        directory_name = generator.choice([directory_name, str(index)])
        with open_device(directory_name, notes, sync_writes=False) as device:
            device.synchronize()
            assert device.train(1000) == 0

    assert count_trained_notes(pool) == {text: count * PASS_COUNT for text, count in appended_counts.items()}


@pytest.mark.parametrize("max_pass_count", [600, 2**31 - 1])
def test_last_keys_give_counts_beyond_255(tokenizer, max_pass_count):  # noqa: F811
    settings, texts, keys = DeviceSettings(max_passes_per_note=max_pass_count), ["bin 1", "bin 2"], []
    packer, replacement = (NotePacker(tokenizer, settings, texts) for _ in range(2))
    for seed in range(500):
        keys += (step_keys := packer.pack_step(seed).note_keys)
        packer.record_passes(step_keys)

    replacement.record_passes(keys[-20:])

    assert replacement.schedule.get_next_entries() == packer.schedule.get_next_entries()
    assert packer.schedule.get_next_entries()[0].pass_count > 255


@pytest.mark.parametrize(
    ("name", "header", "template"),
    [("notes.csv", ["Row,text"], "{},bin empty"), ("notes.jsonl", [], '{{"row": {}, "text": "bin empty"}}')],
)
def test_ids_tell_a_recurring_note_from_a_restored_one(pool, tmp_path, write_notes, name, header, template):
    for directory_name, note_id, step_count in (
        ("state", 1, 2),
        ("state", 2, 2),
        ("state", 1, 0),
        ("replacement", 3, 2),
        ("replacement", 2, 0),
    ):
        path = write_notes(*header, template.format(note_id), name=name)
        notes_format = NotesFormat(id_column="row")
        with Device(
            pool.urls, pool.credential, tmp_path / directory_name, path, notes_format=notes_format
        ) as device:
            assert device.train(1000) == step_count


@pytest.mark.parametrize(
    ("name", "lines"),
    [("a.txt", ["a"]), ("a.csv", ["text", "a"]), ("a.csv", ["row,text", ",a"]), ("a.json", ['["a"]'])],
)
def test_note_without_an_id_is_an_error(write_notes, name, lines):
    with pytest.raises(InvalidInputError, match=f"line {len(lines)}.*no value in id_column='row'"):
        note_source.NoteSource(write_notes(*lines, name=name), NotesFormat(id_column="row"))
