"""The messages of one round attempt, addressed by the members' ranks."""

from collections.abc import Collection, Iterable

from splittune.common.buffers import Buffer
from splittune.replication.cluster.peers import Peers
from splittune.replication.exchange.timeline import RoundTimeline, RoundTracer
from splittune.replication.formats.peer_messages import RoundMessage, Topic
from splittune.replication.formats.pool_record import PoolRecord

# An update needs all its gradients, so a gradient precedes the updates of this many more urgent tiles.
# A large back's first blocks still go ahead, so that its next round overlaps the exchange (journal/1640).
_GRADIENT_LEAD_TILE_COUNT = 128
_ROUND_PRIORITY_COUNT = 1 << 24


class RoundChannel:
    def __init__(
        self,
        peers: Peers,
        record: PoolRecord,
        version: int,
        rank: int,
        coordinator_rank: int,
        tracer: RoundTracer | None,
    ) -> None:
        """Address the round of record's epoch that produces version."""
        self.epoch = record.epoch
        self.version = version
        self.rank = rank
        self.coordinator_rank = coordinator_rank
        self.ranks = range(len(record.members))
        self.zones = tuple(member.zone for member in record.members)  # By rank.
        self.mailbox = peers.get_mailbox(record.epoch, version)
        self.timeline = RoundTimeline(tracer)
        self.timeline.arrival_times = self.mailbox.arrival_times
        self.timeline.values |= {
            "epoch": record.epoch,
            "version": version,
            "member_count": len(record.members),
            "rank": rank,
            "coordinator_rank": coordinator_rank,
        }
        self._peers = peers
        self._record = record

    def send_message(
        self,
        ranks: Iterable[int],
        topic: Topic,
        tile_index: int = 0,
        *,
        value: bytes = b"",
        body: Buffer = b"",
    ) -> None:
        message = RoundMessage(self._record.epoch, self.version, topic, self.rank, tile_index, value)
        self.forward_message(ranks, message, body)

    def forward_message(self, ranks: Iterable[int], message: RoundMessage, body: Buffer) -> None:
        """The receivers see its original sender, so a relay does not count as late for a late owner."""
        ranks = list(ranks)
        if self.timeline.tracer:
            name, size_bytes = message.topic.name.lower(), len(message.value) + memoryview(body).nbytes
            self.timeline.sent_bytes[name] += size_bytes * (len(ranks) - (self.rank in ranks))
            self.timeline.record_event(f"sent_{name}")
        addresses = (self._record.members[rank].peer_address for rank in ranks)
        self._peers.send_message(addresses, message, body, _get_priority(message))

    async def receive_message(self, topic: Topic) -> tuple[RoundMessage, Buffer]:
        """Remove and return the earliest message of topic, with its body."""
        return await self.mailbox.queues[topic].get()

    async def receive_values(self, topic: Topic, ranks: Collection[int]) -> list[bytes]:
        """Return the value of each of ranks, in that order. Discards other senders' messages."""
        values: dict[int, bytes] = {}
        while len(values) < len(ranks):
            message, _ = await self.receive_message(topic)
            if message.sender_rank in ranks:
                values[message.sender_rank] = message.value
        return [values[rank] for rank in ranks]

    async def wait_for_topic(self, topic: Topic) -> None:
        """Return once any message of topic has arrived."""
        await self.mailbox.first_arrivals[topic].wait()


def _get_priority(message: RoundMessage) -> int:
    """Earlier rounds go first, and then the last tiles, which the next forward pass reads first."""
    priority = message.version * _ROUND_PRIORITY_COUNT
    if message.topic is Topic.OPTIMIZER_STATE:
        return priority + 1
    return priority - message.tile_index - _GRADIENT_LEAD_TILE_COUNT * (message.topic is not Topic.UPDATE)
