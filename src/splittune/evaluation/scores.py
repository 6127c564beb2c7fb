"""Scores of subsets of the held-out notes."""

from collections import defaultdict
from collections.abc import Sequence

from splittune.model.scoring import NoteTotals, Score
from splittune.notes.reader import Note


def compute_site_scores(notes: Sequence[Note], totals: NoteTotals) -> dict[str, Score]:
    """Return the score of each site that notes name, given one row of totals per note."""
    indexes_by_site: dict[str, list[int]] = defaultdict(list)
    for index, note in enumerate(notes):
        if note.site:
            indexes_by_site[note.site].append(index)
    return {site: Score.from_totals(totals[indexes]) for site, indexes in sorted(indexes_by_site.items())}
