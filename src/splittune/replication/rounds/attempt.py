"""One member's part in one attempt at a round. Indented steps wait for the step above and for their notes.

    take and propose steps          the parent has a plan, and an update unless this member is busy
      compute the admitted ones     except in stale steps, a layer waits for its tiles of the parent's update
        add further batches         until the coordinator closes the round
          report the step count     at the latest when the coordinator asks for a truncation
    receive the plan                a member that is not in it returns its steps
      send gradients to the owners  those that are ready earlier go to the parent's owners
      reduce own tiles              the gradients of the plan's members; the parent's optimizer states
      stage every tile's update
        exchange optimizer states
      exchange scores and digests   the parent is committed and applied

Only the last step waits for the parent's commit. All the others change nothing but memory, which an abort
discards. `RoundCommit` then makes the result durable (journal/0242).
"""

import asyncio
from collections import Counter
from collections.abc import Callable

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_all, run_until_first
from splittune.protocol.arithmetic import collapse_arithmetics
from splittune.protocol.control import Command
from splittune.replication.exchange.broadcast import UpdateBroadcast
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.exchange.plan import ExchangePlan, build_exchange_plan
from splittune.replication.exchange.reduction import GradientReduction
from splittune.replication.exchange.scores import exchange_scores, list_scoring_ranks
from splittune.replication.formats.peer_messages import MemberScores, RoundPlan, Topic
from splittune.replication.formats.pool_record import LEDGER_PART
from splittune.replication.rounds.commit import RoundAbortedError, RoundResult, StateDigestError
from splittune.replication.rounds.computation import Computation
from splittune.replication.rounds.coordinator import RoundCoordinator
from splittune.replication.rounds.epoch import EpochState, RoundEvents
from splittune.replication.rounds.plan import (
    build_ledger_update,
    group_steps,
)
from splittune.replication.rounds.proposer import StepProposer
from splittune.replication.rounds.stragglers import Demotion, find_late_ranks

_AGE_QUANTILE_COUNT = 16


class DigestTieError(StateDigestError):
    """As many members have another digest, so they may be the ones with a wrong state."""


class RoundAttempt:
    def __init__(
        self,
        state: EpochState,
        channel: RoundChannel,
        parent: RoundEvents,
        take_commands: Callable[[], list[Command]],
        computation: Computation | None = None,
    ) -> None:
        """computation is a finished one of an aborted attempt on the same weights, which replaces a take."""
        self.channel = channel
        self.events = RoundEvents()
        self.proposer = StepProposer(state, channel, parent, take_commands, computation)
        self.plan: RoundPlan  # Valid once has_plan is set.
        self.has_plan = asyncio.Event()
        self.updates: dict[int, Buffer] = {}  # By part.
        self.timeline = channel.timeline
        self.timeline.record_event("open")
        self._state = state
        self._parent = parent
        self._coordinator: RoundCoordinator | None = None
        self._reduction = GradientReduction(channel, state.trainer, state.activity)
        self._broadcast = UpdateBroadcast(channel, state.trainer, self.updates)

    @property
    def computation(self) -> Computation | None:
        return self.proposer.computation

    async def exchange_tiles(self) -> None:
        """Return once all updates are complete. Raises RoundAbortedError."""
        channel = self.channel
        if channel.rank == channel.coordinator_rank:
            self._coordinator = RoundCoordinator(self._state, channel, self._parent)
            await run_all([self._coordinator.run(), self._receive_plan()])
        else:
            await self._receive_plan()
        plan = build_exchange_plan(self.plan, self._state.trainer.tile_sizes, channel.zones)
        self.events.exchange_plan = plan
        reduction = self._reduction.reduce_tiles(plan, self.plan.progress, self._parent.has_states)
        await run_all(
            [self._send_gradients(plan), reduction, self._stage_tiles(plan), self._exchange_states(plan)]
        )

    async def collect_result(self, branch_tag: int) -> RoundResult:
        """Call it once the parent is applied, beside `exchange_tiles`. Raises RoundAbortedError."""
        state, channel = self._state, self.channel
        digest = await state.activity.track_operation(state.trainer.compute_digest())
        digest += state.ledger.compute_digest()
        await self.has_plan.wait()
        plan, ranks = self.plan, list_scoring_ranks(channel, self.plan)
        own_scores = await self._build_scores(digest) if channel.rank in ranks else None
        scores = await exchange_scores(channel, plan, own_scores)
        _check_digests(
            digest, [s.state_digest for rank, s in zip(ranks, scores, strict=True) if rank != channel.rank]
        )
        update = build_ledger_update(
            (group for s in scores for group in s.groups), plan.commands, state.ledger, branch_tag
        )
        arithmetics = collapse_arithmetics(list(state.arithmetics))
        recorded_arithmetics = state.ledger.arithmetic_history.get_arithmetics(state.ledger.version)
        if update.sessions and arithmetics != recorded_arithmetics:
            update = msgspec.structs.replace(update, arithmetics=arithmetics)
        self.updates[LEDGER_PART] = msgspec.msgpack.encode(update)
        await self.events.is_staged.wait()
        self.timeline.record_event("result")
        late_ranks = find_late_ranks(channel.mailbox.arrival_times, state.settings.target_round_seconds)
        state.late_ranks = sorted(late_ranks)
        step_count = state.ledger.step_count + sum(plan.step_counts.values())
        return RoundResult(
            digest, step_count, self.updates, self._broadcast.owner_checksums, self.events.has_states
        )

    def list_awaited_ranks(self) -> set[int]:
        """Return the other members whose messages this attempt needs next."""
        channel, arrival_times = self.channel, self.channel.mailbox.arrival_times
        ranks = set[int]()
        if plan := self.events.exchange_plan:
            ranks = self._reduction.list_awaited_ranks() or self._broadcast.list_awaited_ranks(plan)
            if not ranks:
                ranks = set(list_scoring_ranks(channel, self.plan)).difference(
                    arrival_times.get(Topic.SCORES, ())
                )
            if self._coordinator and not ranks:
                ranks = set(channel.ranks).difference(arrival_times.get(Topic.DURABLE, ()))
        elif self._coordinator:
            ranks = self._coordinator.list_awaited_ranks()
        return (ranks or {channel.coordinator_rank}) - {channel.rank}

    def finish_trace(self) -> None:
        """Pass the timeline to its tracer, if it has one."""
        timeline, computation = self.timeline, self.computation
        if timeline.tracer is None:
            return
        if self.has_plan.is_set():
            timeline.values |= {
                "is_in_plan": self.channel.rank in self.plan.step_counts,
                "owned_tile_count": self.plan.owners.count(self.channel.rank),
                "late_ranks": self.plan.late_ranks,
                "demotions": [
                    sorted(self._state.policy.get_ranks_with(level)) for level in list(Demotion)[1:]
                ],
            }
        if computation and (steps := computation.steps):
            ages = sorted(timeline.readings["open"].unix_time - step.unix_time for step in steps)
            indexes = (
                (2 * i + 1) * len(ages) // (2 * _AGE_QUANTILE_COUNT) for i in range(_AGE_QUANTILE_COUNT)
            )
            timeline.values |= {
                "step_count": len(steps),
                "token_count": sum(step.payload.token_count for step in steps),
                "dropped_step_count": computation.report.dropped_step_count,
                "step_age_milliseconds": [round(1000 * ages[index]) for index in indexes],
                "thread_seconds": {k: round(v, 4) for k, v in computation.report.thread_seconds.items()},
            }
        timeline.tracer.write_round(timeline)

    async def _receive_plan(self) -> None:
        state, channel = self._state, self.channel
        await run_until_first(self._work_before_plan(), channel.wait_for_topic(Topic.PLAN))
        message, _ = await channel.receive_message(Topic.PLAN)
        plan = self.plan = msgspec.msgpack.decode(message.value, type=RoundPlan)
        self.timeline.record_event("plan")
        state.arithmetics = state.arithmetics or plan.arithmetics
        state.policy.add_round(plan.late_ranks, plan.hold_round_count)
        self.events.has_commands = len(plan.commands) > bool(revert := plan.get_revert())
        self.events.omitted_ranks = frozenset(channel.ranks).difference(plan.step_counts)
        if revert:
            if (sha256 := revert.checkpoint.sha256) not in state.replacements:
                raise RoundAbortedError(f"this member has not loaded the checkpoint with {sha256=}")
            self._broadcast.local_updates, self.events.is_revert = state.replacements.pop(sha256), True
            state.revert_version = channel.version
        if revert or channel.rank not in plan.step_counts:
            await self.proposer.discard_steps()
        self.has_plan.set()

    async def _work_before_plan(self) -> None:
        await self.proposer.run()
        if self.computation and (plan := self._parent.exchange_plan):
            await self._reduction.send_early_gradients(self.computation.iterate_gradients(), plan)

    async def _send_gradients(self, plan: ExchangePlan) -> None:
        if computation := self.computation:
            sending = self._reduction.send_gradients(computation.iterate_gradients(), plan)
            work = run_all([sending, computation.get_scores()])
            await self._state.activity.track_operation(work, computation.relative_cost)
        self.timeline.record_event("gradients_sent")

    async def _stage_tiles(self, plan: ExchangePlan) -> None:
        await self._broadcast.stage_updates(plan, self.events.has_update)
        await self._parent.is_staged.wait()
        self.events.is_staged.set()

    async def _exchange_states(self, plan: ExchangePlan) -> None:
        await run_all([self._broadcast.send_states(plan), self._broadcast.receive_states()])
        await self._parent.has_states.wait()
        self.events.has_states.set()

    async def _build_scores(self, digest: bytes) -> MemberScores:
        groups, channel = [], self.channel
        if self.computation:
            scores, steps = await self.computation.get_scores(), self.computation.steps
            self.timeline.values["stale_step_count"] = sum(score.version_lag for score in scores)
            groups = group_steps(
                self._state.settings.job_id, channel.version - 1, channel.rank, steps, scores
            )
        return MemberScores(digest, groups)


def _check_digests(digest: bytes, other_digests: list[bytes]) -> None:
    agreeing_count, member_count = 1 + other_digests.count(digest), 1 + len(other_digests)
    if agreeing_count < member_count:
        message = f"{agreeing_count} of {member_count} members have this member's state digest"
        opposing_count = max(Counter(other for other in other_digests if other != digest).values())
        if agreeing_count == opposing_count:
            raise DigestTieError(message)
        raise (RoundAbortedError if agreeing_count > opposing_count else StateDigestError)(message)
