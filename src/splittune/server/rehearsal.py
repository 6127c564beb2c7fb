"""Submits the steps of `engine.rehearsal` like those of devices, in the capacity that those leave unused."""

import asyncio
import logging
import random
import time

import numpy as np
import psutil

from splittune.common.machine import get_memory_headroom_bytes
from splittune.engine.background_process import PROCESS_ERRORS
from splittune.engine.rehearsal.planner import Rehearsal
from splittune.job.server_cost import estimate_server_cost
from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.generation import estimate_generation_bytes
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, REHEARSAL_SITE
from splittune.replication.interface import PoolUnavailableError, RoundReport
from splittune.replication.member import Member
from splittune.replication.state.ledger import Ledger
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from splittune.server.reads import PoolReader

_logger = logging.getLogger(__name__)
_DEVICES_PER_MEMBER = 64  # A device has one step in flight.
# Every member waits for the fullest one, so a pool near its peak rate must get no steps (journal/0227).
_MAX_ROUND_FILL = 0.6
_RETRY_SECONDS = 30.0


def find_excluded_sites(ledger: Ledger) -> set[str]:
    """Return the sites that the back may forget: paused, revoked and outlying ones (journal/0228)."""
    paused_sites = {site for site, rate in ledger.control.site_steps_per_second.items() if rate == 0}
    if REHEARSAL_SITE in paused_sites:
        return set(ledger.statistics.site_indexes)
    return paused_sites | ledger.statistics.find_rejected_sites(ledger.revoked_device_keys)


def count_missing_bytes(settings: JobSettings, weight_bytes: int, teacher_count: int) -> int:
    """Return the memory that a further teacher lacks, or 0.

    Neither a server at light load nor a new teacher has reached its peak, so the rest of each is reserved.
    """
    growth_bytes = max(0, estimate_server_cost(settings).memory_bytes - psutil.Process().memory_info().rss)
    required_bytes = growth_bytes + weight_bytes + (teacher_count + 1) * estimate_generation_bytes(settings)
    available_bytes = min(psutil.virtual_memory().available, get_memory_headroom_bytes())
    return max(0, required_bytes - int(available_bytes))


class RehearsalService:
    def __init__(
        self,
        job: JobDirectory,
        settings: JobSettings,
        member: Member,
        reader: PoolReader,
        scheduler: StepScheduler,
    ) -> None:
        self._job = job
        self._settings = settings
        self._member = member
        self._reader = reader
        self._scheduler = scheduler
        self._last_steps: dict[int, QueuedStep] = {}  # By device key.
        self._spare_token_count = 0.0
        self._member_count = 1
        self._lacks_memory = False
        self._has_new_round = asyncio.Event()
        scheduler.round_observers.append(self._record_round)

    async def submit_steps(self) -> None:
        """Run forever. A failure of rehearsal does not stop the server."""
        while True:
            rehearsal = Rehearsal(self._job, self._settings.training, random.Random())
            try:
                await self._run_rehearsal(rehearsal)
            except (*PROCESS_ERRORS, MemoryError) as error:
                _logger.warning("rehearsal failed, and restarts in %g seconds: %r", _RETRY_SECONDS, error)
            except Exception:  # All members see the same counts, so a defect would stop them all at once.
                _logger.exception("rehearsal failed, and restarts in %g seconds", _RETRY_SECONDS)
            finally:
                rehearsal.close()
            await asyncio.sleep(_RETRY_SECONDS)

    async def _run_rehearsal(self, rehearsal: Rehearsal) -> None:
        while True:
            await self._has_new_round.wait()
            self._has_new_round.clear()
            status = self._member.get_status()
            member_ids = [info.member_id for info in status.members]
            # An evicted member counts as serving until its epoch's task has ended.
            if not self._can_submit() or status.member_id not in member_ids:
                continue
            self._member_count, ledger = len(member_ids), self._member.ledger
            counts = ledger.statistics.sites["token_count"].tolist()
            site_token_counts = {
                site: counts[index] for site, index in ledger.statistics.site_indexes.items()
            }
            rehearsal.update_counts(site_token_counts, self._member_count, find_excluded_sites(ledger))
            if rehearsal.needs_teacher:
                await self._add_teacher(rehearsal)
            rank = member_ids.index(status.member_id)
            for device_key in REHEARSAL_DEVICE_KEYS[rank * _DEVICES_PER_MEMBER :][:_DEVICES_PER_MEMBER]:
                if rehearsal.due_token_count <= 0 or not self._has_capacity():
                    break
                if device_key not in self._last_steps or self._last_steps[device_key].outcome.done():
                    await self._submit_step(rehearsal, device_key)

    async def _add_teacher(self, rehearsal: Rehearsal) -> None:
        missing_bytes = count_missing_bytes(
            self._settings, self._reader.weight_bytes, rehearsal.teacher_count
        )
        if missing_bytes and not self._lacks_memory:
            _logger.warning(
                "cannot rehearse further absent sites: memory has missing_bytes=%d", missing_bytes
            )
        self._lacks_memory = missing_bytes > 0
        if self._lacks_memory:
            return
        try:
            back = await self._reader.read_weights()
        except PoolUnavailableError:
            return
        version = back.pool_version.version
        rehearsal.add_teacher(version, back.weights)
        _logger.info("rehearsing absent sites on notes that version %d generates", version)

    async def _submit_step(self, rehearsal: Rehearsal, device_key: int) -> None:
        origin, payload = await asyncio.to_thread(rehearsal.take_step)
        if not self._can_submit():
            return
        ledger, loop = self._member.ledger, asyncio.get_running_loop()
        [session] = ledger.get_sessions(np.array([device_key], np.uint64))
        step = self._last_steps[device_key] = QueuedStep(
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
        self._spare_token_count -= payload.token_count
        self._scheduler.sites.record_grant(REHEARSAL_SITE, loop.time())
        self._scheduler.queue.append_step(step)

    def _has_capacity(self) -> bool:
        delay_seconds = self._scheduler.sites.get_delay_seconds(
            REHEARSAL_SITE, asyncio.get_running_loop().time()
        )
        return self._spare_token_count > 0 and not delay_seconds

    def _can_submit(self) -> bool:
        return self._member.is_serving and not (self._scheduler.is_draining or self._scheduler.is_demoted)

    def _record_round(self, report: RoundReport) -> None:
        max_token_count = _MAX_ROUND_FILL * self._scheduler.capacity.round_token_budget
        mean_token_count = int(report.records["token_count"].sum()) / self._member_count
        self._spare_token_count = max_token_count - max(report.local_token_count, mean_token_count)
        if self._settings.training.get_rehearsal_ratio():
            self._has_new_round.set()
