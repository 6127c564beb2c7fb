"""One member's part in turning a round's gradients into updates, each of which its owner sends to itself."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_all
from splittune.engine.interface import RoundProgress, Trainer
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.exchange.plan import ExchangePlan
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.peer_messages import RoundMessage, Topic, UpdateHeader

Gradients = AsyncIterator[tuple[int, Buffer]]  # With their tile indexes.

_CONCURRENT_SUM_COUNT = 32


@dataclass
class _Sum:
    """The terms of one tile: a group's gradients by rank, or the groups' sums by group."""

    tile_index: int
    group: int | None  # None for the owner's sum.
    missing_senders: dict[int, int]  # The rank that sends each term that has not arrived.
    terms: dict[int, Buffer] = field(default_factory=dict)


class GradientReduction:
    def __init__(self, channel: RoundChannel, trainer: Trainer, activity: ActivityMonitor) -> None:
        self._channel = channel
        self._trainer = trainer
        self._activity = activity
        self._early_receivers: dict[int, int] = {}  # By tile: the rank that got its gradient before the plan.
        self._incomplete_sums: dict[tuple[int, int | None], _Sum] = {}  # By tile and group.

    def list_awaited_ranks(self) -> set[int]:
        return {rank for item in self._incomplete_sums.values() for rank in item.missing_senders.values()}

    async def send_early_gradients(self, gradients: Gradients, parent_plan: ExchangePlan) -> None:
        """Send gradients to their last receivers. Call it before the plan, and cancel it then.

        Each receiver's least urgent tile waits for the plan. The arrival of a member's last gradient and last
        update then shows its delays, whether it is the coordinator or not, and whichever tiles have moved.
        """
        receivers = parent_plan.list_gradient_receivers(self._channel.rank)
        held_indexes = set(map(receivers.index, set(receivers)))
        async for index, gradient in gradients:
            if index not in held_indexes:
                self._early_receivers[index] = receivers[index]
                self._channel.send_message([receivers[index]], Topic.GRADIENT, index, body=gradient)

    async def send_gradients(self, gradients: Gradients, plan: ExchangePlan) -> None:
        receivers = plan.list_gradient_receivers(self._channel.rank)
        async for index, gradient in gradients:
            if self._early_receivers.get(index) != receivers[index]:
                self._channel.send_message([receivers[index]], Topic.GRADIENT, index, body=gradient)

    async def reduce_tiles(
        self, plan: ExchangePlan, progress: RoundProgress, has_parent_states: asyncio.Event
    ) -> None:
        channel, trainer, track_operation = self._channel, self._trainer, self._activity.track_operation
        self._incomplete_sums = {
            (item.tile_index, item.group): item for item in _list_sums(plan, channel.rank)
        }
        tile_count = sum(group is None for _, group in self._incomplete_sums)
        received_numbers, reduced_numbers = itertools.count(1), itertools.count(1)

        async def add_terms(index: int, group: int | None, terms: Sequence[Buffer]) -> None:
            if group is not None:
                total = await track_operation(trainer.sum_gradients(index, terms))
                value = msgspec.msgpack.encode(group)
                channel.send_message([plan.owners[index]], Topic.GRADIENT_SUM, index, value=value, body=total)
                return
            channel.timeline.record_item("tile_received", next(received_numbers), tile_count)
            update = await track_operation(trainer.reduce_tile(channel.version - 1, index, terms, progress))
            channel.timeline.record_item("reduction", next(reduced_numbers), tile_count)
            value = msgspec.msgpack.encode(UpdateHeader(len(update), compute_checksum(update)))
            channel.send_message([channel.rank], Topic.UPDATE, index, value=value, body=update)

        owner_topic = Topic.GRADIENT_SUM if plan.group_count > 1 else Topic.GRADIENT
        sum_counts = {Topic.GRADIENT: len(self._incomplete_sums) - tile_count, owner_topic: tile_count}
        await has_parent_states.wait()
        await run_all(self._run_sums(plan, topic, count, add_terms) for topic, count in sum_counts.items())

    async def _run_sums(
        self,
        plan: ExchangePlan,
        topic: Topic,
        sum_count: int,
        add_terms: Callable[[int, int | None, Sequence[Buffer]], Awaitable[None]],
    ) -> None:
        """Call add_terms for each of the sum_count sums whose terms have topic, once it is complete."""
        remaining_sums, receiving = iter(range(sum_count)), asyncio.Lock()

        async def run_worker() -> None:
            for _ in remaining_sums:
                async with receiving:
                    while not (item := self._store_term(plan, *await self._channel.receive_message(topic))):
                        pass
                await add_terms(item.tile_index, item.group, [term for _, term in sorted(item.terms.items())])

        await run_all(run_worker() for _ in range(min(sum_count, _CONCURRENT_SUM_COUNT)))

    def _store_term(self, plan: ExchangePlan, message: RoundMessage, term: Buffer) -> _Sum | None:
        """Return the sum that term completes."""
        if message.topic is Topic.GRADIENT_SUM:
            group, key = None, msgspec.msgpack.decode(message.value, type=int)
        else:
            key = message.sender_rank
            group = key % plan.group_count if plan.group_count > 1 else None
        item = self._incomplete_sums.get((message.tile_index, group))
        if item is None or item.missing_senders.pop(key, None) is None:
            return None  # It left before the plan, which has moved its tile or left its sender out.
        item.terms[key] = term
        return None if item.missing_senders else self._incomplete_sums.pop((message.tile_index, group))


def _list_sums(plan: ExchangePlan, rank: int) -> list[_Sum]:
    """Return the sums that rank computes."""
    groups = {group: ranks for group in range(plan.group_count) if (ranks := plan.list_group_senders(group))}
    sums, has_groups = [], plan.group_count > 1
    for index, (owner, relays) in enumerate(zip(plan.owners, plan.relays, strict=True)):
        for group, ranks in groups.items():
            if relays[group] == rank:
                sums.append(_Sum(index, group if has_groups else None, {sender: sender for sender in ranks}))
        if has_groups and owner == rank:
            sums.append(_Sum(index, None, {group: relays[group] for group in groups}))
    return sums
