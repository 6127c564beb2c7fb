"""Each scenario runs in a new interpreter, because the supervisor forks and pytest has threads."""

import json
import subprocess
import sys
import time

import pytest

from splittune.common.errors import SplittuneError
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.supervision import StallTimeouts, supervise_workers
from splittune.emulation.fleet.worker_table import WorkerTable
from splittune.emulation.fleet.workload import Workload

KILL_MESSAGE = "stalled: killed after 3 s without progress"
WORKLOAD = Workload(stage_rates=(1.0,), duration_seconds=0.1, drain_seconds=0.1)


def take_one_step(table: WorkerTable, worker_index: int) -> None:
    with table.join_run(worker_index):
        table.rows["step_count"][worker_index] = 1


def stall_before_ready(table: WorkerTable, worker_index: int) -> None:
    time.sleep(3600)


def stall_during_run(table: WorkerTable, worker_index: int) -> None:
    with table.join_run(worker_index):
        time.sleep(3600)


def stall_before_exit(table: WorkerTable, worker_index: int) -> None:
    with table.join_run(worker_index):
        pass
    time.sleep(3600)


# The stalled worker, the fleet's settings, and the only timeout that is short enough to expire.
SCENARIOS = {
    "startup": (stall_before_ready, {"workload": WORKLOAD}, "startup_seconds"),
    "start_time": (stall_before_ready, {"workload": WORKLOAD, "start_time": 1.0}, "shutdown_seconds"),
    "schedule": (stall_during_run, {"workload": WORKLOAD}, "shutdown_seconds"),
    "closed_loop": (stall_during_run, {"step_count": 2}, "closed_loop_seconds"),
    "exit": (stall_before_exit, {"workload": WORKLOAD}, "shutdown_seconds"),
}


def run_scenario(name: str) -> dict[str, object]:
    stalled_worker, fields, timeout_name = SCENARIOS[name]
    settings = FleetSettings(job_directory="", output_directory="", urls=[], device_count=2, **fields)
    workers = {"stalled": stalled_worker, "healthy": take_one_step}
    table = WorkerTable(len(workers))
    try:
        errors = supervise_workers(
            settings, workers, table, lambda _: None, StallTimeouts(**{timeout_name: 3})
        )
    except SplittuneError as error:
        return {"fatal_error": str(error)}
    return {"errors": errors, "step_counts": table.rows["step_count"].tolist()}


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [
        ("startup", {"fatal_error": KILL_MESSAGE}),
        ("closed_loop", {"fatal_error": KILL_MESSAGE}),
        ("schedule", {"errors": [KILL_MESSAGE], "step_counts": [0, 1]}),
        ("exit", {"errors": [KILL_MESSAGE], "step_counts": [0, 1]}),
    ],
)
def test_stalled_worker_is_killed_and_named(scenario: str, expected: dict[str, object]) -> None:
    assert json.loads(subprocess.check_output([sys.executable, __file__, scenario], timeout=50)) == expected


def test_ready_workers_start_at_start_time_without_a_late_one() -> None:
    result = json.loads(subprocess.check_output([sys.executable, __file__, "start_time"], timeout=50))

    assert result["step_counts"] == [0, 1]
    assert result["errors"][0].endswith("workers of shard 0 were not ready at start_time")
    assert result["errors"][1:] == [KILL_MESSAGE]


if __name__ == "__main__":
    print(json.dumps(run_scenario(sys.argv[1])))
