"""Linearizable reads of the member's state. Each raises PoolUnavailableError instead of an old answer."""

import asyncio
from dataclasses import dataclass

import numpy as np

from splittune.engine.trainer import EngineTrainer
from splittune.model.weight_arrays import WeightArrays
from splittune.protocol.messages import HistoryPage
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
        self._copy: BackWeights | None = None
        self._copy_lock = asyncio.Lock()

    async def read_version(self) -> PoolVersion:
        await self._member.wait_until_current()
        return self._get_local_version()

    async def read_weights(self) -> BackWeights:
        """Concurrent and repeated reads of one version share a copy."""
        min_version = await self._member.wait_until_current()
        async with self._copy_lock:
            if self._copy is None or self._copy.pool_version.version < min_version:
                self._copy = None
                async with self._member.hold_version():
                    pool_version = self._get_local_version()
                    export = asyncio.create_task(self._trainer.export_weights(is_averaged=True))
                    # Once the task has started, the trainer runs writes after it. Acks need not wait.
                    await asyncio.sleep(0)
                self._copy = BackWeights(pool_version, await export)
            return self._copy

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
        return await self._member.history.read_device_steps(device_key, after_sequence, cursor, limit)

    async def read_history(self, device_key: int, after_sequence: int, cursor: int | None) -> HistoryPage:
        await self._member.wait_until_current()
        # Nothing is awaited between here and the history's own lookup, so both read one session.
        [session] = self._member.ledger.get_sessions(np.array([device_key], np.uint64))
        records, next_cursor = await self._member.history.read_device_steps(
            device_key, after_sequence, cursor, _HISTORY_PAGE_SIZE
        )
        return HistoryPage(
            acks=[build_ack(self._job_id, record) for record in records],
            next_cursor=next_cursor,
            chain_hash=session["chain_hash"].tobytes() if cursor is None else None,
        )

    def _get_local_version(self) -> PoolVersion:
        ledger = self._member.ledger
        return PoolVersion(
            job_id=self._job_id,
            version=ledger.version,
            step_count=ledger.step_count,
            token_count=ledger.token_count,
            budget_changes=list(ledger.budget_changes),
            arithmetic_history=ledger.arithmetic_history,
        )
