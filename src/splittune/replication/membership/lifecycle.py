"""The state of one member, and its transitions: it runs epochs, and catches up outside them."""

import asyncio
import logging
import random
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from enum import Enum, auto
from functools import partial

from splittune.common.concurrency import cancel_tasks, get_time, run_all, run_until_first
from splittune.replication.context import MemberContext
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS, StateTransfer
from splittune.replication.recovery.log_replay import resolve_digest_tie
from splittune.replication.rounds.attempt import DigestTieError
from splittune.replication.rounds.commit import RoundAbortedError, StateDigestError
from splittune.replication.rounds.runner import EpochRunner, MemberLagError

_MAX_JOIN_BACKOFF_SECONDS = 60.0
_logger = logging.getLogger(__name__)


class Phase(Enum):
    CATCHING_UP = auto()  # Initially, and after an eviction.
    CAUGHT_UP = auto()  # It may join an epoch, or is in one.
    STOPPED = auto()


@dataclass(frozen=True, kw_only=True)
class LifecycleState:
    phase: Phase = Phase.CATCHING_UP
    is_leaving: bool = False
    failed_epoch: int | None = None  # The last epoch in which this member aborted a round.
    disk_error: str = ""
    join_time: float = 0.0  # Until then it joins only a pool that cannot run without it.

    @property
    def is_caught_up(self) -> bool:
        return self.phase is Phase.CAUGHT_UP


class Lifecycle:
    def __init__(
        self,
        context: MemberContext,
        runner: EpochRunner,
        transfer: StateTransfer,
        rng: random.Random,
    ) -> None:
        self._state = LifecycleState()
        self._context = context
        self._runner = runner
        self._transfer = transfer
        self._rng = rng
        self._join_backoff_seconds = 0.0
        self._has_digest_tie = False
        self._evicted_epoch = 0  # The last one from which this member was evicted.

    @property
    def state(self) -> LifecycleState:
        return self._state

    def request_leave(self) -> None:
        self._set_state(replace(self._state, is_leaving=True))

    def stop(self) -> None:
        self._set_state(replace(self._state, phase=Phase.STOPPED))

    async def follow_pool(self, update_availability: Callable[[], None]) -> None:
        """Run until cancelled. Calls update_availability when an epoch starts or ends on this member."""
        await run_until_first(self._watch_evictions(), self._follow_epochs(update_availability))

    async def _watch_evictions(self) -> None:
        """A separate task, because a hung call blocks `_follow_epochs` while the heartbeats continue."""
        context = self._context
        while True:
            previous = context.view.record
            await context.signal.wait_until(partial(self._has_ended, previous.epoch))
            if context.info in previous.members and context.info not in context.view.record.members:
                _logger.info("epoch %d does not include this member", context.view.record.epoch)
                self._record_eviction(previous.epoch)

    def _has_ended(self, epoch: int) -> bool:
        return self._context.view.record.epoch > epoch

    async def _follow_epochs(self, update_availability: Callable[[], None]) -> None:
        context, runner = self._context, self._runner
        while True:
            record = context.view.record
            context.peers.discard_mailboxes_before(record.epoch, 0)
            await runner.resolve_rounds(record)
            if context.disk.error:
                self._set_state(replace(self._state, disk_error=f"the disk failed: {context.disk.error}"))
            if context.info not in record.members or self._state.failed_epoch == record.epoch:
                await self._catch_up(record)
            elif self._state.is_caught_up and not self._state.disk_error:
                update_availability()
                await self._run_epoch(record)
                update_availability()
            else:  # The epoch was formed from an outdated heartbeat.
                self._set_state(replace(self._state, failed_epoch=record.epoch))

    async def _catch_up(self, record: PoolRecord) -> None:
        context = self._context
        if self._has_digest_tie:
            self._has_digest_tie = False
            await resolve_digest_tie(context, record)
        phase = Phase.CAUGHT_UP if await self._transfer.catch_up(record) else Phase.CATCHING_UP
        self._set_state(replace(self._state, phase=phase))
        await context.view.wait_for_change(record, RETRY_INTERVAL_SECONDS)
        if self._state.disk_error and not context.disk.error:
            with suppress(OSError):
                await context.log.probe_disk()
                self._set_state(replace(self._state, disk_error=""))

    async def _run_epoch(self, record: PoolRecord) -> None:
        context = self._context
        member_ids = ", ".join(member.member_id for member in record.members)
        _logger.info("epoch %d starts at version %d with %s", record.epoch, record.version, member_ids)
        task = asyncio.create_task(self._run_rounds(record))
        task.add_done_callback(lambda _: context.signal.notify())
        try:
            await context.signal.wait_until(
                lambda: task.done() or self._has_ended(record.epoch) or context.disk.error
            )
            async with context.replica.lock:  # The runner must also close a round that it has applied.
                if task.done():
                    task.result()
                await cancel_tasks([task])
            if context.view.record.epoch == record.epoch:
                raise OSError(context.disk.error)
        except (RoundAbortedError, MetadataUnavailableError, OSError) as error:
            _logger.warning("aborting the round in epoch %d: %s", record.epoch, error)
            self._set_state(replace(self._state, failed_epoch=record.epoch))
            if isinstance(error, StateDigestError):
                self._record_eviction(record.epoch)
                self._has_digest_tie = isinstance(error, DigestTieError)
                context.replica.invalidate_state()
                context.committed_log.report_damage()  # Its last snapshot may hold that state.
            elif isinstance(error, MemberLagError):
                self._record_eviction(record.epoch)
            elif isinstance(error, OSError):
                self._record_eviction(record.epoch)
                self._set_state(replace(self._state, disk_error=f"the disk failed: {error}"))
        finally:
            await cancel_tasks([task])

    async def _run_rounds(self, record: PoolRecord) -> None:
        await self._transfer.optimizer_state.unify_states(record)
        await run_all([self._runner.run_epoch(record), self._transfer.optimizer_state.release_states(record)])

    def _record_eviction(self, epoch: int) -> None:
        """Delay the next request to join, exponentially longer after each recent eviction."""
        if epoch == self._evicted_epoch:
            return
        self._evicted_epoch = epoch
        self._context.peers.links.discard_replies()
        if get_time() > self._state.join_time + _MAX_JOIN_BACKOFF_SECONDS:
            self._join_backoff_seconds = 0.0
        # A lagging member has stalled the pool, and may do so again. busy_seconds also counts a pause,
        # for most of which the pool did not wait.
        stall_seconds = min(self._context.activity.busy_seconds, self._context.settings.lag_timeout_seconds)
        if epoch - self._context.view.record.commit_epoch > 1:  # It may have blocked these epochs.
            stall_seconds = 2 * self._context.settings.lag_timeout_seconds
        backoff_seconds = max(2 * self._join_backoff_seconds, 2 * stall_seconds, 0.5)
        self._join_backoff_seconds = min(backoff_seconds, _MAX_JOIN_BACKOFF_SECONDS)
        join_time = get_time() + self._join_backoff_seconds * self._rng.uniform(0.75, 1.0)
        self._set_state(replace(self._state, phase=Phase.CATCHING_UP, join_time=join_time))

    def _set_state(self, state: LifecycleState) -> None:
        if state != self._state:
            self._state = state
            self._context.signal.notify()
            self._context.peers.membership_signal.notify()
