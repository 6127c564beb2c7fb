"""The back and its optimizer state, computed with the arithmetic of each of the pool's members."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.arithmetic import build_environment, detect_arithmetic
from splittune.engine.engine import Engine
from splittune.engine.interface import RoundProgress
from splittune.engine.rehearsal.teacher import load_step_generator
from splittune.engine.tile_state import join_exported_tile
from splittune.job.settings import JobDirectory
from splittune.operations.verification.executors import (
    LocalExecutor,
    ProcessExecutor,
    import_tiles,
    reduce_tiles,
    repeat_update,
    score_batch,
)
from splittune.operations.verification.read_recorder import digest_weights
from splittune.protocol.arithmetic import Arithmetic
from splittune.protocol.messages import StepPayload, WeightKind
from splittune.replication.exchange.owners import select_tile_arithmetics


class Batch(NamedTuple):
    """The steps of one member in one round."""

    arithmetic: Arithmetic
    payloads: list[StepPayload]
    stale_step_count: int = 0  # Of the leading steps.
    rank: int = 0


@dataclass(frozen=True)
class Scores:
    scalars: npt.NDArray[np.float32]
    losses: npt.NDArray[np.float32]
    gradients: dict[int, dict[int, bytes]]  # By each batch's rank, then by tile index.
    arithmetics: set[Arithmetic]  # Of the batches.


class Reference:
    """Has one level of undo. Call close() when done; it does not close engine.

    Each arithmetic other than this process's gets an engine in a child process, with a copy of the weights.
    """

    def __init__(self, job: JobDirectory, engine: Engine) -> None:
        # Those for which this machine has substituted another, so that any later result may differ.
        self.substituted_arithmetics: list[Arithmetic] = []
        self._job = job
        self._engine = engine
        self._executors: dict[Arithmetic, LocalExecutor | ProcessExecutor] = {
            detect_arithmetic(): LocalExecutor(engine)
        }
        self._processes = ExitStack()
        self._previous_tiles: list[bytes] = []
        self._last_updates: dict[int, bytes] = {}

    def close(self) -> None:
        self._processes.close()

    def score_batches(self, batches: Sequence[Batch], *, follows_update: bool = True) -> Scores:
        """The result has the order of step numbers: stale steps first.

        follows_update is False if the previous round had no steps, and so changed no weight.
        """
        results = []
        for arithmetic, payloads, stale_step_count, _ in batches:
            executor = self._get_executor(arithmetic)
            if stale_step_count and follows_update:
                executor.call_function(repeat_update, self._previous_tiles, self._last_updates, payloads[0])
            results.append(executor.call_function(score_batch, payloads, stale_step_count * follows_update))
        stale_scores, other_scores = [], []
        for batch, (scores, _) in zip(batches, results, strict=True):
            stale_scores += scores[: batch.stale_step_count]
            other_scores += scores[batch.stale_step_count :]
        pairs = [(score.scalar, score.loss) for score in stale_scores + other_scores]
        scalars, losses = np.array(pairs, np.float32).reshape(-1, 2).T
        gradients = {batch.rank: gradients for batch, (_, gradients) in zip(batches, results, strict=True)}
        return Scores(scalars, losses, gradients, {batch.arithmetic for batch in batches})

    def apply_gradients(self, scores: Scores, progress: RoundProgress, by_rank: Sequence[Arithmetic]) -> None:
        """Run each tile's optimizer step with the arithmetic of its owner, and apply the updates."""
        gradients: dict[Arithmetic, dict[int, dict[int, bytes]]] = defaultdict(dict)
        sizes = [tile.size for tile in self._engine.tiles]
        arithmetics = select_tile_arithmetics(sizes, by_rank, scores.arithmetics)
        for index, arithmetic in enumerate(arithmetics):
            gradients[arithmetic][index] = {rank: tiles[index] for rank, tiles in scores.gradients.items()}
        updates: dict[int, bytes] = {}
        for arithmetic, items in gradients.items():
            updates |= self._get_executor(arithmetic).call_function(reduce_tiles, items, progress)
        self._previous_tiles, self._last_updates = self._export_tiles(), updates
        for executor in set(self._executors.values()):
            executor.call_function(Engine.apply_updates, updates)

    def undo_gradients(self) -> None:
        self.import_tiles(self._previous_tiles)

    def export_checkpoint(self) -> list[bytes]:
        """Return the tiles with their average, and without their optimizer state."""
        store = self._engine.store
        tiles = (store.read_tile(store.version, index) for index in range(len(store.tiles)))
        return [bytes(join_exported_tile(matrices, b"")) for matrices in tiles]

    def import_tiles(self, tiles: Sequence[bytes]) -> None:
        for executor in set(self._executors.values()):
            executor.call_function(import_tiles, tiles)

    def generate_batches(self, arithmetic: Arithmetic, seeds: Sequence[int]) -> list[list[StepPayload]]:
        """Return the rehearsal steps that the current average generates from each seed."""
        return self._get_executor(arithmetic).call_function(_generate_batches, self._job, seeds)

    def compute_digest(self, kind: WeightKind) -> str:
        with closing(self._engine.store.hold_version()) as held:
            return digest_weights(held.get_weights(kind))

    def _export_tiles(self) -> list[bytes]:
        engine = self._engine
        return list(map(bytes, engine.workers.run_tasks(engine.export_tile, range(len(engine.tiles)))))

    def _get_executor(self, arithmetic: Arithmetic) -> LocalExecutor | ProcessExecutor:
        if arithmetic not in self._executors:
            executor = self._executors[detect_arithmetic()]
            if (environment := build_environment(arithmetic)) is not None:
                executor = self._processes.enter_context(closing(ProcessExecutor(self._job, environment)))
                executor.call_function(import_tiles, self._export_tiles())
            if executor.call_function(_detect_arithmetic) != arithmetic:
                self.substituted_arithmetics.append(arithmetic)
            self._executors[arithmetic] = executor
        return self._executors[arithmetic]


def _detect_arithmetic(_: Engine) -> Arithmetic:
    return detect_arithmetic()


def _generate_batches(engine: Engine, job: JobDirectory, seeds: Sequence[int]) -> list[list[StepPayload]]:
    return list(map(load_step_generator(job, engine.copy_weights(is_averaged=True)), seeds))
