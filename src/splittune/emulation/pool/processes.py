"""Child processes that cannot outlive their parent, and loopback ports reserved for them."""

import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Iterator, Sequence
from types import FrameType
from typing import Any, Self

LOOPBACK_HOST = "127.0.0.1"

# `read` returns when the kernel closes the parent's end of the pipe, even after SIGKILL. The kernel sends
# SIGHUP to an orphaned group with a stopped member, which must not end the watchdog before it kills.
_WATCHDOG_SCRIPT = "trap '' HUP INT TERM; read line; kill -s KILL 0"


class ProcessGroup:
    """A process group that is killed on close() or when this process dies.

    The terminal's Ctrl-C reaches only the parent, which can therefore stop the children in order.
    """

    def __init__(self) -> None:
        self._watchdog = subprocess.Popen(
            ["/bin/sh", "-c", _WATCHDOG_SCRIPT], stdin=subprocess.PIPE, process_group=0
        )
        self._processes: list[subprocess.Popen[bytes]] = []

    def start_process(
        self, command: Sequence[str], *, cores: Sequence[int] = (), **options: Any
    ) -> subprocess.Popen[bytes]:
        """Start command in the group, pinned to cores unless they are empty. Popen receives options."""
        with pin_to_cores(cores):
            process = subprocess.Popen(
                command, process_group=self._watchdog.pid, **{"stdin": subprocess.DEVNULL, **options}
            )
        self._processes.append(process)
        return process

    def close(self) -> None:
        """Kill every process of the group, including descendants."""
        if self._watchdog.returncode is None:
            os.killpg(self._watchdog.pid, signal.SIGKILL)
            self._watchdog.communicate()
        for process in self._processes:
            process.kill()  # A launcher may have moved the process to another group.
            process.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


@contextlib.contextmanager
def pin_to_cores(cores: Sequence[int]) -> Iterator[None]:
    """Restrict the calling thread, and the threads and processes that it starts, to cores (if any)."""
    with contextlib.ExitStack() as stack:
        if cores:
            stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
            os.sched_setaffinity(0, cores)
        yield


class PortReservation:
    """Holds a loopback port for a server, also while that server restarts.

    The socket is bound but never listens. Linux then assigns the port to no other socket, refuses
    connections to it, and lets a server that sets SO_REUSEADDR listen on it.
    """

    def __init__(self, port: int = 0) -> None:
        self._socket = socket.socket()
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            self._socket.bind((LOOPBACK_HOST, port))
        except OSError as error:
            self._socket.close()
            raise OSError(f"cannot bind {LOOPBACK_HOST}:{port}: {error.strerror}") from error
        self.address = f"{LOOPBACK_HOST}:{self._socket.getsockname()[1]}"

    def close(self) -> None:
        self._socket.close()


def interrupt_on_termination() -> None:
    """Make SIGTERM and SIGINT raise KeyboardInterrupt, also in a shell's background job."""

    def raise_interrupt(signal_number: int, frame: FrameType | None) -> None:
        raise KeyboardInterrupt

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, raise_interrupt)
