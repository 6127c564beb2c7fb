import os
from types import SimpleNamespace

import psutil
import pytest

from splittune.emulation.bench import cores
from splittune.emulation.bench.cores import ContentionMeter


@pytest.mark.parametrize(("server_pids", "expected_fraction"), [([os.getpid()], 0.25), ([], 0.75)])
def test_contention_counts_other_processes_and_not_the_servers(monkeypatch, server_pids, expected_fraction):
    now = 100.0

    def get_core_times(percpu):
        busy_core = SimpleNamespace(user=0.5 * now, nice=0.1 * now, system=0.1 * now, steal=0.05 * now)
        return [None, busy_core, busy_core]

    def get_process_times(_):  # The server and its child together take one of the two cores.
        return SimpleNamespace(user=0.2 * now, system=0.1 * now, children_user=0.2 * now, children_system=0)

    monkeypatch.setattr(cores, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(psutil, "cpu_times", get_core_times)
    monkeypatch.setattr(psutil.Process, "cpu_times", get_process_times)
    monkeypatch.setattr(psutil.Process, "children", lambda process, recursive: [process])
    meter = ContentionMeter([1, 2], server_pids)
    now += 10

    assert meter.measure_fraction() == pytest.approx(expected_fraction)
