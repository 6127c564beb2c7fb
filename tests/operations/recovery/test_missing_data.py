"""The step history and the pinned checkpoint cannot be recomputed, so their copies are accounted for."""

import os
import shutil

from splittune.cli.main import main
from splittune.protocol.control import SetPaused
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from tests.operations.recovery.test_backup import destroy_pool, run_backup, run_restore

# A server that cannot download a checkpoint while the file in its first argument exists.
BLOCKED_SERVER = """
import os, sys
from splittune.cli.main import main
from splittune.server.checkpoints import CheckpointStore

async def download_file(self, peer, sha256, download=CheckpointStore._download_file):
    return not os.path.exists(sys.argv[1]) and await download(self, peer, sha256)

CheckpointStore._download_file = download_file
sys.exit(main(sys.argv[2:]))
"""

# A server whose pin takes so long that every copy exceeds its lifetime before the command commits.
SLOW_PIN_SERVER = """
import asyncio, os, pathlib, sys
from splittune.cli.main import main
from splittune.replication.member import Member

async def execute_command(self, command, execute=Member.execute_command):
    for path in pathlib.Path(sys.argv[1]).rglob("checkpoints/*.safetensors"):
        os.utime(path, (0, 0))
    await asyncio.sleep(3)
    return await execute(self, command)

Member.execute_command = execute_command
sys.exit(main(sys.argv[2:]))
"""


def list_warning_kinds(client):
    return [warning.kind for warning in client.get_status().warnings]


def test_lost_history_gives_a_warning_and_a_backup_that_states_the_gap(deployment, tmp_path, capsys):
    with deployment.create_client() as client:
        deployment.wait_for_progress()
        client.execute_command(SetPaused(True))
        records = client.read_steps(1, client.get_version().step_count)
        for index in range(3):
            with (deployment.get_data_directory(index) / "history-00000000").open("r+b") as file:
                file.seek(STEP_RECORD_DTYPE.itemsize + 8)
                file.write(bytes(2 * (STEP_RECORD_DTYPE.itemsize + 8)))
        deployment.wait_until(lambda: "missing_history" in list_warning_kinds(client), "the warning")
        assert run_backup(deployment, tmp_path / "backup").missing_step_ranges == [(2, 3)]
        assert "The history lacks 2 steps between 2 and 3" in capsys.readouterr().out

        destroy_pool(deployment)
        assert run_restore(deployment, tmp_path / "backup") == 0
        deployment.start_servers()
        deployment.wait_until(lambda: "missing_history" in list_warning_kinds(client), "the warning")
        assert client.read_steps(4, len(records)).tobytes() == records[3:].tobytes()
        assert deployment.pool.stop_server(0) == 0


def test_removal_and_stop_wait_for_copies_of_the_pinned_checkpoint(create_deployment, tmp_path, capsys):
    def check_removal():
        credential_path = deployment.pool.secrets.operator_credential_path
        url = deployment.pool.urls[2]
        return main(["check-removal", "server-1", f"--url={url}", f"--credential={credential_path}"])

    def is_blocked_by_checkpoint_alone():
        return check_removal() and ": the pinned checkpoint has copy_count=1" in capsys.readouterr().out

    deployment = create_deployment(server_count=2, device_count=1)
    deployment.start_training()
    with deployment.create_client() as client:
        client.pin_checkpoint()
    block_path = deployment.directory / "block-checkpoint"
    block_path.touch()
    for _ in range(2):
        server = deployment.pool.servers[deployment.add_server()]
        server.launcher = (server.launcher[0], "-c", BLOCKED_SERVER, str(block_path))
    deployment.start_servers()
    deployment.kill_servers([1])
    deployment.wait_for_members([0, 2, 3])
    deployment.wait_until(is_blocked_by_checkpoint_alone, "the blocker")

    old_server = deployment.pool.servers[0]
    old_server.process.terminate()
    deployment.wait_until(lambda: "delaying the stop" in old_server.log_path.read_text(), "the delay")
    block_path.unlink()
    assert deployment.pool.stop_server(0) == 0
    deployment.wait_until(lambda: check_removal() == 0, "the removal check")

    block_path.touch()
    for index in (2, 3):
        shutil.rmtree(deployment.get_data_directory(index) / "checkpoints")
    with deployment.create_client([2]) as client:
        assert "missing_checkpoint" in list_warning_kinds(client)
    assert run_backup(deployment, tmp_path / "backup").is_pinned_checkpoint_missing


def test_slow_pin_keeps_its_copies_and_an_old_unpinned_file_expires(create_deployment):
    deployment = create_deployment(device_count=1)
    server = deployment.pool.servers[0]
    server.launcher = (server.launcher[0], "-c", SLOW_PIN_SERVER, str(deployment.directory))
    deployment.start_training()
    with deployment.create_client([0]) as client:
        pinned = client.pin_checkpoint()
    directories = [deployment.get_data_directory(index) / "checkpoints" for index in range(3)]
    paths = [directory / f"{pinned.sha256}.safetensors" for directory in directories]
    assert [path.exists() for path in paths] == [True] * 3

    unpinned_path = directories[0] / f"{'0' * 64}.safetensors"
    unpinned_path.touch()
    os.utime(unpinned_path, (0, 0))
    deployment.wait_until(lambda: not unpinned_path.exists(), "the expiry")
    assert paths[0].exists()
