"""Reads on an etcd whose requests outside the Raft log return old values, as in etcd issue 20418."""

import asyncio
import contextlib

import pytest
from aiohttp import test_utils, web

from splittune.common.concurrency import ChangeSignal, cancel_tasks
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings
from splittune.replication.cluster.pool_view import Connectivity, PoolView
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, encode_record
from splittune.replication.interface import MemberInfo
from tests.support.etcd import EtcdCluster


class EtcdProxy:
    def __init__(self, cluster):
        self.cluster = cluster
        self.stale_revision = None
        self.requests = []  # (method, whether etcd appended a Raft entry), once etcd has answered.
        self.may_respond = asyncio.Event()
        self.may_respond.set()

    def get_status(self):
        return self.cluster.post_request(0, "/v3/maintenance/status", {})

    def freeze_ranges(self):
        self.stale_revision = self.get_status()["header"]["revision"]

    async def wait_for_requests(self, count):
        while len(self.requests) < count:
            await asyncio.sleep(0.01)

    async def forward_request(self, request):
        method, body = request.path.rpartition("/")[2], await request.json()
        if method == "range" and self.stale_revision:
            body["revision"] = self.stale_revision
        raft_index = self.get_status()["raftIndex"]
        response = self.cluster.post_request(0, request.path, body)
        self.requests.append((method, self.get_status()["raftIndex"] != raft_index))
        await self.may_respond.wait()
        return web.json_response(response)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture
def run_scenario(cluster, tmp_path):
    """Return a function that awaits scenario(proxy, store behind the proxy, store without the proxy)."""

    async def run_with_stores(scenario):
        proxy = EtcdProxy(cluster)
        options = {"prefix": f"/{tmp_path.name}/", "timeout_seconds": 60, "failover_seconds": 60}
        async with (
            asyncio.timeout(60),
            test_utils.RawTestServer(proxy.forward_request) as server,
            EtcdMetadataStore(EtcdSettings(endpoints=[str(server.make_url("/"))], **options)) as store,
            EtcdMetadataStore(cluster.build_settings(**options)) as direct_store,
        ):
            await scenario(proxy, store, direct_store)

    return lambda scenario: asyncio.run(run_with_stores(scenario))


@contextlib.asynccontextmanager
async def poll_record(store, record):
    info = MemberInfo(member_id="server", incarnation="", peer_address="", url="", zone="")
    view = PoolView(store, info, ChangeSignal())
    view.record = record
    task = asyncio.create_task(
        view.poll_forever(lambda: Connectivity(reachable_member_ids=frozenset(), is_healthy=False))
    )
    try:
        yield view, task
    finally:
        await cancel_tasks([task])


def build_record(version):
    return PoolRecord(pool_id="pool", job_id="job", base_digest=b"digest", epoch=1, version=version)


def test_get_goes_through_the_raft_log_and_creates_no_revision(run_scenario):
    async def scenario(proxy, store, direct_store):
        await direct_store.put("key", b"old")
        proxy.freeze_ranges()
        await direct_store.put("key", b"new")
        revision = proxy.get_status()["header"]["revision"]

        assert [await store.get("key"), await store.get("absent")] == [b"new", None]

        assert proxy.requests == [("txn", True)] * 2
        assert proxy.get_status()["header"]["revision"] == revision
        assert await store.get_prefix("key") == {"key": b"old"}

    run_scenario(scenario)


def test_concurrent_gets_share_only_a_request_that_is_sent_after_them(run_scenario):
    async def scenario(proxy, store, direct_store):
        await direct_store.put("key", b"old")
        proxy.may_respond.clear()
        first_read = asyncio.create_task(store.get("key"))
        await proxy.wait_for_requests(1)
        await direct_store.put("key", b"new")
        later_reads = [asyncio.create_task(store.get("key")) for _ in range(200)]
        await asyncio.sleep(0)
        proxy.may_respond.set()

        assert await asyncio.gather(first_read, *later_reads) == [b"old"] + [b"new"] * 200
        assert len(proxy.requests) == 2

    run_scenario(scenario)


def test_stale_ranges_neither_hide_a_commit_nor_stop_a_server(run_scenario):
    async def scenario(proxy, store, direct_store):
        await direct_store.put(POOL_KEY, encode_record(build_record(1)))
        proxy.freeze_ranges()
        await direct_store.put(POOL_KEY, encode_record(build_record(2)))

        async with poll_record(store, build_record(1)) as (view, task):
            assert (await view.read_record()).version == 2
            while not view.has_grace_period_elapsed and not task.done():
                await asyncio.sleep(0.05)
            assert not task.done()
            assert view.record.version == 2

    run_scenario(scenario)


def test_idle_polling_logs_only_heartbeats(run_scenario):
    async def scenario(proxy, store, direct_store):
        await direct_store.put(POOL_KEY, encode_record(build_record(1)))
        revision = int(proxy.get_status()["header"]["revision"])

        async with poll_record(store, build_record(1)):
            await proxy.wait_for_requests(6)

        # A heartbeat creates a revision, and a read through the log does not.
        heartbeat_count = int(proxy.get_status()["header"]["revision"]) - revision
        assert sum(is_logged for _, is_logged in proxy.requests) == heartbeat_count > 0

    run_scenario(scenario)
