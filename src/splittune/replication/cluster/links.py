"""Tracks whether messages as large as a tile reach each peer and return. No I/O.

Heartbeats do not show that: they are small, and use a connection that never has to be opened again.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from splittune.replication.interface import MemberInfo

_MIN_PROBE_INTERVAL_SECONDS = 0.4


@dataclass
class _Link:
    probe_time: float = -math.inf
    # Counted in probes, so that a pause of this process adds nothing. Infinite until the first reply.
    unanswered_seconds: float = math.inf


class LinkMonitor:
    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._links: dict[MemberInfo, _Link] = {}

    def is_confirmed(self, peer: MemberInfo) -> bool:
        return peer in self._links and self._links[peer].unanswered_seconds <= self._timeout_seconds

    def start_probes(
        self, peers: Iterable[MemberInfo], now: float, interval_seconds: float, *, includes_answered: bool
    ) -> list[MemberInfo]:
        """Return those of peers to which the caller must send a probe. Call it every interval_seconds."""
        self._links = {peer: self._links.get(peer) or _Link() for peer in peers}
        recipients = []
        for peer, link in self._links.items():
            is_due = now - link.probe_time >= _MIN_PROBE_INTERVAL_SECONDS
            if is_due and (includes_answered or link.unanswered_seconds):
                link.probe_time = now
                link.unanswered_seconds += max(interval_seconds, _MIN_PROBE_INTERVAL_SECONDS)
                recipients.append(peer)
        return recipients

    def record_reply(self, peer: MemberInfo) -> None:
        if peer in self._links:
            self._links[peer].unanswered_seconds = 0.0

    def discard_replies(self) -> None:
        self._links.clear()
