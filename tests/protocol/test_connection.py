import contextlib
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.common.errors import InvalidInputError
from splittune.common.secrets import create_secrets
from splittune.protocol.connection import ConnectionFailedError, InactivityTimeouts, PoolConnection
from splittune.protocol.server_list import normalize_url
from tests.support.faults.control import drop_incoming_packets


@pytest.mark.parametrize(
    "url", ["", "http://host:1", "https://host:port", "https://host/path", "https://a b", "[::1"]
)
def test_invalid_url_raises(url):
    with pytest.raises(InvalidInputError, match="https://HOST:PORT"):
        normalize_url(url)


def test_failover_tries_every_server_once(tmp_path):
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket()) for _ in range(5)]
        for bound_socket in sockets:
            bound_socket.bind(("127.0.0.1", 0))  # Not listening, so it refuses connections.
        urls = [f"https://127.0.0.1:{bound_socket.getsockname()[1]}" for bound_socket in sockets]
        credential = create_secrets(tmp_path / "secrets").issue_credential("device")
        connection = PoolConnection(urls, credential, tcp_segment_bytes=1460)
        tried_urls = []
        for _ in urls:
            tried_urls.append(connection.url)
            with pytest.raises(ConnectionFailedError, match="refused"):
                connection.send_request("GET", "/v1/job", timeout_seconds=10)

    assert tried_urls[0] == urls[0]
    assert sorted(tried_urls) == sorted(urls)


def test_failover_from_a_silent_server_skips_other_silent_ones(tmp_path):
    credential = create_secrets(tmp_path / "secrets").issue_credential("device")
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0)) for _ in range(4)]
        for listener in listeners:  # With a full accept queue, the kernel drops further connection requests.
            stack.enter_context(socket.create_connection(listener.getsockname()))
        listeners.append(stack.enter_context(socket.create_server(("127.0.0.1", 0))))
        urls = [f"https://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        for _ in range(5):
            connection = PoolConnection(urls, credential)
            with pytest.raises(ConnectionFailedError, match=r"handshake.* timed out"):
                connection.send_request(
                    "GET", "/v1/job", timeout_seconds=30, inactivity=InactivityTimeouts(0.05)
                )

            assert connection.request_url == urls[-1]


@contextlib.contextmanager
def connect_to_idle_server(tmp_path):
    """Yield an open `PoolConnection` and the server's socket for it, which nothing reads."""
    secrets = create_secrets(tmp_path / "secrets")
    context = secrets.create_server_context()
    context.num_tickets = 0
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        session = executor.submit(lambda: context.wrap_socket(listener.accept()[0], server_side=True))
        urls = [f"https://127.0.0.1:{listener.getsockname()[1]}"]
        with contextlib.closing(PoolConnection(urls, secrets.issue_credential("device"))) as connection:
            connection.connect(60)
            with session.result() as server_socket:
                yield connection, server_socket


def test_request_to_a_silent_machine_fails_before_the_heartbeat_timeout(tmp_path):
    with connect_to_idle_server(tmp_path) as (connection, server_socket):
        server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)  # For the handshake.
        drop_incoming_packets(server_socket, 1.0)

        with pytest.raises(ConnectionFailedError, match="acknowledged no part"):
            connection.send_request(
                "POST", "/v1/submit", bytes(20_000), timeout_seconds=60, inactivity=InactivityTimeouts(1, 30)
            )


def test_request_to_a_slow_server_waits_for_the_heartbeat_timeout(tmp_path):
    with connect_to_idle_server(tmp_path) as (connection, server_socket):
        timer = threading.Timer(1, server_socket.sendall, [b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"])
        timer.start()

        response = connection.send_request(
            "POST", "/v1/submit", bytes(20_000), timeout_seconds=60, inactivity=InactivityTimeouts(0.05, 30)
        )

        timer.join()
        assert response.status == 200
