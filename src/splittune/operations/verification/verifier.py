"""Collects the evidence of a run and returns the verdict on each promise."""

from collections.abc import Sequence
from pathlib import Path

from splittune.common.errors import InvalidInputError, SplittuneError
from splittune.job.checksums import verify_job_files
from splittune.job.live_settings import apply_live_values
from splittune.job.settings import JobDirectory
from splittune.job.training_settings import TrainingSettings
from splittune.operations.client import OperatorClient
from splittune.operations.job_comparison import compare_job_settings
from splittune.operations.verification.checks import RecordChecker
from splittune.operations.verification.device_evidence import (
    HISTORY_DIRECTORY_NAME,
    list_event_logs,
    load_device_evidence,
)
from splittune.operations.verification.fronts import check_fronts
from splittune.operations.verification.pool_evidence import fetch_pool_evidence, load_pool_evidence
from splittune.operations.verification.read_recorder import RecordingReader, load_reads
from splittune.operations.verification.report import PROMISE_TITLES, Findings, Report
from splittune.protocol.status import WarningKind
from splittune.protocol.steering import SettingChange


def verify_run(
    run_directory: Path,
    job_directory: Path,
    *,
    client: OperatorClient | None = None,
    is_deep: bool = False,
    replay_seconds: float = 15.0,
) -> Report:
    """Check P1 to P5 for the devices whose event logs are in run_directory/history.

    The pool's side comes from client, in which case devices may still be training, or else from what
    `save_pool_evidence` saved. With is_deep, every round is recomputed from the devices' kept payloads.
    """
    history_directory = run_directory / HISTORY_DIRECTORY_NAME
    if not history_directory.is_dir():
        raise InvalidInputError(f"{history_directory} is not a directory of devices' event logs")
    job = JobDirectory(job_directory)
    settings = job.load_settings()
    verify_job_files(job)
    if client:
        compare_job_settings(client, job)

    # The pool is read last, so that its step history must contain everything observed before.
    devices = load_device_evidence(list_event_logs(run_directory), settings.job_id)
    reads = load_reads(run_directory, settings.job_id)
    if client:
        reads.append(RecordingReader(client, run_directory).read_pool(is_checkpoint=True))
    findings = {name: Findings() for name in PROMISE_TITLES}
    try:
        pool = fetch_pool_evidence(client) if client else load_pool_evidence(run_directory)
    except SplittuneError:
        warnings = client.get_status().warnings if client else []
        if not (messages := [w.message for w in warnings if w.kind == WarningKind.MISSING_HISTORY]):
            raise
        for entry in findings.values():  # Every check needs the whole step history.
            entry.mark_incomplete(messages[0])
        return _build_report(findings, is_deep)
    if pool.summary.job_id != settings.job_id:
        raise InvalidInputError(
            f"the pool has job_id={pool.summary.job_id}, but {job_directory} has job_id={settings.job_id}"
        )

    checker = RecordChecker(pool, devices)
    checker.check_exactly_once(findings["P1"])
    checker.check_scalars(findings["P2"])
    check_fronts(findings["P3"], job.bundle_directory, pool.steps, devices, replay_seconds)
    was_frozen = _was_back_frozen(settings.training, pool.summary.setting_changes)
    checker.check_versions(findings["P4"], reads, is_back_frozen=was_frozen)
    checker.check_refusals(findings["P5"], settings.pool.get_max_staleness_versions())
    if is_deep:
        from splittune.operations.verification.deep import RoundChecker  # Imports Numba.

        RoundChecker(job, history_directory, pool, devices, reads, findings).check_rounds()
    else:
        findings["P2"].add_note("scalars and weights are recomputed only with --deep")
    return _build_report(findings, is_deep)


def _was_back_frozen(training: TrainingSettings, changes: Sequence[SettingChange]) -> bool:
    """Return whether all learning rates have been 0 at the same time."""
    history = [training]
    for change in changes:
        history.append(apply_live_values(history[-1], {change.name: change.value}))
    return any(s.learning_rate == s.head_learning_rate == s.vector_learning_rate == 0 for s in history)


def _build_report(findings: dict[str, Findings], is_deep: bool) -> Report:
    return Report(is_deep=is_deep, promises={name: entry.build_report() for name, entry in findings.items()})
