import pytest

from splittune.common.errors import InvalidInputError
from splittune.evaluation.corpus import assign_heldout_notes, divide_notes, split_validation_notes
from splittune.notes.reader import Note


def test_validation_split_partitions_the_notes() -> None:
    notes = [Note(str(index)) for index in range(100)]

    train_notes, validation_notes = split_validation_notes(notes)

    assert (len(train_notes), len(validation_notes)) == (85, 15)
    assert {*train_notes, *validation_notes} == set(notes)
    with pytest.raises(InvalidInputError, match="note_count=2"):
        split_validation_notes(notes[:2])


def test_heldout_notes_go_to_their_device_or_site() -> None:
    devices = [[Note("x", "first", "north")], [Note("x", "second", "south")]]
    notes = [Note("x", "second"), Note("x", site="north"), Note("x", "new", "north"), Note("x", site="east")]

    assert assign_heldout_notes(notes, devices) == {1: [0], 0: [1]}
    assert assign_heldout_notes([Note("x")], devices[:1]) == {0: [0]}


def test_real_devices_stay_apart_unless_a_count_is_given():
    notes = [Note(f"note {index}", f"device-{index % 100}", "north") for index in range(300)]
    notes += [Note(f"note {index}", None, "south") for index in range(64)]

    devices = divide_notes(notes, None, seed=0)

    assert len(devices) == 100 + 32
    assert all(len({(note.device_id, note.site) for note in device}) == 1 for device in devices)
    assert len(divide_notes(notes, 5, seed=0)) == 5
