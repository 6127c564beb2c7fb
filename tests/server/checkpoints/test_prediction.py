import asyncio
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from splittune.common.durability import hash_file
from splittune.model.checkpoint_files import write_checkpoint
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.server.checkpoints import prediction
from splittune.server.checkpoints.prediction import Predictor

SETTINGS = SimpleNamespace(pool=SimpleNamespace(target_round_seconds=0.01))
VERSION = PoolVersion(job_id="", version=9, step_count=9, token_count=9, budget_changes=[])


def create_member(pinned_checkpoint):
    return SimpleNamespace(
        ledger=SimpleNamespace(version=9, control=SimpleNamespace(pinned_checkpoint=pinned_checkpoint)),
        wait_until_current=lambda: asyncio.sleep(0),
        check_directory=lambda: asyncio.sleep(0),
    )


@pytest.fixture
def path(tmp_path):
    write_checkpoint(tmp_path / "file", VERSION, {"a": (1,)}, {WeightKind.AVERAGE: {"a": np.ones(1, "f4")}})
    return tmp_path / "file"


def test_long_prediction_releases_the_version_that_a_commit_waits_for(path, monkeypatch):
    store = SimpleNamespace(export_latest=lambda _: contextlib.nullcontext((path, VERSION)))
    is_released = threading.Event()
    monkeypatch.setattr(prediction, "limit_blas_threads", lambda _: None)
    monkeypatch.setattr(
        Predictor, "_compute_token", lambda _, weights, __: is_released.wait(10) * int(weights["a"][0])
    )

    @contextlib.asynccontextmanager
    async def hold_applied():
        yield SimpleNamespace(version=5), SimpleNamespace(get_weights=lambda _: {"a": [7]})
        is_released.set()

    with ThreadPoolExecutor(1) as executor:
        reader = SimpleNamespace(hold_applied=hold_applied)
        predictor = Predictor(SETTINGS, create_member(None), reader, store, executor, None)
        result = asyncio.run(predictor.predict_token(1, b"", None))

    assert (result.token_id, result.version) == (1, 9)


def test_prediction_on_an_intact_pin_does_not_wait_for_the_store(path, monkeypatch):
    member = create_member(PinnedCheckpoint(9, hash_file(path)))
    monkeypatch.setattr(prediction, "limit_blas_threads", lambda _: None)
    monkeypatch.setattr(Predictor, "_compute_token", lambda _, weights, __: int(weights["a"][0]))
    store = SimpleNamespace(
        get_path=lambda _: path,
        fetch_verified_file=lambda _: pytest.fail("the call waits for a scrub, and hashes the file again"),
    )

    with ThreadPoolExecutor(1) as executor:
        predictor = Predictor(SETTINGS, member, None, store, executor, None)
        result = asyncio.run(predictor.predict_token(1, b"", None))

    assert (result.token_id, result.version, result.is_pinned) == (1, 9, True)
