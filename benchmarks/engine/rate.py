"""Time the training engine alone, beside the GEMM limit of the same cores.

    taskset -c 0-7 python -m benchmarks.engine.rate --job-directory job --steps 256 30 5

Prints one JSON row for each round size. `compute` is both passes and the encoded gradients; `round` adds
the optimizer on all tiles, the weight update and the digest, as in a pool of one server.
"""

import argparse
import dataclasses
import itertools
import json
import os
import resource
import statistics
import threading
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from splittune.common.buffers import Buffer
from splittune.device import FrontRuntime
from splittune.device.replay.front import Front
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.workload import sample_steps
from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.engine.interface import RoundProgress
from splittune.engine.scheduler import RoundControl
from splittune.evaluation.roofline import count_flops_per_token, measure_gemm_rate
from splittune.job.settings import JobDirectory
from splittune.model.job_weights import load_base_weights
from splittune.protocol.messages import StepPayload

_EVENT_LOOP_PERIOD_SECONDS = 0.001


def compute_payloads(job: JobDirectory, step_count: int) -> list[StepPayload]:
    runtime = FrontRuntime(job.bundle_directory, thread_count=len(os.sched_getaffinity(0)))
    front, texts = Front(runtime.manifest, runtime.base_weights_path), PickNoteGenerator().sample_notes(100)
    steps = sample_steps(runtime.tokenizer, runtime.manifest.device, texts, step_count, seed=0)
    return [runtime.compute_payload(front, step, seed) for seed, step in enumerate(steps)]


def hold_gil(fraction: float, is_finished: threading.Event) -> None:
    """Run Python code for fraction of the time, as a server's event loop does."""
    while fraction and not is_finished.wait((1 - fraction) * _EVENT_LOOP_PERIOD_SECONDS):
        end_time = time.perf_counter() + fraction * _EVENT_LOOP_PERIOD_SECONDS
        while time.perf_counter() < end_time:
            pass


def time_round(
    engine: Engine, payloads: Sequence[StepPayload], deferred_fraction: float = 0.0
) -> dict[str, float]:
    """Run one round with consecutive phases, and return their durations in seconds."""
    token_count = sum(payload.token_count for payload in payloads)
    progress = RoundProgress(
        round_token_count=token_count, trained_token_count=0, token_budget=10**9, update_count=0
    )
    gradients, emission_times = {}, []

    def store_gradient(tile_index: int, gradient: Buffer) -> None:
        gradients[tile_index] = gradient
        emission_times.append(time.perf_counter())

    def reduce_tile(index: int) -> Buffer:
        return engine.reduce_tile(engine.store.version, index, [gradients.pop(index)], progress)

    times = [time.perf_counter()]
    engine.compute_steps(payloads, store_gradient, RoundControl(deferred_fraction=deferred_fraction))
    times.append(time.perf_counter())
    updates = engine.workers.run_tasks(reduce_tile, range(len(engine.tiles)))
    times.append(time.perf_counter())
    engine.apply_updates(dict(enumerate(updates)))
    times.append(time.perf_counter())
    engine.compute_digest()
    times.append(time.perf_counter())
    durations = (end - start for start, end in itertools.pairwise(times))
    return dict(zip(("compute", "optimizer", "apply", "digest"), durations, strict=True)) | {
        "round": times[-1] - times[0],
        "first_tile": emission_times[0] - times[0],
        "last_tile": emission_times[-1] - times[0],
    }


def measure_rounds(
    engine: Engine, payloads: Sequence[StepPayload], arguments: argparse.Namespace
) -> dict[str, float]:
    settings, is_finished = engine.settings, threading.Event()
    time_round(engine, payloads, arguments.deferred_fraction)
    limits = [measure_gemm_rate(settings.precision, settings.thread_count, 0.5)]
    threading.Thread(target=hold_gil, args=(arguments.gil_fraction, is_finished), daemon=True).start()
    rounds = [time_round(engine, payloads, arguments.deferred_fraction) for _ in range(arguments.rounds)]
    is_finished.set()
    limits.append(measure_gemm_rate(settings.precision, settings.thread_count, 0.5))

    seconds = {phase: statistics.median(row[phase] for row in rounds) for phase in rounds[0]}
    token_count, limit = sum(payload.token_count for payload in payloads), statistics.mean(limits)
    limit_seconds = token_count * count_flops_per_token(settings.architecture, settings.cut_layer) / limit
    return {
        "step_count": len(payloads),
        "token_count": token_count,
        "gemm_gflops": round(limit / 1e9),
        "compute_roofline_fraction": round(limit_seconds / seconds["compute"], 3),
        "round_roofline_fraction": round(limit_seconds / seconds["round"], 3),
        **{f"{phase}_ms": round(1000 * value, 1) for phase, value in seconds.items()},
        "peak_memory_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--steps", type=int, nargs="+", default=[256], help="steps per round")
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--precision", choices=["auto", "float32"], default="auto")
    parser.add_argument("--gil-fraction", type=float, default=0.0, help="emulated load of the event loop")
    parser.add_argument("--deferred-fraction", type=float, default=0.0, help="of the minus passes")
    arguments = parser.parse_args()

    job = JobDirectory(arguments.job_directory)
    settings = EngineSettings.from_job(job.load_settings(), arguments.threads)
    settings = dataclasses.replace(settings, precision=arguments.precision)
    payloads = compute_payloads(job, max(arguments.steps))
    with closing(Engine(settings, load_base_weights(job))) as engine:
        for step_count in arguments.steps:
            print(json.dumps(measure_rounds(engine, payloads[:step_count], arguments)), flush=True)


if __name__ == "__main__":
    main()
