"""The rate and latency of `Device.suggest` on one server that trains, and its effect on the acks.

    unshare --map-root-user --net python -m benchmarks.pool.completions --job-directory JOB \
        --train train.jsonl --heldout heldout.jsonl --step-rate 600 --word-rate 0 --word-rate 100

Real devices, each with a share of the training notes, ask for three words after three letters of a held-out
word. Words are due at random times, and latency runs from then. Their packets cross a delayed link. The
training load has precomputed activations, and uses the loopback. Prepare the job from an export of a trained
model, whose searches are those of real use.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import queue
import random
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.support.lossy_link import REMOTE_HOST, open_lossy_link
from splittune.common.secrets import SecretsDirectory
from splittune.device import Device, FrontRuntime
from splittune.device.completion.front_rows import FrontRows, TokenPath
from splittune.device.replay.front import Front
from splittune.emulation.pool.local_pool import SPLITTUNE_COMMAND, LocalPool
from splittune.emulation.pool.processes import ProcessGroup, pin_to_cores
from splittune.job.settings import JobDirectory
from splittune.notes.reader import read_notes

_START_SECONDS = 15.0  # For the devices and the fleet to load.
_WARMUP_SECONDS = 8.0
_NOTE_SHARE_COUNT = 32
_REUSED_WORD_COUNT = 100  # Of each process. The server still computes each of them again.


def reuse_front_rows(front_seconds: float) -> None:
    """Make the devices of this process, whose fronts are equal, sleep instead of computing a row again."""
    compute_rows, known_rows = FrontRows._compute_rows, {}

    def compute_unknown_rows(self: FrontRows, front: Front, paths: list[TokenPath]) -> None:
        if all(path in known_rows for path in paths):
            self._rows = {path: known_rows[path] for path in paths}
            time.sleep(front_seconds)
        else:
            compute_rows(self, front, paths)
            known_rows.update(self._rows)

    FrontRows._compute_rows = compute_unknown_rows  # type: ignore[method-assign]


def run_typists(
    arguments: argparse.Namespace, url: str, directory: Path, index: int, rate: float, start_time: float
) -> list[tuple[float, bool, bool]]:
    """Return each measured word's latency, whether the model answered, and whether it was suggested."""
    job, rng = JobDirectory(arguments.job_directory), random.Random(index)
    train, heldout = (
        [note.text for note in read_notes(path)] for path in (arguments.train, arguments.heldout)
    )
    words = [
        (" ".join([*text.split()[:position], word[:3]]), word)
        for text in heldout
        for position, word in enumerate(text.split())
        if len(word) > 3
    ]
    if arguments.front_seconds is not None:
        reuse_front_rows(arguments.front_seconds)
        words = rng.sample(words, _REUSED_WORD_COUNT)
    runtime, idle_devices = FrontRuntime(job.bundle_directory), queue.SimpleQueue[Device]()

    def type_word(due_time: float, text: str, word: str) -> tuple[float, bool, bool]:
        device = idle_devices.get()
        result = device.suggest(text)
        idle_devices.put(device)
        return time.time() - due_time, result.source == "model", word in dict(result.words)

    with ExitStack() as stack:
        for number in range(index * arguments.devices, (index + 1) * arguments.devices):
            credential = SecretsDirectory(job.secrets_directory).issue_credential(f"typist-{number}")
            notes = train[index::_NOTE_SHARE_COUNT][: arguments.own_notes]
            device = stack.enter_context(
                Device(url, credential, directory / credential.id, notes, runtime=runtime)
            )
            device.suggest("", timeout_seconds=None)
            idle_devices.put(device)
        executor, futures, due_time = (
            stack.enter_context(ThreadPoolExecutor(arguments.devices)),
            [],
            start_time,
        )
        while (
            due_time := due_time + rng.expovariate(rate)
        ) < start_time + _WARMUP_SECONDS + arguments.seconds:
            time.sleep(max(0.0, due_time - time.time()))
            future = executor.submit(type_word, due_time, *rng.choice(words))
            futures += [future] * (due_time >= start_time + _WARMUP_SECONDS)
        return [future.result() for future in futures]


def measure_stage(
    arguments: argparse.Namespace, pool: LocalPool, url: str, step_rate: float, word_rate: float
) -> dict[str, object]:
    start_time, process_count = time.time() + _START_SECONDS, arguments.processes if word_rate else 0
    with (
        tempfile.TemporaryDirectory() as directory,
        pool.create_client() as client,
        ProcessGroup() as group,
        ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor,
    ):
        command = [
            *(*SPLITTUNE_COMMAND, "fleet", "--json", "--load-generator", f"--url={pool.urls[0]}"),
            *(f"--job-directory={pool.job.path}", f"--output-directory={directory}/fleet"),
            *(f"--notes={arguments.train}", f"--rate={step_rate}", f"--start-time={start_time}"),
            *(f"--devices={round(3 * step_rate)}", f"--first-device={random.randrange(10**6)}"),
            *(f"--warmup-seconds={_WARMUP_SECONDS}", f"--duration-seconds={arguments.seconds}"),
        ]
        fleet = group.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        futures = [
            executor.submit(
                run_typists, arguments, url, Path(directory), index, word_rate / process_count, start_time
            )
            for index in range(process_count)
        ]
        readings = []
        for seconds in (0, arguments.seconds):
            time.sleep(max(0.0, start_time + _WARMUP_SECONDS + seconds - time.time()))
            figures = client.get_status().servers[0].figures
            assert figures is not None
            readings.append(msgspec.structs.asdict(figures.completions))
        results = np.array([row for future in futures for row in future.result()]).reshape(-1, 3)
        [stage] = json.loads(fleet.communicate()[0])["stages"]
    report: dict[str, object] = {"offered_words_per_second": word_rate, "training": stage}
    if word_rate:
        latencies = results[results[:, 1] > 0, 0]
        report |= {
            "model_words_per_second": len(latencies) / arguments.seconds,
            "fallback_fraction": 1 - results[:, 1].mean(),
            "model_p50_p90_p99_seconds": np.percentile(latencies, [50, 90, 99]).round(3).tolist(),
            "right_word_fraction": results[:, 2].mean(),
            "server_per_second": {
                name: round((value - readings[0][name]) / arguments.seconds, 2)
                for name, value in readings[1].items()
                if name.endswith(("_count", "_seconds"))
            },
        }
    return report


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name in ("--job-directory", "--train", "--heldout"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument(
        "--server-cores", type=int, default=8, help="the first ones; the load gets the others"
    )
    parser.add_argument("--step-rate", type=float, action="append", required=True, help="of the stages")
    parser.add_argument("--word-rate", type=float, action="append", required=True, help="with each step rate")
    parser.add_argument("--round-trip-seconds", type=float, default=0.04)
    parser.add_argument("--loss", type=float, default=0.0, help="fraction of the typists' packets")
    parser.add_argument("--processes", type=int, default=4, help="of typists")
    parser.add_argument("--devices", type=int, default=12, help="in each process")
    parser.add_argument("--own-notes", type=int, default=300, help="of each device")
    parser.add_argument(
        "--front-seconds",
        type=float,
        help="for few load cores: repeat words, and sleep this long for a known tree",
    )
    parser.add_argument("--seconds", type=float, default=30.0, help="measured time of each stage")
    arguments = parser.parse_args()

    cores, job = sorted(os.sched_getaffinity(0)), JobDirectory(arguments.job_directory)
    with (
        pin_to_cores(cores[arguments.server_cores :]),
        open_lossy_link(arguments.round_trip_seconds, arguments.loss),
        tempfile.TemporaryDirectory() as directory,
        LocalPool(
            job, Path(directory), server_count=1, thread_count=arguments.server_cores, is_temporary=True
        ) as pool,
    ):
        [server], url = pool.servers, pool.urls[0].replace("127.0.0.1", REMOTE_HOST)
        server.cores = cores[: arguments.server_cores]
        server.extra_arguments = [f"--listen=0.0.0.0:{url.rpartition(':')[2]}", f"--advertise-url={url}"]
        pool.start_servers()
        for rates in itertools.product(arguments.step_rate, arguments.word_rate):
            print(json.dumps(measure_stage(arguments, pool, url, *rates)), flush=True)


if __name__ == "__main__":
    main()
