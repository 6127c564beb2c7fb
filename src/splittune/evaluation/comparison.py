"""Plans a comparison: the token budget, the tuning of full training, and one run per arm and seed."""

import logging
import math
from collections.abc import Sequence
from dataclasses import replace

from splittune.common.errors import InvalidInputError
from splittune.evaluation.corpus import split_validation_notes
from splittune.evaluation.options import Arm, ComparisonOptions, FullTrainingSettings
from splittune.evaluation.report import ComparisonReport, TuningResult, build_report
from splittune.evaluation.runs import Run
from splittune.evaluation.workers import execute_runs
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import MatrixOptimizer
from splittune.model.scoring import load_tokenizer
from splittune.notes.reader import Note

_DEFAULT_PASS_COUNT = 3
_MAX_DEFAULT_TOKEN_BUDGET = 500_000

_logger = logging.getLogger(__name__)


def compare_arms(
    job: JobDirectory, train_notes: Sequence[Note], heldout_notes: Sequence[Note], options: ComparisonOptions
) -> ComparisonReport:
    """Train every arm on train_notes. Only the final scores and the curves depend on heldout_notes."""
    if options.site_turn_count and len({note.site for note in train_notes}) < 2:
        raise InvalidInputError(
            f"site_turn_count={options.site_turn_count} requires notes of at least 2 sites"
        )
    base_run = Run(
        job=job,
        arm=Arm.BASE,
        seed=0,
        train_notes=train_notes,
        scored_notes=heldout_notes,
        token_budget=_resolve_token_budget(job, train_notes, options),
        device_count=options.device_count,
        round_step_count=options.round_step_count,
        site_turn_count=options.site_turn_count,
    )
    candidates = options.full_candidates or list_full_candidates(base_run.token_budget)
    tuning_runs = _plan_tuning_runs(base_run, candidates) if Arm.FULL in options.arms else []
    runs = [
        replace(base_run, arm=arm, seed=seed, full_settings=candidates[0])
        for arm in reversed(Arm)
        if arm in options.arms
        for seed in range(1 if arm is Arm.BASE else options.seed_count)
    ]
    _logger.info(
        "Starting %d tuning runs and %d final runs of %d tokens on %d cores",
        len(tuning_runs), len(runs), base_run.token_budget, options.core_count,
    )  # fmt: skip

    tuning = [
        TuningResult(candidates[index], result.base_front.overall)
        for index, result in enumerate(execute_runs(tuning_runs, options.core_count))
    ]
    if tuning:
        best = max(tuning, key=lambda result: result.validation_score.accuracy)
        runs = [replace(run, full_settings=best.settings) for run in runs]
    return build_report(runs, execute_runs(runs, options.core_count), tuning)


def list_full_candidates(token_budget: int) -> tuple[FullTrainingSettings, ...]:
    """Return the grid on which full training is tuned."""
    scale = math.sqrt(token_budget / 300_000)
    return tuple(
        FullTrainingSettings(optimizer, learning_rate, max(32, round(batch_tokens * scale)))
        for optimizer, batch_tokens, learning_rates in (
            (MatrixOptimizer.MUON, 1024, (3.5e-4, 7e-4, 1.4e-3)),
            (MatrixOptimizer.MUON, 2048, (5e-4, 1e-3, 2e-3)),
            (MatrixOptimizer.ADAMW, 512, (1.5e-4, 3e-4)),
        )
        for learning_rate in learning_rates
    )


def _plan_tuning_runs(base_run: Run, candidates: Sequence[FullTrainingSettings]) -> list[Run]:
    if len(candidates) == 1:
        return []
    train_notes, validation_notes = split_validation_notes(base_run.train_notes)
    return [
        replace(
            base_run,
            arm=Arm.FULL,
            train_notes=train_notes,
            scored_notes=validation_notes,
            # The same number of passes over each note as in the final runs.
            token_budget=math.ceil(base_run.token_budget * len(train_notes) / len(base_run.train_notes)),
            full_settings=settings,
            is_tuning=True,
        )
        for settings in candidates
    ]


def _resolve_token_budget(job: JobDirectory, train_notes: Sequence[Note], options: ComparisonOptions) -> int:
    tokenizer, max_pass_count = load_tokenizer(job), job.load_settings().device.max_passes_per_note
    corpus_token_count = sum(len(tokenizer.encode_text(note.text)) + 1 for note in train_notes)
    if options.token_budget is None:
        return min(corpus_token_count * min(_DEFAULT_PASS_COUNT, max_pass_count), _MAX_DEFAULT_TOKEN_BUDGET)
    has_devices = not set(options.arms) <= {Arm.BASE, Arm.FULL}
    if has_devices and options.token_budget > corpus_token_count * max_pass_count:
        raise InvalidInputError(
            f"token_budget={options.token_budget} exceeds device.max_passes_per_note={max_pass_count} "
            f"passes over the {corpus_token_count} tokens of the training notes"
        )
    return options.token_budget
