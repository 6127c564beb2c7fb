"""The socket between a server and its front end.

Each side sends batches as `size (uint32) | MessagePack`: one per iteration of its event loop, so that a
burst of requests or of acks costs one system call.
"""

import asyncio
import itertools
import math
import struct
import time
from collections.abc import Callable
from typing import Generic, TypeVar, cast

import msgspec

from splittune.common.signing import Identity, Ticket
from splittune.inference.word_search import TokenTree
from splittune.job.settings import JobSettings
from splittune.protocol.completions import CacheMiss, Candidates, CompleteRequest
from splittune.protocol.messages import (
    Ack,
    IssuedCredential,
    JobDescription,
    Refusal,
    RefusalCause,
    Rejection,
)
from splittune.server.interface import Caller, Permit, Receipt, RequestError, Upload, build_refusal

TICK_INTERVAL_SECONDS = 0.1
# They bound the memory that accumulates while the server is paused.
_MAX_UNSENT_BYTES = 256 << 20
_MAX_CALL_COUNT = 32_768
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


class CompleteCall(msgspec.Struct, tag=8, array_like=True):
    call_id: int
    caller: Caller
    request: CompleteRequest
    tree: TokenTree  # That of request.
    last_ticket: Ticket | None


class ClaimCall(msgspec.Struct, tag=9, array_like=True):
    """An enrollment, or a renewal if identity is a device's."""

    call_id: int
    identity: Identity
    body: bytes


class FrontEndReport(msgspec.Struct, tag=3, array_like=True):
    """The response to a `Tick`."""

    connection_count: int
    upload_bytes: int  # Since the previous report.


class Failure(msgspec.Struct, tag=4, array_like=True):
    """A reply to a device, for the statistics."""

    reply: Refusal | Rejection
    caller: Caller | None  # None if the request was not authenticated.


class Tick(msgspec.Struct, tag=5, array_like=True):
    """The server's heartbeat. Those to devices follow it, so they stop while the server is paused."""

    is_near_capacity: bool  # Uploads then wait in its queue, so reading them later delays none.


class Start(msgspec.Struct, tag=6, array_like=True):
    """The server's first message. The front end refuses connections until then."""

    settings: JobSettings
    secrets_path: str
    api_address: str  # The Unix socket of the server's own HTTP handlers.
    has_low_memory: bool = False  # See `ServerConfig`.


Result = (
    Permit | Ack | Receipt | JobDescription | IssuedCredential | Candidates | CacheMiss | Refusal | Rejection
)


class CallResponse(msgspec.Struct, tag=7, array_like=True):
    call_id: int
    result: Result


Call = BeginCall | SubmitCall | DescribeCall | CompleteCall | ClaimCall
FrontEndMessage = Call | FrontEndReport | Failure
ServerMessage = Start | CallResponse | Tick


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


class RemoteGateway:
    """The front end's `StepGateway`. A call in progress waits for as long as the server is silent."""

    def __init__(self) -> None:
        self.link = Link(msgspec.msgpack.Decoder(list[ServerMessage]), self._receive_message)
        self.start: asyncio.Future[Start] = asyncio.get_running_loop().create_future()
        self.on_tick: Callable[[], None] = lambda: None
        # After this time without a message, new calls are refused.
        self.inactivity_timeout_seconds = math.inf
        self.is_server_near_capacity = False
        self.last_completion_time = -math.inf
        self._last_message_time = time.monotonic()
        self._call_ids = itertools.count()
        self._results: dict[int, asyncio.Future[Result]] = {}

    async def begin_step(
        self, caller: Caller, sequence: int, chain_hash: bytes, last_ticket: Ticket | None
    ) -> Permit | Ack:
        result = await self._send_call(
            BeginCall(next(self._call_ids), caller, sequence, chain_hash, last_ticket)
        )
        assert isinstance(result, Permit | Ack)
        return result

    async def submit_step(self, caller: Caller, upload: Upload) -> Receipt:
        pending_result = self._send_call(SubmitCall(next(self._call_ids), caller, upload))
        del upload  # Only the server keeps the payload during the wait.
        result = await pending_result
        assert isinstance(result, Receipt)
        return result

    async def describe_job(self, caller: Caller) -> JobDescription:
        result = await self._send_call(DescribeCall(next(self._call_ids), caller))
        assert isinstance(result, JobDescription)
        return result

    async def claim_credential(self, identity: Identity, body: bytes) -> IssuedCredential:
        result = await self._send_call(ClaimCall(next(self._call_ids), identity, body))
        assert isinstance(result, IssuedCredential)
        return result

    async def complete_tree(
        self, caller: Caller, request: CompleteRequest, tree: TokenTree, last_ticket: Ticket | None
    ) -> Candidates | CacheMiss:
        self.last_completion_time = time.monotonic()
        result = await self._send_call(CompleteCall(next(self._call_ids), caller, request, tree, last_ticket))
        assert isinstance(result, Candidates | CacheMiss)
        return result

    def _send_call(self, call: Call) -> asyncio.Future[Result]:
        if time.monotonic() - self._last_message_time > self.inactivity_timeout_seconds:
            raise build_refusal(RefusalCause.UNAVAILABLE, 0.1)  # The device tries another server.
        if len(self._results) >= _MAX_CALL_COUNT or self.link.unsent_bytes > _MAX_UNSENT_BYTES:
            raise build_refusal(RefusalCause.UNAVAILABLE, 1.0)
        result = self._results[call.call_id] = asyncio.get_running_loop().create_future()
        self.link.send_message(call)
        return result

    def _receive_message(self, message: ServerMessage) -> None:
        self._last_message_time = time.monotonic()
        if isinstance(message, Start):
            self.start.set_result(message)
        elif isinstance(message, Tick):
            self.is_server_near_capacity = message.is_near_capacity
            self.on_tick()
        elif isinstance(message.result, Refusal | Rejection):
            self._results.pop(message.call_id).set_exception(RequestError(message.result))
        else:
            self._results.pop(message.call_id).set_result(message.result)
