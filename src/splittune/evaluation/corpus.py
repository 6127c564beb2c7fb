"""Training and held-out notes, and the validation split on which hyperparameters are tuned."""

import random
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.notes.assignment import assign_notes
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat
from splittune.notes.reader import Note, read_notes

_DEFAULT_DEVICE_COUNT = 32
_VALIDATION_FRACTION = 0.15
_MAX_VALIDATION_NOTE_COUNT = 1500


def read_corpus(path: Path, notes_format: NotesFormat = DEFAULT_NOTES_FORMAT) -> list[Note]:
    """Return the notes in path, of which there must be at least one."""
    if notes := read_notes(path, notes_format):
        return notes
    raise InvalidInputError(f"{path} contains no notes")


def split_validation_notes(notes: Sequence[Note]) -> tuple[list[Note], list[Note]]:
    """Return (training notes, validation notes); the split is random but the same on every call."""
    validation_count = min(round(len(notes) * _VALIDATION_FRACTION), _MAX_VALIDATION_NOTE_COUNT)
    if validation_count == 0:
        raise InvalidInputError(f"note_count={len(notes)} is too small for a validation split")
    indexes = set(random.Random(0).sample(range(len(notes)), validation_count))
    return [note for index, note in enumerate(notes) if index not in indexes], [
        notes[index] for index in sorted(indexes)
    ]


def divide_notes(notes: Sequence[Note], device_count: int | None, seed: int) -> list[list[Note]]:
    """Return the notes of each device.

    With device_count=None, each device_id is one device, and the other notes share about 32 more. No device
    then holds notes of two sites.
    """
    if device_count is not None:
        return assign_notes(notes, device_count, seed)
    groups: dict[tuple[str | None, str | None], list[Note]] = defaultdict(list)
    for note in notes:
        groups[note.site, note.device_id].append(note)
    anonymous_count = sum(not note.device_id for note in notes)
    devices = []
    for (_, device_id), group in groups.items():
        count = 1 if device_id else max(1, round(_DEFAULT_DEVICE_COUNT * len(group) / anonymous_count))
        devices += assign_notes(group, count, seed)
    return devices


def divide_notes_by_site(notes: Sequence[Note], device_count: int, seed: int) -> list[list[Note]]:
    """Like divide_notes, but no device holds notes of two sites, and every site has at least one device."""
    groups: dict[str, list[Note]] = defaultdict(list)
    for note in notes:
        groups[note.site or ""].append(note)
    device_counts = dict.fromkeys(groups, 1)
    for _ in range(min(device_count, len(notes)) - len(groups)):
        device_counts[max(groups, key=lambda site: len(groups[site]) / device_counts[site])] += 1
    return [
        device for site, count in device_counts.items() for device in assign_notes(groups[site], count, seed)
    ]


def assign_heldout_notes(notes: Sequence[Note], devices: Sequence[Sequence[Note]]) -> dict[int, list[int]]:
    """Return the indexes of the held-out notes of each device index, given the devices' training notes.

    A note without a device_id goes to a random device of its site. A note whose device_id or site
    is absent from training goes to no device.
    """
    indexes_by_origin: dict[tuple[str, str | None], list[int]] = defaultdict(list)
    for device_index, device_notes in enumerate(devices):
        for note in device_notes:
            for origin in {("device", note.device_id), ("site", note.site), ("site", None)}:
                indexes_by_origin[origin].append(device_index)
    rng = random.Random(0)
    assignment: dict[int, list[int]] = defaultdict(list)
    for note_index, note in enumerate(notes):
        if candidates := indexes_by_origin[
            ("device", note.device_id) if note.device_id else ("site", note.site)
        ]:
            assignment[rng.choice(candidates)].append(note_index)
    return assignment
