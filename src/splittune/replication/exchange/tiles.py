"""One member's part in turning a round's gradients into staged updates."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import AsyncIterator

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_all
from splittune.engine.interface import Trainer
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.formats.peer_messages import RoundPlan, Topic

_CONCURRENT_REDUCTION_COUNT = 32
_TILES_PER_YIELD = 8  # Staging a tile can lose the GIL, and regaining it can take 3 ms (journal/0450).


class TileExchange:
    """Run `send_gradients`, `reduce_tiles` and `stage_tiles` concurrently."""

    def __init__(
        self,
        channel: RoundChannel,
        plan: RoundPlan,
        trainer: Trainer,
        activity: ActivityMonitor,
        updates: dict[int, Buffer],
    ) -> None:
        """updates receives each staged update, by tile."""
        self._channel = channel
        self._plan = plan
        self._trainer = trainer
        self._activity = activity
        self._updates = updates

    async def send_gradients(self, gradients: AsyncIterator[tuple[int, Buffer]]) -> None:
        async for index, gradient in gradients:
            self._channel.send_message([self._plan.owners[index]], Topic.GRADIENT, index, body=gradient)

    async def reduce_tiles(self, is_parent_staged: asyncio.Event) -> None:
        channel, plan = self._channel, self._plan
        computing_ranks = plan.list_computing_ranks()
        tile_count = plan.owners.count(channel.rank) if computing_ranks else 0
        gradients: defaultdict[int, dict[int, Buffer]] = defaultdict(dict)  # By tile, then by rank.
        # Starting after the own rank keeps all owners from sending to the same member at once.
        ranks = [*channel.ranks[channel.rank :], *channel.ranks[: channel.rank]]
        remaining_tiles = iter(range(tile_count))
        received_numbers, reduced_numbers = itertools.count(1), itertools.count(1)

        async def receive_complete_tile() -> int:
            while True:
                message, gradient = await channel.receive_message(Topic.GRADIENT)
                gradients[message.tile_index][message.sender_rank] = gradient
                if len(gradients[message.tile_index]) == len(computing_ranks):
                    channel.timeline.record_item("tile_received", next(received_numbers), tile_count)
                    return message.tile_index

        async def run_worker(receiving: asyncio.Lock) -> None:
            for _ in remaining_tiles:
                async with receiving:
                    index = await receive_complete_tile()
                terms = [gradient for _, gradient in sorted(gradients.pop(index).items())]
                reduction = self._trainer.reduce_tile(channel.version - 1, index, terms, plan.progress)
                update = await self._activity.track_operation(reduction)
                channel.timeline.record_item("reduction", next(reduced_numbers), tile_count)
                channel.send_message(ranks, Topic.UPDATE, index, body=update)

        await is_parent_staged.wait()  # The parent's updates hold the optimizer state.
        lock = asyncio.Lock()
        await run_all(run_worker(lock) for _ in range(min(tile_count, _CONCURRENT_REDUCTION_COUNT)))

    async def stage_tiles(self, has_update: asyncio.Event) -> None:
        channel, has_steps = self._channel, any(self._plan.step_counts.values())
        tile_count = len(self._plan.owners)
        for tile_number in range(1, tile_count + 1):
            index = tile_number - 1
            update: Buffer = b""
            if has_steps:
                message, update = await channel.receive_message(Topic.UPDATE)
                index = message.tile_index
            self._trainer.stage_update(channel.version, index, update)
            self._updates[index] = update
            has_update.set()
            channel.timeline.record_item("update_staged", tile_number, tile_count)
            if len(self._updates) % _TILES_PER_YIELD == 0:  # Updates that have arrived are received at once.
                await asyncio.sleep(0)
