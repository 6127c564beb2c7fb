"""The background process's half of `heldout`. It is separate so that the process imports no engine."""

import time
from collections.abc import Callable

from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer, Score
from splittune.model.weight_arrays import WeightSource, load_front_arrays


def load_timed_scorer(job: JobDirectory, back: WeightSource) -> Callable[[NoteScorer], tuple[Score, float]]:
    """Return the function from a scorer to its score and the CPU seconds of the whole process."""
    weights = {**load_front_arrays(job), **back}
    return lambda scorer: (scorer.compute_score(weights), time.process_time())
