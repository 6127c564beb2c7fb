"""Takes duties from a member that is late round after round (journal/0242).

Each member reports whose messages it received much later than most others'. The coordinator lists in its plan
the members that a majority reports, and those that it left out. Every member derives the demotions from that.
"""

import logging
import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from enum import IntEnum
from statistics import median_low

from splittune.replication.formats.peer_messages import Topic

_MAX_DELAY_ROUNDS = 0.25  # As a multiple of target_round_seconds.
_MEMBERS_PER_DEMOTION = 4  # A smaller pool demotes one member, and takes its steps only after long delays.
_HOLD_ROUND_COUNT = 64  # Only its duties can show whether a member has recovered.
_FIRST_HOLD_FRACTION = 0.25  # At NO_STEPS. Most losses of CPU time last only seconds (journal/1682).
# Long rounds get a shorter hold, since a demotion lengthens the exchange of the other members (journal/0362).
_MAX_HOLD_SECONDS = 180.0
# Trying a member again costs as much as its late rounds did, so long delays extend the hold (journal/0611).
_TOLERATED_DELAY_ROUNDS = 0.75
_HOLD_PER_DELAY = 20.0
EXTENDED_HOLD_ROUND_COUNT = 1 << 62
_logger = logging.getLogger(__name__)


class Demotion(IntEnum):
    NONE = 0
    NO_TILES = 1  # It reduces no tile and does not coordinate.
    NO_STEPS = 2  # It also sends its devices to other members, and no round waits for its proposal.


_MAX_LATE_SCORE = 3.5
_DEMOTION_SCORES = {Demotion.NONE: 1.5, Demotion.NO_TILES: _MAX_LATE_SCORE}  # That cause the next demotion.


def find_late_ranks(
    arrival_times: Mapping[Topic, Mapping[int, float]], target_round_seconds: float
) -> set[int]:
    """arrival_times holds the time of each rank's last message of each topic of one round.

    No member needs the scores before the updates, which can follow them by most of a large model's round.
    """
    late_ranks, deadline = set[int](), -math.inf
    topics = [Topic.GRADIENT, Topic.UPDATE, Topic.SCORES]
    # Of two members, the slow one sees the other's updates late, since those wait for its own gradients.
    is_pair = all(len(arrival_times.get(topic, ())) <= 2 for topic in topics)
    for topic in topics[:1] if is_pair else topics:
        times = arrival_times.get(topic, {})
        if early_times := sorted(times.values())[: -max(1, len(times) // 4)]:
            deadline = max(deadline, early_times[-1] + _MAX_DELAY_ROUNDS * target_round_seconds)
            late_ranks.update(rank for rank, time in times.items() if time > deadline)
    return late_ranks


def select_majority(reports: Sequence[Collection[int]]) -> set[int]:
    """Return the ranks that most reports name, so that one slow receiver demotes nobody.

    Of two reports, one suffices. A demotion then relieves the slow direction, whichever end is at fault.
    """
    counts = Counter(rank for report in reports for rank in report)
    return {rank for rank, count in counts.items() if 2 * count > len(reports) or len(reports) == 2}


def select_group_majorities(reports: Mapping[int, Collection[int] | None], group_count: int) -> set[int]:
    """reports is by rank. Only a member's own group receives its gradients; see `exchange.plan`."""
    return {
        rank
        for group in range(group_count)
        for rank in select_majority(
            [report for key, report in reports.items() if report is not None and key % group_count == group]
        )
        if rank % group_count == group
    }


@dataclass
class _MemberTiming:
    member_id: str
    demotion: Demotion = Demotion.NONE
    late_score: float = 0.0  # A late round adds 1, and any other subtracts 0.25.
    timely_round_count: int = 0  # Since the last late round or promotion.
    no_steps_count: int = 0  # Of its demotions to NO_STEPS since it last had all duties.


class DemotionPolicy:
    """The demotions of one epoch. They are a pure function of its plans."""

    def __init__(self, member_ids: Sequence[str], target_round_seconds: float) -> None:
        self._hold_round_count = min(_HOLD_ROUND_COUNT, math.ceil(_MAX_HOLD_SECONDS / target_round_seconds))
        self._states = [_MemberTiming(member_id) for member_id in member_ids]
        self._tolerated_delay_seconds = _TOLERATED_DELAY_ROUNDS * target_round_seconds
        self._hold_end_time = -math.inf  # Local: it acts only through the plans that this member makes.

    @property
    def coordinator_rank(self) -> int:
        """Of the next round."""
        return [state.demotion for state in self._states].index(Demotion.NONE)

    def get_ranks_with(self, min_demotion: Demotion) -> frozenset[int]:
        return frozenset(rank for rank, state in enumerate(self._states) if state.demotion >= min_demotion)

    def get_hold_round_count(self, now: float) -> int:
        """Return the value for this member's next plan."""
        return EXTENDED_HOLD_ROUND_COUNT if now < self._hold_end_time else self._hold_round_count

    def extend_hold(
        self, arrival_times: Mapping[Topic, Mapping[int, float]], compute_seconds: float, now: float
    ) -> None:
        """Account for the time by which a round's last tiles followed most others.

        compute_seconds is this member's. It would grow if the late member's steps moved to the others.
        """
        topic_times = (arrival_times.get(topic, {}).values() for topic in (Topic.GRADIENT, Topic.UPDATE))
        delay_seconds = sum(max(times) - median_low(times) for times in topic_times if times)
        delay_seconds -= compute_seconds / max(1, len(self._states) - 1)
        hold_seconds = _HOLD_PER_DELAY * max(0.0, delay_seconds - self._tolerated_delay_seconds)
        self._hold_end_time = min(max(self._hold_end_time, now) + hold_seconds, now + _MAX_HOLD_SECONDS)

    def add_round(self, late_ranks: Collection[int], hold_round_count: int | None = None) -> None:
        """hold_round_count is the coordinator's. A rolling restart can change target_round_seconds."""
        hold_round_count = hold_round_count or self._hold_round_count
        has_long_delays = hold_round_count == EXTENDED_HOLD_ROUND_COUNT
        for rank, state in enumerate(self._states):
            if rank in late_ranks:
                state.late_score, state.timely_round_count = state.late_score + 1, 0
                if not state.demotion and state.late_score >= _MAX_LATE_SCORE:
                    self._promote_timely_member()
                if (
                    self._can_demote(state, has_long_delays)
                    and state.late_score >= _DEMOTION_SCORES[state.demotion]
                ):
                    state.demotion, state.late_score = Demotion(state.demotion + 1), 0.0
                    state.no_steps_count = (
                        state.no_steps_count + 1 if state.demotion is Demotion.NO_STEPS else 0
                    )
                    _logger.warning("%s delays the rounds; demotion=%s", state.member_id, state.demotion.name)
                state.late_score = min(state.late_score, _MAX_LATE_SCORE)
            else:
                state.late_score = max(0.0, state.late_score - 0.25)
                state.timely_round_count += 1
                is_first_hold = state.demotion is Demotion.NO_STEPS and state.no_steps_count == 1
                fraction = _FIRST_HOLD_FRACTION if is_first_hold else 1
                if state.demotion and state.timely_round_count >= fraction * hold_round_count:
                    state.demotion, state.timely_round_count = Demotion(state.demotion - 1), 0
                    _logger.info("%s regains duties; demotion=%s", state.member_id, state.demotion.name)

    def _promote_timely_member(self) -> None:
        """Let a member that is late in every round replace one that was only occasionally late."""
        states = [s for s in self._states if s.demotion is Demotion.NO_TILES and s.timely_round_count]
        if states:
            state = max(states, key=lambda state: state.timely_round_count)
            state.demotion = Demotion.NONE
            _logger.info("%s regains its duties, because another member is slower", state.member_id)

    def _can_demote(self, state: _MemberTiming, has_long_delays: bool) -> bool:
        max_count = len(self._states) // _MEMBERS_PER_DEMOTION
        if state.demotion is Demotion.NONE:
            return len(self.get_ranks_with(Demotion.NO_TILES)) < max(max_count, len(self._states) > 1)
        return state.demotion is Demotion.NO_TILES and (max_count > 0 or has_long_delays)
