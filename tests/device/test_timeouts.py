import contextlib
import select
import selectors
import socket
import ssl
import threading
import time

import pytest

from splittune.common.errors import SplittuneError
from splittune.operations.client import OperatorClient
from splittune.operations.downloads import download_file
from splittune.protocol.events import TimeoutEvent
from splittune.protocol.http_stream import HttpStream
from tests.device.fake_pool import drop_request, pass_request


@pytest.mark.parametrize("is_announced", [False, True])
def test_redirected_upload_gets_its_whole_timeout_on_the_new_connection(
    pool, open_device, monkeypatch, is_announced
):
    def record_timeout(stream, deadline):
        timeouts.append(min(stream.sock.gettimeout(), deadline - time.monotonic()))
        return read_head(stream, deadline)

    read_head, timeouts = HttpStream.read_head, []
    monkeypatch.setattr(HttpStream, "read_head", record_timeout)
    with pool.run_server() as pool.upload_url:
        if not is_announced:
            pool.urls.remove(pool.upload_url)
        with open_device(min_request_timeout_seconds=60) as device:
            assert device.run_step().ack == pool.acks[0]

    assert [url for url, name in pool.requests if name == "submit"] == [pool.upload_url]
    # No request keeps the timeout of its handshake. Two have heartbeats, and may leave for another server.
    names = {name for (_, name), seconds in zip(pool.requests, timeouts, strict=True) if seconds <= 30}
    assert names == ({"job", "begin"} if is_announced else set())


def test_download_to_an_unwritable_path_is_not_retried(pool, tmp_path):
    pool.faults["operator/state"].extend([lambda execute: 7] * 100)

    with (
        OperatorClient(pool.urls, pool.credential, 5) as client,
        pytest.raises(SplittuneError, match=r"cannot write .*missing"),
    ):
        download_file(client, "/state", tmp_path / "missing" / "state")
    assert not pool.requests


def list_upload_urls(pool):
    return [url for url, name in pool.requests if name == "submit"]


def test_upload_moves_to_another_server_when_heartbeats_stop(pool, open_device):
    pool.grant_fields["heartbeat_seconds"] = 0.6
    is_finished = threading.Event()
    pool.faults["submit"].append(lambda execute: is_finished.wait(60) and None)
    with pool.run_server(), open_device(min_request_timeout_seconds=60) as device:
        assert device.run_step(timeout_seconds=30).ack == pool.acks[0]
        is_finished.set()

    assert list_upload_urls(pool) == pool.urls


def test_slow_server_that_sends_heartbeats_gets_one_upload(pool, open_device):
    def answer_slowly(execute):
        for _ in range(25):
            pool.send_heartbeat()
            time.sleep(0.1)
        return execute()

    pool.grant_fields["heartbeat_seconds"] = 0.6
    pool.faults["submit"].append(answer_slowly)
    with pool.run_server(), open_device() as device:
        assert device.run_step().ack == pool.acks[0]

    assert list_upload_urls(pool) == pool.urls[:1]


def test_congested_link_costs_few_repeated_uploads(pool, open_device):
    def answer_after_silence(execute):
        time.sleep(1.2)  # About 7 times the initial inactivity timeout.
        return execute()

    pool.grant_fields["heartbeat_seconds"] = 0.1
    pool.faults["submit"].extend([answer_after_silence] * 30)
    with pool.run_server(), open_device(min_request_timeout_seconds=60) as device:
        acks = [device.run_step(timeout_seconds=60).ack for _ in range(3)]

    assert acks == pool.acks
    assert len(list_upload_urls(pool)) <= len(acks) + 5


def test_device_that_was_not_scheduled_in_time_reads_the_waiting_response(pool, open_device, monkeypatch):
    def time_out_once(tls_socket, *arguments):
        if not tls_socket.server_side and list_upload_urls(pool) and not timed_out_sockets:
            timed_out_sockets.append(tls_socket)
            select.select([tls_socket], [], [], 30)
            raise TimeoutError
        return read(tls_socket, *arguments)

    def answer_after_heartbeat(execute):
        pool.send_heartbeat()
        time.sleep(0.2)
        return execute()

    read, timed_out_sockets = ssl.SSLSocket.read, []
    monkeypatch.setattr(ssl.SSLSocket, "read", time_out_once)
    pool.grant_fields["heartbeat_seconds"] = 0.6
    pool.faults["submit"].append(answer_after_heartbeat)
    with pool.run_server(), open_device() as device:
        assert device.run_step().ack == pool.acks[0]

    assert timed_out_sockets
    assert list_upload_urls(pool) == pool.urls[:1]


def test_heartbeats_do_not_extend_the_request_timeout(pool, open_device):
    def send_heartbeats(execute):
        with contextlib.suppress(OSError):
            while True:
                pool.send_heartbeat()
                time.sleep(0.1)

    pool.grant_fields["heartbeat_seconds"] = 0.6
    pool.faults["submit"].append(send_heartbeats)
    with pool.run_server(), open_device(min_request_timeout_seconds=1.5) as device:
        assert device.run_step(timeout_seconds=30).ack == pool.acks[0]

    assert list_upload_urls(pool) == pool.urls


def test_failover_skips_a_server_that_never_completes_the_handshake(pool, open_device, events):
    pool.grant_fields["heartbeat_seconds"] = 0.6
    with socket.create_server(("127.0.0.1", 0)) as listener:  # It never accepts, like a stopped process.
        pool.upload_url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        with open_device(min_request_timeout_seconds=60) as device:
            assert device.run_step(timeout_seconds=30).ack == pool.acks[0]

    assert next(event for event in events if isinstance(event, TimeoutEvent)).url == pool.upload_url


def test_reconnection_resumes_the_tls_session(pool, open_device):
    with open_device() as device:
        device.run_step()
        pool.faults["submit"].extend([drop_request, pass_request, drop_request])
        device.train(2)

    assert pool.resumed_urls == 2 * pool.urls


def test_link_with_a_long_round_trip_needs_no_failed_attempt(pool, open_device, events, monkeypatch):
    class LateSelector(selectors.PollSelector):
        def select(self, timeout):
            """Report a connection as established only one round trip after its attempt."""
            time.sleep(max(timeout, 0))
            oldest_time = time.monotonic() - round_trip_seconds
            return [item for item in super().select(0) if start_times.get(item[0].fileobj, 0) < oldest_time]

    def connect_socket(tcp_socket, address, connect=socket.socket.connect):
        start_times[tcp_socket] = time.monotonic()
        if 0 < (tcp_socket.gettimeout() or 0) < round_trip_seconds:
            raise TimeoutError
        connect(tcp_socket, address)

    round_trip_seconds, start_times = 0.6, {}
    with open_device() as device:
        device.train(20)
        device._client.connection.close()
        monkeypatch.setattr(selectors, "PollSelector", LateSelector)
        monkeypatch.setattr(socket.socket, "connect", connect_socket)
        assert device.run_step(timeout_seconds=30).ack == pool.acks[-1]

    assert start_times
    assert not [event for event in events if isinstance(event, TimeoutEvent)]
