"""The byte stream of one connection, after its handshake. No I/O.

    frame  = prefix | records of the header (at least one) | records of the body
    prefix = header size (uint32) | body size (uint32), little-endian
    record = AES-256-GCM of up to RECORD_SIZE_BYTES, followed by its 16-byte tag

A record's nonce is its index on the connection and its associated data is the frame's prefix, so any
changed, dropped, repeated or reordered byte fails authentication. TLS records would give the same
guarantees, but they cost a library call per 16 KiB (journal/0045).
"""

import struct
from collections.abc import Awaitable, Callable, Iterator

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from splittune.common.buffers import Buffer

KEY_SIZE_BYTES = 32
RECORD_SIZE_BYTES = 1 << 20
MAX_HEADER_SIZE_BYTES = 1 << 28
MAX_BODY_SIZE_BYTES = (1 << 32) - 1
_PREFIX = struct.Struct("<II")
_NONCE_SIZE_BYTES = 12
_TAG_SIZE_BYTES = 16
_READ_AHEAD_BYTES = 1 << 14  # Lets one system call read a prefix and a usual header.
_BUFFER_SIZE_BYTES = RECORD_SIZE_BYTES + _READ_AHEAD_BYTES


class InvalidFrameError(Exception):
    """The stream was not written by the holder of the connection's key."""


def _allocate_buffer(size_bytes: int) -> memoryview:
    # bytearray would zero every page while holding the GIL.
    return np.empty(size_bytes, np.uint8).data


def _split_records(content: memoryview) -> list[memoryview]:
    return [content[start : start + RECORD_SIZE_BYTES] for start in range(0, len(content), RECORD_SIZE_BYTES)]


class FrameWriter:
    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(key)
        self._buffer = _allocate_buffer(_BUFFER_SIZE_BYTES)
        self._record_count = 0

    def encode_frame(self, header: bytes, body: Buffer) -> Iterator[memoryview]:
        """Yield the frame in chunks of about one record, each valid until the next is requested.

        If the caller stops early, the frame is incomplete and the writer is unusable.
        """
        prefix = _PREFIX.pack(len(header), len(body))
        self._buffer[: _PREFIX.size] = prefix
        offset = _PREFIX.size
        header_records = _split_records(memoryview(header)) or [memoryview(header)]
        for plaintext in (*header_records, *_split_records(memoryview(body))):
            size_bytes = len(plaintext) + _TAG_SIZE_BYTES
            if offset + size_bytes > _BUFFER_SIZE_BYTES:
                yield self._buffer[:offset]
                offset = 0
            nonce = self._record_count.to_bytes(_NONCE_SIZE_BYTES, "little")
            self._record_count += 1
            self._cipher.encrypt_into(nonce, plaintext, prefix, self._buffer[offset : offset + size_bytes])
            offset += size_bytes
        yield self._buffer[:offset]


class FrameReader:
    def __init__(self, key: bytes, receive_into: Callable[[memoryview, int], Awaitable[int]]) -> None:
        """receive_into(buffer, missing_bytes) returns the number of bytes read, or 0 at end of stream.

        It may wait until missing_bytes have arrived, since the current frame has at least that many more.
        """
        self._cipher = AESGCM(key)
        self._receive_into = receive_into
        self._buffer = _allocate_buffer(_BUFFER_SIZE_BYTES)
        self._unread = self._buffer[:0]
        self._record_count = 0

    async def read_frame(self) -> tuple[bytes, Buffer]:
        """Return the next (header, body). Raises InvalidFrameError, or EOFError at end of stream."""
        prefix = bytes(await self._read_bytes(_PREFIX.size))
        header_size_bytes, body_size_bytes = _PREFIX.unpack(prefix)
        if header_size_bytes > MAX_HEADER_SIZE_BYTES:
            raise InvalidFrameError(f"{header_size_bytes=} exceeds {MAX_HEADER_SIZE_BYTES}")
        header = bytes(await self._read_records(header_size_bytes, prefix))
        return header, await self._read_records(body_size_bytes, prefix) if body_size_bytes else b""

    async def _read_records(self, size_bytes: int, prefix: bytes) -> memoryview:
        content = _allocate_buffer(size_bytes)
        for plaintext in _split_records(content) or [content]:
            ciphertext = await self._read_bytes(len(plaintext) + _TAG_SIZE_BYTES)
            nonce = self._record_count.to_bytes(_NONCE_SIZE_BYTES, "little")
            try:
                self._cipher.decrypt_into(nonce, ciphertext, prefix, plaintext)
            except InvalidTag:
                raise InvalidFrameError(f"record {self._record_count} failed authentication") from None
            self._record_count += 1
        return content

    async def _read_bytes(self, size_bytes: int) -> memoryview:
        """Return a view that is valid until the next call."""
        available_bytes = len(self._unread)
        if available_bytes < size_bytes:
            self._buffer[:available_bytes] = self._unread
            end = max(size_bytes, _READ_AHEAD_BYTES)
            while available_bytes < size_bytes:
                received_bytes = await self._receive_into(
                    self._buffer[available_bytes:end], size_bytes - available_bytes
                )
                if received_bytes == 0:
                    raise EOFError
                available_bytes += received_bytes
            self._unread = self._buffer[:available_bytes]
        content, self._unread = self._unread[:size_bytes], self._unread[size_bytes:]
        return content
