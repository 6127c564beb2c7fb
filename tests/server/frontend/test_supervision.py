"""Crashes and pauses of a real server and of its front end."""

import contextlib
import os
import socket
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.connection import ConnectionFailedError
from tests.server.api.test_device_api import format_submit_header, open_tls_socket
from tests.server.test_process import wait_until
from tests.support.commands import wait_until_exited
from tests.support.jobs import copy_tiny_job


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    directory = tmp_path_factory.mktemp("front-end-pool")
    with LocalPool(copy_tiny_job(directory / "job"), directory / "pool", server_count=1) as pool:
        pool.start_servers()
        yield pool


def find_front_end(pool):
    def list_children():
        server = psutil.Process(pool.servers[0].get_process().pid)
        with contextlib.suppress(psutil.NoSuchProcess):
            children[:] = [
                child for child in server.children() if "splittune.server.frontend" in child.cmdline()
            ]
        return children

    children = []
    wait_until(list_children)
    return children[0]


def take_step_despite_failures(device):
    while True:
        try:
            return device.take_step()
        except ConnectionFailedError:
            continue


def test_killed_front_ends_cost_no_step_and_no_epoch(pool, operator, create_device):
    def take_steps(device):
        while len(killed_processes) < 3:
            take_step_despite_failures(device)
        take_step_despite_failures(device)

    devices, killed_processes, before = [create_device() for _ in range(8)], [], operator.get_status()
    with ThreadPoolExecutor(len(devices)) as executor:
        results = executor.map(take_steps, devices)
        for _ in range(3):
            ack_count = sum(len(device.acks) for device in devices) + 3 * len(devices)
            wait_until(lambda count=ack_count: sum(len(device.acks) for device in devices) > count)
            (front_end := find_front_end(pool)).kill()
            wait_until_exited([front_end])
            killed_processes.append(front_end)
        list(results)

    after = operator.get_status()
    step_numbers = sorted(ack.step_number for device in devices for ack in device.acks)
    assert step_numbers == list(range(before.step_count + 1, after.step_count + 1))
    assert after.epoch == before.epoch
    assert pool.servers[0].log_path.read_text().count("replacing the front-end process") == 3


def test_front_end_that_is_killed_while_it_starts_is_replaced(tmp_path):
    with LocalPool(copy_tiny_job(tmp_path / "job"), tmp_path / "pool", server_count=1) as pool:
        pool.start_server(0)
        server = psutil.Process(pool.servers[0].get_process().pid)
        wait_until(lambda: any("splittune.server.frontend" in child.cmdline() for child in server.children()))
        find_front_end(pool).kill()  # It cannot report before the server has loaded its model.

        pool.wait_until_ready()
        assert "replacing the front-end process" in pool.servers[0].log_path.read_text()


def test_silent_front_end_is_replaced(pool, device):
    (front_end := find_front_end(pool)).suspend()

    assert take_step_despite_failures(device).sequence == 1
    assert not front_end.is_running()


def test_paused_server_sends_no_heartbeat_and_its_front_end_refuses_new_steps(pool, device):
    head = format_submit_header(device, 100).replace(b"Host:", b"Prefer: processing\r\nHost:")
    with open_tls_socket(device) as upload, open_tls_socket(device) as probe:
        upload.sendall(head)
        assert upload.recv(4096).startswith(b"HTTP/1.1 102")
        pool.pause_server(0)
        try:
            os.waitpid(pool.servers[0].get_process().pid, os.WUNTRACED)
            probe.sendall(b"GET /healthz HTTP/1.1\r\nHost: pool\r\n\r\n")
            for connection in (upload, probe):
                connection.settimeout(1.5)
            with pytest.raises(TimeoutError):
                for _ in range(3):  # A heartbeat may precede the pause.
                    upload.recv(4096)
            with pytest.raises(TimeoutError):
                probe.recv(4096)
            assert device.begin_step().cause == "unavailable"
        finally:
            pool.resume_server(0)
        probe.settimeout(60)
        assert probe.recv(4096).startswith(b"HTTP/1.1 200")
    assert device.take_step().sequence == 1


def test_forwarded_and_direct_requests_share_a_connection(device):
    def send_request(method, path):
        return device.connection.send_request(method, path, timeout_seconds=60)

    device.take_step()
    connection_socket = device.connection._connection.sock
    assert send_request("HEAD", "/v1/bundle/front.onnx").status == 200
    assert send_request("GET", "/v1/bundle/front.onnx").body
    assert send_request("GET", "/missing").status == 404
    assert device.take_step().sequence == 2
    assert device.connection._connection.sock is connection_socket


def test_front_end_ignores_sigterm_and_exits_with_its_server_even_if_stopped(pool, device):
    front_end = find_front_end(pool)
    front_end.terminate()
    device.take_step()
    assert find_front_end(pool) == front_end

    front_end.suspend()
    pool.kill_server(0)

    wait_until_exited([front_end])
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(tuple(pool.servers[0].address.split(":")))
