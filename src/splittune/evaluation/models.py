"""Scores models that are stored on disk."""

import tempfile
from collections.abc import Sequence
from pathlib import Path

from splittune.common.machine import count_usable_cores
from splittune.device.passes.packer import NoteTokenizer
from splittune.job.bundle import TOKENIZER_FILE_NAME
from splittune.job.settings import JobDirectory
from splittune.model.families import read_architecture
from splittune.model.job_weights import load_base_weights
from splittune.model.preparation import source_model
from splittune.model.scoring import NoteScorer, NoteTotals


def score_base_model(job: JobDirectory, texts: Sequence[str]) -> NoteTotals:
    """Score the job's model before training."""
    return NoteScorer.from_job(job, texts, count_usable_cores()).compute_totals(load_base_weights(job))


def score_exported_model(model: str, texts: Sequence[str]) -> NoteTotals:
    """Score model, a Hugging Face name or a directory, with its own tokenizer."""
    architecture = read_architecture(source_model.load_config(model))
    source = source_model.load_tokenizer(model, vocabulary_size=None, texts=())
    with tempfile.TemporaryDirectory() as directory:
        tokenizer_path = Path(directory) / TOKENIZER_FILE_NAME
        source.tokenizer.save(str(tokenizer_path))
        tokenizer = NoteTokenizer(tokenizer_path, source.get_delimiters())
    weights = source_model.load_weights(model, original_ids=None)
    return NoteScorer(architecture, tokenizer, texts, count_usable_cores()).compute_totals(weights)
