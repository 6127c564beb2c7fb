"""Trains and scores one arm with one seed."""

import logging
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass
from itertools import accumulate

import msgspec
import torch

from splittune.evaluation.corpus import assign_heldout_notes, divide_notes, divide_notes_by_site
from splittune.evaluation.full_training import FullTraining
from splittune.evaluation.options import Arm, FullTrainingSettings
from splittune.evaluation.scores import SubsetScores, compute_subset_scores
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer, Score, load_tokenizer
from splittune.notes.reader import Note

_CURVE_POINT_COUNT = 6
_CURVE_NOTE_COUNT = 400

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class Run:
    job: JobDirectory
    arm: Arm
    seed: int
    train_notes: Sequence[Note]
    scored_notes: Sequence[Note]  # Held-out notes, or validation notes if is_tuning.
    token_budget: int
    device_count: int | None
    round_step_count: int
    site_turn_count: int = 0
    full_settings: FullTrainingSettings | None = None  # Required by Arm.FULL.
    is_tuning: bool = False

    def __str__(self) -> str:
        return f"tuning {self.full_settings}" if self.is_tuning else f"{self.arm}, seed {self.seed}"


class CurvePoint(msgspec.Struct, frozen=True):
    trained_token_count: int
    score: Score  # With the base front, on a sample of the held-out notes.


class RunResult(msgspec.Struct, frozen=True, kw_only=True):
    own_front: SubsetScores  # Equal to base_front in an arm without personal fronts.
    base_front: SubsetScores
    curve: list[CurvePoint]
    size_limited_round_count: int = 0
    site_token_counts: dict[str, int] = {}  # What the service trained on; empty for other arms.


def execute_run(run: Run, thread_count: int) -> RunResult:
    """Train run's arm on its token budget, and score the result."""
    torch.set_num_threads(thread_count)
    scorer = NoteScorer.from_job(run.job, [note.text for note in run.scored_notes], thread_count)
    if run.arm is Arm.BASE:
        weights, curve = load_base_weights(run.job), []
    elif run.arm is Arm.FULL:
        assert run.full_settings is not None
        texts = [note.text for note in run.train_notes]
        training = FullTraining(run.job, texts, run.token_budget, run.full_settings, run.seed)
        weights, curve = training.weights, _record_curve(run, training, training.train_until, scorer)
    else:
        return _execute_service_run(run, scorer, thread_count)
    scores = compute_subset_scores(run.scored_notes, scorer.compute_totals(weights), run.train_notes)
    return RunResult(own_front=scores, base_front=scores, curve=curve)


def _execute_service_run(run: Run, scorer: NoteScorer, thread_count: int) -> RunResult:
    settings = run.job.load_settings()
    overrides = {
        "training": {"token_budget": run.token_budget} if settings.training.token_budget else {},
        "device": {"step_ratio": 0} if run.arm is Arm.FROZEN else {},
    }
    if run.site_turn_count and run.device_count is not None:
        devices = divide_notes_by_site(run.train_notes, run.device_count, run.seed)
    else:
        devices = divide_notes(run.train_notes, run.device_count, run.seed)
    turns = plan_turns(run.job, run.train_notes, run.token_budget, run.site_turn_count)
    training = ServiceTraining(
        run.job,
        apply_overrides(settings, overrides),
        [[note.text for note in notes] for notes in devices],
        round_step_count=run.round_step_count,
        seed=run.seed,
        device_sites=[notes[0].site or "" for notes in devices],
        has_random_signs=run.arm is Arm.RANDOM_SIGN,
        thread_count=thread_count,
    )

    def train_until(token_count: int) -> None:
        for end_token_count, site in turns:
            training.train_until(min(end_token_count, token_count), site)

    with closing(training):
        curve = _record_curve(run, training, train_until, scorer)
        base_totals = scorer.compute_totals(training.weights)
        own_totals = base_totals.copy()
        if run.arm is not Arm.FROZEN:
            for device_index, indexes in assign_heldout_notes(run.scored_notes, devices).items():
                own_totals[indexes] = scorer.compute_totals(
                    training.get_device_weights(device_index), indexes
                )
    return RunResult(
        own_front=compute_subset_scores(run.scored_notes, own_totals, run.train_notes),
        base_front=compute_subset_scores(run.scored_notes, base_totals, run.train_notes),
        curve=curve,
        size_limited_round_count=training.size_limited_round_count,
        site_token_counts=dict(training.site_token_counts),
    )


def plan_turns(
    job: JobDirectory, notes: Sequence[Note], token_budget: int, site_turn_count: int
) -> list[tuple[int, str | None]]:
    """Return (tokens at its end, site or None for all) for each turn. Every site gets equally many passes."""
    if not site_turn_count:
        return [(token_budget, None)]
    tokenizer, site_token_counts = load_tokenizer(job), Counter[str]()
    for note in notes:
        site_token_counts[note.site or ""] += len(tokenizer.encode_text(note.text)) + 1
    sites = list(site_token_counts) * site_turn_count
    stops = list(accumulate(site_token_counts[site] for site in sites))
    return [(token_budget * stop // stops[-1], site) for stop, site in zip(stops, sites, strict=True)]


def _record_curve(
    run: Run, training: FullTraining | ServiceTraining, train_until: Callable[[int], None], scorer: NoteScorer
) -> list[CurvePoint]:
    """Train to the end of the budget; unless tuning, score at evenly spaced token counts."""
    note_indexes = range(0, len(run.scored_notes), max(1, len(run.scored_notes) // _CURVE_NOTE_COUNT))
    curve = []
    for point_index in range(_CURVE_POINT_COUNT):
        token_count = run.token_budget * point_index // (_CURVE_POINT_COUNT - 1)
        train_until(token_count)
        _logger.info("%s: %d of %d tokens", run, training.token_count, run.token_budget)
        if not run.is_tuning:
            totals = scorer.compute_totals(training.weights, note_indexes)
            curve.append(CurvePoint(min(token_count, training.token_count), Score.from_totals(totals)))
    return curve
