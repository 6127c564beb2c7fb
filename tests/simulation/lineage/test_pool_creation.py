import asyncio

import pytest

from splittune.replication.interface import PoolMismatchError
from tests.simulation.harness import Simulation


def test_servers_with_erased_disks_create_no_pool_in_an_erased_store():
    simulation = Simulation(1)

    async def erase_store_and_two_disks():
        await simulation.wait_for_acks()
        simulation.cut_power(simulation.names)
        simulation.metadata_values.clear()
        for name in simulation.names[:2]:
            simulation.replace_disk(name)
        for name in simulation.names:
            simulation.start_server(name)
        await asyncio.sleep(10)

    with pytest.raises(PoolMismatchError):
        simulation.run(erase_store_and_two_disks)
    assert [type(error) for error in simulation.errors] == [PoolMismatchError] * 3
    assert simulation.metadata_values == {}
