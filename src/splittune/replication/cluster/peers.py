"""Messaging between members: round mailboxes, requests and probes."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import ChangeSignal, get_time, run_all
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.cluster.heartbeats import MAX_REQUEST_COUNT, HeartbeatExchange
from splittune.replication.cluster.links import LinkMonitor
from splittune.replication.cluster.pings import PING_QUERY, PingMonitor
from splittune.replication.cluster.pool_view import PoolView
from splittune.replication.formats.ancestry import CommitId
from splittune.replication.formats.peer_messages import (
    Envelope,
    FetchHistoryInventory,
    FetchManifest,
    Heartbeat,
    HeartbeatDigest,
    HistoryProbe,
    LinkProbe,
    PeerMessage,
    Query,
    Replacement,
    Reply,
    Request,
    RoundMessage,
    Topic,
)
from splittune.replication.interface import MemberInfo, MemberSettings
from splittune.replication.ports import MIN_BULK_BODY_BYTES, Network

_REQUEST_QUEUE_SIZE = 1024
_REQUEST_WORKER_COUNT = 4
_decoder, _encoder = msgspec.msgpack.Decoder(Envelope), msgspec.msgpack.Encoder()
_logger = logging.getLogger(__name__)

_REPLY_PRIORITY = 1 << 62  # Catching up must not delay a round's tiles.
_PROBE_PRIORITY = -_REPLY_PRIORITY  # A busy link must not count as failed.
_PROBE_BODY = bytes(MIN_BULK_BODY_BYTES)
_UPLOAD_TOPICS = Topic.PROPOSAL, Topic.ADMISSION  # New uploads cause these even while the rounds are blocked.


class Mailbox:
    """The received messages of one round attempt, by topic."""

    def __init__(self) -> None:
        self.queues: defaultdict[Topic, asyncio.Queue[tuple[RoundMessage, Buffer]]] = defaultdict(
            asyncio.Queue
        )
        self.first_arrivals: defaultdict[Topic, asyncio.Event] = defaultdict(asyncio.Event)
        self.arrival_times: dict[Topic, dict[int, float]] = {}  # Of each sender rank's last message.

    def add_message(self, message: RoundMessage, body: Buffer) -> None:
        self.queues[message.topic].put_nowait((message, body))
        if (times := self.arrival_times.get(message.topic)) is None:
            times = self.arrival_times[message.topic] = {}
            self.first_arrivals[message.topic].set()
        times[message.sender_rank] = get_time()


@dataclass
class _PendingRequest:
    peer: MemberInfo
    send_time: float
    progress_time: float  # Its timeout counts from then.


class Peers:
    def __init__(
        self,
        *,
        network: Network,
        info: MemberInfo,
        settings: MemberSettings,
        view: PoolView,
        activity: ActivityMonitor,
        signal: ChangeSignal,
    ) -> None:
        # Notified at once of changes that can end an epoch. Others take effect with the periodic checks.
        self.membership_signal = ChangeSignal()
        self.pings = PingMonitor(info, self.send_message)
        self.links = LinkMonitor(
            settings.lag_timeout_seconds / 3
        )  # It ends before a round counts as stalled.
        self.heartbeats = HeartbeatExchange(
            info, settings.peer_timeout_seconds, view, self.membership_signal, self.send_message
        )
        self.get_heartbeats = self.heartbeats.get_heartbeats
        self._network = network
        self._info = info
        self._settings = settings
        self._view = view
        self._activity = activity
        self._signal = signal
        self._mailboxes: dict[tuple[int, int], Mailbox] = {}
        self._oldest_position = (0, 0)
        self._requests: asyncio.Queue[Request] = asyncio.Queue(_REQUEST_QUEUE_SIZE)
        self._replies: dict[str, asyncio.Future[tuple[Buffer, CommitId] | None]] = {}
        self._request_count = 0
        self._pending_requests: dict[str, _PendingRequest] = {}
        self._other_history_addresses: set[str] = set()
        self._last_probed_address = ""
        self._sender_record, self._last_commit = view.record, view.record.ancestry.get_last_commit()
        network.set_receiver(self._receive_message)
        network.set_failure_handler(self.heartbeats.expire_address)

    @property
    def is_pool_replaced(self) -> bool:
        """Whether the last answers from most members' addresses were of another history (journal/0505)."""
        addresses = {member.peer_address for member in self._view.record.members}
        return 2 * len(addresses & self._other_history_addresses) > len(addresses)

    def send_message(
        self, addresses: Iterable[str], message: PeerMessage, body: Buffer = b"", priority: int = 0
    ) -> None:
        if (record := self._view.record) is not self._sender_record:
            self._sender_record, self._last_commit = record, record.ancestry.get_last_commit()
        header = _encoder.encode(Envelope(record.lineage_id, self._last_commit, message))
        for address in addresses:
            if address == self._info.peer_address:
                self._dispatch_message(message, body)
            else:
                self._network.send(address, header, body, priority)

    def probe_links(self, interval_seconds: float) -> None:
        """See `LinkMonitor.start_probes`. If most members are silent, also probe their addresses."""
        peers = [heartbeat.info for heartbeat in self.get_heartbeats().values()]
        for peer in self.links.start_probes(peers, get_time(), interval_seconds):
            self._send_probe(peer, is_reply=False)
        members = self._view.record.members
        silent_addresses = {m.peer_address for m in members} - {p.peer_address for p in (self._info, *peers)}
        if 2 * len(silent_addresses) > len(members):
            addresses = silent_addresses - self._other_history_addresses
            order = sorted(addresses, key=lambda key: (key <= self._last_probed_address, key))
            for address in order[:MAX_REQUEST_COUNT]:
                self._last_probed_address = address
                self.send_message([address], HistoryProbe(address, self._info.peer_address))

    def get_mailbox(self, epoch: int, version: int) -> Mailbox:
        """Return the mailbox of one round attempt. A message of another attempt never reaches it."""
        if (epoch, version) not in self._mailboxes:
            self._mailboxes[epoch, version] = Mailbox()
        return self._mailboxes[epoch, version]

    def discard_mailboxes_before(self, epoch: int, version: int) -> None:
        self._oldest_position = max(self._oldest_position, (epoch, version))
        self._mailboxes = {key: box for key, box in self._mailboxes.items() if key >= self._oldest_position}

    async def send_request(self, peer: MemberInfo, query: Query) -> Buffer | None:
        """Return the peer's answer, or None if it has none, fails, times out or is of another history."""
        self._request_count += 1
        request_id = f"{self._info.incarnation}/{self._request_count}"
        reply = self._replies[request_id] = asyncio.get_running_loop().create_future()
        pending = self._pending_requests[request_id] = _PendingRequest(peer, get_time(), get_time())
        try:
            self.send_message([peer.peer_address], Request(request_id, self._info.peer_address, query))
            while (
                not reply.done() and get_time() < pending.progress_time + self._settings.lag_timeout_seconds
            ):
                heartbeat = self.get_heartbeats().get(peer.member_id)
                if heartbeat is None or heartbeat.info != peer:
                    break
                is_overdue = get_time() >= pending.send_time + self._settings.peer_timeout_seconds
                if is_overdue and self._info.member_id not in heartbeat.reachable_member_ids:
                    break  # The link has failed in one direction.
                await asyncio.wait([reply], timeout=self._settings.peer_timeout_seconds / 4)
            answer: tuple[Buffer, CommitId] | None = reply.result() if reply.done() else None
            has_data = not isinstance(query, FetchHistoryInventory | FetchManifest)
            if answer and not has_data and not self._view.is_connected:
                return answer[0]  # It holds no data, and a planned stop must not need the metadata store.
            return answer[0] if answer and await self._view.confirm_commit(answer[1]) else None
        finally:
            del self._replies[request_id], self._pending_requests[request_id]
            if reply.done():
                self._extend_timeouts(pending)

    def _extend_timeouts(self, answered: _PendingRequest) -> None:
        """Restart the timeouts of the requests whose replies may have waited behind that of answered."""
        for other in self._pending_requests.values():
            if (
                other.peer == answered.peer
                and answered.send_time < other.send_time + self._settings.lag_timeout_seconds
            ):
                other.progress_time = get_time()

    async def serve_requests(self, handle_query: Callable[[Query], Awaitable[Buffer | None]]) -> None:
        async def run_worker() -> None:
            while True:
                request = await self._requests.get()
                try:
                    answer = await handle_query(request.query)
                except OSError as error:
                    _logger.warning("cannot answer %s: %s", request.query, error)
                    answer = None
                reply = Reply(request.request_id, is_found=answer is not None)
                self.send_message([request.reply_address], reply, answer or b"", _REPLY_PRIORITY)

        await run_all(run_worker() for _ in range(_REQUEST_WORKER_COUNT))

    def _send_probe(self, peer: MemberInfo, *, is_reply: bool) -> None:
        self.send_message([peer.peer_address], LinkProbe(self._info, is_reply), _PROBE_BODY, _PROBE_PRIORITY)

    def _handle_history_probe(self, probe: HistoryProbe) -> None:
        if probe.reply_address:
            self.send_message([probe.reply_address], HistoryProbe(probe.probed_address, None))
        else:
            self._other_history_addresses.add(probe.probed_address)

    def _receive_message(self, header: bytes, body: Buffer) -> None:
        try:
            envelope = _decoder.decode(header)
        except msgspec.DecodeError as error:
            _logger.warning("ignoring a peer message from an incompatible release: %s", error)
            return
        if envelope.history_id != self._view.record.lineage_id:
            if isinstance(envelope.message, HistoryProbe) and self._view.record.lineage_id:
                self._handle_history_probe(envelope.message)
            return
        match message := envelope.message:
            case RoundMessage():  # Nearly all messages are.
                self._store_round_message(message, body)
            case Heartbeat(info=info) | HeartbeatDigest(relay=info) if self._view.is_of_other_history(
                info, envelope.last_commit
            ):
                pass
            case Reply() if (reply := self._replies.get(message.request_id)) and not reply.done():
                reply.set_result((body, envelope.last_commit) if message.is_found else None)
            case _:
                self._dispatch_message(message, body)

    def _store_round_message(self, message: RoundMessage, body: Buffer) -> None:
        if (message.epoch, message.version) < self._oldest_position:
            return
        mailbox = self.get_mailbox(message.epoch, message.version)
        if message.topic not in mailbox.arrival_times:
            self._signal.notify()  # It may start the round on this member.
        mailbox.add_message(message, body)
        if message.topic not in _UPLOAD_TOPICS:
            self._activity.record_progress()

    def _dispatch_message(self, message: PeerMessage, body: Buffer) -> None:
        match message:
            case RoundMessage():
                self._store_round_message(message, body)
            case Heartbeat() if message.info.member_id != self._info.member_id:
                self._other_history_addresses.discard(message.info.peer_address)
                self.heartbeats.receive_heartbeat(message)
            case HeartbeatDigest():
                self.heartbeats.receive_digest(message)
            case LinkProbe(is_reply=False):
                self._send_probe(message.sender, is_reply=True)
            case LinkProbe():
                self.links.record_reply(message.sender)
            case Replacement():
                self._view.observe_successor(message.successor)
            case Reply():
                self.pings.record_reply(message.request_id)
            case Request() if message.query == PING_QUERY:
                self.send_message([message.reply_address], Reply(message.request_id, is_found=False))
            case Request() if not self._requests.full():
                self._requests.put_nowait(message)
