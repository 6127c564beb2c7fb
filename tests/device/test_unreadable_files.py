"""A block of a device's own file that gives EIO, as a bad sector does."""

import errno
import io
import os
from pathlib import Path

import pytest

from splittune.device.ack_log import AckLog, AckRecord
from tests.device.test_recovery import find_file


def make_unreadable(monkeypatch, path, offset):
    """Reads of path fail from offset on, until the file is truncated or replaced."""

    class UnreadableFile(io.FileIO):
        read, readall = io.RawIOBase.read, io.RawIOBase.readall

        def readinto(self, buffer):
            if self.tell() >= offset:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return super().readinto(memoryview(buffer)[: offset - self.tell()])

    def open_path(self, mode="r", buffering=-1, *arguments, **options):
        if (self, mode) == (path, "rb") and path.stat().st_ctime_ns == change_time:
            return io.BufferedReader(UnreadableFile(path)) if buffering else UnreadableFile(path)
        return open_original(self, mode, buffering, *arguments, **options)

    open_original, change_time = Path.open, path.stat().st_ctime_ns
    monkeypatch.setattr(Path, "open", open_path)


@pytest.mark.parametrize("fraction", [0, 0.6])
@pytest.mark.parametrize("name", ["acks.log", "uploads.log", "removals.log", "snapshot.safetensors"])
def test_device_recovers_from_an_unreadable_file(pool, open_device, tmp_path, monkeypatch, name, fraction):
    for directory_name in ("replaced", "state"):
        with open_device(directory_name, snapshot_interval_steps=4) as device:
            device.train(4)
    make_unreadable(monkeypatch, path := find_file(tmp_path, name), int(fraction * path.stat().st_size))
    # It maps the file, so an unreadable block would raise SIGBUS.
    monkeypatch.delattr("splittune.device.state.safe_open", raising=False)

    with open_device() as device:
        assert device.train(2) == 2
        assert device.compute_digest() == pool.compute_expected_digest()


def test_open_log_does_not_omit_records_that_become_unreadable(tmp_path, monkeypatch):
    log = AckLog(path := tmp_path / "acks.log", job_id="job", device_id="device")
    log.append_records([AckRecord(1, 1, 1.0, ())])
    make_unreadable(monkeypatch, path, path.stat().st_size - 1)

    with pytest.raises(OSError, match="Input/output error"):
        list(log.read_records())
