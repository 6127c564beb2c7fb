"""A pool that trains adapters, with real servers, devices and etcd."""

from splittune.protocol.control import SetAccessConfirmed, SetPaused
from tests.operations.recovery.test_backup import destroy_pool, read_tiles, run_backup, run_restore


def test_promises_hold_through_a_crash_a_join_and_a_restore(create_deployment, tmp_path) -> None:
    deployment = create_deployment(server_count=3, device_count=3, training_settings={"adapter_rank": 8})
    deployment.start_training()
    deployment.kill_servers([1])
    deployment.add_server()
    deployment.start_servers()
    deployment.wait_for_progress()

    with deployment.create_client() as client:
        client.execute_command(SetPaused(True))
    run_backup(deployment, tmp_path / "backup")
    destroy_pool(deployment)
    assert run_restore(deployment, tmp_path / "backup") == 0
    deployment.start_servers()

    run_backup(deployment, tmp_path / "second-backup")
    assert read_tiles(tmp_path / "second-backup") == read_tiles(tmp_path / "backup")
    with deployment.create_client() as client:
        client.execute_command(SetAccessConfirmed())
        client.execute_command(SetPaused(False))
    deployment.assert_promises_hold()
