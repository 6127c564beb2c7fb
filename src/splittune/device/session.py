"""The step protocol of one device in one job. Methods make one attempt; `Device` repeats them.

The device never starts sequence + 1 before the ack of sequence is in its log: a refusal or a timeout of
one attempt does not prove that an earlier attempt failed.
"""

import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple

import msgspec

from splittune.common.checked_file import DamagedFileError
from splittune.common.credentials import Credential
from splittune.common.errors import SplittuneError
from splittune.device.ack_log import AckRecord
from splittune.device.client import DeviceClient, RejectedError, RetryableError
from splittune.device.completion.completer import Completer, Completion, PartialCompletion
from splittune.device.options import DeviceOptions
from splittune.device.recorder import EventRecorder
from splittune.device.runtime import FrontRuntime
from splittune.device.state import ComputedStep, DeviceState, FrontState
from splittune.device.upload_log import SentStep
from splittune.protocol.activations import select_encoding
from splittune.protocol.events import (
    AckEvent,
    DigestEvent,
    GrantEvent,
    RestoreEvent,
    StartEvent,
    SubmitEvent,
    get_ack_fields,
)
from splittune.protocol.identifiers import (
    derive_device_key,
    derive_seed,
    hash_payload,
    hash_steps,
    mask_note_keys,
    unmask_note_keys,
)
from splittune.protocol.messages import (
    MAX_PASS_MARKER_SIZE_BYTES,
    Ack,
    BeginRequest,
    Grant,
    HistoryPage,
    HistoryRequest,
    RefusalCause,
    RejectionCause,
    SubmitRequest,
    WeightKind,
)

# For an invalid front. It must exceed the count of invalid notes, which all come first after a restart.
_MAX_REJECTED_UPLOADS_PER_STEP = 256
# The limit once no other note is left, in steps of mean_step_tokens that the skipped notes would fill.
_MAX_SKIPPED_STEPS = 8
_NOTES_POLL_SECONDS = 0.1
_DIGEST_INTERVAL_STEPS = 256

logger = logging.getLogger(__name__)


class StepStatus(StrEnum):
    ACKED = "acked"
    IDLE = "idle"  # Every note has reached the pass limit.
    FINISHED = "finished"  # The job's token budget is spent.
    TIMED_OUT = "timed_out"  # The step may still commit; the next call continues it.
    STOPPED = "stopped"


@dataclass(frozen=True)
class StepResult:
    status: StepStatus
    ack: Ack | None = None
    token_count: int = 0
    latency_seconds: float = 0.0  # From the step's due time to the receipt of its ack.
    sent_bytes: int = 0  # Upload bodies of all attempts.


class _EncodedUpload(NamedTuple):
    step: SentStep
    note_count: int  # The keys of the step's notes come first in `SentStep.note_keys`.
    ticket_version: int
    payload_hash: bytes
    body: bytes


@dataclass
class _StepAttempts:
    """What the attempts of one sequence share."""

    grant: Grant | None = None  # From the previous ack; replaces `begin` in the first attempt.
    upload: _EncodedUpload | None = None  # The next attempt sends it again.
    sent_steps: dict[bytes, SentStep] = field(default_factory=dict)  # By payload hash; any may commit.
    sent_bytes: int = 0
    rejected_upload_count: int = 0
    skipped_token_count: int = 0  # A note counts with at most mean_step_tokens.
    history_pages: list[HistoryPage] = field(default_factory=list)  # Newest first.


class JobSession:
    def __init__(
        self,
        open_state: Callable[[], DeviceState],
        runtime: FrontRuntime,
        credential: Credential,
        client: DeviceClient,
        recorder: EventRecorder,
        options: DeviceOptions,
    ) -> None:
        self.runtime = runtime
        self.job_id = runtime.manifest.job_id
        self._open_state = open_state
        self._credential = credential
        self._device_key = derive_device_key(credential.id)
        self._client = client
        self._recorder = recorder
        self._options = options
        self._completer = Completer(runtime, client)
        self._state: DeviceState | None = None
        self._confirmed_state: DeviceState | None = None
        self.step_count = 0  # Of the state. Another thread may read it during an attempt.
        self._ack_time: float | None = None  # Monotonic; None once the next step has started.
        self._idle_seconds = 0.0  # Between the latest ack and the start of the step after it.
        self._pending = _StepAttempts()
        self._step_due_time: float | None = None  # Of the latest `attempt_step`; equal in its retries.
        self._restored_result: StepResult | None = None  # Of that step, if `restore_acks` received its ack.
        self.get_state()

    def get_state(self) -> DeviceState:
        """Return the local state, loading it from disk at first and after a failed commit or update."""
        if self._state is not None and not self._state.is_intact():
            self._state = None
        if self._state is None:
            self._state = self._open_state()
            self._pending = _StepAttempts()
            self.step_count = step_count = self._state.step_count
            self._recorder.record_event(
                StartEvent, step_count, job_id=self.job_id, site=self._credential.site
            )
            if self._options.record_periodic_digests:
                self.record_digest("start")
        return self._state

    def get_confirmed_state(self) -> DeviceState | None:
        """Return the state if the pool has confirmed its acks since it was loaded. Thread-safe."""
        return (
            state if (state := self._state) is self._confirmed_state and not self.runtime.is_damaged else None
        )

    def attempt_step(self) -> StepResult:
        """Try to get the next step acked. Raises RetryableError, or RejectedError if no retry can help."""
        state = self.get_state()
        pending = self._pending
        result, self._restored_result = self._restored_result, None
        if result is not None and self._step_due_time == self._client.due_time:
            return result
        self._step_due_time = self._client.due_time
        try:
            if pending.upload is None:
                is_idle = not state.has_notes() and not pending.sent_steps
                if state.is_waiting_for_notes():
                    raise RetryableError("the notes file is still being written", _NOTES_POLL_SECONDS)
                if is_idle:
                    return StepResult(StepStatus.IDLE)
                reply = self._take_grant() or self._begin_step(state)
                if isinstance(reply, Ack):
                    return self._receive_ack(reply)
                encoding = select_encoding(reply.encodings)
                if (step := state.compute_step(reply.seed, encoding)) is None:
                    return StepResult(StepStatus.IDLE)
                pending.upload = self._prepare_upload(reply, step)
            return self._receive_ack(self._submit_upload(pending.upload))
        except RetryableError as error:
            # After a server failure, another server accepts the same upload.
            if error.cause not in (None, RefusalCause.UNAVAILABLE):
                self._pending.upload = None
            raise
        except RejectedError as error:
            self._handle_rejection(error)
            self._client.raise_with_backoff(str(error))

    def restore_acks(self) -> None:
        """Download and apply the acks that the pool has and the log lacks. A retry resumes the download.

        Writes nothing unless the log followed by those acks has the pool's chain hash.
        """
        state, pages = self.get_state(), self._pending.history_pages
        if pages:
            self._update_history_pages(pages, state.step_count)
        while not pages or pages[-1].next_cursor is not None:
            cursor = pages[-1].next_cursor if pages else None
            pages.append(self._read_history(state.step_count, cursor))
            if pages[-1].next_cursor is not None:
                self._client.record_progress()
        acks = [ack for page in reversed(pages) for ack in page.acks]
        note_keys = [keys for page in reversed(pages) for keys in _read_note_keys(page)]
        pool_chain_hash = pages[0].chain_hash
        pages.clear()
        if hash_steps(state.chain_hash, ((ack.seed, ack.scalar) for ack in acks)) != pool_chain_hash:
            self._reset_diverged_log(
                f"diverged: the device's {state.step_count} acks are not a prefix of the pool's list"
            )
            self._client.raise_with_backoff("the ack log was reset")
        if len(acks) == 1 and acks[0].payload_hash in self._pending.sent_steps:
            self._restored_result = self._finish_step(acks[0], self._pending.sent_steps[acks[0].payload_hash])
        elif acks:
            logger.info("Replaying %d steps from the pool's history", len(acks))
            self._commit_acks(acks, note_keys)
        self._confirmed_state = state

    def complete_text(
        self, text: str, max_token_count: int, weights: WeightKind | None, partial: PartialCompletion
    ) -> Completion:
        """See `Completer.complete_text`."""
        self.restore_acks()
        state = self.get_state()
        assert isinstance(state, FrontState), "a completion needs a front"
        return self._completer.complete_text(state, text, max_token_count, weights, partial)

    def record_digest(self, reason: str) -> None:
        state = self._state
        if state is None or not state.is_intact():
            return
        with contextlib.suppress(DamagedFileError):  # The next attempt repairs the bundle.
            if self._recorder.is_enabled and (digest := state.compute_digest()):
                self._recorder.record_event(DigestEvent, state.step_count, digest=digest, reason=reason)

    def _read_history(self, after_sequence: int, cursor: int | None = None) -> HistoryPage:
        request = HistoryRequest(
            job_id=self.job_id,
            after_sequence=after_sequence,
            cursor=cursor,
            includes_note_keys=True,
            last_ticket=self.get_state().last_ticket,
        )
        return self._client.read_history(request)

    def _update_history_pages(self, pages: list[HistoryPage], step_count: int) -> None:
        """Add the pool's later acks to an interrupted download, or discard it if they do not extend it."""
        last_sequence = next((page.acks[-1].sequence for page in pages if page.acks), step_count)
        page = self._read_history(last_sequence)
        steps = ((ack.seed, ack.scalar) for ack in page.acks)
        if pages[0].chain_hash and hash_steps(pages[0].chain_hash, steps) == page.chain_hash:
            pages.insert(0, page)
        else:
            pages.clear()

    def _take_grant(self) -> Grant | None:
        """Return the grant that came with the previous ack, unless it is used or has expired."""
        if self._ack_time is not None:
            self._idle_seconds, self._ack_time = time.monotonic() - self._ack_time, None
        grant, self._pending.grant = self._pending.grant, None
        return grant if grant is not None and self._idle_seconds < grant.lifetime_seconds else None

    def _begin_step(self, state: DeviceState) -> Grant | Ack:
        request = BeginRequest(
            job_id=self.job_id,
            base_digest=self.runtime.manifest.base_digest,
            device_id=self._credential.id,
            sequence=state.step_count + 1,
            chain_hash=state.chain_hash,
            last_ticket=state.last_ticket,
        )
        reply = self._client.begin_step(request)
        if isinstance(reply, Grant):
            self._accept_grant(reply, request.sequence)
        return reply

    def _accept_grant(self, grant: Grant, sequence: int) -> None:
        self._recorder.record_event(
            GrantEvent,
            sequence,
            url=self._client.request_url,
            sent_time=self._client.sent_time,
            seed=grant.seed,
            ticket_version=grant.version,
        )
        self._client.accept_grant(grant)
        self.get_state().store_ticket(grant.ticket)

    def _prepare_upload(self, grant: Grant, step: ComputedStep) -> _EncodedUpload:
        payload, note_keys = step.payload, step.note_keys
        if grant.note_secret:
            note_keys += step.local_keys
            masked_keys = mask_note_keys(note_keys, grant.note_secret, grant.seed)
            payload = msgspec.structs.replace(payload, note_keys=masked_keys)
        payload_hash = hash_payload(payload)
        self._recorder.record_payload(payload_hash, payload)
        sent_step = SentStep(payload.token_count, note_keys, is_local=not grant.note_secret)
        self.get_state().record_upload(payload_hash, sent_step)
        self._pending.sent_steps[payload_hash] = sent_step
        # A grant that expires unused would take capacity from other devices.
        requests_next_grant = self._idle_seconds < grant.lifetime_seconds
        request = SubmitRequest(ticket=grant.ticket, payload=payload, requests_next_grant=requests_next_grant)
        body = msgspec.msgpack.encode(request)
        return _EncodedUpload(sent_step, len(step.note_keys), grant.version, payload_hash, body)

    def _submit_upload(self, upload: _EncodedUpload) -> Ack:
        self._recorder.record_event(
            SubmitEvent,
            self.get_state().step_count + 1,
            url=self._client.connection.url,
            ticket_version=upload.ticket_version,
            payload_hash=upload.payload_hash.hex(),
            token_count=upload.step.token_count,
            sent_bytes=len(upload.body),
        )
        self._pending.sent_bytes += len(upload.body)
        return self._client.submit_step(upload.body)

    def _find_sent_step(self, ack: Ack) -> SentStep | None:
        step = self._pending.sent_steps.get(ack.payload_hash)
        return step or self.get_state().find_upload(ack.payload_hash)

    def _receive_ack(self, ack: Ack) -> StepResult:
        if step := self._find_sent_step(ack):
            return self._finish_step(ack, step)
        # Another device sent the upload, or its record is lost. Only the history has its note keys.
        sent_bytes = self._pending.sent_bytes
        self.restore_acks()
        if self.get_state().step_count < ack.sequence:
            self._client.raise_with_backoff(f"the pool's history lacks sequence={ack.sequence}")
        latency_seconds = time.time() - self._client.due_time
        return StepResult(
            StepStatus.ACKED, msgspec.structs.replace(ack, next_grant=None), 0, latency_seconds, sent_bytes
        )

    def _finish_step(self, ack: Ack, step: SentStep) -> StepResult:
        result = StepResult(
            StepStatus.ACKED,
            ack if ack.next_grant is None else msgspec.structs.replace(ack, next_grant=None),
            token_count=step.token_count,
            latency_seconds=time.time() - self._client.due_time,
            sent_bytes=self._pending.sent_bytes,
        )
        self._ack_time = time.monotonic()
        # The ack is logged before the bundle is read, and the next attempt repairs the bundle.
        with contextlib.suppress(DamagedFileError):
            self._commit_acks([ack], [step.note_keys])
            if ack.next_grant is not None:
                self._pending.grant = ack.next_grant
                self._accept_grant(ack.next_grant, ack.sequence + 1)
                if ack.next_grant.upload_url is not None:
                    self._client.prepare_connection()
        self.step_count, self._confirmed_state = ack.sequence, self._state
        return result

    def _commit_acks(self, acks: Sequence[Ack], note_keys: Sequence[tuple[int, ...]]) -> None:
        state = self.get_state()
        records = []
        for sequence, (ack, keys) in enumerate(zip(acks, note_keys, strict=True), state.step_count + 1):
            step = self._find_sent_step(ack)
            self._record_ack(ack, step)
            seed = derive_seed(self.job_id, self._device_key, sequence)
            if (ack.sequence, ack.seed) != (sequence, seed) or not math.isfinite(ack.scalar):
                raise SplittuneError(
                    f"the pool sent {ack}; expected {sequence=}, {seed=} and a finite scalar"
                )
            # Only the steps of earlier releases lack keys in the history, and end with a marker.
            marker = b"" if keys else ack.payload_hash[-MAX_PASS_MARKER_SIZE_BYTES:]
            keys, is_local = (step.note_keys, step.is_local) if step else (keys, not keys)
            records.append(AckRecord(ack.step_number, seed, ack.scalar, keys, marker, is_local))

        self._recorder.sync_events()
        self._state = None  # An exception in the next call, KeyboardInterrupt too, can tear the front.
        state.commit_records(records)
        self._pending = _StepAttempts()
        self._state = state

        self.step_count = step_count = state.step_count
        is_periodic_step = step_count.bit_count() == 1 or step_count % _DIGEST_INTERVAL_STEPS == 0
        if digest := state.save_snapshot_if_due():
            self._recorder.record_event(DigestEvent, step_count, digest=digest, reason="snapshot")
        elif is_periodic_step and self._options.record_periodic_digests:
            self.record_digest("periodic")

    def _record_ack(self, ack: Ack, step: SentStep | None) -> None:
        fields = get_ack_fields(ack)
        if step is None:
            self._recorder.record_event(RestoreEvent, **fields)
            return
        self._recorder.record_event(
            AckEvent,
            request=self._client.request_name,
            url=self._client.request_url,
            due_time=self._client.due_time,
            sent_time=self._client.sent_time,
            token_count=step.token_count,
            **fields,
        )

    def _reset_diverged_log(self, reason: str) -> None:
        """Archive the log, so that the next attempt adopts the pool's list, or raise if not allowed."""
        if not self._options.reset_on_divergence:
            hint = "if the pool was restored from a backup, restart with --reset-on-divergence"
            raise RejectedError(f"{reason}; {hint}", RejectionCause.DIVERGED) from None
        logger.warning("Adopting the pool's list of acks: %s", reason)
        self.get_state().discard_records()
        self._state = None

    def _handle_rejection(self, error: RejectedError) -> None:
        """Change what the next attempt sends, or raise if the device cannot."""
        upload, self._pending.upload = self._pending.upload, None
        match error.cause:
            case RejectionCause.BEHIND:
                self.restore_acks()
            case RejectionCause.DIVERGED:
                self._reset_diverged_log(str(error))
            case RejectionCause.INVALID_PAYLOAD | RejectionCause.INVALID_TICKET if upload is not None:
                self._pending.rejected_upload_count += 1
                if self._pending.rejected_upload_count >= _MAX_REJECTED_UPLOADS_PER_STEP:
                    raise error
                if error.cause is RejectionCause.INVALID_PAYLOAD:
                    self._exclude_upload(upload, error)
            case _:
                raise error

    def _exclude_upload(self, upload: _EncodedUpload, error: RejectedError) -> None:
        """Split the step or skip its only note. Raises error if that was the last of too many notes."""
        state, pending = self.get_state(), self._pending
        is_single_note = upload.note_count == 1
        logger.warning("%s: %s", "Skipping a note" if is_single_note else "Splitting a step", error)
        del pending.sent_steps[upload.payload_hash]
        state.exclude_segments(upload.step.note_keys[: upload.note_count])
        if is_single_note:
            mean_step_tokens = self.runtime.manifest.device.mean_step_tokens
            pending.skipped_token_count += min(upload.step.token_count, mean_step_tokens)
            if pending.skipped_token_count >= _MAX_SKIPPED_STEPS * mean_step_tokens and not state.has_notes():
                raise error


def _read_note_keys(page: HistoryPage) -> Iterator[tuple[int, ...]]:
    """Yield the unmasked keys of each ack. A step of a release before 0.4.0 has none."""
    for ack, keys in zip(page.acks, page.note_keys or [b""] * len(page.acks), strict=True):
        yield unmask_note_keys(keys, page.note_secret, ack.seed)
