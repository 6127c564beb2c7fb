"""The pool's half of `begin` and `submit` (see `server.interface.StepGateway`).

Both answer a retry of a committed step with its original ack before any availability, pause, overload
or staleness check. Methods raise RequestError for a refusal or a rejection.
"""

import asyncio
import math
import time
from collections import deque

import msgspec

from splittune.common.isolation import isolate_failure
from splittune.common.signing import Ticket
from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import Ack, RefusalCause, Rejection, RejectionCause
from splittune.replication.interface import RoundReport
from splittune.replication.member import Member
from splittune.server.admission.announced_servers import AnnouncedServers
from splittune.server.admission.credential_recorder import CredentialRecorder
from splittune.server.admission.device_states import DeviceAdmission, DeviceAdmissions
from splittune.server.admission.load import DecayingCount
from splittune.server.admission.pacing import CommitTimes
from splittune.server.admission.quarantine import is_device_deferred
from splittune.server.admission.rollback import RollbackDetector
from splittune.server.admission.scheduler import StepScheduler, build_default_refusal
from splittune.server.admission.shared_call import SharedCall
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from splittune.server.interface import (
    Caller,
    Permit,
    Receipt,
    RequestError,
    Upload,
    build_refusal,
    build_rejection,
    build_replacement_rejection,
)
from splittune.server.statistics.counters import ServerStatistics

_POLL_SECONDS = 0.05
_MEMBER_POLL_SECONDS = 0.1  # Peers report their loads every 0.16 s.
_UPLOAD_RATE_ROUNDS = 3.0
_NEAR_CAPACITY_FRACTION = 0.85
_QUARANTINE_RETRY_SECONDS = 10.0


def _wake_request(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


class StepService:
    def __init__(
        self,
        settings: PoolSettings,
        member: Member,
        scheduler: StepScheduler,
        statistics: ServerStatistics,
    ) -> None:
        self._settings = settings
        self._member = member
        self._scheduler = scheduler
        self._devices = DeviceAdmissions()
        self._pending_steps: dict[tuple[int, int], QueuedStep] = {}  # By (device key, sequence).
        self._request_deadlines: deque[tuple[float, asyncio.Future[None]]] = deque()  # Earliest first.
        self._request_timeout_seconds = settings.get_request_timeout_seconds()
        self._grant_lifetime_seconds = settings.get_grant_lifetime_seconds()
        self._statistics = statistics
        self._loop = asyncio.get_running_loop()
        self._current_ledger = SharedCall(self._update_ledger, _POLL_SECONDS)  # It reads etcd.
        self.rollback_detector = RollbackDetector(member, self._current_ledger.wait_for_call)
        self._credential_recorder = CredentialRecorder(member, self._request_timeout_seconds)
        self._last_serving_time = -math.inf
        self._uploads = DecayingCount(_UPLOAD_RATE_ROUNDS * settings.target_round_seconds)
        self._commit_times = CommitTimes()
        self._announced_servers = AnnouncedServers()
        scheduler.round_observers.append(self._record_round)

    async def check_access(self, caller: Caller, *, checks_generation: bool = True) -> None:
        """Deny access only from a ledger that was current during this call, since a device then stops."""
        if caller.generation:
            await self._credential_recorder.record_credential(caller)
        control = self._member.ledger.control
        is_replaced = checks_generation and self.is_credential_replaced(caller)
        if is_replaced or caller.device_id in control.revoked_device_ids or control.is_access_unconfirmed:
            await self._current_ledger.wait_for_call()
            control = self._member.ledger.control
        if caller.device_id in control.revoked_device_ids:
            raise build_rejection(RejectionCause.REVOKED, f"device_id={caller.device_id!r} is revoked")
        if is_replaced:  # Generations only rise.
            raise build_replacement_rejection(caller)
        if control.is_access_unconfirmed or self.rollback_detector.has_uncommitted_evidence:
            raise build_default_refusal(RefusalCause.PAUSED)

    def assign_site(self, caller: Caller) -> Caller:
        """Return caller with the site to which an operator has moved it, if any."""
        _, site = self._member.ledger.enrollments.get_generation_and_site(caller.device_key)
        return caller if site in (None, caller.site) else msgspec.structs.replace(caller, site=site)

    def is_credential_replaced(self, caller: Caller) -> bool:
        enrollments = self._member.ledger.enrollments
        min_generation, _ = enrollments.get_generation_and_site(caller.device_key)
        return caller.generation < min_generation or enrollments.is_token_reset(caller.enrollment_token_id)

    async def begin_step(
        self, caller: Caller, sequence: int, chain_hash: bytes, last_ticket: Ticket | None
    ) -> Permit | Ack:
        caller = self.assign_site(caller)
        if ack := await self._check_step(caller, sequence, chain_hash, last_ticket):
            # A process that has had this step's grant may only have lost the ack.
            if last_ticket is None:
                self._statistics.conflicts.record_repeat(caller.device_id, sequence)
            elif last_ticket.sequence < sequence:
                self._statistics.conflicts.record_conflict(caller.device_id, sequence)
            return ack
        if is_device_deferred(self._member.ledger, caller.device_key, time.time()):
            raise build_refusal(RefusalCause.RATE_LIMITED, _QUARANTINE_RETRY_SECONDS)
        device, recent_step_count = (
            self._devices.get_state(caller),
            self._count_recent_steps(caller.device_key),
        )
        return self._build_permit(self._scheduler.admit_step(device, sequence, recent_step_count))

    async def submit_step(self, caller: Caller, upload: Upload) -> Receipt:
        """Concurrent attempts share one pending step, so reusing a ticket takes no memory or compute."""
        caller, ticket = self.assign_site(caller), upload.ticket
        if ack := await self._check_step(caller, ticket.sequence, ticket.chain_hash, ticket):
            self._detect_conflict(caller, ack, upload.payload_hash)
            return Receipt(ack=ack)
        device, requests_next_grant = self._devices.get_state(caller), upload.requests_next_grant
        step = self._pending_steps.get((caller.device_key, ticket.sequence))
        if step is None or step.outcome.done():
            step = self._enqueue_step(device, upload)
        else:
            self._statistics.counters.duplicate_count += 1
        payload_hash = upload.payload_hash
        del upload  # Frees the payload of a concurrent duplicate before the wait.
        ack = await self._wait_for_ack(step)
        self._detect_conflict(caller, ack, payload_hash)
        if (
            requests_next_grant
            and self._get_blocking_cause(caller.site) is None
            and not is_device_deferred(self._member.ledger, caller.device_key, time.time())
            and self._scheduler.can_admit_next_step(device)
        ):
            return Receipt(ack=ack, next_permit=self._build_permit(self._scheduler.route_next_step()))
        return Receipt(ack=ack)

    def list_server_urls(self) -> list[str]:
        self._announced_servers.observe_members(self._member.get_member_urls(), self._loop.time())
        return self._announced_servers.urls

    def is_near_capacity(self) -> bool:
        steps_per_second = self._uploads.get_count(self._loop.time()) / self._uploads.time_constant_seconds
        return steps_per_second > _NEAR_CAPACITY_FRACTION * self._scheduler.capacity.steps_per_second

    def count_pending_steps(self) -> int:
        return len(self._pending_steps)

    def refuse_pending_steps(self) -> None:
        """Answer every waiting submit. Call only after the member has stopped."""
        for step in self._pending_steps.values():
            step.set_outcome(RefusalCause.UNAVAILABLE)

    def _detect_conflict(self, caller: Caller, ack: Ack, payload_hash: bytes) -> None:
        if ack.payload_hash != payload_hash:
            self._statistics.conflicts.record_conflict(caller.device_id, ack.sequence)

    async def _wait_for_ack(self, step: QueuedStep) -> Ack:
        # Unlike awaiting the outcome itself, this does not cancel it for the other attempts.
        waiter = self._loop.create_future()
        step.outcome.add_done_callback(lambda _: _wake_request(waiter))
        self._request_deadlines.append((self._loop.time() + self._request_timeout_seconds, waiter))
        await waiter
        outcome = step.outcome.result() if step.outcome.done() else RefusalCause.UNAVAILABLE
        if isinstance(outcome, Ack):
            return outcome
        # The queue also holds the steps of a round that this member aborted and the others committed.
        ack = self._member.check_sequence(step.device_key, step.sequence, step.chain_hash)
        if isinstance(ack, Ack) and isinstance(outcome, RefusalCause):
            return ack
        if outcome is RefusalCause.OVERLOADED:
            caller = Caller(device_id=step.device_id, device_key=step.device_key, site=step.site)
            raise self._scheduler.reserve_slot(self._devices.get_state(caller), step.sequence)
        raise RequestError(outcome) if isinstance(outcome, Rejection) else self._build_refusal(outcome)

    def _expire_requests(self, now: float) -> None:
        """This replaces a timer for each request, which costs more CPU time (journal/0381)."""
        deadlines = self._request_deadlines
        while deadlines and (deadlines[0][1].done() or deadlines[0][0] < now):
            _wake_request(deadlines.popleft()[1])

    async def poll_member(self) -> None:
        """Forever: pass the peers' loads to the scheduler, and refuse expired or unservable requests."""
        while True:
            now = self._loop.time()
            self._expire_requests(now)
            if self._member.is_serving:
                self._last_serving_time = now
                self._announced_servers.observe_members(self._member.get_member_urls(), now)
                self._observe_ledger()
            elif not self._is_reconfiguring():
                self._scheduler.queue.refuse_steps(RefusalCause.UNAVAILABLE)
            self._scheduler.update_peers(self._member.get_peer_loads())
            await asyncio.sleep(_MEMBER_POLL_SECONDS)
            self._statistics.record_event_loop_lag(self._loop.time() - now - _MEMBER_POLL_SECONDS)

    def _is_reconfiguring(self) -> bool:
        """Whether a request should wait here: most members have just stopped serving, so none is better."""
        member, grace_seconds = self._member, 2.5 * self._settings.peer_timeout_seconds
        return (
            not member.is_serving
            and self._loop.time() - self._last_serving_time < grace_seconds
            and member.has_pool_stopped()
        )

    async def _update_ledger(self) -> None:
        await self._member.wait_until_current()

    async def _wait_until_serving(self) -> None:
        """Refuse the request as unavailable, unless the member serves or resumes after a reconfiguration."""
        while self._is_reconfiguring():
            await asyncio.sleep(_POLL_SECONDS)
        if not self._member.is_serving:
            self._statistics.record_step_request()
            raise self._build_refusal(RefusalCause.UNAVAILABLE)

    def _build_refusal(self, cause: RefusalCause) -> RequestError:
        error = build_default_refusal(cause)
        if cause is RefusalCause.UNAVAILABLE:
            urls = tuple({info.url for info in self._member.list_unavailable_servers()})
            error.reply = msgspec.structs.replace(error.reply, unavailable_urls=urls)
        return error

    async def _check_step(
        self, caller: Caller, sequence: int, chain_hash: bytes, ticket: Ticket | None
    ) -> Ack | None:
        """Return the ack if the step is committed, or None if it is next and the job accepts steps."""
        if ticket is not None and self.rollback_detector.is_pool_stopped:
            await self.rollback_detector.check_ticket(caller.device_id, ticket, is_diverged=True)
        await self.check_access(caller)
        member = self._member
        result = member.check_sequence(caller.device_key, sequence, chain_hash)
        if not isinstance(result, Ack) and (
            result is not None or not member.is_serving or member.ledger.is_finished
        ):
            await self._wait_until_serving()
            if result is not None or member.ledger.is_finished:
                # Another member may already have applied the device's last step, or a higher token budget.
                await self._current_ledger.wait_for_call()
            result = member.check_sequence(caller.device_key, sequence, chain_hash)
        if ticket is not None and not isinstance(result, Ack):
            is_diverged = result is not None and result.cause is RejectionCause.DIVERGED
            await self.rollback_detector.check_ticket(caller.device_id, ticket, is_diverged=is_diverged)
            await self.check_access(caller)
        if isinstance(result, Ack):
            self._statistics.counters.duplicate_count += 1
            return result
        if result is not None:
            if result.cause is RejectionCause.BEHIND:
                self._statistics.conflicts.record_conflict(caller.device_id, sequence)
            raise RequestError(result)
        if cause := self._get_blocking_cause(caller.site):
            raise build_default_refusal(cause)
        self._statistics.record_step_request()
        return None

    def _count_recent_steps(self, device_key: int) -> float:
        """Return the number of steps that the pool has committed since the device's second-last step."""
        ledger = self._member.ledger
        record = ledger.get_last_record(device_key)
        step_number = 0 if record is None else int(record["previous_step_number"])
        return ledger.step_count - step_number if step_number else math.inf

    def _build_permit(self, upload_url: str | None) -> Permit:
        return Permit(
            version=self._member.ledger.version,
            upload_url=upload_url,
            server_list_hash=self._announced_servers.list_hash,
            ack_timeout_seconds=self._scheduler.ack_timeout_seconds,
            lifetime_seconds=self._grant_lifetime_seconds,
            timeline=self._member.ledger.control.timeline,
        )

    def _get_blocking_cause(self, site: str) -> RefusalCause | None:
        """Return why the job accepts no steps from site, if it does not."""
        ledger = self._member.ledger
        if ledger.is_finished:
            return RefusalCause.FINISHED
        is_paused = ledger.control.is_paused or ledger.control.site_steps_per_second.get(site) == 0
        return RefusalCause.PAUSED if is_paused else None

    def _enqueue_step(self, device: DeviceAdmission, upload: Upload) -> QueuedStep:
        now, ticket, ledger = self._loop.time(), upload.ticket, self._member.ledger
        if upload.rejection is not None:
            raise RequestError(upload.rejection)
        if (
            ledger.version - ticket.version > self._settings.get_max_staleness_versions()
            or ticket.timeline != ledger.control.timeline  # Its version is not one of this timeline.
        ):
            raise build_default_refusal(RefusalCause.STALE)
        step = QueuedStep(
            device_key=device.device_key,
            sequence=ticket.sequence,
            chain_hash=ticket.chain_hash,
            ticket_version=ticket.version,
            payload=upload.payload,
            payload_hash=upload.payload_hash,
            outcome=self._loop.create_future(),
            site=device.site,
            device_id=device.device_id,
            unix_time=time.time(),
            times=StepTimes(granted=now - (time.time() - ticket.issued_at_seconds), received=now),
        )
        if (record := ledger.get_last_record(device.device_key)) is not None:
            commit_time = self._commit_times.get_commit_time(int(record["step_number"]))
            device.last_ack_time = max(device.last_ack_time, commit_time)
        self._scheduler.enqueue_step(device, step)
        self._uploads.add_count(1, now)
        self._pending_steps[step.device_key, step.sequence] = step
        step.outcome.add_done_callback(lambda _: self._finish_step(device, step))
        return step

    def _finish_step(self, device: DeviceAdmission, step: QueuedStep) -> None:
        if self._pending_steps.get((step.device_key, step.sequence)) is step:
            del self._pending_steps[step.device_key, step.sequence]
        if isinstance(ack := step.outcome.result(), Ack):
            device.last_ack_time = self._loop.time()
            if ack.payload_hash == step.payload_hash:
                times = step.times
                ack_seconds = device.last_ack_time - times.received
                self._statistics.record_ack(step.site, ack, ack_seconds, times.proposed - times.granted)
            else:
                self._statistics.counters.duplicate_count += 1

    def _record_round(self, report: RoundReport) -> None:
        with isolate_failure("counting a round"):
            self._statistics.record_round(report)
        self._observe_ledger()

    def _observe_ledger(self) -> None:
        ledger = self._member.ledger
        self._statistics.record_version(ledger.version, ledger.step_count)
        self._commit_times.record_step_count(ledger.step_count, self._loop.time())
        self._scheduler.sites.set_limits(ledger.control.site_steps_per_second)
