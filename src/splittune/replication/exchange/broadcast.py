"""One member's part in getting a round's updates from their owners to all members, which stage them.

The next round waits only for the part of an update that changes the weights. So most members get the rest,
the optimizer state, after all updates, while the holders write the round to their logs (journal/1640).
"""

import asyncio
from collections.abc import Sequence
from typing import NoReturn

import msgspec
import numpy as np

from splittune.common.buffers import Buffer
from splittune.common.concurrency import run_until_first
from splittune.engine.interface import Trainer
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.exchange.plan import ExchangePlan
from splittune.replication.formats.peer_messages import RoundMessage, Topic, UpdateHeader

_TILES_PER_YIELD = 8  # Staging a tile can lose the GIL, and regaining it can take 3 ms (journal/0450).
_MAX_STATE_DELAY_SECONDS = 0.1  # So that a member that lacks an update does not block the others.
_header_decoder = msgspec.msgpack.Decoder(UpdateHeader)


class UpdateBroadcast:
    """Run `stage_updates`, `send_states` and `receive_states` concurrently."""

    def __init__(self, channel: RoundChannel, trainer: Trainer, updates: dict[int, Buffer]) -> None:
        """updates receives each complete update, by tile."""
        self.owner_checksums = [b""] * len(trainer.tile_sizes)  # Of the staged updates, by tile.
        self.local_updates: Sequence[Buffer] = [b""] * len(trainer.tile_sizes)  # Of a round without steps.
        self._channel = channel
        self._trainer = trainer
        self._updates = updates
        self._missing_indexes = set(range(len(trainer.tile_sizes)))  # Of the tiles that updates lacks.
        self._incomplete_updates: dict[int, memoryview] = {}  # By tile, like the next.
        self._early_states: dict[int, Buffer] = {}  # A state can overtake its update.
        # One item for each forwarded update: its tile, the ranks that lack its state, and that state.
        self._unsent_states: asyncio.Queue[tuple[int, list[int], Buffer]] = asyncio.Queue()
        self._is_staged, self._is_complete = asyncio.Event(), asyncio.Event()

    def list_awaited_ranks(self, plan: ExchangePlan) -> set[int]:
        # States follow all updates.
        indexes = self._missing_indexes.difference(self._incomplete_updates) or self._missing_indexes
        return {plan.get_update_sender(index, self._channel.rank) for index in indexes}

    async def stage_updates(self, plan: ExchangePlan, has_update: asyncio.Event) -> None:
        channel, tile_count = self._channel, len(plan.owners)
        for tile_number in range(1, tile_count + 1):
            if plan.computing_ranks:
                message, body = await channel.receive_message(Topic.UPDATE)
                if self._is_sender(plan, message.tile_index):
                    self._forward_update(plan, message, body)
                self._stage_update(message.tile_index, body, _header_decoder.decode(message.value))
            else:
                body = self.local_updates[tile_number - 1]
                self._stage_update(tile_number - 1, body, UpdateHeader(len(body), b""))
            has_update.set()
            channel.timeline.record_item("update_staged", tile_number, tile_count)
            if tile_number % _TILES_PER_YIELD == 0:  # Updates that have arrived are received at once.
                await asyncio.sleep(0)
        self._is_staged.set()

    async def send_states(self, plan: ExchangePlan) -> None:
        indexes = range(len(plan.owners) if plan.computing_ranks else 0)
        states = [await self._unsent_states.get() for index in indexes if self._is_sender(plan, index)]
        # Earlier, they would delay the remaining updates in the receivers' queues.
        await run_until_first(self._is_staged.wait(), asyncio.sleep(_MAX_STATE_DELAY_SECONDS, True))
        for index, ranks, state in states:
            if ranks and len(state):
                self._channel.send_message(ranks, Topic.OPTIMIZER_STATE, index, body=state)

    async def receive_states(self) -> None:
        """Return once all updates are complete."""
        await run_until_first(self._is_complete.wait(), self._store_states())
        self._channel.timeline.record_event("states_received")

    async def _store_states(self) -> NoReturn:
        while True:
            for _ in range(_TILES_PER_YIELD):
                message, state = await self._channel.receive_message(Topic.OPTIMIZER_STATE)
                self._early_states[message.tile_index] = state
                self._join_parts(message.tile_index)
            await asyncio.sleep(0)

    def _is_sender(self, plan: ExchangePlan, index: int) -> bool:
        return self._channel.rank in (plan.owners[index], *plan.relays[index])

    def _forward_update(self, plan: ExchangePlan, message: RoundMessage, update: Buffer) -> None:
        channel, view, offset = self._channel, memoryview(update), self._trainer.get_state_offset(update)
        receivers = plan.list_update_receivers(message.tile_index, channel.rank)
        channel.forward_message(receivers.with_state, message, update)
        channel.forward_message(receivers.without_state, message, view[:offset])
        self._unsent_states.put_nowait((message.tile_index, receivers.without_state, view[offset:]))

    def _stage_update(self, index: int, body: Buffer, header: UpdateHeader) -> None:
        self.owner_checksums[index] = header.checksum
        if len(body) == header.size_bytes:
            self._trainer.stage_update(self._channel.version, index, body)
            self._store_update(index, body)
            return
        update = self._incomplete_updates[index] = np.empty(header.size_bytes, np.uint8).data
        update[: len(body)] = body
        self._trainer.stage_update(self._channel.version, index, update)
        self._join_parts(index)

    def _join_parts(self, index: int) -> None:
        if index in self._incomplete_updates and index in self._early_states:
            update, state = self._incomplete_updates.pop(index), self._early_states.pop(index)
            update[-len(state) :] = state
            self._store_update(index, update)

    def _store_update(self, index: int, update: Buffer) -> None:
        self._updates[index] = update
        self._missing_indexes.remove(index)
        if not self._missing_indexes:
            self._is_complete.set()
