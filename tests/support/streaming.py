"""The model of `tests.support.scheduling`, with members that add steps to the open round."""

import sys
from dataclasses import dataclass

from splittune.replication.rounds.computation import count_tokens
from tests.support.scheduling import MEAN_STEP_TOKENS, Conditions, SchedulingSimulation

# These follow the traces of journal/1433, on lossy links.
STREAMING_CONDITIONS = Conditions(
    device_seconds=(0.1, 0.31),
    begin_cost_tokens=1.0,
    handshake_cost_tokens=6.0,
    commit_seconds=0.3,
    speed_jitter=0.05,
    pause_seconds=(0.05, 0.2),
    max_open_round_count=3,
)
DUTY_CYCLE = 0.94  # A saturated server's rate with these conditions, over its speed.
_BATCH_SECONDS = 0.05
_MIN_BATCH_COUNT = 5  # Until the parent's updates have arrived.
_CAUGHT_UP_SECONDS = 0.12
_PASS_FRACTION = 0.84  # Of a step's work. The weight gradients follow the end of the round.


@dataclass
class _Progress:
    tokens_per_second: float
    steps: list
    taken_count: int = 0  # In tokens, as the other counts are.
    computed_count: float = 0.0
    overhead_count: float = 0.0
    is_open: bool = True
    has_caught_up: bool = False

    @property
    def pending_seconds(self):
        return _PASS_FRACTION * (self.taken_count - self.computed_count) / self.tokens_per_second


class StreamingSimulation(SchedulingSimulation):
    """It models neither a failure nor a token budget."""

    def _start_round(self):
        members = {
            server: _Progress(MEAN_STEP_TOKENS * self._draw_speed(server), [])
            for server in self.servers.values()
        }
        self._open_rounds.append({server: member.steps for server, member in members.items()})
        self._is_waiting, self._start_time = False, self.now
        self._add_batch(members, 0)

    def _add_batch(self, members, batch_index):
        for server, member in members.items():
            steps, overhead_count, server.request_cost_tokens = [], server.request_cost_tokens, 0.0
            if batch_index == 0:
                steps = server.scheduler.take_steps(self._version + len(self._open_rounds) - 1)
                overhead_count += self._conditions.fixed_cost_tokens
            elif member.is_open:
                steps = server.scheduler.take_more_steps(sys.maxsize)
            member.is_open &= not server.scheduler.queue
            member.steps += steps
            member.taken_count += count_tokens(steps)
            member.overhead_count += overhead_count
            member.has_caught_up |= member.pending_seconds < _CAUGHT_UP_SECONDS
            token_count = (member.tokens_per_second * _BATCH_SECONDS - overhead_count) / _PASS_FRACTION
            member.computed_count = min(member.taken_count, member.computed_count + token_count)
        batch_count = batch_index + 1
        remaining_seconds = self._conditions.deadline_seconds - batch_count * _BATCH_SECONDS
        if remaining_seconds < 1e-9 or (
            batch_count >= _MIN_BATCH_COUNT and all(member.has_caught_up for member in members.values())
        ):
            seconds = min(remaining_seconds, max(member.pending_seconds for member in members.values()))
            self._schedule_call(_BATCH_SECONDS + seconds, self._close_round, members, seconds)
        else:
            self._schedule_call(_BATCH_SECONDS, self._add_batch, members, batch_count)

    def _close_round(self, members, last_seconds):
        compute_seconds, is_truncated, gradient_seconds = {}, {}, 0.0
        for server, member in members.items():
            speed, dropped_steps = member.tokens_per_second, []
            max_count = member.computed_count + last_seconds * speed / _PASS_FRACTION + 1e-6
            while len(member.steps) > 1 and member.taken_count > max_count:
                dropped_steps.append(member.steps.pop())
                member.taken_count -= dropped_steps[-1].payload.token_count
            if dropped_steps:
                server.scheduler.return_steps(dropped_steps[::-1])
            is_truncated[server] = bool(dropped_steps)
            compute_seconds[server] = (member.taken_count + member.overhead_count) / speed
            gradient_seconds = max(gradient_seconds, (1 - _PASS_FRACTION) * member.taken_count / speed)
        end_time = max(self.now, self._stall_end_time) + gradient_seconds
        if self._is_pause_due():
            end_time += self._rng.uniform(*self._conditions.pause_seconds)
        self._schedule_commit(end_time, compute_seconds, is_truncated)
