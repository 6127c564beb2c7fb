"""The event log: one JSON Lines file per device, with everything that it sent and received.

Each run, and each change of job, begins with a `StartEvent`, which holds the format version and names
the job of the rows after it. Times are the device's wall clock in Unix seconds; hashes are hexadecimal.
A row is written before the action that it could explain (a submit before the send, an ack before its
update), so a killed device may repeat an identical ack row but never omits one. Rows are synced
before an ack is logged, so a power loss drops only those since the last ack.
"""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.protocol.messages import Ack, RefusalCause, RejectionCause, StepPayload

EVENT_FORMAT_VERSION = 1


class _EventFields(msgspec.Struct, frozen=True, kw_only=True, tag_field="event"):
    device_id: str
    sequence: int
    time: float  # For a response, when it was received.


class StartEvent(_EventFields, frozen=True, kw_only=True, tag="start"):
    """The device opened its state for job_id and found `sequence` acks in its log."""

    format_version: int = EVENT_FORMAT_VERSION
    job_id: str
    site: str


class GrantEvent(_EventFields, frozen=True, kw_only=True, tag="grant"):
    url: str
    sent_time: float
    seed: int
    ticket_version: int


class SubmitEvent(_EventFields, frozen=True, kw_only=True, tag="submit"):
    """The device is about to upload a payload."""

    url: str
    ticket_version: int
    payload_hash: str
    token_count: int
    sent_bytes: int  # Size of the request body.


class AckFields(_EventFields, frozen=True, kw_only=True):
    step_number: int
    seed: int
    scalar: float
    scored_version: int
    staleness: int
    payload_hash: str


def get_ack_fields(ack: Ack) -> dict[str, Any]:
    """Return the fields that an `AckFields` event copies from ack."""
    fields = msgspec.structs.asdict(ack) | {"payload_hash": ack.payload_hash.hex()}
    del fields["next_grant"]
    return fields


class AckEvent(AckFields, frozen=True, kw_only=True, tag="ack"):
    """The step was acked. Its latency is `time - due_time`."""

    request: str  # "submit", or "begin" if an earlier attempt had committed.
    url: str
    due_time: float
    sent_time: float
    token_count: int


class RestoreEvent(AckFields, frozen=True, kw_only=True, tag="restore"):
    """The device was behind and downloaded this ack from the pool's history."""


class _FailureFields(_EventFields, frozen=True, kw_only=True):
    request: str  # "begin", "submit", "history", "job" or "predict"
    url: str
    due_time: float
    sent_time: float


class RefusalEvent(_FailureFields, frozen=True, kw_only=True, tag="refusal"):
    cause: RefusalCause
    retry_after_seconds: float


class RejectionEvent(_FailureFields, frozen=True, kw_only=True, tag="rejection"):
    cause: RejectionCause
    message: str


class TimeoutEvent(_FailureFields, frozen=True, kw_only=True, tag="timeout"):
    """The request timed out or its connection failed, so its outcome is unknown."""

    message: str


class DigestEvent(_EventFields, frozen=True, kw_only=True, tag="digest"):
    """The digest of the front in memory after `sequence` updates."""

    digest: str
    reason: Literal["start", "periodic", "snapshot", "exit"]


Event = (
    StartEvent
    | GrantEvent
    | SubmitEvent
    | AckEvent
    | RestoreEvent
    | RefusalEvent
    | RejectionEvent
    | TimeoutEvent
    | DigestEvent
)


class EventWriter:
    """Appends events to path, each with one unbuffered write."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._path = path
        self._file = path.open("ab+", buffering=0)
        if self._file.tell():
            self._file.seek(-1, 2)
            if self._file.read(1) != b"\n":  # A power loss left an incomplete row.
                self._file.truncate(path.read_bytes().rfind(b"\n") + 1)

    def write_event(self, event: Event) -> None:
        row = msgspec.json.encode(event) + b"\n"
        if (written_bytes := self._file.write(row)) < len(row):
            self._file.truncate(self._file.tell() - written_bytes)
            raise OSError(
                f"{self._path}: wrote only {written_bytes} of {len(row)} bytes; the disk may be full"
            )

    def sync_events(self) -> None:
        if self._path.is_file():  # Not a terminal or the null device.
            os.fsync(self._file.fileno())

    def write_payload(self, payload_hash: str, payload: StepPayload) -> None:
        """Keep payload for deep verification. Its labels are the text of the notes."""
        path = _get_payload_path(self._path.parent, payload_hash)
        path.parent.mkdir(exist_ok=True)
        # A retry may repeat a committed payload, whose file a crash must not truncate.
        temporary_path = path.with_name(f"{self._path.name}.tmp")
        temporary_path.write_bytes(msgspec.msgpack.encode(payload))
        temporary_path.replace(path)

    def close(self) -> None:
        self._file.close()


def read_events(path: Path) -> Iterator[Event]:
    """Yield the events of one file, ignoring an incomplete last row."""
    decoder = msgspec.json.Decoder(Event)
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            if not line.endswith(b"\n"):
                return
            try:
                event: Event = decoder.decode(line)
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"{path}, line {line_number}: {error}") from error
            if isinstance(event, StartEvent) and event.format_version != EVENT_FORMAT_VERSION:
                raise InvalidInputError(
                    f"{path}, line {line_number}: format_version={event.format_version} is not supported; "
                    f"expected {EVENT_FORMAT_VERSION}"
                )
            yield event


def read_payload(history_directory: Path, payload_hash: str) -> StepPayload:
    """Return a payload that a device kept beside its event log. Raises FileNotFoundError otherwise."""
    content = _get_payload_path(history_directory, payload_hash).read_bytes()
    return msgspec.msgpack.decode(content, type=StepPayload)


def _get_payload_path(history_directory: Path, payload_hash: str) -> Path:
    return history_directory / "payloads" / f"{payload_hash}.msgpack"
