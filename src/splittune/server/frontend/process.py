"""The front end's life cycle. It exits when the server closes its link."""

import asyncio
import gc
import select
import signal
import socket
import sys
import time
from collections.abc import Callable
from pathlib import Path

import uvloop

from splittune.common.concurrency import run_until_first
from splittune.common.linux import retain_free_memory
from splittune.common.logs import configure_logging
from splittune.common.secrets import SecretsDirectory
from splittune.server.certificate_watcher import watch_certificate
from splittune.server.frontend.link import TICK_INTERVAL_SECONDS, FrontEndReport, RemoteGateway
from splittune.server.frontend.listener import HttpsListener
from splittune.server.frontend.routes import Router
from splittune.server.replies import hide_client_errors

_BATCH_SECONDS = 0.02
# A person waits for a completion, and each of its requests waits for two batches (journal/1803).
_COMPLETION_BATCH_SECONDS, _COMPLETION_WINDOW_SECONDS = 0.004, 0.5
_MIN_BATCHED_REQUESTS_PER_SECOND = 150
_ITERATIONS_PER_BATCH = 5  # From a request's last byte to the write on the link.
_FLUSH_SECONDS = 0.02
# Requests in progress have fewer objects than the first threshold: only garbage or growth reaches it.
_GC_THRESHOLDS = (200_000, 10, 100)


async def run_front_end(bound_socket: socket.socket, link_socket: socket.socket) -> None:
    gateway = RemoteGateway()
    await asyncio.get_running_loop().connect_accepted_socket(lambda: gateway.link, link_socket)

    async def wait_for_server_exit() -> None:
        await gateway.link.is_closed.wait()
        await asyncio.sleep(_FLUSH_SECONDS)  # The last answers reach the kernel.

    await run_until_first(_serve_requests(bound_socket, link_socket, gateway), wait_for_server_exit())


async def _serve_requests(
    bound_socket: socket.socket, link_socket: socket.socket, gateway: RemoteGateway
) -> None:
    start = await gateway.start
    secrets = SecretsDirectory(Path(start.secrets_path))
    certificate = secrets.server_certificate_path.read_bytes()
    listener = HttpsListener(
        bound_socket, secrets.create_server_context(), has_low_memory=start.has_low_memory
    )
    router = Router(
        settings=start.settings,
        signer=secrets.signer,
        gateway=gateway,
        api_address=start.api_address,
        record_authentication=listener.record_authentication,
    )

    def reload_certificate() -> None:
        listener.context = secrets.create_server_context()

    def handle_tick() -> None:
        router.heartbeats.send_due_heartbeats()
        gateway.link.send_message(FrontEndReport(listener.count_connections(), router.upload_bytes))
        router.upload_bytes = 0

    gateway.on_tick = handle_tick
    await run_until_first(
        _batch_events(lambda: router.request_count, gateway, link_socket),
        listener.serve_requests(router.handle_request),
        watch_certificate(secrets.server_certificate_path, certificate, reload_certificate),
    )


async def _batch_events(
    count_requests: Callable[[], int], gateway: RemoteGateway, link_socket: socket.socket
) -> None:
    """Forever: under load, block the event loop for the unused part of each batch interval.

    Each wake-up preempts a compute thread and finds cold caches, so fewer cost less (journal/0150). Near the
    server's capacity, a batch also waits for the server's next message: an answer or a tick (journal/0381).
    """
    poller = select.poll()
    poller.register(link_socket, select.POLLIN)
    is_loaded = False
    while True:
        previous_count, start_time = count_requests(), time.monotonic()
        if not is_loaded:
            await asyncio.sleep(TICK_INTERVAL_SECONDS)
        while is_loaded and time.monotonic() < start_time + TICK_INTERVAL_SECONDS:
            is_completing = time.monotonic() - gateway.last_completion_time < _COMPLETION_WINDOW_SECONDS
            end_time = time.monotonic() + (_COMPLETION_BATCH_SECONDS if is_completing else _BATCH_SECONDS)
            for _ in range(_ITERATIONS_PER_BATCH):
                await asyncio.sleep(0)
            while gateway.link.unsent_bytes and time.monotonic() < end_time:
                await asyncio.sleep(0.001)
            time.sleep(max(end_time - time.monotonic(), 0))
            if gateway.is_server_near_capacity and not (is_completing or gateway.link.unsent_bytes):
                poller.poll(1000 * TICK_INTERVAL_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        is_loaded = count_requests() - previous_count >= _MIN_BATCHED_REQUESTS_PER_SECOND * elapsed_seconds


def main() -> None:
    """The arguments are the descriptors of the bound HTTPS socket and of the link."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # A draining server still needs its front end.
        signal.signal(signal_number, signal.SIG_IGN)
    configure_logging()
    hide_client_errors()
    retain_free_memory()
    gc.freeze()
    gc.set_threshold(*_GC_THRESHOLDS)
    bound_socket, link_socket = (socket.socket(fileno=int(argument)) for argument in sys.argv[1:])
    uvloop.run(run_front_end(bound_socket, link_socket))
