from collections import Counter

import pytest

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.exchange.owners import assign_owners
from splittune.replication.exchange.plan import assign_relays, build_exchange_plan, count_groups
from splittune.replication.formats.peer_messages import RoundPlan
from tests.support.engines import PROGRESS

TILE_SIZES = (4,) * 57


def build_plan(arithmetics, absent_ranks=frozenset(), demoted_ranks=frozenset()):
    ranks = frozenset(range(len(arithmetics))) - absent_ranks
    owners = assign_owners(TILE_SIZES, arithmetics, ranks, demoted_ranks, frozenset(arithmetics))
    plan = RoundPlan(
        step_counts=dict.fromkeys(sorted(ranks), 1),
        owners=owners,
        relays=assign_relays(owners, arithmetics, ranks, demoted_ranks, count_groups(ranks, len(TILE_SIZES))),
        progress=PROGRESS,
        commands=[],
        is_size_limited=False,
        late_ranks=[],
        arithmetics=(),
    )
    return build_exchange_plan(plan, TILE_SIZES, ("",) * len(arithmetics))


def list_update_messages(plan, tile_index):
    """Return (sender, receiver, whether the message has the state) triples."""
    return [
        (sender, receiver, receivers is both.with_state)
        for sender in range(plan.member_count)
        for both in [plan.list_update_receivers(tile_index, sender)]
        for receivers in both
        for receiver in receivers
    ]


@pytest.mark.parametrize("member_count", [65, 96, 250])
def test_every_member_of_a_large_pool_has_a_share_and_none_has_more_than_in_a_pool_of_24(member_count):
    plan = build_plan((Arithmetic(),) * member_count)

    gradient_counts = Counter(r for rank in range(member_count) for r in plan.list_gradient_receivers(rank))
    update_counts = Counter(row[0] for index in range(57) for row in list_update_messages(plan, index))

    assert len(gradient_counts) == len(update_counts) == member_count
    assert max(gradient_counts.values()) <= 3 * 24
    assert max(update_counts.values()) <= 3 * 24 + plan.group_count


@pytest.mark.parametrize("machines", ["a", "abab" * 6, "aaab" * 24, "a" * 95 + "b"])
def test_each_member_gets_each_update_once_and_its_holders_and_relays_get_the_state(machines):
    arithmetics = tuple(Arithmetic(machine=name) for name in machines)
    absent_ranks, demoted_ranks = frozenset(range(1, 70, 6)), frozenset(range(2, 70, 9))
    plan = build_plan(arithmetics, absent_ranks, demoted_ranks)

    for index, owner in enumerate(plan.owners):
        messages, relays = list_update_messages(plan, index), set(plan.relays[index])
        assert sorted([owner, *(receiver for _, receiver, _ in messages)]) == list(range(len(machines)))
        assert all(sender == plan.get_update_sender(index, receiver) for sender, receiver, _ in messages)
        assert {row[1] for row in messages if row[2]} == {*relays, *plan.holders[index]} - {owner}
        assert {arithmetics[rank] for rank in relays} == {arithmetics[owner]}
        assert relays.isdisjoint(absent_ranks | demoted_ranks)


def test_pool_with_a_tile_for_every_member_has_no_groups():
    assert [count_groups(range(96), tile_count) for tile_count in (95, 96)] == [6, 1]
