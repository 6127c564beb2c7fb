"""Runs the rounds of an epoch on one member, and answers the steps and commands in them.

Rounds overlap only in memory: while a round exchanges its tiles, persists and commits, the next one's
computation runs on the staged weights. Before that commit it only announces its steps (journal/0145).
"""

import asyncio
from collections.abc import Sequence
from functools import partial

from splittune.common.concurrency import cancel_tasks, get_time, run_until_first
from splittune.protocol.control import Command
from splittune.protocol.messages import RefusalCause, Rejection, RejectionCause
from splittune.protocol.step_records import StepRecords
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.placement import place_tiles
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.interface import PendingStep, RoundReport
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS, StateTransfer
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.channel import RoundChannel
from splittune.replication.rounds.computation import Computation
from splittune.replication.rounds.plan import RoundPlan, Verdict
from splittune.replication.rounds.stragglers import Demotion, DemotionPolicy

_VERDICT_OUTCOMES: dict[int, RefusalCause | Rejection] = {
    Verdict.PAUSED: RefusalCause.PAUSED,
    Verdict.FINISHED: RefusalCause.FINISHED,
    Verdict.STALE: RefusalCause.STALE,
    Verdict.REVOKED: Rejection(cause=RejectionCause.REVOKED, message="the device is revoked"),
}


class EpochRunner:
    def __init__(self, context: MemberContext, transfer: StateTransfer) -> None:
        self.aborted_round_count = 0
        self.is_between_rounds = True
        self.logged_epoch = 0  # See `Heartbeat.logged_epoch`.
        self._eviction_deadline = 0.0
        self._context = context
        self._transfer = transfer
        self._is_suspended = False
        self._attempt: RoundAttempt | None = None  # Kept until its outcome is known.
        self._next_computation: Computation | None = None  # Its round has not started.
        self._earliest_take_time = 0.0
        # A command's future receives the version that contains it, or None if the outcome is unknown.
        self._commands: dict[asyncio.Future[int | None], list[Command]] = {}
        self._proposed_commands: list[asyncio.Future[int | None]] = []

    @property
    def is_evicted_as_slow(self) -> bool:
        """Whether this member asks to leave. That expires, in case the others cannot continue without it."""
        return get_time() < self._eviction_deadline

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
        context = self._context
        taken_steps = [
            step for work in (self._attempt, self._next_computation) if work for step in work.steps
        ]
        for step in (*taken_steps, *context.step_source.take_steps(context.replica.ledger.version)):
            step.set_outcome(RefusalCause.UNAVAILABLE)
        for future in self._get_pending_commands():
            future.set_result(None)

    async def run_epoch(self, record: PoolRecord) -> None:
        """Run rounds until the epoch ends. Raises if this member has to abort one."""
        context = self._context
        placement = place_tiles(
            context.replica.trainer.tile_sizes, [member.zone for member in record.members]
        )
        epoch, policy = (
            record.epoch,
            DemotionPolicy([member.member_id for member in record.members], record.get_peak_member_count()),
        )
        try:
            await self._load_state(record)
            self._earliest_take_time = get_time()
            while record.epoch == epoch:
                self.is_between_rounds = True
                context.signal.notify()
                await self._wait_for_round(record)
                self.is_between_rounds = False
                context.activity.record_progress()
                record = await self._run_round(record, placement, policy)
        finally:
            self.is_between_rounds = True
            await self._discard_next_computation()

    async def resolve_attempt(self, record: PoolRecord) -> None:
        """Apply the last attempt if record commits it, and discard it if record fences it."""
        context, attempt = self._context, self._attempt
        if attempt is None:
            return
        if attempt.commit.manifest_hash == record.manifest_hash:
            answer_steps = partial(self._answer_steps, attempt)
            commit = context.replica.commit_round(attempt.version, attempt.updates, answer_steps)
            await context.activity.track_operation(commit)
        elif record.epoch > attempt.epoch:
            # If it was committed and later rounds followed, catching up applies it, and the session
            # table answers its steps.
            await self._discard_next_computation()
            await context.replica.discard_staged()
            self._attempt = None
            self.aborted_round_count += 1
            self._return_unanswered_steps(attempt.steps)

    async def _run_round(
        self, record: PoolRecord, placement: Sequence[tuple[int, ...]], policy: DemotionPolicy
    ) -> PoolRecord:
        """Run and apply the round after record, and return the latest record."""
        computation = self._next_computation or self._start_computation(record, record.version + 1, None)
        self._proposed_commands = self._get_pending_commands()
        commands = [command for future in self._proposed_commands for command in self._commands[future]]
        attempt = RoundAttempt(self._context, record, placement, computation, commands, policy)
        self._attempt, self._next_computation = attempt, None
        overlap = asyncio.create_task(self._overlap_next_round(record, attempt))
        try:
            await attempt.run()
            record = self._context.view.record
            if record.epoch != attempt.epoch:
                overlap.cancel()
            await self.resolve_attempt(record)
            if overlap.done() and not overlap.cancelled():
                overlap.result()
        finally:
            await cancel_tasks([overlap])
        return record

    async def _overlap_next_round(self, record: PoolRecord, attempt: RoundAttempt) -> None:
        """Start the next computation on the weights that attempt stages."""
        if (plan := await attempt.wait_until_draining()) is None:
            return
        await self._wait_for_take_time()
        context = self._context
        mailbox = context.peers.get_mailbox(attempt.epoch, attempt.version + 1)
        if not mailbox:
            await run_until_first(
                context.step_source.wait_for_steps(), context.signal.wait_until(lambda: mailbox)
            )
        if not self._is_suspended:
            self._start_computation(record, attempt.version + 1, plan)

    def _start_computation(
        self, record: PoolRecord, version: int, parent_plan: RoundPlan | None
    ) -> Computation:
        """Take the steps of the round that produces version."""
        context = self._context
        self._earliest_take_time = get_time() + context.settings.min_round_seconds
        self._next_computation = Computation(context, RoundChannel(context, record, version), parent_plan)
        return self._next_computation

    async def _discard_next_computation(self) -> None:
        computation, self._next_computation = self._next_computation, None
        if computation:
            self._return_unanswered_steps(computation.steps)
            await computation.cancel()

    async def _load_state(self, record: PoolRecord) -> None:
        """Wait, without limit, until the replica is at record.version."""
        context, transfer = self._context, self._transfer
        self.is_between_rounds = False
        context.activity.record_progress()
        # A later version means that the epoch has ended, and this task is about to be cancelled.
        while context.replica.version != record.version:
            if not await transfer.catch_up(record) or context.replica.version != record.version:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _wait_for_take_time(self) -> None:
        if self._earliest_take_time > get_time():
            await asyncio.sleep(self._earliest_take_time - get_time())

    async def _wait_for_round(self, record: PoolRecord) -> None:
        context = self._context
        context.peers.discard_mailboxes_before(record.epoch, record.version + 1)
        mailbox = context.peers.get_mailbox(record.epoch, record.version + 1)
        if not self._next_computation:
            await self._wait_for_take_time()
            # An epoch's first round restores the copy count, so it does not wait for steps.
            if record.commit_epoch == record.epoch and not mailbox:
                await run_until_first(
                    context.step_source.wait_for_steps(),
                    context.signal.wait_until(lambda: mailbox or self._get_pending_commands()),
                )
        await context.signal.wait_until(lambda: not self._is_suspended)

    def _answer_steps(self, attempt: RoundAttempt, records: StepRecords) -> None:
        """Finish a committed attempt that the ledger has applied."""
        replica = self._context.replica
        self._attempt = None
        self.logged_epoch = attempt.epoch
        if attempt.demotion is Demotion.EVICTED:
            self._eviction_deadline = get_time() + self._context.settings.lag_timeout_seconds
        # Outcomes wait for the commit even for refused steps: it proves that the ledger was current.
        verdicts = dict(zip(attempt.computation.proposed_steps, attempt.verdicts, strict=True))
        # If `roll_forward` committed the round without all copies, the next round answers its steps.
        for step in () if self._context.view.record.lacks_copies else attempt.steps:
            answer = replica.ledger.check_sequence(step.device_key, step.sequence, step.chain_hash)
            if outcome := answer or _VERDICT_OUTCOMES.get(verdicts.get(step, Verdict.DUPLICATE)):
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
                compute_seconds=attempt.computation.report.busy_seconds,
                phase_seconds=attempt.phase_seconds,
                is_demoted=attempt.demotion >= Demotion.NO_STEPS,
            )
        )

    def _get_pending_commands(self) -> list[asyncio.Future[int | None]]:
        return [future for future in self._commands if not future.done()]

    def _return_unanswered_steps(self, steps: Sequence[PendingStep]) -> None:
        if unanswered_steps := [step for step in steps if not step.outcome.done()]:
            self._context.step_source.return_steps(unanswered_steps)
