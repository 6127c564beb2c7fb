import pytest

from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.job.training_settings import Schedule


@pytest.mark.parametrize(
    ("previous_step_numbers", "step_count", "device_count", "expected"),
    [
        pytest.param([], 100, 50, 1, id="no steps"),
        pytest.param([0, 0], 0, 0, 1, id="first round"),
        pytest.param([100], 100, 1, 1, id="job with one device"),
        pytest.param([97, 98, 99, 100], 100, 4, 1, id="all devices in each round"),
        pytest.param([51], 100, 50, 1, id="devices alternate"),
        pytest.param([100], 100, 50, 1 / 32, id="one device of many"),
        pytest.param([100, 10], 100, 50, 17 / 32, id="one device has half of the steps"),
    ],
)
def test_diversity(previous_step_numbers, step_count, device_count, expected):
    arguments = (
        RunningTotals(step_count=step_count, device_count=device_count),
        10**6,
        32,
        previous_step_numbers,
    )

    assert build_round_progress(Schedule.LINEAR, *arguments).device_diversity == expected
    assert build_round_progress(Schedule.OPEN_ENDED, *arguments).device_diversity == 1
