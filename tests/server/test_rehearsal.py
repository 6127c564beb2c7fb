"""Rehearsal with real server processes and real devices, and its failures."""

import asyncio
import platform
import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec
import psutil
import pytest

from splittune.device import Device, DeviceOptions
from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.pool.local_pool import LocalPool
from splittune.job.pool_settings import PoolSettings
from splittune.job.server_cost import estimate_server_cost
from splittune.job.training_settings import TrainingSettings
from splittune.model.generation import estimate_generation_bytes
from splittune.operations.verification.pool_evidence import fetch_pool_evidence
from splittune.operations.verification.report import PromiseOutcome
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import SetRevoked, SetSiteLimit
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, REHEARSAL_SITE
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.rehearsal import RehearsalService, count_missing_bytes
from tests.engine.rehearsal.test_planner import FakeTeacher
from tests.support.instruction_levels import build_level_environment
from tests.support.jobs import copy_tiny_job
from tests.support.rounds import ScoredStep, commit_round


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
        assert client.get_status().device_count == 4
        report = verify_run(tmp_path, job.path, client=client, is_deep=True)

    assert set(report.verdicts.values()) == {PromiseOutcome.PASSED}, report


@pytest.mark.parametrize("has_defect", [False, True])
def test_neither_an_eviction_nor_a_defect_of_rehearsal_stops_the_server(caplog, has_defect):
    # A member learns of its eviction from the record before its supervisor makes it stop serving.
    status = SimpleNamespace(member_id="evicted", members=[SimpleNamespace(member_id="other")])
    member = SimpleNamespace(
        is_serving=True, ledger=Ledger("job", 100), get_status=lambda: None if has_defect else status
    )
    scheduler = SimpleNamespace(
        round_observers=[],
        is_draining=False,
        is_demoted=False,
        capacity=SimpleNamespace(round_token_budget=100),
    )
    settings = SimpleNamespace(training=TrainingSettings(rehearsal_ratio=1))

    async def report_round():
        task = asyncio.create_task(RehearsalService(None, settings, member, None, scheduler).submit_steps())
        scheduler.round_observers[0](SimpleNamespace(local_token_count=0, records=member.ledger.last_records))
        await asyncio.wait([task], timeout=0.05)
        assert task.cancel(), task.exception()

    asyncio.run(report_round())

    assert ("rehearsal failed" in caplog.text) == has_defect


class StubTeacher(FakeTeacher):
    def take_step(self):
        return SimpleNamespace(to_bytes=bytes), super().take_step()[1]


def count_generated_steps(monkeypatch, commands, day_loss, round_fill):
    """Return the steps that one of two members submits after the site `day` stops and commands commit."""
    monkeypatch.setattr("splittune.engine.rehearsal.planner.Teacher", StubTeacher)
    monkeypatch.setattr("splittune.server.rehearsal.count_missing_bytes", lambda *_: 0)
    monkeypatch.setattr(
        asyncio, "to_thread", lambda function, *arguments: asyncio.sleep(0, function(*arguments))
    )
    ledger = Ledger("job", 10**9)
    status = SimpleNamespace(member_id="0", members=[SimpleNamespace(member_id=name) for name in "01"])
    member = SimpleNamespace(is_serving=True, ledger=ledger, get_status=lambda: status)
    back = SimpleNamespace(pool_version=ledger, weights={})
    reader = SimpleNamespace(weight_bytes=0, read_weights=lambda: asyncio.sleep(0, back))
    job, settings = None, SimpleNamespace(training=TrainingSettings())
    day, night = (
        [ScoredStep(f"{site}-{index}", site, loss) for index in range(20)]
        for site, loss in (("day", day_loss), ("night", 3.0))
    )

    async def run_rounds():
        scheduler = StepScheduler(PoolSettings(), 32, "", random.Random(0), asyncio.get_running_loop().time)
        scheduler.capacity = SimpleNamespace(round_token_budget=10 * 32 / round_fill)
        task = asyncio.create_task(RehearsalService(job, settings, member, reader, scheduler).submit_steps())
        for round_index in range(60):
            if round_index == 40:
                ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", commands)))
                scheduler.sites.set_limits(ledger.control.site_steps_per_second)
            commit_round(ledger, night + day * (round_index < 40))
            scheduler.round_observers[0](SimpleNamespace(local_token_count=0, records=ledger.last_records))
            for _ in range(30):
                await asyncio.sleep(0)
        task.cancel()
        return len(scheduler.queue)

    return asyncio.run(run_rounds())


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
        ([], 3.0, 0.75, 0),
    ],
    ids=["absent", "limited", "paused", "revoked", "outlying", "all-paused", "all-limited", "near-peak"],
)
def test_rehearsal_follows_operator_commands_and_load(
    monkeypatch, caplog, commands, day_loss, round_fill, expected_count
):
    assert count_generated_steps(monkeypatch, commands, day_loss, round_fill) == expected_count
    assert "rehearsal failed" not in caplog.text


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
