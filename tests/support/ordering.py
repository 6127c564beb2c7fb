"""Starts the longest tests first, one worker after another (journal/1604)."""

# In a fresh clone, the first three groups compile kernels for minutes. The others need no kernels,
# so their workers do not wait for those.
FIRST_TEST_PREFIXES = (
    "tests/engine/test_engine.py::test_one_token_contributes_to_every_row_of_the_head",
    "tests/upgrade/test_stored_state.py::test_released_device_snapshot_opens_without_the_pool",
    "tests/engine/kernels/test_instruction_levels.py::",
    "tests/simulation/test_schedules.py::test_promises_hold_under_random_faults",
    "tests/simulation/rounds/test_slow_members.py::test_pool_in_which_every_member_is_slow",
    "tests/simulation/test_invariants.py::test_schedules_fail_without_the_mechanism",
)


def order_items(items, worker_count):
    """Return items in an order that puts the first tests at the start of each worker's share.

    `--dist worksteal` gives each worker a contiguous share. An idle worker takes from the end of another's.
    """
    first_items = [item for prefix in FIRST_TEST_PREFIXES for item in items if item.nodeid.startswith(prefix)]
    other_items = [item for item in items if not item.nodeid.startswith(FIRST_TEST_PREFIXES)]
    ordered_items = []
    for index in range(worker_count):
        share = first_items[index::worker_count]
        other_count = max((len(items) - len(ordered_items)) // (worker_count - index) - len(share), 0)
        ordered_items += share + other_items[:other_count]
        del other_items[:other_count]
    return ordered_items + other_items
