"""The rejected design: sockets on the event loop, with the loop's own TLS or with no encryption."""

import asyncio
import ssl
import struct
from collections.abc import Callable

import numpy as np

from splittune.common.buffers import Buffer
from splittune.replication.adapters.transport.network import parse_address

_PREFIX = struct.Struct("<II")


class _ReceiverProtocol(asyncio.BufferedProtocol):
    """Reads each message directly into its final buffer."""

    def __init__(self, network: "StreamNetwork") -> None:
        self._network = network
        self._start_buffer(_PREFIX.size, None)

    def _start_buffer(self, size_bytes: int, header_size_bytes: int | None) -> None:
        self._buffer = self._remaining = np.empty(size_bytes, np.uint8).data
        self._header_size_bytes = header_size_bytes

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._remaining

    def buffer_updated(self, nbytes: int) -> None:
        self._remaining = self._remaining[nbytes:]
        if self._remaining:
            return
        if (offset := self._header_size_bytes) is None:
            header_size_bytes, body_size_bytes = _PREFIX.unpack(self._buffer)
            self._start_buffer(header_size_bytes + body_size_bytes, header_size_bytes)
        else:
            self._network.receive(bytes(self._buffer[:offset]), self._buffer[offset:])
            self._start_buffer(_PREFIX.size, None)


class StreamNetwork:
    """Has no failure handling; it exists to be timed."""

    def __init__(self, contexts: tuple[ssl.SSLContext, ssl.SSLContext] | None) -> None:
        self._client_context, self._server_context = contexts or (None, None)
        self._transports: dict[tuple[str, bool], asyncio.Transport] = {}

    async def start_listening(self, address: str) -> None:
        self._server = await asyncio.get_running_loop().create_server(
            lambda: _ReceiverProtocol(self), *parse_address(address), ssl=self._server_context
        )

    async def connect_peers(self, addresses: list[str]) -> None:
        for address in addresses:
            for has_body in (False, True):
                self._transports[address, has_body], _ = await asyncio.get_running_loop().create_connection(
                    asyncio.Protocol, *parse_address(address), ssl=self._client_context
                )

    def set_receiver(self, receive: Callable[[bytes, Buffer], None]) -> None:
        self.receive = receive

    def send(self, address: str, header: bytes, body: Buffer = b"", priority: int = 0) -> None:
        self._transports[address, bool(body)].writelines(
            [_PREFIX.pack(len(header), len(body)) + header, body]
        )
