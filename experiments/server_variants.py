"""Alternates real servers with and without lingering, under closed-loop devices (journal/0157).

Run from the repository root: python -m experiments.server_variants JOB_DIRECTORY
"""

import sys

from benchmarks.server_load import Device, DeviceGroup, start_pool

PROGRAM_WITHOUT_LINGER = (
    "from splittune.server.admission import pacing; pacing._LINGER_ROUNDS = 0; "
    "from splittune.cli.main import main; raise SystemExit(main())"
)

if __name__ == "__main__":
    for is_enabled in (True, False) * 3:
        launcher = None if is_enabled else [sys.executable, "-c", PROGRAM_WITHOUT_LINGER]
        with start_pool(sys.argv[1], 3, 2, launcher) as pool:
            goodput, _, statuses = pool.run_load([DeviceGroup(32, Device.follow_protocol, (0, 1))], 12, 4)
            rounds_per_second = (statuses[-1].version - statuses[0].version) / 11.5
            print(f"linger={is_enabled}: {goodput:.0f} steps/s, {rounds_per_second:.1f} rounds/s", flush=True)
