"""A step's note keys are as durable as its record."""

import pytest

from splittune.replication.history import step_history
from splittune.replication.interface import PoolUnavailableError
from tests.simulation.harness import Simulation
from tests.simulation.storage.test_disk_monitoring import become_idle
from tests.support.history import use_small_segments

KEYS_NAME = "notekeys-00000000"


def create_simulation(seed, **options):
    simulation = Simulation(seed, **options)
    simulation.has_note_keys = True
    return simulation


async def fill_history(simulation):
    await simulation.wait_for_acks(8)
    await simulation.wait_for_full_pool()
    await become_idle(simulation)


async def check_device_pages(simulation, name):
    """Return all pages."""
    history, pages = simulation.processes[name].member.history, []
    for key, acks in simulation.acks.items():
        cursor, numbers = None, []
        while cursor or not numbers:
            page, cursor = await history.read_device_steps(key, 0, cursor, 100)
            simulation.check_note_keys(page)
            numbers[:0] = page.step_numbers.tolist()
            pages.append(page)
        assert numbers[: len(acks)] == [ack.step_number for ack in acks]
    return pages


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
def test_scrub_restores_damaged_keys(damage):
    simulation = create_simulation(1)

    async def damage_keys():
        await fill_history(simulation)
        disk = simulation.disks["s1"]
        content = disk.files[KEYS_NAME]
        if damage == "flip":
            disk.flip_bit(KEYS_NAME, simulation.rng)
        elif damage == "truncate":
            disk.files[KEYS_NAME] = content[:20]
        else:
            del disk.files[KEYS_NAME], disk.synced_files[KEYS_NAME]

        await simulation.wait_until(
            lambda: disk.synced_files.get(KEYS_NAME) == disk.files.get(KEYS_NAME) == content, 10
        )

    simulation.run(damage_keys)


def test_step_whose_keys_every_disk_has_lost_is_missing():
    simulation = create_simulation(2)

    async def erase_first_key():
        await fill_history(simulation)
        member, step_count = simulation.processes["s0"].member, simulation.record.step_count
        steps = await member.history.read_stored_steps(1, step_count)
        record = steps.records[steps.extensions["note_key_count"] > 0][0]
        for disk in simulation.disks.values():
            disk.files[KEYS_NAME] = disk.synced_files[KEYS_NAME] = bytes(8) + disk.files[KEYS_NAME][8:]

        with pytest.raises(PoolUnavailableError, match="no reachable member holds 1 of"):
            await member.history.read_device_steps(int(record["device_key"]), 0, None, step_count)
        await simulation.wait_until(lambda: member.history_repair.gaps == ((record["step_number"],) * 2,), 10)

    simulation.run(erase_first_key)


def test_keys_follow_their_segments_through_the_replacement_of_every_disk():
    simulation = create_simulation(4, server_count=5)

    def list_holders(prefix):
        return [name for name, disk in simulation.disks.items() if f"{prefix}-00000000" in disk.files]

    async def replace_disks():
        await simulation.wait_for_acks(8)
        for name in simulation.names:
            await simulation.wait_for_full_pool()
            simulation.replace_disk(name)
            simulation.start_server(name)
        await simulation.wait_for_full_pool()
        await simulation.wait_until(lambda: len(list_holders("notekeys")) == 3)
        assert list_holders("notekeys") == list_holders("history")
        await become_idle(simulation)
        for name in simulation.names:
            await check_device_pages(simulation, name)
        simulation.is_idle = False
        await simulation.check_promises()

    with use_small_segments(8):
        simulation.run(replace_disks)


def test_page_of_a_device_has_a_bounded_number_of_keys(monkeypatch):
    monkeypatch.setattr(step_history, "_MAX_PAGE_KEY_COUNT", 4)
    monkeypatch.setattr(step_history, "_LINKED_RECORD_COUNT", 3)
    simulation = create_simulation(5)

    async def read_pages():
        await fill_history(simulation)
        pages = await check_device_pages(simulation, "s0")
        assert max(len(page.note_keys) for page in pages) == 4

    simulation.run(read_pages)
