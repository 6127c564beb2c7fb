"""`set` and `revert`, with late duplicates, while servers fail. The checker replays their effects."""

import asyncio
from collections.abc import Awaitable, Callable

from tests.promise_audit import disks, faults
from tests.promise_audit.workload import Workload

_Fault = Callable[[Workload], Awaitable[None]]
_FAULTS = [faults.kill_coordinator, disks.cut_power, faults.inject_overlapping_faults, disks.cut_power]


async def _send_during_fault(workload: Workload, fault: _Fault, path: str, body: dict) -> list[dict]:
    """Send one request to three servers at random times, and return their answers."""

    async def send_later(max_delay_seconds: float) -> dict:
        await asyncio.sleep(workload.rng.uniform(0, max_delay_seconds))
        return await workload.call_operator(path, body)

    async def inject_later() -> None:
        await asyncio.sleep(workload.rng.uniform(0, 1))
        await fault(workload)

    *responses, _ = await asyncio.gather(*map(send_later, (0, 1, 8)), inject_later())
    await workload.wait_for_all_servers()
    await workload.wait_for_steps()
    return responses


async def change_settings(workload: Workload) -> None:
    for fault in _FAULTS:
        before, rng = await workload.call_operator("version"), workload.rng
        values = {
            "training.learning_rate": rng.uniform(2e-4, 3e-3),
            "training.matrix_momentum": rng.uniform(0.3, 0.95),
            "training.vector_learning_rate": rng.uniform(1e-3, 1e-2),
        }
        command = {"type": "set_settings", "values": values, "after_version": before["version"]}
        responses = await _send_during_fault(workload, fault, "commands", command)
        changes = (await workload.call_operator("version"))["setting_changes"][
            len(before["setting_changes"]) :
        ]
        assert [(change["name"], change["value"]) for change in changes] == [*values.items()], f"{changes=}"
        [version] = {change["version"] for change in changes}
        assert before["version"] < version <= min(item["version"] for item in responses), f"{responses=}"


async def revert_weights(workload: Workload) -> None:
    """The second and the fourth revert undo the one before."""
    checkpoint_version = (await workload.run_operator_command("pin"))["version"]
    await workload.wait_for_steps()
    for fault in _FAULTS:
        before = await workload.call_operator("version")
        path = f"revert?version={checkpoint_version}&after_version={before['version']}"
        responses = await _send_during_fault(workload, fault, path, {})
        [revert] = (await workload.call_operator("version"))["reverts"][len(before["reverts"]) :]
        assert responses == [revert] * 3 and revert["checkpoint_version"] == checkpoint_version, (
            f"{responses=}"
        )
        assert before["version"] <= revert["undo_version"] < revert["version"], f"{revert=}"
        checkpoint_version = revert["undo_version"]
