import asyncio
from collections import Counter
from types import SimpleNamespace

from splittune.replication.interface import MemberInfo
from splittune.replication.metadata.sqlite import SqliteMetadataStore
from splittune.server.monitoring import roster as roster_module
from splittune.server.monitoring.roster import Roster


def test_roster_stays_bounded_as_servers_are_replaced_and_keeps_their_refusals(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(roster_module, "_POLL_SECONDS", 0.001)
    monkeypatch.setattr(roster_module, "time", SimpleNamespace(time=lambda: clock.now, monotonic=float))
    infos = [
        MemberInfo(member_id=f"server-{index}", incarnation="", peer_address="", url="", zone="")
        for index in range(20)
    ]

    async def replace_servers():
        async with SqliteMetadataStore(tmp_path / "metadata") as store:
            reader = Roster(store)
            for epoch, info in enumerate(infos):
                clock.now += 2 * 24 * 3600
                # The first server crashed, so it is still registered.
                status = SimpleNamespace(pool_id="pool", epoch=epoch, registered_members=[infos[0], info])
                roster, member = (
                    Roster(store),
                    SimpleNamespace(
                        get_status=lambda status=status: status, history=SimpleNamespace(gaps=[])
                    ),
                )
                roster.expected_server_count = 2
                task = asyncio.create_task(roster.publish_forever(member, info, Counter(dock=5)))
                while info.member_id not in reader.entries:
                    assert not task.done(), task.exception()
                    await reader.refresh_entries()
                task.cancel()
            return reader.entries

    entries = asyncio.run(replace_servers())

    assert set(entries) == {"server-0", "server-17", "server-18", "server-19"}
    assert sum(entry.site_refusal_counts["dock"] for entry in entries.values()) == 5 * len(infos)
