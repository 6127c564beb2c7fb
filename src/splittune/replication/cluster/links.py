"""Tracks whether messages as large as a tile reach each peer and return. No I/O.

Heartbeats do not show that: they are small, and use a connection that never has to be opened again. Probes
take bandwidth from the tiles, so a link gets them only when it is new or in doubt.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from splittune.replication.interface import MemberInfo

_MIN_PROBE_INTERVAL_SECONDS, _MAX_PROBE_INTERVAL_SECONDS = 0.8, 5.0


@dataclass
class _Link:
    next_probe_time: float = -math.inf  # Infinite after a reply.
    probe_interval_seconds: float = _MIN_PROBE_INTERVAL_SECONDS
    unanswered_seconds: float = math.inf  # Infinite until the first reply.


class LinkMonitor:
    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._links: dict[MemberInfo, _Link] = {}
        self._update_time = -math.inf

    def get_confirmed_peers(self) -> set[MemberInfo]:
        timeout_seconds = self._timeout_seconds
        return {peer for peer, link in self._links.items() if link.unanswered_seconds <= timeout_seconds}

    def start_probes(
        self, peers: Iterable[MemberInfo], now: float, interval_seconds: float
    ) -> list[MemberInfo]:
        """Return those of peers to which the caller must send a probe. Call it every interval_seconds."""
        elapsed_seconds = min(now - self._update_time, interval_seconds)  # Without a pause of this process.
        self._links, self._update_time = {peer: self._links.get(peer) or _Link() for peer in peers}, now
        recipients = []
        for peer, link in self._links.items():
            if math.isfinite(link.next_probe_time):
                link.unanswered_seconds += elapsed_seconds
            if now >= link.next_probe_time:
                link.next_probe_time = now + link.probe_interval_seconds
                link.probe_interval_seconds = min(
                    2 * link.probe_interval_seconds, _MAX_PROBE_INTERVAL_SECONDS
                )
                recipients.append(peer)
        return recipients

    def record_reply(self, peer: MemberInfo) -> None:
        if peer in self._links:
            self._links[peer] = _Link(next_probe_time=math.inf, unanswered_seconds=0.0)

    def repeat_probes(self) -> None:
        """Probe the answered links again. They stay confirmed until the timeout."""
        for link in self._links.values():
            if link.next_probe_time == math.inf:
                link.next_probe_time = -math.inf

    def discard_replies(self) -> None:
        self._links.clear()
