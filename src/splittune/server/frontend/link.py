"""The socket between a server and its front end.

Each side sends batches as `size (uint32) | MessagePack`: one per iteration of its event loop, so that a
burst of requests or of acks costs one system call.
"""

import asyncio
import struct
from collections.abc import Callable
from typing import Generic, TypeVar, cast

import msgspec

from splittune.common.signing import Ticket
from splittune.job.settings import JobSettings
from splittune.protocol.messages import Ack, JobDescription, Refusal, Rejection
from splittune.server.interface import Caller, Permit, Receipt, Upload

TICK_INTERVAL_SECONDS = 0.1
_PREFIX = struct.Struct("<I")
_Received = TypeVar("_Received")


class BeginCall(msgspec.Struct, tag=0, array_like=True):
    call_id: int
    caller: Caller
    sequence: int
    chain_hash: bytes
    last_ticket: Ticket | None


class SubmitCall(msgspec.Struct, tag=1, array_like=True):
    call_id: int
    caller: Caller
    upload: Upload


class DescribeCall(msgspec.Struct, tag=2, array_like=True):
    call_id: int
    caller: Caller


class Report(msgspec.Struct, tag=3, array_like=True):
    """The response to a `Tick`."""

    connection_count: int
    upload_bytes: int  # Since the previous report.


class Failure(msgspec.Struct, tag=4, array_like=True):
    """A reply to a device, for the statistics."""

    reply: Refusal | Rejection
    site: str | None


class Tick(msgspec.Struct, tag=5, array_like=True):
    """The server's heartbeat. Those to devices follow it, so they stop while the server is paused."""


class Start(msgspec.Struct, tag=6, array_like=True):
    """The server's first message. The front end refuses connections until then."""

    settings: JobSettings
    secrets_path: str
    api_address: str  # The Unix socket of the server's own HTTP handlers.


Result = Permit | Ack | Receipt | JobDescription | Refusal | Rejection


class Answer(msgspec.Struct, tag=7, array_like=True):
    call_id: int
    result: Result


Call = BeginCall | SubmitCall | DescribeCall
FrontEndMessage = Call | Report | Failure
ServerMessage = Start | Answer | Tick


class Link(asyncio.BufferedProtocol, Generic[_Received]):
    def __init__(
        self, decoder: msgspec.msgpack.Decoder[list[_Received]], receive: Callable[[_Received], None]
    ) -> None:
        self.is_closed = asyncio.Event()
        self._decoder = decoder
        self._receive = receive
        self._transport: asyncio.Transport | None = None
        self._encoder = msgspec.msgpack.Encoder()
        self._outgoing: list[FrontEndMessage | ServerMessage] = []
        self._buffer = bytearray(1 << 20)
        self._buffered_bytes = 0

    @property
    def unsent_bytes(self) -> int:
        return self._transport.get_write_buffer_size() if self._transport else 0

    def send_message(self, message: FrontEndMessage | ServerMessage) -> None:
        if not self._outgoing:
            asyncio.get_running_loop().call_soon(self._send_batch)
        self._outgoing.append(message)

    def close(self) -> None:
        """Send the queued messages, then close the socket."""
        self._send_batch()
        if self._transport is not None:
            self._transport.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None
        self.is_closed.set()

    def get_buffer(self, size_hint: int) -> memoryview:
        if self._buffered_bytes == len(self._buffer):
            self._buffer = self._buffer * 2
        return memoryview(self._buffer)[self._buffered_bytes :]

    def buffer_updated(self, size_bytes: int) -> None:
        self._buffered_bytes += size_bytes
        unread = memoryview(self._buffer)[: self._buffered_bytes]
        while len(unread) >= _PREFIX.size and len(unread) >= (end := _PREFIX.unpack_from(unread)[0]):
            for message in self._decoder.decode(unread[_PREFIX.size : end]):
                self._receive(message)
            unread = unread[end:]
        if len(unread) < self._buffered_bytes:
            self._buffered_bytes = len(unread)
            memoryview(self._buffer)[: len(unread)] = unread

    def _send_batch(self) -> None:
        messages, self._outgoing = self._outgoing, []
        if messages and self._transport is not None and not self._transport.is_closing():
            batch = bytearray(_PREFIX.size)
            self._encoder.encode_into(messages, batch, _PREFIX.size)
            _PREFIX.pack_into(batch, 0, len(batch))
            self._transport.write(batch)
