"""The corpora of the quality table, derived from three public ones and from generated notes."""

import random
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from splittune.evaluation.corpus import read_corpus
from splittune.notes.reader import Note


@dataclass(frozen=True)
class SiteCorpus:
    name: str  # Of a directory that holds train.jsonl and heldout.jsonl. It also names the site.
    note_fraction: float = 1.0  # Of the training notes.


def read_sites(data_directory: Path, sites: Sequence[SiteCorpus], split: str) -> list[Note]:
    """Return the notes of split, which is "train" or "heldout", site after site."""
    notes = []
    for site in sites:
        texts = [note.text for note in read_corpus(data_directory / site.name / f"{split}.jsonl")]
        if split == "train" and site.note_fraction < 1:
            texts = random.Random(0).sample(texts, round(site.note_fraction * len(texts)))
        notes += [Note(text=text, site=site.name) for text in texts]
    return notes


def assign_devices(
    notes: Sequence[Note], device_count: int, first_device_share: float, seed: int
) -> list[Note]:
    """Give each site device_count devices. If first_device_share is positive, device 0 gets that share."""
    rng, assigned_notes = random.Random(seed), []
    for note in notes:
        index = (
            0 if rng.random() < first_device_share else rng.randrange(bool(first_device_share), device_count)
        )
        assigned_notes.append(Note(text=note.text, site=note.site, device_id=f"{note.site}-{index}"))
    return assigned_notes
