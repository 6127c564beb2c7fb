"""The body of one emulated handheld's process: a production `Device`, driven by a schedule or a count."""

import time

from splittune.device import Device, DeviceOptions, FrontRuntime, StepStatus
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.worker_table import EmulatedDevice, WorkerTable

# Every device records a digest at exit. A sample also does so earlier, as evidence for P3 while it runs.
_DEVICES_PER_DIGEST_SAMPLE = 16


def run_device_worker(
    settings: FleetSettings,
    runtime: FrontRuntime,
    emulated: EmulatedDevice,
    table: WorkerTable,
    worker_index: int,
) -> None:
    options = DeviceOptions(
        event_path=settings.get_event_path(emulated.credential.id),
        keep_payloads=settings.keep_payloads,
        tcp_segment_bytes=settings.tcp_segment_bytes,
        record_periodic_digests=worker_index % _DEVICES_PER_DIGEST_SAMPLE == 0,
    )
    data_directory = settings.get_data_directory(emulated.credential.id)
    with Device(
        emulated.urls,
        emulated.credential,
        data_directory,
        emulated.load_notes(),
        runtime=runtime,
        options=options,
    ) as device:
        device.synchronize()
        if settings.step_count is None:
            _follow_schedule(device, emulated, table, worker_index)
        else:
            shard_step_count = len(range(settings.shard_index, settings.step_count, settings.shard_count))
            _run_closed_loop(device, shard_step_count, table, worker_index)


def _follow_schedule(device: Device, emulated: EmulatedDevice, table: WorkerTable, worker_index: int) -> None:
    with table.join_run(worker_index) as start_time:
        for step in emulated.list_steps(start_time):
            _sleep_until(step.due_time)
            if (now := time.time()) < step.skip_time:
                result = device.run_step(step.due_time, step.abandon_time - now)
                table.rows["step_count"][worker_index] += result.status is StepStatus.ACKED


def _run_closed_loop(device: Device, total_step_count: int, table: WorkerTable, worker_index: int) -> None:
    row = table.rows[worker_index]
    row["claimed_count"] = row["step_count"] = device.step_count
    with table.join_run(worker_index) as start_time:
        _sleep_until(start_time)
        status = StepStatus.ACKED
        while status is StepStatus.ACKED and table.claim_step(worker_index, total_step_count):
            status = device.run_step().status
            row["claimed_count"] = row["step_count"] = device.step_count


def _sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0.0, unix_seconds - time.time()))
