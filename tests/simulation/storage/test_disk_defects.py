"""The scrub, rewrites, foreign files, and disk faults during the start and the exit."""

import asyncio
import os
import threading
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest

from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog
from splittune.replication.history.store import HistoryStore
from splittune.replication.storage.log_scrub import IDLE_SECONDS, scrub_log_forever
from splittune.replication.storage.monitored_disk import MARKER_NAME
from tests.simulation.event_loop import CURRENT_PROCESS, VirtualTimeLoop
from tests.simulation.harness import Simulation
from tests.simulation.storage.test_disk_monitoring import break_disk, change_pool_id
from tests.simulation.test_scenarios import run_after_warm_up

SNAPSHOT = LogEntry(EntryKind.SNAPSHOT, 1, 5)


def test_disk_closes_while_a_write_hangs(tmp_path, monkeypatch):
    disk, is_writing, is_thawed = DirectoryDisk(tmp_path), threading.Event(), threading.Event()

    def block_write(descriptor, buffers, offset):
        is_writing.set()
        is_thawed.wait()
        return sum(map(len, buffers))

    async def abandon_write():
        write = asyncio.create_task(disk.write("file", 0, [b"a"]))
        await asyncio.to_thread(is_writing.wait)
        write.cancel()

    monkeypatch.setattr(os, "pwritev", block_write)
    asyncio.run(abandon_write())
    closing_thread = threading.Thread(target=disk.close)
    closing_thread.start()
    try:
        closing_thread.join(timeout=3)
        assert not closing_thread.is_alive(), "close waits for the blocked write"
    finally:
        is_thawed.set()
        closing_thread.join()


def test_scrub_reaches_the_end_of_a_large_snapshot_between_commits():
    blob_names, damaged_entries, record = list(map(str, range(1024))), [], SimpleNamespace(version=5)
    file = SimpleNamespace(
        blob_names=blob_names,
        get_size_bytes=lambda _: 1 << 20,
        verify_blobs=lambda names: asyncio.sleep(0, blob_names[-1] not in names),
    )
    log = SimpleNamespace(open_uncached_entry=lambda _: asyncio.sleep(0, file))
    committed_log = SimpleNamespace(
        list_trusted_entries=lambda _: [SNAPSHOT], report_failed_read=damaged_entries.append
    )

    async def commit_rounds():
        scrub = asyncio.create_task(scrub_log_forever(log, committed_log, lambda: record))
        for _ in range(20):
            await asyncio.sleep(5.5 * IDLE_SECONDS)
            record.version += 1
        scrub.cancel()
        with suppress(asyncio.CancelledError):
            await scrub

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(commit_rounds())

    assert SNAPSHOT in damaged_entries


def test_rewrite_of_a_snapshot_keeps_the_content_of_its_hard_link(tmp_path):
    linked_entry = SNAPSHOT._replace(epoch=2)

    async def iterate_blobs(content):
        yield "part", content

    async def read_link_after_rewrite(log):
        await log.stream_entry(SNAPSHOT, iterate_blobs(b"old"))
        await log.link_entry(SNAPSHOT, linked_entry)
        await log.stream_entry(SNAPSHOT, iterate_blobs(b"new"))
        return await (await log.open_entry(linked_entry)).read_blob("part")

    with closing(DirectoryDisk(tmp_path)) as disk:
        assert asyncio.run(read_link_after_rewrite(RoundLog(disk))) == b"old"


def test_files_copied_into_a_running_servers_directory_are_not_overwritten():
    other, simulation = Simulation(1), Simulation(2)
    other.run(other.wait_for_acks)
    copied_files = other.disks["s0"].files
    file_name = max(name for name in copied_files if name.startswith("history"))

    async def write_after_copy():
        await simulation.wait_for_acks()
        simulation.damaged_names.add("s0")
        simulation.disks["s0"].replace_files(copied_files)
        with suppress(OSError):  # No virtual time passes before this write, so no probe runs.
            await simulation.processes["s0"].member._context.disk.write(file_name, 0, [b"own records"])
        assert simulation.disks["s0"].files[file_name] == copied_files[file_name]

    simulation.run(write_after_copy)


def test_server_changes_no_file_during_a_slow_copy_that_has_no_marker():
    other, simulation = Simulation(1, min_copies=2), Simulation(2, min_copies=2)
    other.metadata_values = {key: change_pool_id(value) for key, value in other.metadata_values.items()}
    other.run(other.wait_for_acks)
    copied_files = {name: content for name, content in other.disks["s0"].files.items() if name != MARKER_NAME}

    async def copy_files():
        await simulation.wait_for_acks(12)
        simulation.damaged_names.add("s0")
        for name in sorted(copied_files, reverse=True):
            simulation.disks["s0"].files[name] = copied_files[name]
            await asyncio.sleep(0.5)
        await simulation.wait_for_acks(8)
        assert simulation.disks["s0"].files.items() >= copied_files.items()
        assert "another pool" in simulation.processes["s0"].member.get_status().detail

    simulation.run(copy_files)


@pytest.mark.parametrize("fault", ["fail", "hang"])
def test_starting_server_reports_its_failed_disk_and_joins_with_a_new_one(fault):
    simulation = Simulation(3)

    @run_after_warm_up(simulation)
    async def start_with_failed_disk():
        simulation.kill_process("s2")
        break_disk(simulation, "s2", fault)
        simulation.start_server("s2")
        process = simulation.processes["s2"]
        await simulation.wait_until(lambda: "the disk failed" in process.member.get_status().detail, 30)
        break_disk(simulation, "s2", "empty")
        simulation.disks["s2"].directory_id += 1
        await simulation.wait_until(lambda: process.member.is_serving)


@pytest.mark.parametrize(
    ("owner_class", "method_name", "fault"),
    [(HistoryStore, "load_coverage", "fail"), (RoundLog, "sync_pool_id", "empty")],
)
def test_server_survives_a_disk_fault_during_its_start(monkeypatch, owner_class, method_name, fault):
    simulation, original_method = Simulation(1, min_copies=2), getattr(owner_class, method_name)

    async def call_after_fault(instance):
        if CURRENT_PROCESS.get().name == "s2":
            monkeypatch.setattr(owner_class, method_name, original_method)
            break_disk(simulation, "s2", fault)
        await original_method(instance)

    async def restart_server():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        simulation.replace_disk("s2", {"identity": simulation.disks["s2"].files["identity"]})
        monkeypatch.setattr(owner_class, method_name, call_after_fault)
        simulation.start_server("s2")
        process = simulation.processes["s2"]
        await simulation.wait_until(lambda: getattr(owner_class, method_name) is original_method)
        await simulation.wait_for_acks()
        assert process.is_alive

    simulation.run(restart_server)
