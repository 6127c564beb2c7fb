"""The cores and memory that this process may use."""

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


def get_memory_headroom_bytes() -> float:
    """Return the memory that the limits of a container or of systemd leave; infinite without a limit."""
    headroom_bytes = math.inf
    for directory in _list_cgroup_directories():
        if (path := directory / "memory.max").exists() and (limit := path.read_text().strip()) != "max":
            # memory.current would include the page cache, which the kernel reclaims.
            usage = dict(line.split() for line in (directory / "memory.stat").read_text().splitlines())
            headroom_bytes = min(headroom_bytes, int(limit) - int(usage["anon"]))
    return headroom_bytes


def _list_cgroup_directories() -> list[Path]:
    """Return this process's cgroup (version 2) and its ancestors, each of which can have a quota."""
    lines = _CGROUP_MEMBERSHIP.read_text().splitlines() if _CGROUP_MEMBERSHIP.exists() else []
    group = PurePosixPath(next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), ""))
    return [_CGROUP_ROOT / path for path in (group, *group.parents)]
