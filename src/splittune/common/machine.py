"""The CPU resources that this process may use."""

import math
import os
from pathlib import Path

_CGROUP_CPU_LIMIT = Path("/sys/fs/cgroup/cpu.max")


def list_usable_cores() -> list[int]:
    """Return the cores in this process's affinity mask."""
    return sorted(os.sched_getaffinity(0))


def count_usable_cores() -> int:
    """Return the size of the affinity mask, limited by a container's CPU quota."""
    core_count = len(list_usable_cores())
    if _CGROUP_CPU_LIMIT.exists():
        quota, period = _CGROUP_CPU_LIMIT.read_text().split()
        if quota != "max":
            return min(core_count, math.ceil(int(quota) / int(period)))
    return core_count
