"""Types that a `Member` exchanges with the server process that hosts it."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum
from typing import Protocol

import msgspec

from splittune.common.errors import SplittuneError
from splittune.job.training_settings import Schedule
from splittune.protocol.access import AccessRules
from splittune.protocol.durability import DurabilityPolicy
from splittune.protocol.messages import Ack, RefusalCause, Rejection, StepPayload
from splittune.protocol.step_records import StepRecords

StepOutcome = Ack | RefusalCause | Rejection


class PoolUnavailableError(SplittuneError):
    """This member cannot answer now; another member or a later retry may."""


class PoolMismatchError(SplittuneError):
    """The metadata store is behind this member's data, or names another pool or job."""


class MemberInfo(msgspec.Struct, frozen=True, kw_only=True, cache_hash=True):
    member_id: str  # Stable across restarts.
    incarnation: str  # Random for each process start.
    peer_address: str
    url: str
    zone: str = ""


@dataclass(frozen=True, kw_only=True)
class MemberSettings:
    job_id: str
    token_budget: int  # Initial value; afterwards `JobControl` holds it.
    min_round_count: int  # A round admits about token_budget / min_round_count tokens at most.
    max_staleness_versions: int
    min_round_seconds: float  # Minimum period between the starts of two rounds.
    target_round_seconds: float = 0.7  # Scales the time limits for slow members.
    max_stale_fraction: float = 0.0  # See `PoolSettings`.
    schedule: Schedule = Schedule.OPEN_ENDED
    access_rules: AccessRules | None = None  # Initial value, inherited from the previous job.
    min_member_count: int = 2  # 1 only with --single-server. See `PoolRecord.get_required_policy`.
    snapshot_interval_versions: int = 128
    peer_timeout_seconds: float = 0.8  # Silence after which a peer counts as failed.
    lag_timeout_seconds: float = 4.0  # Duration after which one disk or model operation counts as lagging.


@dataclass(frozen=True, kw_only=True, eq=False)
class PendingStep:
    """A validated upload. The member sets outcome, or passes the step to `return_steps`."""

    device_key: int
    sequence: int
    chain_hash: bytes
    ticket_version: int
    payload: StepPayload
    payload_hash: bytes
    outcome: asyncio.Future[StepOutcome]
    site: str = ""
    device_id: str = ""  # This and unix_time, when the upload arrived, are for monitoring.
    unix_time: float = 0.0

    def set_outcome(self, outcome: StepOutcome) -> None:
        """Answer the step, unless it is already answered or its request was cancelled."""
        if not self.outcome.done():
            self.outcome.set_result(outcome)


@dataclass(frozen=True, kw_only=True)
class RoundReport:
    """One committed round, as this member saw it."""

    version: int  # The version that the round produced.
    records: StepRecords  # The steps of all members.
    local_step_count: int
    local_token_count: int
    is_size_limited: bool  # Steps were deferred because of min_round_count.
    compute_seconds: float  # Time that each compute thread worked on this member's steps.
    # Consecutive from `take_steps` to the acks: propose, compute, reduce, persist, commit, apply. Rounds
    # overlap, so the sum can exceed their period.
    phase_seconds: dict[str, float]
    is_demoted: bool = False  # This member delays the pool, so its devices must use other members.
    is_truncated: bool = False  # This member returned admitted steps at the coordinator's deadline.


class StepSource(Protocol):
    """The hosting server's queue of uploads."""

    async def wait_for_steps(self) -> None:
        """Return once the queue holds steps that justify starting a round."""

    def take_steps(self, scored_version: int) -> list[PendingStep]:
        """Remove and return as many steps as this member can compute in one round; possibly none.

        The round that produces scored_version may still be open, so this can precede its `record_round`.
        """

    def take_more_steps(self, max_token_count: int) -> list[PendingStep]:
        """Remove and return further steps for the round of the last `take_steps`, within its limit."""

    def has_backlog(self, round_count: float, taken_token_count: int = 0) -> bool:
        """Return whether the queue and taken_token_count exceed the tokens of round_count full rounds."""

    def refuse_steps(self, cause: RefusalCause) -> None:
        """Remove all steps, and resolve each with cause."""

    def return_steps(self, steps: Sequence[PendingStep]) -> None:
        """Put steps of an aborted, full or truncated round back at the head of the queue."""

    def record_abort(self) -> None:
        """Observe that all open rounds were discarded. The next one may reuse steps without `take_steps`."""

    def record_round(self, report: RoundReport) -> None:
        """Observe a committed round after it is applied."""

    def get_load_report(self) -> bytes:
        """Return a few opaque bytes that heartbeats carry to the other members."""


class MemberState(StrEnum):
    CATCHING_UP = "catching_up"
    COPYING_HISTORY = "copying_history"  # The step history or checkpoints, before it may join.
    JOINING = "joining"
    RECONFIGURING = "regrouping"
    SERVING = "serving"
    LEFT = "left"


class MemberStatus(msgspec.Struct, frozen=True, kw_only=True):
    member_id: str
    pool_id: str
    state: MemberState
    detail: str  # Why the member is not serving, such as which members hold the data that it needs.
    epoch: int
    version: int
    committed_version: int  # This and the next are from the pool record, so the ledger may lag behind them.
    committed_step_count: int
    snapshot_version: int
    members: list[MemberInfo]  # The epoch's members in rank order.
    coordinator_rank: int = 0  # The first member that is not demoted.
    registered_members: list[MemberInfo]  # Every server known to the metadata store, live or not.
    copy_count: int  # Reachable disks that hold the last committed round, for the tile with the fewest.
    policy: DurabilityPolicy  # What the members of an epoch must meet.
    has_full_history: bool
    aborted_round_count: int
