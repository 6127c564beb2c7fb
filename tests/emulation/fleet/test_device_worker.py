import gc

from splittune.device import DeviceOptions, FrontRuntime
from splittune.device.replay.front import Front
from splittune.emulation.fleet.device_worker import Slot
from splittune.emulation.fleet.planning import plan_slots
from splittune.emulation.fleet.settings import FleetSettings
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
    slot.follow_schedule(0.0, lambda: None)

    assert count_fronts() == initial_count + 1
    slot.close()
