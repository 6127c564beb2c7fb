"""etcd, servers and continuously training devices as real processes, with injectable faults."""

import asyncio
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self

from splittune.emulation.pool.local_pool import LocalPool
from splittune.emulation.pool.processes import ProcessGroup
from splittune.operations.client import OperatorClient
from splittune.operations.verification.pool_evidence import save_pool_evidence
from splittune.operations.verification.read_recorder import (
    ReadRecorder,
    RecordingReader,
    append_read,
    create_read_log,
)
from splittune.operations.verification.report import Report
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import SetPaused
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, decode_record
from splittune.replication.ports import MetadataUnavailableError
from tests.support.etcd import EtcdCluster
from tests.support.faults.control import FaultFile
from tests.support.faults.device_process import DeviceProcess
from tests.support.jobs import copy_tiny_job

TIMEOUT_SECONDS = 180.0
SNAPSHOT_INTERVAL_VERSIONS = 8


class Deployment:
    """Entering starts etcd only, so that a test can set faults that apply from a process's start."""

    def __init__(
        self,
        directory: Path,
        *,
        server_count: int = 3,
        device_count: int = 6,
        etcd_member_count: int = 1,
        min_copy_count: int
        | None = None,  # By default, 2 for a pool of up to four, so that it survives faults.
        pool_settings: Mapping[str, Any] | None = None,
        training_settings: Mapping[str, Any] | None = None,
        device_settings: Mapping[str, Any] | None = None,
    ) -> None:
        self.directory = directory
        self.job = copy_tiny_job(
            directory / "job",
            training={"token_budget": 5_000_000, "warmup_fraction": 0.001, **(training_settings or {})},
            device={"max_passes_per_note": 1_000_000, **(device_settings or {})},
            pool={"snapshot_interval_versions": SNAPSHOT_INTERVAL_VERSIONS, **(pool_settings or {})},
        )
        self._clients: list[OperatorClient] = []
        self.server_faults: list[FaultFile] = []
        self.devices: list[DeviceProcess] = []
        with ExitStack() as stack:
            self.etcd = stack.enter_context(EtcdCluster(directory / "etcd", member_count=etcd_member_count))
            self.pool = stack.enter_context(
                LocalPool(
                    self.job,
                    directory / "pool",
                    server_count=0,
                    thread_count=1,
                    etcd_endpoints=self.etcd.endpoints,
                    min_copy_count=min_copy_count or (2 if server_count <= 4 else 3),
                )
            )
            self._recorders = stack.enter_context(ExitStack())
            self._device_group = stack.enter_context(ProcessGroup())
            for _ in range(server_count):
                self.add_server()
            for index in range(device_count):
                self.add_device(index, f"device-{index}")
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()

    def add_server(self) -> int:
        """Allocate a server without starting it. Reads from it are recorded until `verify_promises`."""
        index = self.pool.add_server()
        server = self.pool.servers[index]
        self.server_faults.append(FaultFile(self.directory / "pool" / f"{server.member_id}.json"))
        server.launcher = (sys.executable, "-m", "tests.support.faults.server")
        server.environment = self.server_faults[index].environment
        client = self._recorders.enter_context(self.create_client([index], timeout_seconds=2))
        self._recorders.enter_context(
            ReadRecorder(client, self.directory, interval_seconds=0.3, checkpoint_interval_seconds=1)
        )
        return index

    def add_device(self, index: int, name: str) -> DeviceProcess:
        self.devices.append(DeviceProcess(self.pool, self._device_group, self.directory, index, name))
        return self.devices[-1]

    def start_training(self) -> None:
        """Start all servers and devices, and wait until the log has a snapshot of trained weights."""
        self.start_servers()
        for device in self.devices:
            device.start_process()
        self.wait_for_progress()
        self.wait_for_snapshot()

    def start_servers(self) -> None:
        """Start every stopped server, and wait until all are members. Clients follow their lineage."""
        for client in self._clients:
            client.reset_lineage()
        for index, server in enumerate(self.pool.servers):
            if server.process is None:
                self.pool.start_server(index)
        self.wait_for_members(range(len(self.pool.servers)))

    def create_client(
        self, indexes: Iterable[int] | None = None, timeout_seconds: float = TIMEOUT_SECONDS, **options: bool
    ) -> OperatorClient:
        urls = self.pool.urls if indexes is None else [self.pool.urls[index] for index in indexes]
        self._clients.append(OperatorClient(urls, self.pool.operator_credential, timeout_seconds, **options))
        return self._clients[-1]

    def get_data_directory(self, index: int) -> Path:
        return self.pool.servers[index].data_directory

    def kill_servers(self, indexes: Iterable[int]) -> None:
        """Kill servers at the same instant, so that none reacts to another's death."""
        indexes = list(indexes)
        for index in indexes:
            self.pool.pause_server(index)
        for index in indexes:
            self.pool.kill_server(index)

    def drop_unsynced_writes(self, index: int) -> None:
        """Turn the kill of a server into a power loss."""
        directory = self.get_data_directory(index)
        shutil.rmtree(directory)
        shutil.copytree(directory.with_suffix(".synced"), directory)

    def block_messages(self, senders: Iterable[int], receivers: Iterable[int]) -> None:
        addresses = tuple(self.pool.servers[index].peer_address for index in receivers)
        for index in senders:
            self.server_faults[index].set_faults(blocked_peers=addresses)

    def clear_faults(self) -> None:
        for fault_file in (*self.server_faults, *(device.fault_file for device in self.devices)):
            fault_file.set_faults()

    def read_record(self) -> PoolRecord:
        """Return the pool's commit record, directly from etcd."""
        prefix = f"/splittune/{self.job.load_settings().job_id}/"

        async def read_value() -> bytes | None:
            async with EtcdMetadataStore(EtcdSettings(endpoints=self.etcd.endpoints, prefix=prefix)) as store:
                try:
                    return await store.get(POOL_KEY)
                except MetadataUnavailableError:
                    return None

        return decode_record(self.wait_until(lambda: asyncio.run(read_value()), "the pool record"))

    def wait_until(self, condition: Callable[[], Any], description: str) -> Any:
        """Return the first true result of condition. Fails if a process exits, except at a crash point."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (result := condition()):
            for owner in (*self.pool.servers, *(device for device in self.devices if not device.may_fail)):
                exit_code = owner.process and owner.process.poll()
                assert exit_code in (None, -signal.SIGKILL), (
                    f"{exit_code=}: {owner.log_path.read_text()[-3000:]}"
                )
            assert time.monotonic() < deadline, f"timeout waiting for {description}\n{self._describe_logs()}"
            time.sleep(0.1)
        return result

    def wait_for_members(self, indexes: Iterable[int]) -> None:
        """Wait until exactly these servers, in their current processes, have committed a round."""
        servers = [self.pool.servers[index] for index in indexes]
        expected_ids = sorted(server.member_id for server in servers)

        def has_members() -> bool:
            record = self.read_record()
            member_ids = sorted(member.member_id for member in record.members)
            is_committed = member_ids == expected_ids and record.commit_epoch == record.epoch
            return is_committed and all(map(self.pool._is_ready, servers))

        self.wait_until(has_members, f"members {expected_ids}")

    def wait_for_progress(self, devices: Iterable[DeviceProcess] | None = None, step_count: int = 3) -> None:
        """Wait until each of devices (default: all running ones) gets step_count acks of new steps."""
        devices = [device for device in self.devices if device.process] if devices is None else list(devices)

        def wait_for_acks_after(step_number: int) -> None:
            self.wait_until(
                lambda: all(
                    (ack := device.get_last_ack()) and ack.step_number > step_number for device in devices
                ),
                f"an ack after step {step_number} on every device",
            )

        for _ in range(step_count):
            wait_for_acks_after(self.read_record().step_count)

    def wait_for_snapshot(self) -> None:
        """Wait until the rounds committed so far are below the truncation watermark."""
        version = self.read_record().version
        self.wait_until(lambda: self.read_record().snapshot_version > version, "a snapshot")

    def wait_for_occurrences(self, fault_file: FaultFile, name: str, count: int = 1) -> None:
        self.wait_until(lambda: len(fault_file.list_occurrences(name)) >= count, f"{count} x {name}")

    def wait_for_server_crash(self, index: int, crash_point: str) -> None:
        """Wait for a crash that was set, and clear the server's faults."""
        self.wait_for_occurrences(self.server_faults[index], crash_point)
        self.pool.kill_server(index)
        self.server_faults[index].set_faults()

    def stop_devices(self, devices: Iterable[DeviceProcess]) -> None:
        running_devices = [device for device in devices if device.process]
        for device in running_devices:
            device.process.terminate()
        for device in running_devices:
            assert device.wait_for_exit(TIMEOUT_SECONDS) == 0, device.log_path.read_text()

    def verify_promises(self) -> Report:
        """Stop the devices and run deep verification, with a last checkpoint from every running server."""
        self.stop_devices(self.devices)
        self._recorders.close()
        read_log_path = create_read_log(self.directory)
        with self.create_client() as client:
            client.execute_command(SetPaused(True))  # Uploads of stopped devices may still be queued.
            for index, server in enumerate(self.pool.servers):
                if server.process:
                    with self.create_client([index]) as server_client:
                        read = RecordingReader(server_client, self.directory).read_pool(is_checkpoint=True)
                    append_read(read_log_path, read)
            save_pool_evidence(client, self.directory)
        return verify_run(self.directory, self.job.path, is_deep=True, replay_seconds=TIMEOUT_SECONDS)

    def assert_promises_hold(self) -> None:
        """Assert that every device still trains, P1 to P5 hold, and no server logged a traceback."""
        self.wait_for_progress()
        report = self.verify_promises()
        assert report.is_passed, report.format_text()
        assert report.promises["P1"].evidence["recomputed gradients"] == self.read_record().step_count
        for server in self.pool.servers:
            log = server.log_path.read_text()
            assert "Traceback" not in log, log[log.index("Traceback") - 300 :][:4000]

    def _describe_logs(self) -> str:
        paths = (server.log_path for server in self.pool.servers if server.log_path.exists())
        return "\n".join(f"{path}:\n{path.read_text()[-1500:]}" for path in paths)
