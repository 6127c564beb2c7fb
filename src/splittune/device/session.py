"""The step protocol of one device in one job. Methods make one attempt; `Device` repeats them.

The device never starts sequence + 1 before the ack of sequence is in its log: a refusal or a timeout of
one attempt does not prove that an earlier attempt failed.
"""

import logging
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path

import msgspec

from splittune.common.credentials import Credential
from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.device.ack_log import AckRecord
from splittune.device.client import DeviceClient, RejectedError, RetryableError
from splittune.device.note_source import NoteSource
from splittune.device.notes.packer import NotePacker, PackedStep
from splittune.device.options import DeviceOptions
from splittune.device.recorder import EventRecorder
from splittune.device.runtime import FrontRuntime
from splittune.device.state import JobState
from splittune.protocol.events import (
    AckEvent,
    DigestEvent,
    GrantEvent,
    RestoreEvent,
    StartEvent,
    SubmitEvent,
    get_ack_fields,
)
from splittune.protocol.identifiers import derive_device_key, derive_seed, hash_payload, hash_steps
from splittune.protocol.messages import (
    Ack,
    BeginRequest,
    Grant,
    HistoryPage,
    HistoryRequest,
    PredictRequest,
    RefusalCause,
    RejectionCause,
    SubmitRequest,
)

_MAX_REJECTED_UPLOADS_PER_STEP = 8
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


@dataclass(frozen=True)
class _Upload:
    step: PackedStep
    ticket_version: int
    payload_hash: bytes
    body: bytes


@dataclass
class _PendingStep:
    """What the attempts of one sequence share."""

    upload: _Upload | None = None  # The next attempt sends it again.
    sent_steps: dict[bytes, PackedStep] = field(default_factory=dict)  # By payload hash; any may commit.
    sent_bytes: int = 0
    rejected_upload_count: int = 0
    history_pages: list[HistoryPage] = field(default_factory=list)  # Newest first.


class JobSession:
    def __init__(
        self,
        directory: Path,
        runtime: FrontRuntime,
        credential: Credential,
        notes: NoteSource,
        client: DeviceClient,
        recorder: EventRecorder,
        options: DeviceOptions,
    ) -> None:
        self.runtime = runtime
        self.job_id = runtime.manifest.job_id
        self._directory = directory
        self._credential = credential
        self._device_key = derive_device_key(credential.id)
        self._notes = notes
        self._client = client
        self._recorder = recorder
        self._options = options
        self._state: JobState | None = None
        self._pending = _PendingStep()
        self.get_state()

    def get_state(self) -> JobState:
        """Return the local state, loading it from disk at first and after a failed commit."""
        if self._state is None:
            self._state = JobState(self._directory, self.runtime, self._credential.id, self._options)
            self._pending = _PendingStep()
            step_count = self._state.front.step_count
            self._recorder.record_event(
                StartEvent, step_count, job_id=self.job_id, site=self._credential.site
            )
            if self._options.record_periodic_digests:
                self.record_digest("start")
        return self._state

    def attempt_step(self) -> StepResult:
        """Try to get the next step acked. Raises RetryableError, or RejectedError if no retry can help."""
        state = self.get_state()
        pending = self._pending
        try:
            if pending.upload is None:
                packer = self._update_packer()
                if not packer.has_notes and not pending.sent_steps:
                    return StepResult(StepStatus.IDLE)
                reply = self._begin_step(state)
                if isinstance(reply, Ack):
                    return self._finish_step(reply)
                if (step := packer.pack_step(reply.seed)) is None:
                    return StepResult(StepStatus.IDLE)
                pending.upload = self._prepare_upload(state, reply, step)
            return self._finish_step(self._submit_upload(pending.upload))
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
        while not pages or pages[-1].next_cursor is not None:
            cursor = pages[-1].next_cursor if pages else None
            request = HistoryRequest(job_id=self.job_id, after_sequence=state.front.step_count, cursor=cursor)
            pages.append(self._client.read_history(request))
        acks = [ack for page in reversed(pages) for ack in page.acks]
        pool_chain_hash = pages[0].chain_hash
        pages.clear()
        if pool_chain_hash is None:
            raise SplittuneError("the pool's history has no chain_hash; upgrade the servers before devices")
        if hash_steps(state.chain_hash, ((ack.seed, ack.scalar) for ack in acks)) != pool_chain_hash:
            self._reset_diverged_log(
                f"diverged: the device's {state.front.step_count} acks are not a prefix of the pool's list"
            )
            self._client.raise_with_backoff("the ack log was reset")
        if len(acks) == 1:
            self._finish_step(acks[0])
        elif acks:
            logger.info("Replaying %d steps from the pool's history", len(acks))
            self._commit_acks(acks)

    def complete_text(self, text: str, max_token_count: int) -> str:
        """Return up to max_token_count predicted tokens after text, ending at the end of the note."""
        tokenizer = self.runtime.tokenizer
        max_input_count = self.runtime.manifest.device.max_step_tokens
        # A space belongs to the token after it, so the model never saw a trailing one in training.
        prompt_ids = tokenizer.encode_text(text.strip())
        if len(prompt_ids) >= max_input_count:
            raise InvalidInputError(f"text has {len(prompt_ids)} tokens; the limit is {max_input_count - 1}")
        self.restore_acks()
        front = self.get_state().front
        token_ids = list(prompt_ids)
        while len(token_ids) < min(len(prompt_ids) + max_token_count, max_input_count):
            activations = self.runtime.compute_activations(front, [tokenizer.end_of_text_id, *token_ids])
            request = PredictRequest(job_id=self.job_id, activations=activations.tobytes())
            token_id = self._client.predict_token(request).token_id
            if token_id == tokenizer.end_of_text_id:
                break
            token_ids.append(token_id)
        # Some tokenizers drop the leading space of the first token that they decode.
        continuation = tokenizer.decode_tokens(token_ids)[len(tokenizer.decode_tokens(prompt_ids)) :]
        return continuation.lstrip() if text[-1:].isspace() else continuation

    def record_digest(self, reason: str) -> None:
        if self._state is not None and self._recorder.is_enabled:
            front = self._state.front
            self._recorder.record_event(
                DigestEvent, front.step_count, digest=front.compute_digest(), reason=reason
            )

    def _update_packer(self) -> NotePacker:
        packer = self.get_state().packer
        packer.set_notes(self._notes.get_texts())
        return packer

    def _begin_step(self, state: JobState) -> Grant | Ack:
        request = BeginRequest(
            job_id=self.job_id,
            base_digest=self.runtime.manifest.base_digest,
            device_id=self._credential.id,
            sequence=state.front.step_count + 1,
            chain_hash=state.chain_hash,
        )
        reply = self._client.begin_step(request)
        if isinstance(reply, Grant):
            self._recorder.record_event(
                GrantEvent,
                request.sequence,
                url=self._client.request_url,
                sent_time=self._client.sent_time,
                seed=reply.seed,
                ticket_version=reply.version,
            )
            if reply.upload_url is not None:
                self._client.connection.select_server(reply.upload_url)
        return reply

    def _prepare_upload(self, state: JobState, grant: Grant, step: PackedStep) -> _Upload:
        payload = self.runtime.compute_payload(state.front, step, grant.seed)
        payload_hash = hash_payload(payload)
        self._recorder.record_payload(payload_hash, payload)
        self._pending.sent_steps[payload_hash] = step
        body = msgspec.msgpack.encode(SubmitRequest(ticket=grant.ticket, payload=payload))
        return _Upload(step, grant.version, payload_hash, body)

    def _submit_upload(self, upload: _Upload) -> Ack:
        self._recorder.record_event(
            SubmitEvent,
            self.get_state().front.step_count + 1,
            url=self._client.connection.url,
            ticket_version=upload.ticket_version,
            payload_hash=upload.payload_hash.hex(),
            token_count=upload.step.token_count,
            sent_bytes=len(upload.body),
        )
        self._pending.sent_bytes += len(upload.body)
        return self._client.submit_step(upload.body)

    def _finish_step(self, ack: Ack) -> StepResult:
        step = self._pending.sent_steps.get(ack.payload_hash)
        # An unknown payload was usually sent before a restart. Packing is deterministic, so the packer
        # selects its notes again.
        if step is None and (step := self._update_packer().pack_step(ack.seed)):
            self._pending.sent_steps[ack.payload_hash] = step
        result = StepResult(
            StepStatus.ACKED,
            ack,
            token_count=step.token_count if step else 0,
            latency_seconds=time.time() - self._client.due_time,
            sent_bytes=self._pending.sent_bytes,
        )
        self._commit_acks([ack])
        return result

    def _commit_acks(self, acks: Sequence[Ack]) -> None:
        state = self.get_state()
        records = []
        for sequence, ack in enumerate(acks, state.front.step_count + 1):
            step = self._pending.sent_steps.get(ack.payload_hash)
            self._record_ack(ack, step)
            seed = derive_seed(self.job_id, self._device_key, sequence)
            if (ack.sequence, ack.seed) != (sequence, seed) or not math.isfinite(ack.scalar):
                raise SplittuneError(
                    f"the pool sent {ack}; expected {sequence=}, {seed=} and a finite scalar"
                )
            records.append(AckRecord(ack.step_number, seed, ack.scalar, step.segment_keys if step else ()))

        self._state = None  # An exception in the next call, KeyboardInterrupt too, can tear the front.
        state.commit_records(records)
        self._pending = _PendingStep()
        self._state = state

        step_count = state.front.step_count
        is_periodic_step = step_count.bit_count() == 1 or step_count % _DIGEST_INTERVAL_STEPS == 0
        if digest := state.save_snapshot_if_due():
            self._recorder.record_event(DigestEvent, step_count, digest=digest, reason="snapshot")
        elif is_periodic_step and self._options.record_periodic_digests:
            self.record_digest("periodic")

    def _record_ack(self, ack: Ack, step: PackedStep | None) -> None:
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
        logger.warning("%s; moved the ack log to %s", reason, self.get_state().archive_log())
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
                    logger.warning("Skipping %d notes: %s", len(upload.step.segment_keys), error)
                    del self._pending.sent_steps[upload.payload_hash]
                    self.get_state().packer.exclude_segments(upload.step.segment_keys)
            case _:
                raise error
