"""The front end's calls to its server."""

import asyncio
import itertools
import math
import time
from collections.abc import Callable

import msgspec

from splittune.common.signing import Ticket
from splittune.protocol.messages import Ack, JobDescription, Refusal, RefusalCause, Rejection
from splittune.server.frontend.link import (
    BeginCall,
    Call,
    DescribeCall,
    Link,
    Result,
    ServerMessage,
    Start,
    SubmitCall,
    Tick,
)
from splittune.server.interface import Caller, Permit, Receipt, RequestError, Upload, build_refusal

# They bound the memory that accumulates while the server is paused.
_MAX_UNSENT_BYTES = 256 << 20
_MAX_CALL_COUNT = 32_768


class RemoteGateway:
    """Implements `StepGateway`. A call in progress waits for as long as the server is silent."""

    def __init__(self) -> None:
        self.link = Link(msgspec.msgpack.Decoder(list[ServerMessage]), self._receive_message)
        self.start: asyncio.Future[Start] = asyncio.get_running_loop().create_future()
        self.on_tick: Callable[[], None] = lambda: None
        self.silence_timeout_seconds = math.inf  # After this time without a message, new calls are refused.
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

    def _send_call(self, call: Call) -> asyncio.Future[Result]:
        if time.monotonic() - self._last_message_time > self.silence_timeout_seconds:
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
            self.on_tick()
        elif isinstance(message.result, Refusal | Rejection):
            self._results.pop(message.call_id).set_exception(RequestError(message.result))
        else:
            self._results.pop(message.call_id).set_result(message.result)
