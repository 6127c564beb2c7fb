"""The batching of the front end's event loop."""

import asyncio
import itertools
import socket
import threading

import pytest
import uvloop

from splittune.server.frontend import process
from splittune.server.frontend.link import RemoteGateway


@pytest.mark.parametrize("is_near_capacity", [False, True])
def test_only_a_server_near_its_capacity_makes_a_batch_wait_for_its_message(monkeypatch, is_near_capacity):
    link_socket, server_socket = socket.socketpair()
    request_counts, has_sent = itertools.count(step=10**6), threading.Event()

    def send_message():
        has_sent.set()
        server_socket.send(b"message")

    async def run_batches():
        gateway, is_batching = RemoteGateway(), asyncio.Event()
        gateway.is_server_near_capacity = is_near_capacity

        def count_requests():
            if (count := next(request_counts)) == 2 * 10**6:  # The first interval with batches starts.
                monkeypatch.setattr(process, "TICK_INTERVAL_SECONDS", 10_000)
                timer.start()
                is_batching.set()
            return count

        batching = asyncio.create_task(process._batch_events(count_requests, gateway, link_socket))
        await is_batching.wait()
        for _ in range(12):  # More than two batches.
            await asyncio.sleep(0)
        batching.cancel()
        timer.cancel()
        return has_sent.is_set()

    timer = threading.Timer(0.5 if is_near_capacity else 60, send_message)
    with link_socket, server_socket:
        assert uvloop.run(run_batches()) == is_near_capacity
