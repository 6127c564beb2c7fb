import asyncio
import base64
import dataclasses
import math
from http.client import HTTPException
from pathlib import Path
from unittest import mock

import pytest
from aiohttp import test_utils, web

from splittune.common.concurrency import ChangeSignal
from splittune.common.errors import InvalidInputError
from splittune.common.secrets import create_secrets
from splittune.operations.pool_creation import create_pool
from splittune.replication.adapters.metadata import etcd
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings
from splittune.replication.cluster.pool_view import PoolView
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, encode_record
from splittune.replication.interface import MemberInfo
from splittune.replication.ports import MetadataUnavailableError
from tests.support.etcd import EtcdCluster
from tests.support.jobs import copy_tiny_job


@pytest.fixture(scope="module")
def single_member(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


def test_failover_quorum_loss_and_restore(tmp_path):
    async def run_scenario(cluster):
        def open_store(timeout_seconds=60):
            return EtcdMetadataStore(cluster.build_settings(timeout_seconds=timeout_seconds))

        async with open_store() as store:
            await store.put("key", b"1")
            cluster.save_backup(tmp_path / "backup.db")
            cluster.pause_member(0)
            cluster.find_leader()
            assert await store.get("key") == b"1"
            assert await store.compare_and_swap("key", b"1", b"2")

        cluster.kill_member(0)
        async with open_store() as store:
            assert await store.compare_and_swap("key", b"2", b"3")

        cluster.pause_member(1)
        async with open_store(timeout_seconds=0.5) as store:
            with pytest.raises(MetadataUnavailableError):
                await store.get("key")
            with pytest.raises(MetadataUnavailableError):
                await store.compare_and_swap("other", None, b"1")

        cluster.resume_member(1)
        cluster.start_all_members()
        async with open_store() as store:
            assert await store.get("key") == b"3"
            await asyncio.to_thread(cluster.restore_backup, tmp_path / "backup.db")
            assert await store.get("key") == b"1"

    with EtcdCluster(tmp_path, member_count=3, use_tls=True) as cluster:
        asyncio.run(run_scenario(cluster))


def test_pool_is_created_while_the_first_member_is_paused(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    with EtcdCluster(tmp_path / "etcd", member_count=3) as cluster:
        cluster.pause_member(0)
        cluster.find_leader()

        assert asyncio.run(create_pool(job, cluster.build_settings(timeout_seconds=60))).pool_id


@pytest.mark.parametrize("fault", ["disconnect", "timeout", "error_status", "empty_object"])
def test_applied_swap_with_a_lost_response_raises(single_member, fault):
    async def run_scenario():
        applied, finished = asyncio.Event(), asyncio.Event()

        async def forward_request(request):
            assert single_member.post_request(0, request.path, await request.json())["succeeded"]
            applied.set()
            if fault == "disconnect":
                request.transport.abort()
            elif fault == "timeout":
                await finished.wait()
            return web.json_response({}, status=503 if fault == "error_status" else 200)

        async with test_utils.RawTestServer(forward_request) as proxy:
            endpoints = [str(proxy.make_url("/")), *single_member.endpoints]
            settings = EtcdSettings(endpoints=endpoints, prefix=f"/{fault}/", timeout_seconds=5)
            async with EtcdMetadataStore(settings) as store:
                with pytest.raises(MetadataUnavailableError):
                    await store.compare_and_swap("key", None, b"1")
                finished.set()
                assert applied.is_set()
                assert await store.compare_and_swap("key", b"1", b"2")

    asyncio.run(run_scenario())


def test_repeated_prefix_read_transfers_only_changes_and_notices_a_restore(tmp_path):
    async def run_scenario(cluster):
        async def forward_request(request):
            response = cluster.post_request(0, request.path, await request.json())
            entry_counts.append(len(response.get("kvs", ())))
            return web.json_response(response)

        entry_counts, values = [], {f"key/{index}": b"old" for index in range(5)}
        async with (
            test_utils.RawTestServer(forward_request) as proxy,
            EtcdMetadataStore(cluster.build_settings(timeout_seconds=60)) as writer,
            EtcdMetadataStore(
                EtcdSettings(endpoints=[str(proxy.make_url("/"))], timeout_seconds=60, failover_seconds=60)
            ) as reader,
        ):
            for key, value in values.items():
                await writer.put(key, value)
            cluster.save_backup(tmp_path / "backup.db")
            assert await reader.get_prefix("key/") == await reader.get_prefix("key/") == values
            await writer.put("key/1", b"new")
            assert await reader.get_prefix("key/") == values | {"key/1": b"new"}
            assert entry_counts == [5, 0, 1]

            cluster.restore_backup(tmp_path / "backup.db")
            assert await reader.get_prefix("key/") == values

    with EtcdCluster(tmp_path) as cluster, mock.patch.object(etcd, "_MAX_PREFIX_READ_AGE_SECONDS", math.inf):
        asyncio.run(run_scenario(cluster))


def test_commit_takes_another_endpoint_while_the_first_is_silent(single_member):
    async def run_scenario():
        finished = asyncio.Event()

        async def apply_without_answer(request):
            single_member.post_request(0, request.path, await request.json())
            await finished.wait()
            return web.Response(status=503)

        record = PoolRecord(pool_id="pool", job_id="job", base_digest=b"")
        settings = single_member.build_settings(prefix="/silent/", timeout_seconds=600)
        async with EtcdMetadataStore(settings) as store:
            await store.put(POOL_KEY, encode_record(record))
        async with test_utils.RawTestServer(apply_without_answer) as proxy:
            settings = dataclasses.replace(
                settings, endpoints=[str(proxy.make_url("/")), *settings.endpoints]
            )
            async with EtcdMetadataStore(settings) as store, asyncio.timeout(60):
                info = MemberInfo(member_id="server", incarnation="", peer_address="", url="")
                view = PoolView(store, info, ChangeSignal())
                view.record = record
                assert await view.swap_record(record, record.raise_epoch((info,)))
                assert view.record.members == (info,)
                finished.set()

    asyncio.run(run_scenario())


def test_prefixes_are_isolated(single_member):
    async def run_scenario():
        async with (
            EtcdMetadataStore(single_member.build_settings(prefix="/pool/", timeout_seconds=60)) as first,
            EtcdMetadataStore(single_member.build_settings(prefix="/pool0/", timeout_seconds=60)) as second,
        ):
            await first.put("key", b"1")
            await second.put("key", b"2")
            assert await first.get_prefix("") == {"key": b"1"}

    asyncio.run(run_scenario())


@pytest.fixture
def unused_member(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        yield cluster


def test_etcd_with_keys_of_another_application_is_not_compacted(unused_member, caplog):
    async def run_scenario():
        foreign_key = {"key": base64.b64encode(b"/registry/pods").decode()}
        revision = unused_member.post_request(0, "/v3/kv/put", foreign_key)["header"]["revision"]
        settings = unused_member.build_settings(compaction_interval_seconds=0.01, timeout_seconds=60)
        async with EtcdMetadataStore(settings) as store:
            for _ in range(50):
                await store.put("heartbeat", b"1")
                await asyncio.sleep(0.01)
        assert unused_member.post_request(0, "/v3/kv/range", foreign_key | {"revision": revision})["kvs"]
        assert caplog.text.count("has 1 keys of other applications") == 1

    asyncio.run(run_scenario())


@pytest.mark.parametrize("prefix", ["/splittune/job/", "/custom/"])
def test_old_revisions_are_compacted_repeatedly(unused_member, prefix):
    async def run_scenario():
        unused_member.post_request(
            0, "/v3/kv/put", {"key": base64.b64encode(b"/splittune/other/key").decode()}
        )
        settings = unused_member.build_settings(
            prefix=prefix, compaction_interval_seconds=0.05, timeout_seconds=60
        )
        async with EtcdMetadataStore(settings) as store, asyncio.timeout(120):
            await store.put("constant", b"1")
            for _ in range(2):
                revision = unused_member.post_request(0, "/v3/maintenance/status", {})["header"]["revision"]
                with pytest.raises(HTTPException, match="has been compacted"):
                    while True:
                        await store.put("heartbeat", b"1")
                        unused_member.post_request(0, "/v3/kv/range", {"key": "AA==", "revision": revision})
                await asyncio.sleep(0.3)  # Compacting an unchanged revision fails, which must be harmless.
            assert await store.get("constant") == b"1"

    asyncio.run(run_scenario())


def test_both_sides_verify_certificates(tmp_path):
    async def read_key(settings):
        async with EtcdMetadataStore(settings) as store:
            return await store.get("key")

    foreign = create_secrets(tmp_path / "foreign")
    with EtcdCluster(tmp_path, use_tls=True) as cluster:
        for overrides in (
            {"certificate_path": None},
            {"certificate_path": foreign.server_certificate_path},
            {"ca_certificate_path": foreign.ca_certificate_path},
        ):
            with pytest.raises(MetadataUnavailableError, match=cluster.endpoints[0]):
                asyncio.run(read_key(cluster.build_settings(**overrides)))
        assert asyncio.run(read_key(cluster.build_settings(timeout_seconds=60))) is None


@pytest.mark.parametrize(
    "arguments",
    [
        {"endpoints": []},
        {"endpoints": ["127.0.0.1:2379"]},
        {"endpoints": ["http://127.0.0.1:1,http://127.0.0.1:2"]},
        {"endpoints": ["http://127.0.0.1:1"], "certificate_path": Path("client.pem")},
        {"endpoints": ["https://127.0.0.1:1"], "key_path": Path("client.key")},
    ],
)
def test_invalid_settings_are_refused(arguments):
    with pytest.raises(InvalidInputError):
        EtcdSettings(**arguments)
