"""The back's weights and all computation on them, as blocking calls.

Results are a pure function of the weights, the arguments and the settings on one CPU type. A call that
writes weights must not overlap with any other call that uses them; `EngineTrainer` enforces that.
"""

import collections
import math
import threading
from collections.abc import Callable, Mapping, MutableMapping, Sequence
from concurrent.futures import CancelledError
from functools import partial

import numpy as np
import torch
import xxhash
from torch.nn import functional

from splittune.model.transformer import TorchOperations, Weights, run_back
from splittune.protocol.errors import InvalidInputError
from splittune.protocol.messages import StepPayload
from splittune.protocol.ports import Buffer, NonFiniteStepsError, RoundProgress, StepScore
from splittune.training.batches import DecodedBatch, split_microbatches
from splittune.training.codecs import apply_update
from splittune.training.engine_settings import EngineSettings
from splittune.training.gradients import MAX_GRADIENT_MAGNITUDE, encode_gradient, sum_gradients
from splittune.training.optimizer import compute_update
from splittune.training.tiles import TiledTensors, build_tiles
from splittune.training.workers import Priority, WorkerPool

_MICROBATCH_TOKEN_COUNT = 256
_MAX_AGREEMENT_SAMPLE_COUNT = 1024


class Engine:
    """Holds a copy of the back's weights; `weights` may also contain the front's. Call close() when done."""

    def __init__(self, settings: EngineSettings, weights: Weights) -> None:
        self.settings = settings
        self._shapes = settings.architecture.get_back_shapes(settings.cut_layer)
        self.tiles = build_tiles(settings.architecture, settings.cut_layer)
        self._weights = TiledTensors(self._shapes)
        self._weights.load_tensors(weights)
        self._agreement_samples = collections.deque[tuple[float, float]](maxlen=_MAX_AGREEMENT_SAMPLE_COUNT)
        self.workers = WorkerPool(settings.thread_count)

    @property
    def weights(self) -> Weights:
        """The live float32 weights by canonical name. Callers must not write to them."""
        return self._weights.by_name

    def close(self) -> None:
        self.workers.close()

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

        updates = self.workers.map_items(Priority.TILE, compute_tile_update, range(len(self.tiles)))
        self.apply_updates(dict(enumerate(updates)))
        return scores

    def compute_steps(
        self,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        cancellation: threading.Event | None = None,
    ) -> list[StepScore]:
        """See `Trainer.compute_steps`; emit_gradient may be called on any thread.

        Raises concurrent.futures.CancelledError soon after cancellation is set.
        """
        cancellation = cancellation or threading.Event()
        result = self._score_steps(payloads, cancellation)
        if result is None:
            raise NonFiniteStepsError(self._bisect_steps(payloads, range(len(payloads)), cancellation))
        scores, gradients = result
        for tile_index, gradient in enumerate(gradients):
            emit_gradient(tile_index, gradient)
        return scores

    def reduce_tile(
        self, tile_index: int, gradients: Sequence[Buffer], optimizer_state: Buffer, progress: RoundProgress
    ) -> tuple[Buffer, Buffer]:
        """See `Trainer.reduce_tile`. Runs on the calling thread and does not use the weights."""
        tile, settings = self.tiles[tile_index], self.settings
        total = sum_gradients(gradients, tile.shape)
        return compute_update(
            tile.kind, total, optimizer_state, progress, settings.training, settings.gemm_dtype
        )

    def apply_updates(self, updates: Mapping[int, Buffer]) -> None:
        """See `Trainer.apply_updates`."""

        def update_tile(tile_index: int) -> None:
            apply_update(self._weights.get_tile(self.tiles[tile_index]), updates[tile_index])

        self.workers.map_items(Priority.TILE, update_tile, updates)

    def export_tile(self, tile_index: int) -> Buffer:
        """Return a copy of one tile's row-major float32 weights."""
        return self._weights.get_tile(self.tiles[tile_index]).numpy().flatten().view(np.uint8).data

    def import_tile(self, tile_index: int, weights: Buffer) -> None:
        """Replace one tile's weights with a result of export_tile."""
        tile = self.tiles[tile_index]
        if len(weights) != 4 * tile.size:
            raise InvalidInputError(
                f"tile_index={tile_index} needs {4 * tile.size} bytes, not {len(weights)}"
            )
        self._weights.get_tile(tile).numpy()[:] = np.frombuffer(weights, "<f4").reshape(tile.shape)

    def compute_digest(self) -> bytes:
        """Return a hash of the tiles' hashes."""

        def hash_tile(tile_index: int) -> bytes:
            return xxhash.xxh3_128_digest(self.export_tile(tile_index))

        digests = self.workers.map_items(Priority.TILE, hash_tile, range(len(self.tiles)))
        return xxhash.xxh3_128_digest(b"".join(digests))

    def take_agreement_samples(self) -> list[tuple[float, float]]:
        """Remove and return recent (scalar, dot(gradient at the cut, plus - minus) / (2 * epsilon))."""
        return [self._agreement_samples.popleft() for _ in range(len(self._agreement_samples))]

    def _bisect_steps(
        self, payloads: Sequence[StepPayload], indexes: range, cancellation: threading.Event
    ) -> list[int]:
        """Return the steps that make the result of the steps at indexes non-finite."""
        if len(indexes) <= 1:
            return list(indexes)
        middle = len(indexes) // 2
        failed_indexes = [
            index
            for half in (indexes[:middle], indexes[middle:])
            if self._score_steps(payloads[half.start : half.stop], cancellation) is None
            for index in self._bisect_steps(payloads, half, cancellation)
        ]
        return failed_indexes or list(indexes)

    def _score_steps(
        self, payloads: Sequence[StepPayload], cancellation: threading.Event
    ) -> tuple[list[StepScore], list[Buffer]] | None:
        """Return the scores and the tiles' gradients, or None if any is non-finite."""
        microbatches = split_microbatches(payloads, _MICROBATCH_TOKEN_COUNT)
        share_count = max(1, min(len(microbatches), self.settings.thread_count))
        shares = [
            microbatches[
                len(microbatches) * index // share_count : len(microbatches) * (index + 1) // share_count
            ]
            for index in range(share_count)
        ]
        results = self.workers.map_items(Priority.COMPUTE, partial(self._score_share, cancellation), shares)

        def finish_tile(tile_index: int) -> Buffer:
            total, *others = (gradients.get_tile(self.tiles[tile_index]) for _, gradients in results)
            for other in others:
                total += other
            is_bounded = total.abs().max() <= MAX_GRADIENT_MAGNITUDE
            return encode_gradient(total, self.settings.gradient_dtype) if is_bounded else b""

        encoded = self.workers.map_items(Priority.COMPUTE, finish_tile, range(len(self.tiles)))
        scores = [score for share_scores, _ in results for score in share_scores]
        is_finite = all(encoded) and all(math.isfinite(score.scalar + score.loss) for score in scores)
        return (scores, encoded) if is_finite else None

    def _score_share(
        self, cancellation: threading.Event, microbatches: Sequence[Sequence[StepPayload]]
    ) -> tuple[list[StepScore], TiledTensors]:
        settings, scores, gradients = self.settings, [], TiledTensors(self._shapes)
        leaves = {name: weight.detach().requires_grad_() for name, weight in self.weights.items()}
        for name, leaf in leaves.items():
            leaf.grad = gradients.by_name[name]
        for microbatch in microbatches:
            if cancellation.is_set():
                raise CancelledError
            batch = DecodedBatch(microbatch)
            operations = TorchOperations(settings.architecture, leaves, batch.positions, settings.gemm_dtype)
            logits = run_back(operations, batch.plus.requires_grad_(), settings.cut_layer)
            plus_losses = functional.cross_entropy(logits, batch.labels, reduction="none")
            torch.autograd.backward(plus_losses.sum())
            assert batch.plus.grad is not None
            with torch.no_grad():
                logits = run_back(operations, batch.minus, settings.cut_layer)
                minus_losses = functional.cross_entropy(logits, batch.labels, reduction="none")
                scalars = batch.average_steps((plus_losses - minus_losses) / (2 * settings.epsilon))
                slopes = (batch.plus.grad * (batch.plus - batch.minus)).sum(1) / (2 * settings.epsilon)
            self._agreement_samples.extend(
                sample
                for sample in zip(scalars, batch.average_steps(slopes), strict=True)
                if math.isfinite(sum(sample))
            )
            scores += [
                StepScore(float(np.float32(scalar)), float(np.float32(loss)))
                for scalar, loss in zip(scalars, batch.average_steps(plus_losses), strict=True)
            ]
        return scores, gradients
