import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from splittune.emulation.fleet.pick_notes import format_device_id
from splittune.emulation.pool.local_pool import LocalPool
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import SetPaused
from tests.support.commands import build_command, read_ack_rows, run_json_command
from tests.support.jobs import copy_tiny_job


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[LocalPool]:
    with LocalPool(
        copy_tiny_job(tmp_path / "job"), tmp_path / "pool", server_count=1, thread_count=1
    ) as pool:
        pool.start_servers()
        yield pool


def list_fleet_arguments(pool: LocalPool, output_directory: Path) -> list[object]:
    return [
        "fleet",
        "--job-directory",
        pool.job.path,
        "--url",
        pool.urls[0],
        "--output-directory",
        output_directory,
    ]


def test_shards_run_disjoint_devices_and_verify_and_merge_separately(pool: LocalPool, tmp_path: Path) -> None:
    directories = [tmp_path / f"shard-{index}" for index in range(2)]

    def run_shard(index: int) -> None:
        arguments = list_fleet_arguments(pool, directories[index])
        run_json_command(
            *arguments, "--devices", 5, "--steps", 41, "--shard-count", 2, "--shard-index", index
        )

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_shard, range(2)))

    first_ids, second_ids = ({row["device_id"] for row in read_ack_rows(path)} for path in directories)
    assert first_ids.isdisjoint(second_ids)
    report_paths = list(tmp_path.glob("shard-*/report-*.json"))
    merged = run_json_command("merge-reports", *report_paths)
    assert (merged["device_count"], merged["acked_step_count"]) == (5, 41)
    assert subprocess.run(build_command("merge-reports", report_paths[0])).returncode == 1
    with pool.create_client() as client:
        assert client.get_version().step_count == 41
        assert all(verify_run(path, pool.job.path, client=client).is_passed for path in directories)


@pytest.mark.parametrize("source_arguments", [[], ["--load-generator"]])
def test_scheduled_steps_are_acked_or_counted_as_misses(
    pool: LocalPool, tmp_path: Path, source_arguments: list[str]
) -> None:
    arguments = [*list_fleet_arguments(pool, tmp_path / "run"), *source_arguments]
    arguments += ["--devices", 6, "--interval-seconds", 2, "--duration-seconds", 2]
    with pool.create_client() as client:
        acked_count = 0
        for _ in range(2):
            summary = run_json_command(*arguments, "--drain-seconds", 300)
            (stage,) = summary["stages"]
            assert stage["due_step_count"] == summary["acked_step_count"] + stage["unacked_step_count"] == 6
            acked_count += summary["acked_step_count"]
        assert client.get_version().step_count == acked_count > 6

        client.execute_command(SetPaused(True))
        (stage,) = run_json_command(*arguments, "--drain-seconds", 3)["stages"]

        assert (stage["unacked_step_count"], stage["on_time_fraction"], stage["ack_p50_seconds"]) == (
            6,
            0,
            None,
        )
        assert stage["refusal_counts"]["paused"] > 0
        assert not verify_run(tmp_path / "run", pool.job.path, client=client).has_violation


@pytest.mark.parametrize("source_arguments", [[], ["--load-generator"]])
def test_devices_of_two_shifts_come_and_go(pool, tmp_path, source_arguments):
    arguments = [*list_fleet_arguments(pool, tmp_path / "run"), *source_arguments]
    arguments += ["--devices", 2, "--interval-seconds", 2, "--duration-seconds", 10, "--drain-seconds", 300]
    arguments += ["--arrival-seconds", 1, "--second-shift-devices", 2, "--second-shift-seconds", 2]
    arguments += ["--enrolled-devices", 8, "--visit-seconds", 1, "--in-phase-fraction", 0.5]

    summary = run_json_command(*arguments)

    assert {row["device_id"] for row in read_ack_rows(tmp_path / "run")} > set(
        map(format_device_id, range(4))
    )
    with pool.create_client() as client:
        assert client.get_version().step_count == summary["acked_step_count"]
        assert not verify_run(tmp_path / "run", pool.job.path, client=client).has_violation


def test_report_of_an_earlier_run_is_not_merged(pool, tmp_path):
    arguments = [*list_fleet_arguments(pool, tmp_path / "run"), "--devices", 2, "--shard-count", 2]
    run_json_command(*arguments, "--shard-index", 1, "--steps", 2)
    run_json_command(*arguments, "--shard-index", 0, "--steps", 4)
    report_paths = sorted(tmp_path.glob("run/report-*.json"))
    assert subprocess.run(build_command("merge-reports", *report_paths)).returncode == 1

    failing_arguments = ["--shard-index", 1, "--steps", 4, "--notes", tmp_path / "missing.txt"]
    assert subprocess.run(build_command(*arguments, *failing_arguments)).returncode == 1
    assert not report_paths[1].exists()
