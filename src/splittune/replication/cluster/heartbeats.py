"""Exchanges heartbeats, and so decides which peers count as reachable (journal/1660).

In a large pool, a server sends its heartbeats to two relays, and each answers with digests of all those that
it receives. Any server is a relay for those that ask it, so the servers need not agree on the relays.

A server asks a peer for direct heartbeats whenever no relay has heard that peer recently, or the link to it
is new or in doubt; during rounds it checks its links in turn. A peer that does not reply within the peer
timeout expires, whatever the relays report. The failure of a relay costs messages, but makes no other peer
expire. A server asks only a few peers at a time, since relays are also late when all servers lack CPU time.
"""

import math
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from splittune.common.concurrency import ChangeSignal, get_time
from splittune.replication.cluster.digests import apply_changes, encode_changes
from splittune.replication.cluster.pool_view import PoolView
from splittune.replication.formats.peer_messages import (
    Heartbeat,
    HeartbeatDigest,
    HeartbeatRequest,
    PeerMessage,
    Replacement,
)
from splittune.replication.interface import MemberInfo

MAX_DIRECT_PEER_COUNT = 7  # Up to that, relays save few messages, and would hide a failed link until a round.
OVERDUE_FRACTION = 0.5  # Of the peer timeout.
MAX_REQUEST_COUNT = 12  # With each heartbeat.
_RELAY_COUNT = 2
_MAX_UNREPORTED_AGE_FRACTION = 0.3  # Of the peer timeout: one and a half intervals.
_DIGEST_REQUESTS = HeartbeatRequest.DIGESTS, HeartbeatRequest.COMPLETE_DIGEST


@dataclass
class _Peer:
    heartbeat: Heartbeat
    time: float  # When it was last heard, by this server or by a relay.
    direct_time: float
    request: HeartbeatRequest
    request_time: float = math.inf  # Of the first unanswered request. No digest moves time past it.


@dataclass
class _RelayTable:
    sequence: int
    heartbeats: dict[str, Heartbeat] = field(default_factory=dict)
    times: dict[str, float] = field(default_factory=dict)  # When the relay heard each.


class HeartbeatExchange:
    def __init__(
        self,
        info: MemberInfo,
        timeout_seconds: float,
        view: PoolView,
        membership_signal: ChangeSignal,
        send_message: Callable[[Iterable[str], PeerMessage], None],
    ) -> None:
        self.is_send_due = False  # A relay has urgent news, or this server has lost a digest.
        self._info = info
        self._timeout_seconds = timeout_seconds
        self._view = view
        self._signal = membership_signal
        self._send_message = send_message
        self._peers: dict[str, _Peer] = {}
        self._leaving_heartbeats: dict[str, tuple[float, Heartbeat]] = {}
        self._relay_tables: dict[MemberInfo, _RelayTable] = {}
        self._own_table = _RelayTable(sequence=0)  # As of this server's last digest.
        self._own_heartbeat: Heartbeat | None = None
        self._recipient_addresses: set[str] = set()  # Of _own_heartbeat.
        self._request_times: dict[MemberInfo, float] = {}  # Of the servers that no relay has heard.

    def get_heartbeats(self, timeout_fraction: float = 1.0) -> dict[str, Heartbeat]:
        """Return the last heartbeat of each peer heard within timeout_fraction of the peer timeout."""
        oldest_time = get_time() - timeout_fraction * self._timeout_seconds
        return {key: peer.heartbeat for key, peer in self._peers.items() if peer.time > oldest_time}

    def get_leaving_heartbeats(self, oldest_time: float = -math.inf) -> dict[str, Heartbeat]:
        """Return the last heartbeat of each peer heard in a planned stop after oldest_time."""
        return {key: peer for key, (time, peer) in self._leaving_heartbeats.items() if time > oldest_time}

    def get_next_expiry_time(self) -> float:
        """Return when the next peer counts as failed unless it is heard again."""
        now = get_time()
        times = (peer.time for peer in self._peers.values() if peer.time > now - self._timeout_seconds)
        return min(times, default=now) + self._timeout_seconds

    def send_heartbeat(self, heartbeat: Heartbeat, awaited_ids: Collection[str], *, is_direct: bool) -> None:
        """Send heartbeat, and any digest. awaited_ids are peers whose links are in doubt.

        With is_direct, heartbeat goes to all peers, and they count as heard again only when they reply.
        """
        now, previous = get_time(), self._own_heartbeat or heartbeat
        heartbeat = replace(heartbeat, revision=previous.revision)
        heartbeat = previous if heartbeat == previous else replace(heartbeat, revision=previous.revision + 1)
        self._own_heartbeat, self.is_send_due = heartbeat, False
        oldest_time = now - self._timeout_seconds
        self._peers = {key: peer for key, peer in self._peers.items() if peer.time > oldest_time}
        if heartbeat.waiting_seconds is not None:
            self._check_links(awaited_ids)
        self._recipient_addresses = self._send_digest(heartbeat)
        relays = [] if is_direct else self._select_relays(heartbeat)
        infos = self._list_unrelayed_servers(is_direct=is_direct).difference(relays)
        if not is_direct:
            infos = self._limit_requests(infos)
        for info in (*infos, *relays):
            if (peer := self._peers.get(info.member_id)) and peer.heartbeat.info == info:
                peer.request_time = min(peer.request_time, peer.time if is_direct else now)
        addresses = {info.peer_address for info in infos} - {self._info.peer_address}
        self._send_message(sorted(addresses), replace(heartbeat, request=HeartbeatRequest.REPLY))
        for relay in relays:
            self._send_message([relay.peer_address], self._build_relay_request(heartbeat, relay))
        self._recipient_addresses |= addresses | {relay.peer_address for relay in relays}

    def receive_heartbeat(self, heartbeat: Heartbeat) -> None:
        request, address, own_heartbeat = heartbeat.request, heartbeat.info.peer_address, self._own_heartbeat
        reachable_ids, peer = heartbeat.reachable_member_ids, self._peers.get(heartbeat.info.member_id)
        if not reachable_ids:  # See `_build_relay_request`.
            if peer is None or peer.heartbeat.info != heartbeat.info:
                return
            reachable_ids = peer.heartbeat.reachable_member_ids
        heartbeat = replace(heartbeat, request=HeartbeatRequest.NONE, reachable_member_ids=reachable_ids)
        self._store_direct_heartbeat(heartbeat, request)
        if request is HeartbeatRequest.COMPLETE_DIGEST:
            self._request_send()
        elif request is HeartbeatRequest.REPLY and own_heartbeat and address not in self._recipient_addresses:
            self._send_message([address], own_heartbeat)

    def receive_digest(self, digest: HeartbeatDigest) -> None:
        now, table = get_time(), self._relay_tables.get(digest.relay)
        if table and digest.sequence <= table.sequence:
            return
        if digest.is_complete:
            table = self._relay_tables[digest.relay] = _RelayTable(digest.sequence)
        elif table is None or digest.sequence > table.sequence + 1:
            if self._relay_tables.pop(digest.relay, None):
                self._request_send()
            return
        for key in digest.removed_ids:
            table.heartbeats.pop(key, None)
        apply_changes(table.heartbeats, digest.changes)
        table.sequence = digest.sequence
        table.times = dict.fromkeys(table.heartbeats, now) | {k: now - age for k, age in digest.ages.items()}
        relay = self._peers.get(digest.relay.member_id)
        request = relay.request if relay else HeartbeatRequest.NONE
        self._store_direct_heartbeat(table.heartbeats[digest.relay.member_id], request)
        other_times = [other.times for other in self._relay_tables.values() if other is not table]
        oldest_time = now - self._timeout_seconds
        for key, time in table.times.items():
            peer, heartbeat = self._peers.get(key), table.heartbeats[key]
            if peer and peer.time > oldest_time and peer.heartbeat.info == heartbeat.info:
                if heartbeat.revision > peer.heartbeat.revision:
                    self._observe_change(peer.heartbeat, heartbeat)
                    peer.heartbeat = heartbeat
                if time < now:
                    time = max(time, *(times.get(key, time) for times in other_times), peer.direct_time)
                peer.time = min(time, peer.request_time)
        if digest.removed_ids:
            self._request_send()

    def expire_address(self, address: str) -> None:
        for key, heartbeat in self.get_heartbeats().items():
            if heartbeat.info.peer_address == address:
                del self._peers[key]
                self._signal.notify()

    def _request_send(self) -> None:
        self.is_send_due = True
        self._signal.notify()

    def _check_links(self, awaited_ids: Collection[str]) -> None:
        """Doubt the links to awaited_ids, and one more, since rounds can omit a peer instead of waiting."""
        now = get_time()
        keys = [
            key
            for key, peer in self._peers.items()
            if peer.direct_time <= now - self._timeout_seconds and peer.request_time == math.inf
        ]
        keys.sort(key=lambda key: self._peers[key].direct_time)
        for key in keys[:1] + [key for key in keys if key in awaited_ids][: MAX_REQUEST_COUNT // 3]:
            self._peers[key].request_time = now

    def _select_relays(self, own_heartbeat: Heartbeat) -> list[MemberInfo]:
        """Prefer members, different zones, and high ranks, since the lowest one coordinates the rounds."""
        if len(self._peers) <= MAX_DIRECT_PEER_COUNT:
            return []
        members = set(self._view.record.members)
        heartbeats = [own_heartbeat, *self.get_heartbeats().values()]
        candidates = sorted(
            (heartbeat.info for heartbeat in heartbeats if not heartbeat.is_leaving),
            key=lambda info: (info in members, info.member_id),
            reverse=True,
        )
        relays: list[MemberInfo] = []
        while candidates and len(relays) < _RELAY_COUNT:
            zones = {relay.zone for relay in relays}
            relays.append(next((info for info in candidates if info.zone not in zones), candidates[0]))
            candidates.remove(relays[-1])
        return [relay for relay in relays if relay != self._info]

    def _list_unrelayed_servers(self, *, is_direct: bool) -> set[MemberInfo]:
        """Return the servers that may be running, and that this one would otherwise not hear in time."""
        oldest_time = get_time() - OVERDUE_FRACTION * self._timeout_seconds
        tables = self._relay_tables = {
            relay: table
            for relay, table in self._relay_tables.items()
            if table.times[relay.member_id] > oldest_time
        }
        infos = {peer.heartbeat.info for peer in self._peers.values()}.union(self._view.list_live_servers())
        for table in tables.values():
            infos.update(table.heartbeats[key].info for key in table.times.keys() - self._peers.keys())
        relayed_ids = set[str]().union(*(table.times for table in tables.values()))
        return infos - {
            peer.heartbeat.info
            for key, peer in self._peers.items()
            if (key in relayed_ids or peer.request in _DIGEST_REQUESTS)
            and peer.time > oldest_time
            and peer.request_time == math.inf
            and not is_direct
        }

    def _limit_requests(self, infos: set[MemberInfo]) -> set[MemberInfo]:
        """Return those of infos whose turn it is. Without a relay's report, a peer has time to reply."""
        now, times = get_time(), {info: self._request_times.get(info, -math.inf) for info in infos}
        is_small = len(self._peers) <= MAX_DIRECT_PEER_COUNT
        order = sorted(
            infos, key=lambda i: (is_small and i.member_id not in self._peers, times[i], i.peer_address)
        )
        overdue_time = now - OVERDUE_FRACTION * self._timeout_seconds
        for index, info in enumerate(() if is_small else order):
            peer = self._peers.get(info.member_id)
            if peer and (index >= MAX_REQUEST_COUNT or not self._relay_tables):
                peer.time = max(peer.time, min(overdue_time, peer.request_time))
        self._request_times = times | dict.fromkeys(order[:MAX_REQUEST_COUNT], now)
        return set(order[:MAX_REQUEST_COUNT])

    def _build_relay_request(self, heartbeat: Heartbeat, relay: MemberInfo) -> Heartbeat:
        """Omit reachable_member_ids, whose size grows with the pool, if relay has shown that it has them."""
        if (table := self._relay_tables.get(relay)) is None:
            return replace(heartbeat, request=HeartbeatRequest.COMPLETE_DIGEST)
        relayed, reachable_ids = table.heartbeats.get(self._info.member_id), heartbeat.reachable_member_ids
        if relayed and (relayed.info, relayed.reachable_member_ids) == (self._info, reachable_ids):
            reachable_ids = frozenset()
        return replace(heartbeat, request=HeartbeatRequest.DIGESTS, reachable_member_ids=reachable_ids)

    def _send_digest(self, own_heartbeat: Heartbeat) -> set[str]:
        """Return the addresses of the recipients."""
        now, old = get_time(), self._own_table
        peers = {k: p for k, p in self._peers.items() if p.direct_time > now - self._timeout_seconds}
        if not (subscribers := [peer for peer in peers.values() if peer.request in _DIGEST_REQUESTS]):
            return set()
        heartbeats = {key: peer.heartbeat for key, peer in peers.items()} | {
            self._info.member_id: own_heartbeat
        }
        self._own_table = _RelayTable(old.sequence + 1, heartbeats)
        max_age_seconds = _MAX_UNREPORTED_AGE_FRACTION * self._timeout_seconds
        ages = {key: age for key, peer in peers.items() if (age := now - peer.direct_time) > max_age_seconds}
        for request, base in zip(_DIGEST_REQUESTS, (old.heartbeats, {}), strict=True):
            if addresses := [p.heartbeat.info.peer_address for p in subscribers if p.request is request]:
                digest = HeartbeatDigest(
                    relay=self._info,
                    sequence=self._own_table.sequence,
                    is_complete=not base,
                    changes=encode_changes(base, heartbeats),
                    removed_ids=sorted(base.keys() - heartbeats.keys()),
                    ages=ages,
                )
                self._send_message(addresses, digest)
        for peer in subscribers:
            peer.request = HeartbeatRequest.DIGESTS
        return {peer.heartbeat.info.peer_address for peer in subscribers}

    def _store_direct_heartbeat(self, heartbeat: Heartbeat, request: HeartbeatRequest) -> None:
        now, info = get_time(), heartbeat.info
        if successor := self._view.find_successor(info):
            self._send_message([info.peer_address], Replacement(successor))
        peer = self._peers.get(info.member_id)
        previous = peer.heartbeat if peer and now - peer.time < self._timeout_seconds else None
        if (
            previous
            and info.peer_address != previous.info.peer_address
            and (
                self._view.is_registered(previous.info)
                or (previous.info in self._view.record.members and previous.epoch > heartbeat.epoch)
            )
        ):
            return  # It is from a replaced process that has not exited yet.
        self._peers[info.member_id] = _Peer(heartbeat, now, now, request)
        self._observe_change(previous, heartbeat)
        if self._is_urgent(previous, heartbeat) and request in _DIGEST_REQUESTS:
            self._request_send()

    def _observe_change(self, previous: Heartbeat | None, heartbeat: Heartbeat) -> None:
        if heartbeat.is_leaving:
            self._leaving_heartbeats[heartbeat.info.member_id] = (get_time(), heartbeat)
        else:
            self._leaving_heartbeats.pop(heartbeat.info.member_id, None)
        self._view.observe_epoch(heartbeat.epoch)
        if self._is_urgent(previous, heartbeat):
            self._signal.notify()

    @staticmethod
    def _is_urgent(previous: Heartbeat | None, heartbeat: Heartbeat) -> bool:
        """Return whether the change can end an epoch. Others take effect with the periodic checks."""
        return (
            previous is None
            or heartbeat.reachable_member_ids != previous.reachable_member_ids
            or heartbeat.failed_epoch != previous.failed_epoch
            or heartbeat.is_leaving != previous.is_leaving
            or heartbeat.peer_timeout_seconds != previous.peer_timeout_seconds
        )
