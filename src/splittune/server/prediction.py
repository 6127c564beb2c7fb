"""Next-token prediction on the pinned checkpoint, or on the latest version if none is pinned."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from concurrent.futures import Executor

import numpy as np

from splittune.job.settings import JobSettings
from splittune.model.checkpoint_files import CheckpointFile, map_checkpoint
from splittune.model.definition import run_back
from splittune.model.numpy_operations import NumpyOperations, limit_blas_threads
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.messages import Prediction, RefusalCause, RejectionCause, WeightKind
from splittune.replication.member import Member
from splittune.server.admission.rate_limits import TokenBucket
from splittune.server.checkpoints import CheckpointStore
from splittune.server.interface import build_refusal, build_rejection
from splittune.server.reads import PoolReader

_MAX_WAITING_DEVICE_COUNT = 32
_CORE_FRACTION = 0.5  # Of one core, so that predictions cannot slow training much.
_BURST_CORE_SECONDS = 10.0


class Predictor:
    """Serves devices in arrival order, with at most one request for each."""

    def __init__(
        self,
        settings: JobSettings,
        member: Member,
        reader: PoolReader,
        checkpoints: CheckpointStore,
        executor: Executor,
    ) -> None:
        limit_blas_threads(1)
        self._settings = settings
        self._member = member
        self._reader = reader
        self._checkpoints = checkpoints
        self._executor = executor
        self._lock = asyncio.Lock()
        self._waiting_devices: set[int] = set()
        self._core_seconds = TokenBucket(_CORE_FRACTION, _BURST_CORE_SECONDS)
        self._pinned: tuple[str, CheckpointFile] | None = None  # With its sha256.

    async def predict_token(self, device_key: int, activations: bytes, kind: WeightKind | None) -> Prediction:
        """Return the most likely token after validated activations. Raises RequestError."""
        if device_key in self._waiting_devices:
            raise build_refusal(RefusalCause.RATE_LIMITED, 1.0)
        if len(self._waiting_devices) >= _MAX_WAITING_DEVICE_COUNT:
            raise build_refusal(RefusalCause.OVERLOADED, 1.0)
        self._waiting_devices.add(device_key)
        try:
            async with self._lock:
                await asyncio.sleep(self._core_seconds.get_delay_seconds(time.monotonic()))
                async with self._select_weights(kind) as (version, kind, weights):
                    start_time = time.monotonic()
                    try:
                        token_id = await asyncio.wrap_future(
                            self._executor.submit(self._compute_token, weights, activations)
                        )
                    finally:
                        self._core_seconds.consume(time.monotonic() - start_time, time.monotonic())
                return Prediction(token_id=token_id, version=version, weights=kind)
        finally:
            self._waiting_devices.remove(device_key)

    @contextlib.asynccontextmanager
    async def _select_weights(
        self, kind: WeightKind | None
    ) -> AsyncIterator[tuple[int, WeightKind, WeightSource]]:
        await self._member.wait_until_current()
        pinned = self._member.ledger.control.pinned_checkpoint
        if pinned is None or pinned.is_automatic:
            self._pinned, kind = None, kind or WeightKind.AVERAGE
            async with self._reader.hold_applied() as (pool_version, held):
                yield pool_version.version, kind, held.get_weights(kind)
            return
        if self._pinned is None or self._pinned[0] != pinned.sha256:
            path = await self._checkpoints.fetch_verified_file(pinned.sha256)
            self._pinned = pinned.sha256, await asyncio.to_thread(map_checkpoint, path)
        kind = kind or pinned.weights
        yield pinned.version, kind, self._pinned[1].get_weights(kind)

    @np.errstate(all="ignore")
    def _compute_token(self, weights: WeightSource, activations: bytes) -> int:
        architecture = self._settings.architecture
        rows = np.frombuffer(activations, "<f2").reshape(-1, architecture.hidden_size)
        operations = NumpyOperations(architecture, weights, [len(rows)])
        logits = run_back(operations, rows.astype(np.float32), self._settings.cut_layer)[-1]
        if not np.isfinite(logits).all():
            raise build_rejection(RejectionCause.INVALID_PAYLOAD, "activations produce non-finite logits")
        return int(logits.argmax())
