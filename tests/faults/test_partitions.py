"""Servers that lose contact with peers or with etcd, while devices and operators still reach them."""

import time

import pytest

from tests.support.faults.deployment import Deployment
from tests.support.raw_devices import RawDevice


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


def test_minority_refuses_without_a_wait_and_names_its_other_server(create_deployment) -> None:
    deployment = create_deployment(
        server_count=5, device_count=0, pool_settings={"peer_timeout_seconds": 3.0}
    )
    deployment.start_servers()
    device = RawDevice(deployment.job, deployment.pool.urls[0], "device")
    ticket = device.obtain_grant().ticket

    deployment.block_messages([0, 1], [2, 3, 4])
    deployment.block_messages([2, 3, 4], [0, 1])
    deployment.wait_for_occurrences(deployment.server_faults[0], "blocked_message")
    refusals = [device.submit_step(ticket)]
    deployment.wait_for_members([2, 3, 4])
    start_time = time.monotonic()
    refusals.append(device.submit_step(ticket))

    assert time.monotonic() - start_time < 3  # A server holds a request for 7.5 s if the whole pool stops.
    for refusal in refusals:
        assert (refusal.cause, refusal.unavailable_urls) == ("unavailable", (deployment.pool.urls[1],))
    device.connection.select_server(deployment.pool.urls[2])
    assert device.submit_step(ticket).sequence == 1
    device.connection.close()
