"""Stops the pool when a ticket proves that it has lost commits, as after a rollback of all disks and of etcd.

A server signs a ticket only for a committed version, and for a list of acks that this version contains. So
the pool has lost commits if a linearizable read shows an earlier version, or another list for that device.
The list remains evidence after the pool has passed the ticket's version again. A list without a signature
proves nothing, since a device could invent it (journal/0320).
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable

from splittune.common.concurrency import ChangeSignal
from splittune.common.signing import Ticket
from splittune.protocol.control import RecordRollback, get_access_version
from splittune.protocol.messages import Rejection, RejectionCause
from splittune.replication.formats.ticket_evidence import store_ticket_position
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.member import Member
from splittune.replication.ports import MetadataStore, MetadataUnavailableError

_RETRY_SECONDS = 0.2
_STORE_TIMEOUT_SECONDS = 5.0
_logger = logging.getLogger(__name__)


class RollbackDetector:
    def __init__(self, member: Member, wait_until_current: Callable[[], Awaitable[None]]) -> None:
        self._member = member
        self._wait_until_current = wait_until_current
        self._commands: asyncio.Queue[RecordRollback | None] = asyncio.Queue()  # None: no new stop.
        self._reported_timeline: int | None = None
        self._ticket_position = (0, 0)  # The latest (timeline, version) that was evidence.
        self._stored_position = (0, 0)
        self._store_signal = ChangeSignal()

    @property
    def is_pool_stopped(self) -> bool:
        """Whether this server knows a rollback that no operator has confirmed."""
        is_reported = self._reported_timeline == self._member.ledger.control.timeline
        return is_reported or bool(self._member.get_rollback_evidence())

    @property
    def has_uncommitted_evidence(self) -> bool:
        """Whether the pool has yet to record a rollback that this server knows. It must serve no device."""
        if self._member.get_pending_rollback():
            return True
        return self._reported_timeline == self._member.ledger.control.timeline

    async def check_ticket(self, device_id: str, ticket: Ticket, *, is_diverged: bool) -> None:
        """Start to stop the pool if ticket proves a rollback. Raises PoolUnavailableError.

        During a stop, it stores the position of a later ticket, which a remedy must then reach.
        is_diverged says whether the pool rejects the device's current list. Otherwise that list, which
        extends the ticket's, needs no second comparison.
        """
        position = ticket.timeline, ticket.version
        if not self._find_evidence(ticket, is_diverged) or (
            self.is_pool_stopped and position <= self._stored_position
        ):
            return
        await self._wait_until_current()  # This server may only lag behind the one that signed the ticket.
        if not (evidence := self._find_evidence(ticket, is_diverged)):
            return
        if self.is_pool_stopped:
            if position > self._ticket_position:
                self._ticket_position = position
                self._commands.put_nowait(None)
            # An operator may stop the servers right after the refusal.
            await self._store_signal.wait_until(
                lambda: position <= self._stored_position, _STORE_TIMEOUT_SECONDS
            )
        elif not self.has_uncommitted_evidence:
            self._ticket_position = max(self._ticket_position, position)
            self._reported_timeline = self._member.ledger.control.timeline
            command = RecordRollback(
                previous_timeline=self._reported_timeline,
                timeline=max(ticket.timeline + 1, time.time_ns()),
                evidence=f"{device_id=} has a ticket that the pool signed {evidence}",
            )
            self._commands.put_nowait(command)

    async def commit_evidence_forever(self, metadata: MetadataStore) -> None:
        while True:
            if command := await self._commands.get():
                _logger.error("stopping the pool, which has lost acked steps: %s", command.evidence)
            while True:
                with contextlib.suppress(PoolUnavailableError, MetadataUnavailableError):
                    await store_ticket_position(metadata, position := self._ticket_position)
                    self._stored_position = position
                    self._store_signal.notify()
                    if not command or command.previous_timeline != self._member.ledger.control.timeline:
                        break
                    await self._member.execute_command(command)
                await asyncio.sleep(_RETRY_SECONDS)

    def _find_evidence(self, ticket: Ticket, is_diverged: bool) -> str:
        """Return what ticket attests and this server's ledger lacks, or an empty string."""
        ledger = self._member.ledger
        control, last_version = ledger.control, ledger.version
        if ticket.timeline < control.timeline:
            limit = self._member.get_ticket_limit()
            if limit and (version := limit.find_exceeded_version(ticket.timeline, ticket.version)):
                return f"at version={ticket.version}, but the pool was recovered at {version=}"
            if not control.rollback_evidence:  # An operator has chosen this history.
                return ""
            last_version = get_access_version(control) - 1  # The last one before the stop.
        if ticket.timeline > control.timeline:
            return "after a rollback or a restore of which it has no record"
        if ticket.version > last_version:
            return f"at version={ticket.version}, but the pool was back at version={last_version}"
        if is_diverged:
            result = ledger.check_sequence(ticket.device_key, ticket.sequence, ticket.chain_hash)
            if isinstance(result, Rejection) and result.cause is RejectionCause.DIVERGED:
                return (
                    f"at version={ticket.version}, after {ticket.sequence - 1} acks that the pool now lacks"
                )
        return ""
