"""A minimal device that sends random activations, for tests that control each request."""

import time
from collections.abc import Callable, Mapping
from typing import Any

import msgspec
import numpy as np

from splittune.common.secrets import SecretsDirectory
from splittune.job.settings import JobDirectory
from splittune.protocol.connection import PoolConnection, Response
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash
from splittune.protocol.messages import (
    Ack,
    BeginRequest,
    Grant,
    HistoryPage,
    HistoryRequest,
    JobDescription,
    Prediction,
    Refusal,
    Rejection,
    StepPayload,
    SubmitRequest,
)

Reply = Ack | Grant | HistoryPage | JobDescription | Prediction | Refusal | Rejection
TIMEOUT_SECONDS = 120


def build_payload(hidden_size: int, token_count: int = 8, seed: int = 0) -> StepPayload:
    rng = np.random.default_rng(seed)
    middle, direction = rng.standard_normal((2, token_count, hidden_size))
    return StepPayload(
        note_lengths=np.array([token_count], "<u2").tobytes(),
        labels=rng.integers(0, 16, token_count).astype("<i4").tobytes(),
        plus=(middle + 0.05 * direction).astype("<f2").tobytes(),
        minus=(middle - 0.05 * direction).astype("<f2").tobytes(),
    )


def retry_refusals(send: Callable[[], Reply], *expected_causes: str) -> Reply:
    """Repeat send until its reply is not a refusal, or has one of expected_causes."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while isinstance(reply := send(), Refusal) and reply.cause not in expected_causes:
        assert time.monotonic() < deadline, f"still refused: {reply}"
        time.sleep(min(reply.retry_after_seconds, 0.5))
    return reply


class RawDevice:
    def __init__(self, job: JobDirectory, url: str, device_id: str, site: str = "") -> None:
        self.settings = job.load_settings()
        self.device_id = device_id
        self.credential = SecretsDirectory(job.secrets_directory).issue_credential(device_id, site)
        self.connection = PoolConnection([url], self.credential)
        self.acks: list[Ack] = []
        self.chain_hash = EMPTY_CHAIN_HASH
        self.last_response: Response | None = None

    def send_message(self, path: str, message: Any, headers: Mapping[str, str] | None = None) -> Reply:
        body = message if isinstance(message, bytes | None) else msgspec.msgpack.encode(message)
        self.last_response = self.connection.send_request(
            "GET" if body is None else "POST", path, body, timeout_seconds=TIMEOUT_SECONDS, headers=headers
        )
        return msgspec.msgpack.decode(self.last_response.body, type=Reply)

    def build_payload(self, **changes: bytes) -> StepPayload:
        payload = build_payload(self.settings.architecture.hidden_size, seed=len(self.acks))
        return msgspec.structs.replace(payload, **changes)

    def begin_step(self, **changes: Any) -> Reply:
        request = BeginRequest(
            job_id=self.settings.job_id,
            base_digest=self.settings.base_digest,
            device_id=self.device_id,
            sequence=len(self.acks) + 1,
            chain_hash=self.chain_hash,
        )
        return self.send_message("/v1/begin", msgspec.structs.replace(request, **changes))

    def obtain_grant(self) -> Grant:
        grant = retry_refusals(self.begin_step)
        assert isinstance(grant, Grant), grant
        return grant

    def submit_step(self, ticket: bytes, payload: StepPayload | None = None) -> Reply:
        request = SubmitRequest(ticket=ticket, payload=payload or self.build_payload())
        return self.send_message("/v1/submit", request)

    def apply_ack(self, ack: Reply) -> Ack:
        assert isinstance(ack, Ack), ack
        self.acks.append(ack)
        self.chain_hash = extend_chain_hash(self.chain_hash, ack.seed, ack.scalar)
        return ack

    def take_step(self, **changes: bytes) -> Ack:
        def attempt_step() -> Reply:
            reply = self.begin_step()
            payload = self.build_payload(**changes)
            return self.submit_step(reply.ticket, payload) if isinstance(reply, Grant) else reply

        return self.apply_ack(retry_refusals(attempt_step))

    def read_note_keys(self) -> list[bytes] | None:
        """Return those of the newest page of the history."""
        request = HistoryRequest(job_id=self.settings.job_id, after_sequence=0, includes_note_keys=True)
        page = retry_refusals(lambda: self.send_message("/v1/history", request))
        assert isinstance(page, HistoryPage), page
        return page.note_keys
