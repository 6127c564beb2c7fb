"""Time back-to-back rounds of one member of a pool, with an emulated exchange, and account for its cores.

    taskset -c 0-7 python -m benchmarks.engine.round_overlap --job-directory job \\
        --steps 300 --delay-ms 50 100 200

Each tile's update is staged --delay-ms after its gradient has passed a link of 150 MB/s. The member runs the
optimizer on its share of the tiles, and commits 60 ms after the last update. Prints one JSON row for each
delay, with core-milliseconds per round: wall time for the compute threads' activities, CPU time for threads.
"""

import argparse
import asyncio
import collections
import json
import os
import resource
import threading
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from benchmarks.engine.rate import compute_payloads, hold_gil
from splittune.common.buffers import Buffer
from splittune.engine.interface import ComputeReport, RoundProgress
from splittune.engine.trainer import EngineTrainer, load_engine
from splittune.job.settings import JobDirectory
from splittune.protocol.messages import StepPayload

_LINK_BYTES_PER_SECOND = 150e6
_COMMIT_DELAY_SECONDS = 0.06
_WARMUP_ROUND_COUNT = 3
_PROGRESS = RoundProgress(
    round_token_count=1000, trained_token_count=10**6, token_budget=10**9, update_count=9
)


class EmulatedMember:
    def __init__(self, trainer: EngineTrainer, payloads: Sequence[StepPayload], member_count: int) -> None:
        self._trainer, self._payloads, self._member_count = trainer, payloads, member_count
        self._updates: dict[int, Buffer] = {}  # The other members' updates repeat those of the first round.
        self._link_free_time = 0.0
        self.version = 0
        self.reports: list[ComputeReport] = []

    async def run_rounds(self, round_count: int, delay_seconds: float, is_sequential: bool) -> None:
        earlier = previous = None
        for _ in range(round_count):
            self.reports.append(report := ComputeReport())
            await (earlier or asyncio.sleep(0))  # At most two versions are uncommitted.
            earlier = previous
            previous = asyncio.create_task(self._run_round(self.version, delay_seconds, report, previous))
            self.version += 1
            await (previous if is_sequential else report.is_step_count_final.wait())
        await previous

    async def _run_round(
        self, version: int, delay_seconds: float, report: ComputeReport, previous: asyncio.Task | None
    ) -> None:
        async def exchange_tile(index: int, gradient: Buffer) -> None:
            self._link_free_time = (
                max(self._link_free_time, time.monotonic()) + len(gradient) / _LINK_BYTES_PER_SECOND
            )
            await asyncio.sleep(self._link_free_time + delay_seconds - time.monotonic())
            if index % self._member_count == 0 or index not in self._updates:
                self._updates[index] = await self._trainer.reduce_tile(
                    version, index, [gradient] * self._member_count, _PROGRESS
                )
            self._trainer.stage_update(version + 1, index, self._updates[index])

        async with asyncio.TaskGroup() as group:
            await self._trainer.compute_steps(
                version, self._payloads, lambda *tile: group.create_task(exchange_tile(*tile)), report
            )
        await asyncio.gather(asyncio.sleep(_COMMIT_DELAY_SECONDS), previous or asyncio.sleep(0))
        await self._trainer.commit_version(version + 1)


def read_counters(member: EmulatedMember) -> collections.Counter[str]:
    """Return cumulative figures; times are in milliseconds."""
    counters = collections.Counter({"page_faults": resource.getrusage(resource.RUSAGE_SELF).ru_minflt})
    for thread in threading.enumerate():
        seconds = time.clock_gettime(time.pthread_getcpuclockid(thread.ident))
        counters[f"cpu_{thread.name.partition('_')[0].partition('-')[0]}"] += 1000 * seconds
    for report in member.reports:
        counters.update({name: 1000 * seconds for name, seconds in report.thread_seconds.items()})
    return counters


async def measure_rounds(
    member: EmulatedMember, delay_ms: float, arguments: argparse.Namespace
) -> dict[str, float]:
    await member.run_rounds(_WARMUP_ROUND_COUNT, delay_ms / 1000, arguments.sequential)
    before, first_index = read_counters(member), len(member.reports)
    task = asyncio.create_task(member.run_rounds(arguments.rounds, delay_ms / 1000, arguments.sequential))
    final_times = []
    for index in range(first_index, first_index + arguments.rounds):
        while len(member.reports) <= index:
            await asyncio.sleep(0.01)
        await member.reports[index].is_step_count_final.wait()
        final_times.append(time.monotonic())
    await task
    period_ms = 1000 * (final_times[-1] - final_times[0]) / (arguments.rounds - 1)
    busy_ms = (
        1000
        * sum(report.busy_seconds for report in member.reports[first_index + 1 :])
        / (arguments.rounds - 1)
    )
    figures = {
        name: round(value / arguments.rounds, 1) for name, value in (read_counters(member) - before).items()
    }
    return {
        "delay_ms": delay_ms,
        "period_ms": round(period_ms, 1),
        "busy_fraction": round(busy_ms / period_ms, 3),
    } | figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--job-directory", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=300, help="steps per round")
    parser.add_argument("--delay-ms", type=float, nargs="+", default=[50, 100, 200])
    parser.add_argument("--members", type=int, default=24)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--sequential", action="store_true", help="start each round after the last commit")
    parser.add_argument("--gil-fraction", type=float, default=0.0, help="emulated load of the event loop")
    arguments = parser.parse_args()

    job = JobDirectory(arguments.job_directory)
    payloads = compute_payloads(job, arguments.steps)
    if arguments.gil_fraction:
        threading.Thread(
            target=hold_gil, args=(arguments.gil_fraction, threading.Event()), daemon=True
        ).start()
    with closing(EngineTrainer(load_engine(job, arguments.threads))) as trainer, asyncio.Runner() as runner:
        member = EmulatedMember(trainer, payloads, arguments.members)
        for delay_ms in arguments.delay_ms:
            print(json.dumps(runner.run(measure_rounds(member, delay_ms, arguments))), flush=True)


if __name__ == "__main__":
    main()
