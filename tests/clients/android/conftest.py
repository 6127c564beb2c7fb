import contextlib

import pytest

from tests.clients.android.driver import Jvm
from tests.device.fake_pool import FakePool
from tests.support.jobs import copy_tiny_job


@pytest.fixture(scope="module")
def jvm():
    with Jvm() as jvm:
        yield jvm


@pytest.fixture
def pool(tmp_path):
    pool = FakePool(copy_tiny_job(tmp_path / "job"))
    with pool.run_server():
        yield pool


@pytest.fixture
def open_device(jvm, pool, tmp_path):
    """Returns a function that opens a device of pool, which is configured with its first URL."""

    def open_device(name="device", notes=(), **settings):
        device = devices.enter_context(
            jvm.open_device(tmp_path / name, pool.urls[:1], pool.credential, **settings)
        )
        device.addNotes(list(notes))
        return device

    with contextlib.ExitStack() as devices:
        yield open_device
