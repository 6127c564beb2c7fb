import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.workload import SecondShift, StepSchedule, Workload, distribute_total


def list_due_times(schedule):
    return [
        [step.due_time for visit in schedule.list_visits(index) for step in visit.steps]
        for index in range(schedule.slot_count)
    ]


@pytest.mark.parametrize("seed", range(20))
def test_distribute_total_preserves_the_total_the_limits_and_the_proportions(seed: int) -> None:
    rng = np.random.default_rng(seed)
    weights, limits = rng.lognormal(0, 2, (2, rng.integers(1, 50)))
    total = limits.sum() * rng.uniform(0.01, 0.99)

    shares = distribute_total(total, weights, limits)

    assert shares.sum() == pytest.approx(total)
    assert shares == pytest.approx(np.minimum(limits, weights * (shares / weights).max()))


def test_skewed_schedule_offers_the_nominal_rate_of_each_stage() -> None:
    workload = Workload(stage_rates=(200, 2000 / 2.6, 1000), duration_seconds=60, drain_seconds=5)
    schedule = StepSchedule(workload, list(map(PickNoteGenerator().get_site, range(2000))), seed=0)

    due_times = list_due_times(schedule)

    counts, _ = np.histogram(np.concatenate(due_times), [0, 60, 65, 125, 130, 190, 1000])
    assert counts[::2] / 60 == pytest.approx(workload.stage_rates, rel=0.005)
    assert not counts[1::2].any()
    assert min(np.diff(times).min() for times in due_times) >= workload.min_interval_seconds - 1e-6
    assert schedule.intervals[1].max() > 5 * schedule.intervals[1].min()


def test_rate_that_the_devices_cannot_offer_is_rejected() -> None:
    with pytest.raises(InvalidInputError, match="needs at least 200 devices"):
        StepSchedule(Workload(stage_rates=(100,), duration_seconds=1), ["site"] * 199, seed=0)


def test_second_shift_connects_during_the_run_and_replaces_the_first():
    shift = SecondShift(device_count=1000, start_seconds=30, overlap_seconds=30)
    workload = Workload(stage_rates=(400,), duration_seconds=100, arrival_seconds=10, second_shift=shift)
    schedule = StepSchedule(workload, ["site"] * 2000, seed=0)

    due_times = list_due_times(schedule)

    counts, edges = np.histogram(np.concatenate(due_times), [0, 10, 30, 40, 60, 70, 100])
    assert counts / np.diff(edges) == pytest.approx([200, 400, 600, 800, 600, 400], rel=0.06)
    assert min(times[0] for times in due_times[1000:]) >= 30
    assert max(times[-1] for times in due_times[:1000]) < 70
    assert not any(schedule.list_visits(index)[0].is_connected_early for index in range(2000))


def test_groups_step_in_phase_without_changing_the_rate():
    workload = Workload(stage_rates=(400,), duration_seconds=50, in_phase_fraction=0.5, phase_group_count=2)

    due_times = np.concatenate(list_due_times(StepSchedule(workload, ["site"] * 1000, seed=0)))

    _, counts = np.unique(due_times, return_counts=True)
    assert len(due_times) == pytest.approx(400 * 50, rel=0.01)
    assert counts[counts > 1] == pytest.approx([250] * 40, rel=0.2)


def test_enrolled_devices_come_and_go_and_each_has_one_slot():
    workload = Workload(stage_rates=(40,), duration_seconds=300, enrolled_device_count=750, visit_seconds=20)
    schedule = StepSchedule(workload, ["site"] * 100, seed=0)

    slots = [{visit.device_index for visit in schedule.list_visits(index)} for index in range(100)]

    assert sorted(index for slot in slots for index in slot) == list(range(750))
    assert sum(map(len, list_due_times(schedule))) == pytest.approx(40 * 300, rel=0.01)


def test_busiest_devices_can_be_far_above_the_mean():
    workload = Workload(stage_rates=(100,), duration_seconds=1, device_sigma=1.5)

    rates = 1 / StepSchedule(workload, ["site"] * 2000, seed=0).intervals[0]

    assert rates.max() == pytest.approx(10 * rates.mean())
