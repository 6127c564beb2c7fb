import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.workload import Schedule, Workload, distribute_total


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
    schedule = Schedule(workload, list(map(PickNoteGenerator().get_site, range(2000))), seed=0)

    due_times = [[step.due_time for step in schedule.list_steps(index, 1000)] for index in range(2000)]

    counts, _ = np.histogram(np.concatenate(due_times), [1000, 1060, 1065, 1125, 1130, 1190, 2000])
    assert counts[::2] / 60 == pytest.approx(workload.stage_rates, rel=0.005)
    assert not counts[1::2].any()
    assert min(np.diff(times).min() for times in due_times) >= workload.min_interval_seconds - 1e-6
    assert schedule.intervals[1].max() > 5 * schedule.intervals[1].min()


def test_rate_that_the_devices_cannot_offer_is_rejected() -> None:
    with pytest.raises(InvalidInputError, match="needs at least 200 devices"):
        Schedule(Workload(stage_rates=(100,), duration_seconds=1), ["site"] * 199, seed=0)
