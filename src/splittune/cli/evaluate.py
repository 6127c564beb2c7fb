"""Report a model's loss and next-token accuracy on held-out notes."""

import argparse
from pathlib import Path

import msgspec

from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format


def add_arguments(parser: argparse.ArgumentParser) -> None:
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--model", help="directory written by `splittune export`, or a Hugging Face name")
    source.add_argument("--job-directory", type=Path, help="evaluate this job's base model")
    parser.add_argument("--heldout", type=Path, required=True, metavar="FILE", help="notes to evaluate on")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    add_notes_arguments(parser, uses_sites=True)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.evaluation.corpus import read_corpus

    notes = read_corpus(arguments.heldout, get_notes_format(arguments))

    from splittune.evaluation.models import score_base_model, score_exported_model
    from splittune.evaluation.scores import compute_site_scores
    from splittune.job.settings import JobDirectory
    from splittune.model.scoring import Score

    texts = [note.text for note in notes]
    if arguments.model is None:
        totals = score_base_model(JobDirectory(arguments.job_directory), texts)
    else:
        totals = score_exported_model(arguments.model, texts)
    overall, sites = Score.from_totals(totals), compute_site_scores(notes, totals)
    if arguments.json:
        print(msgspec.json.encode(msgspec.structs.asdict(overall) | {"sites": sites}).decode())
        return 0
    for label, score in [("all notes", overall), *((f"site {site!r}", sites[site]) for site in sites)]:
        print(f"{label}: loss {score.loss:.4f}, accuracy {score.accuracy:.2f}%, {score.token_count:,} tokens")
    return 0
