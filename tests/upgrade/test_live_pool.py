"""The upgrade of the last release's pool under load, and servers of both releases side by side."""

import signal
import time

import pytest

from splittune.emulation.pool.processes import ProcessGroup
from tests.support.commands import read_ack_rows
from tests.support.release import LAST_RELEASE
from tests.upgrade.deployment import CURRENT, DEVICE_SITES, TIMEOUT_SECONDS, assert_same_state


@pytest.fixture
def release() -> str:
    return LAST_RELEASE


@pytest.fixture
def store() -> str:
    return "etcd"


def wait_for_acks(deployment, devices, step_count):
    """Wait until each device has step_count more acks."""

    def count_acks():
        device_ids = [row["device_id"] for row in read_ack_rows(deployment.directory)]
        return {device_id: device_ids.count(device_id) for device_id in DEVICE_SITES}

    initial_counts, deadline = count_acks(), time.monotonic() + TIMEOUT_SECONDS
    while any(count < initial_counts[device_id] + step_count for device_id, count in count_acks().items()):
        assert time.monotonic() < deadline and all(device.poll() is None for device in devices)
        time.sleep(0.1)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_devices_of_both_releases_train_through_the_upgrade(deployment, signal_number):
    deployment.run_operator_command(deployment.released, "extend", "--token-budget=1000000")
    launchers = dict.fromkeys(DEVICE_SITES, deployment.released) | {"upgraded": CURRENT}
    with ProcessGroup() as group:
        devices = [
            group.start_process([*launcher, *deployment.build_device_arguments(device_id)])
            for device_id, launcher in launchers.items()
        ]
        wait_for_acks(deployment, devices, 15)

        deployment.pool.upgrade_servers(signal_number)

        wait_for_acks(deployment, devices, 15)
        for device in devices:
            device.terminate()
        assert [device.wait(TIMEOUT_SECONDS) for device in devices] == [0] * len(devices)

    deployment.assert_promises_hold()
    released_status, current_status = (
        deployment.run_operator_command(launcher, "status", "--device=kept")
        for launcher in (deployment.released, CURRENT)
    )
    assert 30 <= released_status["acked_step_count"] <= current_status["acked_step_count"]
    assert deployment.run_operator_command(deployment.released, "status")["state"] == "training"
    deployment.run_operator_command(deployment.released, "pause")


def test_servers_of_the_two_releases_refuse_each_other(deployment):
    pool, released = deployment.pool, deployment.released

    def restart_as(launcher, expected_error):
        """Run the last server with another release until it logs expected_error, and then with its own."""
        index, server = len(pool.servers) - 1, pool.servers[-1]
        pool.stop_server(index)
        previous_launcher, server.launcher = server.launcher, launcher
        pool.start_server(index)
        deployment.wait_for_log(index, expected_error)
        deployment.run_device(released, "kept", 2)
        pool.kill_server(index)
        server.launcher = previous_launcher
        pool.start_servers()

    deployment.train_on_release(5)
    restart_as(CURRENT, "(peer protocol 4) and this server runs")
    expected_backup = deployment.create_backup(released, "before")

    pool.upgrade_servers(signal.SIGTERM)
    assert_same_state(expected_backup, deployment.create_backup(CURRENT, "after"))

    restart_as(released, "the pool record has format_version=5; this release reads 1 to 4")
    deployment.assert_promises_hold()
