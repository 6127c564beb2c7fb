"""Training and held-out notes, and the validation split on which hyperparameters are tuned."""

import random
from collections.abc import Sequence
from pathlib import Path

from splittune.notes.reader import Note, read_notes
from splittune.protocol.errors import InvalidInputError

_VALIDATION_FRACTION = 0.15
_MAX_VALIDATION_NOTE_COUNT = 1500


def read_corpus(path: Path) -> list[Note]:
    """Return the notes in path, of which there must be at least one."""
    if notes := read_notes(path):
        return notes
    raise InvalidInputError(f"{path} contains no notes")


def split_validation_notes(notes: Sequence[Note]) -> tuple[list[Note], list[Note]]:
    """Return (training notes, validation notes); the split is random but the same on every call."""
    validation_count = min(round(len(notes) * _VALIDATION_FRACTION), _MAX_VALIDATION_NOTE_COUNT)
    if validation_count == 0:
        raise InvalidInputError(f"note_count={len(notes)} is too small for a validation split")
    shuffled = random.Random(0).sample(notes, len(notes))
    return shuffled[validation_count:], shuffled[:validation_count]
