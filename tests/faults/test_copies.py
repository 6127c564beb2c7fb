"""The minimum copy count of a large pool, and the loss of every disk that holds a tile."""

import json
import shutil
import time

import pytest

from splittune.cli.main import main
from splittune.common.secrets import SecretsDirectory
from splittune.operations.recovery.backup import create_backup


def test_large_pool_acks_with_two_copies_only_after_shrink(create_deployment, capsys) -> None:
    deployment = create_deployment(server_count=5)
    deployment.start_training()
    for index in range(2):
        deployment.pool.kill_server(index)
        deployment.wait_for_members(range(index + 1, 5))
    deployment.wait_until(lambda: len(deployment.read_record().holders) == 3, "the handover to three holders")

    deployment.kill_servers([2, 3, 4])
    for index in (3, 4):
        deployment.pool.start_server(index)
    with deployment.create_client([3]) as client:
        deployment.wait_until(
            lambda: (
                sum(server.state == "joining" for server in client.get_status().servers) == 2
                or len(deployment.read_record().members) == 2
            ),
            "two restarted servers",
        )
        time.sleep(4)  # Two servers of a small pool form an epoch within this time.
        assert len(deployment.read_record().holders) == 3
        assert client.get_status().copy_count == 2

    credential_path = SecretsDirectory(deployment.job.secrets_directory).operator_credential_path
    command = ["shrink", f"--url={deployment.pool.urls[3]}", f"--credential={credential_path}", "--json"]
    assert main([*command, "--server-count=1"]) == 1
    assert "2 running servers" in capsys.readouterr().err
    assert main([*command, "--server-count=2"]) == 0
    assert json.loads(capsys.readouterr().out) == {
        "server_count": 2,
        "min_member_count": 2,
        "min_zone_count": 1,
    }
    deployment.wait_for_members([3, 4])
    deployment.assert_promises_hold()


@pytest.mark.parametrize("event", ["wait without etcd", "stop"])
def test_all_disks_of_a_tile_are_lost(create_deployment, tmp_path, event) -> None:
    deployment = create_deployment(server_count=6)
    deployment.start_training()
    deployment.wait_for_members(range(6))
    pool, survivors = deployment.pool, (4, 5)
    if event == "wait without etcd":
        deployment.etcd.kill_member(0)
        time.sleep(6)

    deployment.kill_servers(range(4))
    if event == "stop":
        assert pool.stop_servers() == [0, 0]
    for index in range(4):
        shutil.rmtree(deployment.get_data_directory(index))
    if event == "wait without etcd":
        for path in (pool.servers[index].log_path for index in survivors):
            deployment.wait_until(lambda path=path: "wrote it from memory" in path.read_text(), "a snapshot")
        deployment.etcd.start_member(0)
        with deployment.create_client(range(4, len(pool.urls)), is_from_survivor=True) as client:
            backup = create_backup(deployment.job, client, tmp_path / "backup")
        assert backup.step_count == deployment.read_record().step_count
        deployment.kill_servers(survivors)

    # The survivors have lost their memory before the pool had enough members for a commit.
    for index in survivors:
        deployment.drop_unsynced_writes(index)
    deployment.start_servers()
    with deployment.create_client([4]) as client:
        assert client.get_status().copy_count == 3
    deployment.assert_promises_hold()
