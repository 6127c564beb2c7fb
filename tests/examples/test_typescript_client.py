"""Runs the TypeScript client, which shares no code with the package, against real servers."""

import fcntl
import functools
import json
import shutil
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import torch

from splittune.common.credentials import write_credential
from splittune.emulation.pool.local_pool import LocalPool
from splittune.emulation.pool.processes import ProcessGroup
from splittune.job.bundle import EMBEDDING_FILE_NAME
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.operations.client import OperatorClient
from splittune.protocol.control import SetPaused, SetRevoked
from splittune.protocol.messages import RefusalCause
from tests.device.fake_pool import FakePool, refuse_request
from tests.device.test_replacement import count_passes
from tests.support.commands import run_json_command
from tests.support.jobs import copy_tiny_job
from tests.support.models import save_model_with_bos
from tests.support.programs import find_program, run_program
from tests.support.raw_devices import TIMEOUT_SECONDS

CLIENT_DIRECTORY = Path(__file__).parents[2] / "examples" / "typescript-client"
MAIN_PATH = CLIENT_DIRECTORY / "build" / "main.js"
DEVICE_ID = "handheld-1"


@pytest.fixture(autouse=True)
def build_client(tmp_path_factory, worker_id):
    """Build once per test run: `npm ci` would delete the modules of another worker's running client."""
    base_directory = tmp_path_factory.getbasetemp()
    run_directory = base_directory if worker_id == "master" else base_directory.parent
    with (run_directory / "typescript-client.lock").open("a+") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        lock_file.seek(0)
        if not lock_file.read():
            run_program("npm", "ci", "--prefer-offline", cwd=CLIENT_DIRECTORY)
            run_program("npm", "run", "build", cwd=CLIENT_DIRECTORY)
            lock_file.write("built")


def enroll_device(pool: LocalPool) -> list[str]:
    """Return the connection arguments that both clients accept."""
    path = pool.directory / "device.json"
    write_credential(path, pool.secrets.issue_credential(DEVICE_ID))
    return [f"--credential={path}", *(f"--url={url}" for url in pool.urls)]


def run_client(*arguments: object) -> dict:
    return json.loads(run_program("node", MAIN_PATH, *arguments))


def test_golden_vectors():
    output = run_program("node", "--test", "--test-reporter=tap", MAIN_PATH.with_name("golden.test.js"))
    assert "# pass 5" in output


def test_front_matches_python_replay_after_refusals_crashes_and_lost_log(tmp_path):
    step_count = 60
    notes_path = tmp_path / "notes.txt"
    notes = [f"pallet {index} in aisle {index % 7} is damaged" for index in range(1000)]
    notes_path.write_text("\n".join(["a note that needs several steps " * 200, *notes]))
    job = copy_tiny_job(tmp_path / "job", pool={"min_round_seconds": 0.05, "peer_timeout_seconds": 5.0})
    with (
        LocalPool(job, tmp_path / "pool", thread_count=1) as pool,
        OperatorClient(pool.urls, pool.operator_credential, TIMEOUT_SECONDS) as operator,
        ProcessGroup() as group,
    ):
        pool.start_servers()
        connection = enroll_device(pool)
        arguments = [*connection, f"--notes={notes_path}", f"--data-directory={tmp_path / 'typescript'}"]
        operator.execute_command(SetPaused(True))
        command = [find_program("node"), str(MAIN_PATH), *arguments, f"--steps={step_count}"]
        process = group.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        assert any(b"refused: paused" in line for line in process.stderr)
        operator.execute_command(SetPaused(False))
        while operator.get_version().step_count < 5:
            assert process.poll() is None, process.stderr.read()
            time.sleep(0.01)
        for index in range(len(pool.servers)):
            pool.kill_server(index)
        pool.start_servers()
        stdout, stderr = process.communicate()
        assert process.returncode == 0 and b"failed on https://" in stderr, stderr

        replay = run_json_command(
            "device", *connection, "--data-directory", tmp_path / "python", "--steps", 0
        )
        expected = {"sequence": step_count, "front_digest": replay["front_digest"]}
        assert json.loads(stdout) == expected
        assert operator.get_version().step_count == step_count

        operator.execute_command(SetPaused(True))
        (log_path,) = tmp_path.glob("typescript/*/acks.log")
        complete_log = log_path.read_bytes()
        for size_bytes in (len(complete_log), len(complete_log) - 17, 0):
            log_path.write_bytes(complete_log[:size_bytes])
            log_path.with_name("front.safetensors").write_bytes(b"corrupt")
            assert run_client(*arguments, "--steps=0") == expected
            assert log_path.read_bytes() == complete_log

        operator.execute_command(SetRevoked([DEVICE_ID]))
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 1 and "error: revoked" in result.stderr


@pytest.mark.parametrize("bundle_format_version", [1, 2])
def test_first_step_scores_like_the_python_client(tmp_path, bundle_format_version):
    """Equal digests do not depend on the uploads, so this compares what two identical pools measure."""
    notes_path = tmp_path / "notes.txt"
    notes_path.write_text("Bin 4 is empty, größe 箱 <|endoftext|> recount\n")
    overrides = {"pool": {"precision": "float32"}, "device": {"max_passes_per_note": 1}}
    if bundle_format_version == 1:
        job = copy_tiny_job(tmp_path / "job", **overrides)
    else:
        source = save_model_with_bos(tmp_path / "source", "qwen3", torch.bfloat16)
        job = prepare_job(PrepareOptions(model=source, overrides=overrides), tmp_path / "job")
        assert np.load(job.bundle_directory / EMBEDDING_FILE_NAME).dtype == np.uint16
    records = []
    for run_device in (run_client, lambda *arguments: run_json_command("device", *arguments)):
        with LocalPool(job, tmp_path / "pool", server_count=1, thread_count=1, is_temporary=True) as pool:
            pool.start_servers()
            data_argument = f"--data-directory={pool.directory / 'device'}"
            run_device(*enroll_device(pool), f"--notes={notes_path}", data_argument, "--steps=1")
            with pool.create_client() as operator:
                records.extend(operator.read_steps(1, 1))
        shutil.rmtree(pool.directory)
    actual, expected = records
    assert actual["token_count"] == expected["token_count"]
    assert actual["loss"] == pytest.approx(expected["loss"], rel=1e-4)
    assert actual["scalar"] == pytest.approx(expected["scalar"], rel=0.05)
    assert actual["scalar"] != 0


@pytest.fixture
def fake_pool(tmp_path):
    pool = FakePool(copy_tiny_job(tmp_path / "job"))
    write_credential(tmp_path / "device.json", pool.credential)
    (tmp_path / "notes.txt").write_text("pallet is damaged\n" * 50)
    with pool.run_server() as url:
        pool.arguments = [f"--url={url}", f"--credential={tmp_path / 'device.json'}"]
        pool.arguments += [f"--notes={tmp_path / 'notes.txt'}", f"--data-directory={tmp_path / 'state'}"]
        yield pool


def test_torn_log_is_restored(fake_pool, tmp_path):
    expected = run_client(*fake_pool.arguments, "--steps=3")
    (log_path,) = tmp_path.glob("state/*/acks.log")
    content = log_path.read_bytes()
    for zero_count in (4, 8, 12, 24, len(content)):
        log_path.write_bytes(content[:-zero_count] + bytes(zero_count))
        assert run_client(*fake_pool.arguments, "--steps=0") == expected


def test_client_with_one_url_reconnects_after_unavailable(fake_pool):
    def refuse_and_record_connection(execute):
        threads.add(threading.current_thread())  # The server has one for each connection.
        return refuse_request(RefusalCause.UNAVAILABLE)(execute)

    threads = set()
    fake_pool.faults["begin"].extend([refuse_and_record_connection] * 3)
    assert run_client(*fake_pool.arguments, "--steps=1")["sequence"] == 1
    assert len(threads) == 3


def test_client_leaves_a_server_that_is_overloaded_with_downloads(fake_pool):
    fake_pool.faults["bundle/front.onnx"].append(refuse_request(RefusalCause.OVERLOADED))
    with fake_pool.run_server():
        assert run_client(*fake_pool.arguments, "--steps=1")["sequence"] == 1
    assert [url for url, name in fake_pool.requests if name == "bundle/front.onnx"] == fake_pool.urls


def test_client_checks_its_log_before_it_exits_on_paused(fake_pool):
    """A pool that waits for `confirm-access` refuses without checking the chain hash."""
    run_client(*fake_pool.arguments, "--steps=2")
    fake_pool.acks.pop()
    fake_pool.faults["begin"].append(refuse_request(RefusalCause.PAUSED))
    command = [find_program("node"), MAIN_PATH, *fake_pool.arguments, "--steps=0"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "diverged" in result.stderr


def test_submit_has_the_timeout_of_its_grant(fake_pool, tmp_path):
    (tmp_path / "print.cjs").write_text(
        'require("diagnostics_channel").subscribe("http.client.request.start", '
        "({ request }) => console.log(request.path, request.timeout));"
    )
    fake_pool.grant_fields["ack_timeout_seconds"] = 900.0
    arguments = f"--require={tmp_path / 'print.cjs'}", MAIN_PATH, *fake_pool.arguments, "--steps=1"
    assert "/v1/submit 900000\n" in run_program("node", *arguments)


def test_each_note_gets_its_passes_when_the_file_changes(fake_pool, tmp_path):
    for indexes, step_count in ((range(10), 3), (range(20), 5), (range(20), 100), (range(15, 30), 100)):
        (tmp_path / "notes.txt").write_text("".join(f"pallet {index} short\n" for index in indexes))
        run_client(*fake_pool.arguments, f"--steps={step_count}")
    assert count_passes(fake_pool.payloads) == {4: 30}


def test_upload_that_commits_after_a_restart_counts_for_its_own_notes(fake_pool, tmp_path):
    def delay_commit(execute):
        delayed_commits.append(execute)
        return refuse_request(RefusalCause.FINISHED)(execute)

    delayed_commits = []
    fake_pool.faults["submit"].extend([delay_commit, lambda _: delayed_commits[0]()])
    for indexes in (range(10), range(19, -1, -1)):
        (tmp_path / "notes.txt").write_text("".join(f"pallet {index} short\n" for index in indexes))
        run_client(*fake_pool.arguments, "--steps=100")
    assert count_passes(fake_pool.payloads) == {4: 20}


def test_log_of_another_device_is_refused_and_kept(fake_pool, tmp_path):
    run_client(*fake_pool.arguments, "--steps=2")
    (log_path,) = tmp_path.glob("state/*/acks.log")
    content = log_path.read_bytes()
    write_credential(tmp_path / "other.json", fake_pool.secrets.issue_credential("other"))

    with pytest.raises(AssertionError, match="belongs to another device"):
        run_client(*fake_pool.arguments, f"--credential={tmp_path / 'other.json'}", "--steps=0")
    assert log_path.read_bytes() == content


def test_clients_that_alternate_single_steps_raise_shared_credential(tmp_path):
    notes_path = tmp_path / "notes.txt"
    notes_path.write_text("".join(f"pallet {index} is damaged\n" for index in range(500)))
    with (
        LocalPool(copy_tiny_job(tmp_path / "job"), tmp_path / "pool", server_count=1, thread_count=1) as pool,
        OperatorClient(pool.urls, pool.operator_credential, TIMEOUT_SECONDS) as operator,
    ):
        pool.start_servers()
        arguments = [*enroll_device(pool), f"--notes={notes_path}", "--steps=1"]
        for index in range(14):
            result = run_client(*arguments, f"--data-directory={tmp_path / f'client-{index % 2}'}")
            assert result["sequence"] == index + 1

        assert "shared_credential" in [warning.kind for warning in operator.get_status().warnings]


def test_clients_replace_each_other_and_train_a_recurring_text(fake_pool, tmp_path):
    texts = [f"pallet {index} is damaged" for index in range(12)]
    python_client = functools.partial(run_json_command, "device")
    for run_device, directory_name, notes, step_count in (
        (run_client, "first", texts, 1),
        (python_client, "second", texts[::-1], 5),
        (run_client, "third", texts, 1000),
        (run_client, "third", texts[1:], 1000),
        (run_client, "third", texts, 1),
        (python_client, "fourth", texts, 1000),
    ):
        (tmp_path / "notes.txt").write_text("\n".join([*notes, ""]))
        run_device(
            *fake_pool.arguments, f"--data-directory={tmp_path / directory_name}", f"--steps={step_count}"
        )

    assert count_passes(fake_pool.payloads) == {4: len(texts) - 1, 8: 1}
