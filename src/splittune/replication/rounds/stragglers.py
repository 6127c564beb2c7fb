"""Takes duties from a member for which the pool waits round after round (journal/0201).

Each member measures how much later than most others each member's messages arrive, and sends that with its
next proposal. All members apply the same rule to the same proposals, so they agree on each round's duties.
"""

import logging
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import IntEnum
from statistics import median_low

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.formats.peer_messages import RoundDelays, Topic

# Durations, as multiples of target_round_seconds.
_SLOW_ROUND_DURATION = 1.3  # From taking the steps to the commit. A faster round demotes nobody.
_FULL_COMPUTE_DURATION = 0.85  # From taking the steps to the last gradient, which is never late before.

_MAX_DELAY_FRACTION = 0.15  # Of a slow round's duration, so that a demotion gains more than it costs.
_MEMBERS_PER_DEMOTION = 8  # A smaller pool demotes one member, and never takes its steps.
_MAX_TILE_LOAD = (
    1.5  # Relative to the mean. The tiles of two demoted holders would overload the third's link.
)
_MIN_HOLD_ROUND_COUNT, _MAX_HOLD_ROUND_COUNT = 64, 1024
_logger = logging.getLogger(__name__)


class Demotion(IntEnum):
    NONE = 0
    NO_TILES = 1  # It reduces no tile, but keeps its copies.
    NO_STEPS = 2  # It also sends its devices to other members.
    EVICTED = 3  # It leaves at a round boundary, as in a planned stop, and joins again later.


_MAX_LATE_SCORES = {Demotion.NONE: 2, Demotion.NO_TILES: 3, Demotion.NO_STEPS: 6}  # Until the next demotion.


def compute_delays(
    arrival_times: Mapping[Topic, Mapping[int, float]],
    member_count: int,
    take_time: float,
    commit_time: float,
    target_round_seconds: float,
) -> RoundDelays:
    """arrival_times holds the time of each rank's last message of each topic."""
    delays = {}
    for topic, times in arrival_times.items():
        if ordered_times := sorted(times.values())[: -max(1, len(times) // 4)]:
            min_duration = _FULL_COMPUTE_DURATION if topic is Topic.GRADIENT else 0.0
            reference_time = max(ordered_times[-1], take_time + min_duration * target_round_seconds)
            delays[topic] = [
                max(0.0, times.get(rank, 0.0) - reference_time) / target_round_seconds
                for rank in range(member_count)
            ]
    duration = (commit_time - take_time) / target_round_seconds
    return RoundDelays(duration, delays)


@dataclass
class _MemberState:
    member_id: str
    demotion: Demotion = Demotion.NONE
    late_score: float = 0.0  # A late round adds 1 or 2, and any other subtracts 0.5.
    delay: float = 0.0  # In its last late round.
    timely_round_count: int = 0  # Since the last late round or change of demotion.
    hold_round_count: int = _MIN_HOLD_ROUND_COUNT


class DemotionPolicy:
    """The demotions of one epoch. They are a pure function of its rounds' proposals."""

    def __init__(self, member_ids: Sequence[str], peak_member_count: int) -> None:
        self.last_delays: RoundDelays | None = None  # This member's own, for its next proposal.
        self._can_shrink = peak_member_count - len(member_ids) < peak_member_count // _MEMBERS_PER_DEMOTION
        self._states = [_MemberState(member_id) for member_id in member_ids]

    @property
    def demotions(self) -> list[Demotion]:
        return [state.demotion for state in self._states]

    def add_round(self, reports: Sequence[RoundDelays]) -> None:
        """Update the demotions from every member's measurement of one round."""
        duration = median_low(report.duration for report in reports)
        delays = [0.0] * len(self._states)
        for topic in Topic:
            rows = [report.delays[topic] for report in reports if topic in report.delays]
            for rank, column in enumerate(zip(*rows, strict=True)):
                # One slow receiver cannot move the median.
                delays[rank] += median_low(column)
        for rank in sorted(range(len(delays)), key=lambda rank: -delays[rank]):
            if duration > _SLOW_ROUND_DURATION and delays[rank] > _MAX_DELAY_FRACTION * duration:
                self._add_late_round(self._states[rank], delays[rank], duration)
            else:
                self._add_timely_round(self._states[rank])

    def _add_late_round(self, state: _MemberState, delay: float, duration: float) -> None:
        state.timely_round_count, state.delay = 0, delay
        weight = 2 if state.demotion and delay > 2 * _MAX_DELAY_FRACTION * duration else 1
        state.late_score = min(state.late_score + weight, _MAX_LATE_SCORES.get(state.demotion, 0))
        if state.demotion is Demotion.EVICTED or state.late_score < _MAX_LATE_SCORES[state.demotion]:
            return
        if state.demotion is Demotion.NONE and not self._can_demote(state):
            self._promote_less_late_member(delay)
        if self._can_demote(state):
            state.demotion, state.late_score = Demotion(state.demotion + 1), 0.0
            _logger.warning("%s delays the rounds; demotion=%s", state.member_id, state.demotion.name)

    def _add_timely_round(self, state: _MemberState) -> None:
        state.late_score = max(0.0, state.late_score - 0.5)
        state.timely_round_count += 1
        if state.demotion and state.timely_round_count >= state.hold_round_count:
            # Only its duties can show whether it has recovered, so each further trial comes later.
            state.demotion, state.timely_round_count = Demotion(state.demotion - 1), 0
            state.hold_round_count = min(2 * state.hold_round_count, _MAX_HOLD_ROUND_COUNT)
            _logger.info("%s regains duties; demotion=%s", state.member_id, state.demotion.name)
        elif state.timely_round_count >= _MAX_HOLD_ROUND_COUNT:
            state.hold_round_count = _MIN_HOLD_ROUND_COUNT

    def _promote_less_late_member(self, delay: float) -> None:
        state = min((state for state in self._states if state.demotion), key=lambda state: state.delay)
        if 2 * state.delay < delay and state.demotion is not Demotion.EVICTED:
            state.demotion = Demotion.NONE
            _logger.info("%s regains its duties, because another member is slower", state.member_id)

    def _can_demote(self, state: _MemberState) -> bool:
        max_count = len(self._states) // _MEMBERS_PER_DEMOTION
        if state.demotion is Demotion.NONE:
            return sum(map(bool, self.demotions)) < max(1, max_count)
        if state.demotion is Demotion.NO_TILES:
            return max_count > 0
        return self._can_shrink and Demotion.EVICTED not in self.demotions


def select_owners(
    placement: Sequence[tuple[int, ...]], demotions: Sequence[Demotion], arithmetics: Sequence[Arithmetic]
) -> list[int]:
    """Return the rank that reduces each tile.

    Deep verification assumes the first holder's arithmetic.
    """
    owners = [holders[0] for holders in placement]
    max_tile_count = math.ceil(_MAX_TILE_LOAD * len(owners) / len(demotions))
    indexes = [index for index, owner in enumerate(owners) if demotions[owner]]
    for index in sorted(indexes, key=lambda index: -demotions[owners[index]]):
        owner = owners[index]
        ranks = [
            rank
            for rank in placement[index]
            if demotions[rank] < demotions[owner]
            and arithmetics[rank] == arithmetics[owner]
            and owners.count(rank) < max_tile_count
        ]
        owners[index] = min(ranks, key=lambda rank: (demotions[rank], owners.count(rank)), default=owner)
    return owners
