from collections import Counter

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.formats.placement import assign_default_owners
from splittune.replication.rounds.owners import assign_owners

TILE_SIZES = (4,) * 24


def test_absent_and_demoted_members_own_nothing_and_the_others_share_their_tiles():
    owners = assign_owners(TILE_SIZES, (Arithmetic(),) * 8, frozenset(range(1, 8)), frozenset([5]))

    assert Counter(owners) == dict.fromkeys([1, 2, 3, 4, 6, 7], 4)


def test_tile_keeps_the_arithmetic_of_its_default_owner():
    arithmetics = tuple(Arithmetic(machine=name) for name in "abacb")

    owners = assign_owners(TILE_SIZES, arithmetics, frozenset([1, 2, 3, 4]), frozenset([1, 3]))

    expected_arithmetics = [arithmetics[rank] for rank in assign_default_owners(TILE_SIZES, 5)]
    assert [arithmetics[rank] for rank in owners] == expected_arithmetics
    assert set(owners) == {2, 3, 4}
