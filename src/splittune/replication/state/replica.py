"""A member's in-memory copy of the committed state. Staged updates are visible only to a computation."""

import asyncio
from collections import Counter
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from splittune.common.buffers import Buffer
from splittune.common.concurrency import ChangeSignal, run_to_completion
from splittune.engine.interface import TileDelta, Trainer
from splittune.protocol.step_records import StepRecords
from splittune.replication.formats.peer_messages import PartDelta
from splittune.replication.formats.pool_record import LEDGER_PART
from splittune.replication.state.ledger import Ledger

# A tile's state has about 9 bytes a weight, and each update has 0.6 to 0.9.
_MAX_REPLAYED_ROUND_COUNT = 12
# Of the updates in memory. The last round always stays, since the trainer keeps it. Logs have the others.
_MAX_RECENT_BYTES = 64 << 20
_MAX_UNPAUSED_DEVICE_COUNT = 1_000  # With more, replaying many rounds at once would stall the event loop.
_COPIED_BYTES = 4 << 20  # In one iteration of the event loop.


def is_replay_cheaper(held_version: int, version: int) -> bool:
    """Return whether the updates from held_version to version are smaller than the state at version."""
    return version - held_version <= _MAX_REPLAYED_ROUND_COUNT


async def _join_buffers(buffers: Sequence[Buffer]) -> Buffer:
    """Other tasks run during the copy, which takes 0.1 s for the ledger of a million devices."""
    if (size_bytes := sum(map(len, buffers))) <= _COPIED_BYTES:
        return b"".join(buffers)
    result, offset = np.empty(size_bytes, np.uint8).data, 0
    for buffer in buffers:
        for start in range(0, len(buffer), _COPIED_BYTES):
            chunk = memoryview(buffer)[start : start + _COPIED_BYTES]
            result[offset : offset + len(chunk)] = chunk
            offset += len(chunk)
            if offset // _COPIED_BYTES > (offset - len(chunk)) // _COPIED_BYTES:
                await asyncio.sleep(0)
    return result


class Replica:
    """Writers and readers of the weights hold `lock`.

    A write that has begun completes even if its caller is cancelled, as when the member exits. Otherwise
    `part_versions` would not describe the state that the next reader, or the last snapshot, gets.
    """

    def __init__(self, trainer: Trainer, ledger: Ledger, signal: ChangeSignal) -> None:
        self.trainer = trainer
        self.ledger = ledger
        self.lock = asyncio.Lock()
        # The tiles' updates for a `RevertWeights`, by its checkpoint's sha256. Its round removes them.
        self.replacements: dict[str, Sequence[Buffer]] = {}
        # None marks a part whose contents are not trusted.
        self.part_versions: dict[int, int | None] = dict.fromkeys(
            range(LEDGER_PART, len(trainer.tile_sizes)), 0
        )
        self._part_counts = Counter(self.part_versions.values())  # By version.
        self._pending_deltas: dict[int, PartDelta] = {}
        self._signal = signal
        self._applying_version: int | None = None
        self._recent_updates: dict[int, Mapping[int, Buffer]] = {}

    @property
    def version(self) -> int | None:
        """The version of all parts, or None while they differ."""
        return next(iter(self._part_counts)) if len(self._part_counts) == 1 else None

    @property
    def readable_version(self) -> int | None:
        """The version of the ledger, and of the weights for whoever acquires `lock` next."""
        return self._applying_version or self.version

    def has_part(self, part: int, min_version: int) -> bool:
        version = self.part_versions[part]
        return version is not None and version >= min_version

    def has_updates(self, held_version: int | None) -> bool:
        """Return whether the memory has the updates of all committed versions after held_version."""
        return held_version is not None and held_version + 1 in self._recent_updates

    def invalidate_state(self) -> None:
        self._set_version(None)
        self._recent_updates.clear()

    async def compute_digest(self) -> bytes:
        return await self.trainer.compute_digest() + self.ledger.compute_digest()

    async def export_part(self, part: int) -> Buffer:
        if part == LEDGER_PART:
            return await _join_buffers(self.ledger.list_state_buffers())
        return await self.trainer.export_tile(part)

    async def estimate_state_bytes(self) -> int:
        """Return the size of all exported parts, extrapolated from the largest tile."""
        tile_sizes = self.trainer.tile_sizes
        async with self.lock:
            tile_bytes = len(await self.export_part(tile_sizes.index(max(tile_sizes))))
            ledger_bytes = sum(map(len, self.ledger.list_state_buffers()))
            return ledger_bytes + tile_bytes * sum(tile_sizes) // max(tile_sizes)

    async def commit_round(
        self,
        version: int,
        updates: Mapping[int, Buffer],
        resolve_step_outcomes: Callable[[StepRecords], None],
    ) -> None:
        """Apply a committed round whose tiles are staged. Calls resolve_step_outcomes after the ledger."""
        async with self.lock:
            if self.version != version - 1:
                raise AssertionError(f"cannot apply version={version} to a replica at version={self.version}")
            # Acks need only the ledger: a reader of the weights waits for the lock.
            resolve_step_outcomes(self.ledger.apply_update(updates[LEDGER_PART]))
            self._applying_version = version
            self._signal.notify()
            await run_to_completion(self._commit_tiles(version, updates))
            self._signal.notify()
            # By then the acks are sent, and the caller has started the next round.
            asyncio.get_running_loop().call_soon(self.ledger.update_statistics)

    async def _commit_tiles(self, version: int, updates: Mapping[int, Buffer]) -> None:
        try:
            await self.trainer.commit_version(version)
        finally:
            self._applying_version = None
        self._set_version(version)
        if self.ledger.reverts and self.ledger.reverts[-1].version == version:
            self._recent_updates.clear()  # Its updates map a file, and the state is no larger.
            return
        self._recent_updates[version] = updates
        max_count = max(1, _MAX_RECENT_BYTES // max(1, sum(map(len, updates.values()))))
        self._recent_updates = {
            key: value
            for key, value in self._recent_updates.items()
            if key > version - max_count and is_replay_cheaper(key - 1, version)
        }

    async def discard_staged(self) -> None:
        """Drop the staged updates of an aborted round. No computation may be running."""
        async with self.lock:
            if self.version is not None:  # Otherwise catching up does it.
                await self.trainer.discard_staged(self.version)

    async def read_delta(self, part: int, held_version: int | None) -> PartDelta | None:
        """Return what takes a copy of part from held_version to this replica's version, if it is later."""
        async with self.lock:
            version = self.part_versions[part]
            if version is None or (held_version is not None and version <= held_version):
                return None
            if held_version is not None:
                versions = range(held_version + 1, version + 1)
                if all(v in self._recent_updates for v in versions):
                    updates = [memoryview(self._recent_updates[v][part]) for v in versions]
                    return PartDelta(held_version, None, updates)
            return PartDelta(version, memoryview(await self.export_part(part)), [])

    async def apply_delta(self, part: int, delta: PartDelta) -> None:
        """Concurrent calls must be for different parts. Those that wait for the lock are applied together."""
        self._pending_deltas[part] = delta
        try:
            async with self.lock:
                if part in self._pending_deltas:
                    deltas, self._pending_deltas = self._pending_deltas, {}
                    await run_to_completion(self._apply_deltas(deltas))
        finally:
            self._pending_deltas.pop(part, None)

    async def _apply_deltas(self, deltas: Mapping[int, PartDelta]) -> None:
        if ledger_delta := deltas.get(LEDGER_PART):
            if ledger_delta.state is not None:
                for _ in self.ledger.iterate_import(ledger_delta.state):
                    await asyncio.sleep(0)
            for update in ledger_delta.updates:
                self.ledger.apply_update(update)
                self.ledger.update_statistics()
                if self.ledger.device_count > _MAX_UNPAUSED_DEVICE_COUNT:
                    await asyncio.sleep(0)
        if tile_deltas := {
            part: TileDelta(delta.state, delta.updates)
            for part, delta in deltas.items()
            if part != LEDGER_PART
        }:
            await self.trainer.advance_tiles(tile_deltas)
        for part, delta in deltas.items():
            self._set_part_version(part, delta.base_version + len(delta.updates))
        if self.version is not None:
            await self.trainer.discard_staged(self.version)
        self._signal.notify()

    def _set_part_version(self, part: int, version: int) -> None:
        self._part_counts -= Counter([self.part_versions[part]])
        self._part_counts[version] += 1
        self.part_versions[part] = version

    def _set_version(self, version: int | None) -> None:
        self.part_versions = dict.fromkeys(self.part_versions, version)
        self._part_counts = Counter({version: len(self.part_versions)})
