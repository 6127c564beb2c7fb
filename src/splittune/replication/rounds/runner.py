"""Runs the rounds of an epoch on one member, and answers the steps and commands in them.

Rounds form a pipeline. One task opens a round as soon as its parent has a plan and there is work. Another
commits and applies the open rounds, strictly in order (journal/0242).
"""

import asyncio
from collections import deque
from dataclasses import dataclass
from functools import partial
from typing import NoReturn

from splittune.common.concurrency import cancel_tasks, get_time, run_until_first
from splittune.job.server_cost import get_max_open_round_count
from splittune.protocol.control import REVOCATION_BATCH_SIZE, Command, SetRevoked
from splittune.protocol.messages import RefusalCause, Rejection, RejectionCause
from splittune.protocol.step_records import StepRecords
from splittune.replication.context import MemberContext
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.exchange.timeline import RoundTracer
from splittune.replication.formats.peer_messages import Topic
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.interface import RoundReport
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS, StateTransfer
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.commit import RoundAbortedError, RoundCommit
from splittune.replication.rounds.computation import Computation
from splittune.replication.rounds.epoch import EpochState, RoundEvents
from splittune.replication.rounds.non_finite_steps import NonFiniteSteps, rehash_tiles
from splittune.replication.rounds.plan import AdmissionResult
from splittune.replication.rounds.stragglers import EXTENDED_HOLD_ROUND_COUNT, Demotion, DemotionPolicy

_MAX_OMISSION_COUNT = 2  # After this many consecutive plans without this member, its clients try another.
_MAX_PROPOSED_COMMAND_COUNT = 128  # Every member applies a round's commands on its event loop.
_ADMISSION_OUTCOMES: dict[int | None, RefusalCause | Rejection] = {
    AdmissionResult.PAUSED: RefusalCause.PAUSED,
    AdmissionResult.FINISHED: RefusalCause.FINISHED,
    AdmissionResult.STALE: RefusalCause.STALE,
    AdmissionResult.REVOKED: Rejection(cause=RejectionCause.REVOKED, message="the device is revoked"),
}


class MemberLagError(RoundAbortedError):
    """This member cannot keep up with the commits, which do not wait for it."""


@dataclass
class _OpenRound:
    epoch: int
    attempt: RoundAttempt
    exchange: asyncio.Task[None]
    commit: RoundCommit | None = None  # Set once its parent is applied.


@dataclass
class _PendingCommands:
    commands: list[Command]
    version: int | None = None  # Of the open round for which they are proposed.


class EpochRunner:
    def __init__(self, context: MemberContext, transfer: StateTransfer) -> None:
        self.aborted_round_count = 0
        self.logged_epoch = 0  # See `Heartbeat.logged_epoch`.
        self.policy: DemotionPolicy | None = None  # Of the running epoch.
        self.tracer: RoundTracer | None = None
        self._context = context
        self._transfer = transfer
        self._is_loading = self._is_suspended = False
        self._rounds: deque[_OpenRound] = deque()
        self._computation: Computation | None = None  # Of an aborted round, on the committed weights.
        self._non_finite_steps = NonFiniteSteps()
        self._lag_deadline = 0, 0.0  # A committed version, and the time by which it must be applied.
        # A future receives the version that contains its commands, or None if the outcome is unknown.
        self._commands: dict[asyncio.Future[int | None], _PendingCommands] = {}

    @property
    def is_between_rounds(self) -> bool:
        return self.policy is None or not (self._is_loading or self._rounds)

    @property
    def coordinator_rank(self) -> int:
        return self.policy.coordinator_rank if self.policy else 0

    def list_awaited_member_ids(self) -> frozenset[str]:
        """Return the members whose messages the oldest open round needs next."""
        record = self._context.view.record
        if not self._rounds or self._rounds[0].epoch != record.epoch:
            return frozenset()
        ranks = self._rounds[0].attempt.list_awaited_ranks()
        return frozenset(record.members[rank].member_id for rank in ranks)

    def set_suspended(self, is_suspended: bool) -> None:
        """While the coordinator is suspended, no round opens."""
        if is_suspended != self._is_suspended:
            self._is_suspended = is_suspended
            self._context.signal.notify()

    async def execute_command(self, command: Command) -> int | None:
        """Return the version that contains command, or None if the outcome is unknown."""
        version = await self.commit_commands([command])
        # A round without steps writes no history, so only the next round's log entry proves its commit.
        # Without that proof, restoring the metadata store from a backup would silently undo command.
        is_proven = version is not None and await self.commit_commands([]) is not None
        return version if is_proven else None

    async def commit_commands(self, commands: list[Command]) -> int | None:
        future: asyncio.Future[int | None] = asyncio.get_running_loop().create_future()
        self._commands[future] = _PendingCommands(commands)
        self._context.signal.notify()
        try:
            return await future
        finally:
            del self._commands[future]

    def refuse_pending_work(self) -> None:
        """Tell waiting clients to retry on another member. Proposed work may still commit."""
        steps = [
            step for open_round in self._rounds for step in open_round.attempt.proposer.admission_results
        ]
        steps += self._non_finite_steps.held_steps
        for step in steps + (self._computation.steps if self._computation else []):
            step.set_outcome(RefusalCause.UNAVAILABLE)
        self._context.step_source.refuse_steps(RefusalCause.UNAVAILABLE)
        for future in self._commands:
            if not future.done():
                future.set_result(None)

    async def run_epoch(self, record: PoolRecord) -> None:
        """Run rounds until cancelled. Raises if this member has to abort one. Then call `resolve_rounds`."""
        context = self._context
        state = EpochState(
            settings=context.settings,
            trainer=context.replica.trainer,
            ledger=context.replica.ledger,
            replacements=context.replica.replacements,
            step_source=context.step_source,
            activity=context.activity,
            policy=DemotionPolicy(
                [member.member_id for member in record.members], context.settings.target_round_seconds
            ),
        )
        self.policy, self._is_loading, self._lag_deadline = state.policy, True, (0, 0.0)
        try:
            await self._load_state(record)
            if self._non_finite_steps.needs_confirmation:
                await context.activity.track_operation(rehash_tiles(context.replica, record.version))
                state.empty_version = record.version + 1
            self._is_loading = False
            await run_until_first(self._open_rounds(record, state), self._commit_rounds(record))
        finally:
            self.policy = None
            await cancel_tasks(open_round.exchange for open_round in self._rounds)
            for open_round in self._rounds:
                if computation := open_round.attempt.computation:
                    await computation.cancel()

    async def resolve_rounds(self, record: PoolRecord) -> None:
        """Apply the oldest open round if record commits it, and discard the others."""
        if (
            self._rounds
            and (commit := self._rounds[0].commit)
            and commit.manifest_hash == record.manifest_hash
        ):
            await self._apply_round()
        if not self._rounds:
            return
        # If one of them is committed after all, catching up applies it, and the ledger answers its steps.
        await self._context.replica.discard_staged()
        computation = self._rounds[0].attempt.computation
        if computation and computation.has_succeeded and self._context.replica.version is not None:
            self._computation = computation
        kept_steps = set(self._computation.steps if self._computation else ())
        for open_round in self._rounds:
            if computation := open_round.attempt.computation:
                self._non_finite_steps.add_steps(computation.non_finite_steps)
        kept_steps.update(self._non_finite_steps.held_steps)
        self.aborted_round_count += 1
        self._context.step_source.record_abort()
        while self._rounds:
            attempt = self._rounds.pop().attempt
            attempt.timeline.record_event("abort")
            attempt.finish_trace()
            attempt.proposer.return_steps(
                step for step in attempt.proposer.admission_results if step not in kept_steps
            )
            self._withdraw_commands(attempt.channel.version)

    async def _load_state(self, record: PoolRecord) -> None:
        """Wait, without limit, until the replica is at record.version."""
        context, transfer = self._context, self._transfer
        context.activity.record_progress()
        # A later version means that the epoch has ended, and this task is about to be cancelled.
        while context.replica.version != record.version:
            if not await transfer.catch_up(record) or context.replica.version != record.version:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _open_rounds(self, record: PoolRecord, state: EpochState) -> None:
        context, rank = self._context, record.members.index(self._context.info)
        parent, version, earliest_time, omission_count = RoundEvents(is_complete=True), record.version, 0.0, 0
        max_round_count = get_max_open_round_count(sum(context.replica.trainer.tile_sizes))
        while True:
            version += 1
            channel = RoundChannel(
                context.peers, record, version, rank, state.policy.coordinator_rank, self.tracer
            )
            # An epoch's first round restores the copy count, so it does not wait for steps.
            if version > record.version + 1:
                await run_until_first(
                    self._wait_for_work(channel, earliest_time), self._wait_for_start(channel)
                )
            await context.signal.wait_until(lambda: len(self._rounds) < max_round_count)
            earliest_time = get_time() + context.settings.min_round_seconds
            take_commands = partial(self._take_commands, version)
            attempt = RoundAttempt(state, channel, parent, take_commands, self._pop_computation(version - 1))
            self._rounds.append(
                _OpenRound(record.epoch, attempt, asyncio.create_task(attempt.exchange_tiles()))
            )
            context.activity.record_progress()
            context.signal.notify()
            await attempt.has_plan.wait()
            omission_count = 0 if rank in attempt.plan.step_counts else omission_count + 1
            if omission_count:
                self._withdraw_commands(version)
            if omission_count >= _MAX_OMISSION_COUNT:
                self.refuse_pending_work()
            is_hold_extended = attempt.plan.hold_round_count == EXTENDED_HOLD_ROUND_COUNT
            if is_hold_extended and rank in state.policy.get_ranks_with(Demotion.NO_STEPS):
                # Behind a load balancer it still gets steps, and a round would wait for their gradients.
                context.step_source.refuse_steps(RefusalCause.UNAVAILABLE)
                state.empty_version = version + 1
            parent = attempt.events
            del attempt, channel  # An idle pool would retain the round's uploads and tiles.

    async def _wait_for_work(self, channel: RoundChannel, earliest_time: float) -> None:
        context = self._context

        def has_other_work() -> bool:
            has_commands = any(pending.version is None for pending in self._commands.values())
            return has_commands or Topic.PROPOSAL in channel.mailbox.arrival_times

        await asyncio.sleep(earliest_time - get_time())
        await run_until_first(context.step_source.wait_for_steps(), context.signal.wait_until(has_other_work))
        await context.signal.wait_until(lambda: not self._is_suspended)

    async def _wait_for_start(self, channel: RoundChannel) -> None:
        """Return once the coordinator has opened the round, even if some of its messages are lost."""
        context, topics = self._context, channel.mailbox.arrival_times.keys()
        await context.signal.wait_until(
            lambda: topics - {Topic.PROPOSAL} or context.view.record.version >= channel.version
        )

    def _pop_computation(self, scored_version: int) -> Computation | None:
        computation, self._computation = self._computation, None
        if computation is None:
            return None
        steps = [step for step in computation.steps if not step.outcome.done()]
        if computation.scored_version == scored_version and steps == computation.steps:
            return computation
        self._context.step_source.return_steps(steps)
        return None

    async def _commit_rounds(self, record: PoolRecord) -> None:
        while True:
            await self._context.signal.wait_until(lambda: self._rounds)
            record = await self._commit_round(self._rounds[0], record)
            await self._apply_round()

    async def _commit_round(self, open_round: _OpenRound, parent_record: PoolRecord) -> PoolRecord:
        """Return the record that commits open_round."""
        attempt = open_round.attempt
        commit = open_round.commit = RoundCommit(self._context, attempt.channel, parent_record)

        async def watch_exchange() -> NoReturn:
            await asyncio.wait([open_round.exchange])
            open_round.exchange.result()
            await asyncio.Future[NoReturn]()

        result = asyncio.create_task(attempt.collect_result(parent_record.derive_next_branch_tag()))
        try:
            record = await run_until_first(
                commit.run(result), watch_exchange(), self._watch_lag(attempt.channel.version)
            )
        finally:
            await cancel_tasks([result])
        attempt.timeline.record_event("commit")
        if self.policy:
            compute_seconds = attempt.computation.report.busy_seconds if attempt.computation else 0.0
            self.policy.extend_hold(attempt.channel.mailbox.arrival_times, compute_seconds, get_time())
        return record

    async def _watch_lag(self, version: int) -> NoReturn:
        """Raise MemberLagError once some committed version has been unapplied for the lag timeout."""
        context = self._context
        await context.signal.wait_until(lambda: context.view.record.version >= version)
        if self._lag_deadline[0] < version:
            self._lag_deadline = (
                context.view.record.version,
                get_time() + context.settings.lag_timeout_seconds,
            )
        await asyncio.sleep(self._lag_deadline[1] - get_time())
        raise MemberLagError(f"this member is at version={version - 1} of {context.view.record.version}")

    async def _apply_round(self) -> None:
        context, open_round = self._context, self._rounds[0]
        attempt = open_round.attempt
        resolve_step_outcomes = partial(self._resolve_step_outcomes, open_round)
        commit = context.replica.commit_round(attempt.channel.version, attempt.updates, resolve_step_outcomes)
        await context.activity.track_operation(commit)
        attempt.timeline.record_event("applied")
        attempt.finish_trace()
        self._rounds.popleft()
        context.peers.discard_mailboxes_before(open_round.epoch, attempt.channel.version + 1)
        context.signal.notify()

    def _resolve_step_outcomes(self, open_round: _OpenRound, records: StepRecords) -> None:
        """Finish a committed round that the ledger has applied."""
        context, attempt = self._context, open_round.attempt
        ledger, version = context.replica.ledger, attempt.channel.version
        self.logged_epoch = open_round.epoch
        attempt.events.is_applied.set()
        # Outcomes wait for the commit even for refused steps: it proves that the ledger was current.
        # If `roll_forward` committed the round without all copies, the next round answers its steps.
        for step, result in (
            () if context.view.record.lacks_copies else attempt.proposer.admission_results.items()
        ):
            answer = ledger.check_sequence(step.device_key, step.sequence, step.chain_hash)
            if outcome := answer or _ADMISSION_OUTCOMES.get(result):
                step.set_outcome(outcome)
        attempt.proposer.return_steps(attempt.proposer.admission_results)
        if steps := self._non_finite_steps.release_steps():
            context.step_source.return_steps(steps)
        for future, pending in self._commands.items():
            if pending.version == version and not future.done():
                future.set_result(version)
        attempt.timeline.record_event("acks")
        context.step_source.record_round(self._build_report(open_round, records))

    def _build_report(self, open_round: _OpenRound, records: StepRecords) -> RoundReport:
        attempt = open_round.attempt
        computation = attempt.computation
        steps = computation.steps if computation else []
        return RoundReport(
            version=attempt.channel.version,
            records=records,
            local_step_count=len(steps),
            local_token_count=sum(step.payload.token_count for step in steps),
            is_size_limited=attempt.plan.is_size_limited and not self._context.replica.ledger.is_finished,
            compute_seconds=computation.report.busy_seconds if computation else 0.0,
            phase_seconds=attempt.timeline.compute_phase_seconds(),
            is_truncated=bool(computation and computation.report.dropped_step_count),
            is_demoted=bool(
                self.policy and attempt.channel.rank in self.policy.get_ranks_with(Demotion.NO_STEPS)
            ),
        )

    def _take_commands(self, version: int) -> list[Command]:
        commands: list[Command] = []
        id_count = 0
        for future, pending in self._commands.items():
            if len(commands) >= _MAX_PROPOSED_COMMAND_COUNT or id_count >= REVOCATION_BATCH_SIZE:
                break
            if pending.version is None and not future.done():
                pending.version = version
                commands += pending.commands
                id_count += sum(len(c.device_ids) for c in pending.commands if isinstance(c, SetRevoked))
        return commands

    def _withdraw_commands(self, version: int) -> None:
        for pending in self._commands.values():
            if pending.version == version:
                pending.version = None
