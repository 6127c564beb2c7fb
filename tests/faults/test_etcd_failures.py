"""etcd loses its leader or its quorum, or returns from an old backup."""

from pathlib import Path

from msgspec.structs import replace

from splittune.protocol.events import RefusalEvent
from tests.support.faults.deployment import TIMEOUT_SECONDS, Deployment


def test_etcd_loses_its_leader(create_deployment) -> None:
    deployment = create_deployment(etcd_member_count=3)
    deployment.start_training()

    leader_index = deployment.etcd.find_leader()
    deployment.etcd.kill_member(leader_index)
    deployment.wait_for_progress()
    assert deployment.etcd.find_leader() != leader_index
    deployment.etcd.start_member(leader_index)
    deployment.wait_for_progress()

    deployment.etcd.pause_member(deployment.etcd.find_leader())
    deployment.assert_promises_hold()


def test_steps_are_refused_while_etcd_has_no_quorum(create_deployment) -> None:
    deployment = create_deployment(etcd_member_count=3)
    deployment.start_training()

    for index in (0, 1):
        deployment.etcd.kill_member(index)
    device = deployment.devices[0]

    def wait_for_refusals() -> None:
        count = len(device.list_events(RefusalEvent))
        deployment.wait_until(lambda: len(device.list_events(RefusalEvent)) >= count + 2, "refusals")

    wait_for_refusals()
    last_ack = device.get_last_ack()
    wait_for_refusals()
    assert device.get_last_ack().sequence <= last_ack.sequence + 1  # One may have committed earlier.

    deployment.etcd.start_member(0)
    deployment.assert_promises_hold()


def test_servers_refuse_to_run_on_an_old_etcd_backup(deployment: Deployment, tmp_path: Path) -> None:
    def assert_servers_exit() -> None:
        for server in deployment.pool.servers:
            assert server.get_process().wait(TIMEOUT_SECONDS) == 1
            assert "metadata store is behind" in server.describe_log()
            server.process = None

    deployment.etcd.save_backup(tmp_path / "old.db")
    deployment.wait_for_snapshot()
    deployment.wait_for_members(range(3))
    deployment.wait_for_progress()
    for index in range(3):
        deployment.pool.pause_server(index)
    deployment.etcd.save_backup(tmp_path / "current.db")

    deployment.etcd.restore_backup(tmp_path / "old.db")
    old_record = deployment.read_record()
    for index in range(3):
        deployment.pool.resume_server(index)
    assert_servers_exit()
    for index in range(3):
        deployment.pool.start_server(index)
    assert_servers_exit()
    record = deployment.read_record()
    assert record.fenced_by and record.fenced_version > old_record.version
    assert record == replace(old_record, fenced_by=record.fenced_by, fenced_version=record.fenced_version)

    deployment.etcd.restore_backup(tmp_path / "current.db")
    deployment.start_servers()
    deployment.assert_promises_hold()
