"""Draining, restarts and certificate rotation of server processes."""

import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from tests.support.raw_devices import TIMEOUT_SECONDS


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def test_sigterm_exits_cleanly_while_other_servers_keep_acking(pool, operator, create_device):
    devices = [create_device(server_index=index) for index in (1, 2)]
    step_count = operator.get_version().step_count
    with ThreadPoolExecutor() as executor:
        results = executor.map(lambda device: [device.take_step() for _ in range(40)], devices)
        wait_until(lambda: devices[0].acks)
        assert pool.stop_server(0) == 0
        step_numbers = sorted(ack.step_number for acks in results for ack in acks)
    assert step_numbers == list(range(step_count + 1, step_count + 81))
    assert "Traceback" not in pool.servers[0].log_path.read_text()
    pool.start_servers()


def test_curves_and_pinned_checkpoint_survive_restart_of_all_servers(pool, operator, device):
    for _ in range(40):
        ack = device.take_step()
    pinned = operator.pin_checkpoint()
    wait_until(
        lambda: ack.step_number in [point.step_number for point in operator.get_status().health.heldout_curve]
    )
    before = operator.get_status().health
    for index in range(3):
        pool.kill_server(index)
    lost_path = pool.servers[2].data_directory / "checkpoints" / f"{pinned.sha256}.safetensors"
    lost_path.unlink()

    pool.start_servers()

    wait_until(lambda: operator.get_status().health.loss_curve == before.loss_curve)
    wait_until(lambda: operator.get_status().health.heldout_curve == before.heldout_curve)
    wait_until(lost_path.exists)
    assert operator.download_checkpoint(is_pinned=True).safetensors == lost_path.read_bytes()


def test_status_warns_about_a_dead_server(pool, operator):
    pool.kill_server(2)
    status = operator.get_status()
    pool.start_servers()
    assert status.servers[2].state == "unreachable"
    assert "server_down" in [warning.kind for warning in status.warnings]


def test_new_certificate_is_loaded_and_invalid_one_is_ignored(pool, device):
    def get_certificate():
        address = urlsplit(pool.urls[0])
        return ssl.get_server_certificate((address.hostname, address.port))

    device.take_step()
    original = get_certificate()
    pool.secrets.server_certificate_path.write_text("invalid")
    wait_until(lambda: "keeping the previous certificate" in pool.servers[0].log_path.read_text())
    assert get_certificate() == original
    pool.secrets.reissue_server_certificate()
    wait_until(lambda: get_certificate() != original)
    assert get_certificate() in pool.secrets.server_certificate_path.read_text()
    assert device.take_step().sequence == 2
