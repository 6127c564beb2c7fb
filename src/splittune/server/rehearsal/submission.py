"""Submits the steps of `engine.rehearsal` like those of devices, and defers devices while it is overdue."""

import asyncio
import contextlib
import logging
import random
import time
from functools import partial
from pathlib import Path

import numpy as np

from splittune.engine.background_process import PROCESS_ERRORS
from splittune.engine.rehearsal.planner import Rehearsal
from splittune.engine.rehearsal.teacher import StepOrigin
from splittune.job.live_settings import apply_live_values
from splittune.job.training_settings import TrainingSettings
from splittune.model.weight_arrays import FrontLoader
from splittune.protocol.messages import StepPayload
from splittune.protocol.steering import is_version_undone
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, REHEARSAL_SITE
from splittune.replication.interface import PoolUnavailableError, RoundReport
from splittune.replication.member import Member
from splittune.replication.state.ledger import Ledger
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from splittune.server.reads import PoolReader
from splittune.server.rehearsal.teacher_store import TeacherStore

_logger = logging.getLogger(__name__)
_DEVICES_PER_MEMBER = 256  # A device has one step in flight.
_MAX_ROUND_FRACTION = 0.5  # Of a full round's tokens.
_RETRY_SECONDS = 30.0  # Between two starts.
_POLL_SECONDS = 0.1
# Of the event loop, until a round's acks are on the link. Its statistics would delay them (journal/2060).
_ACK_ITERATION_COUNT = 3
# These are multiples of target_round_seconds. They keep a hung teacher or disk from stopping the devices.
_DEFERRAL_ROUNDS = 2
_TEACHER_TIMEOUT_ROUNDS = 100


def find_excluded_sites(ledger: Ledger) -> set[str]:
    """Return the sites that the back may forget: paused, revoked and outlying ones (journal/0228)."""
    paused_sites = {site for site, rate in ledger.control.site_steps_per_second.items() if rate == 0}
    if REHEARSAL_SITE in paused_sites:
        return set(ledger.statistics.site_indexes)
    return paused_sites | ledger.statistics.find_rejected_sites(ledger.revoked_device_keys)


class RehearsalService:
    def __init__(
        self,
        front: FrontLoader,
        data_directory: Path,
        member: Member,
        reader: PoolReader,
        scheduler: StepScheduler,
    ) -> None:
        self._front = front
        self._settings = front.settings
        self._data_directory = data_directory
        self._member = member
        self._reader = reader
        self._scheduler = scheduler
        self._pending_keys: set[int] = set()  # Of the devices with a step in flight.
        self._spare_token_count = 0.0  # Until the next round.
        self._progress_time = 0.0  # When a step was last generated, or none was due.
        self._reported_round_count = 0  # A member reports no round that it replays.
        self._missed_round_count = 0
        self._has_new_round = asyncio.Event()
        scheduler.round_observers.append(self._record_round)

    async def submit_steps(self) -> None:
        """Run forever. A failure of rehearsal does not stop the server."""
        while True:
            restart_time = time.monotonic() + _RETRY_SECONDS
            rehearsal = Rehearsal(self._front, self._settings.training, random.Random())
            try:
                await self._run_rehearsal(rehearsal)
            except (*PROCESS_ERRORS, MemoryError) as error:
                _logger.warning("rehearsal failed, and restarts within %g seconds: %r", _RETRY_SECONDS, error)
            except Exception:  # All members see the same counts, so a defect would stop them all at once.
                _logger.exception("rehearsal failed, and restarts within %g seconds", _RETRY_SECONDS)
            finally:
                rehearsal.close()
                self._scheduler.capacity.generated_token_ratio = 0.0
            await asyncio.sleep(max(0, restart_time - time.monotonic()))

    async def _run_rehearsal(self, rehearsal: Rehearsal) -> None:
        store = TeacherStore(rehearsal, self._data_directory, self._settings, self._reader)
        while True:
            with contextlib.suppress(TimeoutError):  # Deferred devices start no round.
                async with asyncio.timeout(_POLL_SECONDS if rehearsal.is_overdue else None):
                    await self._has_new_round.wait()
            for _ in range(_ACK_ITERATION_COUNT):
                await asyncio.sleep(0)
            self._has_new_round.clear()
            status = self._member.get_status()
            member_ids = [info.member_id for info in status.members]
            # An evicted member counts as serving until its epoch's task has ended.
            if not self._member.is_serving or status.member_id not in member_ids:
                continue
            ledger = self._member.ledger
            ledger.update_statistics()  # Otherwise replayed rounds would later count as recent ones.
            counts = ledger.statistics.sites["token_count"].tolist()
            site_token_counts = {
                site: counts[index] for site, index in ledger.statistics.site_indexes.items()
            }
            if rehearsal.due_token_count <= 0:
                self._progress_time = asyncio.get_running_loop().time()
            missed_round_count = ledger.version - self._reported_round_count
            rehearsal.discard_teachers(partial(is_version_undone, ledger.reverts))
            rehearsal.update_settings(self._get_training_settings())
            rehearsal.update_counts(
                site_token_counts,
                len(member_ids),
                find_excluded_sites(ledger),
                has_missed_rounds=missed_round_count > self._missed_round_count,
            )
            # The maximum ignores a round that is applied but not yet reported.
            self._missed_round_count = max(self._missed_round_count, missed_round_count)
            with contextlib.suppress(PoolUnavailableError):
                await store.update_teachers(len(member_ids), ledger.reverts)
            await self._submit_due_steps(rehearsal, member_ids.index(status.member_id))
            self._defer_devices(rehearsal)

    async def _submit_due_steps(self, rehearsal: Rehearsal, rank: int) -> None:
        for device_key in REHEARSAL_DEVICE_KEYS[rank * _DEVICES_PER_MEMBER :][:_DEVICES_PER_MEMBER]:
            if rehearsal.due_token_count <= 0 or not (self._can_submit() and self._has_capacity()):
                return
            if device_key not in self._pending_keys:
                if (step := await asyncio.to_thread(rehearsal.poll_step, _POLL_SECONDS)) is None:
                    return
                self._progress_time = asyncio.get_running_loop().time()
                if self._can_submit():
                    self._submit_step(device_key, *step)

    def _defer_devices(self, rehearsal: Rehearsal) -> None:
        now, round_seconds = asyncio.get_running_loop().time(), self._settings.pool.target_round_seconds
        is_active = (
            self._can_submit()
            and not self._scheduler.sites.has_limit(REHEARSAL_SITE)
            and now < self._progress_time + _TEACHER_TIMEOUT_ROUNDS * round_seconds
        )
        self._scheduler.capacity.generated_token_ratio = rehearsal.token_ratio * is_active
        deferral_seconds = _DEFERRAL_ROUNDS * (round_seconds + 2 * _POLL_SECONDS)
        self._scheduler.rehearsal_end_time = now + deferral_seconds * (is_active and rehearsal.is_overdue)

    def _submit_step(self, device_key: int, origin: StepOrigin, payload: StepPayload) -> None:
        ledger, loop = self._member.ledger, asyncio.get_running_loop()
        [session] = ledger.get_sessions(np.array([device_key], np.uint64))
        step = QueuedStep(
            device_key=device_key,
            sequence=int(session["record"]["sequence"]) + 1,
            chain_hash=session["chain_hash"].tobytes(),
            ticket_version=ledger.version,
            payload=payload,
            payload_hash=origin.to_bytes(),
            outcome=loop.create_future(),
            site=REHEARSAL_SITE,
            device_id=REHEARSAL_SITE,
            unix_time=time.time(),
            times=StepTimes(granted=loop.time(), received=loop.time()),
        )
        self._pending_keys.add(device_key)
        step.outcome.add_done_callback(lambda _: self._pending_keys.remove(device_key))
        self._spare_token_count -= payload.token_count
        self._scheduler.sites.record_grant(REHEARSAL_SITE, loop.time())
        self._scheduler.queue.append_step(step)

    def _has_capacity(self) -> bool:
        delay_seconds = self._scheduler.sites.get_delay_seconds(
            REHEARSAL_SITE, asyncio.get_running_loop().time()
        )
        return (self._spare_token_count > 0 or not self._pending_keys) and not delay_seconds

    def _can_submit(self) -> bool:
        ledger, scheduler = self._member.ledger, self._scheduler
        is_stopped = ledger.is_finished or ledger.control.is_paused
        return self._member.is_serving and not (is_stopped or scheduler.is_draining or scheduler.is_demoted)

    def _record_round(self, report: RoundReport) -> None:
        self._reported_round_count += 1
        self._spare_token_count = _MAX_ROUND_FRACTION * self._scheduler.capacity.round_token_budget
        # A ratio of 0 that an operator has set must reach the planner.
        if self._settings.training.get_rehearsal_ratio() or self._member.ledger.setting_changes:
            self._has_new_round.set()

    def _get_training_settings(self) -> TrainingSettings:
        return apply_live_values(self._settings.training, self._member.ledger.control.get_setting_values())
