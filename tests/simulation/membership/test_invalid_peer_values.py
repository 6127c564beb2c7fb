"""No value in a registration or a heartbeat ends a server."""

import asyncio
import math

import msgspec
import pytest
from msgspec.structs import replace

from splittune.replication.formats.pool_record import REGISTRY_PREFIX
from tests.simulation.harness import Simulation
from tests.simulation.test_scenarios import restart_pool, run_after_warm_up

EXTREME_VALUES = {
    int: [-(2**63), 2**64 - 1],
    float: [math.nan, math.inf, -math.inf, 0.0],
    str: ["", "\0"],
    bytes: [b"", b"\xff" * 100],
    frozenset: [frozenset(["", "unknown", "s0", "s1", "s2", "s3"])],
    type(None): [-(2**63), 2**64 - 1],
}


def iterate_variants(struct):
    """Yield copies of struct that have one extreme value."""
    for name, value in msgspec.structs.asdict(struct).items():
        variants = EXTREME_VALUES.get(type(value), ())
        if name == "checkpoint_versions":
            variants = [frozenset(EXTREME_VALUES[int])]
        for variant in iterate_variants(value) if isinstance(value, msgspec.Struct) else variants:
            if name != "peer_address":  # The transport's tests cover it.
                yield replace(struct, **{name: variant})


def test_extreme_heartbeat_values_end_no_server():
    simulation = Simulation(1, server_count=5)

    @run_after_warm_up(simulation)
    async def send_heartbeats():
        simulation.cut_power(["s4"])
        peers = simulation.processes["s0"].member._context.peers
        for heartbeat in iterate_variants(peers.get_heartbeats()["s3"]):
            peers._dispatch_message(heartbeat, b"")
            # No time passes, so s4 is still a holder, and the copies are counted from the heartbeats.
            peers.heartbeats.expire_address("s4")
            assert simulation.processes["s0"].member.get_status().copy_count <= 3
        for heartbeat in iterate_variants(peers.get_heartbeats()["s2"]):
            peers.send_message(["s0", "s1"], heartbeat)
            await asyncio.sleep(0.1)
        simulation.start_server("s4")


@pytest.mark.parametrize(
    "value",
    [b"", b"{}", pytest.param(b'{"a":' + b"[" * 100_000, id="nested"), b'{"info": {"member_id": "\xff"}}'],
)
def test_undecodable_registration_ends_no_server(value):
    simulation = Simulation(2)

    @run_after_warm_up(simulation)
    async def store_registrations():
        simulation.metadata_values[REGISTRY_PREFIX + "other"] = value
        simulation.metadata_values[REGISTRY_PREFIX + "s1"] = value
        await simulation.wait_until(lambda: simulation.metadata_values[REGISTRY_PREFIX + "s1"] != value)
        restart_pool(simulation)
