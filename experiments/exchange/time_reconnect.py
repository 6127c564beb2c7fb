"""Time how long a peer stays silent after a partition that drops all packets has healed.

Usage: python time_reconnect.py [LINK_TIMEOUT_SECONDS]

The script re-executes itself in a new network namespace, so it changes no interface of the host.
"""

import asyncio
import os
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from splittune.common.secrets import create_secrets
from splittune.replication.adapters.transport.network import TcpNetwork

# Drops packets on receipt, as a real partition does: the sender gets no error and backs off.
DROP_RULE = "dev lo parent ffff: u32 match u32 0 0 action mirred egress redirect dev sink"


async def measure_partitions(directory: Path, link_timeout_seconds: float) -> None:
    options = {"listen_address": "127.0.0.1:0", "secrets": create_secrets(directory), "job_id": "job"}
    arrival_seconds: dict[bool, float] = {}
    healed_at_seconds = 0.0

    def receive_message(header: bytes, body: bytes) -> None:
        if struct.unpack("d", header)[0] >= healed_at_seconds:
            arrival_seconds.setdefault(bool(body), time.monotonic() - healed_at_seconds)

    async def send_messages() -> None:
        while True:
            for body in (b"", bytes(100_000)):
                source.send(f"127.0.0.1:{target.port}", struct.pack("d", time.monotonic()), body)
            await asyncio.sleep(1 / 7)

    source = TcpNetwork(**options, link_timeout_seconds=link_timeout_seconds)
    async with source, TcpNetwork(**options) as target:
        target.set_receiver(receive_message)
        sending = asyncio.create_task(send_messages())
        for duration_seconds in (0.3, 0.5, 0.7, 0.9, 1.2, 2, 4, 8):
            await asyncio.sleep(1)
            subprocess.run(f"tc filter add {DROP_RULE}".split(), check=True)
            await asyncio.sleep(duration_seconds)
            subprocess.run(["tc", "filter", "del", "dev", "lo", "parent", "ffff:"], check=True)
            healed_at_seconds = time.monotonic()
            arrival_seconds.clear()
            while len(arrival_seconds) < 2:
                await asyncio.sleep(0.01)
            header_seconds, body_seconds = arrival_seconds[False], arrival_seconds[True]
            print(f"{duration_seconds=} {header_seconds=:.2f} {body_seconds=:.2f}", flush=True)
        sending.cancel()


if sys.argv[1:2] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "-rn", sys.executable, __file__, "--in-namespace", *sys.argv[1:]])
for command in ("ip link set lo up", "ip link add sink type veth", "tc qdisc add dev lo ingress"):
    subprocess.run(command.split(), check=True)
with tempfile.TemporaryDirectory() as temporary_directory:
    timeout_seconds = float(sys.argv[2]) if sys.argv[2:] else 0.8
    asyncio.run(measure_partitions(Path(temporary_directory) / "secrets", timeout_seconds))
