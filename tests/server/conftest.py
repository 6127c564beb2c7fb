import itertools

import pytest

from splittune.emulation.pool.local_pool import LocalPool
from splittune.operations.client import OperatorClient
from tests.support.jobs import copy_tiny_job
from tests.support.programs import block_full_extra
from tests.support.raw_devices import TIMEOUT_SECONDS, RawDevice

_device_numbers = itertools.count()


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pool")
    job = copy_tiny_job(
        directory / "job",
        training={"token_budget": 10**9},
        pool={"max_staleness_versions": 8, "min_round_seconds": 0.01, "peer_timeout_seconds": 5.0},
    )
    heldout_path = directory / "heldout.txt"
    heldout_path.write_text("bin 4 is empty\npallet 12 is damaged\n")
    with LocalPool(job, directory / "pool", server_count=3) as pool:
        environment = block_full_extra(directory / "blocked")
        for server in pool.servers:
            server.environment = environment
            server.extra_arguments = [f"--heldout={heldout_path}"]
        pool.start_servers()
        yield pool


@pytest.fixture
def operator(pool):
    with OperatorClient(pool.urls, pool.operator_credential, TIMEOUT_SECONDS) as client:
        yield client


@pytest.fixture
def create_device(pool):
    devices = []

    def create_device(site="", server_index=0):
        devices.append(RawDevice(pool.job, pool.urls[server_index], f"device-{next(_device_numbers)}", site))
        return devices[-1]

    yield create_device
    for device in devices:
        device.connection.close()


@pytest.fixture
def device(create_device):
    return create_device()
