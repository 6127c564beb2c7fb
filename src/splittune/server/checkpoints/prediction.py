"""Next-token prediction on the checkpoint that an operator has pinned, or else on the latest version."""

import asyncio
import contextlib
import time
from concurrent.futures import Executor
from pathlib import Path

import numpy as np

from splittune.common.checked_file import DamagedFileError
from splittune.common.concurrency import run_until_first
from splittune.engine.parameterization import FrozenMatrices
from splittune.engine.weight_store import MAX_DEFERRED_VERSION_COUNT
from splittune.inference.definition import run_back
from splittune.inference.numpy_operations import limit_blas_threads
from splittune.job.settings import JobSettings
from splittune.model.checkpoint_files import CheckpointFile, open_checkpoint
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.messages import Prediction, RefusalCause, RejectionCause, WeightKind
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.member import Member
from splittune.server.admission.rate_limits import TokenBucket
from splittune.server.checkpoints.store import CheckpointStore
from splittune.server.disk_calls import run_disk_call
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
        frozen_matrices: FrozenMatrices,
    ) -> None:
        limit_blas_threads(1)
        self._settings = settings
        self._member = member
        self._reader = reader
        self._checkpoints = checkpoints
        self._executor = executor
        self._frozen_matrices = frozen_matrices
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
                await self._member.wait_until_current()
                pinned = self._member.ledger.control.pinned_checkpoint
                if pinned is None or pinned.is_automatic:
                    self._pinned = None
                    return await self._predict_on_latest(activations, kind or WeightKind.AVERAGE)
                kind = kind or pinned.weights
                token_id = await self._predict_on_pin(activations, kind, pinned.sha256)
                return Prediction(token_id=token_id, version=pinned.version, weights=kind, is_pinned=True)
        finally:
            self._waiting_devices.remove(device_key)

    async def _predict_on_latest(self, activations: bytes, kind: WeightKind) -> Prediction:
        async with self._reader.hold_applied() as (pool_version, held):
            token_id = await run_until_first(
                self._run_model(held.get_weights(kind), activations),
                self._wait_for_blocked_commit(pool_version.version),
            )
        if token_id is None:  # A copy holds the version only while it is written.
            async with self._checkpoints.export_latest([kind]) as (path, pool_version):
                checkpoint = await run_disk_call(self._member, open_checkpoint, path)
                token_id = await self._run_model(checkpoint.get_weights(kind), activations)
        return Prediction(token_id=token_id, version=pool_version.version, weights=kind)

    async def _wait_for_blocked_commit(self, held_version: int) -> None:
        """Return once a commit has waited for held_version for at least a round's target time."""
        is_blocked = False
        while not is_blocked:
            is_blocked = self._member.ledger.version > held_version + MAX_DEFERRED_VERSION_COUNT
            await asyncio.sleep(self._settings.pool.target_round_seconds)

    async def _predict_on_pin(self, activations: bytes, kind: WeightKind, sha256: str) -> int:
        async def run_file(path: Path) -> int:
            if self._pinned is None or self._pinned[0] != sha256:
                self._pinned = sha256, await run_disk_call(self._member, open_checkpoint, path, sha256)
            return await self._run_model(self._pinned[1].get_weights(kind), activations)

        with contextlib.suppress(DamagedFileError, OSError):  # `open_checkpoint` verifies every byte itself.
            return await run_file(self._checkpoints.get_path(sha256))
        self._pinned = None
        try:
            return await run_file(await self._checkpoints.fetch_verified_file(sha256))
        except (DamagedFileError, OSError) as error:
            raise PoolUnavailableError(f"cannot read the pinned checkpoint: {error}") from error

    async def _run_model(self, weights: WeightSource, activations: bytes) -> int:
        start_time = time.monotonic()
        try:
            return await asyncio.wrap_future(self._executor.submit(self._compute_token, weights, activations))
        finally:
            self._core_seconds.consume(time.monotonic() - start_time, time.monotonic())

    @np.errstate(all="ignore")
    def _compute_token(self, weights: WeightSource, activations: bytes) -> int:
        architecture = self._settings.architecture
        rows = np.frombuffer(activations, "<f2").reshape(-1, architecture.hidden_size)
        operations = self._frozen_matrices.build_operations(weights, [len(rows)])
        logits = run_back(operations, rows.astype(np.float32), self._settings.cut_layer)[-1]
        if not np.isfinite(logits).all():
            raise build_rejection(RejectionCause.INVALID_PAYLOAD, "activations produce non-finite logits")
        return int(logits.argmax())
