"""A real pool whose rounds and checkpoints outlast the clients' timeouts, as those of a large model do."""

import asyncio
import sys
from types import SimpleNamespace

import aiohttp
import pytest

from splittune.cli.main import main
from splittune.device import Device, DeviceOptions
from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.events import SubmitEvent
from splittune.server.peers import REPLICA_PATH, PeerClient
from tests.support.jobs import copy_tiny_job

# A peer hashes its copy twice, which takes longer than the request timeout between servers.
SLOW_SERVER_SCRIPT = """
import contextlib, sys, time
from splittune.cli.main import main
from splittune.common import durability
from splittune.job.pool_settings import PoolSettings

def hash_slowly(path, hash_file=durability.hash_file):
    time.sleep(3 * (path.parent.name == "checkpoints"))
    return hash_file(path)

durability.hash_file = hash_slowly
PoolSettings.get_request_timeout_seconds = lambda settings: 5.0
with contextlib.suppress(ImportError):
    from splittune.server.api import progress
    progress._MIN_BYTES_PER_SECOND = 1
sys.exit(main())
"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    directory = tmp_path_factory.mktemp("slow-pool")
    settings = {"target_round_seconds": 2.0, "min_round_seconds": 2.0, "peer_timeout_seconds": 5.0}
    job = copy_tiny_job(directory / "job", pool=settings)
    with LocalPool(job, directory / "pool", server_count=2) as pool:
        for server in pool.servers:
            server.launcher = (sys.executable, "-c", SLOW_SERVER_SCRIPT)
        pool.start_servers()
        yield pool


def test_device_uploads_each_step_once(pool, tmp_path):
    events, notes = [], [f"pallet {index} is short" for index in range(200)]
    options = DeviceOptions(on_event=events.append, min_request_timeout_seconds=0.5)
    with Device(
        pool.urls, pool.secrets.issue_credential("device"), tmp_path, notes, options=options
    ) as device:
        for _ in range(3):
            device.run_step()

    assert [event.sequence for event in events if isinstance(event, SubmitEvent)] == [1, 2, 3]


def test_pin_outlasts_the_timeouts_of_the_client_and_the_peers(pool):
    arguments = [f"--url={pool.urls[0]}", f"--credential={pool.secrets.operator_credential_path}"]

    assert main(["pin", *arguments, "--timeout-seconds=4"]) == 0

    for server in pool.servers:
        assert len(list(server.data_directory.rglob("checkpoints/*.safetensors"))) == 1


def test_failed_copy_is_not_confirmed(pool):
    async def request_copy():
        peers = PeerClient(pool.secrets, lambda: pool.secrets.create_peer_contexts()[0])
        try:
            async with peers.send_request(
                "PUT",
                SimpleNamespace(peer_address=pool.servers[0].peer_address),
                f"{REPLICA_PATH}/{'0' * 64}",
                60,
            ):
                pass
        finally:
            await peers.close()

    with pytest.raises(aiohttp.ClientPayloadError):
        asyncio.run(request_copy())
