"""Rehearsal with real server processes and real devices, and its failures."""

import asyncio
import contextlib
import platform
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec
import numpy as np
import psutil
import pytest

from splittune.device import Device, DeviceOptions
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.pool.local_pool import LocalPool
from splittune.engine.rehearsal import teacher_files
from splittune.engine.rehearsal.planner import Rehearsal
from splittune.engine.rehearsal.teacher import StepOrigin
from splittune.job.pool_settings import PoolSettings
from splittune.job.server_cost import estimate_server_cost
from splittune.job.settings import apply_overrides
from splittune.job.training_settings import TrainingSettings
from splittune.model.generation import estimate_generation_bytes
from splittune.operations.verification.pool_evidence import fetch_pool_evidence
from splittune.operations.verification.report import PromiseOutcome
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.checkpoint_catalog import SavedCheckpoint
from splittune.protocol.control import RevertWeights, SetRevoked, SetSettings, SetSiteLimit
from splittune.protocol.messages import RefusalCause
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, REHEARSAL_SITE
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.server.admission.device_states import DeviceAdmission
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.interface import RequestError
from splittune.server.rehearsal.submission import RehearsalService
from splittune.server.rehearsal.teacher_store import TeacherStore, count_missing_bytes
from tests.engine.rehearsal.test_planner import FakeTeacher
from tests.support.instruction_levels import build_level_environment
from tests.support.jobs import copy_tiny_job
from tests.support.rounds import ScoredStep, build_update


def test_pool_rehearses_an_absent_site_across_a_crash_and_deep_verification_repeats_it(tmp_path):
    job = copy_tiny_job(
        tmp_path / "job",
        device={"mean_step_tokens": 100, "max_step_tokens": 128, "max_passes_per_note": 100},
        pool={"min_round_seconds": 0.01, "peer_timeout_seconds": 5.0},
    )
    (tmp_path / "history").mkdir()

    def train_site(site, step_count):
        def train_device(index):
            device_id = f"{site}-{index}"
            options = DeviceOptions(
                event_path=tmp_path / "history" / f"{device_id}.jsonl", keep_payloads=True
            )
            credential = pool.secrets.issue_credential(device_id, site)
            notes = PickNoteGenerator().generate_notes(index, 50)
            with Device(pool.urls, credential, tmp_path / device_id, notes, options=options) as device:
                assert device.train(step_count) == step_count

        with ThreadPoolExecutor(2) as executor:
            list(executor.map(train_device, range(2)))
        steps = fetch_pool_evidence(client).steps
        return steps[steps["device_key"] >= REHEARSAL_DEVICE_KEYS.start]

    with (
        LocalPool(job, tmp_path / "pool", server_count=2, thread_count=1) as pool,
        pool.create_client() as client,
    ):
        if platform.machine() == "x86_64":  # The two servers then generate different steps from one seed.
            pool.servers[1].environment = pool.servers[1].environment | build_level_environment("sse2")
        pool.start_servers()
        assert len(train_site("day", 70)) == 0
        assert any(len(set(train_site("night", 30)["member_rank"])) == 2 for _ in range(40))
        children = psutil.Process(pool.servers[1].get_process().pid).children()
        pool.kill_server(1)
        assert psutil.wait_procs(children, timeout=30)[1] == []
        pool.start_server(1)
        pool.wait_until_ready()
        earlier_count = len(train_site("night", 1))
        assert any(len(set(train_site("night", 30)[earlier_count:]["member_rank"])) == 2 for _ in range(40))
        steps = train_site("night", 1)
        origins = map(StepOrigin.from_bytes, steps["payload_hash"][steps["member_rank"] == 1].tolist())
        assert len({origin.version for origin in origins}) == 1  # The restart has kept the teacher.
        assert client.get_status().device_count == 4
        report = verify_run(tmp_path, job.path, client=client, is_deep=True)

    assert set(report.verdicts.values()) == {PromiseOutcome.PASSED}, report


@pytest.mark.parametrize("has_defect", [False, True])
def test_neither_an_eviction_nor_a_defect_of_rehearsal_stops_the_server(tmp_path, caplog, has_defect):
    # A member learns of its eviction from the record before its supervisor makes it stop serving.
    status = SimpleNamespace(member_id="evicted", members=[SimpleNamespace(member_id="other")])
    member = SimpleNamespace(
        is_serving=True,
        ledger=Ledger("job", 100),
        get_status=lambda: None if has_defect else status,
    )
    scheduler = SimpleNamespace(
        round_observers=[],
        is_draining=False,
        is_demoted=False,
        capacity=SimpleNamespace(round_token_budget=100),
    )
    settings = SimpleNamespace(training=TrainingSettings(rehearsal_ratio=1))

    async def report_round():
        task = asyncio.create_task(
            RehearsalService(
                SimpleNamespace(settings=settings), tmp_path, member, None, scheduler
            ).submit_steps()
        )
        scheduler.round_observers[0](SimpleNamespace(local_token_count=0, records=member.ledger.last_records))
        await asyncio.wait([task], timeout=0.05)
        assert task.cancel(), task.exception()

    asyncio.run(report_round())

    assert ("rehearsal failed" in caplog.text) == has_defect


class StubTeacher(FakeTeacher):
    is_ready = True

    def poll_step(self, timeout_seconds):
        return (StepOrigin(self.version, 0, 0), self.take_step()[1]) if self.is_ready else None


class FakeServer:
    """One of two members, whose rounds never take its generated steps. It is also its own `PoolReader`."""

    weight_bytes, is_held = 16, False

    def __init__(self, directory):
        self.directory, self.updates, self.last_record = directory, [], np.arange(8)
        self.settings = copy_tiny_job(directory / "job").load_settings()

    @contextlib.asynccontextmanager
    async def hold_latest(self):
        weights, self.is_held = (await self.read_weights()).weights, True
        try:
            yield self.ledger, SimpleNamespace(shapes={"head": (4,)}, get_weights=lambda _: weights)
        finally:
            self.is_held = False

    async def check_directory(self):
        pass

    async def read_weights(self):
        weights = {"head": np.full(4, self.ledger.version, np.float32)}
        return SimpleNamespace(pool_version=self.ledger, weights=weights)

    async def read_steps(self, *_, skip_missing):
        return self.last_record

    def run_process(
        self, day_round_count=40, commands=(), day_loss=3.0, round_fill=0.3, missed_round_count=0
    ):
        """Replay the log. Commit rounds of two sites, then commands, then 20 rounds of one site.

        Then replay missed_round_count rounds without a report, and commit a last one.
        Return the teacher's version of each generated step.
        """
        ledger = self.ledger = Ledger("job", 10**9)
        for update in self.updates:
            ledger.apply_update(update)
        status = SimpleNamespace(member_id="0", members=[SimpleNamespace(member_id=name) for name in "01"])
        member = SimpleNamespace(is_serving=True, ledger=ledger, get_status=lambda: status)
        day, night = (
            [ScoredStep(f"{site}-{index}", site, loss) for index in range(20)]
            for site, loss in (("day", day_loss), ("night", 3.0))
        )

        async def run_rounds():
            get_time = asyncio.get_running_loop().time
            scheduler = self.scheduler = StepScheduler(PoolSettings(), 32, "", random.Random(0), get_time)
            scheduler.capacity.round_token_budget = 10 * 32 / round_fill
            front = SimpleNamespace(settings=self.settings)
            task = asyncio.create_task(
                RehearsalService(front, self.directory, member, self, scheduler).submit_steps()
            )
            missed_indexes = range(day_round_count + 20, day_round_count + 20 + missed_round_count)
            for round_index in range(missed_indexes.stop + bool(missed_indexes)):
                if round_index == day_round_count:
                    ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", list(commands))))
                    scheduler.sites.set_limits(ledger.control.site_steps_per_second)
                steps = night + day * (round_index < day_round_count)
                self.updates.append(msgspec.msgpack.encode(build_update(ledger, steps)))
                ledger.apply_update(self.updates[-1])
                if round_index in missed_indexes:
                    continue
                scheduler.round_observers[0](
                    SimpleNamespace(local_token_count=0, records=ledger.last_records)
                )
                for _ in range(50):
                    await asyncio.sleep(0)
                ledger.update_statistics()
            task.cancel()
            return [
                StepOrigin.from_bytes(step.payload_hash).version for step in scheduler.queue.pop_steps(10**9)
            ]

        with contextlib.closing(asyncio.new_event_loop()) as loop:
            loop.time = lambda: 1000.0
            return loop.run_until_complete(run_rounds())


@pytest.fixture
def server(monkeypatch, tmp_path, caplog):
    async def call_function(function, *arguments):
        return function(*arguments)

    monkeypatch.setattr("splittune.engine.rehearsal.planner.Teacher", StubTeacher)
    monkeypatch.setattr("splittune.server.rehearsal.submission._DEVICES_PER_MEMBER", 64)
    monkeypatch.setattr(asyncio, "to_thread", call_function)
    yield FakeServer(tmp_path)
    assert not any("rehearsal failed" in record.message for record in caplog.get_records("call"))


@pytest.mark.parametrize(
    ("commands", "day_loss", "round_fill", "expected_count"),
    [
        ([], 3.0, 0.3, 64),
        ([SetRevoked(["day-0", "day-1"]), SetSiteLimit("day", 5)], 3.0, 0.3, 64),
        ([SetSiteLimit("day", 0)], 3.0, 0.3, 0),
        ([SetRevoked([f"day-{index}" for index in range(20)])], 3.0, 0.3, 0),
        ([], 12.0, 0.3, 0),
        ([SetSiteLimit(REHEARSAL_SITE, 0)], 3.0, 0.3, 0),
        ([SetSiteLimit(REHEARSAL_SITE, 0.001)], 3.0, 0.3, 2),
        ([], 3.0, 1.0, 64),
        ([SetSettings({"training.rehearsal_ratio": 0.0})], 3.0, 0.3, 0),
    ],
    ids=["absent", "limited", "paused", "revoked", "outlying", "all-paused", "all-limited", "peak", "off"],
)
def test_rehearsal_follows_operator_commands_and_load(server, commands, day_loss, round_fill, expected_count):
    assert len(server.run_process(40, commands, day_loss, round_fill)) == expected_count


def test_operator_can_start_rehearsal_in_a_job_without_it(server):
    server.settings = apply_overrides(server.settings, {"training": {"rehearsal_ratio": 0}})

    assert server.run_process() == []
    server.updates.append(
        msgspec.msgpack.encode(LedgerUpdate(b"", [SetSettings({"training.rehearsal_ratio": 0.35})]))
    )
    assert len(server.run_process()) == 64


@pytest.mark.parametrize(("memory_bytes", "disk_bytes"), [(0, 10**12), (10**12, 0)])
def test_rehearsal_needs_either_spare_memory_or_disk_space(server, monkeypatch, memory_bytes, disk_bytes):
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=memory_bytes))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=disk_bytes))

    assert len(server.run_process()) == 64


@pytest.mark.parametrize("commands", [[], [SetSiteLimit(REHEARSAL_SITE, 1)]], ids=["default", "limited"])
def test_devices_are_deferred_while_the_teacher_lags_unless_rehearsal_is_limited(
    server, monkeypatch, commands
):
    monkeypatch.setattr(StubTeacher, "is_ready", False)
    server.run_process(commands=commands)
    device = DeviceAdmission(device_id="night-0", device_key=1, site="night")

    assert server.scheduler.can_admit_next_step(device) == bool(commands)
    with contextlib.nullcontext() if commands else pytest.raises(RequestError) as raised:
        server.scheduler.admit_step(device, 1, 0)
    assert commands or raised.value.reply.cause is RefusalCause.OVERLOADED


def test_returning_server_does_not_rehearse_for_the_rounds_that_it_missed(server, monkeypatch):
    rehearsals = []

    def create_rehearsal(*arguments):
        rehearsals.append(Rehearsal(*arguments))
        return rehearsals[-1]

    monkeypatch.setattr("splittune.server.rehearsal.submission.Rehearsal", create_rehearsal)
    server.run_process(missed_round_count=50)

    [rehearsal] = rehearsals
    member_tokens_per_round = rehearsal.token_ratio * 20 * 32 / 2
    assert 0 < rehearsal.due_token_count < 20 * member_tokens_per_round


def test_restart_keeps_the_teacher_until_its_site_returns(server):
    [version] = set(server.run_process())

    assert server.run_process(day_round_count=0) == [version] * 64

    server.run_process(day_round_count=40, commands=[SetSiteLimit("day", 0)])
    assert list((server.directory / "rehearsal").iterdir()) == []


@pytest.mark.parametrize("is_undone", [False, True])
def test_revert_discards_a_teacher_that_it_has_undone(server, is_undone):
    [version] = set(server.run_process())
    checkpoint = SavedCheckpoint(version=version - is_undone, sha256="")
    versions = server.run_process(day_round_count=0, commands=[RevertWeights(checkpoint, checkpoint, 1)])

    assert (version in versions) != is_undone and versions


@pytest.mark.parametrize("fault", ["other_history", "damaged_weights", "damaged_index"])
def test_restart_replaces_a_teacher_that_it_cannot_trust(server, fault):
    [version] = set(server.run_process())
    [path] = server.directory.glob("rehearsal/*.safetensors")
    if fault == "other_history":
        server.last_record += 1
    else:
        damaged_path = path if fault == "damaged_weights" else path.with_name("teachers.json")
        damaged_path.write_bytes(damaged_path.read_bytes()[:-1] + b"\xff")

    assert min(server.run_process(day_round_count=0)) > version
    assert not path.exists()


@pytest.mark.parametrize("memory_bytes", [0, 10**12])
def test_stalled_disk_holds_no_version(monkeypatch, tmp_path, memory_bytes):
    server, is_stalled, is_resumed = FakeServer(tmp_path), threading.Event(), threading.Event()
    server.ledger, rehearsal = Ledger("job", 1), SimpleNamespace(needs_teacher=True, teacher_count=0)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=memory_bytes))
    monkeypatch.setattr(teacher_files, "create_directory", lambda _: (is_stalled.set(), is_resumed.wait()))

    async def add_teacher():
        task = asyncio.create_task(
            TeacherStore(rehearsal, tmp_path, server.settings, server).update_teachers(1)
        )
        try:
            async with asyncio.timeout(30):
                while server.is_held or not is_stalled.is_set():
                    await asyncio.sleep(0.01)
        finally:
            task.cancel()
            is_resumed.set()

    asyncio.run(add_teacher())


def test_teacher_leaves_the_memory_that_a_lightly_loaded_server_has_not_used_yet(monkeypatch, tmp_path):
    settings = copy_tiny_job(tmp_path / "job").load_settings()
    peak_bytes, weight_bytes = estimate_server_cost(settings).memory_bytes, 10**6
    available_bytes = weight_bytes + estimate_generation_bytes(settings)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=available_bytes))

    def count_at(resident_bytes, teacher_count):
        monkeypatch.setattr(psutil.Process, "memory_info", lambda _: SimpleNamespace(rss=resident_bytes))
        return count_missing_bytes(settings, weight_bytes, teacher_count)

    assert count_at(peak_bytes, 0) == 0
    assert count_at(peak_bytes - 1000, 0) == 1000
    assert count_at(peak_bytes, 1) > 0
