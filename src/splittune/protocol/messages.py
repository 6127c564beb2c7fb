"""Bodies of the device API: MessagePack maps over HTTPS, with `Authorization: Bearer TOKEN`.

| Request                           | Body             | 200 response           |
|-----------------------------------|------------------|------------------------|
| `POST /v1/enroll`                 | `EnrollRequest`  | `IssuedCredential`     |
| `POST /v1/renew`                  | `RenewRequest`   | `IssuedCredential`     |
| `GET /v1/job`                     |                  | `JobDescription`       |
| `GET /v1/bundle/NAME` (`Range`)   |                  | the file               |
| `POST /v1/begin`                  | `BeginRequest`   | `Grant` or `Ack`       |
| `POST /v1/submit`                 | `SubmitRequest`  | `Ack`                  |
| `POST /v1/history`                | `HistoryRequest` | `HistoryPage`          |
| `POST /v1/predict`                | `PredictRequest` | `Prediction`           |

Devices before 0.4.0 send `predict`. Later ones use `protocol.completions`.
Statuses 429 and 503 carry a `Refusal` and `Retry-After`; other 4xx statuses carry a `Rejection`.
Sequences and step numbers start at 1. Versions start at 0, the base weights.
"""

from enum import StrEnum

import msgspec

PROTOCOL_VERSION = 1
CONTENT_TYPE = "application/msgpack"
MAX_PASS_MARKER_SIZE_BYTES = 11
NOTE_KEY_SIZE_BYTES = 8


class Encoding(StrEnum):
    """The layout of `StepPayload.plus` and `StepPayload.minus`; see `protocol.activations`."""

    FLOAT16 = "float16"
    INT14_10 = "int14_10"
    INT8 = "int8"  # Never scored. Retries and recorded payloads of releases 0.2.0 to 0.3.1 name it.


class WeightKind(StrEnum):
    """The two sets of weights that each version of the back has."""

    AVERAGE = "average"  # The running average of the live weights, which is usually more accurate.
    LIVE = "live"  # Those on which steps are scored. They contain the whole update of every acked step.


class StepPayload(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Both perturbed passes of one step, as little-endian arrays.

    A note with tokens t1..tn has inputs (end-of-text, t1..tn) and labels (t1..tn, end-of-text).
    Positions restart at 0 in each note, and attention does not cross notes.
    """

    note_lengths: bytes  # uint16 [note_count]; the sum is token_count
    labels: bytes  # int32 [token_count]
    plus: bytes  # One row per token.
    minus: bytes  # One row per token.
    encoding: Encoding = Encoding.FLOAT16
    unseen_token_count: int = 0  # This many leading tokens belong to notes on their first pass.
    # Devices of release 0.3.1 send this instead of note_keys. It becomes the end of the payload hash.
    pass_marker: bytes = b""
    # Empty, or opaque 8-byte keys: one for each note, then any others. The pool stores them with the step.
    note_keys: bytes = b""

    @property
    def token_count(self) -> int:
        return len(self.labels) // 4


class BeginRequest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    job_id: str
    base_digest: str  # Identifies the base front that the device holds.
    device_id: str
    sequence: int
    chain_hash: bytes  # Covers the acks with sequences 1 to sequence - 1.
    last_ticket: bytes = b""  # Of the device's latest grant. It lets a pool notice that it was rolled back.


class SubmitRequest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    ticket: bytes  # Opaque; binds the job, device, sequence, chain hash and version.
    payload: StepPayload
    requests_next_grant: bool = False  # Asks for `Ack.next_grant`.


class HistoryRequest(msgspec.Struct, frozen=True, kw_only=True):
    """Asks for the caller's acks with sequence > after_sequence, newest page first."""

    job_id: str
    after_sequence: int
    cursor: int | None = None
    last_ticket: bytes = b""  # As in `BeginRequest`.
    includes_note_keys: bool = False  # Asks for `HistoryPage.note_keys`.


class PredictRequest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    job_id: str
    activations: bytes  # float16 [token_count, hidden_size] of one unfinished note
    weights: WeightKind | None = None  # None selects those of the pin, or else the average.
    last_ticket: bytes = b""  # As in `BeginRequest`.


class EnrollRequest(msgspec.Struct, frozen=True, kw_only=True):
    """Its bearer token is an enrollment token."""

    serial_number: str
    secret: bytes  # Random, and the same in each retry.


class RenewRequest(msgspec.Struct, frozen=True, kw_only=True):
    secret: bytes


class IssuedCredential(msgspec.Struct, frozen=True, kw_only=True, tag="credential"):
    id: str
    site: str
    token: str
    generation: int


class Grant(msgspec.Struct, frozen=True, kw_only=True, tag="grant"):
    seed: int
    ticket: bytes
    version: int
    upload_url: str | None  # None selects the server that answered.
    server_list_hash: int  # Opaque; changes with `JobDescription.server_urls`.
    ack_timeout_seconds: float  # The shortest timeout of `submit` that suits the pool's rounds.
    heartbeat_seconds: float  # With `Prefer: processing`, the longest wait for a `102` or the response.
    lifetime_seconds: (
        float  # An upload that starts within this time of the grant is not expected to be stale.
    )
    encodings: tuple[str, ...]  # Those that the pool accepts. Clients skip unknown names.
    note_secret: bytes = b""  # See `mask_note_keys`. A pool without it stores no note keys.
    # Without it, devices of release 0.3.1 send shorter markers, from which a replacement repeats passes.
    max_pass_marker_size_bytes: int = MAX_PASS_MARKER_SIZE_BYTES


class Ack(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="ack"):
    sequence: int
    step_number: int
    seed: int
    scalar: float  # A float32 value: (loss_plus - loss_minus) / (2 * epsilon), with per-token mean losses.
    scored_version: int
    staleness: int
    payload_hash: bytes
    # The grant of sequence + 1, if `submit` asked for it and the pool has capacity. Never stored.
    next_grant: Grant | None = None


class HistoryPage(msgspec.Struct, frozen=True, kw_only=True, tag="history"):
    acks: list[Ack]  # Ascending sequences.
    next_cursor: int | None  # Selects the next older page; None on the oldest.
    chain_hash: bytes | None = None  # On the newest page only: covers all acks of the device in the pool.
    note_keys: list[bytes] | None = None  # If requested: the committed `StepPayload.note_keys` of each ack.
    note_secret: bytes = b""  # With note_keys: that of the device's grants.


class Prediction(msgspec.Struct, frozen=True, kw_only=True, tag="prediction"):
    token_id: int
    version: int
    weights: WeightKind = WeightKind.AVERAGE
    is_pinned: bool = False  # Whether version is that of an operator's pin, instead of the latest one.


class BundleFile(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    size_bytes: int
    sha256: str


class JobDescription(msgspec.Struct, frozen=True, kw_only=True, tag="job"):
    protocol_version: int
    job_id: str
    bundle_files: list[BundleFile]
    server_urls: list[str]


class RefusalCause(StrEnum):
    OVERLOADED = "overloaded"
    RATE_LIMITED = "rate_limited"
    STALE = "stale"  # The retry needs a new ticket and new forward passes.
    UNAVAILABLE = "unavailable"
    PAUSED = "paused"
    FINISHED = "finished"  # The token budget is spent; the operator may extend it.


class Refusal(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="refusal"):
    """A valid request that may succeed later. An earlier attempt of the step may still commit."""

    cause: RefusalCause
    retry_after_seconds: float
    unavailable_urls: tuple[str, ...] = ()  # Other servers that probably refuse as `unavailable` too.
    message: str = ""  # Operator API only: the reason, if the server knows one.


class RejectionCause(StrEnum):
    MALFORMED = "malformed"
    INVALID_PAYLOAD = "invalid_payload"  # The device reuses the sequence with other notes.
    INVALID_TICKET = "invalid_ticket"
    UNAUTHORIZED = "unauthorized"
    REVOKED = "revoked"
    WRONG_JOB = "wrong_job"
    WRONG_BASE = "wrong_base"
    BEHIND = "behind"  # The device downloads its history and replays it.
    DIVERGED = "diverged"  # The device's list is not a prefix of the pool's.
    ENROLLMENT_EXPIRED = "enrollment_expired"
    ENROLLMENT_REVOKED = "enrollment_revoked"
    ENROLLMENT_EXHAUSTED = "enrollment_exhausted"
    DEVICE_ID_IN_USE = "device_id_in_use"
    CONFLICT = "conflict"  # Operator API only: another command has set the same value.


class Rejection(msgspec.Struct, frozen=True, kw_only=True, tag="rejection"):
    """A request that cannot succeed unchanged."""

    cause: RejectionCause
    message: str
