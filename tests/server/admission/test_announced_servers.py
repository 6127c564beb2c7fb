from splittune.server.admission.announced_servers import AnnouncedServers


def test_list_changes_at_once_for_a_new_member_and_later_for_a_former_one():
    servers, hashes = AnnouncedServers(), []
    for now, member_urls in [(0, "ba"), (1, "a"), (30, "ab"), (31, "a"), (32, "ac"), (89, "ac"), (91, "ac")]:
        servers.observe_members(member_urls, now)
        hashes.append(servers.list_hash)

    assert [hashes.index(value) for value in hashes] == [0, 0, 0, 0, 4, 4, 6]
    assert servers.urls == ["a", "c"]
