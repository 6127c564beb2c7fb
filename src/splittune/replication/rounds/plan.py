"""The pure function by which every member selects the same steps for a round."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache
from itertools import accumulate

import numpy as np
import numpy.typing as npt

from splittune.engine.interface import StepScore
from splittune.protocol.identifiers import HASH_SIZE_BYTES, derive_device_key, derive_seed, extend_chain_hash
from splittune.replication.interface import MemberSettings, PendingStep
from splittune.replication.state.ledger import Ledger
from splittune.replication.state.session_table import SESSION_DTYPE

_HASH = f"V{HASH_SIZE_BYTES}"
_IDENTITY_DTYPE = np.dtype(
    [
        ("device_key", "<u8"),
        ("site_key", "<u8"),
        ("sequence", "<i8"),
        ("ticket_version", "<i8"),
        ("token_count", "<i8"),
        ("chain_hash", _HASH),
        ("payload_hash", _HASH),
    ]
)
_SCORE_DTYPE = np.dtype([("scalar", "<f4"), ("loss", "<f4"), ("chain_hash", _HASH)])
_MAX_RECORDED_STALENESS = np.iinfo(np.uint16).max
_derive_site_key = lru_cache(4_096)(derive_device_key)


class Verdict(IntEnum):
    ADMITTED = 0
    OUT_OF_ORDER = 1
    PAUSED = 2
    FINISHED = 3
    STALE = 4
    DUPLICATE = 5
    DEFERRED = 6  # The round is full.
    REVOKED = 7
    DROPPED = 8  # Admitted, but its member truncated the computation.


@dataclass(frozen=True, kw_only=True)
class RoundPlan:
    verdicts: list[npt.NDArray[np.uint8]]  # For each rank, the verdict on each step that it proposed.
    admitted: npt.NDArray[np.void]  # Identities in step-number order: by rank, then as proposed.
    previous_step_numbers: npt.NDArray[np.uint64]  # Of each admitted step's device; 0 for none.

    @property
    def token_count(self) -> int:
        return int(self.admitted["token_count"].sum())

    def get_ranks_with(self, verdict: Verdict) -> list[int]:
        return [rank for rank, verdicts in enumerate(self.verdicts) if verdict.value in verdicts]

    def get_admitted_ranks(self) -> npt.NDArray[np.int64]:
        """Return the rank that proposed each admitted step."""
        counts = [np.count_nonzero(verdicts == Verdict.ADMITTED.value) for verdicts in self.verdicts]
        return np.repeat(np.arange(len(counts)), counts)

    def truncate_steps(self, step_counts: Mapping[int, int]) -> "RoundPlan":
        """Return the plan in which each rank of step_counts has only that many of its admitted steps."""
        all_verdicts = [verdicts.copy() for verdicts in self.verdicts]
        for rank, step_count in step_counts.items():
            indexes = np.flatnonzero(all_verdicts[rank] == Verdict.ADMITTED.value)
            all_verdicts[rank][indexes[step_count:]] = Verdict.DROPPED
        was_admitted = np.concatenate(self.verdicts) == Verdict.ADMITTED.value
        is_kept = np.concatenate(all_verdicts)[was_admitted] == Verdict.ADMITTED.value
        return RoundPlan(
            verdicts=all_verdicts,
            admitted=self.admitted[is_kept],
            previous_step_numbers=self.previous_step_numbers[is_kept],
        )


def encode_identities(steps: Sequence[PendingStep]) -> bytes:
    """Return what the other members need to know about steps in order to plan a round."""
    rows = [
        (
            s.device_key,
            _derive_site_key(s.site),
            s.sequence,
            s.ticket_version,
            s.payload.token_count,
            s.chain_hash,
            s.payload_hash,
        )
        for s in steps
    ]
    return np.array(rows, _IDENTITY_DTYPE).tobytes()


def list_device_keys(identities: bytes) -> list[int]:
    return list(np.frombuffer(identities, _IDENTITY_DTYPE)["device_key"].tolist())


def exclude_duplicates(steps: Sequence[PendingStep], identities: bytes) -> list[PendingStep]:
    """Return the steps whose device key and sequence are not in identities."""
    rows = np.frombuffer(identities, _IDENTITY_DTYPE)
    keys = np.array([step.device_key for step in steps], np.uint64)
    duplicates = set(rows[["device_key", "sequence"]][np.isin(rows["device_key"], keys)].tolist())
    return [step for step in steps if (step.device_key, step.sequence) not in duplicates]


def predict_verdicts(
    proposals: Sequence[bytes],
    rank: int,
    open_plan: RoundPlan | None,
    ledger: Ledger,
    settings: MemberSettings,
) -> list[int]:
    """Return the likely verdicts on the steps of rank, in the round after ledger and open_plan.

    proposals may omit other ranks' steps, which matter only through a duplicate or a full round.
    """
    verdicts = plan_round(proposals, ledger, settings, open_round_count=open_plan is not None).verdicts[rank]
    if open_plan is not None:  # A device has no ack of its step in the open round, so this is a retry.
        device_keys = np.frombuffer(proposals[rank], _IDENTITY_DTYPE)["device_key"]
        verdicts[np.isin(device_keys, open_plan.admitted["device_key"])] = Verdict.OUT_OF_ORDER
    return list(verdicts.tolist())


def select_admitted(steps: Sequence[PendingStep], verdicts: Sequence[int]) -> list[PendingStep]:
    return [step for step, verdict in zip(steps, verdicts, strict=True) if verdict == Verdict.ADMITTED]


def plan_round(
    proposals: Sequence[bytes], ledger: Ledger, settings: MemberSettings, *, open_round_count: int = 0
) -> RoundPlan:
    """Decide on every proposed step. proposals holds each rank's encode_identities result.

    open_round_count rounds that ledger lacks precede this one. Only a prediction has any.
    """
    steps = np.frombuffer(b"".join(proposals), _IDENTITY_DTYPE)
    step_counts = [len(proposal) // _IDENTITY_DTYPE.itemsize for proposal in proposals]
    sessions = ledger.get_sessions(steps["device_key"])
    staleness = ledger.version + open_round_count - steps["ticket_version"]

    # Later assignments take precedence.
    verdicts = np.full(len(steps), Verdict.ADMITTED, np.uint8)
    max_staleness = min(settings.max_staleness_versions, _MAX_RECORDED_STALENESS)
    verdicts[(staleness < 0) | (staleness > max_staleness)] = Verdict.STALE
    control = ledger.control
    paused_keys = {
        _derive_site_key(site) for site, rate in control.site_steps_per_second.items() if rate == 0
    }
    verdicts[_find_indexes(steps["site_key"], paused_keys)] = Verdict.PAUSED
    if control.is_paused or control.is_access_unconfirmed:
        verdicts[:] = Verdict.PAUSED
    if ledger.is_finished:
        verdicts[:] = Verdict.FINISHED
    verdicts[_find_indexes(steps["device_key"], ledger.revoked_device_keys)] = Verdict.REVOKED
    verdicts[steps["sequence"] != sessions["record"]["sequence"] + 1] = Verdict.OUT_OF_ORDER
    verdicts[steps["chain_hash"] != sessions["chain_hash"]] = Verdict.OUT_OF_ORDER

    # A full round admits the oldest tickets, and alternates between ranks among equally old ones.
    queue_indexes = np.concatenate([np.arange(count) for count in step_counts])
    candidates = np.lexsort((queue_indexes, steps["ticket_version"]))
    candidates = candidates[verdicts[candidates] == Verdict.ADMITTED.value]
    verdicts[candidates] = Verdict.DUPLICATE
    candidates = candidates[np.sort(np.unique(steps["device_key"][candidates], return_index=True)[1])]
    token_counts = steps["token_count"][candidates]
    budget = ledger.control.token_budget
    token_limit = min(max(1, budget // settings.min_round_count), budget - ledger.token_count)
    is_within_limit = np.cumsum(token_counts) - token_counts < token_limit
    verdicts[candidates] = np.where(is_within_limit, Verdict.ADMITTED.value, Verdict.DEFERRED.value)

    is_admitted = verdicts == Verdict.ADMITTED.value
    return RoundPlan(
        verdicts=np.split(verdicts, list(accumulate(step_counts[:-1]))),
        admitted=steps[is_admitted],
        previous_step_numbers=sessions["record"]["step_number"][is_admitted],
    )


def _find_indexes(keys: npt.NDArray[np.uint64], selected_keys: Set[int]) -> list[int]:
    return [index for index, key in enumerate(keys.tolist()) if key in selected_keys] if selected_keys else []


def encode_scores(job_id: str, steps: Sequence[PendingStep], scores: Sequence[StepScore]) -> bytes:
    """Return the results of one member's admitted steps, each with the device's next chain hash."""
    rows = []
    for step, score in zip(steps, scores, strict=True):
        seed = derive_seed(job_id, step.device_key, step.sequence)
        rows.append((score.scalar, score.loss, extend_chain_hash(step.chain_hash, seed, score.scalar)))
    return np.array(rows, _SCORE_DTYPE).tobytes()


def build_sessions(plan: RoundPlan, encoded_scores: Sequence[bytes], ledger: Ledger) -> bytes:
    """Number the admitted steps and return their sessions. encoded_scores is in rank order."""
    steps = plan.admitted
    scores = np.frombuffer(b"".join(encoded_scores), _SCORE_DTYPE)
    sessions = np.zeros(len(steps), SESSION_DTYPE)
    sessions["chain_hash"] = scores["chain_hash"]
    records = sessions["record"]
    for name in ("device_key", "sequence", "token_count", "payload_hash"):
        records[name] = steps[name]
    records["scalar"], records["loss"] = scores["scalar"], scores["loss"]
    records["step_number"] = ledger.step_count + 1 + np.arange(len(steps))
    records["previous_step_number"] = plan.previous_step_numbers
    records["scored_version"] = ledger.version
    records["member_rank"] = plan.get_admitted_ranks()
    records["staleness"] = ledger.version - steps["ticket_version"]
    return sessions.tobytes()
