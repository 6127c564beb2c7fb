import asyncio
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splittune.common.durability import hash_file
from splittune.protocol.control import PinnedCheckpoint
from splittune.protocol.messages import WeightKind
from splittune.server.checkpoints import prediction
from splittune.server.checkpoints.prediction import Predictor
from tests.server.checkpoints.test_automatic_pin import FakeServices


def test_long_prediction_releases_the_version_that_a_commit_waits_for(tmp_path, monkeypatch):
    services, is_released = FakeServices(tmp_path), threading.Event()
    services.ledger.version = services.ledger.step_count = 9
    services.settings.pool.target_round_seconds = 0.01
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
        predictor = Predictor(services.settings, services, reader, services, executor)
        result = asyncio.run(predictor.predict_token(1, b"", None))

    assert (result.token_id, result.version) == (1, 9)


def test_prediction_on_an_intact_pin_does_not_wait_for_the_store(tmp_path, monkeypatch):
    services = FakeServices(tmp_path)
    services.ledger.step_count = 9

    async def pin_latest():
        async with services.export_latest([WeightKind.AVERAGE]) as (path, version):
            await services.pin_file(path, PinnedCheckpoint(version.version, hash_file(path)), 0)

    asyncio.run(pin_latest())
    monkeypatch.setattr(prediction, "limit_blas_threads", lambda _: None)
    monkeypatch.setattr(Predictor, "_compute_token", lambda _, weights, __: int(weights["a"][0]))
    store = SimpleNamespace(
        get_path=tmp_path.joinpath,
        fetch_verified_file=lambda _: pytest.fail("the call waits for a scrub, and hashes the file again"),
    )

    with ThreadPoolExecutor(1) as executor:
        predictor = Predictor(services.settings, services, None, store, executor)
        result = asyncio.run(predictor.predict_token(1, b"", None))

    assert (result.token_id, result.version, result.is_pinned) == (1, 9, True)
