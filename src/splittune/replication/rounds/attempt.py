"""One attempt at a round on one member: propose, compute, reduce, persist and commit.

An attempt starts once its parent is committed and applied; only its `Computation` may be older. It stages
its results, and `EpochRunner` applies them once the pool record holds the attempt's manifest hash.
"""

import asyncio
from collections.abc import Sequence

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import get_time, run_all
from splittune.engine.interface import NonFiniteStepsError, RoundProgress
from splittune.engine.progress import build_round_progress
from splittune.protocol.arithmetic import Arithmetic, collapse_arithmetics
from splittune.protocol.control import Command
from splittune.protocol.messages import Rejection, RejectionCause
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.peer_messages import Proposal, Topic
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    PoolRecord,
)
from splittune.replication.interface import PendingStep
from splittune.replication.rounds.commit import RoundAbortedError, RoundCommit, RoundResult, StateDigestError
from splittune.replication.rounds.computation import Computation
from splittune.replication.rounds.plan import (
    RoundPlan,
    Verdict,
    build_sessions,
    encode_scores,
    plan_round,
    select_admitted,
)
from splittune.replication.rounds.step_counts import announce_step_count, receive_final_plan
from splittune.replication.rounds.stragglers import Demotion, DemotionPolicy, compute_delays, select_owners
from splittune.replication.state.ledger import LedgerUpdate
from splittune.replication.state.step_observations import encode_observations


class RoundAttempt:
    def __init__(
        self,
        context: MemberContext,
        record: PoolRecord,
        placement: Sequence[tuple[int, ...]],
        computation: Computation,
        commands: list[Command],
        policy: DemotionPolicy,
    ) -> None:
        self.epoch = record.epoch
        self.version = computation.channel.version
        self.computation = computation
        self.steps = computation.steps  # Without those that a truncation has returned to the queue.
        self.verdicts: list[int] = []  # On computation.proposed_steps.
        self.admitted_steps: list[PendingStep] = []
        self.is_size_limited = False
        self.demotion = Demotion.NONE  # Of this member.
        self.updates: dict[int, Buffer] = {}  # By part.
        self.phase_seconds: dict[str, float] = {}
        self._context = context
        self._placement = placement
        self._commands = commands
        self._channel = computation.channel
        self._rank, self._ranks = self._channel.rank, self._channel.ranks
        self._policy = policy
        self._owners: list[int] = []  # By tile. The proposals determine these three.
        self._owned_tiles: list[int] = []
        self._arithmetics: list[Arithmetic] = []
        self._phase_start_time = computation.take_time
        self._is_predictable = False
        self._final_plan: RoundPlan  # Valid once _has_final_plan is set.
        self._has_final_plan = asyncio.Event()
        self._has_update = asyncio.Event()
        self.commit = RoundCommit(context, self._channel, record)

    async def run(self) -> None:
        """Return once the round is committed."""
        await self.commit.run(self._stage_round())
        self.end_phase("persist", self.commit.durable_time)
        self.end_phase("commit")
        self._policy.last_delays = compute_delays(
            self._channel.arrival_times,
            len(self._ranks),
            self.computation.take_time,
            get_time(),
            self._context.settings.target_round_seconds,
        )

    async def wait_until_draining(self) -> RoundPlan | None:
        """Return once the compute threads are about to be idle, and the next version has its first tile.

        Returns the round's plan, or None if the next round's verdicts cannot be predicted before the commit.
        """
        await self._has_update.wait()
        await self.computation.report.is_draining.wait()
        await self._has_final_plan.wait()
        return self._final_plan if self._is_predictable else None

    def end_phase(self, name: str, end_time: float | None = None) -> None:
        end_time = get_time() if end_time is None else end_time
        self.phase_seconds[name] = end_time - self._phase_start_time
        self._phase_start_time = end_time

    def _assign_duties(self, proposals: Sequence[Proposal]) -> None:
        if reports := [proposal.parent_delays for proposal in proposals if proposal.parent_delays]:
            self._policy.add_round(reports)
        demotions = self._policy.demotions
        self.demotion = demotions[self._rank]
        self._owners = select_owners(
            self._placement, demotions, [proposal.arithmetic for proposal in proposals]
        )
        self._owned_tiles = [index for index, owner in enumerate(self._owners) if owner == self._rank]

    async def _stage_round(self) -> RoundResult:
        try:
            return await self._compute_result()
        finally:
            await self.computation.cancel()

    async def _compute_result(self) -> RoundResult:
        context = self._context
        digest = await context.activity.track_operation(context.replica.compute_digest())
        proposal = Proposal(
            digest, self._commands, context.replica.trainer.arithmetic, self._policy.last_delays
        )
        self._channel.watch_arrivals(Topic.PROPOSAL, self._ranks)
        self._channel.send_message(self._ranks, Topic.PROPOSAL, value=msgspec.msgpack.encode(proposal))
        plan, commands = await self._receive_proposals(digest)
        self.computation.confirm_steps(self.admitted_steps)
        self.end_phase("propose", self.computation.start_time)
        self._is_predictable = not commands and not self.is_size_limited
        await run_all(
            [
                self._finish_computation(),
                self._drop_late_steps(plan),
                self._reduce_results(plan, commands),
                self._stage_tiles(),
            ]
        )
        self.end_phase("reduce")
        return RoundResult(
            digest, context.replica.ledger.step_count + len(self._final_plan.admitted), self.updates
        )

    async def _reduce_results(self, plan: RoundPlan, commands: list[Command]) -> None:
        computing_ranks = plan.get_ranks_with(Verdict.ADMITTED)
        plan = self._final_plan = await receive_final_plan(self.computation, plan)
        self._has_final_plan.set()
        ledger = self._context.replica.ledger
        progress = build_round_progress(
            ledger, ledger.control.token_budget, plan.token_count, plan.previous_step_numbers.tolist()
        )
        reductions = [self._reduce_tile(index, computing_ranks, progress) for index in self._owned_tiles]
        await run_all([*reductions, self._collect_scores(plan, computing_ranks, commands)])

    async def _receive_proposals(self, digest: bytes) -> tuple[RoundPlan, list[Command]]:
        values = await self._channel.receive_values(Topic.PROPOSAL, self._ranks)
        proposals = [msgspec.msgpack.decode(value, type=Proposal) for value in values]
        agreeing_count = sum(proposal.state_digest == digest for proposal in proposals)
        if agreeing_count < len(proposals):
            error_type = RoundAbortedError if 2 * agreeing_count > len(proposals) else StateDigestError
            raise error_type(f"{agreeing_count} of {len(proposals)} members have this member's state digest")
        self._arithmetics = collapse_arithmetics([proposal.arithmetic for proposal in proposals])
        self._assign_duties(proposals)
        identities = await self._channel.receive_values(Topic.IDENTITIES, self._ranks)
        plan = plan_round(identities, self._context.replica.ledger, self._context.settings)
        self.verdicts = plan.verdicts[self._rank].tolist()
        self.admitted_steps = select_admitted(self.computation.proposed_steps, self.verdicts)
        self.is_size_limited = bool(plan.get_ranks_with(Verdict.DEFERRED))
        return plan, [command for proposal in proposals for command in proposal.commands]

    async def _drop_late_steps(self, plan: RoundPlan) -> None:
        if not (steps := self.admitted_steps):
            return
        target_seconds = self._context.settings.target_round_seconds
        step_count = await announce_step_count(self.computation, plan, len(steps), target_seconds)
        self.admitted_steps, dropped_steps = steps[:step_count], dict.fromkeys(steps[step_count:])
        self.steps = [step for step in self.steps if step not in dropped_steps]
        if unanswered_steps := [step for step in dropped_steps if not step.outcome.done()]:
            self._context.step_source.return_steps(unanswered_steps)

    async def _finish_computation(self) -> None:
        def send_gradient(tile_index: int, gradient: Buffer) -> None:
            self._channel.send_message([self._owners[tile_index]], Topic.GRADIENT, tile_index, body=gradient)

        if steps := self.admitted_steps:
            try:
                scores = await self.computation.finish(send_gradient)
            except NonFiniteStepsError as error:
                message = "the activations give a non-finite loss or gradient"
                for index in error.step_indexes:
                    steps[index].set_outcome(Rejection(cause=RejectionCause.INVALID_PAYLOAD, message=message))
                raise RoundAbortedError(str(error)) from error
            steps = steps[: len(steps) - self.computation.report.dropped_step_count]
            encoded_scores = encode_scores(self._context.settings.job_id, steps, scores)
            value = msgspec.msgpack.encode((encoded_scores, encode_observations(steps, scores)))
            self._channel.send_message(self._ranks, Topic.SCORES, value=value)
        self.end_phase("compute")

    async def _reduce_tile(
        self, tile_index: int, computing_ranks: list[int], progress: RoundProgress
    ) -> None:
        update: Buffer = b""
        if computing_ranks:
            self._channel.watch_arrivals(Topic.GRADIENT, computing_ranks, tile_index)
            keys = [(Topic.GRADIENT, rank, tile_index) for rank in computing_ranks]
            gradients = [(await self._channel.mailbox[key])[1] for key in keys]
            for key in keys:
                del self._channel.mailbox[key]  # Releases the gradients' memory before the round ends.
            reduction = self._context.replica.trainer.reduce_tile(
                self.version - 1, tile_index, gradients, progress
            )
            update = await self._context.activity.track_operation(reduction)
        # Starting after the own rank keeps all owners from sending to the same member at once.
        ranks = [*self._ranks[self._rank :], *self._ranks[: self._rank]]
        self._channel.send_message(ranks, Topic.UPDATE, tile_index, body=update)

    async def _stage_tiles(self) -> None:
        await run_all(map(self._stage_tile, range(len(self._placement))))

    async def _stage_tile(self, tile_index: int) -> None:
        self._channel.watch_arrivals(Topic.UPDATE, [self._owners[tile_index]], tile_index)
        _, update = await self._channel.mailbox[Topic.UPDATE, self._owners[tile_index], tile_index]
        self._context.replica.trainer.stage_update(self.version, tile_index, update)
        self._has_update.set()
        self.updates[tile_index] = update

    async def _collect_scores(
        self, plan: RoundPlan, computing_ranks: list[int], commands: list[Command]
    ) -> None:
        values = await self._channel.receive_values(Topic.SCORES, computing_ranks)
        pairs = [msgspec.msgpack.decode(value, type=tuple[bytes, bytes]) for value in values]
        ledger = self._context.replica.ledger
        is_recorded = self._arithmetics == ledger.arithmetic_history.get_arithmetics(ledger.version)
        update = LedgerUpdate(
            build_sessions(plan, [scores for scores, _ in pairs], ledger),
            commands,
            [observations for _, observations in pairs],
            [] if is_recorded else self._arithmetics,
        )
        self.updates[LEDGER_PART] = msgspec.msgpack.encode(update)
