"""Full, old, empty, lost and damaged disks, and power loss."""

import shutil
from pathlib import Path

import pytest

from splittune.operations.client import OperatorUnavailableError
from splittune.replication.formats.round_log import EntryKind, LogEntry
from tests.support.faults.deployment import TIMEOUT_SECONDS, Deployment


def flip_bit(path: Path, fraction: float) -> None:
    with path.open("r+b") as file:
        offset = file.seek(int(path.stat().st_size * fraction))
        [value] = file.read(1)
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def get_entry_path(deployment: Deployment, index: int, kind: EntryKind) -> Path:
    """Return one server's file of the last committed round, or of its last snapshot."""
    record = deployment.read_record()
    directory = deployment.get_data_directory(index)
    if kind is EntryKind.ROUND:
        return directory / record.get_round_entry(record.version).file_name
    return max(directory.glob("snapshot-*"), key=lambda path: (path.stat().st_size > 1000, path.name))


def kill_pool_with_three_copies(deployment: Deployment) -> None:
    """Kill all servers. On a busy machine one may have just been evicted; the pool then starts again."""
    deployment.kill_servers(range(3))
    while len(deployment.read_record().holders) < 3:
        deployment.start_servers()
        deployment.kill_servers(range(3))


def test_server_with_a_full_disk_is_evicted_until_it_has_space(deployment: Deployment) -> None:
    deployment.server_faults[0].set_faults(is_disk_full=True)
    deployment.wait_for_occurrences(deployment.server_faults[0], "full_disk")
    deployment.wait_for_members([1, 2])
    deployment.wait_for_progress()

    deployment.clear_faults()
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


def test_server_with_a_frozen_disk_exits_on_sigterm(deployment: Deployment) -> None:
    deployment.server_faults[0].set_faults(is_disk_frozen=True)
    deployment.wait_for_occurrences(deployment.server_faults[0], "frozen_disk")

    assert deployment.pool.stop_server(0, TIMEOUT_SECONDS) == 1

    assert "a disk may be frozen" in deployment.pool.servers[0].log_path.read_text()
    deployment.clear_faults()
    deployment.start_servers()
    deployment.assert_promises_hold()


@pytest.mark.parametrize(
    ("has_directory", "expected_message"), [(True, "the disk failed"), (False, "waiting for data_directory")]
)
def test_server_reports_a_frozen_disk_at_its_start_and_joins_after_the_thaw(
    deployment: Deployment, has_directory: bool, expected_message: str
) -> None:
    log_path = deployment.pool.servers[0].log_path
    deployment.pool.kill_server(0)
    if not has_directory:
        shutil.rmtree(deployment.get_data_directory(0))
    log_length = len(log_path.read_text())
    deployment.server_faults[0].set_faults(is_disk_frozen=True)

    deployment.pool.start_server(0)

    deployment.wait_until(lambda: expected_message in log_path.read_text()[log_length:], "a warning")
    deployment.clear_faults()
    deployment.wait_for_members(range(3))
    deployment.assert_promises_hold()


def test_slow_disk_of_the_coordinator_delays_no_round(create_deployment) -> None:
    deployment = create_deployment(server_count=4, pool_settings={"lag_timeout_seconds": 30.0})
    deployment.start_training()
    fault_file = deployment.server_faults[0]
    fault_file.set_faults(sync_delay_seconds=2.0)
    deployment.wait_for_occurrences(fault_file, "slow_sync")
    record, sync_count = deployment.read_record(), len(fault_file.list_occurrences("slow_sync"))

    deployment.wait_until(lambda: deployment.read_record().version > record.version + 40, "40 rounds")

    assert len(fault_file.list_occurrences("slow_sync")) < sync_count + 40  # A round would need two.
    assert deployment.read_record().has_holder(deployment.pool.servers[0].member_id)
    deployment.clear_faults()
    deployment.assert_promises_hold()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_server_returns_with_another_disk(deployment: Deployment, tmp_path: Path, disk: str) -> None:
    data_directory = deployment.get_data_directory(0)
    deployment.pool.kill_server(0)
    if disk == "old":
        shutil.copytree(data_directory, tmp_path / "replacement")
        deployment.start_servers()
        deployment.wait_for_progress()
        deployment.pool.kill_server(0)
    else:
        (tmp_path / "replacement").mkdir()
    shutil.rmtree(data_directory)
    (tmp_path / "replacement").rename(data_directory)

    deployment.start_servers()
    deployment.assert_promises_hold()


def test_two_disks_are_lost_while_the_pool_is_down(deployment: Deployment) -> None:
    kill_pool_with_three_copies(deployment)
    deployment.drop_unsynced_writes(2)
    for index in (0, 1):
        shutil.rmtree(deployment.get_data_directory(index))
        deployment.pool.start_server(index)

    # Without the only remaining copy, the pool names the members that it needs and does not roll back.
    version = deployment.read_record().version
    log_path = deployment.pool.servers[0].log_path
    deployment.wait_until(lambda: f"version {version} needs intact data" in log_path.read_text(), "a warning")
    with (
        deployment.create_client([0, 1], timeout_seconds=1) as client,
        pytest.raises(OperatorUnavailableError),
    ):
        client.download_checkpoint()
    assert deployment.read_record().version == version

    deployment.start_servers()
    deployment.assert_promises_hold()


def test_two_of_five_servers_are_lost_with_their_disks(create_deployment) -> None:
    deployment = create_deployment(server_count=5)
    deployment.start_training()

    deployment.kill_servers([0, 1])

    deployment.wait_for_members([2, 3, 4])
    deployment.assert_promises_hold()


def test_torn_log_tails(deployment: Deployment) -> None:
    kill_pool_with_three_copies(deployment)
    record = deployment.read_record()
    uncommitted_entry = LogEntry(EntryKind.ROUND, record.epoch, record.version + 1)
    for index in range(3):
        path = get_entry_path(deployment, index, EntryKind.ROUND)
        content = path.read_bytes()
        path.with_name(uncommitted_entry.file_name).write_bytes(content[: len(content) // 3])
        if index != 2:  # These disks also lose part of an entry that they had reported as durable.
            path.write_bytes(content[: 10 + index * len(content) // 2])

    deployment.start_servers()
    deployment.assert_promises_hold()


@pytest.mark.parametrize("kind", [EntryKind.ROUND, EntryKind.SNAPSHOT])
def test_flipped_bits_are_repaired_from_another_copy(deployment: Deployment, kind: EntryKind) -> None:
    kill_pool_with_three_copies(deployment)
    for index in (0, 1):
        for fraction in (0.1, 0.3, 0.5, 0.7, 0.9):
            flip_bit(get_entry_path(deployment, index, kind), fraction)

    deployment.start_servers()
    deployment.assert_promises_hold()


def test_flipped_bit_in_the_step_history_is_repaired_in_the_background(deployment: Deployment) -> None:
    [path] = deployment.get_data_directory(1).glob("history-*")
    original_prefix = path.read_bytes()[:128]
    for _ in range(2):  # The second repair needs a second pass over a history that keeps growing.
        with path.open("r+b") as file:
            file.write(bytes([original_prefix[0] ^ 1]))
        deployment.wait_until(lambda: path.read_bytes().startswith(original_prefix), "the repair")
    deployment.assert_promises_hold()


@pytest.mark.parametrize("file_prefix", ["round", "history", "snapshot"])
def test_whole_pool_and_etcd_lose_power(create_deployment, file_prefix: str) -> None:
    deployment = create_deployment(server_count=4, etcd_member_count=3)
    deployment.start_training()
    # Every server is between a write and its fsync when the power fails. All block at the same later
    # version: a server that had already synced the open round would only wait for the blocked ones.
    version = deployment.read_record().version + 40
    for fault_file in deployment.server_faults:
        fault_file.set_faults(blocked_sync=(file_prefix, version))
    for fault_file in deployment.server_faults:
        deployment.wait_for_occurrences(fault_file, "blocked_sync")

    deployment.kill_servers(range(4))
    for index in range(3):
        deployment.etcd.kill_member(index)
    for index in range(4):
        deployment.drop_unsynced_writes(index)
    deployment.clear_faults()

    for index in range(4):
        deployment.pool.start_server(index)
    for index in range(3):
        deployment.etcd.start_member(index)
    deployment.wait_for_members(range(4))
    deployment.assert_promises_hold()
