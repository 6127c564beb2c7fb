"""One `splittune device` process with injectable faults."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from splittune.common.credentials import write_credential
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.pool.local_pool import LocalPool
from splittune.emulation.pool.processes import ProcessGroup
from splittune.operations.verification.read_recorder import read_last_acks
from splittune.protocol.events import AckFields, read_events
from tests.support.faults.control import FaultFile


class DeviceProcess:
    def __init__(
        self, pool: LocalPool, group: ProcessGroup, run_directory: Path, index: int, name: str
    ) -> None:
        """Two processes with one index and different names are clones."""
        self.device_id = f"device-{index}"
        self.process: subprocess.Popen[bytes] | None = None
        self.may_fail = False
        self.directory = run_directory / "devices" / name
        self.data_directory = self.directory / "data"
        self.log_path = self.directory / "device.log"
        self.event_path = run_directory / "history" / f"{name}.jsonl"
        self.fault_file = FaultFile(self.directory / "faults.json")
        self._pool = pool
        self._group = group
        self._index = index
        write_credential(
            self.directory / "credential.json", pool.secrets.issue_credential(self.device_id, "site")
        )
        notes = PickNoteGenerator(seed=1).generate_notes(index, 200)
        (self.directory / "notes.txt").write_text("\n".join(notes) + "\n", encoding="utf-8")

    def start_process(self) -> None:
        urls = self._pool.urls
        offset = self._index % len(urls)
        command = [
            *(sys.executable, "-m", "tests.support.faults.device", "device"),
            *(f"--url={url}" for url in urls[offset:] + urls[:offset]),
            f"--credential={self.directory / 'credential.json'}",
            f"--notes={self.directory / 'notes.txt'}",
            f"--data-directory={self.data_directory}",
            f"--event-file={self.event_path}",
            "--keep-payloads",
        ]
        with self.log_path.open("ab") as log_file:
            self.process = self._group.start_process(
                command, stdout=log_file, stderr=log_file, env=os.environ | self.fault_file.environment
            )

    def wait_for_exit(self, timeout_seconds: float) -> int:
        exit_code = self.process.wait(timeout_seconds)
        self.process = None
        return exit_code

    def kill_process(self) -> None:
        self.process.kill()
        assert self.wait_for_exit(60) == -signal.SIGKILL, self.log_path.read_text()

    def get_last_ack(self) -> AckFields | None:
        acks = read_last_acks(self.event_path) if self.event_path.exists() else []
        return acks[-1] if acks else None

    def list_events(self, event_type: type) -> list:
        events = read_events(self.event_path) if self.event_path.exists() else []
        return [event for event in events if isinstance(event, event_type)]
