"""The back's weights and all computation on them, as blocking calls.

On one CPU type, results are a pure function of the base and current weights, the arguments and the settings
other than thread_count. A call that writes weights must not overlap with any other call that uses them;
`EngineTrainer` enforces that.
"""

import threading
from collections.abc import Callable, Mapping, MutableMapping, Sequence

import numpy as np
import numpy.typing as npt
import xxhash

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.codecs import view_matrices
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.gradient_limits import build_calibration_steps, compute_limits
from splittune.engine.interface import NonFiniteStepsError, RoundProgress, StepScore
from splittune.engine.kernels.interpreter import IS_CORRECT, MINUS_LOSS, PLUS_LOSS, PROJECTION
from splittune.engine.kernels.matrices import ABSENT_MATRIX, Matrix, view_array
from splittune.engine.kernels.packed_weights import PackedWeights, WeightBlock
from splittune.engine.optimizer import TileKind, compute_update
from splittune.engine.outliers import compute_outlier_loss
from splittune.engine.scheduler import RoundScheduler
from splittune.engine.tiles import Tile, TiledTensors, build_tiles
from splittune.engine.workers import WorkerPool
from splittune.model.transformer import Weights
from splittune.protocol.messages import StepPayload

_MAX_SCALAR = float(np.finfo(np.float32).max)


class Engine:
    """Holds a copy of the back's weights. Call close() when done.

    `weights` is the whole base model: its front serves to calibrate the gradient limits.
    """

    def __init__(self, settings: EngineSettings, weights: Weights) -> None:
        self.settings = settings
        shapes = settings.architecture.get_back_shapes(settings.cut_layer)
        self.tiles = build_tiles(settings.architecture, settings.cut_layer)
        self._weights = TiledTensors(shapes)
        self._weights.load_tensors(weights)
        self._packed_weights = PackedWeights(
            settings.architecture, settings.cut_layer, settings.gemm_dtype.itemsize
        )
        self.workers = WorkerPool(settings.thread_count)
        self._scheduler = RoundScheduler(settings, self._packed_weights, self.tiles)
        hash_stops = np.cumsum([tile.shape[1] for tile in self.tiles])
        self._column_hashes = np.zeros(hash_stops[-1], np.uint32)
        self._weight_blocks = list(
            map(self._locate_tile, self.tiles, np.split(self._column_hashes, hash_stops))
        )
        self._update_tiles(dict.fromkeys(range(len(self.tiles)), ABSENT_MATRIX))
        self._calibrate_limits(weights)

    @property
    def weights(self) -> Weights:
        """The live float32 weights by canonical name. Callers must not write to them."""
        return self._weights.by_name

    def close(self) -> None:
        self._scheduler.close()
        self.workers.shutdown()

    def train_round(
        self,
        payloads: Sequence[StepPayload],
        optimizer_states: MutableMapping[int, Buffer],
        progress: RoundProgress,
    ) -> list[StepScore]:
        """Run a round as a pool of one member does. optimizer_states maps tile indexes and starts empty."""
        gradients: dict[int, Buffer] = {}
        scores = self.compute_steps(payloads, gradients.__setitem__)

        def compute_tile_update(tile_index: int) -> Buffer:
            state = optimizer_states.get(tile_index, b"")
            update, state = self.reduce_tile(tile_index, [gradients.pop(tile_index)], state, progress)
            optimizer_states[tile_index] = state
            return update

        updates = self.workers.run_tasks(compute_tile_update, range(len(self.tiles)))
        self.apply_updates(dict(enumerate(updates)))
        return scores

    def compute_steps(
        self,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        cancellation: threading.Event | None = None,
    ) -> list[StepScore]:
        """See `Trainer.compute_steps`. Raises concurrent.futures.CancelledError soon after cancellation."""
        if not payloads:
            raise InvalidInputError("payloads must contain at least one step")
        cancellation = cancellation or threading.Event()
        try:
            return self._score_steps(payloads, emit_gradient, cancellation)
        except FloatingPointError as error:
            step_indexes = self._bisect_steps(payloads, range(len(payloads)), cancellation)
            raise NonFiniteStepsError(step_indexes) from error

    def reduce_tile(
        self, tile_index: int, gradients: Sequence[Buffer], optimizer_state: Buffer, progress: RoundProgress
    ) -> tuple[Buffer, Buffer]:
        """See `Trainer.reduce_tile`. Runs on the calling thread and does not use the weights."""
        tile, settings = self.tiles[tile_index], self.settings
        return compute_update(
            tile.kind,
            tile.shape,
            gradients,
            optimizer_state,
            progress,
            settings.training,
            settings.gemm_dtype,
            tile.key_rows,
        )

    def apply_updates(self, updates: Mapping[int, Buffer]) -> None:
        """See `Trainer.apply_updates`. If one update is malformed, none is applied."""
        self._update_tiles(
            {index: view_matrices(update, self.tiles[index].shape, 1)[0] for index, update in updates.items()}
        )

    def export_tile(self, tile_index: int) -> Buffer:
        """Return a copy of one tile's row-major float32 weights."""
        return self._weights.get_tile(self.tiles[tile_index]).flatten().view(np.uint8).data

    def import_tile(self, tile_index: int, weights: Buffer) -> None:
        """Replace one tile's weights with a result of export_tile."""
        tile = self.tiles[tile_index]
        if len(weights) != 4 * tile.size:
            raise InvalidInputError(
                f"tile_index={tile_index} needs {4 * tile.size} bytes, not {len(weights)}"
            )
        self._weights.get_tile(tile)[:] = np.frombuffer(weights, "<f4").reshape(tile.shape)
        self._update_tiles({tile_index: ABSENT_MATRIX})

    def compute_digest(self) -> bytes:
        """Return a hash of the weights, from the hashes that each write computes for its tiles' columns."""
        return xxhash.xxh3_128_digest(self._column_hashes.data)

    def _locate_tile(self, tile: Tile, column_hashes: npt.NDArray[np.uint32]) -> WeightBlock:
        if tile.kind is TileKind.VECTOR:
            addresses = self._packed_weights.locate_vectors(tile.columns)
        else:
            addresses = self._packed_weights.locate_block(tile.matrix_name, tile.rows, tile.columns)
        return WeightBlock(
            view_array(self._weights.get_tile(tile)), view_array(column_hashes[None]), *addresses
        )

    def _update_tiles(self, updates: Mapping[int, Matrix]) -> None:
        """Add the updates that are present, and repack all their tiles."""
        pairs = [(self._weight_blocks[index], update) for index, update in updates.items()]
        # One tile takes less time than passing the GIL to another thread, so each thread gets one task.
        task_count = min(len(pairs), self.settings.thread_count)
        shares = [pairs[index::task_count] for index in range(task_count)]
        self.workers.run_tasks(self._packed_weights.update_blocks, shares)

    def _calibrate_limits(self, weights: Weights) -> None:
        """Set the gradient limits. This calls every kernel once, so no round waits for the compiler."""
        payloads = build_calibration_steps(self.settings.architecture, self.settings.cut_layer, weights)
        tokens = self._scheduler.run_round(payloads, lambda tile_index, gradient: None, threading.Event())
        self._scheduler.max_gradient_sizes[:] = compute_limits(tokens.gradient_sizes)
        progress = RoundProgress(round_token_count=1, trained_token_count=0, token_budget=1, update_count=0)
        self.reduce_tile(0, [], b"", progress)

    def _score_steps(
        self,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        cancellation: threading.Event,
    ) -> list[StepScore]:
        """Raises FloatingPointError."""
        tokens = self._scheduler.run_round(payloads, emit_gradient, cancellation)
        token_counts = np.array([payload.token_count for payload in payloads])
        starts = token_counts.cumsum() - token_counts
        with np.errstate(all="ignore"):
            means = np.add.reduceat(tokens.results, starts).T / token_counts
            # The unclipped derivative of a degenerate upload can exceed the range of float32.
            linearized_scalars = np.nan_to_num(means[PROJECTION] / (2 * self.settings.epsilon))
            linearized_scalars = linearized_scalars.clip(-_MAX_SCALAR, _MAX_SCALAR)
            scalars = (means[PLUS_LOSS] - means[MINUS_LOSS]) / (2 * self.settings.epsilon)
            if self.settings.uses_midpoint_gradient:
                scalars = linearized_scalars
            results = np.array([means[PLUS_LOSS], scalars, linearized_scalars], np.float32)
        if not np.isfinite(results).all():
            raise FloatingPointError("a loss or scalar is not finite")
        unseen_stops = starts + [payload.unseen_token_count for payload in payloads]
        is_unseen = np.arange(len(tokens.results)) < unseen_stops.repeat(token_counts)
        unseen_sums = np.add.reduceat(tokens.results[:, [PLUS_LOSS, IS_CORRECT]] * is_unseen[:, None], starts)
        return list(
            map(
                StepScore,
                results[1].tolist(),
                results[0].tolist(),
                unseen_sums[:, 0].tolist(),
                unseen_sums[:, 1].astype(int).tolist(),
                (results[0] > compute_outlier_loss(self.settings.architecture.vocabulary_size)).tolist(),
                [None] * len(payloads) if self.settings.uses_midpoint_gradient else results[2].tolist(),
            )
        )

    def _is_finite(self, payloads: Sequence[StepPayload], cancellation: threading.Event) -> bool:
        try:
            self._score_steps(payloads, lambda tile_index, gradient: None, cancellation)
        except FloatingPointError:
            return False
        return True

    def _bisect_steps(
        self, payloads: Sequence[StepPayload], indexes: range, cancellation: threading.Event
    ) -> list[int]:
        """Return the steps among indexes whose results are non-finite even without the other steps."""
        if len(indexes) == 1:
            return list(indexes)
        middle = len(indexes) // 2
        return [
            index
            for half in (indexes[:middle], indexes[middle:])
            if not self._is_finite(payloads[half.start : half.stop], cancellation)
            for index in self._bisect_steps(payloads, half, cancellation)
        ]
