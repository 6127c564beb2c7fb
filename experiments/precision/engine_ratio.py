"""Compare the CPU time of a pool member's round between source trees (journal/2001).

    taskset -c 0-3 python -m experiments.precision.engine_ratio --job-directory job old/src src

A round packs a new version, computes the steps, reduces a member's share of the tiles, and commits. Each tree
runs in its own process, and may be as old as release 0.3.1. A ratio is the first tree's time over another's.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

_MEMBER_COUNT = 24


def serve_rounds(arguments: argparse.Namespace) -> None:
    """Run a round for each line of stdin, and print its CPU time."""
    from splittune.device import FrontRuntime
    from splittune.device.replay.front import Front
    from splittune.emulation.fleet.pick_notes import PickNoteGenerator
    from splittune.emulation.fleet.workload import sample_steps
    from splittune.engine.engine import Engine
    from splittune.engine.engine_settings import EngineSettings
    from splittune.engine.interface import RoundProgress
    from splittune.engine.scheduler import RoundControl
    from splittune.job.settings import JobDirectory
    from splittune.model.job_weights import load_base_weights

    job = JobDirectory(arguments.job_directory)
    runtime = FrontRuntime(job.bundle_directory, thread_count=1)
    front, texts = Front(runtime.manifest, runtime.base_weights_path), PickNoteGenerator().sample_notes(100)
    steps = sample_steps(runtime.tokenizer, runtime.manifest.device, texts, arguments.steps, seed=0)
    payloads = [runtime.compute_payload(front, step, seed) for seed, step in enumerate(steps)]
    token_count = sum(payload.token_count for payload in payloads)
    progress = RoundProgress(
        round_token_count=token_count, trained_token_count=0, token_budget=10**9, update_count=0
    )
    settings = EngineSettings.from_job(job.load_settings(), len(os.sched_getaffinity(0)))
    engine, gradients = Engine(settings, load_base_weights(job)), {}
    engine.compute_steps(payloads, gradients.__setitem__)
    updates = [engine.reduce_tile(0, index, [gradients[index]], progress) for index in sorted(gradients)]
    options = {"deferred_fraction": arguments.deferred_fraction} if arguments.deferred_fraction else {}
    for version, _ in enumerate(sys.stdin, 1):
        start_time = time.process_time()
        for index, update in enumerate(updates):
            engine.store.stage_update(version, index, update)
        engine.compute_steps(payloads, gradients.__setitem__, RoundControl(version, **options))
        for index in range(version % _MEMBER_COUNT, len(updates), _MEMBER_COUNT):
            engine.reduce_tile(version, index, [gradients[index]] * _MEMBER_COUNT, progress)
        engine.store.commit_version(version)
        print(time.process_time() - start_time, flush=True)
    engine.close()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("sources", type=Path, nargs="*", help="directories that contain the package")
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=256, help="steps per round")
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--deferred-fraction", type=float, default=0.0, help="of the minus passes")
    parser.add_argument(
        "--concurrent",
        action="store_true",
        help="run the trees' rounds together; on one core, for less noise",
    )
    arguments = parser.parse_args()
    if not arguments.sources:
        return serve_rounds(arguments)

    options = ("job_directory", "steps", "deferred_fraction")
    command = [
        sys.executable,
        __file__,
        *(f"--{key.replace('_', '-')}={vars(arguments)[key]}" for key in options),
    ]
    processes = [
        subprocess.Popen(
            command,
            env=os.environ | {"PYTHONPATH": str(source)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        for source in arguments.sources
    ]
    rounds: list[list[float]] = []
    for _ in range(1 + arguments.rounds):  # The first is a warm-up.
        rounds.append([])
        for group in [processes] if arguments.concurrent else [[process] for process in processes]:
            for process in group:
                print(file=process.stdin, flush=True)
            rounds[-1] += [float(process.stdout.readline()) for process in group]
    for index, (source, process) in enumerate(zip(arguments.sources, processes, strict=True)):
        process.communicate()
        ratios = [seconds[0] / seconds[index] for seconds in rounds[1:]]
        row = {
            "source": str(source),
            "cpu_seconds": round(statistics.median(seconds[index] for seconds in rounds[1:]), 3),
            "ratio_quartiles": [round(value, 3) for value in statistics.quantiles(ratios)],
        }
        print(json.dumps(row))


if __name__ == "__main__":
    main()
