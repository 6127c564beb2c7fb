"""The shipped nginx site in front of scripted servers, of which one is unavailable or silent."""

import contextlib
import re
import select
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splittune.emulation.pool.processes import PortReservation
from splittune.protocol.connection import PoolConnection
from splittune.protocol.messages import RefusalCause
from tests.device.fake_pool import FakePool, refuse_request
from tests.server.test_process import wait_until
from tests.server.test_reverse_proxies import NGINX_CONFIGURATION, NGINX_SITES, run_proxy
from tests.support.jobs import copy_tiny_job


@pytest.fixture
def pool(tmp_path):
    pool = FakePool(copy_tiny_job(tmp_path / "job"))
    (pool.secrets.path / "balancer.pem").write_bytes(
        b"".join(path.read_bytes() for path in sorted(pool.secrets.path.glob("server.*")))
    )
    with pool.run_server(), pool.run_server(), contextlib.closing(PortReservation()) as reservation:
        pool.servers = [SimpleNamespace(address=url.removeprefix("https://")) for url in pool.urls]
        pool.balancer_address = reservation.address
        configuration = NGINX_CONFIGURATION.format(directory=tmp_path, site=NGINX_SITES["deploy"])
        events = re.search(r"events \{.*\}", NGINX_SITES["deploy"])[0]  # The example's advice.
        configuration = re.sub(r"events \{.*\}", events, configuration, count=1)
        configuration = configuration.replace("listen 443", f"listen {reservation.address}")
        port = int(reservation.address.rpartition(":")[2])
        with run_proxy(["nginx", "-e", "stderr", "-c"], configuration, pool, tmp_path / "nginx.conf", port):
            yield pool


def send_request(pool):
    with contextlib.closing(PoolConnection([pool.balancer_address], pool.credential)) as connection:
        return connection.send_request("POST", "/v1/submit", b"step", timeout_seconds=60).status


def test_idle_connections_beyond_the_default_limit_stay_open(pool):
    host, _, port = pool.balancer_address.rpartition(":")
    closed_connections = select.poll()
    with contextlib.ExitStack() as stack:
        for _ in range(850):
            closed_connections.register(
                stack.enter_context(socket.create_connection((host, port))), select.POLLIN
            )
        send_request(pool)  # nginx accepts connections in order.

        assert closed_connections.poll(0) == []


def test_unavailable_server_does_not_attract_the_requests(pool):
    def handle_request(url, *arguments):
        urls.append(url)
        if url == pool.urls[1]:  # The other one stands for two of the three servers.
            return refuse_request(RefusalCause.UNAVAILABLE)(None)
        return is_round_over.wait(60)

    urls, is_round_over, pool.handle_request = [], threading.Event(), handle_request
    with ThreadPoolExecutor(9) as executor:
        requests = []
        for _ in range(9):
            requests.append(executor.submit(send_request, pool))
            wait_until(lambda: len(urls) == len(requests))
        is_round_over.set()

    assert Counter(request.result() for request in requests) == {200: 6, 503: 3}


def test_retry_after_a_timeout_finds_no_idle_connection(pool):
    """nginx notices a silent server only when it connects, and a device retries after 5 s."""

    def handle_request(*arguments):
        threads.add(threading.current_thread())  # A server has one for each connection.
        return True

    threads, pool.handle_request = set(), handle_request
    assert [send_request(pool) for _ in range(2)] == [200] * 2
    earlier_threads, threads = threads, set()
    time.sleep(5)
    assert [send_request(pool) for _ in range(2)] == [200] * 2
    assert threads.isdisjoint(earlier_threads)
