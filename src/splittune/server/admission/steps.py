"""The pool's half of `begin` and `submit` (see `server.interface.StepGateway`).

Both answer a retry of a committed step with its original ack before any availability, pause, overload
or staleness check. Methods raise RequestError for a refusal or a rejection.
"""

import asyncio
import contextlib
import math
import time
import zlib

from splittune.job.settings import JobSettings
from splittune.protocol.messages import Ack, Refusal, RefusalCause, Rejection, RejectionCause
from splittune.replication.interface import RoundReport
from splittune.replication.member import Member
from splittune.server.admission.device_states import DeviceState, DeviceStates
from splittune.server.admission.pending_steps import PendingSteps
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from splittune.server.interface import (
    Caller,
    Permit,
    Receipt,
    RequestError,
    Upload,
    build_refusal,
    build_rejection,
)
from splittune.server.monitoring.statistics import ServerStatistics

_POLL_SECONDS = 0.05
_ACK_TIMEOUT_ROUNDS = 7  # The slowest acks take two rounds, and a change of members repeats one.
_RETRY_SECONDS = {
    RefusalCause.STALE: 0.1,
    RefusalCause.UNAVAILABLE: 0.3,
    RefusalCause.PAUSED: 3.0,
    RefusalCause.FINISHED: 10.0,
}


class StepService:
    def __init__(
        self,
        settings: JobSettings,
        member: Member,
        scheduler: StepScheduler,
        statistics: ServerStatistics,
    ) -> None:
        self.pending = PendingSteps(member, scheduler, statistics)
        self._settings = settings
        self._member = member
        self._scheduler = scheduler
        self._devices = DeviceStates()
        self._statistics = statistics
        self._loop = asyncio.get_running_loop()
        self._last_serving_time = -math.inf
        self._server_list_hash = 0
        scheduler.round_observers.append(self._record_round)

    def check_access(self, caller: Caller) -> None:
        control = self._member.ledger.control
        if caller.device_id in control.revoked_device_ids:
            raise build_rejection(RejectionCause.REVOKED, f"device_id={caller.device_id!r} is revoked")
        if control.is_access_unconfirmed:
            raise build_refusal(RefusalCause.PAUSED, 3.0)

    async def begin_step(self, caller: Caller, sequence: int, chain_hash: bytes) -> Permit | Ack:
        self.check_access(caller)
        session = self._devices.get_state(caller)
        if ack := await self._check_step(session, sequence, chain_hash):
            return ack
        upload_url = self._admit_step(session, sequence)
        return Permit(
            version=self._member.ledger.version,
            upload_url=upload_url,
            server_list_hash=self._server_list_hash,
            ack_timeout_seconds=_ACK_TIMEOUT_ROUNDS * self._settings.pool.target_round_seconds,
        )

    async def submit_step(self, caller: Caller, upload: Upload) -> Receipt:
        """Concurrent attempts share one pending step, so reusing a ticket takes no memory or compute."""
        self.check_access(caller)
        session = self._devices.get_state(caller)
        if ack := await self._check_step(session, upload.sequence, upload.chain_hash):
            return Receipt(ack=ack)
        step = self.pending.find_step(caller.device_key, upload.sequence)
        if step is None:
            step = self._enqueue_step(session, upload)
        else:
            self._statistics.counters.duplicate_count += 1
        del upload  # Frees the payload of a concurrent duplicate before the wait.
        return Receipt(ack=await self._wait_for_ack(step))

    async def _wait_for_ack(self, step: QueuedStep) -> Ack:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._settings.pool.get_request_timeout_seconds()):
                await step.is_released.wait()
        outcome = step.outcome.result() if step.outcome.done() else RefusalCause.UNAVAILABLE
        if isinstance(outcome, Ack):
            return outcome
        raise RequestError(outcome) if isinstance(outcome, Rejection) else self._build_refusal(outcome)

    async def poll_member(self) -> None:
        """Forever: pass the peers' loads to the scheduler, and release the queue of an evicted member."""
        while True:
            now = self._loop.time()
            if self._member.is_serving:
                self._last_serving_time = now
                urls = (info.url for info in self._member.get_status().members)
                self._server_list_hash = zlib.crc32(" ".join(urls).encode())
                self._observe_ledger()
            elif not self._is_regrouping():
                self._scheduler.queue.refuse_steps(RefusalCause.UNAVAILABLE)
            self._scheduler.update_peers(self._member.get_peer_loads())
            await asyncio.sleep(_POLL_SECONDS)
            self._statistics.record_event_loop_lag(self._loop.time() - now - _POLL_SECONDS)

    def _is_regrouping(self) -> bool:
        """Whether the member stopped serving so recently that a request should wait for it."""
        grace_seconds = 2.5 * self._settings.pool.peer_timeout_seconds
        return not self._member.is_serving and self._loop.time() - self._last_serving_time < grace_seconds

    async def _check_step(self, session: DeviceState, sequence: int, chain_hash: bytes) -> Ack | None:
        """Return the ack if the step is committed, or None if it is next and the job accepts steps."""
        member = self._member
        result = member.check_sequence(session.device_key, sequence, chain_hash)
        if not isinstance(result, Ack) and (result is not None or not member.is_serving):
            while self._is_regrouping():
                await asyncio.sleep(_POLL_SECONDS)
            if not member.is_serving:
                self._statistics.record_step_request()
                raise self._build_refusal(RefusalCause.UNAVAILABLE)
            if result is not None:
                # The device may hold an ack from a member that applied the last commit before this one.
                await member.wait_until_current()
            result = member.check_sequence(session.device_key, sequence, chain_hash)
        if isinstance(result, Ack):
            self._statistics.counters.duplicate_count += 1
            return result
        if result is not None:
            raise RequestError(result)
        control = member.ledger.control
        if member.ledger.is_finished:
            raise self._build_refusal(RefusalCause.FINISHED)
        if control.is_paused or control.site_steps_per_second.get(session.site) == 0:
            raise self._build_refusal(RefusalCause.PAUSED)
        self._statistics.record_step_request()
        return None

    def _admit_step(self, session: DeviceState, sequence: int) -> str | None:
        """Return the grant's upload_url."""
        scheduler, ledger, now = self._scheduler, self._member.ledger, self._loop.time()
        if now < session.next_begin_time:
            raise build_refusal(RefusalCause.RATE_LIMITED, 2 * (session.next_begin_time - now))
        if session.granted_sequence == sequence and not scheduler.is_draining:
            # A repeated begin takes no quota, so a device that never uploads takes no other's share.
            # It stays on this server, which the device can evidently reach.
            if scheduler.admission.is_queue_full:
                raise self._defer_device(session, self._build_refusal(RefusalCause.OVERLOADED))
            return None
        if delay_seconds := scheduler.sites.get_delay_seconds(session.site, now):
            refusal = build_refusal(RefusalCause.RATE_LIMITED, min(max(2 * delay_seconds, 1.0), 30.0))
            raise self._defer_device(session, refusal)
        record = ledger.get_last_record(session.device_key)
        priority = ledger.step_count - (0 if record is None else int(record["step_number"]))
        route = scheduler.route_step(priority)
        if route is RefusalCause.OVERLOADED:
            raise self._defer_device(
                session, build_refusal(route, scheduler.admission.schedule_retry(priority, now))
            )
        if isinstance(route, RefusalCause):
            raise self._build_refusal(route)
        scheduler.sites.record_grant(session.site, now)
        session.granted_sequence, session.is_redirected = sequence, route is not None
        session.is_closed_loop = now - session.last_ack_time < scheduler.capacity.overhead_seconds / 2
        return route

    def _defer_device(self, session: DeviceState, error: RequestError) -> RequestError:
        """Enforce the retry-after of error, so that a device gains nothing by ignoring it."""
        assert isinstance(error.reply, Refusal)
        session.next_begin_time = self._loop.time() + 0.9 * error.reply.retry_after_seconds
        return error

    def _enqueue_step(self, session: DeviceState, upload: Upload) -> QueuedStep:
        now = self._loop.time()
        if upload.payload_error is not None:
            raise build_rejection(RejectionCause.INVALID_PAYLOAD, upload.payload_error)
        if (
            self._member.ledger.version - upload.ticket_version
            > self._settings.pool.get_max_staleness_versions()
        ):
            raise self._build_refusal(RefusalCause.STALE)
        if self._scheduler.is_draining:
            raise self._build_refusal(RefusalCause.UNAVAILABLE)
        if self._scheduler.admission.is_queue_full:
            raise self._build_refusal(RefusalCause.OVERLOADED)
        step = QueuedStep(
            device_key=session.device_key,
            sequence=upload.sequence,
            chain_hash=upload.chain_hash,
            ticket_version=upload.ticket_version,
            payload=upload.payload,
            payload_hash=upload.payload_hash,
            outcome=self._loop.create_future(),
            site=session.site,
            device_id=session.device_id,
            unix_time=time.time(),
            times=StepTimes(granted=now - (time.time() - upload.issued_at_seconds), received=now),
        )
        self.pending.add_step(session, step)
        is_admitted_here = session.granted_sequence == step.sequence and not session.is_redirected
        self._scheduler.enqueue_step(step, is_admitted_here=is_admitted_here)
        return step

    def _build_refusal(self, cause: RefusalCause) -> RequestError:
        return build_refusal(cause, _RETRY_SECONDS.get(cause, 2 * self._settings.pool.target_round_seconds))

    def _record_round(self, report: RoundReport) -> None:
        self._statistics.record_round(report)
        self._observe_ledger()

    def _observe_ledger(self) -> None:
        ledger = self._member.ledger
        self._statistics.record_version(ledger.version, ledger.step_count)
        self._scheduler.sites.set_limits(ledger.control.site_steps_per_second)
