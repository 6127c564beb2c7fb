"""Scores the base front and the latest back on a fixed sample of the operator's text."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Sequence
from functools import partial

from splittune.engine.background_process import PROCESS_ERRORS, BackgroundProcess
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer
from splittune.model.weight_arrays import FrontLoader
from splittune.protocol.messages import WeightKind
from splittune.protocol.status import HeldoutPoint
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.member import Member
from splittune.replication.ports import MetadataUnavailableError
from splittune.server.checkpoints.store import CheckpointStore
from splittune.server.monitoring.curves import HeldoutCurve
from splittune.server.monitoring.timed_scoring import load_timed_scorer

_logger = logging.getLogger(__name__)
_MAX_NOTE_COUNT = 256
_MIN_INTERVAL_SECONDS = 10.0
_CORE_FRACTION = 0.1  # Of one core in the whole pool.


class HeldoutEvaluator:
    def __init__(self, job: JobDirectory, texts: Sequence[str]) -> None:
        self._front = FrontLoader(job)
        self._scorer = NoteScorer.from_job(
            job, random.Random(0).sample(texts, min(len(texts), _MAX_NOTE_COUNT))
        )

    async def extend_curve(self, curve: HeldoutCurve, member: Member, checkpoints: CheckpointStore) -> None:
        """Forever: add a point whenever one is due."""
        while True:
            while not member.is_serving:
                await asyncio.sleep(0.1)
            try:
                if await curve.claim_evaluation(member.ledger.step_count):
                    await curve.append_point(*await self._evaluate_latest(checkpoints))
            except (PoolUnavailableError, MetadataUnavailableError) as error:
                _logger.info("skipped a held-out evaluation: %s", error)
            except PROCESS_ERRORS as error:
                _logger.warning("a held-out evaluation failed: %r", error)
            await asyncio.sleep(random.uniform(1, 3))

    async def _evaluate_latest(self, checkpoints: CheckpointStore) -> tuple[HeldoutPoint, float]:
        """Return the point, and the interval in seconds that keeps evaluations within _CORE_FRACTION."""
        unix_time, start_time = time.time(), time.monotonic()
        # The process maps the file, so that a large model needs no further copy in memory.
        async with checkpoints.export_latest([WeightKind.AVERAGE]) as (path, pool_version):
            load_scorer = partial(load_timed_scorer, self._front, path)
            with contextlib.closing(BackgroundProcess(load_scorer, {})) as process:
                await asyncio.to_thread(process.send_request, self._scorer)
                score, cpu_seconds = await asyncio.to_thread(process.receive_result)
        point = HeldoutPoint(
            step_number=pool_version.step_count,
            version=pool_version.version,
            loss=score.loss,
            accuracy=score.accuracy,
            unix_time=unix_time,
        )
        return point, max(_MIN_INTERVAL_SECONDS, cpu_seconds / _CORE_FRACTION, time.monotonic() - start_time)
