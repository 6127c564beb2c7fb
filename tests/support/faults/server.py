"""Runs `splittune serve` with faults in its network, disk, metadata store and model."""

import asyncio
import errno
import os
import shutil
import socket
import sys
import time
from contextlib import nullcontext, suppress
from pathlib import Path

from splittune.cli.main import main
from splittune.engine.trainer import EngineTrainer
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore
from splittune.replication.adapters.transport.network import TcpNetwork
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.peer_messages import FetchHistory, FetchPart
from splittune.replication.formats.pool_record import POOL_KEY, decode_record
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.recovery.catch_up import StateTransfer
from splittune.replication.rounds import proposer
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.commit import RoundCommit
from splittune.replication.rounds.stragglers import Demotion
from splittune.replication.state.replica import Replica
from splittune.replication.storage.log_writer import LogWriter
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.checkpoints.revert import Reverter
from splittune.server.checkpoints.store import CheckpointStore
from tests.support.faults import bugs
from tests.support.faults.control import Injector, drop_incoming_packets, wrap_function
from tests.support.history import use_small_segments


def inject_network_faults(injector: Injector) -> None:
    @wrap_function(TcpNetwork, "send")
    def send_message(original, network, address, *message):
        if address in injector.faults.blocked_peers:
            injector.record_occurrence("blocked_message")
        else:
            original(network, address, *message)

    @wrap_function(socket.socket, "bind")
    def bind_socket(original, listener, address):
        if injector.faults.packet_loss:
            drop_incoming_packets(listener, injector.faults.packet_loss)
        original(listener, address)

    @wrap_function(Peers, "send_request")
    async def send_request(original, peers, peer, query):
        is_blocked = injector.faults.blocked_copy == "step history" and isinstance(query, FetchHistory)
        return None if is_blocked else await original(peers, peer, query)

    @wrap_function(CheckpointStore, "_download_from_peer")
    async def download_file(original, *arguments):
        if injector.faults.blocked_copy == "pinned checkpoint":
            raise ConnectionError("injected failure")
        return await original(*arguments)

    async def call_etcd(original, *arguments):
        if injector.faults.is_etcd_blocked:
            injector.record_occurrence("blocked_etcd_request")
            await asyncio.sleep(1)
            raise MetadataUnavailableError("injected timeout")
        return await original(*arguments)

    for name in ("get", "get_prefix", "put", "delete", "compare_and_swap"):
        wrap_function(EtcdMetadataStore, name)(call_etcd)


def inject_disk_faults(injector: Injector) -> None:
    """Also keep each file as of its last sync in a sibling directory, which a power loss restores."""

    def get_synced_path(disk: DirectoryDisk, name: str) -> Path:
        return disk._path.with_suffix(".synced") / name

    @wrap_function(DirectoryDisk, "write")
    async def write_file(original, disk, name, offset, buffers):
        if not injector.faults.is_disk_full:
            return await original(disk, name, offset, buffers)
        content = b"".join(buffers)
        await original(disk, name, offset, [content[: len(content) // 2]])
        injector.record_occurrence("full_disk")
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def wait_for_thaw() -> None:
        if injector.faults.is_disk_frozen:
            injector.record_occurrence("frozen_disk")
        while injector.faults.is_disk_frozen:
            time.sleep(0.1)

    @wrap_function(os, "pwritev")
    def write_buffers(original, *arguments):
        wait_for_thaw()
        return original(*arguments)

    @wrap_function(os, "mkdir")  # A frozen file system blocks it even if the directory exists.
    def create_directory(original, path, *arguments, **options):
        if any(
            argument == f"--data-directory={p}" for argument in sys.argv for p in (path, Path(path).parent)
        ):
            wait_for_thaw()
        return original(path, *arguments, **options)

    written_version = 0

    @wrap_function(LogWriter, "submit_round")
    def submit_round(original, writer, entry, *arguments, **options):
        nonlocal written_version
        written_version = entry.version
        original(writer, entry, *arguments, **options)

    @wrap_function(DirectoryDisk, "sync")
    async def sync_file(original, disk, name):
        def copy_file() -> None:
            synced_path = get_synced_path(disk, name)
            synced_path.parent.mkdir(exist_ok=True)
            with suppress(FileNotFoundError):
                os.replace(shutil.copyfile(disk._path / name, f"{disk._path}.{name}.tmp"), synced_path)

        if blocked_sync := injector.faults.blocked_sync:
            prefix, version = blocked_sync
            if name.startswith(prefix) and written_version >= version:
                injector.record_occurrence("blocked_sync")
                await asyncio.Event().wait()
        if delay_seconds := injector.faults.sync_delay_seconds:
            injector.record_occurrence("slow_sync")
            await asyncio.sleep(delay_seconds)
        await asyncio.gather(original(disk, name), disk._run_ordered(name, copy_file))

    @wrap_function(DirectoryDisk, "delete")
    async def delete_file(original, disk, name):
        get_synced_path(disk, name).unlink(missing_ok=True)
        await original(disk, name)


def inject_round_faults(injector: Injector) -> None:
    @wrap_function(EngineTrainer, "reduce_tile")  # Unlike compute_steps, routing cannot avoid it.
    async def reduce_tile(original, trainer, parent_version, *arguments):
        if delay_seconds := injector.faults.compute_delay_seconds:
            injector.record_occurrence("slow_compute", parent_version + 1)
            await asyncio.sleep(delay_seconds)
        return await original(trainer, parent_version, *arguments)

    @wrap_function(RoundAttempt, "_receive_plan")
    async def receive_plan(original, attempt):
        await original(attempt)
        if attempt.channel.rank in attempt._state.policy.get_ranks_with(Demotion.NO_TILES):
            injector.record_occurrence("demoted_after_plan", attempt.channel.version)

    computed_versions = set()

    @wrap_function(EngineTrainer, "compute_steps")
    async def compute_steps(original, trainer, version, payloads, emit_gradient, report):
        computed_versions.add(version)
        report.truncation_flag[0] |= injector.faults.is_always_truncated
        scores = await original(trainer, version, payloads, emit_gradient, report)
        if report.feed.steps.payloads:
            injector.record_occurrence("streamed_steps")
        if len(scores) < len(payloads) + len(report.feed.steps.payloads):
            injector.record_occurrence("truncation")
        if scores[0].version_lag:
            injector.record_occurrence("stale_steps")
        return scores

    @wrap_function(StepScheduler, "has_backlog")
    def has_backlog(original, scheduler, round_count, *arguments):
        is_busy = injector.faults.is_always_busy and round_count == proposer._BUSY_ROUNDS
        return (
            is_busy or injector.faults.has_permanent_backlog or original(scheduler, round_count, *arguments)
        )

    @wrap_function(RoundAttempt, "collect_result")
    async def collect_result(original, attempt, branch_tag):
        result = await original(attempt, branch_tag)
        if attempt.plan.arithmetics:  # Only in the first round of an epoch.
            injector.crash_at("during_regrouping")
        if injector.faults.crash_point == "during_overlap" and attempt.computation:
            await asyncio.sleep(0.5)  # Every member starts computing the next round meanwhile.
            if attempt.channel.version in computed_versions:
                injector.crash_at("during_overlap")
        return result

    @wrap_function(EtcdMetadataStore, "compare_and_swap")
    async def swap_value(original, store, key, expected, value):
        if (
            key != POOL_KEY
            or not expected
            or decode_record(expected).step_count == decode_record(value).step_count
        ):
            return await original(store, key, expected, value)
        injector.crash_at("before_commit")
        if not await original(store, key, expected, value):
            return False
        injector.crash_at("after_commit")
        if injector.faults.is_commit_reply_lost:
            injector.record_occurrence("lost_commit_reply")
            raise MetadataUnavailableError("injected timeout")
        return True

    @wrap_function(Replica, "apply_delta")
    async def apply_delta(original, *arguments):
        await original(*arguments)
        injector.crash_at("during_catch_up")

    @wrap_function(StateTransfer, "handle_query")
    async def handle_query(original, transfer, query):
        if isinstance(query, FetchPart):
            injector.crash_at("while_serving_catch_up")
        return await original(transfer, query)


def inject_revert_faults(injector: Injector) -> None:
    def crash_around(owner: type, name: str, is_revert=lambda *_: True) -> None:
        @wrap_function(owner, name)
        async def call_function(original, *arguments):
            if not is_revert(*arguments):
                return await original(*arguments)
            injector.crash_at(f"revert_before_{name.strip('_')}")
            result = await original(*arguments)
            injector.crash_at(f"revert_after_{name.strip('_')}")
            return result

    crash_around(Reverter, "prepare_replacements")
    crash_around(Reverter, "_execute_command")
    crash_around(RoundCommit, "_collect_votes", lambda commit, _: commit._channel.version in versions)
    crash_around(EngineTrainer, "commit_version", lambda _, version: version in versions)
    versions = set()

    @wrap_function(RoundAttempt, "_receive_plan")
    async def receive_plan(original, attempt):
        await original(attempt)
        (versions.add if attempt.events.is_revert else versions.discard)(attempt.channel.version)


def run_server() -> int:
    injector = Injector()
    inject_network_faults(injector)
    inject_disk_faults(injector)
    inject_round_faults(injector)
    inject_revert_faults(injector)
    if injector.faults.bug:
        getattr(bugs, injector.faults.bug)(injector)
    record_count = injector.faults.history_segment_record_count
    with use_small_segments(record_count) if record_count else nullcontext():
        return main()


if __name__ == "__main__":
    sys.exit(run_server())
