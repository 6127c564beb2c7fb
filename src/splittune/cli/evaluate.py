"""Report a model's loss, next-token accuracy and word suggestions on held-out notes."""

import argparse
import logging
from pathlib import Path

import msgspec

from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format

_logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--model", help="directory written by `splittune export`, or a Hugging Face name")
    source.add_argument("--job-directory", type=Path, help="evaluate this job's base model")
    parser.add_argument("--heldout", type=Path, required=True, metavar="FILE", help="notes to evaluate on")
    parser.add_argument(
        "--suggestions",
        action="store_true",
        help="also type the notes, and score three suggested words (slow)",
    )
    parser.add_argument(
        "--train",
        type=Path,
        metavar="FILE",
        help="compare the suggestions with a frequency list of these notes",
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    add_notes_arguments(parser, uses_sites=True)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.evaluation.corpus import read_corpus

    notes = read_corpus(arguments.heldout, get_notes_format(arguments))
    train_notes = read_corpus(arguments.train, get_notes_format(arguments)) if arguments.train else []

    from splittune.evaluation.models import load_base_model, load_exported_model
    from splittune.evaluation.scores import compute_site_scores
    from splittune.job.checksums import verify_job_files
    from splittune.job.settings import JobDirectory
    from splittune.model.preparation.export_source import read_export_source
    from splittune.model.scoring import Score

    texts = [note.text for note in notes]
    if arguments.model is None:
        job = JobDirectory(arguments.job_directory)
        verify_job_files(job)
        model = load_base_model(job)
    else:
        model = load_exported_model(arguments.model)
    totals, suggestions = model.score_texts(texts), {}
    if arguments.suggestions or train_notes:
        from splittune.evaluation.suggestions import score_suggestions

        suggestions = score_suggestions(model, texts, [note.text for note in train_notes])
    overall, sites = Score.from_totals(totals), compute_site_scores(notes, totals)
    source = arguments.model and read_export_source(Path(arguments.model))
    if arguments.json:
        origin = {"version": source.version, "weights": source.weights} if source else {}
        details = {"sites": sites} | origin | ({"suggestions": suggestions} if suggestions else {})
        print(msgspec.json.encode(msgspec.structs.asdict(overall) | details).decode())
        return 0
    if source:
        _logger.info("Evaluated %s", source.describe())
    for label, score in [("all notes", overall), *((f"site {site!r}", sites[site]) for site in sites)]:
        print(f"{label}: loss {score.loss:.4f}, accuracy {score.accuracy:.2f}%, {score.token_count:,} tokens")
    for name, figures in suggestions.items():
        accuracy = "none" if figures.accuracy is None else f"{figures.accuracy:.2f}%"
        print(
            f"{name.replace('_', ' ')}: right word among three after three letters {accuracy} "
            f"of {figures.word_count:,} words, keystrokes saved {figures.keystrokes_saved:.2f}%"
        )
    return 0
