"""Alternates real servers with one mechanism on and off (journal/0051 and journal/0052).

Run from the repository root: python -m experiments.server_variants JOB_DIRECTORY linger|pacing|switch
"""

import sys

from benchmarks.server_load import Device, DeviceGroup, start_pool

# Name: (module, assignment that disables it, servers, cores of each, devices, step interval in seconds)
CASES = {
    "linger": ("scheduler", "_MAX_LINGER = 0", 3, 2, 32, 0),
    "pacing": ("listener", "_HANDSHAKES_PER_SECOND = (1e9, 1e9)", 1, 7, 2_500, 2.6),
    "switch": ("process", "_SWITCH_INTERVAL_SECONDS = 0.005", 1, 7, 1_400, 2.6),
}


def measure_case(target, device_count, interval_seconds):
    target.measure_capacity(4)
    group = DeviceGroup(device_count, Device.follow_protocol, (interval_seconds, 1))
    goodput, _, statuses = target.run_load([group], 10)
    lag_seconds = max(server.figures.max_event_loop_lag_seconds for server in statuses[-1].servers)
    return f"{goodput:.0f} steps/s, longest loop delay {lag_seconds:.3f} s"


if __name__ == "__main__":
    module, assignment, server_count, core_count, *load = CASES[sys.argv[2]]
    for is_enabled in (True, False) * 3:
        program = (
            f"from splittune.server import {module}; {module}.{assignment}; "
            "from splittune.cli.main import main; raise SystemExit(main())"
        )
        launcher = None if is_enabled else [sys.executable, "-c", program]
        with start_pool(sys.argv[1], server_count, core_count, launcher) as pool:
            print(sys.argv[2], "on " if is_enabled else "off", measure_case(pool, *load), flush=True)
