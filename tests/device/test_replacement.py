"""Pass counts of a device that starts in an empty directory with an existing credential."""

from collections import Counter

import pytest

from splittune.device import StepStatus

# No two of them share a rounded marker threshold, which could repeat a further note.
OLD_NOTES = [f"pallet {index} short" for index in range(40)]
NEW_NOTES = [f"label {index} torn" for index in range(20)]
PASS_COUNT = 2


def count_uploads(payloads):
    notes = Counter()
    for payload in payloads:
        labels = memoryview(payload.labels).cast("i").tolist()
        for length in memoryview(payload.note_lengths).cast("H"):
            notes[tuple(labels[:length])] += 1
            labels = labels[length:]
    return notes


def count_passes(payloads):
    """Return how many of the uploaded notes have each pass count."""
    return Counter(count_uploads(payloads).values())


def find_omitted_notes(payloads):
    """Return the notes that the markers may omit: the later ones of the step that ended the first pass.

    A marker covers them at the latest once a step takes a note that this step did not have.
    """
    for index, payload in enumerate(payloads):
        earlier_notes, step_notes = set(count_uploads(payloads[:index])), set(count_uploads([payload]))
        if len(earlier_notes | step_notes) == len(OLD_NOTES):
            return earlier_notes & step_notes if set(count_uploads(payloads[index:])) == step_notes else set()
    return set()


@pytest.mark.parametrize("step_count", [2, 9, 14, 1000])
def test_replacement_continues_the_passes(pool, open_device, step_count):
    with open_device(notes=OLD_NOTES) as device:
        device.train(step_count)
    downloaded_notes, omitted_notes = set(count_uploads(pool.payloads)), find_omitted_notes(pool.payloads)
    with open_device("replacement", OLD_NOTES) as device:
        device.train(3)
    omitted_notes |= find_omitted_notes(pool.payloads) & downloaded_notes  # Its ack log counts the others.
    with open_device("replacement", OLD_NOTES) as device:
        device.train(1000)
        assert device.run_step().status is StepStatus.IDLE

    note_counts = count_passes(pool.payloads)
    assert note_counts[PASS_COUNT] + note_counts[PASS_COUNT + 1] == len(OLD_NOTES)
    repeated_notes = {note for note, count in count_uploads(pool.payloads).items() if count > PASS_COUNT}
    assert repeated_notes <= (set() if step_count == 1000 else omitted_notes)


def test_notes_that_were_appended_before_and_after_the_swap_get_all_their_passes(pool, open_device):
    with open_device(notes=()) as device:
        for start in range(0, len(OLD_NOTES), 10):
            device.add_notes(OLD_NOTES[start : start + 10])
            device.train(1000)
    with open_device("replacement", OLD_NOTES + NEW_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads) == {PASS_COUNT: len(OLD_NOTES + NEW_NOTES)}


def test_notes_may_arrive_after_the_history(pool, open_device):
    with open_device(notes=OLD_NOTES) as device:
        device.train(1000)
    with open_device("replacement", ()) as device:
        device.synchronize()
    with open_device("replacement", OLD_NOTES[:7]) as device:
        device.add_notes(OLD_NOTES[7:])
        assert device.train(1000) == 0


def test_replacement_with_other_notes_trains_on_all_of_them(pool, open_device):
    with open_device(notes=OLD_NOTES) as device:
        step_count = device.train(1000)
    with open_device("replacement", NEW_NOTES) as device:
        device.train(1000)

    assert count_passes(pool.payloads[step_count:]) == {PASS_COUNT: len(NEW_NOTES)}
