import json
import random
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from splittune.cli.main import main
from splittune.common.errors import InvalidInputError
from splittune.job.settings import JobDirectory
from splittune.operations.verification import device_evidence, fronts
from splittune.operations.verification.report import PromiseOutcome, Report
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.events import (
    AckEvent,
    DigestEvent,
    EventWriter,
    RefusalEvent,
    StartEvent,
    SubmitEvent,
)
from splittune.protocol.identifiers import hash_payload
from splittune.protocol.messages import Encoding, RefusalCause
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import build_payload
from tests.support.synthetic_runs import SyntheticRun, generate_run


@pytest.fixture
def job(tmp_path: Path) -> JobDirectory:
    return copy_tiny_job(tmp_path / "job")


@pytest.fixture
def run(job: JobDirectory) -> SyntheticRun:
    return generate_run(job, device_count=4, round_count=6)


@pytest.fixture
def build_report(tmp_path: Path, job: JobDirectory, run: SyntheticRun):
    def write_and_verify(**options) -> Report:
        run.write_files(tmp_path)
        return verify_run(tmp_path, job.path, **options)

    return write_and_verify


def change_event(run: SyntheticRun, event_type: type, step_number: int, **changes) -> None:
    round_index, device_index = divmod(step_number - 1, len(run.events))
    events = run.events[device_index]
    [index] = [
        i
        for i, event in enumerate(events)
        if isinstance(event, event_type) and event.sequence == round_index + 1
    ]
    events[index] = replace(events[index], **changes)


def remove_events(run: SyntheticRun, event_type: type) -> None:
    run.events = [[event for event in events if not isinstance(event, event_type)] for events in run.events]


def assert_step_is_named(report: Report, promise: str, step_number: int) -> None:
    assert report.verdicts[promise] is PromiseOutcome.VIOLATED
    assert any(step_number in violation.step_numbers for violation in report.promises[promise].violations)


def test_correct_run_passes_whatever_the_clocks_say(run: SyntheticRun, build_report) -> None:
    rng = random.Random(0)
    run.events = [[replace(event, time=rng.uniform(-1e9, 1e10)) for event in events] for events in run.events]
    report = build_report()
    assert report.is_passed
    assert report.promises["P3"].evidence["replayed steps"] == 24


def test_step_scored_at_the_previous_version_is_not_part_of_its_parent(
    run: SyntheticRun, build_report
) -> None:
    step = run.steps[4]
    step["scored_version"], step["version_lag"], step["staleness"] = 2, 1, 0
    change_event(run, AckEvent, 5, scored_version=2, staleness=0)
    run.reads.append(replace(run.reads[0], version=3))
    assert build_report().is_passed


def test_one_shard_with_the_end_of_its_logs_passes(run: SyntheticRun, build_report) -> None:
    run.events = [[events[0], *events[-7:]] for events in run.events[:2]]
    report = build_report()
    assert report.is_passed
    assert report.promises["P1"].evidence == {"acks": 4, "step records": 24}


def test_parallel_loading_gives_the_same_report(tmp_path, job, build_report, monkeypatch) -> None:
    expected = build_report()
    monkeypatch.setattr(device_evidence, "_BYTES_PER_WORKER", 1)
    assert verify_run(tmp_path, job.path) == expected


@pytest.mark.parametrize(
    ("event_type", "changes", "promise"),
    [
        (AckEvent, {"scalar": 0.125}, "P1"),
        (AckEvent, {"seed": 1}, "P1"),
        (AckEvent, {"sequence": 99}, "P1"),
        (AckEvent, {"payload_hash": "00" * 16}, "P1"),
        (AckEvent, {"scored_version": 0}, "P2"),
        (AckEvent, {"staleness": 7}, "P5"),
        (SubmitEvent, {"ticket_version": -500}, "P5"),
    ],
)
@pytest.mark.parametrize("step_number", [1, 14, 24])
def test_changed_event_is_named(run, build_report, event_type, changes, promise, step_number) -> None:
    change_event(run, event_type, step_number, **changes)
    assert_step_is_named(build_report(), promise, step_number)


@pytest.mark.parametrize(
    ("field_name", "value", "promise"),
    [
        ("sequence", 3, "P1"),
        ("previous_step_number", 6, "P1"),
        ("scalar", float("nan"), "P2"),
        ("scored_version", 12, "P2"),
        ("scored_version", 6, "P4"),
        ("staleness", 2, "P4"),
        ("staleness", 60_000, "P5"),
    ],
)
def test_inconsistent_record_of_another_shard_is_named(run, build_report, field_name, value, promise) -> None:
    del run.events[1]
    run.steps[field_name][13] = value
    assert_step_is_named(build_report(), promise, 14)


def test_acked_step_that_the_pool_lost_is_named(run: SyntheticRun, build_report) -> None:
    run.steps = run.steps[:-1]
    run.summary = replace(run.summary, step_count=23, token_count=23 * 32)
    report = build_report()
    assert_step_is_named(report, "P1", 24)
    assert "step 24 (device device-3, sequence 6) was acked" in report.format_text()
    assert report.verdicts["P3"] is PromiseOutcome.VIOLATED


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"acked_step_number": 13}, "lacks step 13"),
        ({"min_version": 7}, "began after version 7"),
        ({"version": 13}, "followed by a read of version 12"),
        ({"version": 8}, "the step history gives 16"),
        ({"checkpoint_digest": "other"}, "differs from another checkpoint"),
        ({"version": 8, "step_count": 16}, "returned the weights of version 8"),
    ],
)
def test_wrong_read_violates_p4(run: SyntheticRun, build_report, changes, message: str) -> None:
    run.reads.insert(0, replace(run.reads[2], **changes))
    report = build_report()
    assert report.verdicts["P4"] is PromiseOutcome.VIOLATED
    assert message in report.format_text()


def test_refusal_without_retry_after_violates_p5(run: SyntheticRun, build_report) -> None:
    fields = {"device_id": "device-0", "sequence": 7, "request": "begin", "url": ""}
    times = {"time": 0, "due_time": 0, "sent_time": 0}
    run.events[0].append(
        RefusalEvent(**fields, **times, cause=RefusalCause.OVERLOADED, retry_after_seconds=0)
    )
    assert build_report().verdicts["P5"] is PromiseOutcome.VIOLATED


def test_upload_row_lost_in_a_power_loss_is_no_violation(run: SyntheticRun, build_report) -> None:
    change_event(run, SubmitEvent, 21, ticket_version=9)  # An earlier attempt, which did not commit.
    run.events[0].insert(-2, replace(run.events[0][0], sequence=5))
    assert build_report().is_passed


def test_events_of_another_job_are_ignored(run: SyntheticRun, build_report) -> None:
    start = StartEvent(device_id="device-0", sequence=0, time=0, job_id="other", site="site")
    run.events[0] += [start, replace(run.events[0][-2], step_number=1000)]
    assert build_report().is_passed


@pytest.mark.parametrize(
    ("event_type", "promises"),
    [(AckEvent, {"P1", "P2", "P5"}), (SubmitEvent, {"P2", "P5"}), (DigestEvent, {"P3"})],
)
def test_promise_without_evidence_is_unverified(run, build_report, event_type, promises) -> None:
    remove_events(run, event_type)
    run.reads = [replace(read, acked_step_number=0) for read in run.reads]
    report = build_report()
    assert {
        name for name, verdict in report.verdicts.items() if verdict is PromiseOutcome.UNVERIFIED
    } == promises | {"P4"}
    assert not report.is_passed
    assert not report.has_violation


def test_deep_mode_without_payloads_is_unverified(build_report) -> None:
    report = build_report(is_deep=True)
    assert report.verdicts["P1"] is report.verdicts["P2"] is PromiseOutcome.UNVERIFIED
    assert "--keep-payloads" in report.format_text()


def test_deep_mode_without_payloads_leaves_checkpoints_unverified(build_report) -> None:
    assert build_report(is_deep=True).verdicts["P4"] is PromiseOutcome.UNVERIFIED


def test_deep_mode_cannot_recompute_int8_payloads(tmp_path, job, run) -> None:
    rows = 8 * (np.float32(0.01).tobytes() + bytes(range(64)))
    payload = replace(build_payload(64), plus=rows, minus=rows, encoding=Encoding.INT8)
    payload_hash = hash_payload(payload)
    run.steps["payload_hash"] = payload_hash
    for step_number in run.steps["step_number"].tolist():
        for event_type in (SubmitEvent, AckEvent):
            change_event(run, event_type, step_number, payload_hash=payload_hash.hex())
    run.write_files(tmp_path)
    with closing(EventWriter(tmp_path / "history" / "0.jsonl")) as log:
        log.write_payload(payload_hash.hex(), payload)

    report = verify_run(tmp_path, job.path, is_deep=True)

    assert report.verdicts["P1"] is report.verdicts["P2"] is PromiseOutcome.UNVERIFIED
    assert PromiseOutcome.VIOLATED not in report.verdicts.values()
    assert "encoding=int8" in report.format_text()
    assert "--keep-payloads" not in report.format_text()


def test_sampled_replay_is_reported(build_report) -> None:
    assert "a random sample of 1 of 4 fronts" in build_report(replay_seconds=1e-9).format_text()


def test_incomplete_last_row_is_ignored_and_corrupt_row_is_an_error(tmp_path, job, run) -> None:
    run.write_files(tmp_path)
    with (tmp_path / "history" / "0.jsonl").open("ab", buffering=0) as file:
        file.write(b'{"event": "ac')
        assert verify_run(tmp_path, job.path).is_passed
        file.write(b"\n")
    with pytest.raises(InvalidInputError, match=r"0\.jsonl, line 21"):
        verify_run(tmp_path, job.path)


def test_command_exit_codes(tmp_path: Path, run: SyntheticRun, capsys) -> None:
    assert main(["verify", str(tmp_path)]) == 1
    assert "history is not a directory" in capsys.readouterr().err

    run.write_files(tmp_path)
    assert main(["verify", str(tmp_path), "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["promises"]["P1"]["verdict"] == "passed"

    path = tmp_path / "history" / "0.jsonl"
    path.write_text(path.read_text().replace('"step_number":5,', '"step_number":6,'))
    assert main(["verify", str(tmp_path)]) == 1

    for path in (tmp_path / "history").iterdir():
        path.unlink()
    assert main(["verify", str(tmp_path)]) == 3


def test_replay_in_processes_finds_a_wrong_digest(run: SyntheticRun, build_report, monkeypatch) -> None:
    change_event(run, DigestEvent, 24, digest="0" * 64)
    monkeypatch.setattr(fronts, "_MIN_FRONT_BYTES_FOR_PROCESSES", 0)
    monkeypatch.setattr(fronts, "count_usable_cores", lambda: 2)
    monkeypatch.delattr(fronts, "replay_front")  # Only another process can replay now.
    report = build_report(replay_seconds=600)
    assert report.promises["P3"].evidence["replayed steps"] == 24
    assert len(report.promises["P3"].violations) == 1
    assert_step_is_named(report, "P3", 24)


def test_frozen_back_has_equal_weights_in_all_versions(tmp_path) -> None:
    rates = dict.fromkeys(["learning_rate", "head_learning_rate", "vector_learning_rate"], 0.0)
    job = copy_tiny_job(tmp_path / "frozen", training=rates)
    run = generate_run(job, device_count=2, round_count=3)
    run.reads = [replace(read, checkpoint_digest="base") for read in run.reads]
    run.write_files(tmp_path)
    assert verify_run(tmp_path, job.path).is_passed


def test_lost_step_in_a_log_without_its_start_row_is_named(run: SyntheticRun, build_report) -> None:
    del run.events[3][0]
    run.steps = run.steps[:-1]
    run.summary = replace(run.summary, step_count=23, token_count=23 * 32)
    assert_step_is_named(build_report(), "P1", 24)
