"""A pool of real server processes on this machine, each with its own sockets and data directory."""

import asyncio
import contextlib
import logging
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Self

from splittune.common.credentials import read_credential
from splittune.common.errors import SplittuneError
from splittune.common.machine import count_usable_cores
from splittune.common.secrets import SecretsDirectory
from splittune.emulation.pool.processes import PortReservation, ProcessGroup
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient
from splittune.operations.pool_creation import create_pool, mark_existing_pool, store_first_record
from splittune.protocol.connection import ConnectionFailedError, PoolConnection
from splittune.protocol.durability import DEFAULT_POOL_POLICY
from splittune.replication.adapters.metadata.etcd import EtcdSettings, build_default_prefix

SPLITTUNE_COMMAND = (sys.executable, "-m", "splittune")

_SERVER_DATA_PATTERN = "server-*/*"
_POLL_SECONDS = 0.1
_MAX_RESTART_COUNT = 3
_RESTART_WINDOW_SECONDS = 60.0

_logger = logging.getLogger(__name__)


class ServerFailedError(SplittuneError):
    """A server exited by itself or did not become ready."""


@dataclass(kw_only=True)
class LocalServer:
    """One server. Changes to its fields take effect at its next start."""

    member_id: str
    address: str  # host:port of the HTTPS listener.
    peer_address: str
    data_directory: Path
    log_path: Path
    zone: str = ""
    cores: Sequence[int] = ()  # Empty: not pinned.
    etcd_endpoints: Sequence[str] = ()  # Empty: the pool's SQLite file.
    launcher: Sequence[str] = SPLITTUNE_COMMAND
    extra_arguments: Sequence[str] = ()  # Last on the command line, so they override other options.
    environment: dict[str, str] = field(default_factory=dict)
    restart_times: list[float] = field(default_factory=list)  # Monotonic; see restart_exited_servers.
    process: subprocess.Popen[bytes] | None = None  # None until started, and after a kill or stop.

    @property
    def url(self) -> str:
        return f"https://{self.address}"

    def get_process(self) -> subprocess.Popen[bytes]:
        assert self.process is not None, f"{self.member_id} is not started"
        return self.process

    def describe_exit(self) -> str | None:
        """Return an error message if the process has exited without a kill or stop by the pool."""
        if self.process is None or self.process.poll() is None:
            return None
        return f"{self.member_id} exited with code {self.process.returncode}: {self.describe_log()}"

    def describe_log(self) -> str:
        lines = self.log_path.read_text(errors="replace").strip().splitlines()
        return f"{lines[-1] if lines else 'no output'} (see {self.log_path})"


class LocalPool:
    """Starts, kills, pauses and adds servers. Construction starts none, so fields can be changed first.

    Leaving the `with` block kills all servers; like a crash, that loses no acked step. A new pool on the
    same directory recovers their state. The first start in an unused directory creates the job's pool.
    """

    def __init__(
        self,
        job: JobDirectory,
        directory: Path,
        *,
        server_count: int = 3,
        thread_count: int | None = None,
        etcd_endpoints: Sequence[str] = (),
        first_port: int | None = None,
        first_peer_port: int | None = None,
        is_temporary: bool = False,
        min_copy_count: int = 2,
    ) -> None:
        """thread_count defaults to an equal share of the cores, and ports to unused ones.

        is_temporary is for a test or benchmark that discards the pool and its devices: it does not count
        as the job's pool. min_copy_count applies to a new pool; a third copy on the same disk gains little.
        """
        self.job = job
        self.directory = directory
        self.thread_count = thread_count or min(8, math.ceil(count_usable_cores() / server_count))
        self.secrets = SecretsDirectory(job.secrets_directory)
        if not any(directory.glob(_SERVER_DATA_PATTERN)):  # An existing pool must keep its key.
            self.secrets.initialize_signing_key()
        self.operator_credential = read_credential(self.secrets.operator_credential_path)
        self.servers: list[LocalServer] = []
        self._is_single_server = server_count == 1
        self._etcd_endpoints = etcd_endpoints
        self._first_port = first_port
        self._first_peer_port = first_peer_port
        self._is_temporary = is_temporary
        self.policy = DEFAULT_POOL_POLICY.configure_counts(min_copy_count, None)
        self._initialized_directory: Path | None = None
        directory.mkdir(parents=True, exist_ok=True)
        with contextlib.ExitStack() as self._resources:
            self._group = self._resources.enter_context(ProcessGroup())
            for _ in range(server_count):
                self.add_server()
            self._resources = self._resources.pop_all()

    @property
    def urls(self) -> list[str]:
        return [server.url for server in self.servers]

    @property
    def _metadata_path(self) -> Path:
        return self.directory / "metadata.sqlite"

    def create_client(self) -> OperatorClient:
        return OperatorClient(self.urls, self.operator_credential)

    def describe_dashboard(self) -> str:
        """Return instructions for opening the dashboard. They contain no secret."""
        if not self.secrets.monitor_credential_path.exists():
            self.secrets.write_monitor_credential()
        return (
            f"Dashboard: {self.urls[0]}/ (the browser warns until it trusts the pool's private CA)\n"
            f"Sign in with the read-only credential: {self.secrets.monitor_credential_path.absolute()}"
        )

    def add_server(self) -> int:
        """Allocate the ports and directory of a new server and return its index, without starting it."""
        index = len(self.servers)
        member_id = f"server-{index}"
        self.servers.append(
            LocalServer(
                member_id=member_id,
                address=self._reserve_address(self._first_port + index if self._first_port else 0),
                peer_address=self._reserve_address(
                    self._first_peer_port + index if self._first_peer_port else 0
                ),
                data_directory=self.directory / member_id,
                log_path=self.directory / f"{member_id}.log",
                etcd_endpoints=self._etcd_endpoints,
            )
        )
        return index

    def start_servers(self) -> None:
        """Start every server that is not started, and wait until all of them serve."""
        for index, server in enumerate(self.servers):
            if server.process is None:
                self.start_server(index)
        self.wait_until_ready()

    def start_server(self, index: int) -> None:
        """Start or restart one server without waiting for it."""
        server = self.servers[index]
        assert server.process is None or server.process.poll() is not None, f"{server.member_id} is running"
        if self._initialized_directory != self.directory:
            asyncio.run(self._initialize_store(server))
            self._initialized_directory = self.directory
        command = [
            *server.launcher,
            "serve",
            f"--job-directory={self.job.path}",
            f"--data-directory={server.data_directory}",
            f"--member-id={server.member_id}",
            f"--zone={server.zone}",
            f"--listen={server.address}",
            f"--peer-listen={server.peer_address}",
            f"--threads={self.thread_count}",
            *(f"--etcd={endpoint}" for endpoint in server.etcd_endpoints),
            *([] if server.etcd_endpoints else [f"--metadata-file={self._metadata_path}"]),
            *(["--single-server"] if self._is_single_server else []),
            *server.extra_arguments,
        ]
        with server.log_path.open("ab") as log_file:
            server.process = self._group.start_process(
                command,
                cores=server.cores,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | server.environment,
            )

    def kill_server(self, index: int) -> None:
        """Send SIGKILL and wait for the exit."""
        self._end_server(index, signal.SIGKILL, None)

    def stop_server(self, index: int, timeout_seconds: float = 60) -> int:
        """Drain a server with SIGTERM and return its exit code."""
        return self._end_server(index, signal.SIGTERM, timeout_seconds)

    def stop_servers(self, signal_number: int = signal.SIGTERM) -> list[int]:
        """Signal all started servers at once, and return their exit codes."""
        servers = [server for server in self.servers if server.process]
        for server in servers:
            server.get_process().send_signal(signal_number)
        exit_codes = [server.get_process().wait() for server in servers]
        for server in servers:
            server.process = None
        return exit_codes

    def pause_server(self, index: int) -> None:
        self.servers[index].get_process().send_signal(signal.SIGSTOP)

    def resume_server(self, index: int) -> None:
        self.servers[index].get_process().send_signal(signal.SIGCONT)

    def check_servers(self) -> None:
        """Raise ServerFailedError if a started server has exited by itself."""
        for server in self.servers:
            if failure := server.describe_exit():
                raise ServerFailedError(failure)

    def restart_exited_servers(self) -> None:
        """Restart servers that exited by themselves. Raises ServerFailedError if one exits repeatedly."""
        for index, server in enumerate(self.servers):
            if failure := server.describe_exit():
                now = time.monotonic()
                recent_times = [
                    start for start in server.restart_times if now - start < _RESTART_WINDOW_SECONDS
                ]
                if len(recent_times) >= _MAX_RESTART_COUNT:
                    raise ServerFailedError(failure)
                _logger.warning("%s; restarting it", failure)
                server.restart_times = [*recent_times, now]
                self.start_server(index)

    def wait_until_ready(self, timeout_seconds: float = 600) -> None:
        """Wait until every started server serves. Raises ServerFailedError."""
        deadline = time.monotonic() + timeout_seconds
        while pending := [server for server in self.servers if server.process and not self._is_ready(server)]:
            self.check_servers()
            if time.monotonic() > deadline:
                raise ServerFailedError(
                    f"{pending[0].member_id} is not ready after {timeout_seconds} s: "
                    f"{pending[0].describe_log()}"
                )
            time.sleep(_POLL_SECONDS)

    def close(self) -> None:
        self._resources.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    async def _initialize_store(self, server: LocalServer) -> None:
        """Create the job's pool, unless the store or a server's directory shows that it exists."""
        job_id = self.job.load_settings().job_id
        settings: EtcdSettings | Path = self._metadata_path
        if server.etcd_endpoints:
            prefix = build_default_prefix(job_id)
            settings = EtcdSettings(endpoints=list(server.etcd_endpoints), prefix=prefix)
        has_server_data = any(self.directory.glob(_SERVER_DATA_PATTERN))
        if self._is_temporary:
            if not has_server_data:
                await store_first_record(job_id, settings, self.policy)
        elif not await mark_existing_pool(self.job, settings) and not has_server_data:
            await create_pool(self.job, settings, self.policy)

    def _reserve_address(self, port: int) -> str:
        return self._resources.enter_context(contextlib.closing(PortReservation(port))).address

    def _end_server(self, index: int, signal_number: int, timeout_seconds: float | None) -> int:
        process = self.servers[index].get_process()
        process.send_signal(signal_number)
        exit_code = process.wait(timeout_seconds)
        self.servers[index].process = None
        return exit_code

    def _is_ready(self, server: LocalServer) -> bool:
        connection = PoolConnection([server.url], self.operator_credential)
        try:
            return connection.send_request("GET", "/readyz", timeout_seconds=5).status == HTTPStatus.OK
        except ConnectionFailedError:
            return False
        finally:
            connection.close()
