import pytest

from splittune.device import Device, DeviceOptions
from tests.device.fake_pool import FakePool
from tests.support.jobs import copy_tiny_job

NOTES = [f"pallet {index} short in aisle {index % 17}" for index in range(200)]


@pytest.fixture
def pool(tmp_path):
    pool = FakePool(copy_tiny_job(tmp_path / "job", device={"max_passes_per_note": 2}))
    with pool.run_server():
        yield pool


@pytest.fixture
def events():
    return []


@pytest.fixture
def open_device(pool, tmp_path, events):
    def open_device(directory_name="state", notes=NOTES, **options):
        device_options = DeviceOptions(on_event=events.append, **options)
        return Device(pool.urls, pool.credential, tmp_path / directory_name, notes, options=device_options)

    return open_device
