"""Concurrent claims through servers that crash, in virtual time."""

import asyncio
from collections import Counter

import pytest

from splittune.protocol.enrollment import AddEnrollmentToken, Claim, GrantClaims
from splittune.replication.interface import PoolUnavailableError
from tests.simulation.harness import Simulation

DEVICE_LIMIT = 20


@pytest.mark.parametrize("seed", range(4))
def test_limit_and_owners_hold_across_power_losses(seed):
    simulation = Simulation(seed, server_count=4)
    rng = simulation.rng
    claims = [Claim(1000 + index // 2, bytes([index + 1] * 16), "token") for index in range(60)]

    async def commit_command(command):
        """Return the state that the server would answer from. A third of its answers are lost."""
        while True:
            await asyncio.sleep(rng.random())
            process = simulation.processes[rng.choice(simulation.names)]
            task = process.create_task(process.member.execute_command(command))
            await asyncio.wait([task], timeout=3)
            task.cancel()
            (result,) = await asyncio.gather(task, return_exceptions=True)
            assert isinstance(result, int | PoolUnavailableError | asyncio.CancelledError), result
            if isinstance(result, int) and rng.random() > 1 / 3:
                return process.member.ledger.enrollments

    async def is_claim_granted(claim):
        await asyncio.sleep(rng.random() * 20)
        return (await commit_command(GrantClaims([claim], 0))).is_granted(claim)

    async def enroll_during_faults():
        await simulation.wait_for_full_pool()
        await commit_command(AddEnrollmentToken("token", "north", 1, DEVICE_LIMIT))
        answers = asyncio.gather(*map(is_claim_granted, claims))
        for count in (1, 4, 2, 4):
            await asyncio.sleep(2 + rng.random() * 4)
            simulation.cut_power(names := rng.sample(simulation.names, count))
            for name in names:
                simulation.start_server(name)
        granted = [claim for claim, is_granted in zip(claims, await answers, strict=True) if is_granted]
        await simulation.check_promises()

        assert list(Counter(claim.device_key for claim in granted).values()) == [1] * DEVICE_LIMIT
        for process in simulation.processes.values():
            enrollments = process.member.ledger.enrollments
            assert list(filter(enrollments.is_granted, claims)) == granted
            assert enrollments.get_token("token").device_count == DEVICE_LIMIT

    simulation.run(enroll_during_faults)
