"""Distributes a corpus over emulated devices."""

import random
from collections import defaultdict
from collections.abc import Sequence

from splittune.notes.reader import Note


def assign_notes(notes: Sequence[Note], device_count: int, seed: int = 0) -> list[list[Note]]:
    """Return the notes of each of at most device_count devices; no list is empty.

    Notes with one device_id stay together, and share a device with other notes only if there are too
    few devices. A device holds notes of one site, unless it is at the boundary between sites.
    """
    notes_by_owner: dict[str | int, list[Note]] = defaultdict(list)
    for index, note in enumerate(notes):
        notes_by_owner[note.device_id or index].append(note)
    groups = list(notes_by_owner.values())
    random.Random(seed).shuffle(groups)
    groups.sort(key=lambda group: group[0].site or "")
    devices: list[list[Note]] = [[] for _ in range(min(device_count, len(groups)))]
    for index, group in enumerate(groups):
        devices[index * len(devices) // len(groups)] += group
    return devices
