"""Gives a computation the checkpoint that an operator has pinned, or else the latest version."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Hashable
from pathlib import Path
from typing import NamedTuple, TypeVar

from splittune.common.checked_file import DamagedFileError
from splittune.common.concurrency import run_until_first
from splittune.engine.weight_store import MAX_DEFERRED_VERSION_COUNT
from splittune.job.server_cost import MAX_LOADED_PIN_BYTES
from splittune.model.checkpoint_files import open_checkpoint
from splittune.model.weight_arrays import WeightSource
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.member import Member
from splittune.server.checkpoints.store import CheckpointStore
from splittune.server.disk_calls import run_disk_call
from splittune.server.reads import PoolReader

_Result = TypeVar("_Result")


class SelectedWeights(NamedTuple):
    tensors: WeightSource
    key: Hashable  # Equal only for equal tensors.
    version: int
    kind: WeightKind
    is_pinned: bool = False


class _OpenPin(NamedTuple):
    key: Hashable
    change_time_ns: int  # Of its file.
    tensors: WeightSource


class WeightSelector:
    """Calls must not overlap."""

    def __init__(
        self, member: Member, reader: PoolReader, checkpoints: CheckpointStore, round_seconds: float
    ) -> None:
        self._member = member
        self._reader = reader
        self._checkpoints = checkpoints
        self._round_seconds = round_seconds
        self._pin: _OpenPin | None = None

    def release_pin(self) -> None:
        self._pin = None

    async def run_on_weights(
        self, kind: WeightKind | None, compute: Callable[[SelectedWeights], Awaitable[_Result]]
    ) -> _Result:
        """Use this server's applied state. None selects the pin's kind, or else the average.

        compute may be cancelled or fail, and then be called again. After a cancellation, the tensors change.
        """
        pinned = self._member.ledger.control.pinned_checkpoint
        if pinned is None or pinned.is_automatic:
            self.release_pin()
            return await self._run_on_latest(kind or WeightKind.AVERAGE, compute)
        kind, sha256, version = kind or pinned.weights, pinned.sha256, pinned.version

        async def run_on_file(path: Path) -> _Result:
            self._pin = pin = await run_disk_call(self._member, self._open_pin, path, sha256, kind)
            return await compute(SelectedWeights(pin.tensors, pin.key, version, kind, is_pinned=True))

        with contextlib.suppress(DamagedFileError, OSError):  # `open_checkpoint` verifies every byte itself.
            return await run_on_file(self._checkpoints.get_path(sha256))
        self.release_pin()
        try:
            return await run_on_file(await self._checkpoints.fetch_verified_file(sha256))
        except (DamagedFileError, OSError) as error:
            raise PoolUnavailableError(f"cannot read the pinned checkpoint: {error}") from error

    def _open_pin(self, path: Path, sha256: str, kind: WeightKind) -> _OpenPin:
        key, change_time_ns = (sha256, kind), path.stat().st_ctime_ns
        if (pin := self._pin) is not None and (pin.key, pin.change_time_ns) == (key, change_time_ns):
            return pin
        tensors = open_checkpoint(path, sha256).get_weights(kind)
        is_small = self._reader.weight_bytes <= MAX_LOADED_PIN_BYTES
        return _OpenPin(key, change_time_ns, dict(tensors) if is_small else tensors)

    async def _run_on_latest(
        self, kind: WeightKind, compute: Callable[[SelectedWeights], Awaitable[_Result]]
    ) -> _Result:
        def select_weights(tensors: WeightSource, version: PoolVersion) -> SelectedWeights:
            key = version.history_id, version.timeline, version.version, kind
            return SelectedWeights(tensors, key, version.version, kind)

        async def compute_on_held() -> _Result | None:
            return await compute(select_weights(held.get_weights(kind), pool_version))

        async with self._reader.hold_applied() as (pool_version, held):
            result = await run_until_first(
                compute_on_held(), self._wait_for_blocked_commit(pool_version.version)
            )
        if result is not None:
            return result
        # A copy holds the version only while it is written.
        async with self._checkpoints.export_latest([kind]) as (path, pool_version):
            checkpoint = await run_disk_call(self._member, open_checkpoint, path)
            return await compute(select_weights(checkpoint.get_weights(kind), pool_version))

    async def _wait_for_blocked_commit(self, held_version: int) -> None:
        """Return once a commit has waited for held_version for at least a round's target time."""
        is_blocked = False
        while not is_blocked:
            is_blocked = self._member.ledger.version > held_version + MAX_DEFERRED_VERSION_COUNT
            await asyncio.sleep(self._round_seconds)
