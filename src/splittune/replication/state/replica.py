"""A member's in-memory copy of the committed state. Staged updates are visible only to a computation."""

import asyncio
from collections.abc import Callable, Mapping

from splittune.common.buffers import Buffer
from splittune.common.concurrency import ChangeSignal
from splittune.engine.interface import Trainer
from splittune.protocol.step_records import StepRecords
from splittune.replication.formats.peer_messages import PartDelta
from splittune.replication.formats.pool_record import LEDGER_PART
from splittune.replication.state.ledger import Ledger

# Beyond this many rounds, a tile's state is about as small as its updates.
_RECENT_ROUND_COUNT = 3


class Replica:
    """Writers hold `lock` and are not cancelled while they do. Readers of the weights hold it too."""

    def __init__(self, trainer: Trainer, ledger: Ledger, signal: ChangeSignal) -> None:
        self.trainer = trainer
        self.ledger = ledger
        self.lock = asyncio.Lock()
        # None marks a part whose contents are not trusted.
        self.part_versions: dict[int, int | None] = dict.fromkeys(
            range(LEDGER_PART, len(trainer.tile_sizes)), 0
        )
        self._signal = signal
        self._recent_updates: dict[int, Mapping[int, Buffer]] = {}

    @property
    def version(self) -> int | None:
        """The version of all parts, or None while they differ."""
        versions = set(self.part_versions.values())
        return versions.pop() if len(versions) == 1 else None

    def has_part(self, part: int, min_version: int) -> bool:
        version = self.part_versions[part]
        return version is not None and version >= min_version

    def invalidate_state(self) -> None:
        self.part_versions = dict.fromkeys(self.part_versions)
        self._recent_updates.clear()

    async def compute_digest(self) -> bytes:
        return await self.trainer.compute_digest() + self.ledger.compute_digest()

    async def export_part(self, part: int) -> Buffer:
        return self.ledger.export_state() if part == LEDGER_PART else await self.trainer.export_tile(part)

    async def commit_round(
        self, version: int, updates: Mapping[int, Buffer], answer_steps: Callable[[StepRecords], None]
    ) -> None:
        """Apply a committed round whose tiles are staged. Calls answer_steps once the ledger has it."""
        async with self.lock:
            if self.version != version - 1:
                raise AssertionError(f"cannot apply version={version} to a replica at version={self.version}")
            # Acks need only the ledger: a reader of the weights waits for the lock.
            answer_steps(self.ledger.apply_update(updates[LEDGER_PART]))
            await self.trainer.commit_version(version)
            self.part_versions = dict.fromkeys(self.part_versions, version)
            self._recent_updates[version] = updates
            if len(self._recent_updates) > _RECENT_ROUND_COUNT:
                del self._recent_updates[min(self._recent_updates)]
            self._signal.notify()
            # By then the acks are sent, and the caller has started the next round.
            asyncio.get_running_loop().call_soon(self.ledger.update_statistics)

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
        async with self.lock:
            if part == LEDGER_PART:
                if delta.state is not None:
                    self.ledger.import_state(delta.state)
                for update in delta.updates:
                    self.ledger.apply_update(update)
                self.ledger.update_statistics()
            else:
                if delta.state is not None:
                    await self.trainer.import_tile(part, bytes(delta.state))
                for update in filter(None, delta.updates):
                    await self.trainer.apply_updates({part: bytes(update)})
            self.part_versions[part] = delta.base_version + len(delta.updates)
            if self.version is not None:
                await self.trainer.discard_staged(self.version)
            self._signal.notify()
