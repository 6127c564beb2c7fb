from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.replication.formats.placement import build_placement, place_tiles


@settings(derandomize=True, deadline=None)
@given(st.lists(st.sampled_from("abc"), min_size=1, max_size=30), st.integers(1, 80), st.integers(3, 4))
def test_tiles_have_distinct_holders_in_several_zones_and_balanced_first_holders(zones, tile_count, count):
    placement = place_tiles([1] * tile_count, zones, count)

    for holders in placement:
        assert len(set(holders)) == len(holders) == min(count, len(zones))
        assert len({zones[rank] for rank in holders}) >= min(2, len(set(zones)))
    assert max(Counter(holders[0] for holders in placement).values()) == -(-tile_count // len(zones))


@pytest.mark.parametrize("count", [3, 4])
def test_three_equal_zones_give_disjoint_groups_across_zones(count):
    zones = ["a"] * 8 + ["b"] * 8 + ["c"] * 8

    groups = {frozenset(holders) for holders in place_tiles([1] * 57, zones, count)}

    assert sorted(rank for group in groups for rank in group) == list(range(24))
    assert all({zones[rank] for rank in group} == set("abc") for group in groups)


def test_placement_of_released_logs_is_unchanged():
    assert place_tiles([3, 1, 1, 2], "abaabba", 3) == [(0, 1, 3), (1, 0, 5), (2, 4, 6), (3, 1, 5)]


@pytest.mark.parametrize("zones", ["aaaaaaaa", "abababab", "abcabcabc", "aabb", "aaaaa"])
def test_quorum_needs_no_single_member_and_three_holders_of_each_tile(zones):
    placement, ranks = build_placement((1,) * 57, tuple(zones), 4), set(range(len(zones)))

    assert all(placement.is_quorum(ranks - {rank}) for rank in ranks)
    assert not any(placement.is_quorum(ranks - set(holders[:2])) for holders in placement.tile_holders)


def test_quorum_needs_a_second_zone():
    placement = build_placement((1,), tuple("aaab"), 4)

    assert (placement.is_quorum({0, 1, 2}), placement.is_quorum({0, 1, 3})) == (False, True)
