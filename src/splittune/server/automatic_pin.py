"""Keeps an older checkpoint pinned while no operator has pinned one, so that bad training can be undone.

A recent checkpoint may already contain the damage. One member therefore saves a candidate, and pins it an
interval later, unless the status warns about the model at either time, or the candidate has lost what the pin
had learned. The pin is thus one to two intervals old (journal/0303, 0570).

Losing a candidate only delays the next pin.
"""

import asyncio
import logging
import os
import time
from pathlib import Path

from splittune.common.checked_file import DamagedFileError
from splittune.common.durability import commit_file, evict_cached_pages, hash_file
from splittune.engine.background_process import PROCESS_ERRORS
from splittune.model.checkpoint_files import open_checkpoint
from splittune.protocol.control import PinnedCheckpoint
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.protocol.status import PoolStatus, WarningKind
from splittune.replication.interface import PoolUnavailableError
from splittune.server.checkpoints.pin_comparison import PinComparison
from splittune.server.disk_calls import run_disk_call
from splittune.server.monitoring.curves import has_first_point
from splittune.server.monitoring.training_warnings import has_regressed
from splittune.server.services import Services

_logger = logging.getLogger(__name__)
_POLLS_PER_INTERVAL = 24
_DISABLED_POLL_SECONDS = 3600.0  # A candidate may be left from before the setting changed.
# Of the candidate's tokens to the pin's. Beyond it, a healthy model also scores the pin's notes badly.
_MAX_COMPARED_TOKEN_RATIO = 4
# A large fleet always has some outlying device, and the pool limits its influence.
_BLOCKING_WARNING_KINDS = {
    WarningKind.DIVERGENCE,
    WarningKind.REGRESSION,
    WarningKind.OVERFITTING,
    WarningKind.OUTLYING_SITE,
}


class AutomaticPin:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._member = services.member
        self._directory = services.checkpoints.directory
        self._interval_seconds = services.settings.pool.automatic_pin_seconds
        self._comparison = PinComparison(services.job)

    async def maintain_pin(self) -> None:
        """Run forever."""
        while True:
            await asyncio.sleep(self._interval_seconds / _POLLS_PER_INTERVAL or _DISABLED_POLL_SECONDS)
            try:
                if self._member.is_serving:
                    await self._advance_pin()
            except (PoolUnavailableError, DamagedFileError, *PROCESS_ERRORS) as error:
                _logger.warning("cannot pin a checkpoint automatically: %r", error)

    async def _advance_pin(self) -> None:
        after_version = await self._member.wait_until_current()
        control, status = self._member.ledger.control, self._member.get_status()
        pinned = control.pinned_checkpoint
        is_responsible = (
            self._interval_seconds > 0
            and (pinned is None or pinned.is_automatic)
            and status.member_id == min(info.member_id for info in status.members)
        )
        # A hidden name exempts the file from expiry. One from before a rollback is not part of this job.
        prefix = f".candidate-{control.timeline}-"
        for path in list(self._directory.glob(".candidate-*")):
            if is_responsible and path.name.startswith(prefix):
                if path.stat().st_mtime > time.time():  # The clock was set back.
                    await run_disk_call(self._member, os.utime, path, (time.time(), time.time()))
                if time.time() - path.stat().st_mtime < self._interval_seconds:
                    return
                await self._pin_candidate(path, path.name.removeprefix(prefix), after_version)
            await self._member.check_directory()
            await run_disk_call(self._member, path.unlink, missing_ok=True)
        pinned = self._member.ledger.control.pinned_checkpoint
        # A pin is itself a version, so only the step count shows whether the weights have changed.
        if (
            is_responsible
            and self._member.ledger.step_count > await self._count_pinned_steps(pinned)
            and not await self._is_blocked()
        ):
            async with self._services.checkpoints.export_latest([WeightKind.AVERAGE]) as (path, _):
                await self._services.checkpoints.check_pin_space(0)
                sha256 = await run_disk_call(self._member, hash_file, path)
                await self._member.check_directory()
                await run_disk_call(self._member, commit_file, path, self._directory / (prefix + sha256))

    async def _is_blocked(self) -> bool:
        """Return whether the status warns about the model, and there is a pin to protect.

        Raises PoolUnavailableError if the status cannot tell.
        """
        if self._member.ledger.control.pinned_checkpoint is None:
            return False
        step_count = self._member.ledger.step_count
        status = await self._services.status.collect_status()
        if kinds := _BLOCKING_WARNING_KINDS.intersection(warning.kind for warning in status.warnings):
            _logger.warning("the pinned checkpoint stays as it is, because of %s", ", ".join(sorted(kinds)))
        elif not _has_loss_evidence(status, step_count):
            raise PoolUnavailableError(f"the status lacks the first or the last losses of {step_count=}")
        return bool(kinds)

    async def _pin_candidate(self, path: Path, sha256: str, after_version: int) -> None:
        timeline = self._member.ledger.control.timeline
        if await self._is_blocked():
            return
        try:
            await run_disk_call(self._member, evict_cached_pages, path)
            candidate = (await run_disk_call(self._member, open_checkpoint, path, sha256)).pool_version
        except (DamagedFileError, OSError) as error:
            _logger.warning("%s; saving a new candidate", error)
            return
        # Another member may have advanced the pin while this one was absent.
        if (pinned := self._member.ledger.control.pinned_checkpoint) and (
            pinned.version >= candidate.version or await self._is_worse_than_pin(path, candidate, pinned)
        ):
            return
        if self._member.ledger.control.timeline == timeline:  # The comparison can outlast a rollback.
            checkpoint = PinnedCheckpoint(candidate.version, sha256, is_automatic=True)
            await self._services.checkpoints.pin_file(path, checkpoint, after_version)

    async def _is_worse_than_pin(self, path: Path, candidate: PoolVersion, pinned: PinnedCheckpoint) -> bool:
        if _has_warning(await self._services.status.collect_status(), WarningKind.MISSING_CHECKPOINT):
            return False
        pinned_path, pinned_version = await self._fetch_pin(pinned)
        if candidate.token_count > _MAX_COMPARED_TOKEN_RATIO * pinned_version.token_count:
            return False
        pinned_score, score = await self._comparison.compute_scores(pinned_path, path)
        if is_worse := has_regressed(score.loss, pinned_score.loss):
            _logger.warning(
                "the pinned checkpoint stays as it is: its notes have loss=%.2f, and with version=%d, %.2f",
                pinned_score.loss,
                candidate.version,
                score.loss,
            )
        return is_worse

    async def _count_pinned_steps(self, pinned: PinnedCheckpoint | None) -> int:
        if pinned is None or not self._services.checkpoints.has_pinned_file():
            return 0
        return (await self._fetch_pin(pinned))[1].step_count

    async def _fetch_pin(self, pinned: PinnedCheckpoint) -> tuple[Path, PoolVersion]:
        path = await self._services.checkpoints.fetch_verified_file(pinned.sha256)
        return path, (await run_disk_call(self._member, open_checkpoint, path, pinned.sha256)).pool_version


def _has_warning(status: PoolStatus, kind: WarningKind) -> bool:
    return any(warning.kind == kind for warning in status.warnings)


def _has_loss_evidence(status: PoolStatus, step_count: int) -> bool:
    """`divergence` compares the ends of the loss curve, and a status omits the points that it cannot read."""
    curve = status.health.loss_curve
    if not curve or curve[-1].step_number < step_count:
        return False
    return has_first_point(curve) or _has_warning(status, WarningKind.MISSING_HISTORY)
