"""Prepares a job, trains it on a local pool and fleet, exports it, and checks its quality and promises."""

import contextlib
import logging
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import safetensors.torch

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.common.secrets import validate_name
from splittune.device.files import DirectoryLockedError, lock_directory
from splittune.emulation.demo_budget import BudgetPlanner
from splittune.emulation.demo_directory import DemoDirectory, DemoOptions
from splittune.emulation.fleet.assignment import DeviceNotes, assign_devices
from splittune.emulation.fleet.progress import ProgressPrinter
from splittune.emulation.fleet.report import ShardReport, read_shard_report, summarize_reports
from splittune.emulation.fleet.runner import run_fleet
from splittune.emulation.fleet.settings import FleetSettings
from splittune.emulation.pool.local_pool import LocalPool
from splittune.evaluation.corpus import read_corpus
from splittune.model.preparation.export import write_model
from splittune.model.preparation.export_source import ExportSource
from splittune.model.scoring import Score, evaluate_job
from splittune.operations.client import OperatorClient
from splittune.operations.verification.pool_evidence import save_pool_evidence
from splittune.operations.verification.read_recorder import ReadRecorder
from splittune.operations.verification.report import Report
from splittune.operations.verification.verifier import verify_run
from splittune.protocol.control import LOST_OPTIMIZER_STATE, SetAccessConfirmed, SetTokenBudget
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.protocol.status import JobState, WarningKind

_LOSS_WINDOW_STEPS = 200

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class DemoResult:
    base_score: Score
    final_score: Score  # With the base front, as in the exported model.
    version: PoolVersion
    device_count: int  # Devices that received notes.
    figures: dict[str, Any]  # A stage of `summarize_reports`, for the latest run that took steps.
    verification: Report


def run_demo(options: DemoOptions) -> DemoResult:
    """Train until the job in options.output_directory has exactly options.step_count acked steps."""
    directory = DemoDirectory(options)
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(lock_directory(directory.path))
        except DirectoryLockedError:
            raise SplittuneError(f"another demo is running in {directory.path}") from None
        directory.register_options()
        if options.train_path is None:
            directory.write_generated_notes()
        devices = _load_devices(options, directory)
        heldout_texts = [note.text for note in read_corpus(directory.heldout_path, options.notes_format)]
        if not directory.job.path.exists():
            directory.create_job(devices)

        _logger.info(
            "Starting %d servers and %d devices in %s", options.server_count, len(devices), directory.path
        )
        with (
            LocalPool(directory.job, directory.servers_path, server_count=options.server_count) as pool,
            pool.create_client() as client,
        ):
            pool.start_servers()
            _logger.info("%s", pool.describe_dashboard())
            if (step_count := client.get_version().step_count) > options.step_count:
                raise InvalidInputError(
                    f"{directory.path} already has {step_count} acked steps, "
                    f"more than --steps {options.step_count}"
                )
            _check_pool_accepts_steps(client, directory)
            with pool.create_client() as read_client, ReadRecorder(read_client, directory.path):
                _train_devices(options, directory, BudgetPlanner(directory.job, devices), pool, client)
            for warning in client.get_status().warnings:
                _logger.warning("%s", warning.message)
            save_pool_evidence(client, directory.path)
            checkpoint = client.download_checkpoint()

        _logger.info("Exporting, evaluating and verifying")
        back_weights = safetensors.torch.load(checkpoint.safetensors)
        source = ExportSource.from_version(checkpoint, WeightKind.AVERAGE)
        write_model(directory.job, back_weights, directory.model_path, source=source)
        return DemoResult(
            base_score=evaluate_job(directory.job, heldout_texts),
            final_score=evaluate_job(directory.job, heldout_texts, back_weights),
            version=checkpoint,
            device_count=len(devices),
            figures=summarize_reports([read_shard_report(directory.report_path)])["stages"][0],
            verification=verify_run(directory.path, directory.job.path),
        )


def _load_devices(options: DemoOptions, directory: DemoDirectory) -> list[DeviceNotes]:
    notes = read_corpus(directory.train_path, options.notes_format)
    devices = assign_devices(notes, options.device_count, options.seed)
    for device in devices:
        validate_name(f"{directory.train_path}: device_id", device.device_id)
        if device.site:
            validate_name(f"{directory.train_path}: site", device.site)
    if len(devices) < options.device_count:
        _logger.warning("%s has notes for only %d devices", directory.train_path, len(devices))
    return devices


def _check_pool_accepts_steps(client: OperatorClient, directory: DemoDirectory) -> None:
    """Raise SplittuneError if only an operator could make the pool continue."""
    status = client.get_status()
    evidence = next((item.message for item in status.warnings if item.kind == WarningKind.ROLLBACK), "")
    if LOST_OPTIMIZER_STATE in evidence:  # Release 0.3.1 stopped such a pool, and a demo has no backup.
        _logger.warning("Continuing although %s", LOST_OPTIMIZER_STATE)
        client.execute_command(SetAccessConfirmed())
    elif status.pool_state is JobState.PAUSED:
        raise SplittuneError(
            f"{evidence or 'an operator has paused the job, so run `splittune resume`'}. To reach the pool, "
            f"start it with `splittune up --job-directory {directory.job.path} "
            f"--data-directory {directory.servers_path}`. Or choose another --output-directory"
        )


def _train_devices(
    options: DemoOptions,
    directory: DemoDirectory,
    planner: BudgetPlanner,
    pool: LocalPool,
    client: OperatorClient,
) -> None:
    def describe_loss(step_count: int) -> str:
        count = min(step_count, _LOSS_WINDOW_STEPS)
        records = client.read_steps(step_count - count + 1, count)
        return f"training loss {np.average(records['loss'], weights=records['token_count']):.3f}"

    def report_progress(step_count: int) -> None:
        pool.restart_exited_servers()
        printer.show_progress(step_count)

    total_count = options.step_count
    version = client.get_version()
    if version.step_count:
        _logger.info("Resuming after %d acked steps", version.step_count)
    reports: list[ShardReport] = []
    # The budget and the pass limit are estimates. If one is reached early, the next iteration raises both.
    while not reports or version.step_count < total_count:
        if 0 < version.step_count < total_count:
            token_count = planner.estimate_token_count(total_count - version.step_count, total_count)
            client.execute_command(SetTokenBudget(version.token_count + token_count))
        settings = FleetSettings(
            job_directory=str(directory.job.path),
            output_directory=str(directory.path),
            urls=pool.urls,
            device_count=options.device_count,
            step_count=total_count,
            notes_path=str(directory.train_path),
            notes_format=options.notes_format,
            max_passes_per_note=planner.compute_pass_limit(total_count) + len(reports),
            seed=options.seed,
            keep_payloads=options.keep_payloads,
        )
        with ProgressPrinter(total_count, describe_loss) as printer:
            reports.append(run_fleet(settings, report_progress=report_progress))
        previous_step_count, version = version.step_count, client.get_version()
        if previous_step_count == version.step_count < total_count and len(reports) > 1:
            raise SplittuneError(f"no device can train after {version.step_count} of {total_count} steps")
    report = max(reports, key=lambda report: report.stages[0].window_ack_count)
    if report.stages[0].window_ack_count or not directory.report_path.exists():
        directory.report_path.write_bytes(msgspec.json.encode(report))
