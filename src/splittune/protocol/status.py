"""The pool-wide status document.

"Recent" figures cover about the last minute, or 20 rounds if that is longer. Counters restart at zero
with their server process. Totals, losses, accuracies, outliers and curves are durable.
"""

from enum import StrEnum

import msgspec

from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.steering import Revert, SettingChange


class Distribution(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """A histogram's summary. Quantiles are upper bounds, at most 10% above the exact value."""

    count: int = 0
    mean: float | None = None  # This and the next four are None if count is 0.
    p50: float | None = None
    p90: float | None = None
    p99: float | None = None
    max: float | None = None
    buckets: list[tuple[float, int]] = []  # Ascending (inclusive upper bound, count); empty ones omitted.


class StepMetrics(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """Recent acked steps of one site, one server or the pool."""

    steps_per_second: float
    ack_seconds: Distribution  # From the end of the upload to the ack.
    staleness_versions: Distribution
    staleness_steps: Distribution  # Steps committed between the ticket's version and the scored version.
    staleness_seconds: Distribution  # From the ticket's issue to the start of the round that scored it.


class RequestCounters(msgspec.Struct, kw_only=True):
    acked_step_count: int = 0
    duplicate_count: int = 0  # Retries that were answered with the original ack.
    refusal_counts: dict[str, int] = {}  # By `RefusalCause`.
    rejection_counts: dict[str, int] = {}  # By `RejectionCause`.
    upload_bytes: int = 0
    peer_sent_bytes: int = 0
    disk_written_bytes: int = 0


class CompletionMetrics(msgspec.Struct, kw_only=True):
    """A word takes one search, and a search takes one request for each level of its tree of rows."""

    core_limit: float = 0.0
    core_seconds: float = 0.0
    search_count: int = 0
    request_count: int = 0  # Answered ones.
    request_seconds: float = 0.0  # Their total time in this server.
    refusal_count: int = 0
    cache_miss_count: int = 0
    batch_count: int = 0
    row_count: int = 0  # Of the answered requests.
    computed_row_count: int = 0  # The others came from the cache.
    cache_bytes: int = 0


class ServerMetrics(msgspec.Struct, frozen=True, kw_only=True):
    epoch: int | None  # This, snapshot_version and copy_count are None until it has read the pool's record.
    version: int
    snapshot_version: int | None
    copy_count: int | None
    has_full_history: bool  # It has copied its share of the step history, and no step is missing.
    # Steps that no server it reaches holds. None until this server has copied its share of the others.
    missing_step_count: int | None = None
    # The fewest copies of any other step, at most 3. None if this server has had no reason to count them.
    history_copy_count: int | None = None
    has_pinned_checkpoint: bool = False  # It has a durable copy of the checkpoint that is pinned.
    aborted_round_count: int
    thread_count: int
    precision: str  # Of the forward products: "int16" or "float32".
    uptime_seconds: float
    resident_bytes: int
    connection_count: int
    queued_step_count: int
    round_token_budget: int
    compute_tokens_per_second: float
    steps_per_second: float  # Recent steps that this server computed.
    phase_seconds: dict[str, float]  # Recent mean of each round phase.
    max_event_loop_lag_seconds: float  # Recent.
    counters: RequestCounters
    completions: CompletionMetrics = msgspec.field(default_factory=CompletionMetrics)


class ServerStatus(msgspec.Struct, frozen=True, kw_only=True):
    member_id: str
    url: str
    zone: str
    release: str = ""  # Empty if the server has never reported it.
    state: str  # A `MemberState`, "draining", "stopped" or "unreachable".
    detail: str  # Why the server is not serving.
    is_coordinator: bool
    figures: ServerMetrics | None  # None if stopped or unreachable.


class FirstPassMetrics(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """The live model on the latest notes that it had not seen. They omit the steps of outlying devices."""

    loss: float
    accuracy: float  # Percent of next tokens.
    token_count: int  # All first-pass tokens so far.
    best_loss: float | None  # The minimum of loss; None until there are enough tokens.
    trimmed_loss: float | None = None  # During a rise, the least risen loss without one of 8 device groups.
    trimmed_best_loss: float | None = None  # Its minimum before the rise, and at most best_loss.
    repeated_loss: float | None  # Of the latest notes on a later pass.
    age_seconds: float  # Since the last first-pass token.
    age_versions: int


class OutlyingDevice(msgspec.Struct, frozen=True, kw_only=True):
    """A device whose steps keep scoring worse than a uniform guess, and far worse than its site's."""

    device_id: str
    site: str
    step_count: int  # Such steps.
    loss: float  # Their mean.
    age_seconds: float  # Since the last one.


class SiteStatus(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    site: str
    limit_steps_per_second: float | None  # 0: paused.
    acked_step_count: int = 0
    acked_token_count: int = 0
    refusal_count: int
    recent_loss: float | None = None  # Of its latest tokens, however old.
    loss_age_seconds: float | None = None
    initial_loss: float | None = None  # Of its first tokens.
    first_pass: FirstPassMetrics | None = None
    is_outlying: bool = False  # Most of its steps keep scoring worse than a uniform guess.
    recent: StepMetrics


class LossPoint(msgspec.Struct, frozen=True, kw_only=True):
    """A mean over consecutive steps that end at step_number."""

    step_number: int
    version: int
    loss: float
    scalar_rms: float
    median_loss: float  # Over the devices' means.
    device_count: int


class HeldoutPoint(msgspec.Struct, frozen=True, kw_only=True):
    """The base front and the back at version, on the operator's held-out text."""

    step_number: int
    version: int
    loss: float
    accuracy: float | None = None  # Percent. This and unix_time are absent in points of release 0.1.0.
    unix_time: float = 0.0


class TrainingHealth(msgspec.Struct, frozen=True, kw_only=True):
    loss: float | None
    loss_age_seconds: float | None = None  # Also the age of learning_rate and of the scalar figures.
    first_pass: FirstPassMetrics | None = None
    heldout_loss: float | None
    heldout_accuracy: float | None = None
    heldout_age_seconds: float | None = None
    heldout_age_versions: int | None = None
    learning_rate: float | None = None  # Of the blocks' matrices, for a round as large as the last.
    scalar_rms: float | None
    scalar_agreement: float | None  # Rank correlation of scalars with the gradient at the cut.
    outlying_device_count: int | None = 0  # Without revoked devices.
    outlying_devices: list[OutlyingDevice] = []  # At most 100 of them, with the most such steps first.
    loss_curve: list[LossPoint]
    heldout_curve: list[HeldoutPoint]


class WarningKind(StrEnum):
    STALL = "stall"
    DIVERGENCE = "divergence"
    REGRESSION = "regression"
    OVERFITTING = "overfitting"
    OUTLYING_DEVICE = "outlying_device"
    OUTLYING_SITE = "outlying_site"
    SHARED_CREDENTIAL = "shared_credential"
    MANY_REFUSALS = "many_refusals"
    SITE_PAUSED = "site_paused"
    NOISY_SCALARS = "noisy_scalars"
    ROUND_SIZE_LIMITED = "round_size_limited"
    SERVER_DOWN = "server_down"
    POLICY_UNMET = "policy_unmet"
    LOW_COPY_COUNT = "low_copy_count"
    LOW_HISTORY_COPY_COUNT = "low_history_copy_count"
    LOW_CHECKPOINT_COPY_COUNT = "low_checkpoint_copy_count"
    MISSING_HISTORY = "missing_history"
    MISSING_CHECKPOINT = "missing_checkpoint"
    OVERDUE_CHECKPOINT = "overdue_checkpoint"
    ACCESS_UNCONFIRMED = "access_unconfirmed"
    ROLLBACK = "rollback"


class PoolWarning(msgspec.Struct, frozen=True):
    kind: WarningKind
    message: str


class JobState(StrEnum):
    TRAINING = "training"
    PAUSED = "paused"
    FINISHED = "finished"
    UNAVAILABLE = "unavailable"  # The server is not serving.


class CheckpointStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The fields of a `SavedCheckpoint`, and two more."""

    version: int
    sha256: str
    step_count: int | None
    unix_time: float | None
    generation: int | None
    name: str
    is_pinned: bool  # By an operator.
    holder_ids: list[str]  # The reachable servers with a durable copy.


class PoolStatus(msgspec.Struct, frozen=True, kw_only=True):
    job_id: str
    pool_id: str
    state: JobState
    pool_state: JobState  # Of the server that supplied the totals; a serving one if any is reachable.
    # The next three and copy_count are None, and pool_id is empty, until a server has read the pool's record.
    epoch: int | None
    version: int | None
    step_count: int | None
    # The next six are None, and sites is empty, if no reachable server has the ledger of version.
    token_count: int | None
    generated_token_count: int | None = 0  # The part of token_count that does not spend the budget.
    token_budget: int | None
    device_count: int | None  # Devices with at least one acked step.
    revoked_device_count: int | None
    pinned_checkpoint: PinnedCheckpoint | None
    checkpoints: list[CheckpointStatus] = []  # By ascending version. Empty if token_count is None.
    changed_settings: list[SettingChange] = []  # The last change of each, by name. Likewise.
    reverts: list[Revert] = []  # By ascending version. Likewise.
    max_staleness_versions: int
    copy_count: int | None
    # The durability policy: the pool refuses steps while it has fewer members, or members in fewer zones.
    min_copy_count: int | None = None
    min_zone_count: int | None = None
    # If steps are missing from the history: the servers, also stopped ones, that are known to lack them.
    gap_confirming_member_ids: list[str] = []
    serving_server_count: int
    tokens_per_second: float
    rounds_per_second: float
    phase_seconds: dict[str, float]  # Recent mean over rounds and servers.
    recent: StepMetrics
    counters: RequestCounters  # Summed over the reachable servers.
    health: TrainingHealth
    warnings: list[PoolWarning]
    servers: list[ServerStatus]
    sites: list[SiteStatus]


def count_missing_steps(status: PoolStatus) -> int:
    """Return the lowest missing_step_count that a server reports, or 0 if none reports one."""
    counts = (server.figures.missing_step_count for server in status.servers if server.figures)
    return min((count for count in counts if count is not None), default=0)
