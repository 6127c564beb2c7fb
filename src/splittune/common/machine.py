"""The CPU resources that this process may use."""

import math
import os
from pathlib import Path, PurePosixPath

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_CGROUP_MEMBERSHIP = Path("/proc/self/cgroup")


def list_usable_cores() -> list[int]:
    """Return the cores in this process's affinity mask."""
    return sorted(os.sched_getaffinity(0))


def count_usable_cores() -> int:
    """Return the size of the affinity mask, limited by the CPU quotas of a container or of systemd."""
    core_count = len(list_usable_cores())
    for directory in _list_cgroup_directories():
        if (path := directory / "cpu.max").exists():
            quota, period = path.read_text().split()
            if quota != "max":
                core_count = min(core_count, math.ceil(int(quota) / int(period)))
    return core_count


def _list_cgroup_directories() -> list[Path]:
    """Return this process's cgroup (version 2) and its ancestors, each of which can have a quota."""
    lines = _CGROUP_MEMBERSHIP.read_text().splitlines() if _CGROUP_MEMBERSHIP.exists() else []
    group = PurePosixPath(next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), ""))
    return [_CGROUP_ROOT / path for path in (group, *group.parents)]
