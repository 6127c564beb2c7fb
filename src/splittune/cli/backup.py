"""Save a running pool's state, step history and job at one version, while it keeps training."""

import argparse
from pathlib import Path

from splittune.cli._operator import (
    add_job_client_arguments,
    add_survivor_argument,
    open_job_client,
    print_result,
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_client_arguments(parser)
    parser.add_argument("--output-directory", type=Path, required=True, help="a new or empty directory")
    add_survivor_argument(parser)
    parser.add_argument("--json", action="store_true", help="print the backup's manifest as JSON")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.job.settings import JobDirectory
    from splittune.operations.recovery.backup import create_backup

    job = JobDirectory(arguments.job_directory)
    with open_job_client(arguments, job) as client:
        manifest = create_backup(job, client, arguments.output_directory)
    text = (
        f"Saved version {manifest.version} ({manifest.step_count:,} steps) to {arguments.output_directory}. "
        "It contains the job's secrets."
    )
    print_result(arguments, manifest, text + manifest.describe_missing_data())
    return 0
