"""The optimizer states of the tiles that a member holds.

They are replaceable and twice the size of a round's updates, so each lives in the memory of its tile's
holders, and reaches a disk only at a planned stop (journal/0146).
"""

import logging

from splittune.common.buffers import Buffer
from splittune.common.concurrency import get_time
from splittune.replication.formats.peer_messages import FetchOptimizerState
from splittune.replication.formats.pool_record import PoolRecord, get_optimizer_blob_name
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog

_logger = logging.getLogger(__name__)


class OptimizerStates:
    def __init__(self, log: RoundLog, retention_seconds: float) -> None:
        """A round's states stay for retention_seconds after a read, so that a backup outlasts commits."""
        self._log = log
        self._retention_seconds = retention_seconds
        self._states: dict[tuple[int, int], dict[int, Buffer]] = {}  # By (epoch, version), then by tile.
        self._last_read: tuple[tuple[int, int], float] | None = None  # Its key and time.

    def get_states(self, epoch: int, version: int) -> dict[int, Buffer]:
        """Return the states that a round produced, by tile. The caller adds those that it receives."""
        return self._states.setdefault((epoch, version), {})

    def discard_obsolete_states(self, record: PoolRecord) -> None:
        """Keep the states of the last committed round and of later attempts."""
        kept_keys = [(record.commit_epoch, record.version)]
        if self._last_read and get_time() - self._last_read[1] < self._retention_seconds:
            kept_keys.append(self._last_read[0])
        self._states = {
            key: states for key, states in self._states.items() if key > record.position or key in kept_keys
        }

    async def read_state(self, query: FetchOptimizerState) -> Buffer | None:
        key = (query.epoch, query.version)
        if (state := self._states.get(key, {}).get(query.tile_index)) is not None:
            self._last_read = (key, get_time())
            return state
        # Release 0.1.0 and `restore` store the states in the round's own entry.
        for kind in (EntryKind.OPTIMIZER, EntryKind.ROUND):
            file = await self._log.open_entry(LogEntry(kind, *key))
            if (state := await file.read_blob(get_optimizer_blob_name(query.tile_index))) is not None:
                return state
        return None

    async def save_states(self, record: PoolRecord) -> None:
        """Write the states of the last committed round, if this member has any."""
        entry = LogEntry(EntryKind.OPTIMIZER, record.commit_epoch, record.version)
        states = self.get_states(entry.epoch, entry.version)
        try:
            if states and entry.version and entry not in await self._log.list_entries():
                blobs = {get_optimizer_blob_name(index): state for index, state in states.items()}
                await self._log.write_entry(entry, blobs)
        except OSError as error:
            _logger.warning("cannot save the optimizer state of version=%d: %s", record.version, error)
