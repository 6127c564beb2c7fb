"""Compares variants of the round within one run, since hosts differ more than the variants do.

    python experiments/scheduling/round_variants.py serve default,batches SERVE_ARGUMENTS...
    python -m experiments.scheduling.round_variants report default,batches START_TIME END_TIME TRACE...

`serve` is `splittune serve`, and switches to another variant whenever the Unix time is a multiple of 6 s.
`report` reads the members' `--trace-file`, and skips the first 2 s of each variant's turn (journal/1560).
"""

import ctypes
import os
import random
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil

_TURN_SECONDS, _SETTLING_SECONDS = int(os.environ.get("TURN_SECONDS", "6")), 2
_COMPUTE_POLICY, _NICENESS = os.SCHED_OTHER, 10
_SLICE_NANOSECONDS = 0  # Of the other threads; 0 is the default. It needs Linux 6.12 on x86-64.
_COMPUTE_SLICE_NANOSECONDS = 0
_HAS_BUSY_PROGRAM = False  # Beside the servers that have the variable BUSY_PROGRAM.
_IS_PINNED = False  # Whether each compute thread has its own core.


def list_changes(name: str) -> list[tuple[object, str, object]]:
    """Return the attributes that a variant replaces."""
    from splittune.engine import batches, codecs, gradient_buffers, round_steps
    from splittune.engine.kernels.program import task_queue
    from splittune.replication.exchange import channel
    from splittune.replication.rounds import computation, coordinator, proposer
    from splittune.server.admission import load, routing, scheduler

    create_queue = task_queue.create_queue

    def create_short_queue(*arguments, thread_count, **options):
        return create_queue(*arguments, thread_count=thread_count * 5 // 8, **options)

    def set_deadline(fraction: float) -> list[tuple[object, str, object]]:
        return [(coordinator, "_COMPUTE_ROUNDS", fraction), (load, "_COMPUTE_FRACTION", fraction)]

    def set_stale_share(fraction: float, tokens_per_stale_token: int) -> list[tuple[object, str, object]]:
        def create_computation(trainer, version, steps, max_stale_token_count, *arguments, **options):
            max_stale_token_count *= fraction / 0.25
            return computation.Computation(
                trainer, version, steps, max_stale_token_count, *arguments, **options
            )

        return [
            (proposer, "Computation", create_computation),
            (computation, "_MAX_STALE_FRACTION", 0.94 / tokens_per_stale_token),
            *(
                (module, "TOKENS_PER_STALE_TOKEN", tokens_per_stale_token)
                for module in (batches, round_steps)
            ),
        ]

    acquire_buffers = gradient_buffers.GradientBuffers.acquire_buffers

    def acquire_small_buffers(self):
        if not hasattr(self, "small"):
            count, codecs.LARGE_BACK_WEIGHT_COUNT = codecs.LARGE_BACK_WEIGHT_COUNT, 0
            self.small = type(self)(self._shapes, codecs.TensorEncoding.COMPRESSED)
            codecs.LARGE_BACK_WEIGHT_COUNT = count
        return acquire_buffers(self.small)

    async def truncate_with_quorum(self):
        def is_ready() -> bool:
            return len(self._caught_up_ranks | self._step_counts.keys()) >= 0.7 * len(self._expected_ranks)

        await self._signal.wait_until(is_ready)
        ranks = set(self._channel.ranks) - self._step_counts.keys()
        self._channel.send_message(ranks, coordinator.Topic.TRUNCATE)
        await coordinator.asyncio.Future()

    if "+" in name:
        return [change for part in name.split("+") for change in list_changes(part)]
    return {
        "default": [],
        "busy_program": [(sys.modules[__name__], "_HAS_BUSY_PROGRAM", True)],
        "lowest_priority": [(sys.modules[__name__], "_NICENESS", 19)],
        "idle_policy": [(sys.modules[__name__], "_COMPUTE_POLICY", os.SCHED_IDLE)],
        "short_slices": [(sys.modules[__name__], "_SLICE_NANOSECONDS", 200_000)],
        "long_slices": [(sys.modules[__name__], "_COMPUTE_SLICE_NANOSECONDS", 100_000_000)],
        "groups": [(coordinator, "count_groups", lambda ranks, _: max(1, (max(ranks, default=0) + 1) // 16))],
        "fused": [(proposer, "_DEFERRED_FRACTION", 0.0)],
        "half_deferred": [(proposer, "_DEFERRED_FRACTION", 0.5)],
        "small_take": [(scheduler, "_STREAMED_FRACTION", 1.35)],
        "early_overflow": [(routing, "_QUEUE_MARGIN_ROUNDS", 0.2)],
        "pinned": [(sys.modules[__name__], "_IS_PINNED", True)],
        "stale_third": set_stale_share(0.3, 3),
        "stale_half": set_stale_share(0.45, 2),
        "always_stale": [(proposer, "_BUSY_ROUNDS", 0.2)],
        "longer": set_deadline(0.85),
        "four_levels": [(gradient_buffers.GradientBuffers, "acquire_buffers", acquire_small_buffers)],
        "quorum_close": [(coordinator.RoundCoordinator, "_close_round", truncate_with_quorum)],
        "early_updates": [(channel, "_GRADIENT_LEAD_TILE_COUNT", 16)],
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


def set_scheduling(thread_id: int, policy: int, niceness: int, slice_nanoseconds: int) -> None:
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, niceness, 0, slice_nanoseconds, 0, 0)
    ctypes.CDLL(None).syscall(314, thread_id, attributes, 0)  # sched_setattr


def switch_variants(all_changes: list[list[tuple[object, str, object]]]) -> None:
    defaults = [(owner, name, getattr(owner, name)) for changes in all_changes for owner, name, _ in changes]
    while True:
        for change in [*defaults, *all_changes[select_variant(time.time(), len(all_changes))]]:
            setattr(*change)
        cores = sorted(os.sched_getaffinity(0))
        threads = [thread for thread in threading.enumerate() if thread.name.startswith("compute")]
        for core, thread in zip(cores, threads, strict=False):
            os.sched_setaffinity(thread.native_id, [core] if _IS_PINNED else cores)
            set_scheduling(thread.native_id, _COMPUTE_POLICY, _NICENESS, _COMPUTE_SLICE_NANOSECONDS)
        other_ids = {thread.native_id for thread in set(threading.enumerate()).difference(threads)}
        for thread_id in other_ids | {child.pid for child in psutil.Process().children()}:
            set_scheduling(thread_id, os.SCHED_OTHER, 0, _SLICE_NANOSECONDS)
        if _HAS_BUSY_PROGRAM and "BUSY_PROGRAM" in os.environ:
            subprocess.Popen(
                ["timeout", "--foreground", str(_TURN_SECONDS - 0.2), "sh", "-c", "while :; do :; done"]
            )
        time.sleep(_TURN_SECONDS - time.time() % _TURN_SECONDS + 0.001)


def trace_tiles() -> None:
    """Add the time of each tile's gradient, reduction and update to the trace."""
    from splittune.replication.exchange.broadcast import UpdateBroadcast
    from splittune.replication.exchange.channel import RoundChannel
    from splittune.replication.exchange.reduction import GradientReduction

    def record_time(channel: RoundChannel, name: str, index: int) -> None:
        milliseconds = round(1000 * (time.time() - channel.timeline.readings["open"].unix_time))
        channel.timeline.values.setdefault(name, []).append((index, milliseconds))

    send_message, store_term = RoundChannel.send_message, GradientReduction._store_term
    stage_update = UpdateBroadcast._stage_update

    def trace_message(self, ranks, topic, tile_index=0, **options):
        if topic.name in ("GRADIENT", "UPDATE"):
            record_time(self, f"tile_{topic.name.lower()}", tile_index)
        send_message(self, ranks, topic, tile_index, **options)

    def trace_term(self, plan, message, term):
        if item := store_term(self, plan, message, term):
            record_time(self._channel, "tile_complete", message.tile_index)
        return item

    def trace_update(self, index, *arguments):
        record_time(self._channel, "tile_staged", index)
        stage_update(self, index, *arguments)

    RoundChannel.send_message, GradientReduction._store_term = trace_message, trace_term
    UpdateBroadcast._stage_update = trace_update


def print_report(names: list[str], start_time: float, end_time: float, paths: list[Path]) -> None:
    from benchmarks.pool.trace_report import get_busy_seconds
    from benchmarks.support.traces import read_trace

    rounds: dict[object, list[dict]] = {}
    for trace in map(read_trace, paths):
        for key, row in trace.rounds.items():
            rounds.setdefault(key, []).append(row)
    open_times = {key: np.median([row["time"] for row in rows]) for key, rows in sorted(rounds.items())}
    print(
        "Variant | Rounds | Steps/s | Period, ms | Stale | Latency: median; p99 | Tail | Speed | To the ack"
    )
    for index, name in enumerate(names):
        speeds, ack_times = [], []  # Tokens a thread second, and milliseconds.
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
            rows = [row for row in rounds[key] if {"acks", "last_gradient_emitted"} <= row["events"].keys()]
            rows = [row for row in rows if "step_count" in row]
            speeds.append(np.median([row["token_count"] / get_busy_seconds(row) for row in rows] or [0]))
            ack_times += [row["events"]["acks"][0] - row["events"]["step_count_final"][0] for row in rows]
            periods.append(next_time - open_time)
            end_times = [
                row["events"]["last_gradient_emitted"][0] - row["events"]["plan"][0] for row in rows
            ] or [0]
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
                f"{stale_count / step_count:.0%} | {median:,.0f}; {p99:,.0f} | {np.mean(tails):.0f} | "
                f"{np.mean(speeds):,.0f} | {np.median(ack_times):.0f}"
            )


def main() -> None:
    command, names, *arguments = sys.argv[1:]
    if command == "report":
        print_report(names.split(","), *map(float, arguments[:2]), list(map(Path, arguments[2:])))
        return
    from splittune.cli.main import main as run_splittune

    all_changes = list(map(list_changes, names.split(",")))
    if "TRACE_TILES" in os.environ:
        trace_tiles()
    threading.Thread(target=switch_variants, args=(all_changes,), daemon=True).start()
    sys.argv[1:] = ["serve", *arguments]
    sys.exit(run_splittune())


if __name__ == "__main__":
    main()
