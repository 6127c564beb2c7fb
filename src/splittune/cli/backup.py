"""Save a running pool's state, step history and job at one version, while it keeps training."""

import argparse
from pathlib import Path

from splittune.cli._operator import add_timeout_argument, print_result


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="the job that the pool runs")
    parser.add_argument("--url", action="append", required=True, help="a server of the pool; repeatable")
    parser.add_argument("--credential", type=Path, help="operator credential; the job's own if omitted")
    parser.add_argument("--output-directory", type=Path, required=True, help="a new or empty directory")
    add_timeout_argument(parser)
    parser.add_argument("--json", action="store_true", help="print the backup's manifest as JSON")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.credentials import read_credential
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory
    from splittune.operations.recovery.backup import create_backup

    job = JobDirectory(arguments.job_directory)
    credential_path = arguments.credential or SecretsDirectory(job.secrets_directory).operator_credential_path
    manifest = create_backup(
        job,
        arguments.url,
        read_credential(credential_path),
        arguments.output_directory,
        arguments.timeout_seconds,
    )
    text = (
        f"Saved version {manifest.version} ({manifest.step_count:,} steps) to {arguments.output_directory}. "
        "It contains the job's secrets."
    )
    print_result(arguments, manifest, text + manifest.describe_missing_data())
    return 0
