"""The cores and memory that this process may use."""

import math
import os
from pathlib import Path, PurePosixPath

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_CGROUP_MEMBERSHIP = Path("/proc/self/cgroup")
# For cgroup versions 2 and 1: the controller, the file of the limit, and the usage's key in memory.stat.
_MEMORY_FILES = ("", "memory.max", "anon"), ("memory", "memory.limit_in_bytes", "total_rss")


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
    for directory in _list_cgroup_directories("cpu"):
        if (path := directory / "cpu.cfs_quota_us").exists() and (quota := path.read_text().strip()) != "-1":
            period = (directory / "cpu.cfs_period_us").read_text()
            core_count = min(core_count, math.ceil(int(quota) / int(period)))
    return core_count


def get_memory_headroom_bytes() -> float:
    """Return the memory that the limits of a container or of systemd leave; infinite without a limit."""
    headroom_bytes = math.inf
    for controller, limit_name, usage_name in _MEMORY_FILES:
        for directory in _list_cgroup_directories(controller):
            path, usage_path = directory / limit_name, directory / "memory.stat"
            if path.exists() and usage_path.exists() and (limit := path.read_text().strip()) != "max":
                # The total usage would include the page cache, which the kernel reclaims.
                usage = dict(line.split() for line in usage_path.read_text().splitlines())
                headroom_bytes = min(headroom_bytes, int(limit) - int(usage[usage_name]))
    return headroom_bytes


def _list_cgroup_directories(controller: str = "") -> list[Path]:
    """Return this process's cgroup and its ancestors, each of which can have a quota.

    Version 1 has a hierarchy for each controller, and version 2 has one without a name.
    """
    lines = _CGROUP_MEMBERSHIP.read_text().splitlines() if _CGROUP_MEMBERSHIP.exists() else []
    entries = (line.split(":", 2) for line in lines)
    group = PurePosixPath(
        next((path[1:] for _, names, path in entries if controller in names.split(",")), "")
    )
    return [_CGROUP_ROOT / controller / path for path in (group, *group.parents)]
