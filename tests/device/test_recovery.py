"""Crashes, damaged disks and copied state. Each test ends with the front that the pool's list defines."""

import os
import shutil
import time

import msgspec
import numpy as np
import pytest

from splittune.common.errors import SplittuneError
from splittune.device import Device, RejectedError, StepStatus, download
from splittune.device.files import DirectoryLockedError
from splittune.device.replay.front import Front
from splittune.protocol.events import AckEvent, RestoreEvent
from splittune.protocol.messages import RefusalCause
from tests.device.fake_pool import drop_request, pass_request, refuse_request


def find_file(tmp_path, name):
    (path,) = (tmp_path / "state").rglob(name)
    return path


def flip_middle_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def truncate_file(path):
    path.write_bytes(path.read_bytes()[:-5])


def zero_file(path):
    path.write_bytes(bytes(path.stat().st_size))


def delete_file(path):
    path.unlink()


def test_restart_uses_snapshot_and_no_network(pool, open_device, monkeypatch):
    with open_device(snapshot_interval_steps=4) as device:
        device.train(10)
    expected_digest = pool.compute_expected_digest()
    pool.requests.clear()
    replayed_steps = []
    apply_steps = Front.apply_steps
    monkeypatch.setattr(
        Front,
        "apply_steps",
        lambda front, steps: replayed_steps.extend(steps) or apply_steps(front, replayed_steps),
    )

    with open_device() as device:
        assert (device.step_count, device.compute_digest()) == (10, expected_digest)
    assert (len(replayed_steps), pool.requests) == (2, [])


@pytest.mark.parametrize("name", ["acks.log", "snapshot.safetensors", "front.safetensors", "job.json"])
@pytest.mark.parametrize("damage_file", [flip_middle_bit, truncate_file, zero_file, delete_file])
def test_damaged_file_is_repaired(pool, open_device, tmp_path, name, damage_file):
    with open_device(snapshot_interval_steps=4) as device:
        device.train(10)
    damage_file(find_file(tmp_path, name))

    with open_device() as device:
        device.train(2)
    with open_device() as device:
        assert device.step_count == len(pool.acks) > 10
        assert device.compute_digest() == pool.compute_expected_digest()


def test_old_backup_downloads_missing_acks_through_failures(pool, open_device, tmp_path, events):
    with open_device() as device:
        device.train(3)
        shutil.copytree(tmp_path / "state", tmp_path / "backup")
        device.train(27)
    pool.faults["history"].extend([pass_request, drop_request, drop_request])

    with open_device("backup") as device:
        assert device.run_step().ack.sequence == 31
        assert device.compute_digest() == pool.compute_expected_digest()
    assert [event.sequence for event in events if isinstance(event, RestoreEvent)] == list(range(4, 31))


def test_clones_converge(pool, open_device):
    with open_device("first") as first, open_device("second", notes=["other"] * 500) as second:
        for step_count in (1, 2, 3, 1):
            first.train(step_count)
            second.train(step_count + 1)
        assert first.synchronize() == second.synchronize() == len(pool.acks)
        assert first.compute_digest() == second.compute_digest() == pool.compute_expected_digest()


def test_ack_missed_before_restart_is_recorded_and_counts_its_pass(pool, open_device, events):
    pool.faults["submit"].append(lambda execute: execute() and refuse_request(RefusalCause.FINISHED)(execute))
    with open_device(notes=["only note"]) as device:
        assert device.train(1) == 0
    with open_device(notes=["only note"]) as device:
        assert device.synchronize() == 1
        assert device.train(10) == 1
    assert [event.sequence for event in events if isinstance(event, AckEvent)] == [1, 2]


def test_interrupted_update_is_rebuilt_from_log(pool, open_device, monkeypatch):
    def interrupt_update(matrix, *arguments):
        matrix += np.float32(1)
        raise KeyboardInterrupt

    with open_device() as device:
        device.train(2)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr("splittune.device.replay.front.add_updates", interrupt_update)
            device.train(100)
        assert device.step_count == len(pool.acks)
        assert device.compute_digest() == pool.compute_expected_digest()


def test_divergence_raises_until_reset(pool, open_device, tmp_path):
    with open_device(snapshot_interval_steps=2) as device:
        device.train(6)
        del pool.acks[3:]  # The pool was restored from a backup.
        with pytest.raises(RejectedError, match="diverged"):
            device.run_step()
    diverged_log = find_file(tmp_path, "acks.log").read_bytes()

    with open_device(reset_on_divergence=True) as device:
        assert device.run_step().ack.sequence == 4
        assert device.compute_digest() == pool.compute_expected_digest()
    assert find_file(tmp_path, "acks.diverged-*.log").read_bytes() == diverged_log


@pytest.mark.parametrize("pool_step_count", [4, 6, 7, 20])
@pytest.mark.parametrize("operation", [Device.synchronize, Device.run_step])
def test_diverged_log_takes_no_ack_from_the_history(pool, open_device, tmp_path, pool_step_count, operation):
    with open_device() as device:
        device.train(6)
    pool.acks[3:] = [msgspec.structs.replace(pool.acks[3], scalar=0.5)]  # Restored, then trained on.
    with open_device("other") as other:
        other.train(pool_step_count - 4)
    log_content = find_file(tmp_path, "acks.log").read_bytes()

    with open_device() as device, pytest.raises(RejectedError, match="--reset-on-divergence"):
        operation(device)
    assert find_file(tmp_path, "acks.log").read_bytes() == log_content

    with open_device(reset_on_divergence=True) as device:
        operation(device)
        assert device.compute_digest() == pool.compute_expected_digest()


def test_wall_clock_may_jump(pool, open_device, monkeypatch):
    generator = np.random.default_rng(0)
    monkeypatch.setattr(time, "time", lambda: generator.uniform(0, 4e9))
    pool.faults["begin"].extend([refuse_request(RefusalCause.OVERLOADED, 0.01)] * 3)
    with open_device() as device:
        assert [device.run_step(timeout_seconds=60).status for _ in range(3)] == [StepStatus.ACKED] * 3


def test_data_directory_admits_one_device(open_device):
    with open_device() as device:
        with pytest.raises(DirectoryLockedError):
            open_device()
        assert device.train(1) == 1


def test_download_resumes_without_repeating_a_range(pool, open_device, monkeypatch):
    monkeypatch.setattr(download, "RANGE_SIZE_BYTES", 50_000)
    faults = pool.faults["bundle/front.safetensors"]
    faults.extend([pass_request, drop_request, drop_request] * 2)
    with open_device() as device:
        assert device.train(1) == 1
    assert not faults
    assert len(pool.ranges) == len(set(pool.ranges))


def test_corrupt_download_is_not_used(pool, open_device):
    pool.faults["bundle/front.safetensors"].extend([lambda execute: execute()[::-1]] * 10)
    with open_device() as device:
        with pytest.raises(SplittuneError, match=r"front\.safetensors does not have sha256"):
            device.run_step()
        assert device.train(1) == 1
        assert device.compute_digest() == pool.compute_expected_digest()


def test_update_interrupted_outside_a_commit_is_rebuilt_from_log(pool, open_device, monkeypatch):
    def interrupt_update(matrix, *arguments):
        matrix += np.float32(1)
        raise KeyboardInterrupt

    with open_device(snapshot_interval_steps=2) as device:
        device.train(3)
    with open_device() as device:  # It loads the snapshot, and defers the third update.
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr("splittune.device.replay.front.add_updates", interrupt_update)
            device.compute_digest()
        assert device.compute_digest() == pool.compute_expected_digest()


def test_start_deletes_the_files_of_an_interrupted_snapshot(pool, open_device, tmp_path):
    with open_device() as device:
        device.train(1)
    paths = [find_file(tmp_path, "acks.log").with_name(name) for name in (".tmpA1b2C3", "snapshot.tmp")]
    for path in paths:
        path.touch()

    with open_device():
        assert not any(path.exists() for path in paths)


def test_ack_row_is_synced_before_the_ack_is_logged(pool, open_device, tmp_path, monkeypatch):
    names = []
    with open_device(event_path=tmp_path / "events.jsonl") as device:
        device.train(1)
        monkeypatch.setattr(os, "fsync", lambda number: names.append(os.readlink(f"/proc/self/fd/{number}")))
        device.train(1)

    assert [os.path.basename(name) for name in names] == ["events.jsonl", "acks.log"]
