import pytest

from splittune.common.errors import InvalidInputError
from splittune.device.notes.reader import Note
from splittune.evaluation.corpus import assign_heldout_notes, split_validation_notes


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
