"""The highest position of each job that the commands with one credential file have read.

A server refuses a request that names a later position than its own. So once the operator has seen the pool
that a restore created, the earlier pool answers no command, even if all its servers run (journal/1361).
"""

import contextlib
import logging
from pathlib import Path

import msgspec

from splittune.common.credentials import write_private_file
from splittune.common.durability import lock_directory
from splittune.protocol.operator import Position

_logger = logging.getLogger(__name__)


class SeenPositions:
    """The file only adds evidence, so a command also runs if it is damaged or cannot be written."""

    def __init__(self, credential_path: Path) -> None:
        self.path = credential_path.with_name(f"{credential_path.stem}.positions")

    def read_position(self, job_id: str) -> Position:
        return self._read_positions().get(job_id, Position())

    def store_position(self, job_id: str, position: Position) -> None:
        """Store position unless the stored one is later."""
        try:
            with lock_directory(self.path.parent):
                if position > (positions := self._read_positions()).get(job_id, Position()):
                    content = msgspec.json.encode(positions | {job_id: position})
                    write_private_file(self.path, content, is_durable=True)
        except OSError as error:
            _logger.warning("cannot store the pool's position in %s: %s", self.path, error)

    def _read_positions(self) -> dict[str, Position]:
        try:
            with contextlib.suppress(FileNotFoundError):
                return msgspec.json.decode(self.path.read_bytes(), type=dict[str, Position])
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            _logger.warning("ignoring %s: %s", self.path, error)
        return {}
