"""The minimum copy count of a large pool, and the loss of every disk that holds a tile."""

import json
import shutil
import time

from splittune.cli.main import main
from splittune.common.secrets import SecretsDirectory
from splittune.operations.recovery.backup import create_backup


def test_large_pool_acks_with_two_copies_only_after_shrink(create_deployment, capsys) -> None:
    deployment = create_deployment(server_count=5)
    deployment.start_training()
    for index in range(2):
        deployment.pool.kill_server(index)
        deployment.wait_for_members(range(index + 1, 5))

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
    assert json.loads(capsys.readouterr().out) == {"server_count": 2, "min_member_count": 2}
    deployment.wait_for_members([3, 4])
    deployment.assert_promises_hold()


def test_all_disks_of_a_tile_are_lost(create_deployment, tmp_path) -> None:
    deployment = create_deployment(server_count=5)
    deployment.start_training()
    deployment.wait_for_members(range(5))

    deployment.kill_servers(range(3))
    for index in range(3):
        shutil.rmtree(deployment.get_data_directory(index))
    pool = deployment.pool
    backup = create_backup(deployment.job, pool.urls[3:], pool.operator_credential, tmp_path / "backup")
    assert backup.step_count == deployment.read_record().step_count

    # The survivors also lose their memory before the pool has enough members for a commit.
    deployment.wait_until(lambda: "wrote them from memory" in pool.servers[3].log_path.read_text(), "a spill")
    deployment.kill_servers([3, 4])
    for index in (3, 4):
        deployment.drop_unsynced_writes(index)
    for index in range(5):
        pool.start_server(index)
    with deployment.create_client([3]) as client:
        deployment.wait_until(lambda: all(s.figures for s in client.get_status().servers), "five servers")
        assert client.get_status().copy_count == 0
        deployment.wait_for_members(range(5))
        status = client.get_status()
    assert status.copy_count == 3
    deployment.assert_promises_hold()
