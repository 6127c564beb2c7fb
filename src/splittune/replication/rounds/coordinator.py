"""The coordinator's part of a round: it admits steps, ends the computation, and selects the members.

Time decides only which members and how many of their steps the plan contains. No promise depends on it.
"""

import asyncio
import statistics
from typing import NoReturn, TypeGuard

import msgspec

from splittune.common.concurrency import ChangeSignal, get_time, run_until_first
from splittune.job.training_settings import UNLIMITED_TOKEN_BUDGET
from splittune.protocol.control import Command, RevertWeights, can_revert
from splittune.protocol.durability import COPY_COUNT
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.exchange.owners import assign_owners
from splittune.replication.exchange.plan import assign_relays, count_groups
from splittune.replication.formats.peer_messages import Proposal, RoundPlan, Topic
from splittune.replication.rounds.epoch import EpochState, RoundEvents
from splittune.replication.rounds.plan import StepSelection, estimate_length_ratio
from splittune.replication.rounds.stragglers import Demotion, select_group_majorities

# From the proposals to the truncation, as a multiple of target_round_seconds. The weight gradients follow.
_COMPUTE_ROUNDS = 0.7
_GRACE_FRACTION = 0.2  # Of a round's duration: how long it waits for a minority, before it leaves that out.


class RoundCoordinator:
    def __init__(self, state: EpochState, channel: RoundChannel, parent: RoundEvents) -> None:
        self._state = state
        self._channel = channel
        self._parent = parent
        self._selection = StepSelection(channel.version, state.ledger, state.settings)
        self._expected_ranks = set(channel.ranks) - state.policy.get_ranks_with(Demotion.NO_STEPS)
        self._proposals: dict[int, Proposal] = {}  # Each member's first.
        self._unanswered_proposals: dict[int, Proposal] = {}
        self._caught_up_ranks: set[int] = set()
        self._first_step_times: dict[int, float] = {}  # By rank: when its first step was admitted.
        self._step_counts: dict[int, int] = {}  # Of the members whose count is final.
        self._reverts: list[RevertWeights] = []  # The proposed ones that are valid. The plan has the first.
        self._signal = ChangeSignal()
        # Under a budget, a round's size is limited, and the earliest proposal would take all of it.
        self._can_admit = state.ledger.control.token_budget == UNLIMITED_TOKEN_BUDGET

    async def run(self) -> None:
        """Open the round, and return once its plan is sent."""
        channel, selections = self._channel, self._state.selections
        # Admission depends on the earlier rounds' commands and steps, which their coordinator knows.
        if self._parent.has_commands or not selections or selections[-1].version != channel.version - 1:
            await self._parent.is_applied.wait()
        channel.send_message(channel.ranks, Topic.OPEN)
        await run_until_first(
            self._receive_proposals(),
            self._receive_step_counts(),
            self._close_round(),
            self._wait_for_members(),
            self._signal.wait_until(lambda: self._reverts and len(self._proposals) == len(channel.ranks)),
        )
        channel.send_message(channel.ranks, Topic.PLAN, value=msgspec.msgpack.encode(self._build_plan()))

    def list_awaited_ranks(self) -> set[int]:
        return set(self._channel.ranks) - self._step_counts.keys()

    async def _receive_proposals(self) -> None:
        while True:
            message, _ = await self._channel.receive_message(Topic.PROPOSAL)
            rank, proposal = message.sender_rank, msgspec.msgpack.decode(message.value, type=Proposal)
            self._proposals.setdefault(rank, proposal)
            self._unanswered_proposals[rank] = proposal
            self._reverts += filter(self._is_valid_revert, proposal.commands)
            if proposal.has_caught_up:
                self._caught_up_ranks.add(rank)
            if self._channel.mailbox.queues[Topic.PROPOSAL].empty():  # Several cost about as much as one.
                self._can_admit |= self._expected_ranks <= self._proposals.keys()
                self._admit_steps()

    def _is_valid_revert(self, command: Command) -> TypeGuard[RevertWeights]:
        """The round after a revert computes while that is logged, so the ledger may still lack it."""
        ledger, channel = self._state.ledger, self._channel
        return (
            isinstance(command, RevertWeights)
            and ledger.version >= self._state.revert_version
            and can_revert(ledger.control, command, channel.epoch, channel.version)
        )

    def _admit_steps(self) -> None:
        self._signal.notify()
        if not (self._can_admit and self._unanswered_proposals):
            return
        proposals, self._unanswered_proposals = dict(sorted(self._unanswered_proposals.items())), {}
        identities = {rank: proposal.identities for rank, proposal in proposals.items()}
        all_results = self._selection.admit_steps(identities, self._list_open_rounds())
        for (rank, proposal), results in zip(proposals.items(), all_results, strict=True):
            if self._selection.token_counts[rank]:
                self._first_step_times.setdefault(rank, get_time())
            if proposal.needs_answer:
                self._channel.send_message([rank], Topic.ADMISSION, value=results)
            else:
                self._step_counts[rank] = 0

    async def _close_round(self) -> NoReturn:
        """A round is as short as its busiest member allows, and the others add steps for as long."""
        await self._signal.wait_until(
            lambda: self._expected_ranks <= self._caught_up_ranks | self._step_counts.keys()
        )
        self._channel.send_message(set(self._channel.ranks) - self._step_counts.keys(), Topic.CLOSE)
        await asyncio.Future[NoReturn]()

    async def _receive_step_counts(self) -> None:
        while True:
            message, _ = await self._channel.receive_message(Topic.STEP_COUNT)
            self._step_counts[message.sender_rank] = msgspec.msgpack.decode(message.value, type=int)
            self._signal.notify()

    async def _wait_for_members(self) -> None:
        channel, wait_until = self._channel, self._signal.wait_until
        target_seconds, start_time = self._state.settings.target_round_seconds, get_time()
        compute_seconds = _COMPUTE_ROUNDS * target_seconds

        def get_grace_seconds() -> float:  # If all members are slow, they also differ by more.
            return _GRACE_FRACTION * max(target_seconds, get_time() - start_time)

        def is_complete() -> bool:
            return self._proposals.keys() <= self._step_counts.keys()

        await wait_until(lambda: 2 * len(self._proposals) > len(channel.ranks))
        proposal_seconds, truncation_time = get_time() - start_time, get_time() + compute_seconds
        await self._parent.is_staged.wait()  # Until then, the members cannot finish a forward pass.
        truncation_time = max(truncation_time, get_time() + compute_seconds / 3)
        await wait_until(lambda: self._expected_ranks <= self._proposals.keys(), get_grace_seconds())
        self._can_admit = True
        self._admit_steps()
        if not await wait_until(lambda: is_complete() and self._has_quorum(), truncation_time - get_time()):
            channel.send_message(set(channel.ranks) - self._step_counts.keys(), Topic.TRUNCATE)
            request_time = get_time()
            await wait_until(self._has_quorum)
            report_time = self._estimate_report_time(request_time, proposal_seconds)
            deadline = max(report_time, self._estimate_longest_step_time(start_time)) + get_grace_seconds()
            await wait_until(is_complete, deadline - get_time())

    def _estimate_report_time(self, request_time: float, proposal_seconds: float) -> float:
        """Return when a member as distant as the quorum, which has just answered the truncation, does so."""
        arrival_times = self._channel.mailbox.arrival_times
        answer_seconds = get_time() - request_time
        if arrival_times.get(Topic.STEP_COUNT, {}).keys() <= {self._channel.rank}:
            answer_seconds = max(answer_seconds, proposal_seconds)  # The quorum's other members had no step.
        ranks = self._expected_ranks & (self._proposals.keys() - self._step_counts.keys())
        start_times = [max(request_time, arrival_times[Topic.PROPOSAL][rank]) for rank in ranks]
        return max(start_times) + answer_seconds if start_times else get_time()

    def _estimate_longest_step_time(self, start_time: float) -> float:
        """Return when a member as fast as the finished ones reports the round's longest step.

        No truncation shortens a step, so a fixed deadline would leave a long one out of every round.
        """
        count_tokens = self._selection.count_longest_step_tokens
        longest_count, finished_count = map(count_tokens, (self._selection.token_counts, self._step_counts))
        token_ratio = longest_count / max(1, finished_count)
        token_ratio *= estimate_length_ratio(longest_count) / estimate_length_ratio(finished_count)
        report_times = self._channel.mailbox.arrival_times.get(Topic.STEP_COUNT, {})
        duration_seconds = token_ratio * (max(report_times.values(), default=start_time) - start_time)
        # A member's first step may have arrived in a late batch.
        first_times = self._first_step_times
        typical_time = statistics.median_low(first_times.values() or [start_time])
        waiting_times = [time for rank, time in first_times.items() if rank not in self._step_counts]
        return start_time + duration_seconds + max([typical_time, *waiting_times]) - typical_time

    def _has_quorum(self) -> bool:
        """Return whether the round may continue with only the members whose step count is final."""
        ranks, arithmetics, token_counts = (
            self._step_counts,
            self._state.arithmetics,
            self._selection.token_counts,
        )
        member_count = len(self._channel.ranks)
        # The first round records every member's arithmetic, and a small pool commits only with every disk.
        if not arithmetics or member_count <= COPY_COUNT:
            return len(ranks) == member_count
        token_count = sum(token_counts[rank] for rank in ranks)
        return 2 * len(ranks) > member_count and 2 * token_count >= sum(token_counts.values())

    def _build_plan(self) -> RoundPlan:
        state, step_counts = self._state, dict(sorted(self._step_counts.items()))
        if self._reverts:  # The members return their steps, whose gradients it would discard.
            step_counts = dict.fromkeys(sorted(self._proposals), 0)
        proposals = [self._proposals[rank] for rank in step_counts]
        commands = [
            c for proposal in proposals for c in proposal.commands if not isinstance(c, RevertWeights)
        ]
        arithmetics = state.arithmetics or tuple(proposal.arithmetic for proposal in proposals)
        earlier_rounds, tile_sizes = self._list_open_rounds(), tuple(state.trainer.tile_sizes)
        state.selections = [*earlier_rounds, self._selection]
        group_count = count_groups([r for r, count in step_counts.items() if count], len(tile_sizes))
        reports = {rank: self._proposals[rank].late_ranks for rank in step_counts}
        # The delay that they report has also kept a member out of the parent's plan, which has counted it.
        late_ranks = select_group_majorities(reports, group_count) - self._parent.omitted_ranks
        demoted_ranks = state.policy.get_ranks_with(Demotion.NO_TILES)
        # A round without steps reduces no tile, so any arithmetic serves.
        computing_ranks = [
            rank for rank, count in step_counts.items() if count
        ] or step_counts.keys() - demoted_ranks
        members = arithmetics, frozenset(step_counts), demoted_ranks
        owners = assign_owners(tile_sizes, *members, frozenset(arithmetics[rank] for rank in computing_ranks))
        return RoundPlan(
            step_counts=step_counts,
            owners=owners,
            relays=assign_relays(owners, *members, group_count),
            progress=self._selection.close(step_counts, earlier_rounds),
            commands=[*self._reverts[:1], *commands],
            is_size_limited=self._selection.is_size_limited,
            late_ranks=sorted(late_ranks | (self._expected_ranks - step_counts.keys())),
            arithmetics=() if state.arithmetics else arithmetics,
            hold_round_count=state.policy.get_hold_round_count(get_time()),
        )

    def _list_open_rounds(self) -> list[StepSelection]:
        return [
            selection
            for selection in self._state.selections
            if selection.version > self._state.ledger.version
        ]
