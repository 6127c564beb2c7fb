"""Run the production training code with changed job settings, and score the validation split.

Usage: service_variants.py CORPUS_DIRECTORY arm=service|frozen|random_sign [NAME=VALUE ...]
CORPUS_DIRECTORY holds train.jsonl and a prepared job in job/. NAME is a key of OPTIONS, or a setting
such as device.step_ratio; other settings have their defaults, but base_interval replaces
base_front_fraction. Prints loss and accuracy with own fronts and with the base front, accuracy with the mean
of all fronts and with a front after 100 random steps, and seconds.
"""

import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import torch

from splittune.device.replay.front import replay_front
from splittune.evaluation import runs
from splittune.evaluation.corpus import read_corpus, split_validation_notes
from splittune.evaluation.options import Arm
from splittune.evaluation.runs import Run, execute_run
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory, JobSettings, read_toml
from splittune.model.preparation.settings_files import write_settings
from splittune.model.scoring import NoteScorer

OPTIONS = {"arm": "service", "seed": 0, "threads": 1, "budget": 280_000, "devices": 32, "steps": 32}
OPTIONS |= {"base_interval": 10**9, "base_applied": 1}


class VariantTraining(ServiceTraining):
    """Runs one step in base_interval on the base front, and scores two more fronts at the end."""

    def _train_round(self, steps):
        base_indexes = {
            index for index in steps if self._derive_next_seed(index) % OPTIONS["base_interval"] == 0
        }
        get_front = super()._get_front
        self._get_front = lambda index: self._base_front if index in base_indexes else get_front(index)
        super()._train_round(steps)
        del self._get_front
        for index in () if OPTIONS["base_applied"] else base_indexes:
            self.acked_steps[index][-1] = (self.acked_steps[index][-1][0], 0.0)

    def close(self):
        scorer = NoteScorer.from_job(job, [note.text for note in validation_notes])
        merged, drifted = (replay_front(job.bundle_directory) for _ in range(2))
        merged.flat_weights[:] = sum(
            self._get_front(index).flat_weights for index in range(len(self.acked_steps))
        )
        merged.flat_weights[:] /= len(self.acked_steps)
        drifted.apply_steps([(seed, 1.0) for seed in range(100)])
        for front in (merged, drifted):
            weights = self.weights | {name: torch.from_numpy(array) for name, array in front.weights.items()}
            extra_accuracies.append(round(scorer.compute_score(weights).accuracy, 2))
        super().close()


extra_accuracies = []
runs.ServiceTraining = VariantTraining

start_time, directory = time.monotonic(), Path(sys.argv[1])
table = read_toml(directory / "job" / "job.toml") | {
    "training": {},
    "device": {"base_front_fraction": 0},
    "pool": {},
}
for name, value in (argument.split("=") for argument in sys.argv[2:]):
    if "." in name:
        table[name.split(".")[0]][name.split(".")[1]] = value
    else:
        OPTIONS[name] = type(OPTIONS[name])(value)
train_notes, validation_notes = split_validation_notes(read_corpus(directory / "train.jsonl"))
with tempfile.TemporaryDirectory() as job_path:
    job = JobDirectory(Path(shutil.copytree(directory / "job", job_path, dirs_exist_ok=True)))
    write_settings(job, msgspec.convert(table, JobSettings, strict=False))
    run = Run(
        job=job, arm=Arm(OPTIONS["arm"]), seed=OPTIONS["seed"], train_notes=train_notes,
        scored_notes=validation_notes, token_budget=OPTIONS["budget"], device_count=OPTIONS["devices"],
        round_step_count=OPTIONS["steps"], is_tuning=True,
    )  # fmt: skip
    result = execute_run(run, OPTIONS["threads"])
own, base = result.own_front.overall, result.base_front.overall
figures = [round(value, 3) for value in (own.loss, own.accuracy, base.loss, base.accuracy)]
print(
    directory.name,
    *sys.argv[2:],
    json.dumps([*figures, *extra_accuracies, round(time.monotonic() - start_time)]),
)
