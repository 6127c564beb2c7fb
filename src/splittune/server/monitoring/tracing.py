"""Writes the trace of `serve --trace-file`: a JSON line for each round attempt, and one for each second.

It holds only times and counts. docs/emulation.md describes the rows.
"""

import asyncio
import contextlib
import logging
import os
import queue
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import psutil

from splittune.common.errors import InvalidInputError
from splittune.replication.exchange.timeline import Reading, RoundTimeline

MAX_FILE_BYTES = 256 << 20
_MAX_QUEUED_ROW_COUNT = 1024
_DELAY_PROBE_SECONDS = 0.02
_SAMPLE_SECONDS = 1.0
_LISTING_INTERVAL_SECONDS = 5.0  # Finding the children reads every process of the machine.
_CLOSE_TIMEOUT_SECONDS = 1.0
_logger = logging.getLogger(__name__)

Row = dict[str, Any]


class TraceFile:
    """Appends rows on its own thread. A slow, full or failed disk loses rows, and delays nobody."""

    def __init__(self, path: Path, max_bytes: int = MAX_FILE_BYTES) -> None:
        if sys.platform != "linux":
            raise InvalidInputError("--trace-file needs Linux")
        try:
            self._file = path.open("ab")
        except OSError as error:
            raise InvalidInputError(f"cannot open the trace file {path}: {error.strerror}") from error
        self.dropped_row_count = 0
        self._max_bytes = max_bytes
        self._queue = queue.SimpleQueue[Callable[[], Row] | None]()
        self._thread = threading.Thread(target=self._write_rows, name="trace", daemon=True)
        self._thread.start()

    def submit_row(self, build_row: Callable[[], Row]) -> None:
        """build_row runs on the file's thread."""
        if self._queue.qsize() < _MAX_QUEUED_ROW_COUNT:
            self._queue.put(build_row)
        else:
            self.dropped_row_count += 1

    def close(self) -> None:
        self._queue.put(None)
        self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _write_rows(self) -> None:
        try:
            with self._file as file:
                size_bytes = os.fstat(file.fileno()).st_size
                for build_row in iter(self._queue.get, None):
                    line = msgspec.json.encode(build_row()) + b"\n"
                    if (size_bytes := size_bytes + len(line)) > self._max_bytes:
                        raise OSError(f"it has reached max_bytes={self._max_bytes}")
                    file.write(line)
                    file.flush()
        except OSError as error:
            _logger.warning("the trace in %s ends here: %s", self._file.name, error)


class ServerTracer:
    """A `RoundTracer` that also samples the process and its machine."""

    def __init__(
        self, file: TraceFile, count_queued_steps: Callable[[], int], describe_load: Callable[[], Row]
    ) -> None:
        self._file = file
        self._count_queued_steps = count_queued_steps
        self._describe_load = describe_load
        self._compute_thread_ids: list[int] = []
        self._process = psutil.Process()
        self._children: list[psutil.Process] = []
        self._next_listing_time = 0.0
        self._find_compute_threads()

    def take_reading(self) -> Reading:
        cpu_seconds = sum(map(_read_thread_seconds, self._compute_thread_ids))
        return Reading(time.time(), cpu_seconds, self._count_queued_steps())

    def write_round(self, timeline: RoundTimeline) -> None:
        readings, values = (
            timeline.readings.copy(),
            timeline.values | {"sent_bytes": timeline.sent_bytes.copy()},
        )
        start = readings["open"]
        # The event loop's time is the monotonic clock.
        loop_start_time = start.unix_time - (time.time() - time.monotonic())
        arrival_times = {topic: dict(times) for topic, times in timeline.arrival_times.items()}

        def build_row() -> Row:
            return {
                "kind": "round",
                "time": round(start.unix_time, 4),
                "compute_cpu_seconds": round(start.compute_cpu_seconds, 4),
                **values,
                "events": {
                    name: (
                        round(1000 * (reading.unix_time - start.unix_time), 1),
                        round(1000 * (reading.compute_cpu_seconds - start.compute_cpu_seconds)),
                        reading.queued_step_count,
                    )
                    for name, reading in readings.items()
                },
                "arrivals": {
                    topic.name.lower(): {
                        rank: round(1000 * (times[rank] - loop_start_time)) for rank in sorted(times)
                    }
                    for topic, times in arrival_times.items()
                },
            }

        self._file.submit_row(build_row)

    async def sample_forever(self) -> None:
        while True:
            delays, end_time = [], time.monotonic() + _SAMPLE_SECONDS
            while (start_time := time.monotonic()) < end_time:
                await asyncio.sleep(_DELAY_PROBE_SECONDS)
                delays.append(time.monotonic() - start_time - _DELAY_PROBE_SECONDS)
            self._find_compute_threads()
            row = self._describe_load() | {
                "max_loop_delay_seconds": round(max(delays), 4),
                "mean_loop_delay_seconds": round(sum(delays) / len(delays), 4),
                "dropped_row_count": self._file.dropped_row_count,
            }
            self._file.submit_row(lambda row=row: self._read_counters() | row)  # type: ignore[misc]

    def _find_compute_threads(self) -> None:
        threads = (thread for thread in threading.enumerate() if _get_thread_group(thread) == "compute")
        self._compute_thread_ids = [thread.native_id for thread in threads if thread.native_id]

    def _read_counters(self) -> Row:
        """Return totals since the start of the process or the machine."""
        now, cpu_seconds = time.time(), defaultdict[str, float](float)
        for thread in threading.enumerate():
            if thread.native_id:
                cpu_seconds[_get_thread_group(thread)] += _read_thread_seconds(thread.native_id)
        cpu_seconds["other_threads"] = time.process_time() - sum(cpu_seconds.values())
        run_queue_seconds, written_bytes = 0.0, 0
        with contextlib.suppress(OSError, psutil.Error):  # A thread or process can end meanwhile.
            if time.monotonic() >= self._next_listing_time:
                self._next_listing_time = time.monotonic() + _LISTING_INTERVAL_SECONDS
                self._children = self._process.children()
            for child in filter(psutil.Process.is_running, self._children):
                name = "front_end" if "splittune.server.frontend" in child.cmdline() else "other_processes"
                cpu_seconds[name] += sum(child.cpu_times()[:2])
            for thread_id in self._compute_thread_ids:
                fields = Path(f"/proc/self/task/{thread_id}/schedstat").read_bytes().split()
                run_queue_seconds += int(fields[1]) / 1e9
            written_bytes = self._process.io_counters().write_bytes
        return {
            "kind": "second",
            "time": round(now, 4),
            "cpu_seconds": {name: round(seconds, 3) for name, seconds in cpu_seconds.items()},
            "compute_run_queue_seconds": round(run_queue_seconds, 3),
            "machine_seconds": psutil.cpu_times()._asdict(),
            "written_bytes": written_bytes,
            "interface_bytes": {name: row[:2] for name, row in psutil.net_io_counters(pernic=True).items()},
        }


def _get_thread_group(thread: threading.Thread) -> str:
    return "event_loop" if thread is threading.main_thread() else thread.name.rstrip("_-0123456789")


def _read_thread_seconds(thread_id: int) -> float:
    """Return a thread's CPU time without releasing the GIL, or 0 if it has ended."""
    try:
        # Linux's MAKE_THREAD_CPUCLOCK. `pthread_getcpuclockid` can crash on a thread that has ended.
        return time.clock_gettime(~thread_id << 3 | 6)
    except OSError:
        return 0.0
