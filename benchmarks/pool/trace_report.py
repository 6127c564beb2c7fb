"""Shows where a pool's time and bytes go, as Markdown, from every member's `serve --trace-file`.

    python -m benchmarks.pool.trace_report server*/trace.jsonl --fleet-reports report-*.json --timeline run

With --fleet-reports, it prints one report for the measured window of each stage.
"""

import argparse
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from benchmarks.support.traces import (
    MemberTrace,
    RoundKey,
    Row,
    align_clocks,
    build_chrome_trace,
    read_trace,
    select_window,
)
from splittune.emulation.fleet.report import format_stage, read_shard_report, summarize_reports

_TIMELINE_ROUND_COUNT = 6
# The consecutive parts of a step's time on its server, each with the event that ends it.
_LATENCY_PARTS = {
    "Queue, until the round's first take": "take",
    "Open round, until the last batch": "close",
    "Passes, until the step count is final": "step_count_final",
    "Rest of the computation": "compute_end",
    "Plan": "plan",
    "Exchange, until the last update": "last_update_staged",
    "Scores and the parent's commit": "result",
    "Disks and etcd": "commit",
    "Apply": "acks",
}
_THREAD_PURPOSES = {
    "compute": "Computing: passes and gradients",
    "worker": "Computing: reductions and commits",
    "round": "Computing: scheduling",
    "trainer": "Computing: commits",
    "event_loop": "Sending: peers' messages and TLS, round logic, admission",
    "front_end": "Sending: devices' requests and TLS",
    "disk": "Disk",
}
_IDLE_STATES = "idle", "iowait", "steal"


class Window:
    """The members' traces between two times."""

    def __init__(self, traces: Sequence[MemberTrace], start_time: float, end_time: float) -> None:
        rows = [(key, row) for trace in traces for key, row in trace.rounds.items()]
        keys = {
            key
            for key, row in rows
            if row["rank"] == row["coordinator_rank"] and start_time <= row["time"] <= end_time
        }
        self.traces = [select_window(trace, keys, start_time, end_time) for trace in traces]
        align_clocks(self.traces)
        self.keys = sorted({key for key, row in rows if key in keys and "acks" in row["events"]})
        self.aborted_count = len(keys) - len(self.keys)
        # By round, then by member id.
        self.rows = {
            key: {t.member_id: t.rounds[key] for t in self.traces if key in t.rounds} for key in self.keys
        }
        self.times = {
            key: {t.member_id: t.get_event_times(key) for t in self.traces if key in t.rounds}
            for key in self.keys
        }
        self.open_times = {
            key: self.times[key][member_id]["open"]
            for key, members in self.rows.items()
            for member_id, row in members.items()
            if row["rank"] == row["coordinator_rank"]
        }
        self.periods = np.diff(list(self.open_times.values()))
        self.rates = {trace.member_id: compute_rates(trace) for trace in self.traces}

    def list_rows(self) -> list[Row]:
        return [row for members in self.rows.values() for row in members.values()]

    def count_per_round(self, name: str) -> float:
        return sum(row.get(name, 0) for row in self.list_rows()) / len(self.keys)

    def get_mean_rate(self, name: str) -> float:
        return float(np.mean([rates[name] for rates in self.rates.values() if rates] or [math.nan]))

    def find_last_member(self, key: RoundKey, event: str) -> str | None:
        times = {member_id: times[event] for member_id, times in self.times[key].items() if event in times}
        return max(times, key=times.__getitem__, default=None)


def compute_rates(trace: MemberTrace) -> Counter[str]:
    """Return the increase of each counter per second."""

    def flatten_counters(row: Row) -> dict[str, float]:
        counters = {name: row[name] for name in ("time", "written_bytes", "compute_run_queue_seconds")}
        counters |= {f"thread {name}": value for name, value in row["cpu_seconds"].items()}
        counters |= {f"machine {name}": value for name, value in row["machine_seconds"].items()}
        for name, (sent_bytes, received_bytes) in row["interface_bytes"].items():
            counters |= {f"Interface {name}, sent": sent_bytes, f"Interface {name}, received": received_bytes}
        return counters

    totals = Counter[str]()
    for _, group in itertools.groupby(trace.seconds, lambda row: row["start_count"]):
        rows = list(group)
        totals.update(flatten_counters(rows[-1]))
        totals.subtract(flatten_counters(rows[0]))
    return Counter({name: total / totals["time"] for name, total in totals.items() if totals["time"]})


def format_table(header: str, rows: Iterable[Sequence[object]]) -> str:
    """header separates the columns with ` | `."""
    lines = [
        header,
        " | ".join(["---"] * (1 + header.count(" | "))),
        *(" | ".join(map(str, row)) for row in rows),
    ]
    return "\n".join(f"| {line} |" for line in lines)


def format_milliseconds(*seconds: float) -> list[str]:
    return [f"{1000 * value:,.0f}" for value in seconds]


def format_period(window: Window, limit_steps_per_second: float | None) -> str:
    period, step_count = window.periods.mean(), window.count_per_round("step_count")
    thread_count = sum(trace.thread_count for trace in window.traces)
    cpu_seconds = sum(rates["thread compute"] for rates in window.rates.values()) * period
    shares = (
        window.count_per_round(f"{name}_step_count") / step_count for name in ("taken", "stale", "dropped")
    )
    rows = [
        (
            "Members; committed rounds; aborted",
            f"{len(window.traces)}; {len(window.keys)}; {window.aborted_count}",
        ),
        (
            "Period, ms: mean; median; longest",
            "; ".join(format_milliseconds(period, *np.quantile(window.periods, (0.5, 1)))),
        ),
        ("Steps a round; a second", f"{step_count:,.0f}; {step_count / period:,.0f}"),
        ("Tokens a step", f"{window.count_per_round('token_count') / step_count:.1f}"),
        (
            "Steps taken; stale; dropped by truncation, over those committed",
            "; ".join(f"{s:.1%}" for s in shares),
        ),
        ("Compute threads' CPU time a step, ms", f"{1000 * cpu_seconds / step_count:.2f}"),
        (
            f"Period with that CPU time on {thread_count} busy cores, ms",
            *format_milliseconds(cpu_seconds / thread_count),
        ),
    ]
    if limit_steps_per_second:
        limit_seconds = step_count / limit_steps_per_second
        name = f"Period at the hardware's limit of {limit_steps_per_second:,.0f} steps/s, ms"
        rows.append(
            (name, f"{1000 * limit_seconds:,.0f}; the pool takes {period / limit_seconds:.2f} times that")
        )
    return format_table("Round | Value", rows)


def format_phases(window: Window) -> str:
    quantiles, last_members = defaultdict(list), defaultdict(Counter)
    for key, members in window.times.items():
        for event in {event for times in members.values() for event in times}:
            seconds = [times[event] - window.open_times[key] for times in members.values() if event in times]
            quantiles[event].append(
                [*np.quantile(seconds, (0, 0.5, 0.9, 1), method="inverted_cdf"), len(seconds)]
            )
            last_members[event][window.find_last_member(key, event)] += 1
    rows = []
    for event in sorted(quantiles, key=lambda event: np.median(quantiles[event], axis=0)[1]):
        values, [(member_id, count)] = np.array(quantiles[event]), last_members[event].most_common(1)
        tails = values[:, 3] - values[:, 2]
        times = format_milliseconds(*np.median(values[:, :4], axis=0), tails.mean(), tails.max())
        rows.append(
            (
                event,
                f"{values[:, 4].sum() / len(window.keys):.1f}",
                *times,
                f"{member_id} ({count / len(values):.0%})",
            )
        )
    header = "Event | Members | First | Half | 90% | Last | Mean tail | Longest tail | Most often last"
    caption = "Milliseconds after the coordinator opened the round; medians over the rounds."
    return f"{caption}\n\n{format_table(header, rows)}"


def format_latency(window: Window, stage: Row | None) -> str:
    samples, weights = [], []
    for row in window.list_rows():
        if "acks" in row["events"] and (ages := row.get("step_age_milliseconds")):
            end_times = [row["events"].get(event, [0])[0] for event in _LATENCY_PARTS.values()]
            samples += [np.diff(np.maximum.accumulate([-age, *end_times])) / 1000 for age in ages]
            weights += [row["step_count"]] * len(ages)
    parts, weights = np.column_stack([samples, np.sum(samples, axis=1)]), np.array(weights)

    def find_quantiles(values: np.ndarray, *fractions: float) -> np.ndarray:
        return np.quantile(values, fractions, weights=weights, method="inverted_cdf")

    is_slow = parts[:, -1] >= find_quantiles(parts[:, -1], 0.99)[0]
    rows = []
    for name, values in zip([*_LATENCY_PARTS, "**On the server**"], parts.T, strict=True):
        means = np.average(values, weights=weights), np.average(values[is_slow], weights=weights[is_slow])
        rows.append((name, *format_milliseconds(*find_quantiles(values, 0.5, 0.99), *means)))
    if stage:
        delays = stage["upload_delay_seconds"]
        for name, seconds in (
            ("Device: from the due time to the acked request", (delays["p50"], delays["p99"])),
            (
                "**Device: in all,** with the upload and the reply",
                (stage["ack_p50_seconds"], stage["ack_p99_seconds"]),
            ),
        ):
            rows.append(
                (name, *format_milliseconds(*(math.inf if s is None else s for s in seconds)), "", "")
            )
    return format_table("Part, ms | Median | p99 | Mean | Mean of the slowest 1% of steps", rows)


def format_cores(window: Window) -> str:
    names = {name for rates in window.rates.values() for name in rates}
    threads, machine = (
        {
            name.removeprefix(prefix): window.get_mean_rate(name)
            for name in sorted(names)
            if name.startswith(prefix)
        }
        for prefix in ("thread ", "machine ")
    )
    busy_count = sum(
        count for name, count in machine.items() if name not in (*_IDLE_STATES, "guest", "guest_nice")
    )
    counts = [(_THREAD_PURPOSES.get(name, "Other"), f"`{name}`", count) for name, count in threads.items()]
    counts.sort()
    counts.append(
        (
            "Outside the server: kernel threads, tunnels, other programs",
            "",
            busy_count - sum(threads.values()),
        )
    )
    counts += [("Waiting", name, machine.get(name, 0.0)) for name in _IDLE_STATES]
    delays = [row["max_loop_delay_seconds"] for trace in window.traces for row in trace.seconds] or [math.nan]
    delays = format_milliseconds(*np.quantile(delays, (0.5, 0.99, 1)))
    kernel_count = sum(machine.get(name, 0.0) for name in ("system", "irq", "softirq"))
    return (
        format_table(
            "Use | Threads or state | Cores of a mean member",
            ((*row, f"{n:.2f}") for *row, n in counts if abs(n) >= 0.005),
        )
        + f"\n\nThe kernel has {kernel_count:.2f} of the busy cores. "
        "The event loop's longest delay in a second is "
        f"{delays[0]} ms at the median, {delays[1]} ms at p99 and at most {delays[2]} ms."
    )


def classify_state(rounds: dict[RoundKey, set[str]]) -> str:
    """Return what the compute threads wait for, from the events so far of a member's open rounds."""
    active_keys = [
        key for key, events in rounds.items() if "compute_start" in events and "compute_end" not in events
    ]
    if len(active_keys) > 1:
        return "Two computations: the earlier one's last tasks, its memory, or updates"
    if active_keys:
        [(epoch, version)] = active_keys
        if (parent := rounds.get((epoch, version - 1))) and "last_update_staged" not in parent:
            kind = "remaining" if "first_update_staged" in parent else "first"
            return f"Computation: the parent's {kind} updates"
        if "first_gradient_emitted" in rounds[epoch, version]:
            return "Computation: other threads, in the weight gradients and deferred passes"
        return "Computation: other threads, in the passes"
    if not rounds or "plan" in (events := rounds[max(rounds)]):
        return "No computation: the next round (steps, the minimum period, or the limit on open rounds)"
    if "take" not in events:
        return "No computation: the parent's first update, before the take"
    return f"No computation: the {'plan' if 'admission' in events else 'admission'}"


def format_waits(window: Window) -> str:
    totals = defaultdict(
        lambda: np.zeros(4)
    )  # Seconds; those of all threads; CPU seconds; queued step seconds.
    for trace in window.traces:
        events = sorted(
            (
                row["start_count"],
                row["time"] + ms / 1000,
                key,
                order,
                name,
                row["compute_cpu_seconds"] + cpu_ms / 1000,
                count,
            )
            for key, row in trace.rounds.items()
            for order, (name, (ms, cpu_ms, count)) in enumerate(row["events"].items())
        )
        last_open_time = max((row["time"] for row in trace.rounds.values()), default=0)
        rounds: dict[RoundKey, set[str]] = {}
        for (start, time, key, _, name, cpu_seconds, count), following in itertools.pairwise(events):
            if name == "open":
                rounds[key] = set()
            rounds.get(key, set()).add(name)
            if name in ("applied", "abort"):
                del rounds[key]
            if following[0] == start and time < last_open_time:  # Later, rounds outside the window are open.
                seconds = following[1] - time
                values = seconds, seconds * trace.thread_count, following[5] - cpu_seconds, seconds * count
                totals[classify_state(rounds)] += values
    total_seconds, period, rows = sum(values[0] for values in totals.values()), window.periods.mean(), []
    for name, (seconds, thread_seconds, cpu_seconds, step_seconds) in [
        *sorted(totals.items()),
        ("**All**", sum(totals.values())),
    ]:
        if seconds:
            counts = cpu_seconds / seconds, (thread_seconds - cpu_seconds) / total_seconds
            milliseconds = format_milliseconds(period * seconds / total_seconds)
            rows.append(
                (name, *milliseconds, *(f"{count:.2f}" for count in counts), f"{step_seconds / seconds:.0f}")
            )
    activities = Counter[str]()
    for row in window.list_rows():
        activities.update(row.get("thread_seconds", {}))
    shares = ", ".join(
        f"{name} {seconds / (activities.total() or 1):.1%}" for name, seconds in activities.items()
    )
    header = "State: what threads wait for | ms a round | Running threads | Mean cores lost | Queued steps"
    ready_count = window.get_mean_rate("compute_run_queue_seconds")
    return (
        f"{format_table(header, rows)}\n\nOf the lost cores, {ready_count:.2f} are threads that were ready "
        f"and waited for a core. Inside computations, the threads' time is: {shares}."
    )


def format_bytes(window: Window) -> str:
    totals, member_count = Counter[str](), len(window.traces)
    for row in window.list_rows():
        totals.update(
            {f"Topic {topic}": count / len(window.keys) for topic, count in row["sent_bytes"].items()}
        )
    counts = [*totals.most_common(), ("**All topics,** without headers", totals.total())]
    counts.append(("Submitted to the round log", window.count_per_round("logged_bytes")))
    rate_names = sorted(
        {name for rates in window.rates.values() for name in rates if name.startswith("Interface")}
    )
    period, step_count = window.periods.mean(), window.count_per_round("step_count")
    for label, name in [("Written to disk", "written_bytes"), *zip(rate_names, rate_names, strict=True)]:
        counts.append((label, np.nan_to_num(window.get_mean_rate(name)) * period * member_count))
    rows = (
        (
            name,
            f"{count / member_count / 1e3:,.1f}",
            f"{count / member_count / period / 1e6:.2f}",
            f"{count / step_count:,.0f}",
        )
        for name, count in counts
        if count
    )
    return format_table("Bytes of a mean member | kB a round | MB/s | Bytes a step", rows)


def get_busy_seconds(row: Row) -> float:
    return sum(seconds for name, seconds in row.get("thread_seconds", {}).items() if name != "waiting")


def format_last_members(window: Window) -> str:
    thread_counts = {trace.member_id: trace.thread_count for trace in window.traces}
    excesses = defaultdict(list)
    for key, members in window.times.items():
        rows = window.rows[key]
        if ids := [i for i, times in members.items() if "compute_end" in times and "token_count" in rows[i]]:
            start, end = (
                np.array([members[i][event] for i in ids]) for event in ("compute_start", "compute_end")
            )
            busy = np.array([get_busy_seconds(rows[i]) / thread_counts[i] for i in ids])
            token_counts = np.array([rows[i]["token_count"] for i in ids])
            work = token_counts * busy.sum() / token_counts.sum()
            parts = {
                "a later start": start,
                "more tokens": work,
                "slower cores": busy - work,
                "waiting": end - start - busy,
            }
            excesses["Computation"].append({name: v[end.argmax()] - v.mean() for name, v in parts.items()})
        if ids := [i for i, times in members.items() if "last_reduction" in times]:
            start, end = (
                np.array([members[i][event] for i in ids])
                for event in ("last_tile_received", "last_reduction")
            )
            parts = {"later gradients": start, "a slower reduction": end - start}
            excesses["Reduction"].append({name: v[end.argmax()] - v.mean() for name, v in parts.items()})
    rows = []
    for phase, rounds in excesses.items():
        main_causes = Counter(max(parts, key=parts.__getitem__) for parts in rounds)
        for cause in rounds[0]:
            milliseconds = format_milliseconds(np.mean([parts[cause] for parts in rounds]))
            rows.append((phase, cause, *milliseconds, f"{main_causes[cause] / len(rounds):.0%}"))
    return format_table("Phase | Why its last member was behind the mean | Mean ms | Largest cause in", rows)


def format_members(window: Window) -> str:
    last_counts = Counter(window.find_last_member(key, "compute_end") for key in window.keys)
    table = []
    for trace in window.traces:
        rows, rates = (
            [trace.rounds[key] for key in window.keys if key in trace.rounds],
            window.rates[trace.member_id],
        )
        busy_seconds, offset_seconds = sum(map(get_busy_seconds, rows)), trace.clock_offset_seconds
        demotion_counts = (
            sum(row["rank"] in row["demotions"][level] for row in rows if "demotions" in row)
            for level in (0, 1)
        )
        table.append(
            (
                trace.member_id,
                "unknown" if offset_seconds is None else f"{1000 * offset_seconds:.1f}",
                f"{sum(row.get('step_count', 0) for row in rows) / len(window.keys):.0f}",
                f"{sum(row.get('token_count', 0) for row in rows) / (busy_seconds or math.inf):,.0f}",
                *(
                    f"{rates[name]:.2f}"
                    for name in ("thread compute", "thread event_loop", "machine idle", "machine steal")
                ),
                *format_milliseconds(
                    max((row["max_loop_delay_seconds"] for row in trace.seconds), default=0)
                ),
                last_counts[trace.member_id],
                sum(row["rank"] in row.get("late_ranks", ()) for row in rows),
                len(window.keys) - sum(row.get("is_in_plan", False) for row in rows),
                "; ".join(map(str, demotion_counts)),
            )
        )
    return format_table(
        "Member | Clock, ms | Steps a round | Tokens a thread second | Compute cores | Event loop | "
        "Idle | Stolen | Longest loop delay, ms | Rounds last | Late | Left out | Without tiles; steps",
        table,
    )


def format_report(
    window: Window, limit_steps_per_second: float | None = None, stage: Row | None = None
) -> str:
    if len(window.keys) < 2 or not window.count_per_round("step_count"):
        return "The traces have fewer than two committed rounds, or no steps, in this window."
    sections = {
        "Period": format_period(window, limit_steps_per_second),
        "Phases": format_phases(window),
        "A step's latency": format_latency(window, stage),
        "Cores": format_cores(window),
        "What the compute threads wait for": format_waits(window),
        "Bytes": format_bytes(window),
        "Why the last were last": format_last_members(window),
        "Members": format_members(window),
    }
    return "\n\n".join(f"### {title}\n\n{text}" for title, text in sections.items())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("traces", type=Path, nargs="+", help="one for each member; may be compressed with xz")
    parser.add_argument("--fleet-reports", type=Path, nargs="+", help="report-INDEX.json of each shard")
    parser.add_argument("--window", type=float, nargs=2, default=(0, math.inf), metavar="UNIX_SECONDS")
    parser.add_argument("--limit-steps-per-second", type=float, help="the roofline of the whole pool")
    parser.add_argument(
        "--timeline", metavar="PREFIX", help="write a Chrome trace of each window to PREFIX-N.json"
    )
    arguments = parser.parse_args()
    traces = sorted(map(read_trace, arguments.traces), key=lambda trace: trace.member_id)
    windows = [(*arguments.window, None)]
    if arguments.fleet_reports:
        stages = summarize_reports(list(map(read_shard_report, arguments.fleet_reports)))["stages"]
        windows = [
            (s["window_start_time"], s["window_start_time"] + s["duration_seconds"], s) for s in stages
        ]
    for index, (start_time, end_time, stage) in enumerate(windows):
        window = Window(traces, start_time, end_time)
        if stage:
            print(f"## {stage['offered_steps_per_second']:,.0f} steps/s offered\n\n{format_stage(stage)}\n")
        print(format_report(window, arguments.limit_steps_per_second, stage), end="\n\n")
        if arguments.timeline:
            keys = window.keys[len(window.keys) // 2 :][:_TIMELINE_ROUND_COUNT]
            Path(f"{arguments.timeline}-{index}.json").write_text(
                json.dumps(build_chrome_trace(window.traces, keys))
            )


if __name__ == "__main__":
    main()
