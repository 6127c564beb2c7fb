"""Run the production training code with changed job settings, and score the validation split.

Usage: service_variants.py CORPUS_DIRECTORY arm=service|frozen|random_sign [NAME=VALUE ...]
CORPUS_DIRECTORY holds train.jsonl and a prepared job in job/. NAME is a key of OPTIONS, or a setting
such as device.step_ratio; other settings have their defaults.
"""

import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from splittune.evaluation.corpus import read_corpus, split_validation_notes
from splittune.evaluation.options import Arm
from splittune.evaluation.runs import Run, execute_run
from splittune.preparation.settings_files import write_settings
from splittune.protocol.job import JobDirectory, JobSettings, read_toml

OPTIONS = {"arm": "service", "seed": 0, "threads": 1, "budget": 280_000, "devices": 32, "steps": 32}

start_time, directory = time.monotonic(), Path(sys.argv[1])
table = read_toml(directory / "job" / "job.toml") | {"training": {}, "device": {}, "pool": {}}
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
print(directory.name, *sys.argv[2:], json.dumps([*figures, round(time.monotonic() - start_time)]))
