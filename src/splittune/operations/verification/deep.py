"""Deep mode: recomputes every round in one process from the devices' payloads, and compares bits.

Muon amplifies rounding differences until they exceed the effect of one lost gradient, so no tolerance
separates a correct run from a faulty one (journal/0070). The reference therefore repeats the pool's
arithmetic exactly: the same batches and the same order of summation.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.common.machine import count_usable_cores
from splittune.engine.engine import Engine
from splittune.engine.interface import RoundProgress
from splittune.engine.progress import RunningTotals, build_round_progress
from splittune.engine.schedule import compute_tile_progress
from splittune.engine.teacher import StepOrigin, load_step_generator
from splittune.engine.trainer import load_engine
from splittune.job.settings import JobDirectory
from splittune.operations.verification.device_evidence import DeviceEvidence
from splittune.operations.verification.pool_evidence import PoolEvidence
from splittune.operations.verification.read_recorder import ReadRecord, digest_weights
from splittune.operations.verification.report import Findings, Violation
from splittune.protocol.events import read_payload
from splittune.protocol.identifiers import hash_payload
from splittune.protocol.messages import StepPayload
from splittune.protocol.optimizer_resets import OptimizerReset
from splittune.protocol.step_records import REHEARSAL_DEVICE_KEYS, StepRecords

_MAX_THREAD_COUNT = 8
_MAX_DIAGNOSED_STEP_COUNT = 64  # Identifying a faulty step costs two rounds per step of its round.


class _MissingPayloadError(Exception):
    pass


@dataclass(frozen=True)
class _Round:
    steps: StepRecords
    batches: list[list[StepPayload]]  # One per member that had steps, in rank order.
    progress: RoundProgress

    @property
    def scored_version(self) -> int:
        return int(self.steps["scored_version"][0])


@dataclass(frozen=True)
class _Scores:
    scalars: npt.NDArray[np.float32]
    losses: npt.NDArray[np.float32]
    gradients: list[dict[int, Buffer]]  # For each batch, by tile index.


class Reference:
    """The back and its optimizer state, with one level of undo."""

    def __init__(self, engine: Engine, resets: Sequence[OptimizerReset] = ()) -> None:
        self._engine = engine
        self._resets = resets
        self._tile_indexes = range(len(engine.tiles))
        self._states: list[Buffer] = [b""] * len(engine.tiles)
        self._previous_states = self._states
        self._previous_tiles: list[Buffer] = []

    def score_batches(self, batches: list[list[StepPayload]]) -> _Scores:
        scores, gradients = [], []
        for batch in batches:
            gradient: dict[int, Buffer] = {}
            scores += self._engine.compute_steps(batch, gradient.__setitem__)
            gradients.append(gradient)
        scalars, losses = (
            np.array([(score.scalar, score.loss) for score in scores], np.float32).reshape(-1, 2).T
        )
        return _Scores(scalars, losses, gradients)

    def apply_gradients(self, scores: _Scores, progress: RoundProgress) -> None:
        def reduce_tile(index: int) -> tuple[Buffer, Buffer]:
            gradients = [gradient[index] for gradient in scores.gradients]
            tile_progress = compute_tile_progress(progress, self._resets, index)
            state = self._states[index] if tile_progress.update_count else b""
            return engine.reduce_tile(index, gradients, state, tile_progress)

        engine = self._engine
        results = engine.workers.run_tasks(reduce_tile, self._tile_indexes)
        self._previous_tiles = engine.workers.run_tasks(engine.export_tile, self._tile_indexes)
        self._previous_states, self._states = self._states, [state for _, state in results]
        engine.apply_updates({index: update for index, (update, _) in enumerate(results)})

    def undo_gradients(self) -> None:
        self._states = self._previous_states
        for index, weights in enumerate(self._previous_tiles):
            self._engine.import_tile(index, weights)

    def compute_digest(self) -> str:
        return digest_weights(self.copy_average())

    def copy_average(self) -> dict[str, npt.NDArray[np.float32]]:
        """Return what a checkpoint of the current version holds."""
        return self._engine.copy_weights(is_averaged=True)


class _GeneratedPayloads:
    """Generates the payloads of rehearsal steps again, from the weights that each step's record names."""

    def __init__(self, job: JobDirectory, steps: StepRecords) -> None:
        self._job = job
        self._payloads: dict[tuple[int, int], list[StepPayload]] = {}  # By (version, seed).
        self._pending_seeds: dict[int, set[int]] = defaultdict(set)  # By version.
        for origin in filter(None, map(self._read_origin, steps)):
            self._pending_seeds[origin.version].add(origin.seed)

    def generate_payloads(self, version: int, reference: Reference) -> None:
        """reference holds the weights of version, and of every earlier one since the last call."""
        for pending_version in [number for number in self._pending_seeds if number <= version]:
            generate_batch = load_step_generator(self._job, reference.copy_average())
            for seed in self._pending_seeds.pop(pending_version):
                self._payloads[pending_version, seed] = generate_batch(seed)

    def get_payload(self, step: np.void) -> StepPayload | None:
        if (origin := self._read_origin(step)) is None:
            return None
        batch = self._payloads.get((origin.version, origin.seed), [])
        return batch[origin.step_index] if origin.step_index < len(batch) else None

    @staticmethod
    def _read_origin(step: np.void) -> StepOrigin | None:
        is_generated = int(step["device_key"]) in REHEARSAL_DEVICE_KEYS
        return StepOrigin.from_bytes(step["payload_hash"].tobytes()) if is_generated else None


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
        with closing(load_engine(self.job, min(count_usable_cores(), _MAX_THREAD_COUNT))) as engine:
            try:
                self._compare_rounds(Reference(engine, self.pool.summary.optimizer_resets))
            except _MissingPayloadError as error:
                self._mark_incomplete(f"{error}; run every device with --keep-payloads")

    def _compare_rounds(self, reference: Reference) -> None:
        previous: _Round | None = None
        wrong_reads: list[ReadRecord] = []
        for current in self._iterate_rounds(reference):
            scores = reference.score_batches(current.batches)
            # The losses of a round are a fingerprint of the weights that the preceding round produced.
            is_same_loss = scores.losses == current.steps["loss"]
            if not is_same_loss.all():
                if previous and (explained_scores := self._diagnose_round(reference, previous, current)):
                    scores, wrong_reads = explained_scores, []
                elif not is_same_loss.any():
                    self._report_divergence(previous)
                    return
            self._report_wrong_reads(wrong_reads)
            self._compare_scalars(current, scores)
            reference.apply_gradients(scores, current.progress)
            previous, wrong_reads = current, self._find_wrong_reads(reference, current)

        step_count = len(self.pool.steps)
        final_reads = self._list_checkpoint_reads(step_count)
        if wrong_reads and wrong_reads == final_reads:  # Only checkpoints show the last round's result.
            self._report_divergence(previous)
        elif previous:
            self._report_wrong_reads(wrong_reads)
            checked_count = step_count if final_reads else step_count - len(previous.steps)
            self.findings["P1"].add_evidence("recomputed gradients", checked_count)

    def _iterate_rounds(self, reference: Reference) -> Iterator[_Round]:
        """The caller applies each round to reference before it takes the next."""
        budgets = [
            (0, self.job.load_settings().training.get_token_budget()),
            *self.pool.summary.budget_changes,
        ]
        totals, generated = RunningTotals(), _GeneratedPayloads(self.job, self.pool.steps)
        for steps in _split_steps(self.pool.steps, "scored_version"):
            version = int(steps["scored_version"][0])
            budget = [budget for first_version, budget in budgets if first_version <= version][-1]
            token_count = int(steps["token_count"].sum(dtype=np.int64))
            previous_step_numbers = steps["previous_step_number"].tolist()
            generated.generate_payloads(version, reference)
            batches = [
                [generated.get_payload(step) or self._load_payload(step) for step in batch]
                for batch in _split_steps(steps, "member_rank")
            ]
            yield _Round(
                steps, batches, build_round_progress(totals, budget, token_count, previous_step_numbers)
            )
            totals.add_round(token_count, previous_step_numbers)

    def _load_payload(self, step: np.void) -> StepPayload:
        payload_hash = step["payload_hash"].tobytes()
        try:
            payload = read_payload(self.history_directory, payload_hash.hex())
            if hash_payload(payload) == payload_hash:
                return payload
        except (FileNotFoundError, msgspec.DecodeError):
            pass
        raise _MissingPayloadError(f"the payload of {self.devices.describe_step(step)} is missing or corrupt")

    def _compare_scalars(self, current: _Round, scores: _Scores) -> None:
        steps = current.steps
        for index in np.flatnonzero((scores.scalars != steps["scalar"]) | (scores.losses != steps["loss"])):
            step = steps[index]
            message = (
                f"{self.devices.describe_step(step)} has scalar={step['scalar']!s} and "
                f"loss={step['loss']!s}, but both passes at version {current.scored_version} give "
                f"{scores.scalars[index]!s} and {scores.losses[index]!s}"
            )
            self.findings["P2"].add_violation(Violation(message, [int(step["step_number"])]))
        self.findings["P2"].add_evidence("recomputed scalars", int(steps["step_number"][-1]))

    def _list_checkpoint_reads(self, step_count: int) -> list[ReadRecord]:
        return [read for read in self.reads if read.checkpoint_digest and read.step_count == step_count]

    def _find_wrong_reads(self, reference: Reference, applied: _Round) -> list[ReadRecord]:
        reads = self._list_checkpoint_reads(int(applied.steps["step_number"][-1]))
        digest = reference.compute_digest() if reads else None
        return [read for read in reads if read.checkpoint_digest != digest]

    def _diagnose_round(self, reference: Reference, suspect: _Round, following: _Round) -> _Scores | None:
        """Report the step of suspect whose lost or doubled gradient reproduces the following losses.

        If there is one, the reference keeps the same fault, and the following round's scores are returned.
        """
        if len(suspect.steps) > _MAX_DIAGNOSED_STEP_COUNT:
            return None

        def repeat_round(batches: list[list[StepPayload]]) -> None:
            reference.undo_gradients()
            reference.apply_gradients(reference.score_batches(batches), suspect.progress)

        payloads = [payload for batch in suspect.batches for payload in batch]
        for step, candidate in zip(suspect.steps, payloads, strict=True):
            for copy_count in (0, 2):
                batches = [
                    [payload for payload in batch for _ in range(copy_count if payload is candidate else 1)]
                    for batch in suspect.batches
                ]
                if not any(batches):
                    continue
                repeat_round([batch for batch in batches if batch])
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

    def _report_divergence(self, last_round: _Round | None) -> None:
        if last_round is None:
            self._mark_incomplete(
                "this machine does not reproduce the pool's losses on the base weights; deep mode needs the "
                "servers' CPU type and splittune version"
            )
            return
        version, step_numbers = last_round.scored_version + 1, last_round.steps["step_number"].tolist()
        message = (
            f"version {version} is the first whose weights differ from those of the acked steps applied "
            f"once each; it added steps {step_numbers[0]} to {step_numbers[-1]}"
        )
        self.findings["P1"].add_violation(Violation(message, step_numbers))
        if step_numbers[-1] < len(self.pool.steps):
            self.findings["P2"].mark_incomplete(f"scalars from version {version} on cannot be recomputed")

    def _mark_incomplete(self, reason: str) -> None:
        for promise in ("P1", "P2"):
            self.findings[promise].mark_incomplete(reason)


def _split_steps(steps: StepRecords, field_name: str) -> list[StepRecords]:
    """Split steps into maximal consecutive groups with one value of field_name."""
    values = steps[field_name]
    return np.split(steps, np.flatnonzero(values[1:] != values[:-1]) + 1) if len(steps) else []
