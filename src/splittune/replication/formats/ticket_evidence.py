"""The (timeline, version) of the latest ticket that has proven a rollback. Its remedy must reach it."""

import msgspec

from splittune.replication.ports import MetadataStore

_KEY = "rollback/ticket"


async def read_ticket_position(metadata: MetadataStore) -> tuple[int, int]:
    """Return (0, 0) if no ticket has stopped the pool."""
    return _decode_position(await metadata.get(_KEY))


async def store_ticket_position(metadata: MetadataStore, position: tuple[int, int]) -> None:
    """Store position unless the stored one is later."""
    while _decode_position(value := await metadata.get(_KEY)) < position:
        await metadata.compare_and_swap(_KEY, value, msgspec.json.encode(position))


def _decode_position(value: bytes | None) -> tuple[int, int]:
    return (0, 0) if value is None else msgspec.json.decode(value, type=tuple[int, int])
