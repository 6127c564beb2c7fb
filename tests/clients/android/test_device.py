"""The step protocol under scripted faults."""

import json
import shutil
import threading
import time
from http.server import ThreadingHTTPServer

import msgspec
import numpy as np
import pytest
import torch

from splittune.common.durability import hash_file
from splittune.device import Device
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.protocol.completions import Candidate
from splittune.protocol.identifiers import derive_device_key, derive_seed
from splittune.protocol.messages import Ack, RefusalCause, RejectionCause, StepPayload
from tests.clients.android.driver import JavaError, Jvm
from tests.device.fake_pool import (
    FakePool,
    drop_reply,
    drop_request,
    pass_request,
    refuse_request,
    reject_request,
)
from tests.device.test_replacement import count_passes
from tests.protocol.test_proxy import TunnelHandler
from tests.support.jobs import copy_tiny_job
from tests.support.models import save_model_with_bos

NOTES = [f"pallet {index} is damaged" for index in range(100)]


def list_requests(pool, name):
    """Return the URL of each request with that name."""
    return [url for url, request_name in pool.requests if request_name == name]


def wait_for_progress(device, **expected):
    while not expected.items() <= (progress := device.get_progress()).items():
        assert progress["state"] != "FAILED", progress
        time.sleep(0.02)
    return progress


def add_history(pool, step_count):
    for sequence in range(1, step_count + 1):
        seed = derive_seed(pool.job_id, derive_device_key(pool.credential.id), sequence)
        fields = {
            "scalar": sequence % 7 - 3.0,
            "scored_version": 0,
            "staleness": 0,
            "payload_hash": bytes(16),
        }
        pool.acks.append(Ack(sequence=sequence, step_number=sequence, seed=seed, **fields))
        pool.payloads.append(StepPayload(note_lengths=b"", labels=b"", plus=b"", minus=b""))


@pytest.mark.parametrize(("bundle_format", "encoding"), [(1, "float16"), (1, "int14_10"), (2, "int14_10")])
def test_uploads_equal_those_of_the_python_client(open_device, pool, tmp_path, bundle_format, encoding):
    """Equal digests do not depend on the uploads. Half of these steps run on the base front."""
    overrides = {"device": {"max_passes_per_note": 12, "base_front_fraction": 0.5}}
    if bundle_format == 1:
        job = copy_tiny_job(tmp_path / "other", **overrides)
    else:
        source = save_model_with_bos(tmp_path / "source", "qwen3", torch.bfloat16)
        job = prepare_job(PrepareOptions(model=source, overrides=overrides), tmp_path / "other")
    pool.grant_fields["encodings"] = ("unknown", "float16", encoding)
    notes = ["Bin 4 is empty, größe 箱 <|endoftext|> recount"]
    pool.start_job(job)
    device = open_device()
    note_ids = device.addNotes(notes)
    with Device(pool.urls, pool.credential, tmp_path / "python") as python_device:
        python_device.add_notes(notes, note_ids)
        python_device.train(12)
        expected_payloads, expected_digest = pool.payloads, python_device.compute_digest()
    pool.start_job(job)

    assert device.train() == 12
    assert pool.payloads == expected_payloads and pool.payloads[0].encoding == encoding
    assert device.compute_digest() == expected_digest


def test_steps_apply_once_through_lost_messages_and_refusals(open_device, pool, tmp_path):
    causes = RefusalCause.OVERLOADED, RefusalCause.STALE, RefusalCause.UNAVAILABLE, RefusalCause.PAUSED
    faults = [drop_request, drop_reply, drop_reply, lambda execute: b"<html>", *map(refuse_request, causes)]
    for name in ("job", "bundle/front.onnx", "begin", "submit"):
        pool.faults[name].extend(
            fault for failure in faults for fault in (failure, pass_request)[: 1 + (name == "submit")]
        )
    pool.faults["submit"].append(reject_request(RejectionCause.INVALID_TICKET))
    device = open_device(notes=NOTES[:12], event_file=tmp_path / "events.jsonl")

    assert device.train() == len(pool.acks) and not any(pool.faults.values())
    assert count_passes(pool.payloads) == {4: 12}
    assert device.compute_digest() == pool.compute_expected_digest()
    rows = map(json.loads, (tmp_path / "events.jsonl").read_text().splitlines())
    assert device.get_progress()["sent_bytes"] > sum(row.get("sent_bytes", 0) for row in rows) > 0


def test_next_grant_replaces_begin_until_it_expires(open_device, pool):
    pool.grant_fields["lifetime_seconds"] = 1000.0
    open_device(notes=NOTES).train(5)
    assert len(list_requests(pool, "begin")) == 1
    pool.grant_fields["lifetime_seconds"] = 0.0
    pool.requests.clear()
    open_device("other", NOTES).train(5)
    assert len(list_requests(pool, "begin")) == 6  # The first is rejected as behind.


def test_device_stays_with_heartbeats_and_leaves_a_silent_server(open_device, pool):
    def send_heartbeats(execute):
        for _ in range(50):
            pool.send_heartbeat()
            time.sleep(0.05)
        return execute()

    is_released = threading.Event()
    pool.grant_fields |= {"heartbeat_seconds": 1.0, "ack_timeout_seconds": 1000.0}
    pool.faults["submit"].extend([send_heartbeats, lambda execute: is_released.wait() and None])
    with pool.run_server():
        assert open_device(notes=NOTES).train(2) == 2
        is_released.set()

    first, second, third = list_requests(pool, "submit")
    assert first == second != third


def test_device_follows_the_upload_url_and_saves_the_server_list(jvm, tmp_path):
    pool = FakePool(copy_tiny_job(tmp_path / "job"))
    with pool.run_server() as first_url:
        device = jvm.open_device(tmp_path / "device", [first_url], pool.credential)
        device.addNotes(NOTES)
        device.train(1)
        second_server = pool.run_server()
        pool.upload_url, pool.server_list_hash = second_server.__enter__(), 1
        device.train(1)
        device.close()
    assert list_requests(pool, "submit") == pool.urls

    with jvm.open_device(tmp_path / "device", [first_url], pool.credential) as device:
        assert device.train(1) == 1
    second_server.__exit__(None, None, None)


def test_download_resumes_and_a_successor_job_reuses_its_files(open_device, pool, tmp_path):
    with (pool.job.bundle_directory / "tokenizer.json").open("a") as file:
        file.write(" " * 2_500_000)
    with open_device(notes=NOTES) as device:
        device.jvm.call_method("allowAttempts", 3)
        assert device.train(1) == 0
        progress = device.get_progress()
        assert progress["state"] == "WAITING" and progress["missing_bytes"] > 1_000_000
    device = open_device()
    device.train(2)
    assert [start for name, start in pool.ranges if name == "tokenizer.json"] == [0, 2**20, 2**21]

    successor = copy_tiny_job(tmp_path / "successor", job_id="successor")
    shutil.copy(pool.job.bundle_directory / "tokenizer.json", successor.bundle_directory)
    pool.start_job(successor)
    pool.ranges.clear()
    assert device.train(3) == 3 and pool.ranges == [("bundle.json", 0)]
    assert device.compute_digest() == pool.compute_expected_digest()
    expected_names = set(map(hash_file, successor.bundle_directory.iterdir()))
    assert {path.name for path in (tmp_path / "device" / "files").iterdir()} == expected_names


@pytest.mark.parametrize("is_open", [False, True])
def test_damaged_file_is_downloaded_again(open_device, pool, tmp_path, is_open):
    device = open_device(notes=NOTES)
    device.train(2)
    if not is_open:
        device.releaseMemory()
    path = tmp_path / "device" / "files" / hash_file(pool.job.bundle_directory / "embedding.npy")
    with path.open("r+b") as file:
        file.write(bytes(path.stat().st_size))

    assert device.train(2) == 2 and hash_file(path) == path.name
    assert device.compute_digest() == pool.compute_expected_digest()


def test_server_that_always_sends_a_damaged_file_is_an_error(open_device, pool):
    pool.faults["bundle/bundle.json"].extend([lambda execute: execute().upper()] * 10)
    with pytest.raises(JavaError, match="damaged_download"):
        open_device(notes=NOTES).train(1)


def test_unsupported_tokenizer_is_an_error(open_device, pool):
    path = pool.job.bundle_directory / "tokenizer.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"normalizer": {"type": "Nmt"}}))
    with pytest.raises(JavaError, match=r"unsupported: .*tokenizer, which has normalizer=Nmt"):
        open_device(notes=NOTES).train(1)


def test_damaged_log_and_snapshot_are_restored(open_device, pool, tmp_path, monkeypatch):
    monkeypatch.setattr("tests.device.fake_pool._HISTORY_PAGE_SIZE", 500)
    add_history(pool, 2100)
    pool.faults["history"].extend(
        [pass_request, drop_reply, drop_reply, refuse_request(RefusalCause.OVERLOADED)]
    )
    with open_device(notes=NOTES) as device:
        device.train(3)
    log_path, snapshot_path = (
        next(tmp_path.glob(f"device/jobs/*/{name}")) for name in ("acks.log", "snapshot")
    )
    log, snapshot, expected_digest = (
        log_path.read_bytes(),
        snapshot_path.read_bytes(),
        pool.compute_expected_digest(),
    )
    with open_device() as device:
        device.train(1)
        assert "RESTORING" in (states := device.jvm.call_method("getReportedStates")) and len(states) < 8
    pool.acks.pop(), pool.payloads.pop()

    for log_content, snapshot_content in (
        (log[:-5], snapshot),
        (log[:5000] + bytes(9) + log[5009:], snapshot),
        (b"", snapshot[:-1]),
        (log, snapshot[:9000] + bytes(9) + snapshot[9009:]),
    ):
        log_path.write_bytes(log_content), snapshot_path.write_bytes(snapshot_content)
        with open_device() as device:
            assert device.compute_digest() == expected_digest
        assert log_path.read_bytes() == log


@pytest.mark.parametrize("notes", [NOTES, NOTES[:1]], ids=["training", "idle"])
def test_divergence_stops_the_device_unless_it_may_reset(open_device, pool, tmp_path, notes):
    with open_device(notes=notes) as device:
        device.train(4)
    del pool.acks[2:], pool.payloads[2:]
    with open_device() as device, pytest.raises(JavaError, match=r"^diverged"):
        device.train(1)

    device = open_device(resets_on_divergence=True)
    assert device.train(1) == 1 and device.compute_digest() == pool.compute_expected_digest()
    assert len(list(tmp_path.glob("device/jobs/*/acks.diverged-*.log"))) == 1


def test_ack_of_another_step_is_not_logged(open_device, pool):
    pool.faults["submit"].append(lambda execute: msgspec.structs.replace(execute(), seed=1))
    device = open_device(notes=NOTES)
    with pytest.raises(JavaError, match="invalid_message"):
        device.train(1)
    assert device.compute_digest() == pool.compute_expected_digest()


def test_background_training_follows_permission_notes_and_stop(open_device, pool):
    def withhold_ack(execute):
        execute()
        is_received.set()
        is_released.wait()

    device = open_device(notes=NOTES[:1])
    device.jvm.call_method("allowAttempts", 0)
    device.start()
    wait_for_progress(device, state="WAITING")
    assert pool.requests == []
    device.jvm.call_method("allowAttempts", 10**9)
    wait_for_progress(device, state="IDLE", step_count=4)

    is_received, is_released = threading.Event(), threading.Event()
    pool.grant_fields["ack_timeout_seconds"] = 1000.0
    pool.faults["submit"].append(withhold_ack)
    device.addNote(NOTES[1])
    is_received.wait()
    device.stop()
    wait_for_progress(device, state="STOPPED", step_count=4)
    is_released.set()
    device.start()
    wait_for_progress(device, state="IDLE", step_count=8)
    assert count_passes(pool.payloads) == {4: 2}

    pool.faults["begin"].append(reject_request(RejectionCause.REVOKED))
    device.addNote(NOTES[2])
    assert wait_for_progress(device, state="FAILED")["error"].startswith("revoked")


def test_completions_and_close_during_training_lose_no_pass(open_device, pool):
    for index in range(8):
        with open_device(notes=NOTES if index == 0 else ()) as device:
            step_count = len(pool.acks)
            device.start()
            while len(pool.acks) == step_count and device.get_progress()["state"] not in ("IDLE", "FAILED"):
                time.sleep(0.002)
            pool.predicted_token_ids.extend([70, 71, 0])
            assert device.complete("pallet ", 32, 600)["text"]
        with pytest.raises(JavaError, match="the device is closed"):
            device.complete("pallet", 1, 600)
    device = open_device()
    device.train()

    assert count_passes(pool.payloads) == {4: len(NOTES)}
    assert device.compute_digest() == pool.compute_expected_digest()


def test_full_disk_loses_no_ack_and_no_note(pool, tmp_path):
    with Jvm() as jvm:
        with jvm.open_device(tmp_path / "device", pool.urls, pool.credential) as device:
            device.addNotes(NOTES[:12])
            device.train(2)
            jvm.limit_file_size(next(tmp_path.glob("device/jobs/*/acks.log")).stat().st_size + 20)
            for method, arguments in ((device.train, ()), (device.addNote, ["refused"])):
                with pytest.raises(JavaError, match="File too large"):
                    method(*arguments)
            jvm.limit_file_size()
            device.addNote(NOTES[12])
        device = jvm.open_device(tmp_path / "device", pool.urls, pool.credential)
        device.train()

        assert count_passes(pool.payloads) == {4: 13}
        assert device.compute_digest() == pool.compute_expected_digest()


def test_training_returns_when_the_budget_is_spent(open_device, pool):
    pool.faults["begin"].extend([pass_request, refuse_request(RefusalCause.FINISHED)])
    device = open_device(notes=NOTES)
    assert device.train() == 1 and device.get_progress()["state"] == "FINISHED"


def test_completion_equals_that_of_the_python_client(open_device, pool, tmp_path):
    def pin_version(execute):
        return msgspec.structs.replace(execute(), version=7, is_pinned=True)

    device = open_device(notes=NOTES)
    device.train(3)
    results, activations = [], []
    with Device(pool.urls, pool.credential, tmp_path / "python") as python_device:
        for complete in (python_device.request_completion, device.complete):
            pool.predicted_token_ids.extend(
                [70, 71, 221, 73, 74, 160, 0]
            )  # 160 starts an incomplete character.
            pool.faults["complete"].extend([pass_request, drop_request, *[pin_version] * 6])
            completion = complete("größe of pallet ", 32, 600)
            fields = completion if isinstance(completion, dict) else completion._asdict()
            requests, pool.complete_requests = pool.complete_requests, []
            activations.append(np.frombuffer(b"".join(request.activations for request in requests), "<f2"))
            erased = {"front_id": b"", "activations": b"", "last_ticket": b""}
            results.append((fields, [msgspec.structs.replace(request, **erased) for request in requests]))

    assert results[0] == results[1] and results[0][0]["text"] == "ij"
    assert activations[0].any()
    np.testing.assert_allclose(*activations, rtol=1e-3, atol=1e-6)  # The graph and NumPy differ in rounding.
    with pytest.raises(JavaError, match="the limit is 255"):
        device.complete("~" * 300, 32, 600)


@pytest.mark.parametrize(
    "text", ["", "pallet ", "aisle 4 pa", "PALLET PA", "Grö", "größe", " short  p", "~" * 300 + " p"]
)
def test_suggestions_equal_those_of_the_python_client(open_device, pool, tmp_path, text):
    notes = ["pallet damaged", "aisle 4 pallet", "pallet packed", "short pick", "4 pairs", "pallet damaged"]
    notes += ["Pallet PAINTED", "GRÖSSE", "größer"]
    pool.predicted_words = [Candidate(probability=0.6, text="llet"), Candidate(probability=0.15, text="x")]
    device = open_device(notes=notes)
    with Device(pool.urls, pool.credential, tmp_path / "python", notes) as python_device:
        for source in ("model", "notes"):
            expected, result = python_device.suggest(text, 3, 600), device.suggest(text, 3, 600)

            assert (result["source"], result.get("version")) == (source, expected.version)
            assert result["words"] == pytest.approx(dict(expected.words)) and expected.source == source
            pool.faults["complete"].extend([refuse_request(RefusalCause.OVERLOADED, 600)] * 2)

    assert pool.complete_requests[0].token_ids == pool.complete_requests[1].token_ids


def test_completion_times_out_without_a_pool(open_device, pool):
    pool.faults["job"].extend([drop_request] * 1000)
    with pytest.raises(JavaError, match=r"^timeout"):
        open_device().complete("pallet", 32, 0.3)


def test_foreign_pool_and_invalid_configuration_are_errors(jvm, pool, tmp_path):
    credential = FakePool(copy_tiny_job(tmp_path / "other")).credential
    with (
        jvm.open_device(tmp_path / "foreign", pool.urls, credential) as device,
        pytest.raises(JavaError, match="untrusted_server"),
    ):
        device.train(1)
    assert pool.requests == []
    for urls, content, message in (
        (["http://127.0.0.1:1"], pool.credential, "must have the form"),
        ([], pool.credential, "urls is missing"),
        (pool.urls, "/sdcard/credential.json", "not a JSON object"),
        (pool.urls, msgspec.structs.replace(pool.credential, token="a\r\nb"), "token"),
        (pool.urls, msgspec.structs.replace(pool.credential, role="operator"), "role"),
        (pool.urls, msgspec.structs.replace(pool.credential, ca_certificate="x"), "ca_certificate"),
    ):
        with pytest.raises(JavaError, match=f"IllegalArgumentException: .*{message}"):
            jvm.open_device(tmp_path / "device", urls, content)


def test_directory_of_another_device_is_refused(jvm, open_device, pool, tmp_path):
    open_device().close()
    with pytest.raises(JavaError, match=r"invalid_directory: .*expected other"):
        jvm.open_device(tmp_path / "device", pool.urls, pool.secrets.issue_credential("other"))


def test_device_tunnels_through_the_systems_proxy(pool, tmp_path):
    class OpenTunnelHandler(TunnelHandler):
        def do_CONNECT(self):
            self.headers["Proxy-Authorization"] = "Basic dXNlcjpwQHNz"
            super().do_CONNECT()

    with ThreadingHTTPServer(("127.0.0.1", 0), OpenTunnelHandler) as proxy:
        proxy.targets = []
        options = (
            "-Dhttps.proxyHost=127.0.0.1",
            f"-Dhttps.proxyPort={proxy.server_port}",
            "-Dhttp.nonProxyHosts=",
        )
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        with Jvm(options) as jvm:
            assert jvm.open_device(tmp_path / "device", pool.urls, pool.credential).compute_digest()
        proxy.shutdown()

    assert set(proxy.targets) == {pool.urls[0].removeprefix("https://")}
