import contextlib
import gc
import time

import pytest

from splittune.common.errors import SplittuneError
from splittune.device import DeviceOptions, FrontRuntime
from splittune.device.replay.front import Front
from splittune.emulation.fleet.device_worker import Slot
from splittune.emulation.fleet.load_generator import _PrecomputedState
from splittune.emulation.fleet.planning import plan_slots
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.fleet.workload import DueStep, Workload
from tests.device.fake_pool import FakePool
from tests.support.jobs import copy_tiny_job


def count_fronts():
    return sum(type(value) is Front for value in gc.get_objects())


def test_slot_holds_one_front_however_many_devices_have_left(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    settings = FleetSettings(
        job_directory=str(job.path),
        output_directory=str(tmp_path),
        urls=["https://127.0.0.1:1"],  # The visits have no steps, so nothing connects.
        device_count=4,
        step_count=1,
    )
    runtime = FrontRuntime(job.bundle_directory)
    visits = [visit for [visit] in plan_slots(settings, runtime.manifest.device)]
    gc.collect()
    initial_count = count_fronts()

    slot = Slot(settings, runtime, visits, DeviceOptions())
    slot.follow_schedule(0.0, lambda: None, lambda delay_seconds: None)

    assert count_fronts() == initial_count + 1
    slot.close()


def run_scheduled_steps(pool, directory, step_count, **options):
    """Run one device whose steps are all due, and return its number of acks."""
    settings = FleetSettings(
        job_directory=str(pool.job.path),
        output_directory=str(directory),
        urls=pool.urls,
        device_count=1,
        workload=Workload(stage_rates=(1.0,), duration_seconds=step_count, min_interval_seconds=1.0),
        **options,
    )
    runtime, acks = FrontRuntime(pool.job.bundle_directory), []
    [[visit]] = plan_slots(settings, runtime.manifest.device)
    visit.steps[:] = [DueStep(due_time=0, skip_time=600, abandon_time=600) for _ in visit.steps]
    with contextlib.closing(Slot(settings, runtime, [visit], DeviceOptions(sync_writes=False))) as slot:
        slot.follow_schedule(time.time(), lambda: acks.append(True), lambda delay_seconds: None)
    return len(acks)


@pytest.fixture
def pool(tmp_path):
    settings = {"max_passes_per_note": 1, "mean_step_tokens": 200}
    pool = FakePool(copy_tiny_job(tmp_path / "job", device=settings))
    with pool.run_server():
        yield pool


def test_continued_fleet_has_enough_generated_notes(pool, tmp_path):
    assert [run_scheduled_steps(pool, tmp_path, 15) for _ in range(12)] == [15] * 12


def test_steps_without_notes_are_reported_as_an_error(pool, tmp_path):
    (path := tmp_path / "notes.txt").write_text("only note\n")
    with pytest.raises(SplittuneError, match="2 steps had no note"):
        run_scheduled_steps(pool, tmp_path, 3, notes_path=str(path))


def test_load_generator_reads_the_history_only_of_a_device_that_has_run_before(pool, tmp_path):
    settings = FleetSettings(
        job_directory=str(pool.job.path),
        output_directory=str(tmp_path),
        urls=pool.urls,
        device_count=1,
        step_count=1,
    )
    runtime = FrontRuntime(pool.job.bundle_directory)
    [visits] = plan_slots(settings, runtime.manifest.device)
    for _ in range(2):
        states = {visits[0].credential.id: _PrecomputedState([])}
        with contextlib.closing(Slot(settings, runtime, visits, DeviceOptions(), states)) as slot:
            slot.connect_early()

    assert [name for _, name in pool.requests] == ["job", "job", "history"]
