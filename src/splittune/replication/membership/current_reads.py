"""Reads of the replica that contain every acked step, and none that lacks its copies (P4)."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from splittune.protocol.messages import Ack, Rejection
from splittune.replication.context import MemberContext
from splittune.replication.interface import PoolMismatchError, PoolUnavailableError
from splittune.replication.lineage.read_quorum import wait_for_read_quorum
from splittune.replication.membership.lifecycle import Lifecycle
from splittune.replication.membership.supervisor import Supervisor
from splittune.replication.ports import MetadataUnavailableError


class CurrentReads:
    def __init__(self, context: MemberContext, lifecycle: Lifecycle, supervisor: Supervisor) -> None:
        self._context = context
        self._ledger = context.replica.ledger
        self._lifecycle = lifecycle
        self._supervisor = supervisor

    async def wait_until_current(self) -> int:
        """Return this member's version once it includes every step acked before the call."""
        context = self._context

        def can_trust_store() -> bool:
            # A server that can prove a restore of the metadata store gets time to fence it.
            return context.info in context.view.record.members or context.view.has_grace_period_elapsed

        # A server can catch up from its own disk before its first poll of the store has ended.
        is_store_reachable = context.view.is_connected or not context.view.has_polled
        if self._lifecycle.state.is_caught_up and is_store_reachable and not can_trust_store():
            await context.signal.wait_until(can_trust_store, context.settings.lag_timeout_seconds)
        if not (self._lifecycle.state.is_caught_up and can_trust_store()):
            raise PoolUnavailableError(self._supervisor.unavailable_reason)
        await wait_for_read_quorum(context)
        try:
            version = (await context.view.read_record()).version
        except (MetadataUnavailableError, PoolMismatchError) as error:
            raise PoolUnavailableError(str(error)) from error
        if not await context.signal.wait_until(
            lambda: (own_version := context.replica.readable_version) is not None and own_version >= version,
            context.settings.lag_timeout_seconds,
        ):
            raise PoolUnavailableError(f"this server has not reached the committed version={version}")
        if not await context.signal.wait_until(self._has_all_copies, context.settings.lag_timeout_seconds):
            raise PoolUnavailableError(f"the pool is restoring the copies of version={self._ledger.version}")
        return self._ledger.version

    def check_sequence(self, device_key: int, sequence: int, chain_hash: bytes) -> Ack | Rejection | None:
        """See `Ledger.check_sequence`. Withholds an ack that lacks copies; a round then answers the retry."""
        result = self._ledger.check_sequence(device_key, sequence, chain_hash)
        return None if isinstance(result, Ack) and not self._has_all_copies() else result

    @asynccontextmanager
    async def hold_version(self) -> AsyncIterator[int]:
        """Keep the weights and the ledger unchanged. The whole pool waits meanwhile."""
        async with self._context.replica.lock:
            version = self._context.replica.version
            if version is None or not self._lifecycle.state.is_caught_up:
                raise PoolUnavailableError("this server is copying the committed state")
            yield version

    def _has_all_copies(self) -> bool:
        return self._context.view.record.has_all_copies(self._ledger.version)
