import time

import msgspec
import pytest

from splittune.emulation.fleet.machine_load import LoadSampler
from splittune.emulation.fleet.report import format_summary, summarize_reports
from splittune.emulation.fleet.worker_table import WorkerTable
from tests.emulation.fleet.test_report import build_report


def measure_load(delays):
    """Return the load of a window with these start delays, after a warm-up with a long one."""
    table = WorkerTable(2)
    table.rows["start_time"] = time.time()
    sampler = LoadSampler(table, [(0.0, 1000.0)])
    table.record_start(0, 9.0)
    sampler.sample_if_due()
    for index, delay_seconds in enumerate(delays):
        table.record_start(index % 2, delay_seconds)
    [load] = sampler.list_loads()
    return msgspec.structs.replace(load, idle_fraction=0.5, busiest_worker_core_count=0.5)


def test_merged_report_names_the_shard_that_started_steps_late_and_counts_its_misses():
    loads = measure_load([0.01] * 10), measure_load([0.01] * 8 + [0.51] * 2)
    reports = [
        msgspec.structs.replace(build_report([(20.0, latency)], index), machine_loads=[loads[index]])
        for index, latency in enumerate((0.5, 2.5))
    ]

    summary = summarize_reports(reports)

    [stage] = summary["stages"]
    assert stage["on_time_fraction"] == 0.5
    assert [shard["mean_start_delay_seconds"] for shard in stage["shards"]] == pytest.approx([0.01, 0.11])
    assert "shard 1 was saturated: 20.0% of its steps" in format_summary(summary)
    assert "shard 0" not in format_summary(summary)


@pytest.mark.parametrize("change", [{"idle_fraction": 0.01}, {"busiest_worker_core_count": 0.95}])
def test_busy_machine_or_worker_is_saturated(change):
    assert len(msgspec.structs.replace(measure_load([0.0]), **change).list_saturation_causes()) == 1
