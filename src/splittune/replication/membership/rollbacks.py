"""A rollback is first requested in the pool's record, and then committed to the ledger."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from splittune.protocol.control import Command, RecordRollback
from splittune.replication.context import MemberContext
from splittune.replication.formats.pool_record import TicketLimit
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS


class Rollbacks:
    def __init__(self, context: MemberContext) -> None:
        self._context = context
        self._ledger = context.replica.ledger

    def get_rollback_evidence(self) -> str:
        """Return the evidence of an unconfirmed rollback, even before the members have committed it."""
        command = self.get_pending_rollback()
        return self._ledger.control.rollback_evidence or (command.evidence if command else "")

    def get_ticket_limit(self) -> TicketLimit | None:
        """Return None once an operator has confirmed a later rollback."""
        limit, control = self._context.view.record.ticket_limit, self._ledger.control
        return limit if limit and (limit.timeline == control.timeline or control.rollback_evidence) else None

    def get_pending_rollback(self) -> RecordRollback | None:
        """Return the command that the record requires before this member serves any device."""
        command = self._context.view.record.pending_rollback
        return command if command and command.timeline > self._ledger.control.timeline else None

    async def commit_rollbacks_forever(self, execute_command: Callable[[Command], Awaitable[int]]) -> None:
        while True:
            await self._context.signal.wait_until(self.get_pending_rollback)
            if command := self.get_pending_rollback():
                with suppress(PoolUnavailableError):
                    await execute_command(replace(command, previous_timeline=self._ledger.control.timeline))
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
