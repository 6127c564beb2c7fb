"""Delays TCP traffic to etcd, so that even a tiny model's round outlasts min_round_seconds and is overlapped.

python -m tests.promise_audit.delay_proxy LISTEN_ADDRESS PORT...   # Forwards to the same loopback port.
"""

import asyncio
import contextlib
import sys
from functools import partial

_DELAY_SECONDS = 0.04  # In each direction.


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            await asyncio.sleep(_DELAY_SECONDS)
            writer.write(data)


async def relay_connection(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        etcd_reader, etcd_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy_stream(reader, etcd_writer), copy_stream(etcd_reader, writer))


async def serve_ports(address: str, ports: list[int]) -> None:
    servers = [await asyncio.start_server(partial(relay_connection, port), address, port) for port in ports]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(serve_ports(sys.argv[1], list(map(int, sys.argv[2:]))))
