"""The `MetadataStore` contract, on SQLite and on real etcd."""

import asyncio
import random
import uuid
from contextlib import AsyncExitStack

import pytest

from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from tests.support.etcd import EtcdCluster


@pytest.fixture(scope="module", params=["sqlite", "etcd", "etcd_mutual_tls"])
def cluster(request, tmp_path_factory):
    if request.param == "sqlite":
        yield None
        return
    with EtcdCluster(tmp_path_factory.mktemp("etcd"), use_tls=request.param != "etcd") as cluster:
        yield cluster


@pytest.fixture
def open_store(cluster, tmp_path):
    """Return a function that opens another client of one empty store."""
    if cluster is None:
        return lambda: SqliteMetadataStore(tmp_path / "metadata.db", timeout_seconds=60)
    settings = cluster.build_settings(prefix=f"/{uuid.uuid4()}/", timeout_seconds=60)
    return lambda: EtcdMetadataStore(settings)


@pytest.mark.parametrize("seed", range(2))
def test_random_operations_match_a_dictionary(open_store, seed):
    rng = random.Random(seed)
    keys = ["a", "A", "a/", "a/1", "a/é", "a0", "a%", "a_", "'; --", "倉庫/1"]
    values = [b"", b"\0", b"1", b"\xff\xfe", rng.randbytes(20_000)]

    async def run_operations():
        entries = {}
        async with open_store() as first, open_store() as second:
            for _ in range(250):
                store, key, value = rng.choice([first, second]), rng.choice(keys), rng.choice(values)
                match rng.randrange(4):
                    case 0:
                        await store.put(key, value)
                        entries[key] = value
                    case 1:
                        await store.delete(key)
                        entries.pop(key, None)
                    case 2:
                        expected = rng.choice([None, entries.get(key), rng.choice(values)])
                        is_match = entries.get(key) == expected
                        assert await store.compare_and_swap(key, expected, value) is is_match
                        if is_match:
                            entries[key] = value
                    case 3:
                        prefix = key[: rng.randrange(3)]
                        matches = {name: entries[name] for name in entries if name.startswith(prefix)}
                        assert await store.get_prefix(prefix) == matches
                assert await rng.choice([first, second]).get(key) == entries.get(key)

    asyncio.run(run_operations())


def test_empty_value_differs_from_absent_key(open_store):
    async def run_operations():
        async with open_store() as store:
            assert not await store.compare_and_swap("key", b"", b"1")
            assert await store.compare_and_swap("key", None, b"")
            assert not await store.compare_and_swap("key", None, b"1")
            assert await store.get("key") == b""
            assert await store.compare_and_swap("key", b"", b"1")

    asyncio.run(run_operations())


def test_exactly_one_concurrent_swap_succeeds(open_store):
    async def run_swaps():
        async with AsyncExitStack() as stack:
            stores = [await stack.enter_async_context(open_store()) for _ in range(6)]
            current = None
            for round_index in range(15):
                values = [f"{round_index}/{index}".encode() for index in range(len(stores))]
                results = await asyncio.gather(
                    *(
                        store.compare_and_swap("key", current, values[index])
                        for index, store in enumerate(stores)
                    )
                )
                assert results.count(True) == 1
                current = values[results.index(True)]
                assert await stores[0].get("key") == current

    asyncio.run(run_swaps())


def test_store_is_usable_after_cancelled_calls(open_store):
    async def cancel_calls():
        async with open_store() as store:
            for yield_count in range(10):
                tasks = [asyncio.create_task(call) for call in (store.put("other", b"1"), store.get("other"))]
                for _ in range(yield_count + 1):
                    await asyncio.sleep(0)
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)
                await store.put("key", bytes([yield_count]))
                assert await store.get("key") == bytes([yield_count])

    asyncio.run(cancel_calls())
