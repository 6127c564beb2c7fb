import json
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from splittune.emulation.pool.processes import ProcessGroup
from tests.support.commands import (
    build_command,
    read_ack_rows,
    run_failing_command,
    run_json_command,
    wait_until_exited,
)
from tests.support.models import build_model, save_model


@pytest.fixture
def demo_arguments(tmp_path: Path) -> list[object]:
    model = save_model(build_model(), tmp_path / "source")
    return ["demo", "--model", model, "--vocabulary-size", 300, "--output-directory", tmp_path / "run"]


def assert_each_step_is_acked(run_directory: Path, step_count: int) -> None:
    steps = {(row["step_number"], row["device_id"], row["sequence"]) for row in read_ack_rows(run_directory)}
    assert sorted(step_number for step_number, _, _ in steps) == list(range(1, step_count + 1))


def test_interrupted_demo_leaves_no_process_and_resumes(demo_arguments: list[object], tmp_path: Path) -> None:
    arguments = [*demo_arguments, "--servers", 2, "--devices", 4, "--steps"]
    for signal_number, ack_count in ((signal.SIGINT, 5), (signal.SIGKILL, 15)):
        with ProcessGroup() as group:
            demo = group.start_process(build_command(*arguments, 150), stderr=subprocess.PIPE)
            while len(read_ack_rows(tmp_path / "run")) < ack_count:
                assert demo.poll() is None, demo.stderr.read()
                time.sleep(0.05)
            descendants = psutil.Process(demo.pid).children(recursive=True)
            demo.send_signal(signal_number)
            assert b"Traceback" not in demo.communicate()[1]
            assert demo.returncode != 0
            wait_until_exited(descendants)

    assert "--devices 4, not 5" in run_failing_command(*arguments, 150, "--devices", 5)
    result = run_json_command(*arguments, 150)

    assert result["acked_step_count"] == 150
    assert_each_step_is_acked(tmp_path / "run", 150)
    assert set(result["promises"].values()) == {"passed"}
    assert result["final_loss"] < result["base_loss"]
    heldout_path = tmp_path / "run/notes/heldout.jsonl"
    exported = run_json_command("evaluate", "--model", tmp_path / "run/model", "--heldout", heldout_path)
    assert (tmp_path / "run/model/splittune.json").exists()
    assert exported["accuracy"] == pytest.approx(result["final_accuracy"], abs=0.01)


def test_tiny_uneven_corpus_gives_exact_step_counts_when_extended(
    demo_arguments: list[object], tmp_path: Path
) -> None:
    rows = [
        {"remark": "bin 7 empty " * 40, "scanner": "../a", "site": "north"},
        {"remark": "ok"},
        {"remark": "缺货"},
    ]
    notes_path = tmp_path / "notes.jsonl"
    notes_path.write_text("\n".join(map(json.dumps, rows)))
    arguments = [
        *demo_arguments,
        "--train",
        notes_path,
        "--heldout",
        notes_path,
        "--text-column=remark",
        "--device-column=scanner",
        "--servers",
        1,
        "--devices",
        8,
    ]

    for step_count in (2, 61, 61):
        result = run_json_command(*arguments, "--steps", step_count)

        assert (result["acked_step_count"], result["device_count"]) == (step_count, 3)
        assert result["steps_per_second"] > 0
        assert_each_step_is_acked(tmp_path / "run", step_count)
    assert "../a" in {row["device_id"] for row in read_ack_rows(tmp_path / "run")}
    assert "already has 61 acked steps" in run_failing_command(*arguments, "--steps", 60)
