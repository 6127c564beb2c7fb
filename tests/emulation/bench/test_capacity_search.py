import pytest

from splittune.emulation.bench.capacity_search import search_capacity


@pytest.mark.parametrize("capacity", [20, 90, 200, 290, 310, 450])
@pytest.mark.parametrize("usable_fraction", [0.7, 0.85, 1.0])
def test_search_ends_near_the_highest_passing_rate(capacity: float, usable_fraction: float) -> None:
    limit = capacity * usable_fraction

    rate = search_capacity(lambda rate: (rate <= limit, min(rate, capacity)), initial_rate=300)

    assert 0.93 * limit <= rate <= limit


def test_low_goodput_under_overload_does_not_cap_the_result() -> None:
    assert search_capacity(lambda rate: (rate <= 200, rate if rate <= 200 else 120), initial_rate=400) > 185


def test_search_returns_zero_if_no_rate_passes() -> None:
    assert search_capacity(lambda rate: (False, 0.0), initial_rate=300) == 0
