"""The byte stream of one connection, after its handshake. No I/O.

    frame  = prefix | records of the header (at least one) | records of the body
    prefix = header size (uint32) | body size (uint32), little-endian
    record = AES-256-GCM of up to RECORD_SIZE_BYTES, followed by its 16-byte tag

A record's nonce is its index on the connection and its associated data is the frame's prefix, so any
changed, dropped, repeated or reordered byte fails authentication. TLS records would give the same
guarantees, but they cost a library call per 16 KiB (journal/0045).
"""

import itertools
import struct
from collections.abc import Callable, Generator, Iterator

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from splittune.common.buffers import Buffer

KEY_SIZE_BYTES = 32
RECORD_SIZE_BYTES = 1 << 20
MAX_HEADER_SIZE_BYTES = 1 << 28
MAX_BODY_SIZE_BYTES = (1 << 32) - 1
_PREFIX = struct.Struct("<II")
_NONCE = struct.Struct("<Q4x")
_TAG_SIZE_BYTES = 16
_MAX_ZEROED_BYTES = 1 << 12
_READ_AHEAD_BYTES = 1 << 18  # Lets one system call read a tile's whole frame.
_BUFFER_SIZE_BYTES = RECORD_SIZE_BYTES + (1 << 14)  # With a prefix and a usual header.


class InvalidFrameError(Exception):
    """The stream was not written by the holder of the connection's key."""


def _allocate_buffer(size_bytes: int) -> memoryview:
    # bytearray is the faster call, but zeroes every page while holding the GIL.
    return (
        memoryview(bytearray(size_bytes))
        if size_bytes <= _MAX_ZEROED_BYTES
        else np.empty(size_bytes, np.uint8).data
    )


def _split_records(content: memoryview) -> list[memoryview]:
    if len(content) <= RECORD_SIZE_BYTES:
        return [content] if content else []
    return [content[start : start + RECORD_SIZE_BYTES] for start in range(0, len(content), RECORD_SIZE_BYTES)]


def _iterate_nonces() -> Iterator[bytes]:
    return map(_NONCE.pack, itertools.count())


class FrameWriter:
    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(key)
        self._buffer = _allocate_buffer(_BUFFER_SIZE_BYTES)
        self._nonces = _iterate_nonces()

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
            ciphertext = self._buffer[offset : offset + size_bytes]
            self._cipher.encrypt_into(next(self._nonces), plaintext, prefix, ciphertext)
            offset += size_bytes
        yield self._buffer[:offset]


class FrameReader:
    def __init__(self, key: bytes, deliver_message: Callable[[bytes, Buffer], None]) -> None:
        self._buffer = _allocate_buffer(_BUFFER_SIZE_BYTES)
        self._unread_bytes = 0  # At the start of the buffer.
        self._parser = _parse_frames(AESGCM(key), deliver_message)
        self._required_bytes = next(self._parser)

    @property
    def missing_bytes(self) -> int:
        """The current frame has at least this many more bytes."""
        return self._required_bytes - self._unread_bytes

    def get_buffer(self) -> memoryview:
        """Return the memory for the next bytes of the stream."""
        return self._buffer[self._unread_bytes : max(self._required_bytes, _READ_AHEAD_BYTES)]

    def add_bytes(self, size_bytes: int) -> None:
        """Deliver each (header, body) that size_bytes in `get_buffer` complete. Raises InvalidFrameError."""
        start, end = 0, self._unread_bytes + size_bytes
        try:
            while (stop := start + self._required_bytes) <= end:
                self._required_bytes, start = self._parser.send(self._buffer[start:stop]), stop
        except InvalidTag:
            raise InvalidFrameError("a record failed authentication") from None
        self._unread_bytes = end - start
        if 0 < start < end:
            self._buffer[: end - start] = self._buffer[start:end]


def _parse_frames(
    cipher: AESGCM, deliver_message: Callable[[bytes, Buffer], None]
) -> Generator[int, memoryview, None]:
    """Yield the size of each prefix and record, and receive its bytes."""
    nonces = _iterate_nonces()
    while True:
        prefix = bytes((yield _PREFIX.size))
        header_size_bytes, body_size_bytes = _PREFIX.unpack(prefix)
        if header_size_bytes > MAX_HEADER_SIZE_BYTES:
            raise InvalidFrameError(f"{header_size_bytes=} exceeds {MAX_HEADER_SIZE_BYTES}")
        header_records = []
        for start in range(0, header_size_bytes or 1, RECORD_SIZE_BYTES):
            size_bytes = min(header_size_bytes - start, RECORD_SIZE_BYTES) + _TAG_SIZE_BYTES
            header_records.append(cipher.decrypt(next(nonces), (yield size_bytes), prefix))
        body: Buffer = b""
        if body_size_bytes:
            body = _allocate_buffer(body_size_bytes)
            for plaintext in _split_records(body):
                cipher.decrypt_into(next(nonces), (yield len(plaintext) + _TAG_SIZE_BYTES), prefix, plaintext)
            del plaintext
        deliver_message(b"".join(header_records), body)
        del header_records, body  # An idle connection must not retain its last message.
