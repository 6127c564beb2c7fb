"""Loads the models that are stored on disk, for scoring."""

import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from splittune.common.machine import count_usable_cores
from splittune.device.passes.packer import NoteTokenizer
from splittune.job.architecture import Architecture
from splittune.job.bundle import TOKENIZER_FILE_NAME
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer, NoteTotals, load_tokenizer
from splittune.model.weight_arrays import WeightSource, load_base_arrays


class UnsplitModel(NamedTuple):
    architecture: Architecture
    tokenizer: NoteTokenizer
    weights: WeightSource

    def score_texts(self, texts: Sequence[str]) -> NoteTotals:
        scorer = NoteScorer(self.architecture, self.tokenizer, texts, count_usable_cores())
        return scorer.compute_totals(self.weights)


def load_base_model(job: JobDirectory) -> UnsplitModel:
    """Return the job's model before training."""
    return UnsplitModel(job.load_settings().architecture, load_tokenizer(job), load_base_arrays(job))


def load_exported_model(model: str) -> UnsplitModel:
    """Return model, a Hugging Face name or a directory, with its own tokenizer."""
    # These import PyTorch and Transformers, which takes seconds.
    from splittune.model.families import read_architecture
    from splittune.model.preparation import source_model

    architecture = read_architecture(source_model.load_config(model))
    source = source_model.load_tokenizer(model, vocabulary_size=None, texts=())
    with tempfile.TemporaryDirectory() as directory:
        tokenizer_path = Path(directory) / TOKENIZER_FILE_NAME
        source.tokenizer.save(str(tokenizer_path))
        tokenizer = NoteTokenizer(tokenizer_path, source.get_delimiters())
    return UnsplitModel(architecture, tokenizer, source_model.load_weights(model, original_ids=None))
