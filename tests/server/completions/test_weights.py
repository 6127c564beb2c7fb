import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from splittune.common.durability import hash_file
from splittune.model.checkpoint_files import write_checkpoint
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.server.completions.weights import WeightSelector

VERSION = PoolVersion(job_id="", version=9, step_count=9, token_count=9, budget_changes=[])


def create_member(pinned_checkpoint):
    return SimpleNamespace(
        ledger=SimpleNamespace(version=9, control=SimpleNamespace(pinned_checkpoint=pinned_checkpoint)),
        check_directory=lambda: asyncio.sleep(0),
    )


@pytest.fixture
def path(tmp_path):
    write_checkpoint(tmp_path / "file", VERSION, {"a": (1,)}, {WeightKind.AVERAGE: {"a": np.ones(1, "f4")}})
    return tmp_path / "file"


def test_long_computation_releases_the_version_that_a_commit_waits_for(path):
    store = SimpleNamespace(export_latest=lambda _: contextlib.nullcontext((path, VERSION)))
    is_released = asyncio.Event()

    async def compute(weights):
        await is_released.wait()
        return int(weights.tensors["a"][0]), weights.version

    @contextlib.asynccontextmanager
    async def hold_applied():
        version = PoolVersion(job_id="", version=5, step_count=5, token_count=5, budget_changes=[])
        yield version, SimpleNamespace(get_weights=lambda _: {"a": [7]})
        is_released.set()

    selector = WeightSelector(create_member(None), SimpleNamespace(hold_applied=hold_applied), store, 0.01)

    assert asyncio.run(asyncio.wait_for(selector.run_on_weights(None, compute), 10)) == (1, 9)


@pytest.mark.parametrize("weight_bytes", [4, 1 << 30])
def test_intact_pin_does_not_wait_for_the_store_and_stays_in_memory_only_if_small(path, weight_bytes):
    store = SimpleNamespace(
        get_path=lambda _: path,
        fetch_verified_file=lambda _: pytest.fail("the call waits for a scrub, and hashes the file again"),
    )
    member = create_member(PinnedCheckpoint(9, hash_file(path)))
    selector = WeightSelector(member, SimpleNamespace(weight_bytes=weight_bytes), store, 0.01)

    weights = asyncio.run(selector.run_on_weights(None, lambda weights: asyncio.sleep(0, weights)))

    assert (weights.tensors["a"][0], weights.version, weights.is_pinned) == (1, 9, True)
    assert isinstance(weights.tensors, dict) == (weight_bytes == 4)
