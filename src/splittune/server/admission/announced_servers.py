"""The list of servers that devices learn. No I/O."""

from collections.abc import Iterable

from splittune.protocol.server_list import hash_server_urls

# Each change makes every device request the list. That must not add to the load of a failover or a restart.
_RETENTION_SECONDS = 60.0


class AnnouncedServers:
    """A new member's URL is announced at once, and a former member's stays for a while."""

    def __init__(self) -> None:
        self.urls: list[str] = []
        self.list_hash = 0
        self._last_member_times: dict[str, float] = {}

    def observe_members(self, member_urls: Iterable[str], now: float) -> None:
        times = self._last_member_times | dict.fromkeys(member_urls, now)
        self._last_member_times = {
            url: time for url, time in times.items() if now - time < _RETENTION_SECONDS
        }
        self.urls = sorted(self._last_member_times)
        self.list_hash = hash_server_urls(self.urls)
