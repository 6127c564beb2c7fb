from collections import Counter

import pytest

from splittune.replication.formats.history_placement import SLOT_COUNT, place_slots


def build_zones(server_count, zone_count, prefix="server"):
    return {f"{prefix}-{index}": f"zone-{index % zone_count}" for index in range(server_count)}


@pytest.mark.parametrize("zone_count", [1, 2, 3])
@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 7, 24, 100])
def test_each_slot_has_three_holders_in_two_zones(server_count, zone_count):
    zones = build_zones(server_count, zone_count)
    for holder_ids in place_slots(zones):
        assert len(set(holder_ids)) == len(holder_ids) == min(3, server_count)
        assert len({zones[key] for key in holder_ids}) >= min(2, zone_count, server_count)


def test_single_server_of_a_zone_holds_every_slot():
    assert all("alone" in ids for ids in place_slots(build_zones(9, 1) | {"alone": "other"}))


@pytest.mark.parametrize("zone_count", [1, 2, 3])
def test_no_server_of_24_stores_more_than_2_5_gb_a_day_at_3000_steps_a_second(zone_count):
    for prefix in "abcdefghijklmnopqrst":
        loads = Counter(key for ids in place_slots(build_zones(24, zone_count, prefix)) for key in ids)
        assert max(loads.values()) / SLOT_COUNT * 3000 * 86_400 * 72 <= 2.5e9


def test_loss_of_a_server_moves_at_most_twice_its_share():
    zones = build_zones(24, 3)
    before = place_slots(zones)
    for lost_id in zones:
        after = place_slots({key: zone for key, zone in zones.items() if key != lost_id})
        assert sum(len(set(new) - set(old)) for old, new in zip(before, after, strict=True)) <= 2 * 32
