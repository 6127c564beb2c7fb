import contextlib
import socket

import pytest

from splittune.common.errors import InvalidInputError
from splittune.common.secrets import create_secrets
from splittune.protocol.connection import ConnectionFailedError, InactivityTimeouts, PoolConnection
from splittune.protocol.server_list import normalize_url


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
