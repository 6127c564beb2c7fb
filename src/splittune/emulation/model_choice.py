"""The model that the demo and the benchmark prepare. The defaults are the reference model."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from splittune.job.settings import JobDirectory


@dataclass(frozen=True)
class ModelChoice:
    name: str = "EleutherAI/pythia-70m"
    vocabulary_size: int = 4096

    def prepare_job(
        self, texts: Sequence[str], job_directory: Path, overrides: Mapping[str, Any] | None = None
    ) -> JobDirectory:
        """Create a job whose vocabulary is chosen from texts."""
        from splittune.model.preparation.prepare import PrepareOptions, prepare_job  # Imports Transformers.

        options = PrepareOptions(
            model=self.name, vocabulary_size=self.vocabulary_size, texts=texts, overrides=overrides or {}
        )
        return prepare_job(options, job_directory)
