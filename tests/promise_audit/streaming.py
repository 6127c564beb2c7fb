"""Faults while members stream steps into open rounds, or vote before they have every optimizer state."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from tests.promise_audit import disks, faults
from tests.promise_audit.front import generate_note
from tests.promise_audit.workload import Workload

_DEVICE_INDEXES = range(100, 300)
_PAYLOAD_COUNT = 200
_NOTES_PER_STEP = 6


@contextlib.asynccontextmanager
async def _submit_long_steps(workload: Workload) -> AsyncIterator[None]:
    """Two servers each get more than the 1,024 tokens of a round above which they stream."""
    bundle, rng, urls = workload.bundle, workload.rng, workload.deployment.urls
    note_lists = [[generate_note(rng) for _ in range(_NOTES_PER_STEP)] for _ in range(_PAYLOAD_COUNT)]
    payloads = await asyncio.to_thread(
        lambda: [bundle.build_payload(bundle.base_weights, 0, notes) for notes in note_lists]
    )

    async def submit_repeatedly(index: int) -> None:
        device = workload.build_device(index, [urls[index % 2]])
        await device.restore_history()
        while True:
            await asyncio.sleep(rng.uniform(0, 6))
            await device.submit_payload(payloads[index % _PAYLOAD_COUNT])

    (trigger_path := workload.deployment.observed_directory / "stream").touch()
    steps = asyncio.gather(*map(submit_repeatedly, _DEVICE_INDEXES))
    await asyncio.sleep(4)
    yield
    steps.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await steps
    trigger_path.unlink()


async def kill_coordinator_during_bursts(workload: Workload) -> None:
    async with _submit_long_steps(workload):
        await faults.kill_coordinator(workload)


async def inject_faults_during_bursts(workload: Workload) -> None:
    async with _submit_long_steps(workload):
        await faults.inject_overlapping_faults(workload)


async def destroy_servers_before_states_arrive(workload: Workload) -> None:
    """Destroy the coordinator and another server just after an ack of a round that the others lack."""
    deployment = workload.deployment
    (trigger_path := deployment.observed_directory / "delay-states").touch()
    await asyncio.sleep(2)
    index = await faults.find_coordinator(workload)
    indexes = [index, workload.rng.choice([other for other in deployment.indexes if other != index])]
    await _wait_for_ack(workload, deployment.urls[index])
    await deployment.stop_servers(indexes)
    deployment.delete_disks(indexes)
    trigger_path.unlink()
    await workload.wait_for_steps()
    deployment.start_servers(indexes)


async def cut_power_before_states_arrive(workload: Workload) -> None:
    (trigger_path := workload.deployment.observed_directory / "delay-states").touch()
    await asyncio.sleep(2)
    await disks.cut_power(workload)
    trigger_path.unlink()


async def _wait_for_ack(workload: Workload, url: str) -> None:
    device, bundle = workload.build_device(workload.rng.randrange(300, 1000), [url]), workload.bundle
    payload = bundle.build_payload(bundle.base_weights, 0, [generate_note(workload.rng)])
    while (await device.submit_payload(payload)).get("type") != "ack":
        await asyncio.sleep(0.2)
