"""The parent process of one shard. It imports no PyTorch, loads the bundle once and forks the workers.

`fleet.run_fleet` starts this module, writes `FleetSettings` to its stdin and reads `ShardMessage` lines.
"""

import functools
import math
import resource
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import psutil

from splittune.common.errors import SplittuneError
from splittune.common.machine import count_usable_cores
from splittune.device import FrontRuntime
from splittune.emulation.fleet.device_worker import run_device_worker
from splittune.emulation.fleet.load_generator import run_load_worker
from splittune.emulation.fleet.machine_load import LoadSampler
from splittune.emulation.fleet.planning import plan_slots
from splittune.emulation.fleet.report import FleetIdentity, ShardReport, StageCounters
from splittune.emulation.fleet.runner import ShardMessage
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.supervision import StallTimeouts, Worker, supervise_workers
from splittune.emulation.fleet.worker_table import EmulatedDevice, WorkerTable
from splittune.job.settings import JobDirectory
from splittune.protocol.events import AckEvent, read_events

_MIN_DEVICES_PER_LOAD_WORKER = 250


def run_shard(settings: FleetSettings, report_progress: Callable[[int], None]) -> ShardReport:
    """Run the shard to its end. Call it only in a process without other threads, because it forks."""
    runtime = FrontRuntime(JobDirectory(Path(settings.job_directory)).bundle_directory)
    if settings.max_passes_per_note is not None:
        replace = msgspec.structs.replace
        device_settings = replace(runtime.manifest.device, max_passes_per_note=settings.max_passes_per_note)
        runtime.manifest = replace(runtime.manifest, device=device_settings)
    runtime.load_base_front()
    slots = plan_slots(settings, runtime.manifest.device)
    workers: dict[str, Worker] = {}
    if settings.load_source == "device_processes":
        for visits in slots:
            workers[visits[0].credential.id] = functools.partial(run_device_worker, settings, runtime, visits)
    else:
        worker_count = min(count_usable_cores(), math.ceil(len(slots) / _MIN_DEVICES_PER_LOAD_WORKER))
        for index in range(worker_count):
            workers[f"load worker {index}"] = functools.partial(
                run_load_worker, settings, runtime, slots[index::worker_count]
            )
    if (thread_count := psutil.Process().num_threads()) > 1:
        raise SplittuneError(
            f"the fleet's parent process has {thread_count=}; expected 1, because a lock that another thread "
            "holds during a fork stays locked in the child"
        )
    table = WorkerTable(len(workers))
    sampler = LoadSampler(table, settings.workload.list_window_times() if settings.workload else ())

    def handle_progress(step_count: int) -> None:
        sampler.sample_if_due()
        report_progress(step_count)

    errors = supervise_workers(settings, workers, table, handle_progress, StallTimeouts())
    machine_loads = sampler.list_loads()
    stages = count_stages(settings, [visit for visits in slots for visit in visits], table.start_time)
    return ShardReport(
        fleet=FleetIdentity(
            job_id=runtime.manifest.job_id,
            load_source=settings.load_source,
            device_count=settings.device_count,
            first_device_index=settings.first_device_index,
            shard_count=settings.shard_count,
            workload=settings.workload,
            step_count=settings.step_count,
            start_time=settings.start_time,
            seed=settings.seed,
        ),
        shard_index=settings.shard_index,
        device_count=len(slots),
        stages=stages,
        cpu_seconds=float(table.rows["cpu_seconds"].sum()),
        private_bytes=int(table.rows["private_bytes"].sum()),
        errors=errors,
        machine_loads=machine_loads,
    )


def count_stages(
    settings: FleetSettings, devices: Sequence[EmulatedDevice], start_time: float
) -> list[StageCounters]:
    """Return the counters of the run that started at start_time, from the schedule and the event logs."""
    workload = settings.workload
    stage_seconds = workload.stage_seconds if workload else math.inf
    if workload:
        stages = [
            StageCounters(
                start_time=(stage_start := start_time + index * stage_seconds),
                window_start_time=stage_start + workload.warmup_seconds,
                window_end_time=stage_start + workload.warmup_seconds + workload.duration_seconds,
            )
            for index in range(len(workload.stage_rates))
        ]
    else:
        stages = [
            StageCounters(start_time=start_time, window_start_time=start_time, window_end_time=math.inf)
        ]

    def find_stage(unix_seconds: float) -> StageCounters:
        return stages[min(int((unix_seconds - start_time) / stage_seconds), len(stages) - 1)]

    last_ack_time = start_time
    for device in devices:
        for step in device.steps:
            due_time = start_time + step.due_time
            find_stage(due_time).add_due_step(device.credential.site, due_time)
    for device_id, site in {device.credential.id: device.credential.site for device in devices}.items():
        event_path = settings.get_event_path(device_id)  # Absent if the worker failed early.
        for event in read_events(event_path) if event_path.exists() else ():
            due_time = event.due_time if isinstance(event, AckEvent) else event.time
            if due_time < start_time:
                continue
            find_stage(due_time).add_event(site, event)
            if workload is None and isinstance(event, AckEvent):
                stages[0].add_due_step(site, due_time)
                last_ack_time = max(last_ack_time, event.time)
    if workload is None:
        stages[0].window_end_time = last_ack_time
    return stages


def _send_message(message: ShardMessage) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(message) + b"\n")
    sys.stdout.buffer.flush()


if __name__ == "__main__":
    _, _file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (_file_limit, _file_limit))
    try:
        _send_message(run_shard(msgspec.json.decode(sys.stdin.read(), type=FleetSettings), _send_message))
    except (SplittuneError, OSError) as error:
        _send_message(str(error))
