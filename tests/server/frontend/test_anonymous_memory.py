"""The memory that connections without a credential take from a real server."""

import contextlib
import resource
import select
import socket
import sys

import psutil

from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.server_cost import LOW_MEMORY_ANONYMOUS_CONNECTION_BYTES, estimate_server_cost
from splittune.server.frontend import listener
from tests.server.frontend.test_supervision import find_front_end
from tests.support.jobs import copy_tiny_job

CONNECTION_COUNT = 500
# The start of a TLS ClientHello of 131,000 bytes, which is about the longest that OpenSSL accepts.
MESSAGE = b"\x01" + (131_000).to_bytes(3, "big") + bytes(15_996)
RECORDS = b"".join(b"\x16\x03\x01\x3e\x80" + content for content in [MESSAGE, *[bytes(16_000)] * 7])


def test_limit_of_anonymous_connections_fits_in_the_memory_estimate(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with LocalPool(job, tmp_path / "pool", server_count=1) as pool, contextlib.ExitStack() as stack:
        pool.start_servers()
        server = psutil.Process(pool.servers[0].get_process().pid)
        front_end = find_front_end(pool)
        client, initial_bytes = stack.enter_context(pool.create_client()), front_end.memory_info().rss
        host, _, port = pool.servers[0].address.rpartition(":")
        for _ in range(CONNECTION_COUNT):
            stack.enter_context(socket.create_connection((host, int(port)))).sendall(RECORDS)
        client.get_status()  # Its connection is accepted after the others.

        connection_bytes = (front_end.memory_info().rss - initial_bytes) / CONNECTION_COUNT
        full_bytes, low_memory_bytes = (
            count * connection_bytes + 2 * listener._MAX_ANONYMOUS_BYTES
            for count in (listener._MAX_ANONYMOUS_COUNT, listener._MAX_LOW_MEMORY_ANONYMOUS_COUNT)
        )
        assert low_memory_bytes < LOW_MEMORY_ANONYMOUS_CONNECTION_BYTES
        process_bytes = server.memory_info().rss + initial_bytes
        assert process_bytes + full_bytes < estimate_server_cost(job.load_settings()).memory_bytes


def test_server_with_the_minimum_memory_starts_and_closes_the_oldest_anonymous_connections(tmp_path):
    job, excess_count = copy_tiny_job(tmp_path / "job"), 10
    total_bytes = estimate_server_cost(job.load_settings(), thread_count=1).min_memory_bytes
    program = (
        f"import psutil, runpy; memory = psutil.virtual_memory()._replace(total={total_bytes}); "
        "psutil.virtual_memory = lambda: memory; runpy.run_module('splittune', run_name='__main__')"
    )
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with (
        LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1) as pool,
        contextlib.ExitStack() as stack,
    ):
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        pool.servers[0].launcher = sys.executable, "-c", program
        pool.start_servers()
        host, _, port = pool.servers[0].address.rpartition(":")
        connections = [
            stack.enter_context(socket.create_connection((host, int(port))))
            for _ in range(listener._MAX_LOW_MEMORY_ANONYMOUS_COUNT + excess_count)
        ]
        stack.enter_context(pool.create_client()).get_status()  # Its connection is accepted after the others.

        poller = select.poll()
        for connection in connections:
            poller.register(connection, select.POLLIN)
        closed_descriptors = {descriptor for descriptor, _ in poller.poll(0)}
        assert {connection.fileno() for connection in connections[:excess_count]} <= closed_descriptors
