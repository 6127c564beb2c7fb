from collections import Counter

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.exchange.owners import assign_owners, select_tile_arithmetics
from splittune.replication.formats.placement import assign_default_owners

TILE_SIZES = (4,) * 24


def test_absent_and_demoted_members_own_nothing_and_the_others_share_their_tiles():
    owners = assign_owners(
        TILE_SIZES, (Arithmetic(),) * 8, frozenset(range(1, 8)), frozenset([5]), frozenset([Arithmetic()])
    )

    assert Counter(owners) == dict.fromkeys([1, 2, 3, 4, 6, 7], 4)


def test_tile_keeps_the_arithmetic_of_its_default_owner():
    arithmetics = tuple(Arithmetic(machine=name) for name in "abacb")

    owners = assign_owners(
        TILE_SIZES, arithmetics, frozenset([1, 2, 3, 4]), frozenset([1, 3]), frozenset(arithmetics)
    )

    expected_arithmetics = [arithmetics[rank] for rank in assign_default_owners(TILE_SIZES, 5)]
    assert [arithmetics[rank] for rank in owners] == expected_arithmetics
    assert set(owners) == {2, 3, 4}


def test_tile_arithmetics_follow_from_the_steps_whichever_members_are_ready():
    arithmetics = tuple(Arithmetic(machine=name) for name in "abacb")
    step_arithmetics = frozenset(arithmetics[:2])
    expected_arithmetics = select_tile_arithmetics(TILE_SIZES, arithmetics, step_arithmetics)

    for ready_ranks in ([0, 1, 2], [1, 2, 3], range(5)):
        owners = assign_owners(TILE_SIZES, arithmetics, frozenset(ready_ranks), frozenset(), step_arithmetics)
        assert [arithmetics[rank] for rank in owners] == expected_arithmetics
    assert set(expected_arithmetics) == step_arithmetics
