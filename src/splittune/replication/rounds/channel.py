"""The messages of one round attempt, addressed by the members' ranks."""

from collections import defaultdict
from collections.abc import Iterable
from functools import partial

from splittune.common.buffers import Buffer
from splittune.common.concurrency import get_time
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.peer_messages import RoundMessage, Topic
from splittune.replication.formats.pool_record import PoolRecord


def _record_arrival(times: dict[int, float], rank: int, slot: object) -> None:
    times[rank] = get_time()


class RoundChannel:
    def __init__(self, context: MemberContext, record: PoolRecord, version: int) -> None:
        """Address the round of record's epoch that produces version."""
        self.version = version
        self.rank = record.members.index(context.info)
        self.ranks = range(len(record.members))
        self.mailbox = context.peers.get_mailbox(record.epoch, version)
        # Of the last watched message of each topic, by sender rank.
        self.arrival_times: dict[Topic, dict[int, float]] = defaultdict(dict)
        self._peers = context.peers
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
        self._peers.send_message((self._record.members[rank].peer_address for rank in ranks), message, body)

    def watch_arrivals(self, topic: Topic, ranks: Iterable[int], tile_index: int = 0) -> None:
        """Add these messages to arrival_times. One that is already there counts as arriving now."""
        times = self.arrival_times[topic]
        for rank in ranks:
            self.mailbox[topic, rank, tile_index].add_done_callback(partial(_record_arrival, times, rank))

    async def receive_values(self, topic: Topic, ranks: Iterable[int]) -> list[bytes]:
        return [(await self.mailbox[topic, rank, 0])[0] for rank in ranks]

    def get_arrived_values(self, topic: Topic) -> list[bytes]:
        """Return each rank's value, or an empty one if it has not arrived."""
        slots = (self.mailbox.get((topic, rank, 0)) for rank in self.ranks)
        return [slot.result()[0] if slot and slot.done() and not slot.cancelled() else b"" for slot in slots]
