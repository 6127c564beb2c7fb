"""Compare the service's accuracy with ordinary full training and two controls, on your own notes."""

import argparse
import tempfile
from pathlib import Path

import msgspec

from splittune.cli._model_choice import add_model_arguments, get_model_choice
from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.cli._values import parse_count, parse_positive_number
from splittune.common.machine import count_usable_cores
from splittune.evaluation.corpus import read_corpus, split_validation_notes
from splittune.evaluation.options import Arm, ComparisonOptions, FullTrainingSettings
from splittune.job.checksums import verify_job_files
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import MatrixOptimizer


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add, defaults = parser.add_argument, ComparisonOptions()
    add("--train", type=Path, required=True, metavar="FILE", help="notes, with optional device_id and site")
    add(
        "--heldout",
        type=Path,
        metavar="FILE",
        help="notes to evaluate on (default: 15%% of --train, at most 1,500)",
    )
    add("--seeds", type=parse_count, default=defaults.seed_count, help="runs per arm")
    add("--arms", nargs="+", choices=list(map(str, Arm)), help="arms to train (default: all)")
    add("--token-budget", type=parse_count, help="tokens per run (default: 3 passes, at most 500,000)")
    add(
        "--devices",
        type=parse_count,
        help="merge the notes into this many devices, and with --site-turns at least one for each site "
        "(default: by device_id, or 32)",
    )
    add("--round-steps", type=parse_count, help="steps per round, one per device (default: --devices, or 32)")
    add(
        "--site-turns",
        type=parse_count,
        help="the service trains one site at a time, in the file's order, this often each (default: mixed)",
    )
    add(
        "--full-settings",
        type=parse_full_settings,
        nargs="+",
        metavar="OPTIMIZER:RATE:BATCH_TOKENS",
        help="candidates for full training, such as muon:1e-3:2048; a single one skips tuning (default: 8)",
    )
    add_model_arguments(parser)
    add("--job-directory", type=Path, help="use this job's model and settings instead of --model")
    add("--cores", type=parse_count, default=count_usable_cores(), help="CPU cores to use")
    add(
        "--output-directory",
        type=Path,
        default=Path("splittune-comparison"),
        help="receives comparison.json, comparison.txt and learning-curves.svg",
    )
    add("--json", action="store_true", help="print one JSON object instead of the table")
    add_notes_arguments(parser, uses_devices=True, uses_sites=True)


def run_command(arguments: argparse.Namespace) -> int:
    notes_format = get_notes_format(arguments)
    train_notes = read_corpus(arguments.train, notes_format)
    if arguments.heldout:
        heldout_notes = read_corpus(arguments.heldout, notes_format)
    else:
        train_notes, heldout_notes = split_validation_notes(train_notes)
    options = ComparisonOptions(
        arms=tuple(map(Arm, arguments.arms or Arm)),
        seed_count=arguments.seeds,
        token_budget=arguments.token_budget,
        device_count=arguments.devices,
        round_step_count=arguments.round_steps or arguments.devices or ComparisonOptions.round_step_count,
        site_turn_count=arguments.site_turns or 0,
        full_candidates=tuple(arguments.full_settings or ()),
        core_count=arguments.cores,
    )
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    from splittune.evaluation.chart import draw_learning_curves
    from splittune.evaluation.comparison import compare_arms
    from splittune.evaluation.report import format_report

    with tempfile.TemporaryDirectory(prefix=".job-", dir=arguments.output_directory) as directory:
        if arguments.job_directory is None:
            job = get_model_choice(arguments).prepare_job(
                [note.text for note in train_notes], Path(directory)
            )
        else:
            job = JobDirectory(arguments.job_directory)
            verify_job_files(job)
        report = compare_arms(job, train_notes, heldout_notes, options)
    contents = {
        "comparison.json": msgspec.json.encode(report).decode() + "\n",
        "comparison.txt": format_report(report) + "\n",
        "learning-curves.svg": draw_learning_curves(report),
    }
    print(contents["comparison.json" if arguments.json else "comparison.txt"], end="")
    for name, content in contents.items():
        (arguments.output_directory / name).write_text(content, encoding="utf-8")
    return 0


def parse_full_settings(text: str) -> FullTrainingSettings:
    """Parse OPTIMIZER:RATE:BATCH_TOKENS."""
    try:
        optimizer, learning_rate, batch_tokens = text.split(":")
        return FullTrainingSettings(
            MatrixOptimizer(optimizer), parse_positive_number(learning_rate), parse_count(batch_tokens)
        )
    except ValueError as error:
        raise argparse.ArgumentTypeError(
            f"{text!r} must be muon:RATE:BATCH_TOKENS or adamw:RATE:BATCH_TOKENS"
        ) from error
