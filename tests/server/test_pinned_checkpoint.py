"""The pinned checkpoint's file is damaged, deleted or too large under a running server."""

import asyncio
import os
import shutil
from types import SimpleNamespace

import pytest

from splittune.common.durability import hash_file
from splittune.replication.interface import PoolUnavailableError
from splittune.server.checkpoints import CheckpointStore
from tests.server.api.test_operator_api import predict_token
from tests.server.test_process import wait_until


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


def test_server_restores_the_pin_in_a_deleted_directory(pool, operator, tmp_path):
    path = pin_checkpoint(pool, operator)

    path.parent.rename(tmp_path / "deleted")

    wait_until(path.exists)


def test_pin_leaves_the_log_the_space_to_reach_its_bound(tmp_path, monkeypatch):
    member = SimpleNamespace(
        set_checkpoint_probe=lambda _: None, get_status=lambda: SimpleNamespace(members=[])
    )
    cost = SimpleNamespace(get_log_bytes=lambda _: 1000)
    store = CheckpointStore(tmp_path / "checkpoints", member, None, None, 1.0, cost)
    (tmp_path / "snapshot-00000001-000000000001").write_bytes(bytes(400))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=700))

    asyncio.run(store.check_pin_space(100))
    with pytest.raises(PoolUnavailableError, match="missing_bytes=1 "):
        asyncio.run(store.check_pin_space(101))
