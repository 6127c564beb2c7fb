"""Linearizable reads of the member's state. Each raises PoolUnavailableError instead of an old answer."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass

import numpy as np

from splittune.engine.held_version import HeldVersion
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.trainer import EngineTrainer
from splittune.model.weight_arrays import WeightArrays
from splittune.protocol.messages import HistoryPage, WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.protocol.step_records import StepRecords, build_ack
from splittune.replication.member import Member

_HISTORY_PAGE_SIZE = 2_048  # Building this many acks holds the event loop for about 10 ms.


@dataclass(frozen=True)
class BackWeights:
    """An immutable copy of the back's average, which contains every step up to pool_version."""

    pool_version: PoolVersion
    weights: WeightArrays


class PoolReader:
    def __init__(self, job_id: str, member: Member, trainer: EngineTrainer) -> None:
        self._job_id = job_id
        self._member = member
        self._trainer = trainer
        self.weight_bytes = FLOAT32_BYTES * sum(trainer.tile_sizes)

    async def check_directory(self) -> None:
        """See `Member.check_directory`."""
        await self._member.check_directory()

    async def read_version(self) -> PoolVersion:
        await self._member.wait_until_current()
        return self.get_local_version()

    @contextlib.asynccontextmanager
    async def hold_latest(self) -> AsyncIterator[tuple[PoolVersion, HeldVersion]]:
        """Yield a version that contains every step acked before the call. Rounds continue meanwhile.

        The block must depend only on local work, because a long one delays commits; see `WeightStore`.
        """
        await self._member.wait_until_current()
        async with self.hold_applied() as result:
            yield result

    @contextlib.asynccontextmanager
    async def hold_applied(self) -> AsyncIterator[tuple[PoolVersion, HeldVersion]]:
        """Like `hold_latest`, for a caller that has just awaited `Member.wait_until_current`."""
        async with contextlib.AsyncExitStack() as stack:
            async with self._member.hold_version():
                pool_version = self.get_local_version()
                held = await stack.enter_async_context(self._trainer.hold_version())
            held.discard_optimizer_state()
            yield pool_version, held

    async def read_weights(self) -> BackWeights:
        async with self.hold_latest() as (pool_version, held):
            return BackWeights(pool_version, await asyncio.to_thread(held.copy_weights, WeightKind.AVERAGE))

    async def read_steps(
        self, first_step_number: int, count: int, *, skip_missing: bool = False
    ) -> StepRecords:
        await self._member.wait_until_current()
        if skip_missing:
            return await self._member.history.read_available_steps(first_step_number, count)
        return await self._member.history.read_steps(first_step_number, count)

    async def read_device_steps(
        self, device_key: int, after_sequence: int, cursor: int | None, limit: int
    ) -> tuple[StepRecords, int | None]:
        await self._member.wait_until_current()
        steps, cursor = await self._member.history.read_device_steps(
            device_key, after_sequence, cursor, limit
        )
        return steps.records, cursor

    async def read_history(self, device_key: int, after_sequence: int, cursor: int | None) -> HistoryPage:
        await self._member.wait_until_current()
        return await self.read_applied_history(device_key, after_sequence, cursor)

    async def read_applied_history(
        self, device_key: int, after_sequence: int, cursor: int | None, *, includes_note_keys: bool = False
    ) -> HistoryPage:
        """Like `read_history`, for a caller that has just awaited `Member.wait_until_current`."""
        # Nothing is awaited between here and the history's own lookup, so both read one session.
        [session] = self._member.ledger.get_sessions(np.array([device_key], np.uint64))
        steps, next_cursor = await self._member.history.read_device_steps(
            device_key, after_sequence, cursor, _HISTORY_PAGE_SIZE
        )
        return HistoryPage(
            acks=[build_ack(self._job_id, record) for record in steps.records],
            next_cursor=next_cursor,
            chain_hash=session["chain_hash"].tobytes() if cursor is None else None,
            note_keys=steps.list_note_keys() if includes_note_keys else None,
        )

    def get_local_version(self) -> PoolVersion:
        """Unlike the reads, this may return an old version."""
        ledger = self._member.ledger
        return PoolVersion(
            job_id=self._job_id,
            version=ledger.version,
            step_count=ledger.step_count,
            token_count=ledger.token_count,
            budget_changes=list(ledger.budget_changes),
            arithmetic_history=ledger.arithmetic_history,
            setting_changes=ledger.setting_changes,
            reverts=ledger.reverts,
            history_id=self._member.lineage_id,
            timeline=ledger.control.timeline,
        )
