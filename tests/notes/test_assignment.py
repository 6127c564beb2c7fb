import random
from collections import Counter

import pytest

from splittune.notes.assignment import assign_notes
from splittune.notes.reader import Note


@pytest.mark.parametrize("seed", range(20))
def test_each_note_is_assigned_once_and_a_device_id_stays_on_one_device(seed: int) -> None:
    rng = random.Random(seed)
    device_count = rng.randint(1, 12)
    notes = [Note(str(index), rng.choice([None, *"abcdef"])) for index in range(rng.randint(1, 40))]

    devices = assign_notes(notes, device_count, seed)

    assert all(devices) and len(devices) <= device_count
    assert Counter(note for device in devices for note in device) == Counter(notes)
    for device_id in "abcdef":
        assert sum(any(note.device_id == device_id for note in device) for device in devices) <= 1


def test_sites_of_equal_size_do_not_share_a_device() -> None:
    devices = assign_notes([Note(str(index), site="ab"[index % 2]) for index in range(40)], 4)

    assert [{note.site for note in device} for device in devices] == [{"a"}, {"a"}, {"b"}, {"b"}]
