"""Saves a generation of the checkpoints at intervals, and drops the expired ones (journal/1380).

The timer is replicated state, which one member advances by its monotonic clock. A restart therefore loses at
most one poll's time, and neither a downtime nor a wrong wall clock adds any.
"""

import asyncio
import itertools
import logging

from splittune.common.concurrency import get_time
from splittune.protocol.checkpoint_catalog import GenerationTimer
from splittune.protocol.control import AddGeneration, AdvanceGenerationTimer, DropGeneration, get_catalog
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.member import Member
from splittune.server.checkpoints.replicator import CheckpointReplicator

_logger = logging.getLogger(__name__)
_POLLS_PER_INTERVAL = 8
_MAX_POLL_SECONDS = 600.0


class GenerationKeeper:
    def __init__(self, member: Member, replicator: CheckpointReplicator, interval_seconds: float) -> None:
        self._member = member
        self._replicator = replicator
        self._interval_seconds = interval_seconds

    async def maintain_generations(self) -> None:
        """Run forever. With interval_seconds=0, the existing generations stay as they are."""
        if not self._interval_seconds:
            await asyncio.Event().wait()
        poll_seconds = min(self._interval_seconds / _POLLS_PER_INTERVAL, _MAX_POLL_SECONDS)
        start_time = get_time()
        while True:
            was_due = self._is_responsible() and self._has_new_steps()
            await asyncio.sleep(poll_seconds)
            previous_time, start_time = start_time, get_time()
            try:
                if self._is_responsible():
                    if was_due and self._has_new_steps():
                        await self._advance_timer(start_time - previous_time)
                    await self._drop_expired_generations()
            except (PoolUnavailableError, OSError) as error:
                _logger.warning("cannot update the generations of the checkpoints: %s", error)

    def _get_timer(self) -> GenerationTimer:
        return get_catalog(self._member.ledger.control).timer

    def _is_responsible(self) -> bool:
        """Each save and each failure passes the task to the next member, which spreads the first copies."""
        if not self._member.is_serving or self._member.get_rollback_evidence():
            return False
        status, timer = self._member.get_status(), self._get_timer()
        member_ids = sorted(info.member_id for info in status.members)
        index = (timer.generation_count + timer.failure_count) % len(member_ids)
        return member_ids[index] == status.member_id

    def _has_new_steps(self) -> bool:
        """A command is itself a version, so only the step count shows whether the weights have changed."""
        ledger = self._member.ledger
        is_paused = ledger.control.is_paused or ledger.control.is_access_unconfirmed
        return not is_paused and ledger.step_count > self._get_timer().step_count

    async def _advance_timer(self, seconds: float) -> None:
        after_version, is_failure = self._member.ledger.version, False
        if self._get_timer().elapsed_seconds + seconds >= self._interval_seconds:
            try:
                async with self._replicator.save_latest() as checkpoint:
                    await self._member.execute_command(AddGeneration(checkpoint, after_version=after_version))
                return
            except (PoolUnavailableError, OSError) as error:
                _logger.warning("cannot save a generation of the checkpoints: %s", error)
                is_failure = True
        command = AdvanceGenerationTimer(seconds, is_failure, after_version=after_version)
        await self._member.execute_command(command)

    async def _drop_expired_generations(self) -> None:
        """An expired generation substitutes for the next one while that lacks copies."""
        catalog = get_catalog(self._member.ledger.control)
        for entry, successor in itertools.pairwise(catalog.list_generations()):
            if catalog.is_expired(entry):
                try:
                    await self._replicator.confirm_copies(successor)
                except PoolUnavailableError as error:
                    _logger.warning("keeping the expired checkpoint of version=%d: %s", entry.version, error)
                else:
                    await self._member.execute_command(DropGeneration(entry.version, successor.version))
