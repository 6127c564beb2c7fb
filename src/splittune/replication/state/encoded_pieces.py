"""Builds MessagePack around large binary values without copying them."""

from collections.abc import Sequence

from splittune.common.buffers import Buffer

EMPTY_BINARY = b"\xc4\x00"
_LENGTH_SIZES = {0xC4: 1, 0xC5: 2, 0xC6: 4}  # In bytes, by the type's first byte.


def insert_binary(encoded: bytes, offset: int, pieces: Sequence[Buffer]) -> list[Buffer]:
    """Return encoded in pieces, with pieces as the content of the empty binary value at offset."""
    if not encoded.startswith(EMPTY_BINARY, offset):
        raise AssertionError(f"no empty binary value starts at {offset=}")
    size_bytes = sum(map(len, pieces))
    code, length_size = next(item for item in _LENGTH_SIZES.items() if size_bytes < 256 ** item[1])
    head = encoded[:offset] + bytes([code]) + size_bytes.to_bytes(length_size, "big")
    return [head, *pieces, encoded[offset + len(EMPTY_BINARY) :]]


def append_binary(encoded: bytes, pieces: Sequence[Buffer]) -> list[Buffer]:
    """`insert_binary` for the last value of encoded."""
    return insert_binary(encoded, len(encoded) - len(EMPTY_BINARY), pieces)[:-1]
