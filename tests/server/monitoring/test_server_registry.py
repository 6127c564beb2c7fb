import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import pytest

from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from splittune.replication.formats.pool_record import MEMBER_KEY_PREFIXES, REGISTRY_PREFIX
from splittune.replication.interface import MemberInfo
from splittune.server.monitoring import server_registry
from splittune.server.monitoring.server_registry import RecordPublisher, ServerRegistry
from splittune.server.statistics.site_refusals import SiteRefusals


@pytest.mark.parametrize(
    ("interval_hours", "expected_indexes"), [(48, {0, 17, 18, 19}), (5, {0, 15, 16, 17, 18, 19})]
)
def test_keys_of_crashed_servers_stay_bounded_and_their_refusals_are_kept(
    tmp_path, monkeypatch, interval_hours, expected_indexes
):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(server_registry, "time", SimpleNamespace(time=lambda: clock.now, monotonic=float))
    infos = [
        MemberInfo(member_id=f"server-{index}", incarnation="", peer_address="", url="", zone="")
        for index in range(20)
    ]
    expected_ids = {infos[index].member_id for index in expected_indexes}

    async def replace_servers():
        async with SqliteMetadataStore(tmp_path / "metadata") as store:
            reader = ServerRegistry(store)
            for epoch, info in enumerate(infos):
                clock.now += interval_hours * 3600
                for prefix in MEMBER_KEY_PREFIXES:
                    await store.put(prefix + info.member_id, b"value")
                # The first server is still a member, so the pool may be waiting for its disk.
                status = SimpleNamespace(
                    pool_id="pool", epoch=epoch, members=infos[:1], registered_members=infos[: epoch + 1]
                )
                member = SimpleNamespace(
                    get_status=lambda status=status: status, history_repair=SimpleNamespace(gaps=[])
                )
                registry = ServerRegistry(store)
                registry.expected_server_count = 2
                refusals = SiteRefusals()
                refusals.counts["dock"] = 5
                await RecordPublisher(registry, member, info, refusals, mock.AsyncMock()).store_entry()
            await reader.refresh_entries()
            for prefix in MEMBER_KEY_PREFIXES:
                assert {key.removeprefix(prefix) for key in await store.get_prefix(prefix)} == expected_ids
            return reader.entries

    entries = asyncio.run(replace_servers())

    assert set(entries) == expected_ids
    assert sum(entry.site_refusal_counts["dock"] for entry in entries.values()) == 5 * len(infos)


def test_registration_of_a_server_that_never_stored_its_record_is_deleted(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(server_registry, "time", SimpleNamespace(time=lambda: clock.now))

    async def start_servers():
        async with SqliteMetadataStore(tmp_path / "metadata") as store:
            await store.put(REGISTRY_PREFIX + "crashed", b"value")
            for hours, expected_count in [(0, 1), (23, 1), (25, 0)]:
                clock.now, registry = hours * 3600.0, ServerRegistry(store)
                await registry.refresh_entries()
                await registry.remove_old_entries({"starting"}, Counter())
                assert len(await store.get_prefix(REGISTRY_PREFIX)) == expected_count
            await registry.refresh_entries()
            assert not registry.entries

    asyncio.run(start_servers())


def test_refusals_survive_a_kill_after_the_last_poll_of_an_outage(tmp_path, monkeypatch):
    monkeypatch.setattr(server_registry, "_POLL_SECONDS", 0.001)
    killed, peer = infos = [
        MemberInfo(member_id=name, incarnation="", peer_address="", url="", zone="") for name in "ab"
    ]
    status = SimpleNamespace(pool_id="pool", epoch=1, members=infos)
    member = SimpleNamespace(
        get_status=lambda: status, history_repair=SimpleNamespace(gaps=[]), is_serving=False
    )
    refusals = {"a": SiteRefusals(), "b": SiteRefusals()}

    async def restart_server():
        async with SqliteMetadataStore(tmp_path / "metadata") as store:

            def build_publisher(info):
                registry, own_refusals = ServerRegistry(store), refusals[info.member_id]

                async def poll_peers(max_distance):
                    reports = {name: value.build_report() for name, value in refusals.items()}
                    own_refusals.observe_reports(reports, registry.get_refusal_counts())
                    has_polled.set()

                return RecordPublisher(registry, member, info, own_refusals, poll_peers)

            has_polled, peer_publisher = asyncio.Event(), build_publisher(peer)
            await build_publisher(killed).store_entry()
            await peer_publisher.store_entry()
            refusals["a"].counts["dock"] = 10
            has_polled.clear()
            polls = asyncio.create_task(peer_publisher._poll_peers_during_outages())
            await has_polled.wait()
            polls.cancel()  # The store is back, so the peer serves again, and never sees the other absent.

            refusals["a"] = SiteRefusals()
            await build_publisher(killed).store_entry()

    asyncio.run(restart_server())

    assert refusals["a"].counts == {"dock": 10}
