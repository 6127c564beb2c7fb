"""Trains and scores one arm with one seed."""

from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass

import msgspec
import torch

from splittune.device.notes.assignment import assign_notes
from splittune.device.notes.reader import Note
from splittune.evaluation.corpus import assign_heldout_notes
from splittune.evaluation.full_training import FullTraining
from splittune.evaluation.options import Arm, FullTrainingSettings
from splittune.evaluation.scores import SubsetScores, compute_subset_scores
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.job_weights import load_base_weights
from splittune.model.scoring import NoteScorer, Score

_CURVE_POINT_COUNT = 6
_CURVE_NOTE_COUNT = 400


@dataclass(frozen=True, kw_only=True)
class Run:
    job: JobDirectory
    arm: Arm
    seed: int
    train_notes: Sequence[Note]
    scored_notes: Sequence[Note]  # Held-out notes, or validation notes if is_tuning.
    token_budget: int
    device_count: int
    round_step_count: int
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
        weights, curve = training.weights, _record_curve(run, training, scorer)
    else:
        return _execute_service_run(run, scorer, thread_count)
    scores = compute_subset_scores(run.scored_notes, scorer.compute_totals(weights), run.train_notes)
    return RunResult(own_front=scores, base_front=scores, curve=curve)


def _execute_service_run(run: Run, scorer: NoteScorer, thread_count: int) -> RunResult:
    overrides = {
        "training": {"token_budget": run.token_budget},
        "device": {"step_ratio": 0} if run.arm is Arm.FROZEN else {},
    }
    devices = assign_notes(run.train_notes, run.device_count, run.seed)
    training = ServiceTraining(
        run.job,
        apply_overrides(run.job.load_settings(), overrides),
        [[note.text for note in notes] for notes in devices],
        round_step_count=run.round_step_count,
        seed=run.seed,
        has_random_signs=run.arm is Arm.RANDOM_SIGN,
        thread_count=thread_count,
    )
    with closing(training):
        curve = _record_curve(run, training, scorer)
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
    )


def _record_curve(run: Run, training: FullTraining | ServiceTraining, scorer: NoteScorer) -> list[CurvePoint]:
    """Train to the end of the budget; unless tuning, score at evenly spaced token counts."""
    note_indexes = range(0, len(run.scored_notes), max(1, len(run.scored_notes) // _CURVE_NOTE_COUNT))
    curve = []
    for point_index in range(_CURVE_POINT_COUNT):
        token_count = run.token_budget * point_index // (_CURVE_POINT_COUNT - 1)
        training.train_until(token_count)
        if not run.is_tuning:
            totals = scorer.compute_totals(training.weights, note_indexes)
            curve.append(CurvePoint(token_count, Score.from_totals(totals)))
    return curve
