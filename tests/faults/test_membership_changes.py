"""Planned changes of the pool, and the loss of a zone."""

import shutil

from tests.support.faults.deployment import Deployment


def test_rolling_restart(deployment: Deployment) -> None:
    previous_members = set(deployment.read_record().members)
    for index in range(3):
        assert deployment.pool.stop_server(index) == 0
        deployment.wait_for_progress()
        deployment.start_servers()

    assert previous_members.isdisjoint(deployment.read_record().members)
    deployment.assert_promises_hold()


def test_added_servers_replace_all_original_servers(deployment: Deployment) -> None:
    new_indexes = [deployment.add_server() for _ in range(3)]
    deployment.start_servers()
    deployment.wait_for_progress()

    for index in range(3):
        assert deployment.pool.stop_server(index) == 0
        shutil.rmtree(deployment.get_data_directory(index))
        deployment.wait_for_progress()

    deployment.wait_for_members(new_indexes)
    deployment.assert_promises_hold()


def test_zone_is_lost_with_its_disks(create_deployment) -> None:
    # A zone has as many servers as each byte has copies, so placement that ignored zones could lose data.
    deployment = create_deployment(server_count=9)
    for index, server in enumerate(deployment.pool.servers):
        server.zone = f"zone-{index % 3}"
    deployment.start_training()

    lost_indexes = {0, 3, 6}
    deployment.kill_servers(lost_indexes)

    deployment.wait_for_members(set(range(9)) - lost_indexes)
    deployment.assert_promises_hold()


def test_paused_server_exits_after_another_process_has_taken_its_member_id(deployment: Deployment) -> None:
    pool, index = deployment.pool, deployment.add_server()
    pool.servers[index].member_id = pool.servers[0].member_id
    pool.pause_server(0)
    pool.start_server(index)
    deployment.wait_for_members([1, 2, index])

    pool.resume_server(0)

    assert pool.servers[0].get_process().wait(60) == 1
    assert "has replaced this process" in pool.servers[0].log_path.read_text()
    pool.servers[0].process = None
    deployment.wait_for_members([1, 2, index])
    deployment.assert_promises_hold()
