import multiprocessing
import os
import random
import struct
from multiprocessing.connection import Connection

import pytest

from splittune.engine.teacher import Teacher
from splittune.model.weight_arrays import load_base_arrays
from tests.support.jobs import copy_tiny_job


def test_teacher_exits_silently_if_its_parent_dies_within_a_message(tmp_path, monkeypatch, capfd):
    job, earlier_children = copy_tiny_job(tmp_path / "job"), set(multiprocessing.active_children())
    children = []

    def send_first_byte(connection, data):
        children.extend(set(multiprocessing.active_children()) - earlier_children)
        os.write(connection.fileno(), struct.pack("!i", data.nbytes) + b"x")
        connection.close()
        raise SystemExit

    monkeypatch.setattr(Connection, "send_bytes", send_first_byte)
    capfd.readouterr()
    with pytest.raises(SystemExit):
        Teacher(job, 0, load_base_arrays(job), random.Random(0))

    [child] = children
    child.join(60)
    assert (child.exitcode, capfd.readouterr().err) == (0, "")
