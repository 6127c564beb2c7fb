"""The body of one emulated handheld: a production `Device`, driven by a schedule or a count."""

import contextlib
import dataclasses
import functools
import gc
import time
from collections.abc import Callable, Mapping, Sequence

from splittune.common.errors import SplittuneError
from splittune.device import Device, DeviceOptions, FrontRuntime, StepStatus
from splittune.device.state import DeviceState
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.worker_table import EmulatedDevice, WorkerTable

# Every device records a digest at exit. A sample also does so earlier, as evidence for P3 while it runs.
_DEVICES_PER_DIGEST_SAMPLE = 16


class _FleetDevice(Device):
    def connect(self) -> None:
        """Connect and fetch the servers' URLs, if the device was given its state."""
        self._retry_operation(lambda session: None)


class Slot:
    """Runs consecutive visits, with one open device at a time. Call `close` when done."""

    def __init__(
        self,
        settings: FleetSettings,
        runtime: FrontRuntime,
        visits: Sequence[EmulatedDevice],
        options: DeviceOptions,
        states: Mapping[str, DeviceState] | None = None,
    ) -> None:
        """states replaces the notes, front and ack log of each device id."""
        self._states = states
        self._settings = settings
        self._runtime = runtime
        self._visits = visits
        self._options = options
        self._has_earlier_run = settings.get_event_path(visits[0].credential.id).exists()
        self.device = self._open_device(visits[0])

    def connect_early(self) -> None:
        """Connect and restore the first device's acks, unless it is to connect at its first step.

        It warms up in either case: a handheld has its own CPU for that, and emulated ones would queue.
        """
        if self._visits[0].is_connected_early:
            # A server answers 16 history requests at a time, so thousands of empty ones delay the start.
            if self._states is None or self._has_earlier_run:
                self.device.synchronize()
            else:
                self.device.connect()
        self.device.warm_up()

    def follow_schedule(
        self, start_time: float, record_ack: Callable[[], None], record_start: Callable[[float], None]
    ) -> None:
        """record_start receives the delay of each step that did not wait for the previous step's ack."""
        idle_count, idle_time = 0, 0.0
        for visit in self._visits:
            if visit is not self._visits[0]:
                self.close()
                self.device = self._open_device(visit)
            for step in visit.steps:
                _sleep_until(due_time := start_time + step.due_time)
                if idle_time <= due_time:
                    record_start(max(0.0, time.time() - due_time))
                if (elapsed_seconds := time.time() - start_time) < step.skip_time:
                    result = self.device.run_step(due_time, step.abandon_time - elapsed_seconds)
                    idle_time = time.time()
                    if result.status is StepStatus.ACKED:
                        record_ack()
                    idle_count += result.status is StepStatus.IDLE
        if idle_count:
            raise SplittuneError(
                f"{idle_count} steps had no note below the pass limit; give the fleet more notes"
            )

    def close(self) -> None:
        if hasattr(self, "device"):  # Absent if opening the next device failed.
            self.device.close()
            del self.device
        if self._states is None:
            gc.collect()  # Reference cycles would keep each departed device's front in memory.

    def _open_device(self, visit: EmulatedDevice) -> _FleetDevice:
        settings, device_id = self._settings, visit.credential.id
        options = dataclasses.replace(
            self._options,
            event_path=settings.get_event_path(device_id),
            keep_payloads=settings.keep_payloads,
            tcp_segment_bytes=settings.tcp_segment_bytes,
        )
        directory = settings.get_data_directory(device_id)
        state = None if self._states is None else self._states[device_id]
        device = _FleetDevice(
            visit.urls, visit.credential, directory, runtime=self._runtime, options=options, state=state
        )
        if state is None:
            note_ids = device.add_notes(visit.load_notes(device.step_count))
            device.remove_notes(set(device.get_note_ids()).difference(note_ids))  # Those of an earlier run.
        return device


def run_device_worker(
    settings: FleetSettings,
    runtime: FrontRuntime,
    visits: Sequence[EmulatedDevice],
    table: WorkerTable,
    worker_index: int,
) -> None:
    options = DeviceOptions(record_periodic_digests=worker_index % _DEVICES_PER_DIGEST_SAMPLE == 0)
    with contextlib.closing(Slot(settings, runtime, visits, options)) as slot:
        slot.connect_early()
        if settings.step_count is None:
            with table.join_run(worker_index) as start_time:
                slot.follow_schedule(
                    start_time,
                    functools.partial(table.record_ack, worker_index),
                    functools.partial(table.record_start, worker_index),
                )
        else:
            shard_step_count = len(range(settings.shard_index, settings.step_count, settings.shard_count))
            _run_closed_loop(slot.device, shard_step_count, table, worker_index)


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
