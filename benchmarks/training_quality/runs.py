"""Trains one case with the service, or one setting of its full-training reference."""

import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.training_quality.cases import Case, RunKind
from benchmarks.training_quality.corpora import assign_devices, read_sites
from benchmarks.training_quality.large_rounds import LargeRoundTraining
from benchmarks.training_quality.pool_training import start_pool_training
from splittune.evaluation.corpus import divide_notes
from splittune.evaluation.options import Arm, FullTrainingSettings
from splittune.evaluation.runs import Run, execute_run, plan_turns
from splittune.evaluation.scores import compute_site_scores
from splittune.evaluation.service_training import ServiceTraining
from splittune.job.settings import JobDirectory
from splittune.model.scoring import NoteScorer, Score
from splittune.notes.reader import Note

_PROGRESS_INTERVAL_SECONDS = 60


class Reading(msgspec.Struct, frozen=True, kw_only=True):
    """The held-out scores of the averaged weights at one token count."""

    site_scores: dict[str, Score]
    token_count: int  # Of the devices' steps, which overshoot by up to two rounds.
    generated_token_count: int
    round_count: int
    seconds: float
    named_device_ids: list[str]  # Those that `status` lists as outlying.
    warning_kinds: list[str]


@contextmanager
def print_progress(describe_progress: Callable[[], str]) -> Iterator[None]:
    """Print the result of describe_progress to stderr at intervals, until the context exits."""
    stop_event = threading.Event()

    def print_lines() -> None:
        while not stop_event.wait(_PROGRESS_INTERVAL_SECONDS):
            print(time.strftime("%X"), describe_progress(), file=sys.stderr, flush=True)

    threading.Thread(target=print_lines, daemon=True).start()
    try:
        yield
    finally:
        stop_event.set()


@dataclass(frozen=True)
class CaseRunner:
    name: str
    case: Case
    job: JobDirectory
    data_directory: Path
    seed: int

    @property
    def faulty_device_id(self) -> str | None:
        return f"{self.case.sites[0].name}-0" if self.case.has_faulty_device else None

    def train_service(self) -> list[Reading]:
        case, start_time, readings = self.case, time.monotonic(), []
        notes, heldout_notes = self._read_notes("train"), self._read_notes("heldout")
        scorer = NoteScorer.from_job(self.job, [note.text for note in heldout_notes], case.core_count)
        turns = plan_turns(self.job, notes, case.read_token_counts[-1], case.site_turn_count)
        with (
            self._start_training(notes) as training,
            print_progress(
                lambda: f"{self.name}: {training.token_count:,} of {case.read_token_counts[-1]:,} tokens"
            ),
        ):
            for read_token_count in case.read_token_counts:
                for end_token_count, site in turns:
                    training.train_until(min(end_token_count, read_token_count), site)
                if case.run_kind is RunKind.POOL:
                    status = training.client.get_status()
                    token_count, round_count = status.token_count, status.version
                    named_ids = [device.device_id for device in status.health.outlying_devices]
                    warning_kinds = sorted({warning.kind.value for warning in status.warnings})
                else:
                    token_count, round_count = training.totals.token_count, training.totals.update_count
                    named_ids, warning_kinds = [], []
                readings.append(
                    Reading(
                        site_scores=compute_site_scores(
                            heldout_notes, scorer.compute_totals(training.weights)
                        ),
                        token_count=training.token_count,
                        generated_token_count=token_count - training.token_count,
                        round_count=round_count,
                        seconds=time.monotonic() - start_time,
                        named_device_ids=named_ids,
                        warning_kinds=warning_kinds,
                    )
                )
                print(self.name, readings[-1], file=sys.stderr, flush=True)
        return readings

    def train_full(self, token_count: int, settings: FullTrainingSettings) -> dict[str, Score]:
        run = Run(
            job=self.job,
            arm=Arm.FULL,
            seed=0,
            train_notes=self._read_notes("train"),
            scored_notes=self._read_notes("heldout"),
            token_budget=token_count,
            device_count=None,
            round_step_count=self.case.round_step_count,
            full_settings=settings,
            is_tuning=True,
        )
        return execute_run(run, thread_count=1).base_front.sites

    def _start_training(self, notes: list[Note]):
        """Return a context manager for an object with the interface of `ServiceTraining`."""
        case, job = self.case, self.job
        if case.run_kind is RunKind.LARGE_ROUNDS:
            texts = [note.text for note in notes]
            return closing(LargeRoundTraining(job, texts, case.round_step_count, self.seed, case.core_count))
        notes = assign_devices(notes, case.device_count, case.first_device_share, self.seed)
        devices = divide_notes(notes, None, self.seed)
        if case.run_kind is RunKind.POOL:
            return start_pool_training(job, devices, case, self.faulty_device_id)
        return closing(
            ServiceTraining(
                job,
                job.load_settings(),
                [[note.text for note in notes] for notes in devices],
                round_step_count=case.round_step_count,
                seed=self.seed,
                device_sites=[notes[0].site for notes in devices],
                thread_count=case.core_count,
            )
        )

    def _read_notes(self, split: str) -> list[Note]:
        return read_sites(self.data_directory, self.case.sites, split)
