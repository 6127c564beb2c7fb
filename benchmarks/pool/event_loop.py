"""Measure the CPU time of a server's event loop at a large pool's rate, on a few cores.

    python -m benchmarks.pool.event_loop --servers 24 --rate 11000 --devices 60000 --slowdown 4 --profile

The servers, their transport, disks and etcd are real. Each server submits its devices' steps to its own
`StepService`, and its engine sleeps and returns tiles of the reference model's sizes. The servers' clocks run
--slowdown times slower, so that their event loops fit the cores; CPU times are not scaled.
"""

import argparse
import asyncio
import collections
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.support.loaded_pool import open_pool
from benchmarks.support.local_steps import LocalDevices
from benchmarks.support.slow_clock import slow_down_clock
from splittune.cli import main as cli
from splittune.engine.interface import StepScore
from splittune.engine.trainer import EngineTrainer
from splittune.replication.exchange.timeline import RoundTimeline
from splittune.server import services
from splittune.server.admission.steps import StepService
from splittune.server.rehearsal.teacher_store import TeacherStore

_SETTINGS_VARIABLE = "EVENT_LOOP_SETTINGS"
_TILE_COUNT, _GRADIENT_BYTES, _UPDATE_BYTES, _STATE_BYTES = 57, 124_932, 67_604, 100_356
_STEP_TOKENS, _BATCH_SECONDS, _SAMPLE_SECONDS = 32, 0.02, 0.002
_FORWARD_TOKENS_PER_SECOND, _GRADIENT_SECONDS, _MINUS_SECONDS, _REDUCTION_SECONDS = 40_000, 0.12, 0.3, 0.012
_WARM_UP_SECONDS, _STALL_SECONDS = 3.0, 0.015


class SleepingTrainer(EngineTrainer):
    def __init__(self, engine):
        super().__init__(engine)
        self.tile_sizes, self.fed_token_counts = [1 << 18] * _TILE_COUNT, range(1024, 1 << 20)
        self._gradient, self._update = os.urandom(_GRADIENT_BYTES), os.urandom(_UPDATE_BYTES + _STATE_BYTES)
        self._staged_counts, self._cores = collections.Counter({0: _TILE_COUNT}), asyncio.Lock()

    def stage_update(self, version, tile_index, update):
        self._staged_counts[version] += 1

    def get_state_offset(self, update):
        return _UPDATE_BYTES

    async def compute_steps(self, version, payloads, emit_gradient, report):
        async with self._cores:
            return await self._sleep_through_passes(version, payloads, emit_gradient, report)

    async def _sleep_through_passes(self, version, payloads, emit_gradient, report):
        feed, start_time = report.feed, time.monotonic()
        while True:
            await asyncio.sleep(0.03)
            step_count = len(payloads) + len(feed.steps.payloads)
            feed.computed_token_count = min(
                step_count * _STEP_TOKENS, feed.computed_token_count + int(0.03 * _FORWARD_TOKENS_PER_SECOND)
            )
            is_done = feed.steps.is_closed and feed.computed_token_count == step_count * _STEP_TOKENS
            if is_done and self._staged_counts[version] >= _TILE_COUNT:
                break
        report.set_dropped_step_count(0)
        for tile_index in reversed(range(_TILE_COUNT)):
            emit_gradient(tile_index, self._gradient)
            if tile_index % 2:
                await asyncio.sleep(2 * _GRADIENT_SECONDS / _TILE_COUNT)
        await asyncio.sleep(_MINUS_SECONDS)
        report.busy_seconds = min(time.monotonic() - start_time, step_count * _STEP_TOKENS / 25_000)
        return [StepScore(1.0, 1.0, 8.0, 4, linearized_scalar=1.0)] * step_count

    async def reduce_tile(self, version, tile_index, gradients, progress):
        await asyncio.sleep(_REDUCTION_SECONDS)
        return self._update

    async def commit_version(self, version):
        await self._run_call(lambda: None, is_write=True)

    discard_staged = advance_tiles = commit_version

    async def export_tile(self, tile_index):
        return self._update


class Profile:
    """The main thread's CPU time by function, from a sample of its stack every `_SAMPLE_SECONDS`."""

    def __init__(self):
        self.stacks, self._last_seconds = collections.Counter(), time.thread_time()
        self.stalls = []  # The samples of each long iteration of the event loop.
        self._iteration_stacks, self._loop = collections.Counter(), asyncio.get_running_loop()
        signal.signal(signal.SIGPROF, self._take_sample)
        signal.setitimer(signal.ITIMER_PROF, _SAMPLE_SECONDS, _SAMPLE_SECONDS)

    def _take_sample(self, signal_number, frame):
        names, seconds = (
            [f"{os.path.basename(frame.f_code.co_filename)}:{frame.f_lineno}"],
            time.thread_time(),
        )
        while frame and frame.f_code.co_name != "run":
            names.append(f"{os.path.basename(frame.f_code.co_filename)[:-3]}.{frame.f_code.co_name}")
            frame = frame.f_back
        self.stacks[" ".join(names)] += seconds - self._last_seconds
        if not self._iteration_stacks:
            self._loop.call_soon_threadsafe(self._end_iteration)
        self._iteration_stacks[" ".join(names)] += seconds - self._last_seconds
        self._last_seconds = time.thread_time()

    def _end_iteration(self):
        stacks, self._iteration_stacks = self._iteration_stacks, collections.Counter()
        if stacks.total() > _STALL_SECONDS:
            self.stalls.append(stacks)


async def submit_steps(steps, settings):
    """Submit this server's share of the rate, in batches like those of the front end."""
    devices, rng = LocalDevices(steps, settings["sites"], _STEP_TOKENS), random.Random(settings["index"])
    indexes = list(range(settings["index"], settings["devices"], settings["servers"]))
    idle_indexes, tasks = collections.deque(rng.sample(indexes, len(indexes))), set()

    async def submit_step(index):
        await devices.submit_step(index)
        idle_indexes.append(index)

    due_count, last_time = 0.0, time.monotonic()
    while True:
        await asyncio.sleep(_BATCH_SECONDS)
        due_count += (time.monotonic() - last_time) * settings["rate"] / settings["servers"]
        last_time = time.monotonic()
        for _ in range(min(int(due_count), len(idle_indexes))):
            tasks.add(task := asyncio.create_task(submit_step(idle_indexes.popleft())))
            task.add_done_callback(tasks.discard)
        due_count %= 1


async def measure_server(steps, settings):
    directory, ledger = Path(settings["directory"]), steps._member.ledger
    while not (directory / "start").exists():
        await asyncio.sleep(0.5)
    load = asyncio.create_task(submit_steps(steps, settings))
    await asyncio.sleep(_WARM_UP_SECONDS)
    event_seconds, record_event = [], RoundTimeline.record_event

    def record_cpu_time(timeline, name):
        if name in ("scores", "log_submitted", "commit", "acks"):
            event_seconds.append((name, time.thread_time()))
        record_event(timeline, name)

    def read_counters():
        return np.array([time.monotonic(), time.thread_time(), ledger.version, ledger.step_count])

    RoundTimeline.record_event = record_cpu_time
    start_counters, profile = read_counters(), Profile() if settings["profile"] else None
    await asyncio.sleep(settings["seconds"])
    signal.setitimer(signal.ITIMER_PROF, 0)
    result = {"counters": (read_counters() - start_counters).tolist(), "events": event_seconds}
    result |= {"stacks": profile.stacks, "stalls": profile.stalls} if profile else {}
    (directory / f"{settings['index']}.tmp").write_text(json.dumps(result))
    (directory / f"{settings['index']}.tmp").rename(directory / f"{settings['index']}.json")
    await load


def run_server(settings):
    async def set_speed(trainer, job_settings, capacity):
        capacity.set_initial_speed(25_000, 1.0)

    async def poll_member_with_load(steps):
        await asyncio.gather(poll_member(steps), measure_server(steps, settings))

    slow_down_clock(settings["slowdown"])
    services.EngineTrainer, services.warm_up_trainer = SleepingTrainer, set_speed
    TeacherStore.update_teachers = lambda *_: asyncio.sleep(0)
    poll_member, StepService.poll_member = StepService.poll_member, poll_member_with_load
    return cli.main()


def print_results(results, new_epoch_count):
    seconds, cpu_seconds, round_count, step_count = np.mean([result["counters"] for result in results], 0)
    results = sorted(results, key=lambda result: -result["counters"][1])
    phases = collections.defaultdict(list)
    for result in results:
        for (first, start), (last, end) in zip(result["events"], result["events"][1:], strict=False):
            phases[f"{first} to {last}"].append(end - start)
    summary = {
        "steps_per_second": round(step_count / seconds),
        "round_steps": round(step_count / round_count),
        "new_epochs": new_epoch_count,
        "cores": round(cpu_seconds / seconds, 4),
        "highest_cores": [round(r["counters"][1] / r["counters"][0], 3) for r in results[:4]],
        "round_milliseconds": round(1e3 * cpu_seconds / round_count, 1),
    }
    for name in ("scores to log_submitted", "commit to acks"):
        summary[name] = round(1e3 * np.median(phases[name]), 1)
    print(json.dumps(summary))
    if "stacks" in results[0]:
        stalls = [stall for result in results for stall in result["stalls"]]
        print(f"{len(stalls) / len(results) / round_count:.2f} stalls a round and server; the longest:")
        for stall in sorted(stalls, key=lambda stall: -sum(stall.values()))[:12]:
            print(f"{1e3 * sum(stall.values()):6.1f} ms {max(stall, key=stall.get)}")
        print_profile("In stalls", stalls, seconds * len(results), 20)
        print_profile("In all", [result["stacks"] for result in results], seconds * len(results), 60)
        print_profile("On the busiest server", [results[0]["stacks"]], seconds, 30)


def print_profile(title, profiles, total_seconds, row_count):
    lines, functions = collections.Counter(), collections.Counter()
    for stack, seconds in (item for profile in profiles for item in profile.items()):
        line, *names = stack.split()
        lines[f"{line} {' '.join(names[:2])}"] += seconds
        functions.update(dict.fromkeys(names, seconds))
    for unit, counts in (("function, with its callees", functions), ("line", lines)):
        print(f"{title}, by {unit}:")
        for name, seconds in counts.most_common(row_count):
            print(f"{1e3 * seconds / total_seconds:6.2f} ms/s {name}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--servers", type=int, default=24)
    parser.add_argument("--rate", type=float, default=11_000, help="steps a second")
    parser.add_argument("--devices", type=int, default=60_000)
    parser.add_argument("--sites", type=int, default=200)
    parser.add_argument("--slowdown", type=float, default=4)
    parser.add_argument("--seconds", type=float, default=8, help="on the servers' clocks")
    parser.add_argument("--profile", action="store_true")
    parser.set_defaults(job_directory=None, threads=1, zones=3, etcd_cores=0)
    arguments = parser.parse_args()
    with open_pool(arguments) as (directory, _, pool), pool.create_client() as client:
        for index, server in enumerate(pool.servers):
            settings = vars(arguments) | {"index": index, "directory": str(directory)}
            server.launcher = sys.executable, "-m", __spec__.name
            server.environment[_SETTINGS_VARIABLE] = json.dumps(settings)
            pool.start_server(index)
        client.wait_until_serving(arguments.servers, timeout_seconds=300)
        epoch = client.get_status().epoch
        (directory / "start").touch()
        paths = [directory / f"{index}.json" for index in range(arguments.servers)]
        while not all(map(Path.exists, paths)):
            pool.check_servers()
            time.sleep(0.5)
        print_results([json.loads(path.read_text()) for path in paths], client.get_status().epoch - epoch)


if __name__ == "__main__":
    encoded_settings = os.environ.get(_SETTINGS_VARIABLE)
    sys.exit(run_server(json.loads(encoded_settings)) if encoded_settings else main())
