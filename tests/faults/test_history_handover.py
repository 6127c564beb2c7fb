"""Replacing servers must not discard the last copies of the step history or of the pinned checkpoint."""

import numpy as np
import pytest

from splittune.cli.main import main


def check_removal(deployment, index, *member_ids):
    """Return the exit code of `check-removal` on the server at index."""
    credential_path = deployment.pool.secrets.operator_credential_path
    url = deployment.pool.urls[index]
    return main(["check-removal", *member_ids, f"--url={url}", f"--credential={credential_path}"])


def train_and_pin(deployment):
    deployment.start_training()
    deployment.stop_devices(deployment.devices)
    with deployment.create_client() as client:
        return client.pin_checkpoint()


def start_blocked_server(deployment, data_name):
    index = deployment.add_server()
    deployment.server_faults[index].set_faults(blocked_copy=data_name)
    deployment.pool.start_server(index)


def wait_for_delayed_stop(deployment, index):
    server = deployment.pool.servers[index]
    server.process.terminate()
    deployment.wait_until(lambda: "delaying the stop" in server.log_path.read_text(), "the delay")


def assert_data_is_complete(deployment, index, pinned):
    with deployment.create_client([index], is_from_survivor=True) as client:
        step_count = client.get_version().step_count
        assert np.array_equal(client.read_steps(1, step_count)["step_number"], np.arange(step_count) + 1)
        assert client.download_checkpoint(is_pinned=True).version == pinned.version


@pytest.mark.parametrize("data_name", ["step history", "pinned checkpoint"])
def test_stop_and_removal_check_wait_for_copies_on_members(create_deployment, capsys, data_name):
    def is_blocked_by_data_alone():
        expected_text = f"server-1: the {data_name} has copy_count=2; expected 3."
        return check_removal(deployment, 2, "server-1") and expected_text in capsys.readouterr().out

    deployment = create_deployment(device_count=1)
    pinned = train_and_pin(deployment)
    start_blocked_server(deployment, data_name)
    deployment.wait_for_members(range(4))  # Three members have the data, so the fourth need not.
    deployment.kill_servers([1])
    deployment.wait_for_members([0, 2, 3])
    deployment.wait_until(is_blocked_by_data_alone, "the blocker")

    wait_for_delayed_stop(deployment, 0)
    assert check_removal(deployment, 2, "server-0", "server-1") == 1
    assert f"server-0 is still running; the {data_name} has copy_count=1" in capsys.readouterr().out

    deployment.clear_faults()
    assert deployment.pool.stop_server(0) == 0
    deployment.wait_until(lambda: check_removal(deployment, 2, "server-0", "server-1") == 0, "the check")
    deployment.kill_servers([2])
    assert_data_is_complete(deployment, 3, pinned)


@pytest.mark.parametrize("data_name", ["step history", "pinned checkpoint"])
def test_server_copies_data_with_too_few_copies_before_it_joins(create_deployment, data_name):
    deployment = create_deployment(server_count=2, device_count=1)
    pinned = train_and_pin(deployment)
    deployment.kill_servers([1])
    start_blocked_server(deployment, data_name)
    with deployment.create_client([0]) as client:
        deployment.wait_until(lambda: client.get_status().servers[-1].state == "copying_history", "the copy")

    wait_for_delayed_stop(deployment, 0)
    assert "server-2" not in [member.member_id for member in deployment.read_record().members]

    deployment.clear_faults()
    assert deployment.pool.stop_server(0) == 0
    assert_data_is_complete(deployment, 2, pinned)
