"""Clients behind a loopback proxy, which alone can reach the name `pool.invalid`."""

import contextlib
import select
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from splittune.common.errors import InvalidInputError
from splittune.device import Device
from splittune.operations.client import OperatorClient
from splittune.operations.downloads import download_file
from splittune.protocol.connection import ConnectionFailedError, PoolConnection
from splittune.protocol.proxy import find_proxy
from tests.device.fake_pool import FakePool
from tests.support.jobs import copy_tiny_job

HOST = "pool.invalid"


class TunnelHandler(BaseHTTPRequestHandler):
    def do_CONNECT(self):
        self.server.targets.append(self.path)
        is_authorized = self.headers["Proxy-Authorization"] == "Basic dXNlcjpwQHNz"  # user:p@ss
        self.send_response(200 if is_authorized else 407)
        self.end_headers()
        if not is_authorized:
            return
        port = int(self.path.rpartition(":")[2])
        with socket.create_connection(("127.0.0.1", port)) as upstream, contextlib.suppress(OSError):
            destinations = {upstream: self.connection, self.connection: upstream}
            while data := (source := select.select(list(destinations), [], [])[0][0]).recv(1 << 16):
                destinations[source].sendall(data)

    def log_message(self, *arguments):
        pass


@pytest.fixture
def proxy(monkeypatch):
    def resolve_loopback(host, *arguments, resolve=socket.getaddrinfo, **options):
        if host != "127.0.0.1":
            raise socket.gaierror(f"no direct route to {host}")
        return resolve(host, *arguments, **options)

    with ThreadingHTTPServer(("127.0.0.1", 0), TunnelHandler) as server:
        server.targets = []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        monkeypatch.setattr(socket, "getaddrinfo", resolve_loopback)
        for name in ("https_proxy", "no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("HTTPS_PROXY", f"http://user:p%40ss@127.0.0.1:{server.server_port}")
        yield server
        server.shutdown()


@pytest.fixture
def pool(tmp_path):
    pool = FakePool(copy_tiny_job(tmp_path / "job"))
    with pool.run_server() as url:
        pool.urls[0] = url.replace("127.0.0.1", HOST)
        yield pool


def get_job(url, credential):
    with contextlib.closing(PoolConnection([url], credential)) as connection:
        return connection.send_request("GET", "/v1/job", timeout_seconds=60)


def test_device_trains_through_the_proxy(proxy, pool, tmp_path):
    assert get_job(pool.urls[0], pool.credential).status == 200
    with Device(pool.urls, pool.credential, tmp_path / "state", ["bin 4 is empty"]) as device:
        assert device.run_step().ack == pool.acks[0]

    assert proxy.targets == [pool.urls[0].removeprefix("https://")] * 2


def test_operator_downloads_through_the_proxy(proxy, pool, tmp_path):
    pool.faults["operator/state"].append(lambda execute: 7)  # One byte in MessagePack.

    with OperatorClient(pool.urls, pool.credential, 10) as client:
        download_file(client, "/state", tmp_path / "state")

    assert (tmp_path / "state").read_bytes() == b"\x07"
    assert len(proxy.targets) == 1


def test_loopback_is_reached_directly(proxy, pool):
    assert get_job(pool.urls[0].replace(HOST, "127.0.0.1"), pool.credential).status == 200
    assert proxy.targets == []


@pytest.mark.parametrize(
    ("host", "no_proxy"),
    [
        (HOST, "*"),
        (HOST, "other.invalid, .invalid"),
        ("192.0.2.7", "a.invalid,192.0.2.0/24"),
        (HOST, "*.invalid"),
        ("[fd00::1]", "[fd00::1]"),
        ("[fd00::1]", "fd00::/8"),
    ],
)
def test_no_proxy_selects_a_direct_connection(proxy, pool, monkeypatch, host, no_proxy):
    monkeypatch.setenv("NO_PROXY", no_proxy)

    with pytest.raises(ConnectionFailedError, match="no direct route"):
        get_job(pool.urls[0].replace(HOST, host), pool.credential)


@pytest.mark.parametrize(
    ("host", "no_proxy", "is_direct"),
    [
        ("pool.example", "POOL.example:8443", True),
        ("pool.example", "pool.example:443", False),
        ("carpool.example", "pool.example", False),
        ("fd00::1", "[fd00::1]:8443", True),
        ("fd00::2", "[fd00::1], fd00::3", False),
    ],
)
def test_no_proxy_compares_ports_and_whole_labels(proxy, monkeypatch, host, no_proxy, is_direct):
    monkeypatch.setenv("NO_PROXY", no_proxy)

    assert (find_proxy(host, 8443) is None) == is_direct


@pytest.mark.parametrize(
    ("scheme", "error_type", "expected"),
    [
        ("http", ConnectionFailedError, "through the proxy .* status=407"),
        ("socks5", InvalidInputError, "HTTPS_PROXY"),
    ],
)
def test_proxy_errors_omit_the_password(proxy, pool, monkeypatch, scheme, error_type, expected):
    monkeypatch.setenv("HTTPS_PROXY", f"{scheme}://user:hunter2@127.0.0.1:{proxy.server_port}")

    with pytest.raises(error_type, match=expected) as failure:
        get_job(pool.urls[0], pool.credential)
    assert "hunter2" not in str(failure.value)
