"""A device with no notes left, and the servers that a restarted device knows."""

import threading

import msgspec
import pytest

from splittune.device import Device, FrontRuntime, RejectedError
from splittune.protocol.messages import Refusal, RefusalCause
from tests.device.conftest import NOTES
from tests.device.fake_pool import drop_request
from tests.device.test_recovery import find_file, flip_middle_bit
from tests.support.jobs import copy_tiny_job


def test_idle_device_notices_divergence(pool, open_device):
    with open_device(notes=NOTES[:20]) as device:
        step_count = device.train(1000)
    del pool.acks[3:]

    with open_device(notes=NOTES[:20]) as device, pytest.raises(RejectedError, match="diverged"):
        device.train(1000)
    with open_device(notes=NOTES[:20], reset_on_divergence=True) as device:
        assert device.train(1000) == step_count - 3
        assert device.compute_digest() == pool.compute_expected_digest()


def test_device_shows_its_ticket_before_it_adopts_a_shorter_list(pool, open_device, monkeypatch):
    with open_device(reset_on_divergence=True) as device:
        device.train(5)
        lost_acks = [pool.acks.pop(3), pool.acks.pop()]

        def stop_and_recover(body):
            monkeypatch.undo()
            ticket = msgspec.msgpack.decode(body)["last_ticket"]
            if not ticket or msgspec.msgpack.decode(ticket)["sequence"] <= len(pool.acks) + 1:
                return pool._handle_history(body)
            pool.acks.extend(lost_acks)
            return Refusal(cause=RefusalCause.PAUSED, retry_after_seconds=0.0)

        monkeypatch.setattr(pool, "_handle_history", stop_and_recover)
        assert device.synchronize() == 5


def test_idle_device_asks_another_server_for_a_new_job(pool, open_device, tmp_path):
    with pool.run_server():
        with open_device(notes=["only note"]) as device:
            assert device.train(10) == 2
        pool.start_job(copy_tiny_job(tmp_path / "successor", job_id="successor"))
        for name in ("job", "history"):
            pool.faults[name].append(drop_request)

        with open_device(notes=["only note"]) as device:
            assert (device.train(1), device.job_id) == (1, "successor")


@pytest.mark.parametrize("has_given_bundle", [False, True])
def test_saved_servers_are_used_without_a_downloaded_bundle(pool, tmp_path, has_given_bundle):
    runtime = FrontRuntime(pool.job.bundle_directory) if has_given_bundle else None
    arguments = pool.credential, tmp_path / "state", NOTES
    with pool.run_server() as url, Device(url, *arguments, runtime=runtime) as device:
        pool.server_list_hash = 1
        device.train(2)
    if not has_given_bundle:
        flip_middle_bit(find_file(tmp_path, "front.safetensors"))

    with Device(url, *arguments, runtime=runtime) as device:
        assert device.run_step(timeout_seconds=30).ack == pool.acks[2]


def test_damaged_server_list_is_ignored(pool, open_device, tmp_path):
    with open_device() as device:
        device.train(1)
    path = find_file(tmp_path, "job.json")
    path.write_text(path.read_text().replace("https", "httpr"))

    with open_device() as device:
        assert device.train(1) == 1


def test_idle_device_learns_new_servers(pool, open_device, tmp_path):
    with open_device(notes=["only note"]) as device:
        device.train(2)
        with pool.run_server() as url:
            assert device.train(1) == 0
    assert url in find_file(tmp_path, "job.json").read_text()


def test_idle_device_gives_up_on_a_silent_pool_after_two_timeouts(pool, open_device):
    is_released = threading.Event()
    with open_device(notes=["only note"], min_request_timeout_seconds=0.5) as device:
        device.train(2)
        pool.faults["history"].extend([lambda execute: is_released.wait(60) and None] * 3)
        assert device.train(1) == 0
    is_released.set()
    assert pool.faults["history"]
