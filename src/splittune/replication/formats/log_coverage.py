"""A summary of the committed data on one disk, small enough for every heartbeat."""

import msgspec


class LogCoverage(msgspec.Struct, frozen=True, array_like=True):
    """The durable entries that a record of epoch needs."""

    epoch: int = 0
    first_version: int = 0
    round_bits: bytes = b""  # Little-endian. Bit i is set if the disk has round first_version + i.
    snapshot_version: int = 0  # Of the latest snapshot of the member's own parts, or 0.
    full_snapshot_version: int = 0  # Of the latest snapshot of all parts.

    def get_pieces(self, watermark: int, version: int, *, is_holder: bool) -> int:
        """Return the pieces that this disk has of one part, as a subset of `get_all_pieces`.

        A snapshot also stands for the rounds that it contains.
        """
        snapshot_version = self.snapshot_version if is_holder else self.full_snapshot_version
        snapshot_version = min(snapshot_version, version + 1)  # A peer's value must not size an integer.
        pieces = get_all_pieces(watermark, snapshot_version - 1) if snapshot_version >= watermark else 0
        if is_holder and self.first_version <= version:
            rounds, offset = int.from_bytes(self.round_bits, "little"), self.first_version - watermark
            pieces |= (rounds << offset if offset >= 0 else rounds >> -offset) << 1
        return pieces & get_all_pieces(watermark, version)

    def has_all_pieces(self, watermark: int, version: int, *, is_holder: bool) -> bool:
        return self.get_pieces(watermark, version, is_holder=is_holder) == get_all_pieces(watermark, version)


def get_all_pieces(watermark: int, version: int) -> int:
    """Return a bit set of what restores a part: bit 0 is a snapshot, and the rounds from watermark follow."""
    return (1 << (version - watermark + 2)) - 1
