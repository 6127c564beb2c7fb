"""The upgrade of a pool under load, and servers of both releases side by side."""

import signal
import subprocess
import time

import pytest

from splittune.emulation.pool.processes import ProcessGroup
from tests.support.commands import read_ack_rows
from tests.upgrade.deployment import CURRENT, DEVICE_SITES, assert_same_state

TIMEOUT_SECONDS = 300


def wait_for_acks(deployment, devices, step_count):
    """Wait until each device has step_count more acks."""

    def count_acks():
        device_ids = [row["device_id"] for row in read_ack_rows(deployment.directory)]
        return {device_id: device_ids.count(device_id) for device_id in DEVICE_SITES}

    initial_counts, deadline = count_acks(), time.monotonic() + TIMEOUT_SECONDS
    while any(count < initial_counts[device_id] + step_count for device_id, count in count_acks().items()):
        assert time.monotonic() < deadline and all(device.poll() is None for device in devices)
        time.sleep(0.1)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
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
    status = deployment.run_operator_command(CURRENT, "status")
    assert "0.1.0" not in {server["release"] for server in status["servers"]}
    # The release reads a device's steps, but not a pool status with a kind of warning that it lacks.
    released_status, current_status = (
        deployment.run_operator_command(launcher, "status", "--device=kept")
        for launcher in (deployment.released, CURRENT)
    )
    assert 30 <= released_status["acked_step_count"] <= current_status["acked_step_count"]
    command = [*deployment.released, "pause", *deployment.operator_options]
    assert "`splittune` 0.1.0" in subprocess.run(command, capture_output=True, text=True).stderr


@pytest.mark.parametrize("deployment", ["etcd"], indirect=True)
def test_servers_of_the_two_releases_refuse_each_other(deployment):
    pool, released = deployment.pool, deployment.released

    def restart_as(launcher):
        """Replace the last server's release, and return the error with which it exits."""
        server = pool.servers[-1]
        pool.stop_server(len(pool.servers) - 1)
        previous_launcher, server.launcher = server.launcher, launcher
        pool.start_server(len(pool.servers) - 1)
        assert server.get_process().wait(TIMEOUT_SECONDS) == 1
        error = server.describe_log()
        server.launcher, server.process = previous_launcher, None
        pool.start_servers()
        return error

    deployment.train_on_release(5)
    assert "runs release 0.1.0" in restart_as(CURRENT)
    deployment.run_device(released, "kept", 2)
    expected_backup = deployment.create_backup(released, "before")

    pool.upgrade_servers(signal.SIGTERM)
    assert "the pool record has format_version=2; this release reads 1" in restart_as(released)

    assert_same_state(expected_backup, deployment.create_backup(CURRENT, "after"))
    deployment.run_device(released, "kept", 2)
    deployment.assert_promises_hold()
