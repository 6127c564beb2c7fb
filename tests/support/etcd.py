"""A real etcd cluster on loopback, whose members can be killed, paused, backed up and restored."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any, Self

from splittune.common.secrets import create_secrets
from splittune.replication.adapters.metadata.etcd import EtcdSettings

_READY_TIMEOUT_SECONDS = 120
_ELECTION_VARIABLES = dict(
    line.split("=")
    for line in (Path(__file__).parents[2] / "deploy/etcd.env").read_text().splitlines()
    if line.startswith(("ETCD_PRE_VOTE", "ETCD_ELECTION_TIMEOUT", "ETCD_HEARTBEAT_INTERVAL"))
)


@dataclass
class EtcdMember:
    name: str
    endpoint: str
    peer_url: str
    data_directory: Path
    log_path: Path
    process: subprocess.Popen[bytes] | None = None
    is_paused: bool = False

    @property
    def pid(self) -> int:
        assert self.process is not None, f"{self.name} is not running"
        return self.process.pid


class EtcdCluster:
    """A context manager. With use_tls, etcd requires a client certificate."""

    def __init__(self, directory: Path, member_count: int = 1, use_tls: bool = False) -> None:
        assert shutil.which("etcd"), "etcd is not on PATH; install the etcd-server and etcd-client packages"
        directory.mkdir(parents=True, exist_ok=True)
        secrets = create_secrets(directory / "tls") if use_tls else None
        self.ca_certificate_path = secrets.ca_certificate_path if secrets else None
        self.certificate_path = secrets.server_certificate_path if secrets else None  # Holds the key too.
        self._port_reservations: list[socket.socket] = []
        self.members = [
            EtcdMember(
                name=f"member-{index}",
                endpoint=f"{'https' if use_tls else 'http'}://127.0.0.1:{self._reserve_port()}",
                peer_url=f"http://127.0.0.1:{self._reserve_port()}",
                data_directory=directory / f"member-{index}",
                log_path=directory / f"member-{index}.log",
            )
            for index in range(member_count)
        ]
        self.endpoints = [member.endpoint for member in self.members]

    def __enter__(self) -> Self:
        try:
            self.start_all_members()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.kill_all_members()
        for reservation in self._port_reservations:
            reservation.close()

    def build_settings(self, **overrides: Any) -> EtcdSettings:
        defaults = {
            "endpoints": self.endpoints,
            "ca_certificate_path": self.ca_certificate_path,
            "certificate_path": self.certificate_path,
        }
        return EtcdSettings(**defaults | overrides)

    def build_serve_arguments(self) -> list[str]:
        """Return the options that point `splittune serve` at this cluster."""
        arguments = [f"--etcd={endpoint}" for endpoint in self.endpoints]
        if self.certificate_path:
            arguments.append(f"--etcd-ca-file={self.ca_certificate_path}")
            arguments.append(f"--etcd-certificate-file={self.certificate_path}")
        return arguments

    def start_member(self, index: int) -> None:
        """Start a member on its ports and data directory, without waiting for it."""
        member = self.members[index]
        assert member.process is None, f"{member.name} is already running"
        command = [
            "etcd",
            *self._build_membership_arguments(member),
            f"--listen-peer-urls={member.peer_url}",
            f"--listen-client-urls={member.endpoint}",
            f"--advertise-client-urls={member.endpoint}",
        ]
        if self.certificate_path:
            command += [f"--cert-file={self.certificate_path}", f"--key-file={self.certificate_path}"]
            command += ["--client-cert-auth", f"--trusted-ca-file={self.ca_certificate_path}"]
        environment = _ELECTION_VARIABLES | os.environ | {"GOMAXPROCS": "2", "ETCD_UNSUPPORTED_ARCH": "arm64"}
        with member.log_path.open("ab") as log:
            member.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def start_all_members(self) -> None:
        """Start the members that are not running, and wait until all unpaused members serve reads."""
        for index, member in enumerate(self.members):
            if member.process is None:
                self.start_member(index)
        self.find_leader()

    def kill_member(self, index: int) -> None:
        member = self.members[index]
        if member.process is not None:
            member.process.kill()
            member.process.wait()
        member.process, member.is_paused = None, False

    def kill_all_members(self) -> None:
        for index in range(len(self.members)):
            self.kill_member(index)

    def pause_member(self, index: int) -> None:
        os.kill(self.members[index].pid, signal.SIGSTOP)
        os.waitid(os.P_PID, self.members[index].pid, os.WSTOPPED | os.WNOWAIT)
        self.members[index].is_paused = True

    def resume_member(self, index: int) -> None:
        os.kill(self.members[index].pid, signal.SIGCONT)
        self.members[index].is_paused = False

    def find_leader(self) -> int:
        """Wait until all running, unpaused members serve linearizable reads; return the leader's index."""
        deadline = time.monotonic() + _READY_TIMEOUT_SECONDS
        last_error: Exception | None = None
        while time.monotonic() < deadline:
            try:
                leader_indexes = [
                    index
                    for index, member in enumerate(self.members)
                    if member.process and not member.is_paused and self._is_leader(index)
                ]
                if len(leader_indexes) == 1:
                    return leader_indexes[0]
            except (OSError, HTTPException) as error:
                last_error = error
            time.sleep(0.05)
        raise TimeoutError(f"etcd has no leader after {_READY_TIMEOUT_SECONDS} s: {last_error}")

    def save_backup(self, path: Path) -> None:
        arguments = [f"--endpoints={self.endpoints[self.find_leader()]}"]
        if self.certificate_path:
            arguments += [f"--cert={self.certificate_path}", f"--key={self.certificate_path}"]
            arguments.append(f"--cacert={self.ca_certificate_path}")
        _run_command("etcdctl", *arguments, "snapshot", "save", str(path))

    def restore_backup(self, path: Path) -> None:
        """Replace every member's data with the backup at path, and start the cluster again."""
        self.kill_all_members()
        program = shutil.which("etcdutl") or "etcdctl"  # Later releases moved the command to etcdutl.
        for member in self.members:
            shutil.rmtree(member.data_directory, ignore_errors=True)
            _run_command(program, "snapshot", "restore", str(path), *self._build_membership_arguments(member))
        self.start_all_members()

    def post_request(self, index: int, path: str, request: dict[str, Any]) -> dict[str, Any]:
        """Call one member's JSON gateway. Raises HTTPException with the body on an error status."""
        address = self.endpoints[index].partition("://")[2]
        if self.certificate_path:
            context = ssl.create_default_context(cafile=self.ca_certificate_path)
            context.load_cert_chain(self.certificate_path)
            connection: HTTPConnection = HTTPSConnection(address, timeout=2, context=context)
        else:
            connection = HTTPConnection(address, timeout=2)
        try:
            connection.request("POST", path, json.dumps(request))
            response = connection.getresponse()
            if response.status != 200:
                raise HTTPException(response.read().decode())
            return json.load(response)
        finally:
            connection.close()

    def _is_leader(self, index: int) -> bool:
        member = self.members[index]
        assert member.process and member.process.poll() is None, member.log_path.read_text()[-2000:]
        self.post_request(index, "/v3/kv/range", {"key": "AA=="})
        status = self.post_request(index, "/v3/maintenance/status", {})
        return status.get("leader") == status["header"]["member_id"]

    def _build_membership_arguments(self, member: EtcdMember) -> list[str]:
        return [
            f"--name={member.name}",
            f"--data-dir={member.data_directory}",
            f"--initial-advertise-peer-urls={member.peer_url}",
            f"--initial-cluster={','.join(f'{other.name}={other.peer_url}' for other in self.members)}",
        ]

    def _reserve_port(self) -> int:
        # On Linux, a bound socket that does not listen keeps its port from being assigned to other tests,
        # also while the member is down, and SO_REUSEADDR still lets etcd listen on it.
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self._port_reservations.append(reservation)
        return reservation.getsockname()[1]


def _run_command(*command: str) -> None:
    result = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"ETCDCTL_API": "3"})
    assert result.returncode == 0, result.stderr
