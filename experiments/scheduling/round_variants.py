"""Compares variants of the round within one run, since hosts differ more than the variants do.

    python experiments/scheduling/round_variants.py serve default,batches SERVE_ARGUMENTS...
    python -m experiments.scheduling.round_variants report default,batches START_TIME END_TIME TRACE...

`serve` is `splittune serve`, and switches to another variant whenever the Unix time is a multiple of 6 s.
`report` reads the members' `--trace-file`, and skips the first 2 s of each variant's turn (journal/1560).
"""

import random
import sys
import threading
import time
from pathlib import Path

import numpy as np

_TURN_SECONDS, _SETTLING_SECONDS = 6, 2


def list_changes(name: str) -> list[tuple[object, str, object]]:
    """Return the attributes that a variant replaces."""
    from splittune.engine.kernels.program import task_queue
    from splittune.replication.rounds import coordinator, proposer
    from splittune.server.admission import load

    create_queue = task_queue.create_queue

    def create_short_queue(*arguments, thread_count, **options):
        return create_queue(*arguments, thread_count=thread_count * 5 // 8, **options)

    def set_deadline(fraction: float) -> list[tuple[object, str, object]]:
        return [(coordinator, "_COMPUTE_ROUNDS", fraction), (load, "_COMPUTE_FRACTION", fraction)]

    return {
        "default": [],
        "batches": [(proposer.StepProposer, "_can_stream", lambda *_: False)],  # One take in each round.
        "long": set_deadline(1.0),
        "short": set_deadline(0.5),
        "small_window": [(task_queue, "create_queue", create_short_queue)],
        "late_close": [(proposer, "_CAUGHT_UP_ROUNDS", 0.12)],
        "early_close": [(proposer, "_CAUGHT_UP_ROUNDS", 0.45)],
    }[name]


def select_variant(unix_time: float, variant_count: int) -> int:
    """Each cycle has another order, since a variant inherits the backlog of the one before."""
    cycle, index = divmod(int(unix_time // _TURN_SECONDS), variant_count)
    return random.Random(cycle).sample(range(variant_count), variant_count)[index]


def switch_variants(all_changes: list[list[tuple[object, str, object]]]) -> None:
    defaults = [(owner, name, getattr(owner, name)) for changes in all_changes for owner, name, _ in changes]
    while True:
        for change in [*defaults, *all_changes[select_variant(time.time(), len(all_changes))]]:
            setattr(*change)
        time.sleep(_TURN_SECONDS - time.time() % _TURN_SECONDS + 0.001)


def print_report(names: list[str], start_time: float, end_time: float, paths: list[Path]) -> None:
    from benchmarks.support.traces import read_trace

    rounds: dict[object, list[dict]] = {}
    for trace in map(read_trace, paths):
        for key, row in trace.rounds.items():
            rounds.setdefault(key, []).append(row)
    open_times = {key: np.median([row["time"] for row in rows]) for key, rows in sorted(rounds.items())}
    print("Variant | Rounds | Steps/s | Period, ms | Stale | Server latency: median; p99 | Gradients' tail")
    for index, name in enumerate(names):
        periods, step_count, stale_count, latencies, weights, tails = [], 0, 0, [], [], []
        for (key, open_time), next_time in zip(
            open_times.items(), list(open_times.values())[1:], strict=False
        ):
            is_settled = _SETTLING_SECONDS <= open_time % _TURN_SECONDS < _TURN_SECONDS - 0.5
            if not (
                select_variant(open_time, len(names)) == index
                and is_settled
                and start_time <= open_time <= end_time
            ):
                continue
            rows = [row for row in rounds[key] if {"acks", "compute_end"} <= row["events"].keys()]
            rows = [row for row in rows if "step_count" in row]
            periods.append(next_time - open_time)
            end_times = [row["events"]["compute_end"][0] - row["events"]["plan"][0] for row in rows] or [0]
            tails.append(max(end_times) - np.median(end_times))
            for row in rows:
                step_count, stale_count = (
                    step_count + row["step_count"],
                    stale_count + row["stale_step_count"],
                )
                latencies += [row["events"]["acks"][0] + age for age in row["step_age_milliseconds"]]
                weights += [row["step_count"]] * len(row["step_age_milliseconds"])
        if step_count:
            median, p99 = np.quantile(latencies, (0.5, 0.99), weights=weights, method="inverted_cdf")
            print(
                f"{name} | {len(periods)} | {step_count / sum(periods):,.0f} | "
                f"{1000 * np.mean(periods):.0f} | "
                f"{stale_count / step_count:.0%} | {median:,.0f}; {p99:,.0f} | {np.mean(tails):.0f}"
            )


def main() -> None:
    command, names, *arguments = sys.argv[1:]
    if command == "report":
        print_report(names.split(","), *map(float, arguments[:2]), list(map(Path, arguments[2:])))
        return
    from splittune.cli.main import main as run_splittune

    all_changes = list(map(list_changes, names.split(",")))
    threading.Thread(target=switch_variants, args=(all_changes,), daemon=True).start()
    sys.argv[1:] = ["serve", *arguments]
    sys.exit(run_splittune())


if __name__ == "__main__":
    main()
