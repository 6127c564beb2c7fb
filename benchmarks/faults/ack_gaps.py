"""Measure recovery from devices' event logs.

    python -m benchmarks.faults.ack_gaps DIR --fault NAME=UNIX_SECONDS

Step numbers are pool-wide, so the logs of one fleet shard show the throughput of the whole pool. The
devices' clocks must agree with the clock that timed the faults.
"""

import argparse
import json
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from splittune.operations.verification.device_evidence import list_event_logs
from splittune.protocol.events import AckEvent, read_events

_BASELINE_SECONDS = _LATENCY_WINDOW_SECONDS = 10.0
_ON_TIME_SECONDS = 2.0
_MIN_ROUND_GAP_SECONDS = 0.2  # Acks that are closer count as one round's.
_THROUGHPUT_WINDOW_SECONDS = 3.0


def measure_recovery(run_directory: Path, faults: Sequence[tuple[str, float]]) -> list[dict[str, object]]:
    """Return the figures of each (name, time) in faults, over the interval until the next one.

    max_ack_gap_seconds is the longest time without any ack, from the last one before the fault on.
    throughput_recovery_seconds ends when, after that gap, a 3 s window has first had 90% of the rate before
    the first fault, so it is at least 3.
    min_on_time_fraction is that of the worst 10 s, among the acked steps. Skipped ones lower the rate.
    """
    events = (event for path in list_event_logs(run_directory) for event in read_events(path))
    rows = sorted(
        (event.time, event.step_number, event.due_time) for event in events if isinstance(event, AckEvent)
    )
    times, step_numbers, due_times = np.array(rows).T
    step_counts = np.concatenate([[0], np.maximum.accumulate(step_numbers)])

    def compute_rates(end_times: np.ndarray | float, seconds: float) -> np.ndarray:
        counts = [step_counts[np.searchsorted(times, end_times - offset)] for offset in (0, seconds)]
        return (counts[0] - counts[1]) / seconds

    def compute_on_time_fraction(start_time: float) -> float:
        is_due = (due_times >= start_time) & (due_times < start_time + _LATENCY_WINDOW_SECONDS)
        return float(np.sum(is_due & (times - due_times <= _ON_TIME_SECONDS)) / max(1, is_due.sum()))

    first_fault_time = faults[0][1]
    baseline_rate = compute_rates(first_fault_time, _BASELINE_SECONDS)
    faults = [("no fault", first_fault_time - _BASELINE_SECONDS), *faults]
    end_times = [*(time for _, time in faults[1:]), times[-1]]
    results = []
    for (name, start_time), end_time in zip(faults, end_times, strict=True):
        is_inside = (times > start_time) & (times <= end_time)
        previous_time = times[times <= start_time].max(initial=min(times[0], start_time))
        ack_times = np.concatenate([[previous_time], times[is_inside], [end_time]])
        gaps = np.diff(ack_times)
        # A gap shorter than a second is an ordinary round, and may be anywhere in the interval.
        gap_start_time = max(ack_times[gaps.argmax()], start_time) if gaps.max() > 1 else start_time
        window_ends = np.arange(gap_start_time + _THROUGHPUT_WINDOW_SECONDS, end_time, 0.05)
        recovered_ends = window_ends[
            compute_rates(window_ends, _THROUGHPUT_WINDOW_SECONDS) >= 0.9 * baseline_rate
        ]
        last_start_time = max(start_time, end_time - _LATENCY_WINDOW_SECONDS) - _ON_TIME_SECONDS
        window_starts = np.arange(start_time - _ON_TIME_SECONDS, last_start_time + 0.1, 0.5)
        results.append(
            {
                "fault": name,
                "max_ack_gap_seconds": round(gaps.max(), 2),
                "mean_round_gap_seconds": round(
                    gaps.sum() / max(1, np.sum(gaps > _MIN_ROUND_GAP_SECONDS)), 2
                ),
                "gap_start_seconds": round(ack_times[gaps.argmax()] - start_time, 2),
                "throughput_recovery_seconds": round(recovered_ends[0] - start_time, 2)
                if len(recovered_ends)
                else None,
                "max_ack_latency_seconds": round((times - due_times)[is_inside].max(initial=0), 2),
                "min_on_time_fraction": round(min(map(compute_on_time_fraction, window_starts)), 3),
                "steps_per_second": round(compute_rates(end_time, end_time - start_time), 1),
            }
        )
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--fault", action="append", required=True, metavar="NAME=UNIX_SECONDS")
    arguments = parser.parse_args()
    faults = [(name, float(time)) for name, time in (fault.split("=") for fault in arguments.fault)]
    for result in measure_recovery(arguments.run_directory, faults):
        print(json.dumps(result))


if __name__ == "__main__":
    main()
