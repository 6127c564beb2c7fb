"""Measure a round's exchange on capped links, with the production transport and tiles of the reference model.

    unshare --net python -m benchmarks.pool.exchange --members 24

Needs root. Each member is a process in its own network namespace, behind first-in, first-out queues that
limit both directions. Computation is a sleep. One machine cannot carry every link at full speed, so rates are
divided, and times multiplied, by --slowdown; the printed times are divided by it again, except for the CPU's.
"""

import argparse
import asyncio
import ctypes
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import uvloop

from splittune.common.concurrency import ChangeSignal, run_all, run_until_first
from splittune.common.secrets import create_secrets
from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.adapters.transport import uplink
from splittune.replication.adapters.transport.network import TcpNetwork
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.cluster.peers import Peers
from splittune.replication.exchange import broadcast as broadcast_module
from splittune.replication.exchange.broadcast import UpdateBroadcast
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.exchange.owners import assign_owners
from splittune.replication.exchange.plan import assign_relays, build_exchange_plan, count_groups
from splittune.replication.exchange.reduction import GradientReduction
from splittune.replication.formats.ancestry import CommitId

_CLONE_NEWNET = 0x40000000
_TILE_SIZES = (1 << 18,) * 57
_SUM_BYTES, _SUM_SECONDS = 165_892, 0.003  # Of a relay's sum.


class SleepingTrainer:
    tile_sizes = _TILE_SIZES

    def __init__(self, arguments):
        self._arguments = arguments
        self._gradient = os.urandom(arguments.gradient_bytes)
        self._sum = os.urandom(_SUM_BYTES)
        self._update = os.urandom(arguments.update_bytes + arguments.state_bytes)

    def get_state_offset(self, update):
        return self._arguments.update_bytes

    def stage_update(self, version, tile_index, update):
        pass

    async def sum_gradients(self, tile_index, gradients):
        await asyncio.sleep(_SUM_SECONDS * self._arguments.slowdown)
        return self._sum

    async def reduce_tile(self, version, tile_index, gradients, progress):
        await asyncio.sleep(self._arguments.reduction_seconds * self._arguments.slowdown)
        return self._update

    async def iterate_gradients(self, start_time, end_time):
        for number, index in enumerate(reversed(range(len(_TILE_SIZES))), 1):
            ready_time = start_time + (end_time - start_time) * number / len(_TILE_SIZES)
            if ready_time > time.monotonic():
                await asyncio.sleep(ready_time - time.monotonic())
            yield index, self._gradient


def run_commands(commands):
    subprocess.run(["sh", "-ec", commands], check=True)


def connect_member(arguments, rank, parent_id):
    assert ctypes.CDLL(None).unshare(_CLONE_NEWNET) == 0
    limit = f"root tbf rate {8 * arguments.link_mb_per_second / arguments.slowdown}mbit burst 64kb limit 64mb"
    run_commands(f"""
        ip link add name uplink mtu 60000 type veth peer name port{rank} mtu 60000 netns {parent_id}
        ip address add 192.0.2.{rank + 1}/24 dev uplink; ip link set uplink up
        tc qdisc add dev uplink {limit}
        nsenter --net --target {parent_id} sh -ec '
            ip link set port{rank} master switch up; tc qdisc add dev port{rank} {limit}'""")


async def time_round(arguments, channel, trainer, start_time):
    """Return when this member reached each point, in seconds after the mean member's last gradient."""
    rng, ranks = random.Random(channel.version), channel.ranks
    delays = [rng.expovariate(1) * arguments.spread_seconds * arguments.slowdown for _ in ranks]
    gradient_seconds = arguments.gradient_seconds * arguments.slowdown
    members = (Arithmetic(),) * len(ranks), frozenset(ranks), frozenset()
    owners = assign_owners(_TILE_SIZES, *members, frozenset([Arithmetic()]))
    relays = assign_relays(owners, *members, count_groups(ranks, len(_TILE_SIZES)))
    round_plan = SimpleNamespace(owners=owners, relays=relays, list_computing_ranks=lambda: ranks)
    plan, times = build_exchange_plan(round_plan, _TILE_SIZES, channel.zones), {}
    reduction, broadcast = (
        GradientReduction(channel, trainer, ActivityMonitor()),
        UpdateBroadcast(channel, trainer, {}),
    )
    has_parent_states = asyncio.Event()
    has_parent_states.set()

    def iterate_gradients():
        own_time = start_time + delays[channel.rank]
        return trainer.iterate_gradients(own_time, own_time + gradient_seconds)

    async def send_before_plan():
        if not arguments.waits_for_plan:
            await reduction.send_early_gradients(iterate_gradients(), plan)
        await asyncio.Future()

    async def receive_updates():
        await broadcast.stage_updates(plan, asyncio.Event())
        times["staged"] = time.monotonic()

    async def exchange_states():
        await run_all([broadcast.send_states(plan), broadcast.receive_states()])
        times["complete"] = time.monotonic()

    await run_until_first(send_before_plan(), asyncio.sleep(start_time + max(delays) - time.monotonic()))
    sending = reduction.send_gradients(iterate_gradients(), plan)
    await run_all(
        [
            sending,
            reduction.reduce_tiles(plan, None, has_parent_states),
            exchange_states(),
            receive_updates(),
        ]
    )
    times["slowest_gradient"] = start_time + max(delays) + gradient_seconds
    origin = start_time + statistics.mean(delays) + gradient_seconds
    return {name: (value - origin) / arguments.slowdown for name, value in times.items()}


async def run_member(arguments, rank, secrets, barrier, results):
    members = [
        SimpleNamespace(peer_address=f"192.0.2.{index + 1}:9000", zone=f"zone{index % 3}", incarnation="")
        for index in range(arguments.members)
    ]
    ancestry = SimpleNamespace(get_last_commit=CommitId)
    record = SimpleNamespace(epoch=1, members=members, lineage_id="", ancestry=ancestry)
    uplink.MAX_AGE_SECONDS *= arguments.slowdown
    uplink._POLL_INTERVAL_SECONDS *= arguments.slowdown
    broadcast_module._MAX_STATE_DELAY_SECONDS *= arguments.slowdown
    trainer = SleepingTrainer(arguments)
    async with TcpNetwork(
        listen_address=members[rank].peer_address,
        secrets=secrets,
        job_id="exchange",
        link_timeout_seconds=60,
        stall_timeout_seconds=60,
    ) as network:
        peers = Peers(
            network=network,
            info=members[rank],
            settings=SimpleNamespace(lag_timeout_seconds=60, peer_timeout_seconds=60),
            view=SimpleNamespace(record=record),
            activity=ActivityMonitor(),
            signal=ChangeSignal(),
        )
        for version in range(-1, arguments.rounds + 1):  # Two rounds open the connections and their windows.
            await asyncio.to_thread(barrier.wait)
            cpu_seconds, sent_bytes = time.thread_time(), network.sent_bytes
            channel = RoundChannel(peers, record, version + 2, rank, 0, None)
            row = await time_round(arguments, channel, trainer, time.monotonic())
            await asyncio.to_thread(barrier.wait)
            peers.discard_mailboxes_before(1, channel.version + 1)
            row |= {"cpu": time.thread_time() - cpu_seconds, "sent": (network.sent_bytes - sent_bytes) / 1e9}
            if version > 0:
                results.put(row)


def run_process(arguments, rank, *shared):
    connect_member(arguments, rank, os.getppid())
    uvloop.run(run_member(arguments, rank, *shared))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=24)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--link-mb-per-second", type=float, default=100)
    parser.add_argument("--slowdown", type=float, default=8)
    parser.add_argument("--gradient-bytes", type=int, default=124_932)
    parser.add_argument("--update-bytes", type=int, default=67_604, help="without the optimizer state")
    parser.add_argument("--state-bytes", type=int, default=100_356)
    parser.add_argument("--gradient-seconds", type=float, default=0.03, help="to compute all gradients")
    parser.add_argument("--reduction-seconds", type=float, default=0.012, help="for one tile")
    parser.add_argument(
        "--spread-seconds", type=float, default=0.02, help="the mean of the members' exponential delays"
    )
    parser.add_argument("--waits-for-plan", action="store_true", help="as in an epoch's first round")
    arguments = parser.parse_args()
    run_commands("ip link add name switch mtu 60000 type bridge; ip link set switch up")
    barrier, results = multiprocessing.Barrier(arguments.members), multiprocessing.Queue()
    with tempfile.TemporaryDirectory() as directory:
        secrets = create_secrets(Path(directory, "secrets"))
        for rank in range(arguments.members):
            multiprocessing.Process(
                target=run_process, args=(arguments, rank, secrets, barrier, results), daemon=True
            ).start()
        rows = [results.get(timeout=60) for _ in range(arguments.members * arguments.rounds)]
    means = {name: round(1e3 * statistics.mean(row[name] for row in rows), 1) for name in rows[0]}
    sent_megabytes = {"mean": means.pop("sent"), "max": round(1e3 * max(row["sent"] for row in rows), 1)}
    print(json.dumps({"milliseconds": means, "sent_megabytes": sent_megabytes}))


if __name__ == "__main__":
    main()
