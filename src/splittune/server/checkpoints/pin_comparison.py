"""Scores the pinned checkpoint and a candidate on the same notes, which the pinned one generates.

The pool keeps no notes of devices, and held-out text is optional (journal/0570).
"""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from splittune.common.linux import maximize_oom_score
from splittune.engine.background_process import BackgroundProcess
from splittune.job.settings import JobDirectory
from splittune.model.checkpoint_files import map_checkpoint
from splittune.model.generation import score_sampled_notes
from splittune.model.numpy_operations import limit_blas_threads
from splittune.model.scoring import Score
from splittune.model.weight_arrays import FrontLoader, WeightSource
from splittune.protocol.messages import WeightKind


class PinComparison:
    def __init__(self, job: JobDirectory) -> None:
        self._front = FrontLoader(job)

    async def compute_scores(self, pinned_path: Path, candidate_path: Path) -> list[Score]:
        """Return the two files' scores. Raises `background_process.PROCESS_ERRORS`."""
        # At the lowest priority, a large model would not finish within an interval on a saturated server.
        process = BackgroundProcess(partial(_load_scorer, self._front), {}, has_compute_priority=True)
        with contextlib.closing(process):
            await asyncio.to_thread(process.send_request, [pinned_path, candidate_path])
            return await asyncio.to_thread(process.receive_result)


def _load_scorer(front: FrontLoader, _: WeightSource) -> Callable[[Sequence[Path]], list[Score]]:
    maximize_oom_score()
    limit_blas_threads(1)

    def score_files(paths: Sequence[Path]) -> list[Score]:
        models = (
            {**front.map_arrays(), **map_checkpoint(path).get_weights(WeightKind.AVERAGE)} for path in paths
        )
        scores = score_sampled_notes(front.settings, *models)
        front.verify_files()
        return scores

    return score_files
