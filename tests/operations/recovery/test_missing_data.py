"""The step history, the pinned checkpoint and the held-out curve cannot be recomputed."""

import asyncio
import os

from splittune.cli.main import main
from splittune.common.durability import hash_file
from splittune.operations.client import OperatorClient
from splittune.protocol.control import SetPaused
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings
from tests.faults.test_history_handover import check_removal
from tests.operations.recovery.test_backup import destroy_pool, run_backup, run_restore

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


def erase_second_and_third_steps(deployment, index):
    with (deployment.get_data_directory(index) / "history-00000000").open("r+b") as file:
        file.seek(STEP_RECORD_DTYPE.itemsize + 8)
        file.write(bytes(2 * (STEP_RECORD_DTYPE.itemsize + 8)))


async def delete_key(deployment, key):
    prefix = f"/splittune/{deployment.job.load_settings().job_id}/"
    async with EtcdMetadataStore(EtcdSettings(endpoints=deployment.etcd.endpoints, prefix=prefix)) as store:
        assert await store.get(key)
        await store.delete(key)


def test_lost_history_gives_a_warning_and_a_backup_that_states_the_gap(deployment, tmp_path, capsys):
    with deployment.create_client() as client:
        deployment.wait_for_progress()
        client.execute_command(SetPaused(True))
        records = client.read_steps(1, client.get_version().step_count)
        for index in range(3):
            erase_second_and_third_steps(deployment, index)
        deployment.wait_until(lambda: "missing_history" in list_warning_kinds(client), "the warning")
        assert run_backup(deployment, tmp_path / "backup").missing_step_ranges == [(2, 3)]
        assert "The history lacks 2 steps between 2 and 3" in capsys.readouterr().out
        (tmp_path / "run" / "history").mkdir(parents=True)
        options = f"--job-directory={deployment.job.path}", f"--url={deployment.pool.urls[0]}"
        assert main(["verify", str(tmp_path / "run"), *options]) == 3

        destroy_pool(deployment)
        assert run_restore(deployment, tmp_path / "backup") == 0
        deployment.start_servers()
        deployment.wait_until(lambda: "missing_history" in list_warning_kinds(client), "the warning")
        assert client.read_steps(4, len(records)).tobytes() == records[3:].tobytes()
        assert deployment.pool.stop_server(0) == 0


def test_reported_gap_does_not_excuse_steps_that_one_read_has_missed(deployment, tmp_path, monkeypatch):
    read_stored_steps, failed_reads = OperatorClient.read_stored_steps, [True]

    def read_without_holder(client, first_step_number, count):
        steps = read_stored_steps(client, first_step_number, count)
        return steps.take_steps([len(steps) - 1]) if failed_reads and failed_reads.pop() else steps

    with deployment.create_client() as client:
        deployment.wait_for_progress()
        client.execute_command(SetPaused(True))
        for index in range(3):
            erase_second_and_third_steps(deployment, index)
        deployment.wait_until(lambda: "missing_history" in list_warning_kinds(client), "the warning")
    monkeypatch.setattr(OperatorClient, "read_stored_steps", read_without_holder)

    assert run_backup(deployment, tmp_path / "backup").missing_step_ranges == [(2, 3)]
    assert not failed_reads


def test_permanent_gap_blocks_only_the_removal_of_servers_that_may_hold_it(create_deployment, capsys):
    deployment = create_deployment(server_count=4, device_count=1)
    deployment.start_training()
    deployment.stop_devices(deployment.devices)
    deployment.kill_servers([3])
    for index in range(4):
        erase_second_and_third_steps(deployment, index)
    with deployment.create_client([0]) as client:
        deployment.wait_until(lambda: len(client.get_status().gap_confirming_member_ids) == 3, "the gap")
        assert check_removal(deployment, 0, "server-3") == 1
        assert "server-3 may hold some of the 2 steps" in capsys.readouterr().out

        deployment.start_servers()
        deployment.wait_until(lambda: "server-3" in client.get_status().gap_confirming_member_ids, "the gap")
        assert deployment.pool.stop_server(3) == 0
        deployment.wait_until(
            lambda: check_removal(deployment, 0, "server-3", "--accept-missing-steps") == 0,
            "the removal check",
        )
        assert "records of 2 steps" in capsys.readouterr().err
        assert "missing_history" in list_warning_kinds(client)


def test_start_on_an_empty_directory_does_not_permit_the_removal_of_the_last_copy(
    create_deployment, tmp_path, capsys
):
    deployment = create_deployment(server_count=3, device_count=1)
    deployment.start_training()
    deployment.stop_devices(deployment.devices)
    deployment.kill_servers(range(3))
    for index in range(2):
        erase_second_and_third_steps(deployment, index)
    deployment.get_data_directory(2).rename(tmp_path / "unmounted")
    deployment.start_servers()
    with deployment.create_client([0]) as client:
        deployment.wait_until(lambda: "server-2" in client.get_status().gap_confirming_member_ids, "the gap")
    deployment.kill_servers([2])
    deployment.wait_for_members(range(2))

    option = "--accept-missing-steps"
    deployment.wait_until(lambda: check_removal(deployment, 0, "server-2", option) == 0, "an approval")
    capsys.readouterr()
    assert check_removal(deployment, 0, "server-2") == 1
    assert f"lacks 2 steps, which any stopped disk may hold; pass {option}" in capsys.readouterr().out


def test_heldout_curve_survives_a_restore_and_the_loss_of_its_key(create_deployment, tmp_path):
    def read_curve():
        return client.get_status().health.heldout_curve

    deployment = create_deployment(server_count=2, device_count=0)
    (tmp_path / "heldout.txt").write_text("bin 4 is empty\n")
    deployment.pool.servers[1].extra_arguments = [f"--heldout={tmp_path / 'heldout.txt'}"]
    deployment.start_servers()
    with deployment.create_client() as client:
        curve = deployment.wait_until(read_curve, "a point")
        deployment.wait_until((deployment.get_data_directory(0) / "heldout_curve").exists, "the copy")
        deployment.pool.servers[1].extra_arguments = []
        deployment.kill_servers(range(2))
        asyncio.run(delete_key(deployment, "heldout_curve"))
        deployment.start_servers()
        assert deployment.wait_until(read_curve, "the saved curve") == curve

        run_backup(deployment, tmp_path / "backup")
        destroy_pool(deployment)
        assert run_restore(deployment, tmp_path / "backup") == 0
        deployment.start_servers()
        assert deployment.wait_until(read_curve, "the restored curve") == curve


def test_lost_pinned_checkpoint_gives_a_warning_and_a_backup_that_says_so(create_deployment, tmp_path):
    deployment = create_deployment(server_count=2, device_count=0)
    deployment.start_servers()
    with deployment.create_client() as client:
        client.pin_checkpoint()
        for index in range(2):
            deployment.server_faults[index].set_faults(blocked_copy="pinned checkpoint")
        for index in range(2):  # A rename is atomic, although the server may be writing a temporary file.
            (deployment.get_data_directory(index) / "checkpoints").rename(tmp_path / f"lost-{index}")
        assert "missing_checkpoint" in list_warning_kinds(client)
    assert run_backup(deployment, tmp_path / "backup").is_pinned_checkpoint_missing


def test_corrupt_pinned_checkpoint_is_repaired_without_a_read(create_deployment):
    deployment = create_deployment(server_count=2, device_count=0)
    deployment.start_servers()
    with deployment.create_client() as client:
        pinned = client.pin_checkpoint()
    for index in range(2):  # Without the first repair, the second write would destroy the last copy.
        path = deployment.get_data_directory(index) / "checkpoints" / f"{pinned.sha256}.safetensors"
        with path.open("r+b") as file:
            file.write(bytes(8))
        corrupt_path = path.with_suffix(".corrupt")
        deployment.wait_until(lambda: corrupt_path.exists() and path.exists(), "the repair")  # noqa: B023
        assert hash_file(path) == pinned.sha256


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
