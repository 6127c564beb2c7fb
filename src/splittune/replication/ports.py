"""Interfaces between the round protocol and the disk, network and metadata store.

It reaches the outside only through these, `engine.interface` and the event loop's clock, so the seeded
simulation runs the production logic unchanged. A caller may cancel any coroutine here.
"""

import errno
from collections.abc import Callable, Sequence
from typing import Protocol

from splittune.common.buffers import Buffer
from splittune.common.errors import SplittuneError

MIN_BULK_BODY_BYTES = 1 << 15  # From this size on, a message's body is large for `Network.send`.


def is_damage_error(error: OSError) -> bool:
    """Return whether error is how a bad sector, or a failed checksum of the file system, is reported."""
    return errno.errorcode.get(error.errno or 0) in ("EIO", "EBADMSG", "EUCLEAN")


class Disk(Protocol):
    """Files in one flat directory. Calls on the same name take effect in call order, even if cancelled.

    Failures raise OSError.
    """

    async def write(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write buffers consecutively at offset, creating the file if needed. Gaps read as zeros."""

    async def sync(self, name: str) -> None:
        """Make the file's earlier writes and its directory entry durable."""

    async def read(self, name: str, offset: int, size_bytes: int) -> bytes:
        """Return up to size_bytes bytes; fewer at the end of the file and none if it is missing."""

    async def read_ranges(self, ranges: Sequence[tuple[str, int, int]]) -> list[bytes]:
        """Like `read` for each (name, offset, size_bytes). It does not wait for pending writes."""

    async def read_linked(
        self, name: str, offset: int, size_bytes: int, find_next: Callable[[bytes], int | None]
    ) -> list[bytes]:
        """Return the row at offset, then that at find_next(row), until it is None or a row is incomplete.

        find_next may run on another thread.
        """

    async def evict_cached_pages(self, name: str) -> None:
        """Make the next reads of the file, if it exists, get its synced content from the medium."""

    async def link_file(self, name: str, new_name: str) -> None:
        """Give a file a second name, which takes no space. Neither name may be written afterwards."""

    async def rename_file(self, name: str, new_name: str) -> None:
        """Atomically replace new_name with a synced file. A sync of new_name makes that durable."""

    async def reopen_directory(self) -> bool:
        """Return whether another directory has taken the place of this one, and if so start to use it.

        Until then, other calls fail with ESTALE.
        """

    async def get_free_bytes(self) -> int:
        """Return the space that further files may take."""

    async def list_sizes(self) -> dict[str, int]:
        """Return the size in bytes of each file."""

    async def delete(self, name: str) -> None:
        """Remove the file if it exists."""


class Network(Protocol):
    """Authenticated messages between servers, addressed by `host:port`.

    A message arrives intact or not at all. Messages are lost only when a connection fails or the
    bounded queue of an unresponsive peer overflows. Callers assume no ordering.
    """

    def set_receiver(self, receive: Callable[[bytes, Buffer], None]) -> None:
        """Register receive(header, body), which is called on the event loop for each message."""

    def set_failure_handler(self, handle: Callable[[str], None]) -> None:
        """Register handle(address), which is called soon after no process listens at a peer's address."""

    def send(self, address: str, header: bytes, body: Buffer = b"", priority: int = 0) -> None:
        """Queue a message without blocking. One with a small body or none never waits behind a large one.

        Large bodies leave in the order of priority, lowest first, across all addresses.
        """


class MetadataUnavailableError(SplittuneError):
    """The metadata store did not answer. A write may or may not take effect, even later."""


class MetadataFullError(MetadataUnavailableError):
    """The metadata store refuses writes until an operator frees space. The message gives the remedy."""


class MetadataStore(Protocol):
    """A key-value store, linearizable except for `get_prefix`.

    Calls raise MetadataUnavailableError after a bounded time.
    """

    async def get(self, key: str) -> bytes | None:
        """Return the value of key, or None if it is absent."""

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return all entries whose key starts with prefix. Cheaper than `get`, and may be stale."""

    async def put(self, key: str, value: bytes) -> None:
        """Set key unconditionally."""

    async def delete(self, key: str) -> None:
        """Remove key if it exists."""

    async def compare_and_swap(self, key: str, expected: bytes | None, value: bytes) -> bool:
        """Set key if its value equals expected (None: if it is absent), and return whether it did."""
