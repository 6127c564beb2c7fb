"""The back's weights and all computation on them, as blocking calls.

On one CPU type, results are a pure function of the base and current weights, the arguments and the settings
other than thread_count. `WeightStore` says which calls may overlap, and `EngineTrainer` enforces that.
"""

import contextlib
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from functools import partial

import numpy as np

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.codecs import build_update, view_update
from splittune.engine.decoder import Decoder
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.gradient_limits import build_calibration_steps, compute_limits
from splittune.engine.interface import NonFiniteStepsError, RoundProgress, StepScore
from splittune.engine.kernels.layers.losses import IS_CORRECT, MINUS_LOSS, PLUS_LOSS, PROJECTION
from splittune.engine.kernels.program.calibration import Calibration
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.engine.optimizer import compute_update, sum_gradients
from splittune.engine.outliers import compute_outlier_loss
from splittune.engine.parameterization import FrozenMatrices, add_initial_factors, load_whitening_directions
from splittune.engine.schedule import compute_average_weight, compute_decay_fraction
from splittune.engine.scheduler import RoundControl, RoundScheduler
from splittune.engine.tiles import build_tiles
from splittune.engine.weight_store import WeightStore
from splittune.engine.workers import WorkerPool
from splittune.job.adapters import UP_SUFFIX
from splittune.job.live_settings import apply_live_values
from splittune.job.server_cost import LARGE_BACK_WEIGHT_COUNT
from splittune.job.training_settings import Schedule
from splittune.model.weight_arrays import WeightArrays, WeightSource
from splittune.protocol.messages import StepPayload, WeightKind

_MAX_SCALAR = float(np.finfo(np.float32).max)


class Engine:
    """Holds a copy of the back's weights. Call close() when done.

    `weights` is the whole base model: its front serves to calibrate the gradient limits.
    """

    def __init__(self, settings: EngineSettings, weights: WeightSource) -> None:
        self.settings = settings
        split, adapter_rank = (
            (settings.architecture, settings.cut_layer),
            settings.training.get_adapter_rank(),
        )
        self.tiles = build_tiles(*split, adapter_rank)
        self._is_large_back = sum(tile.size for tile in self.tiles) >= LARGE_BACK_WEIGHT_COUNT
        self.workers = WorkerPool(settings.thread_count)
        packed_weights = PackedWeights(*split, settings.product_types, adapter_rank)
        self.frozen_matrices = FrozenMatrices(packed_weights)
        self.create_decoder = partial(Decoder, *split, packed_weights)
        # The front runs on one thread, for seconds with a large model, so it overlaps with loading the back.
        calibration = self.workers.submit(
            build_calibration_steps,
            settings.architecture,
            settings.cut_layer,
            weights,
            settings.start_token_id,
        )
        initial_weights = add_initial_factors(packed_weights.shapes, weights)
        self._whitening_directions = load_whitening_directions(packed_weights.shapes, weights)
        self.store = WeightStore(self.tiles, packed_weights, initial_weights, self.workers)
        if settings.training.schedule is not Schedule.LINEAR:
            self.store.touch_average_pages()
        self._scheduler = RoundScheduler(settings, packed_weights, self.store, self.tiles)
        self._calibrate_kernels(packed_weights.calibration, weights, calibration)

    @property
    def weights(self) -> WeightArrays:
        """The live trained weights by name (`job.adapters`). Callers must not write to them."""
        return self.store.weights

    @property
    def max_round_tokens(self) -> int:
        """See `RoundScheduler.max_chunk_token_count`."""
        return self._scheduler.max_chunk_token_count

    @property
    def fed_token_counts(self) -> range:
        """See `Trainer.fed_token_counts`."""
        return self._scheduler.fed_token_counts

    def copy_weights(self, *, is_averaged: bool = False) -> WeightArrays:
        """Return a copy of the committed weights or of their running average, by canonical name."""
        with contextlib.closing(self.store.hold_version()) as held:
            return held.copy_weights(WeightKind.AVERAGE if is_averaged else WeightKind.LIVE)

    def close(self) -> None:
        self._scheduler.close()
        self.workers.shutdown()

    def train_round(self, payloads: Sequence[StepPayload], progress: RoundProgress) -> list[StepScore]:
        """Run a round as a pool of one member does."""
        gradients: dict[int, Buffer] = {}
        scores = self.compute_steps(payloads, gradients.__setitem__)

        def compute_tile_update(tile_index: int) -> Buffer:
            return self.reduce_tile(self.store.version, tile_index, [gradients.pop(tile_index)], progress)

        updates = self.workers.run_tasks(compute_tile_update, range(len(self.tiles)))
        self.apply_updates(dict(enumerate(updates)))
        return scores

    def compute_steps(
        self,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        control: RoundControl | None = None,
    ) -> list[StepScore]:
        """See `Trainer.compute_steps`. Raises concurrent.futures.CancelledError soon after cancellation."""
        if not payloads:
            raise InvalidInputError("payloads must contain at least one step")
        control = control or RoundControl()
        try:
            return self._score_steps(payloads, emit_gradient, control)
        except FloatingPointError as error:
            payloads = [*payloads, *control.feed.steps.payloads]
            control = RoundControl(control.version, control.cancellation)
            step_indexes = self._bisect_steps(payloads, range(len(payloads)), control)
            raise NonFiniteStepsError(step_indexes) from error

    def sum_gradients(self, tile_index: int, gradients: Sequence[Buffer]) -> Buffer:
        """See `Trainer.sum_gradients`. Runs on the calling thread."""
        return sum_gradients(self.tiles[tile_index].shape, gradients, self.settings.gradient_encoding)

    def reduce_tile(
        self, version: int, tile_index: int, gradients: Sequence[Buffer], progress: RoundProgress
    ) -> Buffer:
        """See `Trainer.reduce_tile`. Runs on the calling thread."""
        return self.compute_update(
            tile_index, gradients, self.store.get_last_update(version, tile_index), progress
        )

    def compute_update(
        self, tile_index: int, gradients: Sequence[Buffer], last_update: Buffer, progress: RoundProgress
    ) -> Buffer:
        """Return the update that follows last_update. Does not use the store."""
        tile, settings = self.tiles[tile_index], self.settings
        training = apply_live_values(settings.training, progress.setting_values)
        directions = self._whitening_directions.get(tile.matrix_name)
        update, state = compute_update(
            tile.kind,
            tile.shape,
            gradients,
            view_update(last_update, tile.shape).state,
            progress,
            training,
            settings.product_types.muon,
            tile.key_rows,
            tile.key_columns,
            is_large_back=self._is_large_back,
            whitening_directions=None if directions is None else directions[:, tile.columns],
        )
        average_weight = compute_average_weight(progress, training)
        decay_fraction = compute_decay_fraction(progress, training)
        return build_update(update, average_weight, decay_fraction, state)

    def apply_updates(self, updates: Mapping[int, Buffer]) -> None:
        self.store.apply_updates(updates)

    def export_tile(self, tile_index: int) -> Buffer:
        return self.store.export_tile(tile_index)

    def import_tile(self, tile_index: int, state: Buffer) -> None:
        self.store.import_tile(tile_index, state)

    def compute_digest(self) -> bytes:
        return self.store.compute_digest()

    def _calibrate_kernels(
        self, calibration: Calibration, weights: WeightSource, steps: Future[list[StepPayload]]
    ) -> None:
        """Set calibration and the gradient limits. This compiles the kernels, so that no round waits."""
        column_norms, payloads = self.frozen_matrices.pack_matrices(weights, self.workers), steps.result()
        # The columns of all other matrices are their inputs.
        up_factors = {name: factor.T for name, factor in self.weights.items() if name.endswith(UP_SUFFIX)}
        with calibration.sample_inputs(payloads[0].token_count, self.weights | column_norms | up_factors):
            self._scheduler.run_round(payloads[:1], lambda tile_index, gradient: None, RoundControl())
        self.store.discard_staged(self.store.version)  # Forces a repacking.
        self.frozen_matrices.pack_matrices(weights, self.workers)
        tokens = self._scheduler.run_round(payloads[1:], lambda tile_index, gradient: None, RoundControl())
        self._scheduler.max_gradient_sizes[:] = compute_limits(tokens.gradient_sizes)
        progress = RoundProgress(round_token_count=1, trained_token_count=0, token_budget=1, update_count=0)
        self.compute_update(0, [self.sum_gradients(0, [])], b"", progress)

    def _score_steps(
        self,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        control: RoundControl,
    ) -> list[StepScore]:
        """Raises FloatingPointError."""
        tokens = self._scheduler.run_round(payloads, emit_gradient, control)
        payloads = [*payloads, *control.feed.steps.payloads]
        token_counts = np.array([payload.token_count for payload in payloads])
        token_counts = token_counts[token_counts.cumsum() <= len(tokens.results)]
        payloads, starts = payloads[: len(token_counts)], token_counts.cumsum() - token_counts
        with np.errstate(all="ignore"):
            means = np.add.reduceat(tokens.results, starts).T / token_counts
            # The unclipped derivative of a degenerate upload can exceed the range of float32.
            linearized_scalars = np.nan_to_num(means[PROJECTION] / (2 * self.settings.epsilon))
            linearized_scalars = linearized_scalars.clip(-_MAX_SCALAR, _MAX_SCALAR)
            scalars = (means[PLUS_LOSS] - means[MINUS_LOSS]) / (2 * self.settings.epsilon)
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
                results[2].tolist(),
                [int(index < control.stale_step_count) for index in range(len(payloads))],
            )
        )

    def _is_finite(self, payloads: Sequence[StepPayload], control: RoundControl) -> bool:
        try:
            self._score_steps(payloads, lambda tile_index, gradient: None, control)
        except FloatingPointError:
            return False
        return True

    def _bisect_steps(
        self, payloads: Sequence[StepPayload], indexes: range, control: RoundControl
    ) -> list[int]:
        """Return the steps among indexes whose results are non-finite even without the other steps."""
        if len(indexes) == 1:
            return list(indexes)
        middle = len(indexes) // 2
        return [
            index
            for half in (indexes[:middle], indexes[middle:])
            if not self._is_finite(payloads[half.start : half.stop], control)
            for index in self._bisect_steps(payloads, half, control)
        ]
