from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.replication.formats.placement import place_tiles


@settings(derandomize=True, deadline=None)
@given(st.lists(st.sampled_from("abc"), min_size=1, max_size=30), st.integers(1, 80))
def test_tiles_have_distinct_holders_in_several_zones_and_balanced_owners(zones, tile_count):
    placement = place_tiles([1] * tile_count, zones)

    for holders in placement:
        assert len(set(holders)) == len(holders) == min(3, len(zones))
        assert len({zones[rank] for rank in holders}) >= min(2, len(set(zones)))
    assert max(Counter(holders[0] for holders in placement).values()) == -(-tile_count // len(zones))


def test_three_equal_zones_give_disjoint_triples_across_zones():
    zones = ["a"] * 8 + ["b"] * 8 + ["c"] * 8

    triples = {frozenset(holders) for holders in place_tiles([1] * 57, zones)}

    assert sorted(rank for triple in triples for rank in triple) == list(range(24))
    assert all({zones[rank] for rank in triple} == set("abc") for triple in triples)
