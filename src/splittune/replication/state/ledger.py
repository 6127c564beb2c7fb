"""The replicated state other than the weights: sessions, counters, job control and enrollments.

Every member applies the same encoded updates in the same order, so ledgers of one version are equal
byte for byte.
"""

from collections import deque
from collections.abc import Iterator, Set

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.common.isolation import isolate_failure
from splittune.protocol.access import AccessRules
from splittune.protocol.arithmetic import Arithmetic, ArithmeticHistory
from splittune.protocol.control import Command, JobControl, RevertWeights
from splittune.protocol.enrollment import EnrollmentCommand
from splittune.protocol.identifiers import extend_chain_hash
from splittune.protocol.messages import Ack, Rejection, RejectionCause
from splittune.protocol.steering import Revert, SettingChange
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords, build_ack, get_parent_versions
from splittune.protocol.stored_steps import EXTENSION_DTYPE, NOTE_KEY_DTYPE, StoredSteps
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.history_files import compute_key_offsets
from splittune.replication.state.branch_tags import BranchTags
from splittune.replication.state.control_state import ControlState
from splittune.replication.state.encoded_pieces import append_binary, insert_binary
from splittune.replication.state.enrollments import Enrollments
from splittune.replication.state.session_table import SESSION_DTYPE, SESSION_POSITION, Sessions, SessionTable
from splittune.replication.state.statistics import TrainingStatistics

_MAX_UNFLUSHED_ROUND_COUNT = 64  # A disk that lags further copies the earlier records from its peers.
# NumPy copies a structured record field by field, and an unstructured one at once.
_RAW_SESSION_DTYPE = np.dtype(
    [(name, f"V{SESSION_DTYPE[name].itemsize}") for name in ("record", "chain_hash")]
)
_IMPORTED_SESSION_COUNT = 16_384  # Between two pauses of `iterate_import`.


class LedgerUpdate(msgspec.Struct, frozen=True):
    sessions: bytes  # SESSION_DTYPE rows of the round's steps, by step number.
    commands: list[Command]
    observations: list[bytes] = []  # Results of `encode_observations`, in the order of sessions.
    arithmetics: list[Arithmetic] = []  # See `collapse_arithmetics`. Empty if they have not changed.
    generated_token_count: int = 0  # Of the round's steps from rehearsal. Absent before release 0.3.1.
    # The following are absent before release 0.4.0.
    branch_tag: int = 0  # Of the round's steps.
    note_key_counts: bytes = b""  # uint16, in the order of sessions.
    note_keys: bytes = b""


class _Summary(msgspec.Struct, kw_only=True):
    version: int = 0
    step_count: int = 0
    token_count: int = 0
    update_count: int = 0
    encoded_control: bytes = b""  # Set only in an exported state.
    budget_changes: list[tuple[int, int]]
    arithmetic_history: ArithmeticHistory = ArithmeticHistory()
    generated_token_count: int = 0
    setting_changes: tuple[SettingChange, ...] | msgspec.UnsetType = msgspec.UNSET  # Keeps old digests.
    reverts: tuple[Revert, ...] | msgspec.UnsetType = msgspec.UNSET


class _State(msgspec.Struct, array_like=True):
    summary: _Summary
    sessions: memoryview
    statistics: bytes = b""  # Absent in release 0.1.0.
    branch_tags: bytes = b""  # This and the following are absent before release 0.4.0.
    last_steps: bytes = b""  # Sessions have neither keys nor tags.
    enrollments: memoryview = memoryview(b"")


class Ledger:
    def __init__(self, job_id: str, token_budget: int, access_rules: AccessRules | None = None) -> None:
        self.job_id = job_id
        rules = access_rules or AccessRules()
        control = JobControl(
            token_budget=token_budget,
            revoked_device_ids=rules.revoked_device_ids,
            site_steps_per_second=rules.site_steps_per_second,
            is_access_unconfirmed=not rules.is_confirmed,
        )
        self.last_steps = StoredSteps.from_bytes()  # Of the last round that had any.
        # Consecutive rounds that end with that one. `StepHistory` removes those that it has made durable.
        self.unflushed_rounds: deque[StoredSteps] = deque(maxlen=_MAX_UNFLUSHED_ROUND_COUNT)
        self.statistics = TrainingStatistics()  # Lacks the rounds since the last `update_statistics`.
        self._unobserved_rounds: list[tuple[StepRecords, list[bytes]]] = []
        self._summary = _Summary(budget_changes=[(0, token_budget)])
        self._control = ControlState(msgspec.msgpack.encode(control, order="deterministic"))
        self._sessions = SessionTable()
        self._branch_tags = BranchTags()
        self.enrollments = Enrollments(self._has_steps, rules.enrollments or b"")

    @property
    def last_records(self) -> StepRecords:
        return self.last_steps.records

    @property
    def control(self) -> JobControl:
        return self._control.control

    @property
    def revoked_device_keys(self) -> Set[int]:
        return self._control.revoked_device_keys

    @property
    def version(self) -> int:
        return self._summary.version

    @property
    def step_count(self) -> int:
        return self._summary.step_count

    @property
    def token_count(self) -> int:
        return self._summary.token_count

    @property
    def generated_token_count(self) -> int:
        """The part of token_count that is from rehearsal."""
        return self._summary.generated_token_count

    @property
    def update_count(self) -> int:
        """The number of committed rounds that contained a step."""
        return self._summary.update_count

    @property
    def budget_changes(self) -> list[tuple[int, int]]:
        """Each token budget, preceded by the first scored_version to which it applied."""
        return self._summary.budget_changes

    @property
    def setting_changes(self) -> tuple[SettingChange, ...]:
        return self._summary.setting_changes or ()

    @property
    def reverts(self) -> tuple[Revert, ...]:
        return self._summary.reverts or ()

    @property
    def arithmetic_history(self) -> ArithmeticHistory:
        return self._summary.arithmetic_history

    @property
    def device_count(self) -> int:
        return len(self._sessions)

    @property
    def uploading_device_count(self) -> int:
        """The part of device_count that is not from rehearsal. Exact after `update_statistics`."""
        return self.device_count - self.statistics.generated_device_count

    @property
    def is_finished(self) -> bool:
        return self.token_count - self.generated_token_count >= self.control.token_budget

    def get_sessions(self, device_keys: npt.NDArray[np.uint64]) -> Sessions:
        """Return each device's session; all zeros for a device with no committed step."""
        return self._sessions.get_sessions(device_keys)

    def get_last_record(self, device_key: int) -> np.void | None:
        record: np.void = np.frombuffer(self._sessions.get_session(device_key), STEP_RECORD_DTYPE, 1)[0]
        return record if record["sequence"] else None

    def _has_steps(self, device_key: int) -> bool:
        return self.get_last_record(device_key) is not None

    def has_foreign_tag(self, steps: StoredSteps) -> npt.NDArray[np.bool_]:
        """Return whether another history has committed each step. Unknown, and False, after step_count."""
        is_foreign: npt.NDArray[np.bool_] = steps.step_numbers <= self.step_count
        is_foreign &= steps.extensions["branch_tag"] != self._branch_tags.get_tags(steps.step_numbers)
        return is_foreign

    def find_foreign_steps(self, steps: StoredSteps) -> StoredSteps:
        """Return the steps of another history. Their devices' last steps reveal some of the untagged ones."""
        steps = steps.select_steps(steps.step_numbers <= self.step_count)
        records = steps.records
        last = self.get_sessions(records["device_key"])["record"]
        is_equal = np.array([a.tobytes() == b.tobytes() for a, b in zip(records, last, strict=True)], bool)
        is_ancestor = np.where(
            last["sequence"] == records["sequence"] + 1,
            last["previous_step_number"] == records["step_number"],
            (last["sequence"] > records["sequence"])
            & (last["previous_step_number"] > records["step_number"]),
        )
        return steps.select_steps(self.has_foreign_tag(steps) | ~(is_equal | is_ancestor))

    def check_sequence(self, device_key: int, sequence: int, chain_hash: bytes) -> Ack | Rejection | None:
        """Return None for the device's next step, and the original ack for a retry of its last one.

        DIVERGED is final only if this ledger was current after the request arrived.
        """
        session = self._sessions.get_session(device_key)
        _, last_sequence, last_chain_hash = SESSION_POSITION.unpack(session)
        if sequence == last_sequence + 1 and chain_hash == last_chain_hash:
            return None
        if sequence == last_sequence > 0:
            ack = build_ack(self.job_id, np.frombuffer(session, STEP_RECORD_DTYPE, 1)[0])
            if extend_chain_hash(chain_hash, ack.seed, ack.scalar) == last_chain_hash:
                return ack
        if sequence < last_sequence:
            cause, reason = RejectionCause.BEHIND, "download the history and replay it"
        else:
            cause, reason = RejectionCause.DIVERGED, "the device's acked list is not a prefix of the pool's"
        return Rejection(cause=cause, message=f"sequence={sequence}, last_sequence={last_sequence}: {reason}")

    def apply_update(self, encoded_update: Buffer) -> StepRecords:
        """Advance by one committed round and return its step records. Acks wait for this call."""
        update = msgspec.msgpack.decode(encoded_update, type=LedgerUpdate)
        sessions = np.frombuffer(update.sessions, SESSION_DTYPE)
        records: StepRecords = sessions.view(_RAW_SESSION_DTYPE)["record"].copy().view(STEP_RECORD_DTYPE)
        summary = self._summary
        if update.arithmetics:
            history = summary.arithmetic_history
            summary.arithmetic_history = history.append_assignment(summary.version, update.arithmetics)
        summary.version += 1
        if len(records):
            self._sessions.store_sessions(sessions)
            self._branch_tags.append_steps(summary.step_count + 1, update.branch_tag)
            self.last_steps = self._build_steps(records, update)
            self.unflushed_rounds.append(self.last_steps)
            self._unobserved_rounds.append((records, update.observations))
            summary.step_count += len(records)
            summary.token_count += int(records["token_count"].sum())
            summary.generated_token_count += update.generated_token_count
            summary.update_count += 1
        old_values = self.control.get_setting_values()
        for command in update.commands:
            if isinstance(command, EnrollmentCommand):
                self.enrollments.apply_command(command, summary.version)
            else:
                self._control.apply_command(command, summary.version)
            if isinstance(command, RevertWeights):
                summary.reverts = (*self.reverts, command.build_record(summary.version, summary.step_count))
        if self.control.token_budget != summary.budget_changes[-1][1]:
            summary.budget_changes.append((summary.version, self.control.token_budget))
        for name, value in self.control.get_setting_values().items():
            if value != old_values.get(name):
                summary.setting_changes = (*self.setting_changes, SettingChange(summary.version, name, value))
        return records

    def _build_steps(self, records: StepRecords, update: LedgerUpdate) -> StoredSteps:
        """records directly follow last_steps."""
        extensions, previous = np.zeros(len(records), EXTENSION_DTYPE), self.last_steps.extensions[-1:]
        extensions["branch_tag"] = update.branch_tag
        if update.note_keys:
            extensions["note_key_count"] = np.frombuffer(update.note_key_counts, "<u2")
        previous_end = int((previous["note_key_offset"] + previous["note_key_count"]).sum())
        extensions["note_key_offset"] = compute_key_offsets(
            self.step_count + 1, extensions["note_key_count"], previous_end
        )
        return StoredSteps(records, extensions, np.frombuffer(update.note_keys, NOTE_KEY_DTYPE))

    def update_statistics(self) -> None:
        """Add the applied rounds to statistics. A round whose addition fails is left out."""
        rounds, self._unobserved_rounds = self._unobserved_rounds, []
        for records, observations in rounds:
            with isolate_failure("adding a round to the training statistics"):
                statistics = self.statistics.copy()
                statistics.add_round(records, observations)
                self.statistics = statistics

    def export_state(self) -> bytes:
        return b"".join(self.list_state_buffers())

    def list_state_buffers(self) -> list[Buffer]:
        """Return `export_state` in pieces. They are valid until the next change of the ledger."""
        self.update_statistics()
        summary = msgspec.structs.replace(self._summary, encoded_control=self._control.encode_control())
        state = _State(summary, memoryview(b""))
        state.branch_tags, state.last_steps = self._branch_tags.content, self.last_steps.encode()
        with isolate_failure("exporting the training statistics"):
            state.statistics = self.statistics.export_state()
        head, *pieces = append_binary(msgspec.msgpack.encode(state), self.enrollments.list_state_buffers())
        sessions_offset = 1 + len(msgspec.msgpack.encode(summary))  # After the array's first byte.
        return [*insert_binary(bytes(head), sessions_offset, [self._sessions.get_bytes()]), *pieces]

    def import_state(self, state: Buffer) -> None:
        """Replace the contents with the result of export_state."""
        for _ in self.iterate_import(state):
            pass

    def iterate_import(self, state: Buffer) -> Iterator[None]:
        """Like import_state, with pauses in a large table. The ledger changes only after the last pause."""
        decoded = msgspec.msgpack.decode(state, type=_State)
        sessions, table = np.frombuffer(decoded.sessions, SESSION_DTYPE), SessionTable()
        for start in range(0, len(sessions), _IMPORTED_SESSION_COUNT):
            if start:
                yield
            table.store_sessions(sessions[start : start + _IMPORTED_SESSION_COUNT])
        enrollments = Enrollments(self._has_steps)
        yield from enrollments.iterate_import(decoded.enrollments)
        self._summary, self.statistics, self._unobserved_rounds = decoded.summary, TrainingStatistics(), []
        with isolate_failure("importing the training statistics"):
            self.statistics = TrainingStatistics(decoded.statistics)
        self._control, self._summary.encoded_control = ControlState(self._summary.encoded_control), b""
        self._sessions = table
        self._branch_tags = BranchTags(decoded.branch_tags)
        self.enrollments = enrollments
        self.last_steps = (
            StoredSteps.decode(decoded.last_steps) if decoded.last_steps else _find_last_steps(sessions)
        )
        self.unflushed_rounds.clear()
        self.unflushed_rounds.extend([self.last_steps] if len(sessions) else [])

    def compute_digest(self) -> bytes:
        summary = msgspec.msgpack.encode(self._summary) + self._branch_tags.content
        summary += self.enrollments.compute_digest()
        return compute_checksum(summary + self._control.compute_digest() + self._sessions.compute_digest())


def _find_last_steps(sessions: Sessions) -> StoredSteps:
    """Return the last round of a state from before release 0.4.0."""
    versions = get_parent_versions(sessions["record"])
    records = sessions["record"][versions == versions.max(initial=0)]
    return StoredSteps.from_bytes(records[np.argsort(records["step_number"])].tobytes())
