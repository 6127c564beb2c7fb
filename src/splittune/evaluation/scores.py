"""Scores of subsets of the held-out notes."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from statistics import fmean

import msgspec

from splittune.model.scoring import NoteTotals, Score
from splittune.notes.reader import Note


class SubsetScores(msgspec.Struct, frozen=True, kw_only=True):
    overall: Score
    unseen: Score | None  # Notes whose text, ignoring case, is absent from training; None if there are none.
    sites: dict[str, Score]


def compute_site_scores(notes: Sequence[Note], totals: NoteTotals) -> dict[str, Score]:
    """Return the score of each site that notes name, given one row of totals per note."""
    indexes_by_site: dict[str, list[int]] = defaultdict(list)
    for index, note in enumerate(notes):
        if note.site:
            indexes_by_site[note.site].append(index)
    return {site: Score.from_totals(totals[indexes]) for site, indexes in sorted(indexes_by_site.items())}


def compute_subset_scores(
    notes: Sequence[Note], totals: NoteTotals, train_notes: Sequence[Note]
) -> SubsetScores:
    """Return all scores of notes, given one row of totals per note."""
    train_texts = {note.text.casefold() for note in train_notes}
    unseen_totals = totals[[note.text.casefold() not in train_texts for note in notes]]
    return SubsetScores(
        overall=Score.from_totals(totals),
        unseen=Score.from_totals(unseen_totals) if len(unseen_totals) else None,
        sites=compute_site_scores(notes, totals),
    )


def average_scores(scores: Collection[Score]) -> Score:
    """Return the mean of several models' scores on the same notes."""
    [token_count] = {score.token_count for score in scores}
    return Score(
        loss=fmean(score.loss for score in scores),
        accuracy=fmean(score.accuracy for score in scores),
        token_count=token_count,
    )


def average_subset_scores(all_scores: Sequence[SubsetScores]) -> SubsetScores:
    """Return the mean of several models' scores on the same notes."""
    unseen_scores = [scores.unseen for scores in all_scores if scores.unseen]
    return SubsetScores(
        overall=average_scores([scores.overall for scores in all_scores]),
        unseen=average_scores(unseen_scores) if unseen_scores else None,
        sites={
            site: average_scores([scores.sites[site] for scores in all_scores])
            for site in all_scores[0].sites
        },
    )
