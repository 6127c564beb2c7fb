"""The demo's output directory: its layout, its notes and job, and the check that a run may resume in it."""

import hashlib
import logging
import shutil
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from splittune.common.credentials import write_private_file
from splittune.common.errors import InvalidInputError
from splittune.emulation.demo_budget import BudgetPlanner
from splittune.emulation.fleet.assignment import DeviceNotes
from splittune.emulation.fleet.pick_notes import DEFAULT_NOTE_COUNT, PickNoteGenerator
from splittune.emulation.model_choice import ModelChoice
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.preparation.settings_files import write_settings
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat

_HELDOUT_NOTE_COUNT = 1600

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class DemoOptions:
    output_directory: Path
    server_count: int
    device_count: int
    step_count: int  # Including the steps of earlier runs in output_directory.
    model: ModelChoice
    train_path: Path | None = None  # Both paths or neither; None selects generated notes.
    heldout_path: Path | None = None
    notes_format: NotesFormat = DEFAULT_NOTES_FORMAT
    seed: int = 0
    keep_payloads: bool = False


class _SavedOptions(msgspec.Struct, frozen=True):
    """The options that cannot change when a run resumes, by their names on the command line."""

    format_version: Literal[1]
    values: dict[str, str | int]


class DemoDirectory:
    def __init__(self, options: DemoOptions) -> None:
        self._options = options
        self.path = options.output_directory
        self.job = JobDirectory(self.path / "job")
        self.servers_path = self.path / "servers"
        self.model_path = self.path / "model"
        self.report_path = self.path / "report-0.json"
        self.train_path = options.train_path or self.path / "notes" / "train.jsonl"
        self.heldout_path = options.heldout_path or self.path / "notes" / "heldout.jsonl"

    def register_options(self) -> None:
        """Save the options of a new run, or raise InvalidInputError if they differ from the saved ones."""
        options = self._options
        train_digest = options.train_path and hashlib.sha256(options.train_path.read_bytes()).hexdigest()[:12]
        values: dict[str, str | int] = {
            "--servers": options.server_count,
            "--devices": options.device_count,
            "--train": f"<file with SHA-256 {train_digest}>" if train_digest else "<generated notes>",
            "--seed": options.seed,
            "--model": options.model.name,
            "--vocabulary-size": options.model.vocabulary_size,
        }
        for name in ("text_column", "device_column", "site_column", "encoding", "csv_dialect"):
            if (value := getattr(options.notes_format, name)) != getattr(DEFAULT_NOTES_FORMAT, name):
                values["--train"] = f"{values['--train']} --{name.replace('_', '-')} {value}"
        path = self.path / "demo.json"
        if not path.exists():
            names = ["job", "servers", "model", "devices", "history", *([] if train_digest else ["notes"])]
            if existing_names := [name for name in names if (self.path / name).exists()]:
                raise InvalidInputError(
                    f"{self.path / existing_names[0]} was not created by the demo; "
                    "choose another --output-directory"
                )
        if not self.job.path.exists():
            write_private_file(path, msgspec.json.encode(_SavedOptions(1, values)), is_durable=True)
        try:
            saved_values = msgspec.json.decode(path.read_bytes(), type=_SavedOptions).values
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{path}: {error}") from error
        for name, value in values.items():
            if saved_values.get(name) != value:
                raise InvalidInputError(
                    f"{self.path} holds a run with {name} {saved_values.get(name)}, not {value}; repeat that "
                    "value to resume, or choose another --output-directory"
                )

    def write_generated_notes(self) -> None:
        self.train_path.parent.mkdir(exist_ok=True)
        device_count = self._options.device_count
        generator = PickNoteGenerator(seed=self._options.seed)
        for split, path, note_count in (
            ("train", self.train_path, DEFAULT_NOTE_COUNT),
            ("heldout", self.heldout_path, max(1, _HELDOUT_NOTE_COUNT // device_count)),
        ):
            generator.write_corpus(path, device_count=device_count, notes_per_device=note_count, split=split)

    def create_job(self, devices: Sequence[DeviceNotes]) -> None:
        """Prepare a job whose token budget ends with the run. It appears complete or not at all."""
        model, step_count = self._options.model, self._options.step_count
        _logger.info("Preparing %s with a vocabulary of %d tokens", model.name, model.vocabulary_size)
        staging_path = self.path / ".job.tmp"
        shutil.rmtree(staging_path, ignore_errors=True)
        job = model.prepare_job([text for device in devices for text in device.texts], staging_path)
        planner = BudgetPlanner(job, devices)
        overrides = {
            # Generated steps would count among those that the demo is asked for.
            "training": {
                "token_budget": planner.estimate_token_count(step_count, step_count),
                "rehearsal_ratio": 0,
            },
            "device": {"max_passes_per_note": planner.compute_pass_limit(step_count)},
        }
        write_settings(job, apply_overrides(job.load_settings(), overrides))
        staging_path.rename(self.job.path)
