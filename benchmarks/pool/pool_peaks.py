"""Follow a running pool's status, and report each server's peak memory and longest event loop stall.

Prints a line for each version that it sees, and the peaks as JSON after --duration-seconds or on SIGTERM.
Memory is sampled; `grep VmHWM /proc/PID/status` on a server gives its exact peak without the front end.
"""

import argparse
import contextlib
import json
import math
import sys
import time
from collections import defaultdict
from pathlib import Path

from splittune.common.credentials import read_credential
from splittune.emulation.pool.processes import interrupt_on_termination
from splittune.operations.client import OperatorClient, OperatorUnavailableError
from splittune.protocol.status import PoolStatus

POLL_SECONDS = 1.0


class PoolPeaks:
    def __init__(self) -> None:
        self.by_server: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        self._start_time = time.monotonic()
        self._last_state: object = None

    def poll_status(self, client: OperatorClient) -> None:
        with contextlib.suppress(OperatorUnavailableError):
            self._add_status(client.get_status())

    def _add_status(self, status: PoolStatus) -> None:
        figures = {server.member_id: server.figures for server in status.servers if server.figures}
        for member_id, values in figures.items():
            peaks = self.by_server[member_id]
            peaks["resident_gib"] = max(peaks["resident_gib"], round(values.resident_bytes / 2**30, 2))
            peaks["stall_seconds"] = max(peaks["stall_seconds"], round(values.max_event_loop_lag_seconds, 3))
        details = sorted({server.detail for server in status.servers if server.detail})
        if figures and (state := (status.version, status.epoch, details)) != self._last_state:
            self._last_state, first = state, next(iter(figures.values()))
            phases = {name: round(seconds, 1) for name, seconds in first.phase_seconds.items()}
            print(
                f"{time.monotonic() - self._start_time:6.0f} s  version {status.version}  "
                f"epoch {status.epoch}  {status.step_count} steps  {status.serving_server_count} serving  "
                f"{max(values.resident_bytes for values in figures.values()) / 2**30:.1f} GiB  "
                f"stall {max(values.max_event_loop_lag_seconds for values in figures.values()):.2f} s  "
                f"{first.compute_tokens_per_second:.0f} tokens/s  {phases}  {'; '.join(details)}",
                file=sys.stderr,
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--url", action="append", required=True)
    parser.add_argument("--credential", type=Path, required=True, help="an operator's or a monitor's")
    parser.add_argument("--duration-seconds", type=float, default=math.inf)
    arguments = parser.parse_args()

    interrupt_on_termination()
    peaks, deadline = PoolPeaks(), time.monotonic() + arguments.duration_seconds
    client = OperatorClient(arguments.url, read_credential(arguments.credential), timeout_seconds=5)
    with contextlib.suppress(KeyboardInterrupt), client:
        while time.monotonic() < deadline:
            peaks.poll_status(client)
            time.sleep(POLL_SECONDS)
    print(json.dumps(peaks.by_server))


if __name__ == "__main__":
    main()
