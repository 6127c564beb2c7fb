"""Servers in network namespaces on one bridge, and a 3-member etcd. The caller has its own namespace."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import psutil

ETCD_ADDRESS = "192.0.2.2"
_CLIENT_ADDRESS = "192.0.2.1"
_UNASSIGNED_MAC_ADDRESS = "02:00:00:00:00:99"
SPLITTUNE = [sys.executable, "-m", "splittune"]


class Deployment:
    def __init__(self, directory: Path, server_count: int, thread_count: int, sample_interval: int) -> None:
        self.directory = directory
        self.indexes = list(range(server_count))
        self.addresses = [f"192.0.2.{10 + index}" for index in self.indexes]
        self.urls = [f"https://{address}:8443" for address in self.addresses]
        self.url_options = [f"--url={url}" for url in self.urls]
        self.job_option = f"--job-directory={directory / 'job'}"
        self.etcd_options = [f"--etcd=http://{ETCD_ADDRESS}:{2370 + index}" for index in range(3)]
        self.processes: dict[str, subprocess.Popen] = {}
        self._thread_count = thread_count
        self._sample_interval = sample_interval
        self.observed_directory = directory / "observed"
        for path in (directory / "retained", *map(self.get_mount_point, self.indexes)):
            path.mkdir()
        self._blocked_links: set[tuple[int, str]] = set()
        self._run_ip(
            [],
            "link set lo up",
            "link add name bridge0 address 02:00:00:00:00:01 type bridge",
            f"address add {_CLIENT_ADDRESS}/24 dev bridge0",
            f"address add {ETCD_ADDRESS}/24 dev bridge0",
            "link set bridge0 up",
        )
        self._namespace_prefixes = [self._create_namespace(index) for index in self.indexes]
        proxy_command = [sys.executable, "-m", "tests.promise_audit.delay_proxy", ETCD_ADDRESS]
        self.start_process("delay-proxy", [*proxy_command, "2370", "2371", "2372"])

    def get_mount_point(self, index: int) -> Path:
        """It is a plain directory unless `disks.create_file_systems` has run."""
        return self.directory / f"server-{index}-disk"

    def get_data_directory(self, index: int) -> Path:
        return self.get_mount_point(index) / f"server-{index}"

    def list_data_directories(self) -> list[Path]:
        """Return those of the servers and of etcd."""
        return [
            *map(self.get_data_directory, self.indexes),
            *(self.directory / f"etcd-{i}" for i in range(3)),
        ]

    def get_zone_indexes(self, zone_index: int) -> list[int]:
        return self.indexes[zone_index::3]

    def read_server_log(self, index: int) -> str:
        return (self.directory / f"server-{index}.log").read_text()

    def get_member_options(self, index: int) -> list[str]:
        return [f"--member-id=server-{index}", f"--data-directory={self.get_data_directory(index)}"]

    def start_process(self, name: str, command: list[str]) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    async def stop_processes(self, names: Iterable[str], signal_number: int = signal.SIGKILL) -> None:
        """Raises AssertionError if a process had exited by itself."""
        processes = {name: self.processes.pop(name) for name in names}
        exit_codes = {name: item.returncode for name, item in processes.items() if item.poll() is not None}
        for process in processes.values():
            process.send_signal(signal_number)
        while any(process.poll() is None for process in processes.values()):
            await asyncio.sleep(0.02)
        assert not exit_codes, f"unexpected exit_codes={exit_codes}"

    async def wait_for_server_exits(self, indexes: Iterable[int]) -> list[int]:
        """Return the exit codes of servers that are expected to exit by themselves."""
        processes = [self.processes[f"server-{index}"] for index in indexes]
        while any(process.poll() is None for process in processes):
            await asyncio.sleep(0.1)
        return [self.processes.pop(f"server-{index}").returncode for index in indexes]

    async def create_pool(self) -> None:
        """Wait until etcd has a leader, and create the job's pool."""
        command = ["etcdctl", "--endpoints=http://127.0.0.1:2370", "--command-timeout=60s"]
        await asyncio.to_thread(
            subprocess.run,
            [*command, "--dial-timeout=60s", "endpoint", "health"],
            check=True,
            capture_output=True,
        )
        # The faults expect three servers to continue with two, and a zone of three to form a pool by itself.
        options = ["--min-copies=2"] * (len(self.indexes) < 5) + ["--min-zones=1"] * (len(self.indexes) >= 7)
        await self.run_command("create-pool", self.job_option, *self.etcd_options, *options)

    def start_servers(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            command = [
                *self._namespace_prefixes[index],
                sys.executable,
                "-m",
                "tests.promise_audit.observer",
            ]
            command += [str(self.observed_directory), str(self._sample_interval), "serve", self.job_option]
            command += [*self.get_member_options(index), *self.etcd_options, f"--zone=zone-{index % 3}"]
            command += [f"--threads={self._thread_count}", f"--advertise-url={self.urls[index]}"]
            self.start_process(
                f"server-{index}", [*command, f"--advertise-peer={self.addresses[index]}:8444"]
            )

    async def stop_servers(self, indexes: Iterable[int], signal_number: int = signal.SIGKILL) -> None:
        await self.stop_processes([f"server-{index}" for index in indexes], signal_number)

    def start_etcd(self, indexes: Iterable[int] = range(3)) -> None:
        peer_urls = [f"http://127.0.0.1:{2380 + index}" for index in range(3)]
        cluster = ",".join(f"etcd-{index}={url}" for index, url in enumerate(peer_urls))
        for index in indexes:
            name, url, peer_url = f"etcd-{index}", f"http://{ETCD_ADDRESS}:{2370 + index}", peer_urls[index]
            command = ["etcd", "--pre-vote", f"--name={name}", f"--data-dir={self.directory / name}"]
            command += [
                f"--listen-client-urls=http://127.0.0.1:{2370 + index}",
                f"--advertise-client-urls={url}",
            ]
            command += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
            self.start_process(name, [*command, f"--initial-cluster={cluster}"])

    async def kill_servers_and_etcd(self) -> None:
        await self.stop_processes([name for name in self.processes if name.startswith(("server", "etcd"))])

    def retain_files(self) -> None:
        """Link or copy the files of the servers and etcd into retained/, so that no deletion hides a leak."""
        for path in (
            *self.directory.glob("server-*/server-*/**/*"),
            *self.directory.glob("server-*.log"),
            *self.directory.glob("etcd-*/**/*"),
        ):
            with contextlib.suppress(FileNotFoundError, FileExistsError):
                if path.is_file():
                    status = path.stat()
                    retain = os.link if status.st_dev == self.directory.stat().st_dev else shutil.copyfile
                    retain(path, self.directory / f"retained/{status.st_dev}-{status.st_ino}-{path.name}")

    def delete_disks(self, indexes: Iterable[int]) -> None:
        self.retain_files()
        for index in indexes:
            shutil.rmtree(self.get_data_directory(index))

    def set_process_cores(self, name: str, cores: set[int]) -> None:
        for thread in psutil.Process(self.processes[name].pid).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)

    def block_links(self, indexes: Iterable[int], addresses: list[str]) -> None:
        """Silently drop the packets that the servers at indexes send to addresses."""
        for index in indexes:
            self._blocked_links |= {(index, address) for address in addresses}
            suffix = f"lladdr {_UNASSIGNED_MAC_ADDRESS} dev eth0 nud permanent"
            commands = [f"neighbor replace {address} {suffix}" for address in addresses]
            self._run_ip(self._namespace_prefixes[index], *commands)

    def unblock_links(self) -> None:
        while self._blocked_links:
            index, address = self._blocked_links.pop()
            self._run_ip(self._namespace_prefixes[index], f"neighbor delete {address} dev eth0")

    async def run_command(self, *arguments: str) -> str:
        reads_disk = arguments[0] in ("inspect-log", "restore")
        command = [sys.executable, "-m", "tests.promise_audit.small_segments"] if reads_disk else SPLITTUNE
        process = await asyncio.create_subprocess_exec(
            *command, *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        output, errors = await process.communicate()
        assert process.returncode == 0, f"splittune {arguments[0]}: {(output + errors).decode()[-2000:]}"
        return output.decode()

    def _create_namespace(self, index: int) -> list[str]:
        self.start_process(f"namespace-{index}", ["unshare", "--net", "sleep", "infinity"])
        pid = self.processes[f"namespace-{index}"].pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        prefix = ["nsenter", f"--target={pid}", "--net"]
        self._run_ip(
            [],
            f"link add name veth{index} type veth peer name eth0 netns {pid}",
            f"link set veth{index} master bridge0 up",
        )
        address = self.addresses[index]
        self._run_ip(prefix, "link set lo up", f"address add {address}/24 dev eth0", "link set eth0 up")
        return prefix

    def _run_ip(self, prefix: list[str], *commands: str) -> None:
        subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
