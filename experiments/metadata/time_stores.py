"""Time swaps beside 24 servers' heartbeats, etcd failover, and etcd's size with and without compaction.

Usage, from the repository root: python -m experiments.metadata.time_stores
"""

import asyncio
import contextlib
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from splittune.replication.ports import MetadataStore, MetadataUnavailableError
from tests.support.etcd import EtcdCluster


async def send_heartbeats(store: MetadataStore, index: int) -> None:
    await asyncio.sleep(index / 48)
    while True:
        await store.get("pool")
        await store.put(f"members/{index}", os.urandom(200))
        await store.get_prefix("members/")
        await asyncio.sleep(0.5)


async def time_swaps(name: str, open_store: Callable[[], EtcdMetadataStore | SqliteMetadataStore]) -> None:
    async with contextlib.AsyncExitStack() as stack:
        stores = [await stack.enter_async_context(open_store()) for _ in range(24)]
        for index, store in enumerate(stores):
            stack.callback(asyncio.create_task(send_heartbeats(store, index)).cancel)
        expected, durations_ms = None, []
        for _ in range(200):
            await asyncio.sleep(0.03)
            value, start = os.urandom(4000), time.perf_counter()
            assert await stores[0].compare_and_swap("pool", expected, value)
            durations_ms.append((time.perf_counter() - start) * 1e3)
            expected = value
    print(f"{name}: swap median {statistics.median(durations_ms):.1f} ms, max {max(durations_ms):.0f} ms")


async def time_failover(cluster: EtcdCluster, inject_fault: Callable[[int], None], is_leader: bool) -> float:
    """Return the time from a fault of the preferred endpoint to the next successful read and swap."""
    index = (cluster.find_leader() + (not is_leader)) % 3
    endpoints = cluster.endpoints[index:] + cluster.endpoints[:index]
    async with EtcdMetadataStore(cluster.build_settings(endpoints=endpoints)) as store:
        await store.get("pool")
        inject_fault(index)
        start = time.perf_counter()
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                if await store.compare_and_swap("pool", await store.get("pool"), os.urandom(8)):
                    break
        duration_seconds = time.perf_counter() - start
    cluster.kill_member(index)
    cluster.start_all_members()
    return round(duration_seconds, 2)


async def measure_growth(cluster: EtcdCluster, interval_seconds: float | None) -> None:
    sizes_mb = []
    async with EtcdMetadataStore(
        cluster.build_settings(compaction_interval_seconds=interval_seconds)
    ) as store:
        for _ in range(3):
            for _ in range(3000):
                await store.put("pool", os.urandom(4000))
            sizes_mb.append(int(cluster.post_request(0, "/v3/maintenance/status", {})["dbSize"]) // 10**6)
    print(f"compaction {interval_seconds=}: {sizes_mb=} after each 3,000 writes")


with tempfile.TemporaryDirectory() as directory:
    asyncio.run(time_swaps("SQLite", lambda: SqliteMetadataStore(Path(directory, "metadata.db"))))
    with EtcdCluster(Path(directory, "etcd"), member_count=3, use_tls=True) as etcd:
        asyncio.run(time_swaps("etcd", lambda: EtcdMetadataStore(etcd.build_settings())))
        for fault in (etcd.kill_member, etcd.pause_member):
            for leader in (False, True):
                seconds = [asyncio.run(time_failover(etcd, fault, leader)) for _ in range(3)]
                print(f"{fault.__name__} {leader=}: {seconds=}")
    for interval in (None, 0.5):
        with EtcdCluster(Path(directory, f"growth-{interval}")) as etcd:
            asyncio.run(measure_growth(etcd, interval))
