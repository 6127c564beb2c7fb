"""Train both halves together. Some devices leave halfway, and are scored then and at the end of the job.

Usage: joint_absence.py JOB_DIRECTORY TOKEN_BUDGET
"""

import json
import sys
from contextlib import closing
from pathlib import Path

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.scoring import NoteScorer

DEVICE_COUNT, ABSENT_INDEXES = 32, range(3, 11)

job, token_budget, generator = JobDirectory(Path(sys.argv[1])), int(sys.argv[2]), PickNoteGenerator()
settings = apply_overrides(job.load_settings(), {"training": {"token_budget": token_budget}})
texts = [generator.generate_notes(index, token_budget // 300) for index in range(DEVICE_COUNT)]
training = ServiceTraining(job, settings, texts, round_step_count=DEVICE_COUNT, seed=0, thread_count=8)
with closing(training):
    for fraction in (0.5, 0.75, 1):
        training.train_until(int(fraction * token_budget))
        for index in ABSENT_INDEXES:
            training._packers[index].set_notes([])
            scorer = NoteScorer.from_job(job, generator.generate_notes(index, 200, "heldout"))
            row = {
                "budget_fraction": fraction,
                "device": index,
                "step_count": len(training.acked_steps[index]),
            }
            for name, weights in (("own", training.get_device_weights(index)), ("base", training.weights)):
                row[name] = round(scorer.compute_score(weights).accuracy, 2)
            print(json.dumps(row), flush=True)
