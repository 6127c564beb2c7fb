import contextlib
import multiprocessing
import os
import struct
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

import numpy as np
import pytest

from splittune.engine.background_process import PROCESS_ERRORS, BackgroundProcess

WEIGHTS = {"matrix": np.arange(6, dtype=np.float32).reshape(2, 3)}


def load_function(weights):
    return lambda row_index: (weights["matrix"][row_index].tolist(), os.nice(0))


def test_process_starts_at_the_first_request_with_the_lowest_priority_and_close_interrupts_it():
    earlier_children = set(multiprocessing.active_children())
    with (
        ThreadPoolExecutor(1) as executor,
        contextlib.closing(BackgroundProcess(load_function, WEIGHTS)) as process,
    ):
        assert set(multiprocessing.active_children()) <= earlier_children
        process.send_request(1)
        assert process.receive_result() == ([3, 4, 5], 19)
        result = executor.submit(process.receive_result)

    assert isinstance(result.exception(), PROCESS_ERRORS)


def test_closed_process_never_starts():
    process, earlier_children = (
        BackgroundProcess(load_function, WEIGHTS),
        set(multiprocessing.active_children()),
    )
    process.close()

    with pytest.raises(PROCESS_ERRORS):
        process.send_request(0)
    assert set(multiprocessing.active_children()) <= earlier_children


def test_process_exits_silently_if_its_parent_dies_within_a_message(monkeypatch, capfd):
    earlier_children, children = set(multiprocessing.active_children()), []

    def send_first_byte(connection, data):
        children.extend(set(multiprocessing.active_children()) - earlier_children)
        os.write(connection.fileno(), struct.pack("!i", data.nbytes) + b"x")
        connection.close()
        raise SystemExit

    monkeypatch.setattr(Connection, "send_bytes", send_first_byte)
    with pytest.raises(SystemExit):
        BackgroundProcess(load_function, WEIGHTS).send_request(0)

    [child] = children
    child.join(120)
    assert (child.exitcode, capfd.readouterr().err) == (0, "")


def test_process_can_keep_its_callers_priority():
    with contextlib.closing(BackgroundProcess(load_function, WEIGHTS, keeps_priority=True)) as process:
        process.send_request(0)

        assert process.receive_result() == ([0, 1, 2], os.nice(0))
