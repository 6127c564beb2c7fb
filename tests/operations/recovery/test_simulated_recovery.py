"""Seeded fault schedules that end with a power loss of every server and the loss of the metadata store."""

import asyncio
import os
from types import SimpleNamespace

import msgspec
import pytest

from splittune.operations.recovery.commit_record import (
    InsufficientEvidenceError,
    recover_record,
    select_last_round,
)
from splittune.operations.recovery.log_report import build_log_report
from splittune.protocol.control import SetPaused
from splittune.replication.formats.pool_record import POOL_KEY, encode_record
from tests.simulation import schedules
from tests.simulation.harness import JOB_ID, Simulation
from tests.simulation.ports import TILE_COUNT, SimulatedDisk, SimulatedTrainer
from tests.simulation.storage.test_durability import stop_the_only_holder_of_a_rolled_forward_round
from tests.simulation.test_scenarios import run_after_warm_up

SCHEDULE_COUNT = int(os.environ.get("RECOVERY_SCHEDULE_COUNT", "40"))
TILE_SIZES = SimulatedTrainer.tile_sizes
FAULTS = [
    schedules.partition_servers,
    schedules.cut_random_links,
    schedules.lose_messages,
    schedules.fill_disk,
    schedules.slow_down_disk,
    schedules.throttle_disks,
]
CRASH_POINTS = ["write round", "sync round", "sync snapshot", "before swap", "after swap", "write history"]


def build_store(encoded_record):
    return SimpleNamespace(
        get=lambda _: asyncio.sleep(0, encoded_record), compare_and_swap=lambda *_: asyncio.sleep(0, True)
    )


async def build_reports(simulation, lost_names):
    reader = SimpleNamespace(rng=simulation.rng, sleep=asyncio.sleep, reach_point=lambda _: None)
    return [
        await build_log_report(SimulatedDisk(reader, image), name, JOB_ID, TILE_COUNT)
        for name, image in simulation.disks.items()
        if name not in lost_names
    ]


def register_adopted_round(simulation, record, original):
    """Tell the simulation's checks if the recovered record commits a round that original did not."""
    if record.version > original.version:
        simulation.committed_version = record.version
        simulation.damaged_names.update(simulation.names)  # Not every member has logged the round.


@pytest.mark.parametrize("seed", range(SCHEDULE_COUNT))
def test_recovery_keeps_every_committed_round(seed):
    simulation = Simulation(seed, server_count=(2, 3, 4, 6, 7)[seed % 5], zone_count=1 + seed % 3)
    rng = simulation.rng

    async def run_scenario():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        for fault in rng.choices(FAULTS, k=rng.randint(0, 3)):
            fault(simulation)
            await asyncio.sleep(rng.expovariate(1))
        simulation.crash_triggers[rng.choice(CRASH_POINTS)] = lambda _: simulation.cut_power(simulation.names)
        await simulation.wait_until(lambda: not simulation.crash_triggers)
        await asyncio.sleep(30)  # The faults end.
        original = simulation.record
        simulation.metadata_values.clear()
        lost_names = rng.sample(simulation.names, seed % 2)
        for name in lost_names:
            simulation.replace_disk(name)

        reports = await build_reports(simulation, lost_names)
        manifest = select_last_round(reports, TILE_SIZES, lost_names)
        assert original.manifest_hash in (manifest.compute_hash(), manifest.parent_hash)
        record = await recover_record(build_store(None), reports, manifest, original.base_digest, TILE_SIZES)
        simulation.metadata_values[POOL_KEY] = encode_record(record)
        if not record.lacks_copies:
            simulation.check_copies(record)
        assert not record.lacks_copies or record.version > original.version
        register_adopted_round(simulation, record, original)
        for name in simulation.names:
            simulation.start_server(name)
        await simulation.check_promises()

    simulation.run(run_scenario)


@pytest.mark.parametrize("snapshot_interval_versions", [1, 100])
def test_recovery_drops_a_rolled_forward_round_whose_only_copy_is_lost(snapshot_interval_versions):
    simulation = Simulation(28, snapshot_interval_versions=snapshot_interval_versions)

    @run_after_warm_up(simulation)
    async def recover_pool():
        acked = await stop_the_only_holder_of_a_rolled_forward_round(simulation)
        simulation.cut_power(simulation.names)
        simulation.replace_disk("s0")
        reports = await build_reports(simulation, ["s0"])
        manifest = select_last_round(reports, TILE_SIZES, ["s0"])
        assert manifest.compute_hash() == acked.manifest_hash

        def recover_from(stored):
            return recover_record(
                build_store(encode_record(stored)), reports, manifest, acked.base_digest, TILE_SIZES
            )

        with pytest.raises(InsufficientEvidenceError, match="old or incomplete"):
            await recover_from(msgspec.structs.replace(simulation.record, lacks_copies=msgspec.UNSET))
        simulation.metadata_values[POOL_KEY] = encode_record(await recover_from(simulation.record))
        for name in simulation.names:
            simulation.start_server(name)


def test_recovery_uses_tiles_that_survivors_wrote_from_memory():
    simulation = Simulation(29, server_count=5)

    @run_after_warm_up(simulation)
    async def lose_disks_then_power_and_the_store():
        lost_names, processes = ["s0", "s1", "s2"], simulation.processes.values()
        await simulation.processes["s3"].member.execute_command(SetPaused(True))
        await simulation.wait_until(lambda: all(p.member._runner.is_between_rounds for p in processes))
        for name in lost_names:
            simulation.replace_disk(name)
        await asyncio.sleep(4)
        simulation.cut_power(simulation.names)
        original = simulation.record

        reports = await build_reports(simulation, lost_names)
        manifest = select_last_round(reports, TILE_SIZES, lost_names, allows_loss=True)
        assert manifest.compute_hash() == original.manifest_hash
        record = await recover_record(build_store(None), reports, manifest, original.base_digest, TILE_SIZES)
        simulation.metadata_values[POOL_KEY] = encode_record(record)
        for name in simulation.names:
            simulation.start_server(name)
        await simulation.wait_for_full_pool()
        await simulation.processes["s3"].member.execute_command(SetPaused(False))
