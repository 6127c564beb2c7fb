"""An operator who changes the learning rate and reverts, with retries on any server, as the commands do."""

import asyncio
import itertools
from contextlib import suppress

from splittune.protocol.checkpoint_catalog import SavedCheckpoint
from splittune.protocol.control import (
    DeleteCheckpoint,
    PinCheckpoint,
    RevertWeights,
    SetSettings,
    get_catalog,
    is_command_in_effect,
)
from splittune.replication.interface import PoolUnavailableError
from tests.simulation.ports import RATE_NAME, build_replacement

_ATTEMPT_TIMEOUT_SECONDS = 5
_PREPARATION_TIMEOUT_SECONDS = 0.1


class Operator:
    def __init__(self, simulation):
        self.omission_rate = 0.0  # Of the attempts in which one member does not get the replacements.
        self.acked_rates = []  # (after_version, value)
        self.acked_reverts = []
        self._simulation = simulation
        self._saved_weights = {}  # By sha256. These stand for the checkpoint files.
        self._entry_keys = itertools.count()

    async def steer_forever(self):
        """Deleting the checkpoints leaves only the log to repeat a revert."""
        rng = self._simulation.rng
        self.omission_rate = 0.15
        while True:
            checkpoint = await self.pin_checkpoint()
            await asyncio.sleep(rng.random())
            await self.set_rate(rng.randint(2, 9))
            await asyncio.sleep(rng.random())
            revert = await self.revert_weights(checkpoint.version)
            reverts = [revert]
            if rng.random() < 0.3:
                reverts.append(await self.revert_weights(revert.undo_version))
            await self._commit_command(lambda version: PinCheckpoint(None, after_version=version))
            for undo_version in (revert.undo_version for revert in reverts):
                await self._commit_command(lambda v, key=undo_version: DeleteCheckpoint(key, after_version=v))

    async def pin_checkpoint(self):
        checkpoint = await self._retry_request(self._save_checkpoint)
        await self._commit_command(lambda v: PinCheckpoint(checkpoint, is_new=True, after_version=v))
        return checkpoint

    async def set_rate(self, value):
        command = await self._commit_command(lambda v: SetSettings({RATE_NAME: value}, after_version=v))
        self.acked_rates.append((command.after_version, value))

    async def revert_weights(self, checkpoint_version):
        after_version = await self._retry_request(lambda member: member.wait_until_current())
        revert = await self._retry_request(
            lambda member: self.attempt_revert(member, checkpoint_version, after_version)
        )
        self.acked_reverts.append(revert)
        return revert

    async def attempt_revert(self, member, checkpoint_version, after_version):
        """Unlike a server, it proposes the command even if an earlier attempt has committed."""
        simulation, rng = self._simulation, self._simulation.rng
        undo_checkpoint = await self._save_checkpoint(member, name_prefix="undo")
        checkpoint = get_catalog(member.ledger.control).get_checkpoint(checkpoint_version)
        status = member.get_status()
        omitted = rng.choice([*status.members, None]) if rng.random() < self.omission_rate else None
        for info in status.members:
            process = simulation.processes.get(info.member_id)
            if process and process.info == info and info != omitted:
                updates = list(map(build_replacement, self._saved_weights[checkpoint.sha256]))
                process.member.replacements[checkpoint.sha256] = updates
                await self._prepare_entry(process, updates)
        command = RevertWeights(checkpoint, undo_checkpoint, status.epoch, after_version=after_version)
        self._send_duplicate(command)
        await member.execute_command(command)
        reverts = [revert for revert in member.ledger.reverts if revert.version > after_version]
        if not reverts:
            raise PoolUnavailableError("the epoch has ended")
        [revert] = reverts
        return revert

    def check_ledger(self, ledger):
        """Check that each acked command has committed once, and at most one further command."""
        assert list(ledger.reverts[: len(self.acked_reverts)]) == self.acked_reverts
        assert len(ledger.reverts) <= len(self.acked_reverts) + 1
        values = [value for _, value in self.acked_rates]
        values = [
            value for value, previous in zip(values, [None, *values], strict=False) if value != previous
        ]
        assert [change.value for change in ledger.setting_changes[: len(values)]] == values
        assert len(ledger.setting_changes) <= len(values) + 1
        self._simulation.fault_counts.update(reverts=len(ledger.reverts), settings=len(values))

    async def _prepare_entry(self, process, updates):
        """After a failure or a timeout, the round writes the whole entry."""
        task = process.create_task(process.member.prepare_log_entry(str(next(self._entry_keys)), updates))
        task.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.wait([task], timeout=_PREPARATION_TIMEOUT_SECONDS)

    async def _save_checkpoint(self, member, name_prefix=""):
        await member.wait_until_current()
        async with member.hold_version() as version:
            sha256 = f"{version:064x}"
            self._saved_weights[sha256] = list(member._context.replica.trainer.weights)
        return SavedCheckpoint(
            version=version, sha256=sha256, name=name_prefix and f"{name_prefix}-{version}"
        )

    async def _commit_command(self, build_command):
        command = build_command(await self._retry_request(lambda member: member.wait_until_current()))

        async def attempt_command(member):
            await member.execute_command(command)
            assert is_command_in_effect(member.ledger.control, command)

        self._send_duplicate(command)
        await self._retry_request(attempt_command)
        return command

    def _send_duplicate(self, command):
        simulation, rng = self._simulation, self._simulation.rng

        async def execute_command(process):
            with suppress(PoolUnavailableError):
                await process.member.execute_command(command)

        def start_request():
            if (process := simulation.processes[rng.choice(simulation.names)]).is_alive:
                process.create_task(execute_command(process))

        if rng.random() < 0.3:
            simulation.schedule_action(rng.choice([0, 0.1, 3]) * rng.random(), start_request)

    async def _retry_request(self, handle_request):
        """An attempt that times out continues on its server."""
        simulation, rng = self._simulation, self._simulation.rng
        while True:
            await asyncio.sleep(0.05)
            if not (process := simulation.processes[rng.choice(simulation.names)]).is_alive:
                continue
            task = process.create_task(handle_request(process.member))
            task.add_done_callback(lambda task: task.cancelled() or task.exception())
            await asyncio.wait([task], timeout=_ATTEMPT_TIMEOUT_SECONDS)
            if task.done() and not task.cancelled() and process.is_alive:
                with suppress(PoolUnavailableError):
                    return task.result()
