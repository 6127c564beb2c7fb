"""Real servers that each keep a share of the step history, while all of them are replaced."""

import shutil

from tests.faults.test_history_handover import check_removal
from tests.operations.recovery.test_backup import run_backup

SEGMENT_RECORD_COUNT = 32
SERVER_COUNT = 5


def test_history_survives_the_replacement_of_every_server(create_deployment, tmp_path):
    def add_server():
        index = deployment.add_server()
        deployment.server_faults[index].set_faults(history_segment_record_count=SEGMENT_RECORD_COUNT)
        deployment.pool.servers[index].zone = f"zone-{index % 2}"
        return index

    def wait_for_three_copies():
        names = [
            f"history-{i:08d}" for i in range(deployment.read_record().step_count // SEGMENT_RECORD_COUNT)
        ]
        directories = [server.data_directory for server in deployment.pool.servers]
        deployment.wait_until(
            lambda: all(sum((path / name).exists() for path in directories) == 3 for name in names),
            "three copies of each sealed segment",
        )

    deployment = create_deployment(server_count=0, device_count=0)
    for _ in range(2 * SERVER_COUNT):
        add_server()
    devices = [deployment.add_device(index, f"device-{index}") for index in range(6)]
    for index in range(SERVER_COUNT):
        deployment.pool.start_server(index)
    deployment.wait_for_members(range(SERVER_COUNT))
    for device in devices:
        device.start_process()
    deployment.wait_until(
        lambda: deployment.read_record().step_count > 8 * SEGMENT_RECORD_COUNT, "8 segments"
    )
    wait_for_three_copies()

    for index in range(SERVER_COUNT):
        deployment.kill_servers([index])
        shutil.rmtree(deployment.get_data_directory(index))
        deployment.pool.start_server(SERVER_COUNT + index)
        deployment.wait_for_members(range(index + 1, SERVER_COUNT + index + 1))
    wait_for_three_copies()

    deployment.wait_until(
        lambda: check_removal(deployment, SERVER_COUNT, "server-0") == 0, "the removal check"
    )
    deployment.stop_devices(devices[:1])
    expected_step_count = devices[0].get_last_ack().sequence
    shutil.rmtree(devices[0].data_directory)
    devices[0].start_process()
    deployment.wait_for_progress()
    assert devices[0].get_last_ack().sequence > expected_step_count
    backup = run_backup(deployment, tmp_path / "backup")
    assert backup.missing_step_ranges == []
    assert (tmp_path / "backup" / "history.bin").stat().st_size == 64 * backup.step_count
    deployment.assert_promises_hold()
