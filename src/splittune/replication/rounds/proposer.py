"""One member's steps in one round attempt: it takes, proposes and computes them, and reports their count.

A member with enough steps *streams*: it proposes further batches while it computes, until the coordinator
closes the round. A step then waits for the end of the open round, and not for the whole next one. All members
also end together, whatever their speed (journal/1560).
"""

import asyncio
from collections.abc import Callable, Iterable

import msgspec

from splittune.common.concurrency import run_until_first
from splittune.protocol.control import Command
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.formats.peer_messages import Proposal, Topic
from splittune.replication.interface import PendingStep
from splittune.replication.rounds.computation import Computation, count_tokens
from splittune.replication.rounds.epoch import EpochState, RoundEvents
from splittune.replication.rounds.plan import AdmissionResult, encode_identities

# Loads, in full rounds. From the first, a member starts with stale steps instead of waiting for the parent's
# updates. Below the second, the work that it has taken is too little to keep the round open.
_BUSY_ROUNDS = 0.5
_CAUGHT_UP_ROUNDS = 0.25
_BATCH_INTERVAL_ROUNDS = 0.07  # Of target_round_seconds.
_MEMBERS_PER_POLL = 6  # A larger pool has longer intervals, since the coordinator answers each batch.
_POLLS_PER_BATCH = 5
_DEFERRED_FRACTION = 1.0  # Of the minus passes. A single server has no exchange to fill (journal/1771).


class StepProposer:
    def __init__(
        self,
        state: EpochState,
        channel: RoundChannel,
        parent: RoundEvents,
        take_commands: Callable[[], list[Command]],
        computation: Computation | None,
    ) -> None:
        """computation is a finished one of an aborted attempt on the same weights, which replaces a take."""
        # The steps that this attempt must answer or return.
        self.admission_results: dict[PendingStep, int | None] = dict.fromkeys(
            computation.steps if computation else ()
        )
        self.computation = computation
        self._state, self._channel, self._parent = state, channel, parent
        self._take_commands = take_commands
        self._token_count = 0  # Of all proposed steps.
        self._max_stale_token_count = 0.0
        self._expects_steps = False  # Whether steps have arrived between the last two batches.

    async def run(self) -> None:
        """Return once the step count is sent. The caller cancels it when the plan arrives."""
        state, channel = self._state, self._channel
        # Devices that wait for their acks can form a large and a small round in turn.
        last_token_count = min(state.last_token_counts)
        state.last_token_counts.append(0)
        # After a revert, a stale step would train the restored weights with the discarded ones' gradient.
        is_busy = state.step_source.has_backlog(_BUSY_ROUNDS, last_token_count) and not self._parent.is_revert
        if not is_busy:  # Later steps can still join at no cost.
            await self._parent.has_update.wait()
        if Topic.PLAN in channel.mailbox.arrival_times:
            return
        channel.timeline.record_event("take")
        steps = list(self.admission_results)
        can_take = not steps and channel.version != state.empty_version
        if can_take:
            steps = state.step_source.take_steps(channel.version - 1)
        is_open = can_take and self._can_stream(count_tokens(steps))
        proposal = Proposal(
            encode_identities(steps),
            is_open,
            self._has_caught_up(count_tokens(steps)),
            self._take_commands(),
            state.trainer.arithmetic,
            state.late_ranks,
        )
        state.late_ranks = None
        expected_token_count = max(last_token_count, count_tokens(steps))
        self._max_stale_token_count = is_busy * state.settings.max_stale_fraction * expected_token_count
        is_open = await self._propose_steps(steps, proposal)
        if is_open:
            await run_until_first(
                self._stream_steps(has_caught_up=proposal.has_caught_up),
                channel.wait_for_topic(Topic.CLOSE),
                channel.wait_for_topic(Topic.TRUNCATE),
            )
            # The step count does not wait for the last batch's admission.
            self.return_steps(step for step, result in self.admission_results.items() if result is None)
        channel.timeline.record_event("close")
        step_count = await self._finish_steps()
        channel.timeline.record_event("step_count_final")
        if proposal.needs_answer:
            channel.send_message(
                [channel.coordinator_rank], Topic.STEP_COUNT, value=msgspec.msgpack.encode(step_count)
            )

    def return_steps(self, steps: Iterable[PendingStep]) -> None:
        """Put those of steps that have no outcome back into the queue."""
        steps = list(steps)
        for step in steps:
            del self.admission_results[step]
        if unresolved_steps := [step for step in steps if not step.outcome.done()]:
            self._state.step_source.return_steps(unresolved_steps)

    async def discard_steps(self) -> None:
        if self.computation:
            await self.computation.cancel()
            self.computation = None
        self.return_steps(self.admission_results)

    def _can_stream(self, new_token_count: int) -> bool:
        """Return whether another batch may follow the one that was just taken."""
        token_counts, token_count = self._state.trainer.fed_token_counts, self._token_count + new_token_count
        if self._is_closed() or self._state.step_source.has_backlog(0):  # The take has reached its limit.
            return False
        # A small round starts only when it is closed, so it does not wait once its weights arrive.
        is_early = not self._parent.has_update.is_set()
        return token_count in token_counts or (
            is_early and token_count < token_counts.start < token_counts.stop
        )

    def _is_closed(self) -> bool:
        return not self._channel.mailbox.arrival_times.keys().isdisjoint((Topic.CLOSE, Topic.TRUNCATE))

    def _has_caught_up(self, new_token_count: int) -> bool:
        computation = self.computation
        pending_count = new_token_count + (computation.pending_token_count if computation else 0)
        return (
            self._parent.has_update.is_set()
            and not (computation and computation.needs_fresh_steps and self._expects_steps)
            and not (pending_count and self._state.step_source.has_backlog(_CAUGHT_UP_ROUNDS, pending_count))
        )

    async def _wait_for_batch(self, *, has_caught_up: bool) -> None:
        """Return when the next batch is due, or when the coordinator may be waiting for it."""
        interval_seconds = _BATCH_INTERVAL_ROUNDS * self._state.settings.target_round_seconds
        for _ in range(max(_POLLS_PER_BATCH, len(self._channel.ranks) // _MEMBERS_PER_POLL)):
            await asyncio.sleep(interval_seconds / _POLLS_PER_BATCH)
            if not has_caught_up and self._has_caught_up(0):
                return

    async def _stream_steps(self, *, has_caught_up: bool) -> None:
        state, has_update, is_open = self._state, self._parent.has_update, True
        while is_open:
            batch = self._wait_for_batch(has_caught_up=has_caught_up)
            await (batch if has_update.is_set() else run_until_first(batch, has_update.wait()))
            steps = state.step_source.take_more_steps(
                state.trainer.fed_token_counts.stop - 1 - self._token_count
            )
            is_open, self._expects_steps = self._can_stream(count_tokens(steps)), bool(steps)
            is_news = is_open and not has_caught_up and self._has_caught_up(count_tokens(steps))
            has_caught_up |= is_news
            if steps or is_news:
                is_open = await self._propose_steps(
                    steps, Proposal(encode_identities(steps), is_open, has_caught_up)
                )
            elif self.computation:
                self._add_steps([], is_open=is_open)

    async def _propose_steps(self, steps: list[PendingStep], proposal: Proposal) -> bool:
        """Compute those of steps that the coordinator admits. Return whether another batch may follow."""
        channel = self._channel
        self.admission_results |= dict.fromkeys(steps)
        self._token_count += count_tokens(steps)
        channel.timeline.values["taken_step_count"] = len(self.admission_results)
        channel.send_message(
            [channel.coordinator_rank], Topic.PROPOSAL, value=msgspec.msgpack.encode(proposal)
        )
        answer = (await channel.receive_message(Topic.ADMISSION))[0].value if proposal.needs_answer else b""
        channel.timeline.record_event("admission")
        results = dict(zip(steps, answer, strict=True))
        self.admission_results |= results
        # Until the commit, admission would not count them, and the next rounds would take newer steps.
        deferred_steps = [step for step, result in results.items() if result == AdmissionResult.DEFERRED]
        self.return_steps(deferred_steps)
        is_open = proposal.is_open and not deferred_steps
        self._add_steps(
            [step for step, result in results.items() if result == AdmissionResult.ADMITTED], is_open=is_open
        )
        return is_open

    def _add_steps(self, steps: list[PendingStep], *, is_open: bool) -> None:
        computation, can_be_stale = self.computation, not self._parent.is_staged.is_set()
        if computation and computation.is_open:
            computation.add_steps(steps, can_be_stale=can_be_stale)
        elif not steps:
            self.computation = None
        elif not (computation and computation.steps == steps):
            max_stale_token_count = can_be_stale * self._max_stale_token_count
            self.computation = Computation(
                self._state.trainer,
                self._channel.version - 1,
                steps,
                max_stale_token_count,
                self._channel.timeline,
                is_open=is_open,
                deferred_fraction=_DEFERRED_FRACTION * (len(self._channel.ranks) > 1),
            )

    async def _finish_steps(self) -> int:
        """Return the number of computed steps once that is final."""
        if not (computation := self.computation):
            return 0
        steps, is_final = computation.steps, computation.report.is_step_count_final

        async def truncate_on_request() -> None:
            await self._channel.wait_for_topic(Topic.TRUNCATE)
            computation.report.truncation_flag[0] = 1
            self._channel.timeline.record_event("truncation")
            await is_final.wait()

        async def track_wait() -> None:  # It counts as this member's work once it has the parent's tiles.
            await self._parent.is_staged.wait()
            await self._state.activity.track_operation(is_final.wait(), computation.relative_cost)

        computation.report.truncation_flag[0] |= Topic.TRUNCATE in self._channel.mailbox.arrival_times
        computation.close()
        await run_until_first(truncate_on_request(), track_wait(), is_final.wait())
        self.return_steps(steps[len(computation.steps) :])
        self._state.last_token_counts[-1] = count_tokens(computation.steps)
        return len(computation.steps)
