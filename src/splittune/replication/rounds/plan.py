"""Which steps a round admits, and the rows that record them. No I/O."""

from collections.abc import Iterable, Mapping, Sequence, Set
from enum import IntEnum
from functools import lru_cache
from itertools import accumulate, groupby

import numpy as np
import numpy.typing as npt

from splittune.engine.interface import RoundProgress, StepScore
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.protocol.control import Command
from splittune.protocol.identifiers import HASH_SIZE_BYTES, derive_device_key, derive_seed, extend_chain_hash
from splittune.protocol.messages import NOTE_KEY_SIZE_BYTES
from splittune.protocol.step_records import is_uploaded
from splittune.replication.formats.peer_messages import StepGroup
from splittune.replication.interface import MemberSettings, PendingStep
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.replication.state.session_table import SESSION_DTYPE
from splittune.replication.state.step_observations import encode_observations

_HASH = f"V{HASH_SIZE_BYTES}"
_IDENTITY_DTYPE = np.dtype(
    [
        ("device_key", "<u8"),
        ("site_key", "<u8"),
        ("sequence", "<i8"),
        ("ticket_version", "<i8"),
        ("token_count", "<i8"),
        ("chain_hash", _HASH),
    ]
)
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
    rows = [
        (
            s.device_key,
            _derive_site_key(s.site),
            s.sequence,
            s.ticket_version,
            s.payload.token_count,
            s.chain_hash,
        )
        for s in steps
    ]
    return np.array(rows, _IDENTITY_DTYPE).tobytes()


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
        self._identities: dict[int, npt.NDArray[np.void]] = {}  # By rank.
        self._device_keys: set[int] = set()
        self._uploaded_token_count = 0
        self._previous_step_numbers: list[int] = []  # Of each step's device; 0 for none. Set by `close`.

    def admit_steps(self, proposals: Mapping[int, bytes], earlier: Sequence["StepSelection"]) -> list[bytes]:
        """Return the results for each of proposals, which maps ranks to their `encode_identities`."""
        steps = np.frombuffer(b"".join(proposals.values()), _IDENTITY_DTYPE)
        step_counts = [len(proposal) // _IDENTITY_DTYPE.itemsize for proposal in proposals.values()]
        budget = self._ledger.control.token_budget
        # Generated steps spend neither the budget nor the round's share of it.
        remaining_count = budget + self._ledger.generated_token_count - self._ledger.token_count
        remaining_count -= sum(selection._uploaded_token_count for selection in earlier)
        results = self._check_steps(steps, is_finished=remaining_count <= 0)
        # No device has an ack of an uncommitted round, so its next step cannot have arrived yet.
        for selection in (*earlier, self):
            results[_find_indexes(steps["device_key"], selection._device_keys)] = AdmissionResult.DUPLICATE

        # A full round admits the oldest tickets, and alternates between ranks among equally old ones.
        queue_indexes = np.concatenate([np.arange(count) for count in step_counts])
        candidates = np.lexsort((queue_indexes, steps["ticket_version"]))
        candidates = candidates[results[candidates] == AdmissionResult.ADMITTED.value]
        results[candidates] = AdmissionResult.DUPLICATE
        candidates = candidates[np.sort(np.unique(steps["device_key"][candidates], return_index=True)[1])]
        is_counted = is_uploaded(steps)[candidates]
        token_counts = steps["token_count"][candidates] * is_counted
        values = self._ledger.control.get_setting_values()
        min_round_count = int(values.get("training.min_round_count", self._settings.min_round_count))
        token_limit = min(max(1, budget // min_round_count), remaining_count)
        token_limit -= self._uploaded_token_count
        is_within_limit = (np.cumsum(token_counts) - token_counts < token_limit) | ~is_counted
        results[candidates] = np.where(
            is_within_limit, AdmissionResult.ADMITTED.value, AdmissionResult.DEFERRED.value
        )
        self.is_size_limited |= not is_within_limit.all()

        starts = list(accumulate(step_counts[:-1]))
        all_results = np.split(results, starts)
        for rank, rank_steps, rank_results in zip(
            proposals, np.split(steps, starts), all_results, strict=True
        ):
            self._append_steps(rank, rank_steps[rank_results == AdmissionResult.ADMITTED.value])
        return [rank_results.tobytes() for rank_results in all_results]

    def count_longest_step_tokens(self, ranks: Iterable[int]) -> int:
        return max((int(self._identities[rank]["token_count"].max(initial=0)) for rank in ranks), default=0)

    def close(self, step_counts: Mapping[int, int], earlier: Sequence["StepSelection"]) -> RoundProgress:
        """Keep only each rank's leading step_counts[rank] steps, and return the schedule's inputs."""
        identities = self._identities
        self._identities, self._device_keys, self.token_counts, self._uploaded_token_count = {}, set(), {}, 0
        for rank, steps in identities.items():
            self._append_steps(rank, steps[: step_counts.get(rank, 0)])
        sessions = self._ledger.get_sessions(np.fromiter(self._device_keys, np.uint64))
        self._previous_step_numbers = sessions["record"]["step_number"].tolist()
        return build_round_progress(
            self._settings.schedule,
            self._sum_totals(earlier),
            self._ledger.control.token_budget,
            sum(self.token_counts.values()),
            self._previous_step_numbers,
            self._ledger.control.get_setting_values(),
        )

    def _check_steps(self, steps: npt.NDArray[np.void], *, is_finished: bool) -> npt.NDArray[np.uint8]:
        ledger, control = self._ledger, self._ledger.control
        sessions = ledger.get_sessions(steps["device_key"])
        staleness = self.version - 1 - steps["ticket_version"]
        max_staleness = min(self._settings.max_staleness_versions, _MAX_RECORDED_STALENESS)
        paused_keys = {
            _derive_site_key(site) for site, rate in control.site_steps_per_second.items() if rate == 0
        }
        # Later assignments take precedence.
        results = np.full(len(steps), AdmissionResult.ADMITTED, np.uint8)
        results[(staleness < 0) | (staleness > max_staleness)] = AdmissionResult.STALE
        results[_find_indexes(steps["site_key"], paused_keys)] = AdmissionResult.PAUSED
        if control.is_paused or control.is_access_unconfirmed:
            results[:] = AdmissionResult.PAUSED
        if is_finished:
            results[:] = AdmissionResult.FINISHED
        results[_find_indexes(steps["device_key"], ledger.revoked_device_keys)] = AdmissionResult.REVOKED
        results[steps["sequence"] != sessions["record"]["sequence"] + 1] = AdmissionResult.OUT_OF_ORDER
        results[steps["chain_hash"] != sessions["chain_hash"]] = AdmissionResult.OUT_OF_ORDER
        return results

    def _append_steps(self, rank: int, steps: npt.NDArray[np.void]) -> None:
        earlier_steps, token_count = self._identities.get(rank, steps[:0]), int(steps["token_count"].sum())
        self._identities[rank] = np.frombuffer(earlier_steps.tobytes() + steps.tobytes(), _IDENTITY_DTYPE)
        self.token_counts[rank] = self.token_counts.get(rank, 0) + token_count
        self._uploaded_token_count += token_count - _sum_generated_tokens(steps)
        self._device_keys.update(steps["device_key"].tolist())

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


def _find_indexes(keys: npt.NDArray[np.uint64], selected_keys: Set[int]) -> list[int]:
    return [index for index, key in enumerate(keys.tolist()) if key in selected_keys] if selected_keys else []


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
