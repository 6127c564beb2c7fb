"""Reads the files of `splittune serve --trace-file`, and puts them on one clock."""

import json
import lzma
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

RoundKey = tuple[int, int]  # Epoch and version.
Row = dict[str, Any]

# Of a pair's message delays. The minimum would select an arrival that a long loop iteration stamped early.
_DELAY_QUANTILE = 0.1


@dataclass
class MemberTrace:
    member_id: str = ""
    thread_count: int = 1
    rounds: dict[RoundKey, Row] = field(default_factory=dict)
    seconds: list[Row] = field(default_factory=list)
    clock_offset_seconds: float | None = None  # Ahead of the reference member. None if no message shows it.

    def get_event_times(self, key: RoundKey) -> dict[str, float]:
        """Return the time of each event of one round, on the reference member's clock."""
        row = self.rounds[key]
        start_time = row["time"] - (self.clock_offset_seconds or 0.0)
        return {name: start_time + values[0] / 1000 for name, values in row["events"].items()}


def read_trace(path: Path) -> MemberTrace:
    """path may be compressed with xz. An incomplete last line is ignored."""
    trace, start_count = MemberTrace(), 0
    with (lzma.open if path.suffix == ".xz" else open)(path, "rb") as file:
        for row in (json.loads(line) for line in file if line.endswith(b"\n")):
            row["start_count"] = start_count  # Counters restart with the process.
            if row["kind"] == "start":
                trace.member_id, trace.thread_count = row["member_id"], row["thread_count"]
                start_count += 1
            elif row["kind"] == "round":
                trace.rounds[row["epoch"], row["version"]] = row
            else:
                trace.seconds.append(row)
    return trace


def select_window(trace: MemberTrace, keys: set[RoundKey], start_time: float, end_time: float) -> MemberTrace:
    return MemberTrace(
        trace.member_id,
        trace.thread_count,
        {key: row for key, row in trace.rounds.items() if key in keys},
        [row for row in trace.seconds if start_time <= row["time"] <= end_time],
    )


def align_clocks(traces: list[MemberTrace]) -> None:
    """Set each clock offset, assuming that a pair's fast messages take equally long in both directions."""
    reference = max(traces, key=lambda trace: len(trace.rounds))
    for trace in traces:
        forward, backward = _list_delays(reference, trace), _list_delays(trace, reference)
        if forward and backward:
            delays = np.quantile(forward, _DELAY_QUANTILE), np.quantile(backward, _DELAY_QUANTILE)
            trace.clock_offset_seconds = float(delays[0] - delays[1]) / 2


def _list_delays(sender: MemberTrace, receiver: MemberTrace) -> list[float]:
    """Return each round's shortest time from a send to its arrival, including the clocks' offset."""
    delays = defaultdict(list)
    for key in sender.rounds.keys() & receiver.rounds.keys():
        sent, received = sender.rounds[key], receiver.rounds[key]
        for topic, arrivals in received["arrivals"].items():
            if (rank := str(sent["rank"])) in arrivals and (event := sent["events"].get(f"sent_{topic}")):
                delays[key].append(received["time"] - sent["time"] + (arrivals[rank] - event[0]) / 1000)
    return list(map(min, delays.values()))


def build_chrome_trace(traces: list[MemberTrace], keys: list[RoundKey]) -> dict[str, Any]:
    """Return the rounds of keys in the Trace Event Format, which Perfetto and chrome://tracing open."""
    spans = {
        "compute": ("compute_start", "compute_end"),
        "reduce": ("first_tile_received", "last_reduction"),
        "updates": ("first_update_staged", "last_update_staged"),
        "commit": ("result", "acks"),
    }
    events = []
    for process_index, trace in enumerate(traces):
        events.append(
            {"ph": "M", "pid": process_index, "name": "process_name", "args": {"name": trace.member_id}}
        )
        for key in (key for key in keys if key in trace.rounds):
            times = {name: 1e6 * time for name, time in trace.get_event_times(key).items()}
            lane = {"pid": process_index, "tid": key[1] % 4 * (1 + len(spans))}  # Rounds overlap.
            events += [lane | {"ph": "i", "name": name, "ts": time} for name, time in times.items()]
            for index, (name, (start, end)) in enumerate(spans.items(), 1):
                if start in times and end in times:
                    span = {"name": f"{name} {key[1]}", "ts": times[start], "dur": times[end] - times[start]}
                    events.append(lane | span | {"ph": "X", "tid": lane["tid"] + index})
    return {"traceEvents": events}
