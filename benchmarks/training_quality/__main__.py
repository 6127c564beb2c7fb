"""Measure the table of docs/training-quality.md: the service's accuracy beside that of full training.

    python -m benchmarks.training_quality --data-directory DATA --output-directory OUTPUT

DATA holds the directories maintnorm, banking77, gcide and generated, each with train.jsonl and heldout.jsonl.
OUTPUT receives the jobs and each case's result, and a repeated command skips the cases that have one.
The exit code is 1 if a gap exceeds its limit.

With --full-settings, the command trains the cases' references instead, and adds them to references.json.
"""

import argparse
import math
import multiprocessing
import os
import sys
import tomllib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import torch

from benchmarks.training_quality.cases import CASES
from benchmarks.training_quality.corpora import SiteCorpus, read_sites
from benchmarks.training_quality.references import (
    build_reference_key,
    load_references,
    save_reference,
    select_best_scores,
)
from benchmarks.training_quality.runs import CaseRunner, Reading
from splittune.cli.compare import parse_full_settings
from splittune.common.machine import count_usable_cores
from splittune.job.settings import JobDirectory
from splittune.model.preparation.prepare import PrepareOptions, prepare_job

_VOCABULARY_SIZE = 4096
_MAX_VOCABULARY_NOTE_COUNT = 450_000  # A larger corpus is sampled at equal intervals.
# A server of one or two threads then has spare capacity.
_POOL_SETTINGS = {"target_round_seconds": 4, "min_round_seconds": 0.1}
_CONTROL_SUFFIX = "-control"  # Of the run without the faulty device.


class Task(NamedTuple):
    key: Any
    function: Callable[[], Any]
    core_count: int


def run_tasks(tasks: Sequence[Task], core_count: int) -> Iterator[tuple[Any, Any]]:
    """Yield each task's key and result as it ends. A task starts as soon as its cores are free."""
    waiting, running, context = list(tasks), {}, multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(core_count, context, max_tasks_per_child=1) as executor:
        while waiting or running:
            for task in list(waiting):
                if not running or task.core_count + sum(t.core_count for t in running.values()) <= core_count:
                    running[executor.submit(task.function)] = task
                    waiting.remove(task)
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                key = running.pop(future).key
                if error := future.exception():
                    print(f"{key} failed: {error!r}\n{error.__cause__}", file=sys.stderr, flush=True)
                else:
                    yield key, future.result()


def prepare_runner(name: str, arguments: argparse.Namespace) -> CaseRunner:
    """Cases with the same model and corpora share a job, whose vocabulary is trimmed on those corpora."""
    case = CASES[name]
    site_names = sorted(site.name for site in case.sites)
    job_name = name if case.overrides else "-".join([Path(case.model).name, *site_names])
    job = JobDirectory(arguments.output_directory / "jobs" / job_name)
    if not job.settings_path.exists():
        notes = read_sites(arguments.data_directory, list(map(SiteCorpus, site_names)), "train")
        options = PrepareOptions(
            model=case.model,
            vocabulary_size=_VOCABULARY_SIZE,
            texts=[note.text for note in notes[:: math.ceil(len(notes) / _MAX_VOCABULARY_NOTE_COUNT)]],
            overrides={"pool": _POOL_SETTINGS} | case.overrides | arguments.settings,
        )
        prepare_job(options, job.path)
    return CaseRunner(name, case, job, arguments.data_directory, arguments.seed)


def train_references(runners: dict[str, CaseRunner], arguments: argparse.Namespace) -> None:
    tasks = {
        key: Task(key, partial(runner.train_full, token_count, settings), 1)
        for runner in runners.values()
        for token_count in runner.case.read_token_counts
        for settings in arguments.full_settings
        if not runner.case.has_faulty_device and arguments.full_tokens in (None, token_count)
        for key in [(build_reference_key(runner.case, token_count), str(settings))]
    }
    for key, scores in run_tasks(list(tasks.values()), arguments.cores):
        values = {site: (round(score.accuracy, 2), round(score.loss, 3)) for site, score in scores.items()}
        save_reference(*key, values)
        print(*key, values, flush=True)


def format_rows(runner: CaseRunner, results: dict[str, list[Reading]]) -> list[tuple[str, bool]]:
    """Return the case's rows of the table, each with whether it is within its limit."""
    name, case, rows = runner.name, runner.case, []
    if name not in results or (case.has_faulty_device and name + _CONTROL_SUFFIX not in results):
        return [(f"| {name} | failed |", False)]
    for token_count, reading in zip(case.read_token_counts, results[name], strict=True):
        if case.has_faulty_device:
            control_scores = results[name + _CONTROL_SUFFIX][-1].site_scores
            references = {site: (score.accuracy, score.loss) for site, score in control_scores.items()}
        elif runs := load_references().get(build_reference_key(case, token_count)):
            references = select_best_scores(runs)
        else:
            return [(f"| {name} | has no reference at {token_count} tokens; use --full-settings |", False)]
        is_named = reading.named_device_ids == ([runner.faulty_device_id] if case.has_faulty_device else [])
        for site, max_gap in zip(case.sites, case.max_gaps, strict=True):
            score, (accuracy, loss) = reading.site_scores[site.name], references[site.name]
            is_met = accuracy - score.accuracy <= max_gap and is_named
            cells = (
                name,
                site.name,
                f"{reading.token_count:,}",
                f"{score.accuracy:.2f} ({score.loss:.3f})",
                f"{accuracy:.2f} ({loss:.3f})",
                f"{accuracy - score.accuracy:.2f}",
                f"{max_gap:g}" + ("" if is_met else ", exceeded"),
                f"{reading.round_count:,}",
                f"{reading.generated_token_count:,}",
                ", ".join([*reading.warning_kinds, *reading.named_device_ids]),
            )
            rows.append((f"| {' | '.join(cells)} |", is_met))
    return rows


def measure_table(runners: dict[str, CaseRunner], arguments: argparse.Namespace) -> bool:
    controls = {
        control_name: replace(runner, name=control_name, case=replace(runner.case, has_faulty_device=False))
        for name, runner in runners.items()
        if runner.case.has_faulty_device and (control_name := name + _CONTROL_SUFFIX)
    }
    paths = {
        name: arguments.output_directory / f"{name}-seed{arguments.seed}.json" for name in runners | controls
    }
    tasks = [
        Task(name, runner.train_service, runner.case.core_count)
        for name, runner in (runners | controls).items()
        if not paths[name].exists()
    ]
    for name, readings in run_tasks(tasks, arguments.cores):
        paths[name].write_bytes(msgspec.json.encode(readings))
    results = {
        name: msgspec.json.decode(path.read_bytes(), type=list[Reading])
        for name, path in paths.items()
        if path.exists()
    }
    rows = [row for runner in runners.values() for row in format_rows(runner, results)]
    print("| Case | Notes | Tokens | Service | Reference | Gap | Limit | Rounds | Generated | Warnings |")
    print("|---" * 10 + "|", *(text for text, _ in rows), sep="\n")
    return all(is_met for _, is_met in rows)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--cores", type=int, default=count_usable_cores())
    parser.add_argument("--seed", type=int, default=0, help="of the notes' division among the devices")
    parser.add_argument(
        "--settings",
        type=tomllib.loads,
        default={},
        help="TOML for new jobs, such as training.average_power=8",
    )
    parser.add_argument(
        "--full-settings", type=parse_full_settings, nargs="+", metavar="muon:RATE:BATCH_TOKENS"
    )
    parser.add_argument("--full-tokens", type=int, help="train only the references of this many tokens")
    arguments = parser.parse_args()

    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # For the child processes.
    torch.set_num_threads(1)  # On a busy machine, more threads make `prepare_job` several times slower.
    runners = {name: prepare_runner(name, arguments) for name in arguments.cases}
    if arguments.full_settings:
        train_references(runners, arguments)
        return 0
    return 0 if measure_table(runners, arguments) else 1


if __name__ == "__main__":
    sys.exit(main())
