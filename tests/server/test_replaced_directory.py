"""Another directory replaces the data directory of a running server, which must not change its files."""

import asyncio
from contextlib import closing, suppress
from types import SimpleNamespace

import msgspec
import pytest

from splittune.protocol.status import HeldoutPoint
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.server.monitoring import curves
from splittune.server.rehearsal.teacher_store import TEACHER_DIRECTORY_NAME, TeacherStore


@pytest.fixture
def disk(tmp_path):
    with closing(DirectoryDisk(tmp_path / "data")) as disk:
        yield disk


def replace_directory(directory, file_name):
    """Return the path of the only file in the new directory."""
    directory.rename(directory.with_name("own"))
    path = directory / file_name
    path.parent.mkdir(parents=True)
    path.write_bytes(b"foreign")
    return path


def test_teacher_store_keeps_a_foreign_teacher(tmp_path, disk):
    rehearsal = SimpleNamespace(needs_teacher=False, list_teachers=list)
    reader = SimpleNamespace(check_directory=disk.get_free_bytes)
    store = TeacherStore(rehearsal, tmp_path / "data", None, reader)
    path = replace_directory(tmp_path / "data", f"{TEACHER_DIRECTORY_NAME}/teacher.safetensors")

    with suppress(OSError):
        asyncio.run(store.update_teachers(1))

    assert path.exists()


def test_heldout_mirror_keeps_a_foreign_curve(tmp_path, disk, monkeypatch):
    point, paths = HeldoutPoint(step_number=1, version=1, loss=1.0, accuracy=0.5, unix_time=0.0), []

    async def get_prefix(key):
        if paths:  # The first iteration has ended.
            raise asyncio.CancelledError
        paths.append(replace_directory(tmp_path / "data", "heldout_curve"))
        return {key: msgspec.msgpack.encode(curves._HeldoutState(points=[point]))}

    monkeypatch.setattr(curves, "_MIRROR_INTERVAL_SECONDS", 0)
    curve = curves.HeldoutCurve(SimpleNamespace(get_prefix=get_prefix))
    member = SimpleNamespace(is_serving=True, check_directory=disk.get_free_bytes)

    with suppress(asyncio.CancelledError):
        asyncio.run(curve.mirror_points(member, tmp_path / "data"))

    assert paths[0].read_bytes() == b"foreign"
