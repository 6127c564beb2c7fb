import numpy as np
import pytest

from splittune.device import Device
from splittune.protocol.messages import RejectionCause
from tests.clients.android.driver import JavaError, Jvm
from tests.device.fake_pool import reject_request
from tests.device.test_replacement import count_passes
from tests.support.jobs import copy_tiny_job

NOTES = [f"pallet {index} is damaged" for index in range(12)]
FILE_NAMES = ("notes.log", "notes.copy.log")


def damage_text(content, text):
    return content.replace(text.encode(), text.upper().encode())


def test_store_survives_a_restart(open_device):
    with open_device() as device:
        first_id, second_id = device.addNotes([" größe 箱\u00a0", "größe 箱"])
        device.addNotes({"row-1": "old text", "row-2": "secret text", "row-3": "line\nbreak 📦"})
        device.addNote("row-1", "new text")
        device.addNote("row-3", "line\nbreak 📦")
        assert device.removeNotes(["row-2", "absent"]) == 1
        last_id = device.addNote("last")
    expected = {
        first_id: "größe 箱",
        second_id: "größe 箱",
        "row-3": "line\nbreak 📦",
        "row-1": "new text",
        last_id: "last",
    }

    assert list(open_device().getNotes().items()) == list(expected.items())


def test_removed_text_leaves_the_disk(open_device, tmp_path):
    device = open_device()
    device.removeNotes([device.addNote("secret text")])

    assert not any(b"secret" in path.read_bytes() for path in tmp_path.glob("device/notes*"))


@pytest.mark.parametrize(
    "text", ["", " \n", "\ud800", "é" * 65537], ids=["empty", "blank", "surrogate", "long"]
)
def test_invalid_note_adds_nothing(open_device, text):
    device = open_device()
    with pytest.raises(JavaError, match="IllegalArgumentException: text "):
        device.addNotes(["valid", text])
    assert device.getNotes() == {}


def test_full_store_refuses_a_note(open_device):
    device = open_device()
    for index in range(2):
        device.addNotes([f"{index}" + "x" * 131_000] * 95)
    with pytest.raises(JavaError, match="store_full"):
        device.addNote("x" * 131_000)


@pytest.mark.parametrize("name", FILE_NAMES)
def test_interrupted_append_adds_all_notes_or_none(open_device, tmp_path, name):
    paths = [tmp_path / "device" / name for name in FILE_NAMES]
    with open_device(notes=["first"]) as device:
        old_content = paths[0].read_bytes()
        device.addNotes(["second", "third"])
    content, is_copy = paths[0].read_bytes(), name == FILE_NAMES[1]

    for end in range(len(old_content), len(content) - 1, 13):
        for padding in (b"", bytes(len(content) - end)):
            paths[0].write_bytes(content if is_copy else content[:end] + padding)
            paths[1].write_bytes(content[:end] + padding if is_copy else old_content)
            open_device(notes=["later"]).close()
            with open_device() as device:
                assert list(device.getNotes().values()) == ["first", *["second", "third"] * is_copy, "later"]


@pytest.mark.parametrize("damage", ["android", "first", "second", "truncation", "deletion"])
def test_damage_to_one_file_at_a_time_loses_no_note(open_device, tmp_path, damage):
    with open_device(notes=["first"]) as device:
        device.addNote("second")

    for name in FILE_NAMES * 2:
        content = (path := tmp_path / "device" / name).read_bytes()
        if damage == "deletion":
            path.unlink()
        else:
            path.write_bytes(content[:50] if damage == "truncation" else damage_text(content, damage))
        with open_device() as device:
            assert list(device.getNotes().values()) == ["first", "second"]


@pytest.mark.parametrize("damaged_text", ["android", "first", "second"])
def test_damage_to_both_files_is_an_error_that_keeps_them(open_device, tmp_path, damaged_text):
    with open_device(notes=["first"]) as device:
        device.addNote("second")
    paths = [tmp_path / "device" / name for name in FILE_NAMES]
    content = damage_text(paths[0].read_bytes(), damaged_text)
    for path in paths:
        path.write_bytes(content)

    with pytest.raises(JavaError, match=r"invalid_directory: .*notes\.log.* damaged"):
        open_device()
    assert [path.read_bytes() for path in paths] == [content] * 2


def test_second_device_in_a_directory_is_refused(open_device, pool, tmp_path):
    open_device()
    with pytest.raises(JavaError, match="in use"):
        open_device()
    with Jvm() as other_jvm, pytest.raises(JavaError, match="in use"):
        other_jvm.open_device(tmp_path / "device", pool.urls, pool.credential)


def test_suggestions_need_no_network(open_device, pool):
    notes = [
        "Pallet damaged in aisle 4",
        "pallet wet",
        "pallet wet",
        "pallet missing",
        "bin 7: leaking bleach",
    ]
    device = open_device(notes=notes)

    assert device.suggestFromNotes("PALLET ", 5) == ["wet", "missing", "damaged in aisle 4"]
    assert device.suggestFromNotes("pal", 1) == ["let wet"]
    assert device.suggestFromNotes("slot 12 leaking bl", 5) == ["each"]
    assert device.suggestFromNotes("eaking", 5) == device.suggestFromNotes(".*", 5) == []
    assert pool.requests == []


def test_clients_replace_each_other_without_repeating_a_pass(open_device, pool, tmp_path):
    with open_device(notes=[*NOTES, NOTES[0], " ".join(map(str, range(200)))]) as device:
        device.addNotes({"row-1": "bin empty", "row-2": "no label"})
        device.train(3)
        notes = dict(reversed(device.getNotes().items()))
    for index, step_count in enumerate((5, 4, 6, 1000), 1):
        if index % 2:
            with Device(pool.urls, pool.credential, tmp_path / f"python-{index}") as device:
                device.add_notes(notes.values(), notes)
                device.train(step_count)
        else:
            with open_device(f"java-{index}") as device:
                device.addNotes(notes)
                device.train(step_count)

    assert count_passes(pool.payloads) == {4: 11 + 3 + 2, 8: 1}  # The long note has 3 segments.
    first_pass_count = sum(payload.unseen_token_count for payload in pool.payloads)
    assert 4 * first_pass_count == sum(payload.token_count for payload in pool.payloads)


def test_returning_note_is_new_unless_it_has_an_id(open_device, pool):
    for round_index in range(3):
        with open_device() as device:
            note_id = device.addNote("without an id")
            device.addNote("row-1", "with an id")
            device.train()
            if round_index < 2:
                device.removeNotes([note_id, "row-1"])

    assert count_passes(pool.payloads) == {12: 1, 4: 1}
    assert open_device().train() == 0


@pytest.mark.parametrize("is_restored_first", [False, True])
def test_recurring_text_gets_its_passes_on_a_replacement(open_device, pool, is_restored_first):
    open_device(notes=["bin empty"] * 2).train()
    device = open_device("replacement")
    if is_restored_first:
        device.compute_digest()
    device.addNote("bin empty")
    device.train()

    assert count_passes(pool.payloads) == {12: 1}


def test_removed_note_is_not_uploaded(open_device, pool):
    device = open_device()
    note_ids = device.addNotes(NOTES)
    device.train(1)
    device.removeNotes(note_ids)

    assert device.train() == 0 and device.get_progress()["state"] == "IDLE"


def test_rejected_note_is_tried_alone_and_skipped(open_device, pool, monkeypatch):
    def handle_submit(body):
        is_invalid = np.array(invalid_ids, "<i4").tobytes() in body
        return reject_request(RejectionCause.INVALID_PAYLOAD)(None) if is_invalid else original(body)

    device = open_device(notes=[*map(str, range(20)), "~~~"])
    tokenizer_path = pool.job.bundle_directory / "tokenizer.json"
    invalid_ids, original = (
        device.jvm.call_method("runTokenizer", tokenizer_path, ["~~~"], [])[0][0],
        pool._handle_submit,
    )
    monkeypatch.setattr(pool, "_handle_submit", handle_submit)
    device.train()

    assert count_passes(pool.payloads) == {4: 20}


def test_steps_have_the_mean_length(open_device, pool, tmp_path):
    pool.start_job(copy_tiny_job(tmp_path / "other", device={"mean_step_tokens": 24, "max_step_tokens": 60}))
    open_device(notes=[f"pallet {index} is damaged" for index in range(500)]).train(300)

    lengths = [payload.token_count for payload in pool.payloads]
    assert np.mean(lengths) == pytest.approx(24, rel=0.1) and max(lengths) <= 60 and np.std(lengths) > 6


def test_failed_write_changes_nothing(open_device, tmp_path):
    with open_device() as device:
        device.addNotes({"row-1": "first", "row-2": "second"})
        (blocker := tmp_path / "device" / "notes.log.tmp" / "blocker").mkdir(parents=True)
        with pytest.raises(JavaError, match=r"notes\.log\.tmp"):
            device.removeNotes(["row-1"])
        blocker.rmdir(), blocker.parent.rmdir()
        device.addNote("row-3", "third")

    assert list(open_device().getNotes()) == ["row-1", "row-2", "row-3"]


def test_close_releases_the_directory_although_a_write_fails(open_device, pool, tmp_path):
    with Jvm() as jvm:
        event_path = tmp_path / "events.jsonl"
        device = jvm.open_device(tmp_path / "device", pool.urls, pool.credential, event_file=event_path)
        device.compute_digest()
        jvm.limit_file_size(0)
        with pytest.raises(JavaError, match="File too large"):
            device.close()

        assert open_device().getNotes() == {}
