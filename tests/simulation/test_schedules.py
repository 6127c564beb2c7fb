"""Random fault schedules. The seed of a failure is in its message."""

from collections import Counter

import pytest

from tests.simulation.schedules import run_schedule


@pytest.mark.parametrize("first_seed", [*range(0, 450, 25), 800, 1600])
def test_promises_hold_under_random_faults(first_seed):
    fault_counts = Counter()
    for seed in range(first_seed, first_seed + 25):
        try:
            fault_counts += run_schedule(seed).fault_counts
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise

    assert any(name.startswith("crash at") for name in fault_counts)


@pytest.mark.parametrize("first_seed", [0, 25, 400, 800])
def test_promises_hold_while_an_operator_changes_settings_and_reverts(first_seed):
    fault_counts = Counter()
    for seed in range(first_seed, first_seed + 15):
        try:
            fault_counts += run_schedule(seed, has_steering=True).fault_counts
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise

    assert fault_counts["reverts"] >= 15 and fault_counts["settings"] >= 15


@pytest.mark.parametrize(
    "event",
    [
        "truncated computations",
        "swaps with a demotion",
        "plans without a member",
        "plans of a later rank",
        "stale steps",
        "streamed steps",
        "updates before the parent's commit",
    ],
)
def test_schedules_include_the_reactions_to_slow_members(event):
    assert any(run_schedule(seed).fault_counts[event] for seed in range(50))


def test_schedules_include_disks_with_and_without_free_space():
    simulations = map(run_schedule, (0, 1, 6))

    assert [len(simulation.free_bytes) / len(simulation.names) for simulation in simulations] == [1, 0.5, 0]


def test_schedule_depends_on_its_seed_alone():
    first, second = run_schedule(13), run_schedule(13)

    assert first.acks == second.acks
    assert first.record == second.record
