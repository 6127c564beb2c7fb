"""Shows that a peer ran after some moment. A heartbeat cannot: it may have waited in a buffer."""

import math
from collections.abc import Callable, Iterable

from splittune.common.concurrency import ChangeSignal, get_time
from splittune.replication.formats.peer_messages import FetchManifest, PeerMessage, Request
from splittune.replication.interface import MemberInfo

PING_QUERY = FetchManifest(epoch=0, version=0)  # No round has version 0, so the answer needs no disk.
PING_ID_MARKER = "/ping/"
_MEAN_INTERVAL_SECONDS = 0.02
_BURST_COUNT = 4


class PingMonitor:
    """A ping goes to several peers, and all concurrent callers share it. Pings are numbered from 1."""

    def __init__(self, info: MemberInfo, send_message: Callable[[Iterable[str], PeerMessage], None]) -> None:
        self.ping_count = 0
        self._address = info.peer_address
        self._id_prefix = info.incarnation + PING_ID_MARKER
        self._send_message = send_message
        self._send_time = self._earliest_send_time = -math.inf
        self._answered_numbers: dict[str, int] = {}  # The highest, by member id.
        self._signal = ChangeSignal()

    def get_answering_ids(self, min_number: int) -> set[str]:
        """Return the members that have answered a ping with at least min_number."""
        return {member_id for member_id, number in self._answered_numbers.items() if number >= min_number}

    async def wait_for_answer(
        self, peers: Iterable[MemberInfo], min_number: int, retry_seconds: float
    ) -> None:
        """Ping peers if ping min_number or a retry is due. Return at the next answer, or when one is due."""
        now, due_time = get_time(), self._earliest_send_time
        if self.ping_count >= min_number:
            due_time = max(due_time, self._send_time + retry_seconds)
        if now >= due_time:
            self.ping_count, self._send_time, due_time = self.ping_count + 1, now, now + retry_seconds
            burst_start_time = now - (_BURST_COUNT - 1) * _MEAN_INTERVAL_SECONDS
            self._earliest_send_time = (
                max(self._earliest_send_time, burst_start_time) + _MEAN_INTERVAL_SECONDS
            )
            for peer in peers:
                request_id = f"{self._id_prefix}{self.ping_count}/{peer.member_id}"
                self._send_message([peer.peer_address], Request(request_id, self._address, PING_QUERY))
        await self._signal.wait(max(due_time - now, 0.001))

    def record_reply(self, request_id: str) -> None:
        if request_id.startswith(self._id_prefix):
            number, _, member_id = request_id.removeprefix(self._id_prefix).partition("/")
            self._answered_numbers[member_id] = max(int(number), self._answered_numbers.get(member_id, 0))
            self._signal.notify()
