"""The highest position of each job that the commands with one credential file have read.

A server refuses a request that names a later position than its own. So once the operator has seen the pool
that a restore created, the earlier pool answers no command, even if all its servers run (journal/1361).
A pool on a metadata file is how a backup is tested, so it has a position of its own (journal/bugs/1487).
"""

import contextlib
import logging
from pathlib import Path

import msgspec

from splittune.common.credentials import write_private_file
from splittune.protocol.operator import PoolVersion, Position

_logger = logging.getLogger(__name__)


class SeenPositions:
    """The file only adds evidence, so a command neither fails nor waits for it, and it has no lock.

    Of two concurrent updates, one may be lost until the next command.
    """

    def __init__(self, credential_path: Path) -> None:
        self.path = credential_path.with_name(f"{credential_path.stem}.positions")
        self._key = ""
        self._has_warned = False

    def select_pool(self, local_version: PoolVersion) -> Position:
        """Return the stored position of the pool that has sent local_version, which later calls update."""
        self._key = local_version.history_id if local_version.has_metadata_file else local_version.job_id
        return self._read_positions().get(self._key, Position())

    def store_position(self, position: Position) -> None:
        """Store position unless the stored one is later."""
        if position > (positions := self._read_positions()).get(self._key, Position()):
            try:
                content = msgspec.json.encode(positions | {self._key: position})
                write_private_file(self.path, content, is_durable=True)
            except OSError as error:
                self._log_error(error)

    def _read_positions(self) -> dict[str, Position]:
        try:
            with contextlib.suppress(FileNotFoundError):
                return msgspec.json.decode(self.path.read_bytes(), type=dict[str, Position])
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            self._log_error(error)
        return {}

    def _log_error(self, error: Exception) -> None:
        if not self._has_warned:
            _logger.warning("continuing without the pool's position in %s: %s", self.path, error)
        self._has_warned = True
