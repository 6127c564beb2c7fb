"""Which steps a round admits, and the rows that record them. No I/O."""

import struct
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from functools import lru_cache
from itertools import accumulate, groupby, pairwise

import numpy as np
import numpy.typing as npt

from splittune.engine.interface import RoundProgress, StepScore
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.protocol.control import Command
from splittune.protocol.identifiers import HASH_SIZE_BYTES, derive_device_key, derive_seed, extend_chain_hash
from splittune.protocol.messages import NOTE_KEY_SIZE_BYTES
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, is_uploaded
from splittune.replication.formats.peer_messages import StepGroup
from splittune.replication.interface import MemberSettings, PendingStep
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.replication.state.session_table import SESSION_DTYPE, SESSION_POSITION
from splittune.replication.state.step_observations import encode_observations

_HASH = f"V{HASH_SIZE_BYTES}"
# A step's device_key, site key, sequence, ticket_version, token_count and chain_hash.
_IDENTITY = struct.Struct(f"<QQqqq{HASH_SIZE_BYTES}s")
_SCORE_DTYPE = np.dtype(
    [
        ("device_key", "<u8"),
        ("sequence", "<u4"),
        ("staleness", "<u2"),
        ("token_count", "<u2"),
        ("scalar", "<f4"),
        ("loss", "<f4"),
        ("payload_hash", _HASH),
        ("chain_hash", _HASH),  # Including this step.
        ("note_key_count", "<u2"),
    ]
)
_MIN_GENERATED_KEY = REHEARSAL_DEVICE_KEYS.start
_MAX_RECORDED_STALENESS = np.iinfo(np.uint16).max
_ORDINARY_STEP_TOKENS = 256  # The default of `device.max_step_tokens`, for which the timeouts are chosen.
_derive_site_key = lru_cache(4_096)(derive_device_key)


class AdmissionResult(IntEnum):
    ADMITTED = 0
    OUT_OF_ORDER = 1
    PAUSED = 2
    FINISHED = 3
    STALE = 4
    DUPLICATE = 5  # This round or an uncommitted earlier one has a step of the same device.
    DEFERRED = 6  # The round is full.
    REVOKED = 7


def estimate_length_ratio(token_count: int) -> float:
    """Return a step's length relative to an ordinary one's, at least 1. Attention costs its square."""
    return max(1.0, token_count / _ORDINARY_STEP_TOKENS)


def encode_identities(steps: Sequence[PendingStep]) -> bytes:
    """Return what the coordinator needs to know about steps in order to admit them."""
    return b"".join(
        _IDENTITY.pack(
            s.device_key,
            _derive_site_key(s.site),
            s.sequence,
            s.ticket_version,
            s.payload.token_count,
            s.chain_hash,
        )
        for s in steps
    )


@dataclass(slots=True)
class _Steps:
    """Lists of integers, which unlike a tuple for each step start no garbage collection."""

    device_keys: list[int] = field(default_factory=list)
    token_counts: list[int] = field(default_factory=list)
    previous_step_numbers: list[int] = field(default_factory=list)  # Of each step's device; 0 for none.

    def count_uploaded_tokens(self, start: int = 0) -> int:
        pairs = zip(self.device_keys[start:], self.token_counts[start:], strict=True)
        return sum([token_count for key, token_count in pairs if key < _MIN_GENERATED_KEY])


class StepSelection:
    """The admitted steps of the round that produces version.

    Methods take the selections of all earlier rounds that ledger lacks, which have no command but a revert.
    """

    def __init__(self, version: int, ledger: Ledger, settings: MemberSettings) -> None:
        self.version = version
        self.is_size_limited = False
        self.token_counts: dict[int, int] = {}  # By rank.
        self._ledger = ledger
        self._settings = settings
        self._steps: dict[int, _Steps] = {}  # By rank.
        self._device_keys: set[int] = set()
        self._uploaded_token_count = 0
        self._previous_step_numbers: list[int] = []  # Of all steps. Set by `close`.

    def admit_steps(self, proposals: Mapping[int, bytes], earlier: Sequence["StepSelection"]) -> list[bytes]:
        """Return the results for each of proposals, which maps ranks to their `encode_identities`.

        Most calls have a few dozen steps, for which array operations are slower than loops (journal/2060).
        """
        ledger, budget = self._ledger, self._ledger.control.token_budget
        # Generated steps spend neither the budget nor the round's share of it.
        remaining_count = budget + ledger.generated_token_count - ledger.token_count
        remaining_count -= sum(selection._uploaded_token_count for selection in earlier)
        values = ledger.control.get_setting_values()
        min_round_count = int(values.get("training.min_round_count", self._settings.min_round_count))
        token_limit = min(max(1, budget // min_round_count), remaining_count)
        results, steps, versions = self._check_steps(
            b"".join(proposals.values()), earlier, is_finished=remaining_count <= 0
        )
        step_counts = [len(proposal) // _IDENTITY.size for proposal in proposals.values()]
        free_count = token_limit - self._uploaded_token_count
        if sum(steps.token_counts) >= free_count or len(set(steps.device_keys)) < len(results):
            # A full round admits the oldest tickets, and alternates between ranks among equally old ones.
            queue_indexes = [index for count in step_counts for index in range(count)]
            order = sorted(range(len(results)), key=lambda index: (versions[index], queue_indexes[index]))
            self._limit_steps(results, steps, order, free_count)
        ranges = list(pairwise(accumulate(step_counts, initial=0)))
        for rank, (start, end) in zip(proposals, ranges, strict=True):
            self._append_steps(rank, steps, [index for index in range(start, end) if not results[index]])
        return [bytes(results[start:end]) for start, end in ranges]

    def count_longest_step_tokens(self, ranks: Iterable[int]) -> int:
        return max((max(self._steps[rank].token_counts, default=0) for rank in ranks), default=0)

    def close(self, step_counts: Mapping[int, int], earlier: Sequence["StepSelection"]) -> RoundProgress:
        """Keep only each rank's leading step_counts[rank] steps, and return the schedule's inputs."""
        for rank, steps in self._steps.items():
            count = step_counts.get(rank, 0)
            self._device_keys.difference_update(steps.device_keys[count:])
            self._uploaded_token_count -= steps.count_uploaded_tokens(count)
            self.token_counts[rank] -= sum(steps.token_counts[count:])
            del steps.device_keys[count:], steps.token_counts[count:], steps.previous_step_numbers[count:]
            self._previous_step_numbers += steps.previous_step_numbers
        return build_round_progress(
            self._settings.schedule,
            self._sum_totals(earlier),
            self._ledger.control.token_budget,
            sum(self.token_counts.values()),
            self._previous_step_numbers,
            self._ledger.control.get_setting_values(),
        )

    def _check_steps(
        self, identities: bytes, earlier: Sequence["StepSelection"], *, is_finished: bool
    ) -> tuple[bytearray, _Steps, list[int]]:
        """Return each step's result if it were the round's next, the steps, and their tickets' versions."""
        ledger, control = self._ledger, self._ledger.control
        max_staleness = min(self._settings.max_staleness_versions, _MAX_RECORDED_STALENESS)
        valid_versions = range(self.version - 1 - max_staleness, self.version)
        paused_keys = {
            _derive_site_key(site) for site, rate in control.site_steps_per_second.items() if rate == 0
        }
        is_paused, revoked_keys = (
            control.is_paused or control.is_access_unconfirmed,
            ledger.revoked_device_keys,
        )
        words = np.frombuffer(identities, "<u8").reshape(-1, _IDENTITY.size // 8)
        steps, results, versions = _Steps(words[:, 0].tolist()), bytearray(), []
        # No device has an ack of an uncommitted round, so its next step cannot have arrived yet.
        duplicate_keys = set[int]().union(
            *(selection._device_keys.intersection(steps.device_keys) for selection in (*earlier, self))
        )
        sessions = SESSION_POSITION.iter_unpack(ledger.get_sessions(words[:, 0]).tobytes())
        for identity, session in zip(_IDENTITY.iter_unpack(identities), sessions, strict=True):
            device_key, site_key, sequence, version, token_count, chain_hash = identity
            last_step_number, last_sequence, last_chain_hash = session
            if device_key in duplicate_keys:
                result = AdmissionResult.DUPLICATE
            elif sequence != last_sequence + 1 or chain_hash != last_chain_hash:
                result = AdmissionResult.OUT_OF_ORDER
            elif device_key in revoked_keys:
                result = AdmissionResult.REVOKED
            elif is_finished:
                result = AdmissionResult.FINISHED
            elif is_paused or site_key in paused_keys:
                result = AdmissionResult.PAUSED
            else:
                result = AdmissionResult.ADMITTED if version in valid_versions else AdmissionResult.STALE
            results.append(result)
            versions.append(version)
            steps.token_counts.append(token_count)
            steps.previous_step_numbers.append(last_step_number)
        return results, steps, versions

    def _limit_steps(
        self, results: bytearray, steps: _Steps, order: list[int], free_token_count: int
    ) -> None:
        """Leave each device its first step in order, and defer the uploads that start past the limit."""
        device_keys = set()
        for index in order:
            if results[index] != AdmissionResult.ADMITTED:
                continue
            if (device_key := steps.device_keys[index]) in device_keys:
                results[index] = AdmissionResult.DUPLICATE
            elif device_key < _MIN_GENERATED_KEY:
                if free_token_count <= 0:
                    results[index], self.is_size_limited = AdmissionResult.DEFERRED, True
                free_token_count -= steps.token_counts[index]
            device_keys.add(device_key)

    def _append_steps(self, rank: int, steps: _Steps, indexes: list[int]) -> None:
        admitted = self._steps[rank] = self._steps.get(rank) or _Steps()
        start = len(admitted.device_keys)
        admitted.device_keys += [steps.device_keys[index] for index in indexes]
        admitted.token_counts += [steps.token_counts[index] for index in indexes]
        admitted.previous_step_numbers += [steps.previous_step_numbers[index] for index in indexes]
        self._device_keys.update(admitted.device_keys[start:])
        self.token_counts[rank] = self.token_counts.get(rank, 0) + sum(admitted.token_counts[start:])
        self._uploaded_token_count += admitted.count_uploaded_tokens(start)

    def _sum_totals(self, earlier: Sequence["StepSelection"]) -> RunningTotals:
        ledger = self._ledger
        if (count := self.version - 1 - ledger.version) != len(earlier):
            raise AssertionError(f"version={self.version} follows {count} open rounds, not {len(earlier)}")
        totals = RunningTotals(
            ledger.token_count, ledger.step_count, ledger.update_count, ledger.device_count
        )
        for selection in earlier:
            totals.add_round(sum(selection.token_counts.values()), selection._previous_step_numbers)
        return totals


def _sum_generated_tokens(steps: npt.NDArray[np.void]) -> int:
    return int(steps["token_count"][~is_uploaded(steps)].sum())


def group_steps(
    job_id: str, parent_version: int, rank: int, steps: Sequence[PendingStep], scores: Sequence[StepScore]
) -> list[StepGroup]:
    """Return the results of one member's steps, each with the device's next chain hash."""
    groups = []
    for lag, pairs in groupby(zip(steps, scores, strict=True), lambda pair: pair[1].version_lag):
        lag_steps, lag_scores = zip(*pairs, strict=True)
        rows = [
            (
                step.device_key,
                step.sequence,
                parent_version - lag - step.ticket_version,
                step.payload.token_count,
                score.scalar,
                score.loss,
                step.payload_hash,
                extend_chain_hash(
                    step.chain_hash, derive_seed(job_id, step.device_key, step.sequence), score.scalar
                ),
                len(step.payload.note_keys) // NOTE_KEY_SIZE_BYTES,
            )
            for step, score in zip(lag_steps, lag_scores, strict=True)
        ]
        observations = encode_observations(lag_steps, lag_scores)
        note_keys = b"".join([step.payload.note_keys for step in lag_steps])
        groups.append(StepGroup(rank, lag, np.array(rows, _SCORE_DTYPE).tobytes(), observations, note_keys))
    return groups


def build_ledger_update(
    groups: Iterable[StepGroup], commands: list[Command], ledger: Ledger, branch_tag: int
) -> LedgerUpdate:
    """Number the steps of the round after ledger. Stale ones are first, so scored versions never decrease."""
    groups = sorted(groups, key=lambda group: (-group.version_lag, group.rank))
    scores = np.frombuffer(b"".join(group.rows for group in groups), _SCORE_DTYPE)
    previous_records = ledger.get_sessions(scores["device_key"])["record"]
    # The coordinator admitted these steps before their parent round committed, and no other member saw that.
    sorted_keys = np.sort(scores["device_key"])
    if (scores["sequence"] != previous_records["sequence"] + 1).any() or (np.diff(sorted_keys) == 0).any():
        raise AssertionError(f"the round after version={ledger.version} repeats or skips a device's step")
    sessions = np.zeros(len(scores), SESSION_DTYPE)
    sessions["chain_hash"] = scores["chain_hash"]
    records = sessions["record"]
    for name in ("device_key", "sequence", "staleness", "token_count", "scalar", "loss", "payload_hash"):
        records[name] = scores[name]
    records["step_number"] = ledger.step_count + 1 + np.arange(len(scores))
    records["previous_step_number"] = previous_records["step_number"]
    step_counts = [len(group.rows) // _SCORE_DTYPE.itemsize for group in groups]
    records["member_rank"] = np.repeat([group.rank for group in groups], step_counts)
    records["version_lag"] = np.repeat([group.version_lag for group in groups], step_counts)
    records["scored_version"] = ledger.version - records["version_lag"].astype(np.int64)
    return LedgerUpdate(
        sessions.tobytes(),
        commands,
        observations=[group.observations for group in groups],
        generated_token_count=_sum_generated_tokens(scores),
        branch_tag=branch_tag if len(scores) else 0,
        note_key_counts=scores["note_key_count"].tobytes(),
        note_keys=b"".join(group.note_keys for group in groups),
    )
