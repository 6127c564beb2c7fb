"""Deep mode: recomputes every round from the devices' payloads, and compares bits.

Muon amplifies rounding differences until they exceed the effect of one lost gradient, so no tolerance
separates a correct run from a faulty one (journal/0070). The reference therefore repeats the pool's
arithmetic exactly: the same batches, the same order of summation, and each member's instructions.
"""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.engine.interface import RoundProgress
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.engine.rehearsal.teacher import StepOrigin
from splittune.job.settings import JobDirectory
from splittune.operations.verification.device_evidence import DeviceEvidence
from splittune.operations.verification.executors import load_verification_engine
from splittune.operations.verification.pool_evidence import PoolEvidence
from splittune.operations.verification.read_recorder import ReadRecord
from splittune.operations.verification.reference import Batch, Reference, Scores
from splittune.operations.verification.report import Findings, Violation
from splittune.protocol.activations import SUPPORTED_ENCODINGS
from splittune.protocol.arithmetic import Arithmetic
from splittune.protocol.events import read_payload
from splittune.protocol.identifiers import hash_payload
from splittune.protocol.messages import StepPayload, WeightKind
from splittune.protocol.steering import Revert, get_setting_values
from splittune.protocol.step_records import (
    REHEARSAL_DEVICE_KEYS,
    StepRecords,
    get_parent_versions,
    is_uploaded,
)

_UNRECORDED_ARITHMETIC = Arithmetic(software="splittune 0.1.0")
_MAX_DIAGNOSED_STEP_COUNT = 64  # Identifying a faulty step costs two rounds per step of its round.


class _UnusablePayloadError(Exception):
    """A round cannot be recomputed. The message names the step and the remedy."""


@dataclass(frozen=True)
class _Round:
    steps: StepRecords
    batches: list[Batch]  # One per member that had steps, in rank order.
    progress: RoundProgress
    arithmetics: list[Arithmetic]  # See `collapse_arithmetics`.

    @property
    def parent_version(self) -> int:
        return int(get_parent_versions(self.steps[:1])[0])

    @property
    def version(self) -> int:
        return self.parent_version + 1

    @property
    def step_count(self) -> int:
        """Including the steps of all earlier rounds."""
        return int(self.steps["step_number"][-1])


class _GeneratedPayloads:
    """Generates the payloads of rehearsal steps again, from the weights that each step's record names."""

    def __init__(self, pool: PoolEvidence) -> None:
        self._pool = pool
        self._payloads: dict[tuple[int, Arithmetic, int], list[StepPayload]] = {}  # The last key is the seed.
        # By version and arithmetic.
        self._pending_seeds: dict[tuple[int, Arithmetic], set[int]] = defaultdict(set)
        for step in pool.steps[~is_uploaded(pool.steps)]:
            origin = StepOrigin.from_bytes(step["payload_hash"].tobytes())
            self._pending_seeds[origin.version, _get_step_arithmetic(pool, step)].add(origin.seed)

    def generate_payloads(self, version: int, reference: Reference) -> None:
        """reference holds the weights of version, and of every earlier one since the last call."""
        for pending_version, arithmetic in [key for key in self._pending_seeds if key[0] <= version]:
            seeds = list(self._pending_seeds.pop((pending_version, arithmetic)))
            for seed, batch in zip(seeds, reference.generate_batches(arithmetic, seeds), strict=True):
                self._payloads[pending_version, arithmetic, seed] = batch

    def get_payload(self, step: np.void) -> StepPayload | None:
        if int(step["device_key"]) not in REHEARSAL_DEVICE_KEYS:
            return None
        origin = StepOrigin.from_bytes(step["payload_hash"].tobytes())
        # The member that computes a generated step has also generated it.
        batch = self._payloads.get((origin.version, _get_step_arithmetic(self._pool, step), origin.seed), [])
        return batch[origin.step_index] if origin.step_index < len(batch) else None


class _RevertReplay:
    """Repeats the reverts with the reference's own earlier weights, so it needs none of the checkpoints."""

    def __init__(
        self, reverts: Sequence[Revert], reference: Reference, generated: _GeneratedPayloads
    ) -> None:
        self._pending_reverts = deque(reverts)
        self._reference = reference
        self._generated = generated
        self._checkpoints: dict[int, list[bytes]] = {}  # By version. Only those that a pending revert needs.

    def advance_to(self, version: int) -> Iterator[Revert]:
        """Apply and yield each revert up to version. The reference has applied all steps of version."""
        while self._pending_reverts and (revert := self._pending_reverts[0]).version <= version:
            self._read_weights(revert.version - 1)
            self._reference.import_tiles(self._checkpoints[revert.checkpoint_version])
            self._pending_reverts.popleft()
            yield revert
        self._read_weights(version)

    def _read_weights(self, version: int) -> None:
        """The reference holds the weights of version, and of every earlier one since the last call."""
        self._generated.generate_payloads(version, self._reference)
        self._checkpoints = {
            key: self._checkpoints.get(key) or self._reference.export_checkpoint()
            for key in {revert.checkpoint_version for revert in self._pending_reverts}
            if key <= version
        }


@dataclass(frozen=True)
class RoundChecker:
    job: JobDirectory
    history_directory: Path
    pool: PoolEvidence
    devices: DeviceEvidence
    reads: list[ReadRecord]
    findings: dict[str, Findings]

    def check_rounds(self) -> None:
        """Add to the findings of P1 (gradients), P2 (scalars) and P4 (the contents of checkpoints)."""
        with (
            closing(load_verification_engine(self.job)) as engine,
            closing(Reference(self.job, engine)) as reference,
        ):
            try:
                self._compare_rounds(reference)
            except _UnusablePayloadError as error:
                self._report_substitution(reference)  # Another arithmetic generates other rehearsal steps.
                self._mark_incomplete(str(error))

    def _compare_rounds(self, reference: Reference) -> None:
        previous: _Round | Revert | None = None
        reads = self._list_checkpoint_reads(version=0, step_count=0)
        wrong_reads = _find_wrong_reads(reference, reads)
        for current in self._iterate_rounds(reference):
            if isinstance(current, Revert):
                if wrong_reads and self._report_substitution(reference):
                    return
                self._report_wrong_reads(wrong_reads)
                previous, reads = current, self._list_checkpoint_reads(current.version, current.step_count)
                wrong_reads = _find_wrong_reads(reference, reads)
                continue
            follows_update = isinstance(previous, _Round) and previous.version == current.parent_version
            scores = reference.score_batches(current.batches, follows_update=follows_update)
            # The losses of a round are a fingerprint of the weights that the preceding round produced.
            is_same_loss = scores.losses == current.steps["loss"]
            is_same_score = is_same_loss & (scores.scalars == current.steps["scalar"])
            if (wrong_reads or not is_same_score.all()) and self._report_substitution(reference):
                return
            if not is_same_loss.all():
                if isinstance(previous, _Round) and (
                    explained_scores := self._diagnose_round(reference, previous, current)
                ):
                    scores, wrong_reads = explained_scores, []
                elif not is_same_loss.any():
                    self._report_divergence(previous)
                    return
            self._report_wrong_reads(wrong_reads)
            self._compare_scalars(current, scores)
            reference.apply_gradients(scores, current.progress, current.arithmetics)
            previous, reads = current, self._list_checkpoint_reads(current.version, current.step_count)
            wrong_reads = _find_wrong_reads(reference, reads)

        if wrong_reads and self._report_substitution(reference):
            return
        if wrong_reads and wrong_reads == reads:  # Only checkpoints show the last round's result.
            self._report_divergence(previous)
        elif previous:
            self._report_wrong_reads(wrong_reads)
            unchecked_count = 0 if reads or isinstance(previous, Revert) else len(previous.steps)
            self.findings["P1"].add_evidence("recomputed gradients", len(self.pool.steps) - unchecked_count)

    def _iterate_rounds(self, reference: Reference) -> Iterator[_Round | Revert]:
        """The caller applies each round to reference before it takes the next. A revert comes applied."""
        training = self.job.load_settings().training
        budgets = [(0, training.get_token_budget()), *self.pool.summary.budget_changes]
        totals, generated = RunningTotals(), _GeneratedPayloads(self.pool)
        reverts = _RevertReplay(self.pool.summary.reverts, reference, generated)
        for steps in _split_steps(self.pool.steps, get_parent_versions(self.pool.steps)):
            version = int(get_parent_versions(steps[:1])[0])
            member_steps = steps[np.argsort(steps["member_rank"], kind="stable")]
            budget = [budget for first_version, budget in budgets if first_version <= version][-1]
            token_count = int(steps["token_count"].sum(dtype=np.int64))
            previous_step_numbers = steps["previous_step_number"].tolist()
            yield from reverts.advance_to(version)
            batches = [
                Batch(
                    _get_step_arithmetic(self.pool, batch[0]),
                    [generated.get_payload(step) or self._load_payload(step) for step in batch],
                    int(batch["version_lag"].sum()),
                    int(batch[0]["member_rank"]),
                )
                for batch in _split_steps(member_steps, member_steps["member_rank"])
            ]
            values = get_setting_values(self.pool.summary.setting_changes, version)
            progress = build_round_progress(
                training.schedule, totals, budget, token_count, previous_step_numbers, values
            )
            yield _Round(steps, batches, progress, _get_arithmetics(self.pool, version))
            totals.add_round(token_count, previous_step_numbers)
        yield from reverts.advance_to(self.pool.summary.version)

    def _load_payload(self, step: np.void) -> StepPayload:
        payload_hash = step["payload_hash"].tobytes()
        try:
            payload = read_payload(self.history_directory, payload_hash.hex())
        except (FileNotFoundError, msgspec.DecodeError):
            payload = None
        if payload is None or hash_payload(payload) != payload_hash:
            problem = "is missing or corrupt; run every device with --keep-payloads"
        elif payload.encoding not in SUPPORTED_ENCODINGS:
            problem = (
                f"has encoding={payload.encoding}, which this release cannot recompute; "
                "verify the run with the release that recorded it"
            )
        else:
            return payload
        raise _UnusablePayloadError(f"the payload of {self.devices.describe_step(step)} {problem}")

    def _compare_scalars(self, current: _Round, scores: Scores) -> None:
        steps = current.steps
        for index in np.flatnonzero((scores.scalars != steps["scalar"]) | (scores.losses != steps["loss"])):
            step = steps[index]
            message = (
                f"{self.devices.describe_step(step)} has scalar={step['scalar']!s} and "
                f"loss={step['loss']!s}, but both passes at version {step['scored_version']} give "
                f"{scores.scalars[index]!s} and {scores.losses[index]!s}"
            )
            self.findings["P2"].add_violation(Violation(message, [int(step["step_number"])]))
        self.findings["P2"].add_evidence("recomputed scalars", int(steps["step_number"][-1]))

    def _list_checkpoint_reads(self, version: int, step_count: int) -> list[ReadRecord]:
        """Return those that must have the weights of version, which has step_count."""
        get_last_revert = self.pool.summary.get_last_revert
        reads = [read for read in self.reads if read.checkpoint_digest and read.step_count == step_count]
        return [read for read in reads if get_last_revert(read.version) is get_last_revert(version)]

    def _diagnose_round(self, reference: Reference, suspect: _Round, following: _Round) -> Scores | None:
        """Report the step of suspect whose lost or doubled gradient reproduces the following losses.

        If there is one, the reference keeps the same fault, and the following round's scores are returned.
        """
        has_stale_steps = suspect.steps["version_lag"].any() or following.steps["version_lag"].any()
        if len(suspect.steps) > _MAX_DIAGNOSED_STEP_COUNT or has_stale_steps:
            return None

        def repeat_round(batches: list[Batch]) -> None:
            reference.undo_gradients()
            step_arithmetics = {batch.arithmetic for batch in suspect.batches}
            scores = replace(reference.score_batches(batches), arithmetics=step_arithmetics)
            reference.apply_gradients(scores, suspect.progress, suspect.arithmetics)

        payloads = [payload for batch in suspect.batches for payload in batch.payloads]
        for step, candidate in zip(suspect.steps, payloads, strict=True):
            for copy_count in (0, 2):
                batches = [
                    batch._replace(payloads=altered_payloads)
                    for batch in suspect.batches
                    if (altered_payloads := _repeat_payload(batch.payloads, candidate, copy_count))
                ]
                repeat_round(batches)
                scores = reference.score_batches(following.batches)
                if np.array_equal(scores.losses, following.steps["loss"]):
                    message = (
                        f"the gradient of {self.devices.describe_step(step)} was applied {copy_count} times"
                    )
                    self.findings["P1"].add_violation(Violation(message, [int(step["step_number"])]))
                    return scores
        repeat_round(suspect.batches)
        return None

    def _report_wrong_reads(self, reads: list[ReadRecord]) -> None:
        for read in reads:
            message = f"{read.describe()} does not hold the weights of steps 1 to {read.step_count}"
            self.findings["P4"].add_violation(Violation(message, [read.step_count]))

    def _report_substitution(self, reference: Reference) -> bool:
        """Return whether this machine's rounding can explain a difference, and if so, report that."""
        for arithmetic in reference.substituted_arithmetics:
            self._mark_incomplete(
                f"this machine does not reproduce the results of a server with {arithmetic}; deep mode needs "
                "those software versions, and a CPU with the features of every server"
            )
        return bool(reference.substituted_arithmetics)

    def _report_divergence(self, last_round: _Round | Revert | None) -> None:
        if last_round is None:
            self._mark_incomplete(
                "this machine does not reproduce the pool's losses on the base weights; deep mode needs the "
                "servers' CPU type and splittune version"
            )
            return
        version, step_count = last_round.version, last_round.step_count
        if isinstance(last_round, Revert):
            step_numbers, change = [], f"it reverted to version {last_round.checkpoint_version}"
        else:
            step_numbers = last_round.steps["step_number"].tolist()
            change = f"it added steps {step_numbers[0]} to {step_count}"
        message = (
            f"version {version} is the first whose weights differ from those of the acked steps applied "
            f"once each; {change}"
        )
        self.findings["P1"].add_violation(Violation(message, step_numbers))
        if step_count < len(self.pool.steps):
            self.findings["P2"].mark_incomplete(f"scalars from version {version} on cannot be recomputed")
        if any(read.checkpoint_digest and read.step_count >= step_count for read in self.reads):
            self.findings["P4"].mark_incomplete(f"checkpoints from version {version} on cannot be recomputed")

    def _mark_incomplete(self, reason: str) -> None:
        for promise in ("P1", "P2", "P4"):
            self.findings[promise].mark_incomplete(reason)


def _find_wrong_reads(reference: Reference, reads: list[ReadRecord]) -> list[ReadRecord]:
    average, live = map(reference.compute_digest, WeightKind) if reads else (None, None)
    return [
        read for read in reads if read.checkpoint_digest != average or read.live_digest not in (None, live)
    ]


def _get_arithmetics(pool: PoolEvidence, scored_version: int) -> list[Arithmetic]:
    """Release 0.1.0 recorded none, so its rounds have one that equals no machine's."""
    return pool.summary.arithmetic_history.get_arithmetics(scored_version) or [_UNRECORDED_ARITHMETIC]


def _get_step_arithmetic(pool: PoolEvidence, step: np.void) -> Arithmetic:
    by_rank = _get_arithmetics(pool, int(step["scored_version"]) + int(step["version_lag"]))
    return by_rank[int(step["member_rank"]) % len(by_rank)]


def _repeat_payload(payloads: list[StepPayload], selected: StepPayload, copy_count: int) -> list[StepPayload]:
    return [payload for payload in payloads for _ in range(copy_count if payload is selected else 1)]


def _split_steps(steps: StepRecords, values: npt.NDArray[np.integer]) -> list[StepRecords]:
    """Split steps into maximal consecutive groups with equal values."""
    return np.split(steps, np.flatnonzero(values[1:] != values[:-1]) + 1) if len(steps) else []
