"""Random fault schedules. The seed of a failure is in its message."""

from collections import Counter

import pytest

from tests.simulation.schedules import run_schedule


@pytest.mark.parametrize("first_seed", range(0, 400, 25))
def test_promises_hold_under_random_faults(first_seed):
    fault_counts = Counter()
    for seed in range(first_seed, first_seed + 25):
        try:
            fault_counts += run_schedule(seed).fault_counts
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise

    assert any(name.startswith("crash at") for name in fault_counts)


def test_schedule_depends_on_its_seed_alone():
    first, second = run_schedule(13), run_schedule(13)

    assert first.acks == second.acks
    assert first.record == second.record


@pytest.mark.parametrize("seed", [4529, 25607, 84900, 89130])
def test_schedule_that_ends_while_a_member_catches_up(seed):
    assert run_schedule(seed).record.step_count > 0
