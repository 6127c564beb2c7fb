"""The generations of checkpoints that a pool keeps without an operator."""

import asyncio
import contextlib
import json
import shutil
import time
from types import SimpleNamespace

import pytest

from splittune.cli.main import main
from splittune.common.durability import hash_file
from splittune.emulation.pool.local_pool import LocalPool
from splittune.protocol.checkpoint_catalog import MAX_GENERATION_COUNT, SavedCheckpoint
from splittune.protocol.control import (
    JobControl,
    RecordRollback,
    SetAccessConfirmed,
    SetPaused,
    apply_command,
    get_catalog,
)
from splittune.replication.interface import PoolUnavailableError
from splittune.server.checkpoints.generations import GenerationKeeper
from tests.server.api.test_operator_api import predict_token
from tests.server.test_process import wait_until
from tests.simulation.event_loop import VirtualTimeLoop
from tests.support.jobs import copy_tiny_job
from tests.support.raw_devices import RawDevice

DAY_SECONDS = 86_400


def test_good_version_can_still_be_exported_after_further_training_and_a_lost_disk(tmp_path, capsys):
    job = copy_tiny_job(tmp_path / "job", pool={"automatic_pin_seconds": 0.2, "peer_timeout_seconds": 3.0})
    pool = LocalPool(job, tmp_path / "pool", server_count=4, thread_count=1)

    def run_command(*arguments):
        capsys.readouterr()
        credential_option = f"--credential={pool.secrets.operator_credential_path}"
        exit_code = main([*arguments, f"--url={pool.urls[0]}", credential_option, "--json"])
        output = capsys.readouterr()
        return output.err if exit_code else json.loads(output.out)

    def export_model(name, *options):
        run_command(
            "export", f"--job-directory={job.path}", f"--output-directory={tmp_path / name}", *options
        )
        return hash_file(tmp_path / name / "model.safetensors")

    def save_generation():
        step_number = device.take_step().step_number
        wait_until(lambda: any(entry.step_count == step_number for entry in client.list_checkpoints()))

    with pool, pool.create_client() as client:
        pool.start_servers()
        device = RawDevice(job, pool.urls[0], "device")
        save_generation()
        run_command("checkpoints", "--name", str(client.list_checkpoints()[0].version), "first")
        save_generation()
        good_model, good = export_model("good"), client.list_checkpoints()[-1]
        for _ in range(3):
            save_generation()
        wait_until(lambda: [entry.generation for entry in client.list_checkpoints()] == [None, 2, 4, 5])

        index = next(i for i, server in enumerate(pool.servers) if i and server.member_id in good.holder_ids)
        pool.kill_server(index)
        shutil.rmtree(pool.servers[index].data_directory)
        wait_until(lambda: [len(entry.holder_ids) for entry in client.list_checkpoints()] == [3] * 4)

        assert export_model("kept", f"--checkpoint={good.version}") == good_model != export_model("latest")
        assert export_model("first", "--checkpoint=first") != good_model != export_model("pin", "--pinned")
        assert not predict_token(device, device.build_payload().plus).is_pinned
        run_command("pin", f"--checkpoint={good.version}")
        assert predict_token(device, device.build_payload().plus).version == good.version
        assert "is pinned" in run_command("checkpoints", f"--delete={good.version}")
        assert "must not be a number" in run_command("checkpoints", "--name", "first", "12")
        assert len(run_command("checkpoints", "--delete=first")["checkpoints"]) == 3
        assert "no checkpoint has the name" in run_command("checkpoints", "--delete=first")
        wait_until(lambda: len(list(pool.directory.rglob("checkpoints/*"))) == 9)
        device.connection.close()


class FakePool:
    """Stands for the members and the replicators of three servers, in virtual time."""

    def __init__(self, loop):
        self.loop, self.tasks = loop, []
        self.ledger = SimpleNamespace(version=0, step_count=0, control=JobControl(token_budget=1))
        self.lost_generations, self.full_member_ids = set(), set()
        self.restart_servers()

    def restart_servers(self, downtime_days=0):
        self.stop_servers()
        self.run_days(downtime_days, is_training=False)
        servers = [FakeServer(self, member_id) for member_id in "abc"]
        keepers = [GenerationKeeper(server, server, DAY_SECONDS) for server in servers]
        self.tasks = [self.loop.create_task(keeper.maintain_generations()) for keeper in keepers]

    def stop_servers(self):
        assert all(task.cancel() for task in self.tasks)
        self.tasks = []
        self.loop.run_until_complete(asyncio.sleep(0))

    def apply_command(self, command):
        self.ledger.version += 1
        self.ledger.control = apply_command(self.ledger.control, command, self.ledger.version)

    def run_days(self, day_count, is_training=True):
        """Return the numbers of the generations afterwards."""
        for _ in range(round(24 * day_count)):
            self.ledger.step_count += is_training
            self.ledger.version += is_training
            self.loop.run_until_complete(asyncio.sleep(DAY_SECONDS / 24))
        return [entry.generation for entry in get_catalog(self.ledger.control).checkpoints]


class FakeServer:
    is_serving = True

    def __init__(self, pool, member_id):
        self.pool, self.ledger, self.member_id = pool, pool.ledger, member_id

    def get_status(self):
        return SimpleNamespace(
            member_id=self.member_id, members=[SimpleNamespace(member_id=n) for n in "abc"]
        )

    def get_rollback_evidence(self):
        return self.ledger.control.rollback_evidence

    async def execute_command(self, command):
        self.pool.apply_command(command)

    @contextlib.asynccontextmanager
    async def save_latest(self):
        if self.member_id in self.pool.full_member_ids:
            raise PoolUnavailableError("no space")
        ledger = self.ledger
        yield SavedCheckpoint(
            version=ledger.version, sha256="", step_count=ledger.step_count, unix_time=time.time()
        )

    async def confirm_copies(self, checkpoint):
        if checkpoint.generation in self.pool.lost_generations:
            raise PoolUnavailableError("no copy")


@pytest.fixture
def fake_pool():
    with contextlib.closing(VirtualTimeLoop()) as loop:
        pool = FakePool(loop)
        yield pool
        pool.stop_servers()


def test_pool_keeps_generations_of_one_two_four_and_eight_days(fake_pool):
    assert fake_pool.run_days(17) == [8, 12, 14, 15, 16]


@pytest.mark.parametrize("cause", ["idle", "pause", "rollback", "downtime"])
def test_time_without_training_expires_no_generation(fake_pool, cause):
    assert fake_pool.run_days(4.5) == [2, 3, 4]
    if cause == "pause":
        fake_pool.apply_command(SetPaused(True))
    elif cause == "rollback":
        fake_pool.apply_command(RecordRollback(previous_timeline=None, timeline=1, evidence="a later ticket"))

    if cause == "downtime":
        fake_pool.restart_servers(downtime_days=100)
    else:  # An idle pool saves its last steps once.
        assert fake_pool.run_days(40, is_training=False) == ([2, 4, 5] if cause == "idle" else [2, 3, 4])

    fake_pool.apply_command(SetPaused(False))
    fake_pool.apply_command(SetAccessConfirmed())
    assert fake_pool.run_days(0.25)[0] == 2


def test_restarts_and_jumps_of_the_wall_clock_do_not_change_the_schedule(fake_pool, monkeypatch):
    for index in range(18):
        monkeypatch.setattr(time, "time", lambda index=index: 1e9 + 1e8 * (index % 2))
        fake_pool.restart_servers()
        generations = fake_pool.run_days(0.25)

    assert generations == [2, 3, 4]


def test_generation_stays_while_its_successor_lacks_copies(fake_pool):
    fake_pool.lost_generations = {2}
    assert fake_pool.run_days(4.5) == [1, 2, 3, 4]

    assert fake_pool.run_days(2) == [4, 5, 6]


def test_count_stays_bounded_although_every_other_generation_is_lost(fake_pool):
    fake_pool.lost_generations = set(range(0, 100, 2))

    assert max(len(fake_pool.run_days(1)) for _ in range(70)) <= 2 * MAX_GENERATION_COUNT


def test_another_member_saves_for_one_with_a_full_disk(fake_pool):
    fake_pool.full_member_ids = {"a", "b"}
    assert fake_pool.run_days(4.5) == [2, 3, 4]

    fake_pool.full_member_ids.add("c")

    assert fake_pool.run_days(10) == [2, 3, 4]
    assert get_catalog(fake_pool.ledger.control).timer.failure_count >= 3
