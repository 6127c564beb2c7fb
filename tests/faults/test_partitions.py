"""Servers that lose contact with peers or with etcd, while devices and operators still reach them."""

import pytest

from tests.support.faults.deployment import Deployment


@pytest.mark.parametrize(("index", "direction"), [(0, "both"), (2, "both"), (0, "outgoing"), (0, "incoming")])
def test_server_is_partitioned_from_its_peers(deployment: Deployment, index: int, direction: str) -> None:
    other_indexes = {0, 1, 2} - {index}
    if direction != "incoming":
        deployment.block_messages([index], other_indexes)
    if direction != "outgoing":
        deployment.block_messages(other_indexes, [index])
    deployment.wait_for_members(other_indexes)
    assert any(fault_file.list_occurrences("blocked_message") for fault_file in deployment.server_faults)
    deployment.wait_for_progress()
    deployment.wait_for_snapshot()

    deployment.clear_faults()
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


def test_isolated_coordinator_of_two_members_is_replaced_by_a_joining_server(deployment: Deployment) -> None:
    deployment.pool.kill_server(2)
    deployment.wait_for_members([0, 1])

    deployment.block_messages([1, 2], [0])
    deployment.wait_for_occurrences(deployment.server_faults[1], "blocked_message")
    deployment.pool.start_server(2)

    deployment.wait_for_members([1, 2])
    deployment.wait_for_progress()

    deployment.clear_faults()
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


def test_one_link_fails_in_one_direction(deployment: Deployment) -> None:
    deployment.block_messages([1], [2])
    deployment.wait_for_occurrences(deployment.server_faults[1], "blocked_message")
    deployment.wait_until(lambda: len(deployment.read_record().members) == 2, "an eviction")
    deployment.wait_for_progress(step_count=10)

    deployment.clear_faults()
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


@pytest.mark.parametrize("index", [0, 2])
def test_server_is_partitioned_from_etcd_alone(deployment: Deployment, index: int) -> None:
    deployment.server_faults[index].set_faults(is_etcd_blocked=True)
    deployment.wait_for_occurrences(deployment.server_faults[index], "blocked_etcd_request")
    deployment.wait_for_members({0, 1, 2} - {index})
    deployment.wait_for_progress()

    deployment.clear_faults()
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


def test_commit_succeeds_but_its_reply_is_lost(deployment: Deployment) -> None:
    deployment.server_faults[0].set_faults(is_commit_reply_lost=True)
    deployment.wait_for_occurrences(deployment.server_faults[0], "lost_commit_reply", 5)

    deployment.clear_faults()
    deployment.assert_promises_hold()
