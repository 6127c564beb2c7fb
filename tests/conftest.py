"""Sizes the parallel test run to the machine, and orders its tests."""

import os

import psutil
import pytest

from splittune.common.machine import count_usable_cores
from tests.support.ordering import order_items

_WORKER_MEMORY_BYTES = 3 << 30  # A worker and the server processes that its test starts.
_MAX_WORKER_COUNT = 12

# Workers run in parallel, so a thread pool of the machine's size in each would oversubscribe the cores.
os.environ.setdefault("OMP_NUM_THREADS", "2")
os.environ.setdefault("OMP_WAIT_POLICY", "passive")
os.environ.setdefault("TOKENIZERS_PARALLELISM", "false")
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")


def pytest_xdist_auto_num_workers() -> int:
    core_count = count_usable_cores()
    core_limit = max(min(core_count, 2), core_count // 2)
    memory_limit = psutil.virtual_memory().available // _WORKER_MEMORY_BYTES
    return max(1, min(core_limit, memory_limit, _MAX_WORKER_COUNT))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if worker_input := getattr(config, "workerinput", None):
        items[:] = order_items(items, worker_input["workercount"])
