"""The library against real servers, while both are killed."""

import random
import time

import pytest

from splittune.device import Device
from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.events import DigestEvent, TimeoutEvent, read_events
from tests.clients.android.driver import Jvm
from tests.support.commands import run_json_command
from tests.support.jobs import copy_tiny_job


def wait_for_steps(device, step_count):
    """Return the device's step count once it has reached step_count."""
    while (progress := device.get_progress())["step_count"] < step_count:
        assert progress["state"] != "FAILED", progress
        time.sleep(0.01)
    return progress["step_count"]


def kill_server_in_use(pool, event_path):
    """Pause all servers until the device misses heartbeats. Kill that server, and resume the others."""
    indexes, row_count = range(len(pool.servers)), len(list(read_events(event_path)))
    for index in indexes:
        pool.pause_server(index)
    timeouts = []
    while not timeouts:
        time.sleep(0.02)
        timeouts = [row for row in list(read_events(event_path))[row_count:] if isinstance(row, TimeoutEvent)]
    assert "timed out" in timeouts[0].message
    for index in indexes:
        (pool.kill_server if pool.urls[index] == timeouts[0].url else pool.resume_server)(index)


def test_kills_lose_no_ack_and_no_note(tmp_path):
    job = copy_tiny_job(tmp_path / "job", pool={"min_round_seconds": 0.05, "peer_timeout_seconds": 5.0})
    event_path = tmp_path / "history" / "handheld.jsonl"
    generator, notes, step_count = random.Random(0), {}, 0
    with LocalPool(job, tmp_path / "pool", thread_count=1) as pool:
        pool.start_servers()
        credential = pool.secrets.issue_credential("handheld", "site-1")
        for run_index in range(3):
            with Jvm() as jvm:
                device = jvm.open_device(tmp_path / "device", pool.urls, credential, event_file=event_path)
                assert notes.items() <= device.getNotes().items()
                additions = {f"{run_index}-{index}": f"pallet {index} is wet" for index in range(2000)}
                device.addNotes(additions)
                notes |= additions
                device.start()
                step_count = wait_for_steps(device, step_count + 3)
                if run_index == 1:
                    kill_server_in_use(pool, event_path)
                    step_count = wait_for_steps(device, device.get_progress()["step_count"] + 3)
                for _ in range(generator.randrange(20)):
                    notes[device.addNote("bin empty")] = "bin empty"
                jvm.send_call("addNote", "in progress at the kill", target=device.index)

        with Jvm() as jvm:
            with jvm.open_device(tmp_path / "device", pool.urls, credential, event_file=event_path) as device:
                assert notes.items() <= device.getNotes().items()
                device.train(2)
                digest, completion = device.compute_digest(), device.complete("pallet 7", 4, 600)
                suggestions, stored_texts = device.suggest("pallet da", 3, 600), device.getNotes().values()
            with jvm.open_device(tmp_path / "replacement", pool.urls, credential) as device:
                assert device.compute_digest() == digest
        with Device(pool.urls, credential, tmp_path / "python") as device:
            assert device.request_completion("pallet 7", 4, None)._asdict() == completion
            device.add_notes(stored_texts)
            expected_words = dict(device.suggest("pallet da", 3, None).words)
            assert (
                suggestions["words"] == pytest.approx(expected_words, rel=0.01) and len(expected_words) == 3
            )
            assert device.compute_digest() == digest and device.step_count >= step_count + 2
        report = run_json_command("verify", tmp_path, *(f"--url={url}" for url in pool.urls))

    assert [promise["verdict"] for promise in report["promises"].values()] == ["passed"] * 5
    assert [row.digest for row in read_events(event_path) if isinstance(row, DigestEvent)] == [digest]
