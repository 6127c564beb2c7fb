"""The pinned checkpoint's file is damaged, deleted or too large under a running server."""

import asyncio
import contextlib
import hashlib
import os
import shutil
from types import SimpleNamespace

import pytest

from splittune.cli.main import main
from splittune.common.durability import hash_file
from splittune.operations import downloads
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.control import JobControl
from splittune.protocol.durability import DurabilityPolicy
from splittune.protocol.messages import WeightKind
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.interface import PoolUnavailableError
from splittune.server.checkpoints.replicator import CheckpointReplicator
from splittune.server.checkpoints.store import CheckpointStore
from tests.server.api.test_operator_api import predict_token
from tests.server.test_process import wait_until

READER = SimpleNamespace(weight_bytes=50)


def pin_checkpoint(pool, operator):
    """Return the path of the first server's copy."""
    return min(pool.directory.rglob(f"{operator.pin_checkpoint().sha256}.safetensors"))


@pytest.mark.parametrize("damage", ["zeros", "truncation"])
def test_predictions_never_use_a_damaged_pin(pool, operator, device, damage):
    device.take_step()
    path, prompts = pin_checkpoint(pool, operator), [device.build_payload().plus for _ in range(4)]
    expected_predictions = [predict_token(device, prompt) for prompt in prompts]
    assert any(prediction.token_id for prediction in expected_predictions)

    size_bytes = path.stat().st_size
    os.truncate(path, 4096)
    if damage == "zeros":
        with path.open("ab") as file:
            file.truncate(size_bytes)

    assert [predict_token(device, prompt) for prompt in prompts] == expected_predictions
    assert hash_file(path) == path.stem


@pytest.mark.parametrize("fault", ["damage", "other_pin"])
def test_export_matches_the_pin_after_a_fault_during_its_download(
    pool, operator, device, tmp_path, monkeypatch, fault
):
    download_file, faults = downloads.download_temporary_file, iter([fault])

    def export_pin(name):
        command = ["export", f"--job-directory={pool.job.path}", f"--url={pool.urls[0]}", "--pinned"]
        assert main([*command, f"--output-directory={tmp_path / name}"]) == 0
        return hash_file(tmp_path / name / "model.safetensors")

    @contextlib.contextmanager
    def download_with_fault(*arguments):
        current_fault = next(faults, None)
        if current_fault == "other_pin":
            operator.pin_checkpoint(WeightKind.LIVE)
        with download_file(*arguments) as path:
            if current_fault == "damage":  # The server verifies its file only before it sends the first byte.
                path.write_bytes(path.read_bytes()[:-64] + b"\x3f" * 64)
            yield path

    for _ in range(3):
        device.take_step()
    operator.pin_checkpoint(WeightKind.LIVE if fault == "damage" else WeightKind.AVERAGE)
    monkeypatch.setattr(downloads, "download_temporary_file", download_with_fault)

    assert export_pin("with-fault") == export_pin("without-fault")


def test_server_restores_the_pin_in_a_deleted_directory(pool, operator, tmp_path):
    path = pin_checkpoint(pool, operator)

    path.parent.rename(tmp_path / "deleted")

    wait_until(path.exists)


def create_store(tmp_path, content, pinned_checkpoint, requests):
    """Return the store of a server whose only peer sends content, and appends each method to requests."""
    servers = [SimpleNamespace(member_id=name) for name in "ab"]

    async def iterate_chunks():
        if content:
            yield content

    def send_request(method, *arguments):
        requests.append(method)
        body = SimpleNamespace(iter_any=iterate_chunks)
        return contextlib.nullcontext(SimpleNamespace(content_length=len(content), content=body))

    member = SimpleNamespace(
        set_checkpoint_probe=lambda _: None,
        check_directory=lambda: asyncio.sleep(0),
        get_status=lambda: SimpleNamespace(member_id="a", members=servers[1:], registered_members=servers),
        ledger=SimpleNamespace(control=JobControl(token_budget=1, pinned_checkpoint=pinned_checkpoint)),
    )
    peers = SimpleNamespace(send_request=send_request)
    cost = SimpleNamespace(get_log_bytes=lambda member_count: 2000 // member_count)
    return CheckpointStore(tmp_path / "checkpoints", member, READER, peers, 1.0, cost)


def test_peer_with_an_empty_copy_is_asked_to_repair_it(tmp_path):
    sha256, requests = hashlib.sha256(bytes(100)).hexdigest(), []
    store = create_store(tmp_path, b"", PinnedCheckpoint(1, sha256), requests)

    with pytest.raises(PoolUnavailableError, match="its copy was corrupt"):
        asyncio.run(store.fetch_verified_file(sha256))

    assert requests == ["GET", "PUT"]


@pytest.mark.parametrize(
    ("is_committed", "free_bytes", "is_copied"),
    [(False, 700, True), (False, 699, False), (True, 700, True), (True, 699, False)],
)
def test_copy_must_leave_the_log_the_space_to_reach_its_bound(
    tmp_path, monkeypatch, is_committed, free_bytes, is_copied
):
    content = bytes(100)
    sha256 = hashlib.sha256(content).hexdigest()
    store = create_store(tmp_path, content, PinnedCheckpoint(1, sha256) if is_committed else None, [])
    (tmp_path / "snapshot-00000001-000000000001").write_bytes(bytes(400))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))

    with contextlib.suppress(PoolUnavailableError):
        asyncio.run(store.fetch_verified_file(sha256))

    assert store.get_path(sha256).exists() == is_copied


@pytest.mark.parametrize("obstacle", ["", "replacement", "rollback"])
def test_files_expire_only_in_the_own_data_directory_and_not_after_a_rollback(tmp_path, obstacle):
    path = tmp_path / "data" / "checkpoints" / "old.safetensors"
    with contextlib.closing(DirectoryDisk(tmp_path / "data")) as disk:
        member = SimpleNamespace(
            set_checkpoint_probe=lambda _: None,
            is_serving=True,
            get_rollback_evidence=lambda: obstacle == "rollback",
            wait_until_current=lambda: asyncio.sleep(0),
            check_directory=disk.get_free_bytes,
            ledger=SimpleNamespace(control=JobControl(token_budget=1, pinned_checkpoint=None)),
        )
        store = CheckpointStore(path.parent, member, READER, None, 1.0, None)
        if obstacle == "replacement":
            (tmp_path / "data").rename(tmp_path / "own")
        path.parent.mkdir(parents=True)
        path.touch()
        os.utime(path, (0, 0))

        with contextlib.suppress(OSError):
            asyncio.run(store.delete_expired_files())

    assert path.exists() == bool(obstacle)


def test_pin_is_no_copy_after_the_replacement_of_its_directory(tmp_path):
    probes, control = [], JobControl(token_budget=1, pinned_checkpoint=PinnedCheckpoint(1, "0" * 64))
    member = SimpleNamespace(
        set_checkpoint_probe=probes.append, replacement_observers=[], ledger=SimpleNamespace(control=control)
    )
    (tmp_path / f"{control.pinned_checkpoint.sha256}.safetensors").touch()
    asyncio.run(CheckpointStore(tmp_path, member, READER, None, 60.0, None).load_files())
    assert probes[0]()

    for notify_observer in member.replacement_observers:
        notify_observer()

    assert not probes[0]()


def create_replicator(store, member_ids, commands, policy):
    """The first of member_ids saves a file of version=2. The ledger ignores commands, as it does a retry."""
    servers, member = [SimpleNamespace(member_id=name, zone=name[0]) for name in member_ids], store._member
    status = SimpleNamespace(member_id=member_ids[0], members=servers, registered_members=servers)
    member.get_status, member.get_durability_policy = (
        lambda: status,
        lambda: policy,
    )
    member.get_checkpoint_copies = lambda: SimpleNamespace(list_holder_ids=lambda _: [])
    member.execute_command = lambda command: asyncio.sleep(0, commands.append(command))
    (path := store.directory.parent / "export").write_bytes(b"second")
    store.export_latest = lambda _: contextlib.nullcontext((path, SimpleNamespace(version=2, step_count=0)))
    return CheckpointReplicator(member, store, 1.0)


@pytest.mark.parametrize(
    ("member_ids", "unreachable_id", "is_committed"),
    [("a0 a1 a2 b0", "a1", True), ("a0 a1 a2 b0", "b0", False), ("a0 b0", "", False)],
)
def test_pin_commits_only_with_the_copies_of_the_policy(tmp_path, member_ids, unreachable_id, is_committed):
    def send_request(method, peer, *_):
        if peer.member_id == unreachable_id:
            raise ConnectionError("injected failure")
        return contextlib.nullcontext()

    store, commands = create_store(tmp_path, b"", None, []), []
    store._peers.send_request = send_request
    replicator = create_replicator(store, member_ids.split(), commands, DurabilityPolicy(3, 2))

    with contextlib.nullcontext() if is_committed else pytest.raises(PoolUnavailableError, match="zones="):
        asyncio.run(replicator.pin_checkpoint(None, WeightKind.AVERAGE, 0))

    assert len(commands) == is_committed


@pytest.mark.parametrize("has_copy", [False, True])
def test_retry_succeeds_only_if_the_pin_of_the_earlier_attempt_has_its_copies(tmp_path, has_copy):
    pinned = PinnedCheckpoint(1, hashlib.sha256(b"first").hexdigest())
    store = create_store(tmp_path, b"first" if has_copy else b"", pinned, [])

    with contextlib.nullcontext() if has_copy else pytest.raises(PoolUnavailableError, match="version=1"):
        asyncio.run(
            create_replicator(store, "ab", [], DurabilityPolicy(2, 1)).pin_checkpoint(
                None, WeightKind.AVERAGE, 0
            )
        )

    assert store.get_path(pinned.sha256).exists() == has_copy
