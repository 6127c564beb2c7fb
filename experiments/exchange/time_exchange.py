"""Time one round's tile exchange through TcpNetwork, event-loop TLS, unencrypted TCP and Gloo.

Run one process per member, all with the same secrets directory and addresses. Each address also
reserves the next three ports. Every rank prints one JSON row per trial; `summarize.py` makes the table.

    python time_exchange.py --rank 0 --secrets-directory JOB/secrets HOST0:9000 HOST1:9000 ...

Each member sends every bf16 gradient tile to its owner, which then sends an update of the same size to
all. With busy cores, threads run small GEMMs from Python, so they compete for the cores and the GIL.
"""

import argparse
import asyncio
import collections
import datetime
import json
import os
import socket
import statistics
import struct
import sys
import threading
import time
from pathlib import Path

import psutil
import torch
import torch.distributed as dist
import uvloop
from stream_network import StreamNetwork

from splittune.common.buffers import Buffer
from splittune.common.secrets import SecretsDirectory
from splittune.replication.adapters.transport.network import TcpNetwork, parse_address
from splittune.replication.ports import Network

HEADER = struct.Struct("<BId")  # Kind, tile index or sender rank, send time.
GRADIENT, UPDATE, PING, PONG = range(4)


class MessageExchange:
    def __init__(self, network: Network, rank: int, addresses: list[str], tiles: list[bytes]) -> None:
        self.round_trip_seconds: list[float] = []
        self._network, self._rank, self._addresses = network, rank, addresses
        self._tiles = tiles
        self._gradients: dict[int, list[Buffer]] = collections.defaultdict(list)
        self._updates: asyncio.Queue[Buffer] = asyncio.Queue()
        network.set_receiver(self._receive_message)

    async def exchange_tiles(self) -> None:
        for index, tile in enumerate(self._tiles):
            self._send_message(index % len(self._addresses), HEADER.pack(GRADIENT, index, 0), tile)
        ping = HEADER.pack(PING, self._rank, time.perf_counter())
        self._send_message((self._rank + 1) % len(self._addresses), ping)
        updates = [await self._updates.get() for _ in self._tiles]
        assert all(len(update) == len(self._tiles[0]) for update in updates)

    def _send_message(self, rank: int, header: bytes, body: Buffer = b"") -> None:
        if rank == self._rank:
            self._receive_message(header, body)
        else:
            self._network.send(self._addresses[rank], header, body)

    def _receive_message(self, header: bytes, body: Buffer) -> None:
        kind, index, sent_at_seconds = HEADER.unpack(header)
        if kind == GRADIENT:
            self._gradients[index].append(body)
            if len(self._gradients[index]) == len(self._addresses):
                del self._gradients[index]
                for rank in range(len(self._addresses)):
                    self._send_message(rank, HEADER.pack(UPDATE, index, 0), self._tiles[index])
        elif kind == UPDATE:
            self._updates.put_nowait(body)
        elif kind == PING:
            self._send_message(index, HEADER.pack(PONG, 0, sent_at_seconds))
        else:
            self.round_trip_seconds.append(time.perf_counter() - sent_at_seconds)


class GlooExchange:
    def __init__(self, group: dist.ProcessGroupGloo, tiles: list[bytes]) -> None:
        self.round_trip_seconds: list[float] = []
        self._group = group
        self._sent = torch.randn(sum(map(len, tiles)) // 2).bfloat16()
        self._received = torch.empty_like(self._sent)

    async def exchange_tiles(self) -> None:
        for _ in range(2):
            await asyncio.to_thread(self._group.alltoall_base(self._received, self._sent, [], []).wait)


class ComputeLoad:
    def __init__(self, thread_count: int, nice_value: int, row_count: int) -> None:
        self._row_count = row_count
        self._nice_value = nice_value
        self.enabled = threading.Event()
        self.call_counts = [0] * thread_count
        for index in range(thread_count):
            threading.Thread(target=self._run_gemms, args=(index,), daemon=True).start()

    def _run_gemms(self, index: int) -> None:
        os.nice(self._nice_value)  # Per thread on Linux.
        torch.set_num_threads(1)
        inputs, weight = torch.randn(self._row_count, 512).bfloat16(), torch.randn(512, 512).bfloat16()
        output = torch.empty_like(inputs)
        while self.enabled.is_set() or self.enabled.wait():
            torch.mm(inputs, weight, out=output).add_(inputs)
            self.call_counts[index] += 1


def offset_ports(addresses: list[str], offset: int) -> list[str]:
    return [f"{host}:{port + offset}" for host, port in map(parse_address, addresses)]


def create_gloo_group(rank: int, addresses: list[str]) -> dist.ProcessGroupGloo:
    store = dist.TCPStore(*parse_address(addresses[0]), len(addresses), rank == 0)
    options = dist.ProcessGroupGloo._Options()
    host = socket.gethostbyname(parse_address(addresses[rank])[0])
    options._devices = [dist.ProcessGroupGloo.create_device(hostname=host)]
    options._timeout = datetime.timedelta(seconds=120)
    return dist.ProcessGroupGloo(store, rank, len(addresses), options)


def read_counters(load: ComputeLoad) -> dict[str, float]:
    machine = psutil.cpu_times()
    return {
        "wall_ms": time.perf_counter() * 1e3,
        "process_cpu_ms": time.process_time() * 1e3,
        "loop_cpu_ms": time.thread_time() * 1e3,
        "machine_cpu_ms": (machine.user + machine.system + machine.irq + machine.softirq) * 1e3,
        "gemm_count": sum(load.call_counts),
    }


async def measure_trial(
    exchange: MessageExchange | GlooExchange,
    group: dist.ProcessGroupGloo,
    load: ComputeLoad,
    round_count: int,
) -> dict[str, float]:
    """Return means per exchange. lost_compute_ms is the core time by which the GEMM threads fell behind."""
    await exchange.exchange_tiles()
    await asyncio.to_thread(group.barrier().wait)
    before = read_counters(load)
    await asyncio.sleep(1 if load.enabled.is_set() else 0)
    await asyncio.to_thread(group.barrier().wait)
    start = read_counters(load)
    exchange.round_trip_seconds.clear()
    for _ in range(round_count):
        await exchange.exchange_tiles()
    result = {name: (value - start[name]) / round_count for name, value in read_counters(load).items()}
    gemm_count = result.pop("gemm_count")
    if load.enabled.is_set():
        gemms_per_ms = (start["gemm_count"] - before["gemm_count"]) / (start["wall_ms"] - before["wall_ms"])
        result["lost_compute_ms"] = (result["wall_ms"] - gemm_count / gemms_per_ms) * len(load.call_counts)
        del result["process_cpu_ms"], result["machine_cpu_ms"]
    if exchange.round_trip_seconds:
        result["ping_median_ms"] = statistics.median(exchange.round_trip_seconds) * 1e3
        result["ping_max_ms"] = max(exchange.round_trip_seconds) * 1e3
    return {name: round(value, 1) for name, value in result.items()}


async def run_member(arguments: argparse.Namespace) -> None:
    rank, member_count = arguments.rank, len(arguments.addresses)
    tile_count = round(arguments.tiles / member_count) * member_count
    tiles = [os.urandom(arguments.tile_bytes) for _ in range(tile_count)]
    secrets = SecretsDirectory(arguments.secrets_directory)
    group = create_gloo_group(rank, arguments.addresses)
    exchanges: dict[str, MessageExchange | GlooExchange] = {"gloo": GlooExchange(group, tiles)}
    addresses = offset_ports(arguments.addresses, 1)
    network = TcpNetwork(listen_address=addresses[rank], secrets=secrets, job_id="exchange")
    await network.start()
    exchanges["tcp_network"] = MessageExchange(network, rank, addresses, tiles)
    for offset, name, contexts in ((2, "loop_tls", secrets.create_peer_contexts()), (3, "loop_plain", None)):
        addresses = offset_ports(arguments.addresses, offset)
        stream_network = StreamNetwork(contexts)
        exchanges[name] = MessageExchange(stream_network, rank, addresses, tiles)
        await stream_network.start_listening(addresses[rank])
        await asyncio.to_thread(group.barrier().wait)
        await stream_network.connect_peers(addresses)
    await asyncio.to_thread(group.barrier().wait)

    load = ComputeLoad(arguments.compute_threads, arguments.compute_nice, arguments.gemm_rows)
    for cores in ("idle", "busy"):
        if cores == "busy":
            load.enabled.set()
        for _ in range(arguments.trials):
            for name in arguments.transport or exchanges:
                result = await measure_trial(exchanges[name], group, load, arguments.rounds)
                row = json.dumps({"cores": cores, "transport": name} | result)
                os.write(1, f"{row}\n".encode())  # One write, so that ranks can share a pipe.
    await asyncio.to_thread(group.barrier().wait)
    await network.close()
    os._exit(0)  # The compute threads never return.


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("addresses", nargs="+", help="HOST:PORT of every member, in rank order")
    parser.add_argument("--rank", type=int, required=True)
    parser.add_argument("--secrets-directory", type=Path, required=True)
    parser.add_argument("--transport", action="append", help="default: all")
    parser.add_argument("--compute-threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--compute-nice", type=int, default=0)
    parser.add_argument("--gemm-rows", type=int, default=256, help="more rows take the GIL less often")
    parser.add_argument("--tiles", type=int, default=56)
    parser.add_argument("--tile-bytes", type=int, default=512 * 512 * 2)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--switch-interval-seconds", type=float, default=sys.getswitchinterval())
    parsed_arguments = parser.parse_args()
    sys.setswitchinterval(parsed_arguments.switch_interval_seconds)
    torch.set_num_threads(1)
    uvloop.run(run_member(parsed_arguments))
