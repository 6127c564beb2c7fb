"""The background process's half of `heldout`. It is separate so that the process imports no engine."""

import time
from collections.abc import Callable
from pathlib import Path

from splittune.model.checkpoint_files import map_checkpoint
from splittune.model.scoring import NoteScorer, Score
from splittune.model.weight_arrays import FrontLoader, WeightSource
from splittune.protocol.messages import WeightKind


def load_timed_scorer(
    front: FrontLoader, checkpoint_path: Path, _: WeightSource
) -> Callable[[NoteScorer], tuple[Score, float]]:
    """Return the function from a scorer to its score and the CPU seconds of the whole process."""
    if frozen_matrices := front.map_frozen_matrices():
        front.verify_files()
    back = map_checkpoint(checkpoint_path).get_weights(WeightKind.AVERAGE)
    weights = {**front.load_arrays(), **frozen_matrices, **back}
    return lambda scorer: (scorer.compute_score(weights), time.process_time())
