"""The step protocol against a scripted pool."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.common.secrets import create_secrets
from splittune.device import Device, FrontRuntime, RejectedError, StepStatus
from splittune.device.replay.front import replay_front
from splittune.protocol.connection import UntrustedServerError
from splittune.protocol.events import AckEvent, DigestEvent, TimeoutEvent, read_events, read_payload
from splittune.protocol.messages import RefusalCause, RejectionCause
from tests.device.fake_pool import drop_reply, drop_request, refuse_request, reject_request
from tests.support.jobs import copy_tiny_job


def test_steps_are_applied_and_recorded(pool, open_device, tmp_path):
    event_path = tmp_path / "history" / "device.jsonl"
    with open_device(event_path=event_path, keep_payloads=True) as device:
        assert device.train(5) == 5

    events = list(read_events(event_path))
    acks = [event for event in events if isinstance(event, AckEvent)]
    assert [(ack.seed, ack.scalar) for ack in acks] == [(ack.seed, ack.scalar) for ack in pool.acks]
    assert [read_payload(event_path.parent, ack.payload_hash) for ack in acks] == pool.payloads
    assert isinstance(events[-1], DigestEvent)
    assert (events[-1].sequence, events[-1].digest) == (5, pool.compute_expected_digest())


@pytest.mark.parametrize("request_name", ["job", "begin", "submit"])
@pytest.mark.parametrize(
    "fault",
    [
        drop_request,
        drop_reply,
        lambda execute: b"<html>proxy error</html>",
        refuse_request(RefusalCause.STALE),
        refuse_request(RefusalCause.UNAVAILABLE),
    ],
)
def test_retry_applies_step_once(pool, open_device, events, request_name, fault):
    pool.faults[request_name].extend([fault] * 3)
    with open_device() as device:
        assert device.train(2) == 2
        assert device.compute_digest() == pool.compute_expected_digest()

    assert not pool.faults[request_name]
    assert len(pool.acks) == 2
    assert [event.sequence for event in events if isinstance(event, AckEvent)] == [1, 2]


def test_refused_step_leaves_front_unchanged(pool, open_device):
    with open_device() as device:
        device.train(3)
        digest = device.compute_digest()
        pool.faults["submit"].append(refuse_request(RefusalCause.FINISHED))

        assert device.run_step().status is StepStatus.FINISHED
        assert (device.step_count, device.compute_digest()) == (3, digest)


def test_no_request_is_sent_before_retry_after(pool, open_device):
    with open_device() as device:
        device.synchronize()
        pool.requests.clear()
        pool.faults["begin"].append(refuse_request(RefusalCause.OVERLOADED, retry_after_seconds=60))

        assert device.run_step(timeout_seconds=1).status is StepStatus.TIMED_OUT
        assert [name for _, name in pool.requests] == ["begin"]


def test_device_stays_on_upload_server(pool, open_device):
    with open_device() as device, pool.run_server() as second_url:
        pool.upload_url = second_url
        device.train(1)
        pool.upload_url = None
        device.train(1)

    assert [url for url, _ in pool.requests[-4:]] == [pool.urls[0], second_url, second_url, second_url]


def test_upload_moves_to_another_server_after_timeout(pool, open_device, events):
    release = threading.Event()
    pool.faults["submit"].append(lambda execute: release.wait() and None)
    with pool.run_server() as second_url, open_device(min_request_timeout_seconds=2) as device:
        result = device.run_step()
        release.set()

    assert result.ack == pool.acks[0]
    assert pool.requests[-2:] == [(pool.urls[0], "submit"), (second_url, "submit")]
    assert [event.request for event in events if isinstance(event, TimeoutEvent)] == ["submit"]


def test_timeout_grows_to_cover_slow_rounds_although_retries_are_fast(pool, open_device, events):
    with open_device(min_request_timeout_seconds=0.1) as device:
        device.synchronize()
        for _ in range(6):
            events.clear()
            pool.faults["submit"].append(lambda execute: time.sleep(0.5) or execute())
            assert device.run_step().status is StepStatus.ACKED
    assert not any(isinstance(event, TimeoutEvent) and event.request == "submit" for event in events)


def test_rejected_payload_is_replaced_by_other_notes(pool, open_device, events):
    pool.faults["submit"].append(reject_request(RejectionCause.INVALID_PAYLOAD))
    with open_device() as device:
        assert device.run_step().ack.sequence == 1
    assert len({event.payload_hash for event in events if hasattr(event, "sent_bytes")}) == 2


def test_rejection_of_every_upload_raises(pool, open_device):
    pool.faults["submit"].extend([reject_request(RejectionCause.INVALID_PAYLOAD)] * 256)
    notes = [f"pallet {index} short" for index in range(300)]
    with open_device(notes=notes) as device, pytest.raises(RejectedError, match="invalid_payload"):
        device.run_step()
    assert not pool.faults["submit"]


def test_rejection_of_every_note_raises_below_the_limit_of_uploads(pool, open_device):
    pool.faults["submit"].extend([reject_request(RejectionCause.INVALID_PAYLOAD)] * 256)
    notes = [f"pallet {index} short" for index in range(100)]
    with open_device(notes=notes) as device, pytest.raises(RejectedError, match="invalid_payload"):
        device.train(1)


@pytest.mark.parametrize("note_length", [1, 8])
def test_device_with_few_invalid_notes_idles_and_trains_new_ones(pool, open_device, note_length):
    pool.faults["submit"].extend([reject_request(RejectionCause.INVALID_PAYLOAD)] * 256)
    with open_device(notes=[f"pallet {index} short " * note_length for index in range(7)]) as device:
        assert device.run_step().status is StepStatus.IDLE
        pool.faults["submit"].clear()
        device.add_notes(["bin empty"])
        assert device.train(1) == 1


@pytest.mark.parametrize("cause", [RejectionCause.REVOKED, RejectionCause.WRONG_BASE])
def test_final_rejection_raises(pool, open_device, cause):
    pool.faults["begin"].append(reject_request(cause))
    with open_device() as device, pytest.raises(RejectedError, match=cause):
        device.run_step()


@pytest.mark.parametrize("change", [{"sequence": 2}, {"seed": 1}, {"scalar": float("nan")}])
def test_invalid_ack_is_not_applied(pool, open_device, change):
    pool.faults["submit"].append(lambda execute: msgspec.structs.replace(execute(), **change))
    with open_device() as device:
        with pytest.raises(SplittuneError, match="expected sequence=1"):
            device.run_step()
        assert device.step_count == 0


def test_credential_of_another_pool_raises(pool, tmp_path):
    credential = create_secrets(tmp_path / "other").issue_credential("device-1")
    with Device(pool.urls, credential, tmp_path / "state") as device, pytest.raises(UntrustedServerError):
        device.run_step()


def test_pause_resume_and_stop(pool, open_device):
    with open_device() as device, ThreadPoolExecutor() as executor:
        device.pause()
        assert device.run_step(timeout_seconds=0.2).status is StepStatus.TIMED_OUT
        training = executor.submit(device.train, 2)
        assert pool.requests == []
        device.resume()
        assert training.result() == 2

        training = executor.submit(device.train)
        device.stop()
        assert training.result() + 2 == len(pool.acks) == device.step_count


@pytest.mark.parametrize("notes", [["only note"], ["note"] * 100], ids=["idle", "training"])
def test_device_follows_new_job_and_keeps_old_state(pool, open_device, tmp_path, notes):
    old_job, old_acks = pool.job, pool.acks
    with open_device(notes=notes) as device:
        assert device.train(2) == 2
        old_digest = device.compute_digest()

        pool.start_job(copy_tiny_job(tmp_path / "successor", job_id="successor"))
        assert device.run_step().ack.sequence == 1
        assert (device.job_id, device.compute_digest()) == ("successor", pool.compute_expected_digest())

        pool.start_job(old_job)
        pool.acks = old_acks
        # A history without acks shows that the two steps come from the disk.
        pool.faults["history"].extend([lambda execute: msgspec.structs.replace(execute(), acks=[])] * 2)
        assert device.synchronize() == len(old_acks)
        assert device.compute_digest() == old_digest


def test_complete_uses_own_front_and_ends_at_end_of_text(pool, open_device):
    runtime = FrontRuntime(pool.job.bundle_directory)
    tokenizer = runtime.tokenizer
    with open_device() as device:
        device.train(3)
    pool.predicted_token_ids.extend([*tokenizer.encode_text(" für Gang 7"), tokenizer.end_of_text_id])

    with open_device("replacement") as device:
        assert device.complete("pallet") == " für Gang 7"
        with pytest.raises(InvalidInputError, match="the limit is"):
            device.complete("pallet " * 500)

    front = replay_front(pool.job.bundle_directory, [(ack.seed, ack.scalar) for ack in pool.acks])
    expected = runtime.compute_activations(
        front, [tokenizer.end_of_text_id, *tokenizer.encode_text("pallet")]
    )
    activations = np.frombuffer(pool.complete_requests[0].activations, "<f2").reshape(expected.shape)
    np.testing.assert_array_max_ulp(activations, expected)


def test_device_imports_no_server_dependency():
    script = "import sys, splittune.device, splittune.cli.main, splittune.cli.device; print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert "splittune.device.device" in modules
    assert not modules & {"torch", "transformers", "aiohttp", "cryptography", "numba", "psutil", "onnx"}


def test_runtime_starts_no_thread_and_imports_no_pytorch(pool, monkeypatch):
    monkeypatch.delenv("ORT_DISABLE_TELEMETRY", raising=False)
    script = (
        "import sys, psutil, numpy; thread_count = psutil.Process().num_threads();"
        "from splittune.device import FrontRuntime; runtime = FrontRuntime(sys.argv[1]);"
        "print(psutil.Process().num_threads() - thread_count, 'torch' in sys.modules)"
    )
    output = subprocess.check_output([sys.executable, "-c", script, pool.job.bundle_directory], text=True)
    assert output.split() == ["0", "False"]
