"""Training and held-out notes, and the validation split on which hyperparameters are tuned."""

from pathlib import Path

from splittune.notes.reader import Note, read_notes
from splittune.protocol.errors import InvalidInputError


def read_corpus(path: Path) -> list[Note]:
    """Return the notes in path, of which there must be at least one."""
    if notes := read_notes(path):
        return notes
    raise InvalidInputError(f"{path} contains no notes")
