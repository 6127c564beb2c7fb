"""Random sequences of additions, removals, restarts and replacements, against a model of the passes."""

import random
from collections import Counter
from dataclasses import dataclass

import pytest

from tests.device.test_note_source import count_trained_notes
from tests.device.test_replacement import PASS_COUNT


@dataclass(eq=False)
class Note:
    text: str
    note_id: str
    is_trained: bool = False


@pytest.mark.parametrize("seed", range(8))
def test_each_added_note_gets_its_passes_once(pool, open_device, seed):
    rng, notes, expected_counts, actions = random.Random(seed), [], Counter(), []
    directory_index, device = 0, open_device("0", ())

    def add_note(text):
        notes.append(Note(text, *device.add_notes([text])))

    def train_notes():
        device.train(1000)
        for note in notes:
            expected_counts[note.text] += PASS_COUNT * (not note.is_trained)
            note.is_trained = True
        assert count_trained_notes(pool) == expected_counts, actions

    for index in range(30):
        [action] = rng.choices(["add", "remove", "train", "restart", "replace"], [5, 4, 2, 2, 1])
        if action == "add":
            add_note(rng.choice("ab"))
            action += f" {notes[-1].text}"
        elif action == "remove" and notes:
            note = rng.choice(notes)
            # Of equal notes, the one with the most passes counts as removed.
            note = next((other for other in notes if other.text == note.text and other.is_trained), note)
            action += f" {note}"
            assert device.remove_notes([note.note_id]) == 1
            notes.remove(note)
        elif action == "train":
            train_notes()
        elif action in ("restart", "replace"):
            if action == "replace":  # A step uploads the counts that only the device has.
                add_note(f"filler {index}")
                train_notes()
                directory_index += 1
            device.close()
            device = open_device(str(directory_index), ())
            for note, note_id in zip(notes, device.add_notes([note.text for note in notes]), strict=True):
                note.note_id = note_id
            assert sorted(device.get_note_ids()) == sorted(note.note_id for note in notes)
        actions.append(action)
    train_notes()
    device.close()
