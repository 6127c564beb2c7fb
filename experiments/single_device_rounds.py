"""Train 32 devices for a third of a job, then one device alone, and score the base front on held-out notes.

Usage: single_device_rounds.py JOB_DIRECTORY LINEAR_ROUND_TOKENS ...
"""

import sys
from pathlib import Path

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.scoring import NoteScorer

job, generator = JobDirectory(Path(sys.argv[1])), PickNoteGenerator()
settings = apply_overrides(job.load_settings(), {"training": {"token_budget": 300_000}})
texts = [generator.generate_notes(index, 500) for index in range(32)]
scorer = NoteScorer.from_job(
    job, [text for index in range(32) for text in generator.generate_notes(index, 10, "heldout")]
)
fleet = ServiceTraining(job, settings, texts, round_step_count=32, seed=0, thread_count=8)
fleet.train_until(100_000)
print("before", scorer.compute_score(fleet.weights), flush=True)
for linear_round_tokens in map(int, sys.argv[2:]):
    variant = apply_overrides(settings, {"training": {"linear_round_tokens": linear_round_tokens}})
    single = ServiceTraining(job, variant, texts[:1], round_step_count=1, seed=0, thread_count=8)
    for index in range(len(fleet._engine.tiles)):
        single._engine.import_tile(index, fleet._engine.export_tile(index))
    single._optimizer_states = dict(fleet._optimizer_states)
    single._last_step_numbers, single._step_count = dict(fleet._last_step_numbers), fleet._step_count
    single.token_count, single.round_count = fleet.token_count, fleet.round_count
    for token_count in (640, 3200, 16000):
        single.train_until(fleet.token_count + token_count)
        print(linear_round_tokens, token_count, scorer.compute_score(single.weights), flush=True)
    single.close()
