"""Servers that die, pause or lag. Server 0 is the coordinator whenever it is a member."""

import pytest

from tests.support.faults.deployment import Deployment


@pytest.mark.parametrize("index", [0, 1, 2])
def test_killed_server_is_evicted_and_rejoins(deployment: Deployment, index: int) -> None:
    deployment.pool.kill_server(index)
    deployment.wait_for_members({0, 1, 2} - {index})
    deployment.wait_for_progress()

    deployment.start_servers()
    deployment.assert_promises_hold()


def test_pool_recovers_after_all_servers_are_killed(deployment: Deployment) -> None:
    for _ in range(2):
        epoch = deployment.read_record().epoch
        deployment.kill_servers(range(3))
        deployment.start_servers()
        assert deployment.read_record().epoch > epoch
        deployment.wait_for_progress()
    deployment.assert_promises_hold()


@pytest.mark.parametrize("crash_point", ["during_overlap", "before_commit", "after_commit"])
def test_coordinator_dies_at_the_commit(deployment: Deployment, crash_point: str) -> None:
    deployment.server_faults[0].set_faults(crash_point=crash_point)
    deployment.wait_for_server_crash(0, crash_point)
    deployment.wait_for_members([1, 2])
    deployment.wait_for_progress()

    deployment.start_servers()
    deployment.assert_promises_hold()


@pytest.mark.parametrize("index", [0, 2])
def test_paused_server_is_evicted_and_rejoins(deployment: Deployment, index: int) -> None:
    deployment.pool.pause_server(index)
    deployment.wait_for_members({0, 1, 2} - {index})
    deployment.wait_for_progress()

    deployment.pool.resume_server(index)
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


@pytest.mark.parametrize(
    ("field_name", "occurrence"),
    [("compute_delay_seconds", "slow_compute"), ("sync_delay_seconds", "slow_sync")],
)
def test_slow_server_is_tolerated_and_lagging_server_is_evicted(
    deployment: Deployment, field_name: str, occurrence: str
) -> None:
    deployment.server_faults[1].set_faults(**{field_name: 0.3})
    deployment.wait_for_occurrences(deployment.server_faults[1], occurrence)
    deployment.wait_for_progress()
    deployment.wait_for_members(range(3))

    deployment.server_faults[1].set_faults(**{field_name: 15.0})
    deployment.wait_for_members([0, 2])
    deployment.wait_for_progress()

    deployment.clear_faults()
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


def test_second_server_dies_during_regrouping(create_deployment) -> None:
    deployment = create_deployment(server_count=4)
    deployment.start_training()

    deployment.server_faults[1].set_faults(crash_point="during_regrouping")
    deployment.wait_for_progress()
    deployment.pool.kill_server(0)
    deployment.wait_for_server_crash(1, "during_regrouping")

    deployment.wait_for_members([2, 3])
    deployment.assert_promises_hold()


def test_joining_server_dies_during_catch_up(deployment: Deployment) -> None:
    deployment.pool.kill_server(2)
    deployment.wait_for_members([0, 1])

    deployment.server_faults[2].set_faults(crash_point="during_catch_up")
    deployment.pool.start_server(2)
    deployment.wait_for_server_crash(2, "during_catch_up")
    deployment.wait_for_progress()

    deployment.start_servers()
    deployment.assert_promises_hold()


def test_source_dies_during_catch_up(deployment: Deployment) -> None:
    deployment.pool.kill_server(2)
    deployment.wait_for_members([0, 1])

    # Server 2 cannot hear server 1 at first, so it must copy from server 0.
    deployment.block_messages([1], [2])
    deployment.server_faults[0].set_faults(crash_point="while_serving_catch_up")
    deployment.pool.start_server(2)
    deployment.wait_for_server_crash(0, "while_serving_catch_up")
    deployment.clear_faults()

    deployment.wait_for_members([1, 2])
    deployment.assert_promises_hold()
