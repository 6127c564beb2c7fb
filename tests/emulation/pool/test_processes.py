import contextlib
import socket
import subprocess
import sys

import psutil
import pytest

from splittune.emulation.pool.processes import PortReservation
from tests.support.commands import wait_until_exited

PARENT_SCRIPT = """
import signal, subprocess, time
from splittune.emulation.pool.processes import ProcessGroup
group = ProcessGroup()
group.start_process(["sh", "-c", "sleep 600 & echo; wait"], stdout=subprocess.PIPE).stdout.readline()
group.start_process(["nohup", "sleep", "600"]).send_signal(signal.SIGSTOP)
print(flush=True)
time.sleep(600)
"""


def test_paused_children_and_grandchildren_exit_when_the_parent_is_killed() -> None:
    with subprocess.Popen([sys.executable, "-c", PARENT_SCRIPT], stdout=subprocess.PIPE) as parent:
        parent.stdout.readline()
        descendants = psutil.Process(parent.pid).children(recursive=True)
        parent.kill()

    assert len(descendants) == 4
    wait_until_exited(descendants)


def test_reserved_port_refuses_connections_until_a_server_listens() -> None:
    with contextlib.closing(PortReservation()) as reservation:
        host, port = reservation.address.split(":")
        for _ in range(2):
            with pytest.raises(ConnectionRefusedError):
                socket.create_connection((host, int(port)))
            with socket.create_server((host, int(port))):
                socket.create_connection((host, int(port))).close()
