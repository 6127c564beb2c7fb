"""Gives the devices among which a corpus is divided an id and a site."""

import itertools
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from splittune.emulation.fleet.pick_notes import format_device_id
from splittune.notes.assignment import assign_notes
from splittune.notes.reader import Note


@dataclass(frozen=True)
class DeviceNotes:
    device_id: str
    site: str
    texts: list[str]


def assign_devices(
    notes: Sequence[Note], device_count: int, seed: int = 0, first_device_index: int = 0
) -> list[DeviceNotes]:
    """Return at most device_count devices, each with the most frequent id and site among its notes.

    Devices whose notes have no id are numbered from first_device_index.
    """
    used_ids = {note.device_id for note in notes}
    unused_ids = (
        name for name in map(format_device_id, itertools.count(first_device_index)) if name not in used_ids
    )
    return [
        DeviceNotes(
            statistics.mode([note.device_id for note in group if note.device_id] or [next(unused_ids)]),
            statistics.mode(note.site or "" for note in group),
            [note.text for note in group],
        )
        for group in assign_notes(notes, device_count, seed)
    ]
