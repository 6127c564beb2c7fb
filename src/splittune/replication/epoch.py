"""Runs the rounds of an epoch on one member, and answers the steps and commands in them."""

import asyncio
import logging
from collections.abc import Sequence

from splittune.common.buffers import Buffer
from splittune.protocol.control import Command
from splittune.protocol.messages import RefusalCause, Rejection, RejectionCause
from splittune.replication.catch_up import StateTransfer
from splittune.replication.context import MemberContext
from splittune.replication.interface import PendingStep, RoundReport
from splittune.replication.placement import place_tiles
from splittune.replication.planning import Verdict
from splittune.replication.records import PoolRecord
from splittune.replication.transaction import RoundAttempt
from splittune.replication.waiting import get_time, run_until_first

RETRY_INTERVAL_SECONDS = 0.2
_VERDICT_OUTCOMES: dict[int, RefusalCause | Rejection] = {
    Verdict.PAUSED: RefusalCause.PAUSED,
    Verdict.FINISHED: RefusalCause.FINISHED,
    Verdict.STALE: RefusalCause.STALE,
    Verdict.REVOKED: Rejection(cause=RejectionCause.REVOKED, message="the device is revoked"),
}
_logger = logging.getLogger(__name__)


class EpochRunner:
    def __init__(self, context: MemberContext, transfer: StateTransfer) -> None:
        self.aborted_round_count = 0
        self.is_between_rounds = True
        self.logged_epoch = 0  # See `Heartbeat.logged_epoch`.
        self._context = context
        self._transfer = transfer
        self._is_suspended = False
        self._attempt: RoundAttempt | None = None  # Kept until its outcome is known.
        self._optimizer_states: dict[int, Buffer] = {}
        self._optimizer_version = 0
        self._optimizer_wait_seconds = 0.0  # For the states of _optimizer_version, over all epochs.
        # A command's future receives the version that contains it, or None if the outcome is unknown.
        self._commands: dict[asyncio.Future[int | None], list[Command]] = {}
        self._proposed_commands: list[asyncio.Future[int | None]] = []

    def set_suspended(self, is_suspended: bool) -> None:
        """While suspended, this member joins no new round, so no member starts computing one."""
        if is_suspended != self._is_suspended:
            self._is_suspended = is_suspended
            self._context.signal.notify()

    async def execute_command(self, command: Command) -> int | None:
        """Return the version that contains command, or None if the outcome is unknown."""
        version = await self._commit_commands([command])
        # A round without steps writes no history, so only the next round's log entry proves its commit.
        # Without that proof, restoring the metadata store from a backup would silently undo command.
        is_proven = version is not None and await self._commit_commands([]) is not None
        return version if is_proven else None

    async def _commit_commands(self, commands: list[Command]) -> int | None:
        future: asyncio.Future[int | None] = asyncio.get_running_loop().create_future()
        self._commands[future] = commands
        self._context.signal.notify()
        try:
            return await future
        finally:
            del self._commands[future]

    def refuse_pending_work(self) -> None:
        """Tell waiting clients to retry on another member. Proposed work may still commit."""
        proposed_steps = self._attempt.steps if self._attempt else []
        for step in (*proposed_steps, *self._context.step_source.take_steps()):
            step.set_outcome(RefusalCause.UNAVAILABLE)
        for future in self._get_pending_commands():
            future.set_result(None)

    async def run_epoch(self, record: PoolRecord) -> None:
        """Run rounds until the epoch ends. Raises if this member has to abort one."""
        context = self._context
        placement = place_tiles(
            context.replica.trainer.tile_sizes, [member.zone for member in record.members]
        )
        epoch = record.epoch
        try:
            await self._load_state(record, placement)
            next_start_time = get_time()
            while record.epoch == epoch:
                self.is_between_rounds = True
                context.signal.notify()
                await self._wait_for_round(record, next_start_time)
                self.is_between_rounds = False
                context.activity.record_progress()
                next_start_time = get_time() + context.settings.min_round_seconds
                self._proposed_commands = self._get_pending_commands()
                commands = [
                    command for future in self._proposed_commands for command in self._commands[future]
                ]
                steps = context.step_source.take_steps()
                self._attempt = RoundAttempt(context, record, placement, steps, commands)
                await self._attempt.run(self._optimizer_states)
                record = context.view.record
                await self.resolve_attempt(record)
        finally:
            self.is_between_rounds = True

    async def resolve_attempt(self, record: PoolRecord) -> None:
        """Apply the last attempt if record commits it, and discard it if record fences it."""
        attempt = self._attempt
        if attempt is None:
            return
        if attempt.manifest_hash == record.manifest_hash:
            await self._context.activity.track_operation(self._apply_attempt(attempt))
        elif record.epoch > attempt.epoch:
            # If it was committed and later rounds followed, catching up applies it, and the session
            # table answers its steps.
            self._attempt = None
            self.aborted_round_count += 1
            self._return_unanswered_steps(attempt.steps)

    async def _load_state(self, record: PoolRecord, placement: Sequence[tuple[int, ...]]) -> None:
        """Wait until the replica and the owned tiles' optimizer states are at record.version.

        Weights are awaited without limit. An optimizer state is replaceable, so after a timeout it is left
        out, and the next round resets it.
        """
        context, transfer = self._context, self._transfer
        rank = record.members.index(context.info)
        owned_tiles = [index for index, holders in enumerate(placement) if holders[0] == rank]
        if self._optimizer_version != record.version:
            self._set_optimizer_states({}, record.version)
        self.is_between_rounds = False
        context.activity.record_progress()
        # A later version means that the epoch has ended, and this task is about to be cancelled.
        while context.replica.version != record.version:
            if not await transfer.catch_up(record) or context.replica.version != record.version:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        start_time = get_time()
        while not await transfer.fetch_optimizer_states(record, owned_tiles, self._optimizer_states):
            if self._optimizer_wait_seconds >= context.settings.optimizer_state_timeout_seconds:
                transfer.missing_data = ""
                return
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            # Holders cannot start without the metadata store, and nobody was asked while this process paused.
            if context.view.is_settled:
                elapsed_seconds = get_time() - start_time
                self._optimizer_wait_seconds += min(elapsed_seconds, context.settings.lag_timeout_seconds)
            start_time = get_time()

    def _set_optimizer_states(self, states: dict[int, Buffer], version: int) -> None:
        self._optimizer_states, self._optimizer_version, self._optimizer_wait_seconds = states, version, 0.0

    async def _wait_for_round(self, record: PoolRecord, earliest_start_time: float) -> None:
        context = self._context
        context.peers.discard_mailboxes_before(record.epoch, record.version + 1)
        mailbox = context.peers.get_mailbox(record.epoch, record.version + 1)
        if earliest_start_time > get_time():
            await asyncio.sleep(earliest_start_time - get_time())
        # An epoch's first round restores the copy count, so it does not wait for steps.
        if record.commit_epoch == record.epoch and not mailbox:
            await run_until_first(
                context.step_source.wait_for_steps(),
                context.signal.wait_until(lambda: mailbox or self._get_pending_commands()),
            )
        await context.signal.wait_until(lambda: not self._is_suspended)

    async def _apply_attempt(self, attempt: RoundAttempt) -> None:
        replica = self._context.replica
        async with replica.lock:
            records = await replica.apply_round(attempt.version, attempt.updates)
        self._attempt = None
        self._set_optimizer_states(attempt.optimizer_states, attempt.version)
        self.logged_epoch = attempt.epoch
        if attempt.reset_tiles:
            _logger.warning(
                "no disk had the optimizer state of version=%d for tiles %s; they continue with a fresh one, "
                "and no acked step is lost",
                attempt.version - 1,
                attempt.reset_tiles,
            )
        # Outcomes wait for the commit even for refused steps: it proves that the ledger was current.
        for step, verdict in zip(attempt.steps, attempt.verdicts, strict=True):
            answer = replica.ledger.check_sequence(step.device_key, step.sequence, step.chain_hash)
            if outcome := answer or _VERDICT_OUTCOMES.get(verdict):
                step.set_outcome(outcome)
        self._return_unanswered_steps(attempt.steps)
        for future in self._proposed_commands:
            if not future.done():
                future.set_result(attempt.version)
        attempt.end_phase("apply")
        attempt.phase_seconds.setdefault("commit", 0.0)  # Absent if the epoch ended during that phase.
        self._context.step_source.record_round(
            RoundReport(
                version=attempt.version,
                records=records,
                local_step_count=len(attempt.admitted_steps),
                local_token_count=sum(step.payload.token_count for step in attempt.admitted_steps),
                is_size_limited=attempt.is_size_limited and not replica.ledger.is_finished,
                phase_seconds=attempt.phase_seconds,
            )
        )

    def _get_pending_commands(self) -> list[asyncio.Future[int | None]]:
        return [future for future in self._commands if not future.done()]

    def _return_unanswered_steps(self, steps: Sequence[PendingStep]) -> None:
        if unanswered_steps := [step for step in steps if not step.outcome.done()]:
            self._context.step_source.return_steps(unanswered_steps)
