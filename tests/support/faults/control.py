"""Files through which a test sets the faults of a running process and learns which ones occurred."""

import ctypes
import os
import signal
import socket
import struct
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

_REPOSITORY_ROOT = Path(__file__).parents[3]
_ENVIRONMENT_VARIABLE = "SPLITTUNE_TEST_FAULT_FILE"
_SO_ATTACH_FILTER = 26


class Faults(msgspec.Struct, frozen=True, kw_only=True):
    crash_point: str = ""  # The process kills itself there; see the calls of `crash_at`.
    bug: str = ""  # The name of a function in `bugs`. Read at start.
    packet_loss: float = 0.0  # Fraction of incoming TCP packets that the kernel drops. Read at start.

    # Servers.
    blocked_peers: tuple[str, ...] = ()  # Messages to these addresses are lost.
    is_etcd_blocked: bool = False
    is_commit_reply_lost: bool = False
    compute_delay_seconds: float = 0.0
    has_permanent_backlog: bool = False
    is_always_busy: bool = False  # It proposes its first batch before the parent has an update.
    is_always_truncated: bool = False  # Each computation drops all the steps that it can.
    sync_delay_seconds: float = 0.0
    # (file name prefix, version): such files stop syncing once the log entry of that version is written.
    blocked_sync: tuple[str, int] | None = None
    is_disk_full: bool = False
    is_disk_frozen: bool = False  # A thread that writes to the log blocks until this is cleared.
    blocked_copy: str = ""  # "step history" or "pinned checkpoint": no peer sends it.
    history_segment_record_count: int = 0  # Replaces the default. Read at start.

    # Devices.
    request_loss: float = 0.0
    ack_loss: float = 0.0
    duplicate_delays_seconds: tuple[float, ...] = ()  # Each upload is repeated after each delay.
    is_upload_held: bool = False  # The next upload waits until this is cleared.
    is_offline: bool = False
    clock_offset_seconds: float = 0.0


class FaultFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._occurrence_path = path.with_suffix(".occurred")
        self.environment = {
            _ENVIRONMENT_VARIABLE: str(path),
            "PYTHONPATH": os.pathsep.join([str(_REPOSITORY_ROOT), str(_REPOSITORY_ROOT / "src")]),
            "OMP_NUM_THREADS": "1",
        }
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            self._occurrence_path.touch()
            self.set_faults()

    def set_faults(self, **fields: Any) -> None:
        """Replace all faults with the given fields of `Faults`."""
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(msgspec.json.encode(Faults(**fields)))
        temporary_path.replace(self._path)

    def read_faults(self) -> Faults:
        return msgspec.json.decode(self._path.read_bytes(), type=Faults)

    def record_occurrence(self, name: str, value: object = "") -> None:
        with self._occurrence_path.open("a") as file:
            file.write(f"{name} {value}\n")

    def list_occurrences(self, name: str) -> list[str]:
        """Return the value of each occurrence of name."""
        rows = (line.partition(" ") for line in self._occurrence_path.read_text().splitlines())
        return [value for row_name, _, value in rows if row_name == name]


class Injector(FaultFile):
    """The side of the process under test. `faults` follows the file."""

    def __init__(self) -> None:
        super().__init__(Path(os.environ[_ENVIRONMENT_VARIABLE]))
        self.faults = self.read_faults()
        threading.Thread(target=self._follow_file, daemon=True).start()

    def crash_at(self, crash_point: str) -> None:
        if self.faults.crash_point == crash_point:
            self.record_occurrence(crash_point)
            os.kill(os.getpid(), signal.SIGKILL)

    def _follow_file(self) -> None:
        while True:
            time.sleep(0.05)
            self.faults = self.read_faults()


def wrap_function(owner: object, name: str) -> Callable[[Callable[..., Any]], None]:
    """Replace owner.name with the decorated function, whose first argument is the original."""

    def install_wrapper(wrapper: Callable[..., Any]) -> None:
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))

    return install_wrapper


def drop_incoming_packets(tcp_socket: socket.socket, fraction: float) -> None:
    """Attach a classic BPF filter, which needs no privileges. Accepted sockets inherit it."""
    instructions = [
        (0x20, 0, 0, 0xFFFFF038),  # Load a random 32-bit value (SKF_AD_OFF + SKF_AD_RANDOM).
        (0x35, 1, 0, int(fraction * 0xFFFFFFFF)),  # Skip one instruction if it reaches the threshold.
        (0x06, 0, 0, 0),  # Drop.
        (0x06, 0, 0, 0xFFFFFFFF),  # Accept.
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    descriptor = struct.pack("HP", len(instructions), ctypes.addressof(program))
    tcp_socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, descriptor)
