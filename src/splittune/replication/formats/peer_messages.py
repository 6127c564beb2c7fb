"""Headers of the messages between members. Tensors and other large values travel as the body."""

import math
from enum import IntEnum

import msgspec

from splittune.engine.interface import RoundProgress
from splittune.protocol.arithmetic import Arithmetic
from splittune.protocol.control import Command, RevertWeights
from splittune.replication.formats.ancestry import CommitId
from splittune.replication.formats.log_coverage import LogCoverage
from splittune.replication.interface import MemberInfo


class HeartbeatRequest(IntEnum):
    NONE = 0
    REPLY = 1  # One heartbeat, unless the recipient already sends them to the sender.
    DIGESTS = 2  # Until the sender's next request, or the peer timeout.
    COMPLETE_DIGEST = 3  # And then further digests.


class Heartbeat(msgspec.Struct, frozen=True, kw_only=True, array_like=True, tag=0):
    info: MemberInfo
    epoch: int
    state_version: int | None  # None while the parts of the replica have different versions.
    reachable_member_ids: frozenset[str]  # Includes the sender. To a relay, empty means unchanged.
    is_eligible: bool  # Caught up, with a working disk and metadata store.
    is_backing_off: bool = False  # Recently evicted; joins only a pool that cannot run without it.
    is_leaving: bool = False
    failed_epoch: int | None = None  # The last epoch in which the sender aborted a round.
    busy_seconds: float = 0.0  # Age of the oldest running disk, model or commit operation.
    waiting_seconds: float | None = None  # Time without progress in the open round; None between rounds.
    missing_data: str = ""  # Describes committed data that the sender needs and cannot reach.
    logged_epoch: int = 0  # The last epoch, from 1, in which the sender's process has logged a round.
    load_report: bytes = b""
    must_copy_history: bool = False  # Or a checkpoint, before it joins. See `HistoryRepair.must_copy`.
    checkpoint_versions: frozenset[int] = frozenset()  # Of its durable copies of the catalog's checkpoints.
    log_coverage: LogCoverage = LogCoverage()
    has_intact_log: bool = False
    peer_timeout_seconds: float = math.inf  # The sender's. Its peers send heartbeats often enough for it.
    unconfirmed_link_ids: frozenset[str] = frozenset()  # Peers that have not answered its `LinkProbe`s.
    awaited_member_ids: frozenset[str] = frozenset()  # Those whose messages its oldest open round needs next.
    revision: int = 0  # Increases whenever one of the fields above changes.
    request: HeartbeatRequest = HeartbeatRequest.NONE


class FieldChange(msgspec.Struct, frozen=True, array_like=True):
    field_index: int  # Of `Heartbeat`.
    value: bytes  # MessagePack.
    member_ids: list[str]


class HeartbeatDigest(msgspec.Struct, frozen=True, kw_only=True, array_like=True, tag=7):
    """The heartbeats that relay has received directly within the peer timeout, and its own."""

    relay: MemberInfo
    sequence: int
    is_complete: bool  # Otherwise it describes the changes since the digest of sequence - 1.
    changes: list[FieldChange]
    removed_ids: list[str]
    ages: dict[str, float]  # In seconds, of the heartbeats that are older than usual.


class Topic(IntEnum):
    """The messages of a round, in the order in which they occur."""

    OPEN = 0  # From the coordinator to all, which then propose.
    PROPOSAL = 1  # To the coordinator, for each batch of steps; value: Proposal.
    ADMISSION = 2  # From the coordinator; value: one `plan.AdmissionResult` byte for each proposed step.
    CLOSE = 3  # From the coordinator to the members that have sent no step count: propose no more.
    TRUNCATE = 4  # Likewise, and drop the steps that have hardly started.
    STEP_COUNT = 5  # To the coordinator; value: how many of its admitted steps the sender computes.
    PLAN = 6  # From the coordinator to all; value: RoundPlan.
    GRADIENT = 7  # To the tile's owner or relay; body: the gradient.
    GRADIENT_SUM = 8  # From a relay to the owner; value: the group; body: the sum of its gradients.
    UPDATE = 9  # From the owner to all; value: UpdateHeader; body: the update, perhaps without its state.
    OPTIMIZER_STATE = 10  # To each member that got an update without it; body: the rest of that update.
    SCORES = 11  # To all, once the previous round is applied; value: MemberScores.
    DURABLE = 12  # To the coordinator; value: the manifest hash.
    COMMITTED = 13  # From the coordinator to all; value: the manifest hash.


class RoundMessage(msgspec.Struct, frozen=True, array_like=True, tag=1):
    epoch: int
    version: int
    topic: Topic
    sender_rank: int
    tile_index: int
    value: bytes


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    identities: bytes  # See `plan.encode_identities`.
    is_open: bool  # Another proposal may follow its admission.
    has_caught_up: bool  # The sender does not need a longer round.
    # Only a member's first proposal of a round has the other fields.
    commands: list[Command] = []
    arithmetic: Arithmetic = Arithmetic()
    late_ranks: list[int] | None = None  # In the sender's last complete round; None if it has reported that.

    @property
    def needs_answer(self) -> bool:
        """If the first proposal does not, its sender's step count is 0."""
        return bool(self.identities) or self.is_open


class RoundPlan(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    step_counts: dict[int, int]  # By rank, ascending, for each member whose proposal the round contains.
    owners: tuple[int, ...]  # The rank that reduces each tile.
    progress: RoundProgress
    commands: list[Command]
    is_size_limited: bool
    late_ranks: list[int]
    arithmetics: tuple[Arithmetic, ...]  # By rank. Only an epoch's first plan has them.
    hold_round_count: int = 64  # The coordinator's; see `DemotionPolicy`.
    relays: tuple[tuple[int, ...], ...] = ()  # By tile and group. Empty without groups; see `exchange.plan`.

    def get_revert(self) -> RevertWeights | None:
        return next((command for command in self.commands if isinstance(command, RevertWeights)), None)

    def list_computing_ranks(self) -> list[int]:
        return [rank for rank, step_count in self.step_counts.items() if step_count]


class UpdateHeader(msgspec.Struct, frozen=True, array_like=True):
    """Describes a whole update, with its optimizer state."""

    size_bytes: int
    checksum: bytes


class StepGroup(msgspec.Struct, frozen=True, array_like=True):
    """The steps that one member scored at one version."""

    rank: int
    version_lag: int
    rows: bytes  # See `plan.group_steps`.
    observations: bytes  # See `encode_observations`.
    note_keys: bytes  # Of all steps, in the order of rows.


class MemberScores(msgspec.Struct, frozen=True, array_like=True):
    state_digest: bytes  # Of the version that the round updates.
    groups: list[StepGroup]


class FetchPart(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """Asks for a PartDelta that takes part from held_version towards target_version."""

    part: int
    held_version: int | None
    target_version: int


class PartDelta(msgspec.Struct, frozen=True, array_like=True):
    """Committed data of one part: its state at base_version if needed, then consecutive updates."""

    base_version: int
    state: memoryview | None
    updates: list[memoryview]


class FetchOptimizerState(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """Asks for some other tiles' states by index; an empty one is damaged. See `stored_optimizer_state`."""

    version: int
    known_tile_indexes: list[int]


class FetchHistory(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """Its answer, like those of `FetchDeviceHistory` and `CompareRecords`, is a `StoredSteps.encode`."""

    first_step_number: int
    count: int


class FetchDeviceHistory(msgspec.Struct, frozen=True, array_like=True, tag=10):
    """Asks for a step and its device's preceding ones in the same segment, newest first."""

    step_number: int
    max_count: int


class FetchHistoryInventory(msgspec.Struct, frozen=True, array_like=True, tag=11):
    segments_to_confirm: list[int]


class FetchManifest(msgspec.Struct, frozen=True, array_like=True, tag=20):
    """Asks for the encoded manifest of a logged round."""

    epoch: int
    version: int


class CompareRecords(msgspec.Struct, frozen=True, array_like=True, tag=21):
    """Asks for those of some steps that the peer's ledger contradicts."""

    steps: bytes  # See `StoredSteps.encode`.


HistoryQuery = FetchHistory | FetchDeviceHistory | FetchHistoryInventory | CompareRecords
Query = FetchPart | FetchOptimizerState | FetchManifest | HistoryQuery


class Request(msgspec.Struct, frozen=True, array_like=True, tag=2):
    request_id: str
    reply_address: str
    query: Query


class Reply(msgspec.Struct, frozen=True, array_like=True, tag=3):
    request_id: str
    is_found: bool


class LinkProbe(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """Has a body as large as a tile's, so that it takes the same connection."""

    sender: MemberInfo
    is_reply: bool


class Replacement(msgspec.Struct, frozen=True, array_like=True, tag=5):
    """Tells a process that the metadata store has another process's registration for its member id."""

    successor: MemberInfo


class HistoryProbe(msgspec.Struct, frozen=True, array_like=True, tag=6):
    """The only message that a server of another history answers, and that no other server answers."""

    probed_address: str
    reply_address: str | None  # None in the reply.


PeerMessage = (
    Heartbeat | HeartbeatDigest | RoundMessage | Request | Reply | LinkProbe | Replacement | HistoryProbe
)


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    history_id: str
    last_commit: CommitId  # Of the sender's record. The sender holds nothing later.
    message: PeerMessage
