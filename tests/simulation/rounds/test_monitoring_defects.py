"""A defect in the training statistics stops neither acks nor the replay of the log."""

import pytest

from splittune.replication.state import step_observations
from splittune.replication.state.statistics import TrainingStatistics
from tests.simulation.harness import Simulation
from tests.simulation.test_scenarios import restart_pool, run_after_warm_up


def raise_defect(*arguments, **keywords):
    raise IndexError("injected")


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (TrainingStatistics, "add_round"),
        (TrainingStatistics, "export_state"),
        (step_observations, "Observations"),
    ],
)
def test_pool_acks_and_restarts_while_the_statistics_fail(monkeypatch, caplog, owner, name):
    simulation = Simulation(60)

    @run_after_warm_up(simulation)
    async def inject_defect():
        monkeypatch.setattr(owner, name, raise_defect)
        await simulation.wait_for_acks(5)
        restart_pool(simulation)

    assert "IndexError: injected" in caplog.text
