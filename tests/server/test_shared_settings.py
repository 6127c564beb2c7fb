import asyncio

import pytest

from splittune.job.settings import apply_overrides
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from splittune.replication.interface import PoolMismatchError
from splittune.server.shared_settings import check_shared_settings, store_shared_settings
from tests.support.jobs import copy_tiny_job


def test_linear_schedule_ignores_the_average_power_that_another_release_has_stored(tmp_path):
    async def check_overrides(**training):
        async with SqliteMetadataStore(tmp_path / f"{training['schedule']}.sqlite") as metadata:
            overrides = {"training": {"token_budget": 1000, **training}}
            await check_shared_settings(apply_overrides(settings, overrides), metadata)

    settings = copy_tiny_job(tmp_path / "job").load_settings()
    for schedule in ("linear", "open_ended"):
        asyncio.run(check_overrides(schedule=schedule, average_power=3.0))  # The default of release 0.2.0.
    asyncio.run(check_overrides(schedule="linear", average_power=7.0))
    with pytest.raises(PoolMismatchError, match="average_power"):
        asyncio.run(check_overrides(schedule="open_ended", average_power=7.0))


def test_timeouts_may_change_after_the_first_start_but_replicated_settings_may_not(tmp_path):
    async def check_overrides(**overrides):
        async with SqliteMetadataStore(tmp_path / "metadata.sqlite") as metadata:
            await check_shared_settings(apply_overrides(settings, overrides), metadata)

    settings = copy_tiny_job(tmp_path / "job").load_settings()
    asyncio.run(check_overrides())
    asyncio.run(check_overrides(pool={"peer_timeout_seconds": 9.0}))
    with pytest.raises(PoolMismatchError, match=r"training.token_budget=12345.*splittune set"):
        asyncio.run(check_overrides(training={"token_budget": 12_345}))
    with pytest.raises(PoolMismatchError, match="max_staleness_versions=3,"):
        asyncio.run(check_overrides(pool={"max_staleness_versions": 3}))


def test_pool_that_started_with_inexact_arithmetic_continues_with_the_default(tmp_path):
    async def check_precision(precision):
        async with SqliteMetadataStore(tmp_path / "metadata.sqlite") as metadata:
            stored = b'{"pool.precision": "int8", "pool.uses_int8_passes": true}'
            await store_shared_settings(settings.job_id, stored, metadata)
            await check_shared_settings(
                apply_overrides(settings, {"pool": {"precision": precision}}), metadata
            )

    settings = copy_tiny_job(tmp_path / "job").load_settings()
    asyncio.run(check_precision("auto"))
    with pytest.raises(PoolMismatchError, match="precision=float32, but the pool started with auto"):
        asyncio.run(check_precision("float32"))
