"""The server's side of the front end: starts the process, answers its calls, and replaces it if it fails."""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec
import psutil

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.common.signing import Identity
from splittune.protocol.messages import JobDescription
from splittune.replication.adapters.transport.sockets import parse_address
from splittune.server.frontend.link import (
    TICK_INTERVAL_SECONDS,
    BeginCall,
    CallResponse,
    ClaimCall,
    CompleteCall,
    DescribeCall,
    Failure,
    FrontEndMessage,
    FrontEndReport,
    Link,
    Result,
    Start,
    SubmitCall,
    Tick,
)
from splittune.server.interface import Caller, StepGateway
from splittune.server.replies import REQUEST_ERRORS, convert_error
from splittune.server.statistics.counters import ServerStatistics

FRONT_END_COMMAND = (sys.executable, "-P", "-m", "splittune.server.frontend")

_logger = logging.getLogger(__name__)
_INACTIVITY_TIMEOUT_SECONDS = 10.0
_START_TIMEOUT_SECONDS = 120.0
_MAX_FAILED_START_COUNT = 5  # In a row. Fewer can result from kills, as by the out-of-memory killer.
_EXIT_TIMEOUT_SECONDS = 1.0
_LINK_BUFFER_BYTES = 2 << 20  # Lets one system call send a batch of uploads.
# Huge pages for `malloc`: each request touches its connection's buffers, which miss the TLB (journal/0381).
# NumPy would start a spinning thread for each core.
_FRONT_END_ENVIRONMENT = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1", "OPENBLAS_NUM_THREADS": "1"}


@dataclass(frozen=True, kw_only=True)
class Backend:
    """What the front end needs from its server."""

    start: Start
    gateway: StepGateway
    describe_job: Callable[[Caller], Awaitable[JobDescription]]
    complete_tree: Callable[[CompleteCall], Awaitable[Result]]
    claim_credential: Callable[[Identity, bytes], Awaitable[Result]]
    assign_site: Callable[[Caller], Caller]
    is_near_capacity: Callable[[], bool]
    statistics: ServerStatistics


class FrontEndSupervisor:
    """Binds at construction, which detects a used port early. Connections are refused until `serve_calls`.

    The socket stays open while a front end is replaced, so new connections wait in its backlog.
    """

    def __init__(self, listen_address: str) -> None:
        host, port = parse_address(listen_address)
        self._socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        try:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self._socket.bind((host, port))
        except OSError as error:
            self._socket.close()
            raise InvalidInputError(f"cannot bind listen_address={listen_address}: {error}") from error
        self.port: int = self._socket.getsockname()[1]
        self._connection_count = 0
        self._link: Link[FrontEndMessage] | None = None
        self._calls: set[asyncio.Task[None]] = set()
        self._has_reported = False
        self._inactive_seconds = 0.0
        self._start_process()  # Its imports overlap with the loading of the model.

    def count_connections(self) -> int:
        return self._connection_count

    def get_resident_bytes(self) -> int:
        with contextlib.suppress(psutil.NoSuchProcess):
            return psutil.Process(self._process.pid).memory_info().rss
        return 0

    async def serve_calls(self, backend: Backend) -> None:
        """Serve until cancelled. Raises SplittuneError if front ends repeatedly fail to start."""

        def receive_message(message: FrontEndMessage) -> None:
            self._receive_message(backend, link, message)

        failed_start_count = 0
        while True:
            link = self._link = Link(msgspec.msgpack.Decoder(list[FrontEndMessage]), receive_message)
            self._has_reported, self._inactive_seconds = False, 0.0
            await asyncio.get_running_loop().connect_accepted_socket(lambda: link, self._link_socket)  # noqa: B023
            link.send_message(backend.start)
            await self._send_ticks_until_failure(backend, link)
            self._process.kill()
            exit_code = await asyncio.to_thread(self._process.wait)
            await link.is_closed.wait()
            failed_start_count = 0 if self._has_reported else failed_start_count + 1
            if failed_start_count == _MAX_FAILED_START_COUNT:
                raise SplittuneError(f"the front-end process failed to start, with {exit_code=}")
            _logger.warning("replacing the front-end process, which failed with exit_code=%d", exit_code)
            self._start_process()

    async def close(self) -> None:
        """Deliver the answers that are ready, then end the front end."""
        if self._socket.fileno() < 0:
            return
        self._socket.close()
        if self._link is not None:
            if self._calls:
                await asyncio.wait(self._calls, timeout=_EXIT_TIMEOUT_SECONDS)
            for call in self._calls:
                call.cancel()
            self._link.close()
            with contextlib.suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(self._process.wait, _EXIT_TIMEOUT_SECONDS)
        else:
            self._link_socket.close()
        self._process.kill()
        self._process.wait()

    def _start_process(self) -> None:
        self._link_socket, child_socket = socket.socketpair()
        with child_socket:
            child_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _LINK_BUFFER_BYTES)
            descriptors = (self._socket.fileno(), child_socket.fileno())
            self._process = subprocess.Popen(
                [*FRONT_END_COMMAND, *map(str, descriptors)],
                pass_fds=descriptors,
                stdin=subprocess.DEVNULL,
                env=_FRONT_END_ENVIRONMENT | os.environ,
            )

    async def _send_ticks_until_failure(self, backend: Backend, link: Link[FrontEndMessage]) -> None:
        # Counting intervals, unlike reading a clock, ignores the time for which this process was paused.
        while not link.is_closed.is_set() and self._inactive_seconds < (
            _INACTIVITY_TIMEOUT_SECONDS if self._has_reported else _START_TIMEOUT_SECONDS
        ):
            link.send_message(Tick(backend.is_near_capacity()))
            await asyncio.sleep(TICK_INTERVAL_SECONDS)
            self._inactive_seconds += TICK_INTERVAL_SECONDS

    def _receive_message(
        self, backend: Backend, link: Link[FrontEndMessage], message: FrontEndMessage
    ) -> None:
        self._inactive_seconds = 0.0
        result: Awaitable[Result]
        match message:
            case FrontEndReport():
                self._has_reported, self._connection_count = True, message.connection_count
                backend.statistics.counters.upload_bytes += message.upload_bytes
                return
            case Failure():
                site = None if message.caller is None else backend.assign_site(message.caller).site
                backend.statistics.record_failure(message.reply, site)
                return
            case SubmitCall():
                result = backend.gateway.submit_step(message.caller, message.upload)
            case BeginCall():
                result = backend.gateway.begin_step(
                    message.caller, message.sequence, message.chain_hash, message.last_ticket
                )
            case DescribeCall():
                result = backend.describe_job(message.caller)
            case CompleteCall():
                result = backend.complete_tree(message)
            case ClaimCall():
                result = backend.claim_credential(message.identity, message.body)
        call = asyncio.create_task(_handle_call(link, message.call_id, result))
        self._calls.add(call)
        call.add_done_callback(self._calls.discard)


async def _handle_call(link: Link[FrontEndMessage], call_id: int, pending_result: Awaitable[Result]) -> None:
    try:
        result = await pending_result
    except Exception as error:
        if not isinstance(error, REQUEST_ERRORS):
            _logger.exception("a call of the front end failed")
        result = convert_error(error)
    link.send_message(CallResponse(call_id, result))
