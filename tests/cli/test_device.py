"""`splittune device` and `splittune complete` as processes, against a real server."""

import contextlib
import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from splittune.common.credentials import write_credential
from splittune.common.secrets import SecretsDirectory
from splittune.device import Device, DeviceOptions, StepStatus
from splittune.device.client import DeviceClient, RetryableError
from splittune.device.replay.front import replay_front
from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.completions import Goal
from splittune.protocol.control import SetPinnedCheckpoint
from splittune.protocol.events import AckEvent, GrantEvent, read_events, read_payload
from splittune.protocol.messages import Encoding, WeightKind
from tests.device.fake_pool import FakePool
from tests.support.commands import build_command, read_ack_rows, run_failing_command, run_json_command
from tests.support.jobs import copy_tiny_job


@pytest.fixture(scope="module")
def pool(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("pool")
    job = copy_tiny_job(
        directory / "job", training={"token_budget": 10**7}, pool=getattr(request, "param", {})
    )
    with LocalPool(job, directory / "servers", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        yield pool


@pytest.fixture
def arguments(pool, tmp_path):
    credential = SecretsDirectory(pool.job.secrets_directory).issue_credential(tmp_path.name, "site")
    write_credential(tmp_path / "credential.json", credential)
    (tmp_path / "notes.txt").write_text("".join(f"pallet {index} damaged\n" for index in range(2000)))
    return [
        "--url",
        pool.urls[0],
        "--credential",
        tmp_path / "credential.json",
        "--data-directory",
        tmp_path / "state",
    ]


@contextlib.contextmanager
def start_device(arguments, directory, stderr=None):
    files = ["--notes", directory / "notes.txt", "--event-file", directory / "history" / "device.jsonl"]
    with subprocess.Popen(
        build_command("device", *arguments, *files, "--json"), stdout=subprocess.PIPE, stderr=stderr
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_more_acks(directory, process, ack_count):
    expected_count, deadline = len(read_ack_rows(directory)) + ack_count, time.monotonic() + 120
    while len(read_ack_rows(directory)) < expected_count:
        assert process.poll() is None and time.monotonic() < deadline
        time.sleep(0.01)


def test_killed_device_and_its_replacement_match_replay(pool, arguments, tmp_path):
    for signal_number in (signal.SIGKILL, signal.SIGKILL, signal.SIGTERM):
        with start_device(arguments, tmp_path) as process:
            wait_for_more_acks(tmp_path, process, 3)
            process.send_signal(signal_number)
            output, _ = process.communicate()
    result = json.loads(output)

    steps = {row["sequence"]: (row["seed"], row["scalar"]) for row in read_ack_rows(tmp_path)}
    assert list(steps) == list(range(1, result["total_step_count"] + 1))
    assert result["front_digest"] == replay_front(pool.job.bundle_directory, steps.values()).compute_digest()
    replacement = run_json_command("device", *arguments, "--data-directory", tmp_path / "new", "--steps", 0)
    assert replacement == result | {"acked_step_count": 0}


def test_complete_works_beside_a_paused_device_which_then_resumes(arguments, tmp_path):
    with start_device(arguments, tmp_path) as process:
        wait_for_more_acks(tmp_path, process, 1)
        process.send_signal(signal.SIGUSR1)
        ack_count = len(read_ack_rows(tmp_path))
        result = run_json_command("complete", "pallet", *arguments, "--max-tokens", 4, "--weights=live")
        assert len(read_ack_rows(tmp_path)) <= ack_count + 1  # The step in progress completes.
        process.send_signal(signal.SIGUSR2)
        wait_for_more_acks(tmp_path, process, 2)
    assert result.keys() == {"text", "completion", "version", "weights"} and result["weights"] == "live"


def test_complete_prints_suggestions_with_and_without_a_pool(pool, arguments, tmp_path):
    (tmp_path / "words.txt").write_text("zebra zebra zero\n")
    options = "complete", "one ze", "--suggestions", 2, "--notes", tmp_path / "words.txt"
    with FakePool(pool.job).run_server() as stopped_url:
        pass

    online = run_json_command(*options, *arguments)
    offline = run_json_command(*options, "--url", stopped_url, "--credential", tmp_path / "credential.json")

    assert (online["source"], offline["source"], offline["version"]) == ("model", "notes", None)
    assert [item["word"] for item in offline["words"]] == ["zebra", "zero"]
    assert len(online["words"]) == 2 and all(item["word"].startswith("ze") for item in online["words"])
    assert "count=11" in run_failing_command("complete", "x", "--suggestions", 11, *arguments)


def is_signal_handled(process, signal_number):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    masks = [int(line.split()[1], 16) for line in lines if line.startswith(("SigBlk", "SigCgt"))]
    return any(mask >> signal_number - 1 & 1 for mask in masks)


@pytest.mark.parametrize("options", [[], ["--paused"]])
def test_device_that_is_paused_at_its_start_takes_no_step_until_resumed(arguments, tmp_path, options):
    with start_device([*arguments, *options], tmp_path, stderr=subprocess.PIPE) as process:
        if not options:
            while not is_signal_handled(process, signal.SIGUSR1):
                assert process.poll() is None
            process.send_signal(signal.SIGUSR1)
        assert any(b"Paused; waiting" in line for line in process.stderr)
        assert [path.name for path in (tmp_path / "state").iterdir()] == ["lock"]
        process.send_signal(signal.SIGUSR2)
        wait_for_more_acks(tmp_path, process, 2)


def test_complete_works_while_another_thread_trains(pool, arguments, tmp_path):
    paths = [tmp_path / name for name in ("credential.json", "state", "notes.txt")]
    with ThreadPoolExecutor() as executor, Device(pool.urls, *paths) as device:
        device.train(1)
        training = executor.submit(device.train)
        for _ in range(3):
            device.complete("pallet", max_token_count=2)
        assert not training.done()
        device.stop()
        assert training.result() + 1 == device.step_count


def test_user_errors_are_one_line(pool, arguments, tmp_path):
    notes = ["--notes", tmp_path / "notes.txt"]
    assert "--notes" in run_failing_command("device", *arguments)
    assert "missing.txt" in run_failing_command("device", *arguments, "--notes", tmp_path / "missing.txt")
    assert "https://HOST:PORT" in run_failing_command(
        "device", *arguments, *notes, "--url", "http://127.0.0.1"
    )
    operator_path = SecretsDirectory(pool.job.secrets_directory).operator_credential_path
    assert "role=operator" in run_failing_command("complete", "x", *arguments, "--credential", operator_path)


def test_device_completes_after_job_ends_and_follows_successor(tmp_path):
    first_job = copy_tiny_job(tmp_path / "first", job_id="first", training={"token_budget": 100})
    successor = copy_tiny_job(tmp_path / "successor", job_id="successor")
    shutil.copytree(first_job.secrets_directory, successor.secrets_directory, dirs_exist_ok=True)
    credential = SecretsDirectory(first_job.secrets_directory).issue_credential("device")
    texts = [f"pallet {index} damaged" for index in range(100)]

    with LocalPool(first_job, tmp_path / "first-servers", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        with Device(pool.urls, credential, tmp_path / "state", texts) as device:
            assert 0 < device.train(50) < 50
            assert device.run_step().status is StepStatus.FINISHED
            assert device.complete("pallet", 3) == device.complete("pallet", 3) != ""

    with LocalPool(successor, tmp_path / "successor-servers", server_count=1, thread_count=1) as pool:
        pool.start_servers()
        with Device(pool.urls, credential, tmp_path / "state", texts) as device:
            assert device.job_id == "first"
            assert (device.run_step().ack.sequence, device.job_id) == (1, "successor")


def test_pool_sends_grants_with_acks_and_restores_pass_counts(pool, arguments, tmp_path):
    notes, event_path = [f"bin {index} empty" for index in range(8)], tmp_path / "history" / "device.jsonl"
    options = DeviceOptions(event_path=event_path, keep_payloads=True)
    with Device(pool.urls, tmp_path / "credential.json", tmp_path / "old", notes, options=options) as device:
        assert device.train(100) > 2
    with Device(pool.urls, tmp_path / "credential.json", tmp_path / "new", notes) as replacement:
        assert replacement.train(100) == 0

    events = list(read_events(event_path))
    acks = [event for event in events if isinstance(event, AckEvent)]
    grants = [event for event in events if isinstance(event, GrantEvent)]
    assert {read_payload(event_path.parent, ack.payload_hash).encoding for ack in acks} == {Encoding.INT14_10}
    assert {grant.sent_time for grant in grants} & {ack.sent_time for ack in acks}


@pytest.mark.parametrize("change", ["set", "replace", "clear", "weights"])
def test_completion_starts_again_when_the_pin_changes(tmp_path, monkeypatch, change):
    job, complete_tree, goals = copy_tiny_job(tmp_path / "job"), DeviceClient.complete_tree, []

    def complete_and_change_pin(client, request):
        if request.goal is Goal.TOKEN or request.previous_version is None:
            goals.append(request.goal)
        if goals == ["prefix", "token"]:
            if change == "clear":
                operator.execute_command(SetPinnedCheckpoint(None))
            else:
                operator.pin_checkpoint(WeightKind.LIVE if change == "weights" else WeightKind.AVERAGE)
            raise RetryableError("refused", 0.0)
        return complete_tree(client, request)

    with (
        LocalPool(job, tmp_path / "servers", server_count=1, thread_count=1) as pool,
        pool.create_client() as operator,
    ):
        pool.start_servers()
        if change != "set":
            operator.pin_checkpoint()
        monkeypatch.setattr(DeviceClient, "complete_tree", complete_and_change_pin)
        with Device(pool.urls, pool.secrets.issue_credential("device"), tmp_path / "state") as device:
            device.complete("pallet", 3)

    assert goals[:5] == ["prefix", "token", "token", "prefix", "token"] and goals.count("prefix") == 2
