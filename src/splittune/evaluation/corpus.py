"""Training and held-out notes, and the validation split on which hyperparameters are tuned."""

import random
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.device.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat
from splittune.device.notes.reader import Note, read_notes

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
    shuffled = random.Random(0).sample(notes, len(notes))
    return shuffled[validation_count:], shuffled[:validation_count]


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
