"""Checkpoints on a server whose disk has space only for the round log."""

import shutil
import sys

from splittune.common.durability import hash_file
from splittune.emulation.pool.local_pool import LocalPool
from splittune.operations.client import OperatorClient
from splittune.operations.downloads import download_file
from tests.server.test_process import wait_until
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import RawDevice

# The first argument is a symbolic link whose target is the free bytes that the checkpoints' disk reports.
LAUNCHER_SOURCE = """
import pathlib, sys, types
from splittune.cli.main import main
from splittune.server.checkpoints import store
def get_disk_usage(_):
    return types.SimpleNamespace(free=int(pathlib.Path(sys.argv[1]).readlink().name))
store.shutil = types.SimpleNamespace(disk_usage=get_disk_usage)
sys.exit(main(sys.argv[2:]))
"""


def test_checkpoint_neither_delays_a_join_nor_takes_the_space_of_the_log(tmp_path):
    job = copy_tiny_job(tmp_path / "job", pool={"peer_timeout_seconds": 3.0})
    pool = LocalPool(job, tmp_path / "pool", server_count=3, thread_count=1, min_copy_count=3)
    server, download_path = pool.servers[2], tmp_path / "download"

    def set_free_bytes(free_bytes):
        (tmp_path / "next").symlink_to(str(free_bytes))
        (tmp_path / "next").replace(tmp_path / "free")

    def has_warning():
        return any(warning.kind == "low_checkpoint_copy_count" for warning in client.get_status().warnings)

    with pool, pool.create_client() as client:
        pool.start_servers()
        device = RawDevice(job, pool.urls[0], "device")
        device.take_step()
        pinned = client.pin_checkpoint()
        path = server.data_directory / "checkpoints" / f"{pinned.sha256}.safetensors"
        size_bytes = path.stat().st_size
        pool.kill_server(2)
        shutil.rmtree(server.data_directory)
        set_free_bytes(size_bytes)
        server.launcher = sys.executable, "-c", LAUNCHER_SOURCE, str(tmp_path / "free")

        pool.start_server(2)

        pool.wait_until_ready(60)
        assert device.take_step().step_number == 2
        wait_until(has_warning)

        set_free_bytes(2 * size_bytes)  # Enough for a temporary file.
        with OperatorClient([server.url], pool.operator_credential) as server_client:
            download_file(server_client, f"/checkpoint/{pinned.version}", download_path)
        assert hash_file(download_path) == pinned.sha256
        wait_until(lambda: not any(path.parent.iterdir()))

        set_free_bytes(10**12)
        wait_until(lambda: path.exists() and not has_warning())
        device.connection.close()
