from types import SimpleNamespace

import pytest

from tests.support.ordering import FIRST_TEST_PREFIXES, order_items


@pytest.mark.parametrize(("other_count", "worker_count"), [(0, 4), (1, 12), (100, 1), (101, 4)])
def test_order_keeps_every_test_and_starts_each_share_with_a_long_one(other_count, worker_count):
    names = [*(f"other-{index}" for index in range(other_count)), *FIRST_TEST_PREFIXES]

    ordered = [
        item.nodeid for item in order_items([SimpleNamespace(nodeid=name) for name in names], worker_count)
    ]

    assert sorted(ordered) == sorted(names)
    if worker_count == 4 and other_count:
        assert [ordered[start] for start in (0, 26, 53, 80)] == list(FIRST_TEST_PREFIXES[:4])
