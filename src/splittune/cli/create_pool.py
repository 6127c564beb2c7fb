"""Create a job's pool in the metadata store. Run it once, before the job's first `serve`."""

import argparse
import asyncio
from pathlib import Path

from splittune.cli._operator import print_result
from splittune.cli._server_arguments import (
    add_metadata_arguments,
    add_policy_arguments,
    build_metadata_settings,
)
from splittune.protocol.durability import DEFAULT_POOL_POLICY


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = (
        "It records the pool in secrets/signing.json, and refuses a job that has had a pool. Copy the job "
        "directory to the servers afterwards."
    )
    parser.add_argument("--job-directory", type=Path, required=True, help="output of `splittune prepare`")
    parser.add_argument("--json", action="store_true", help="print the pool's id and options as JSON")
    add_policy_arguments(parser, copies_default="3", zones_default="2 once the pool has had two")
    add_metadata_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.job.settings import JobDirectory
    from splittune.operations.pool_creation import create_pool

    job = JobDirectory(arguments.job_directory)
    settings = build_metadata_settings(arguments, job.load_settings().job_id)
    policy = DEFAULT_POOL_POLICY.configure_counts(arguments.min_copies, arguments.min_zones)
    marker = asyncio.run(create_pool(job, settings, policy))
    print_result(arguments, marker, f"Created pool_id={marker.pool_id}. Start its servers.")
    return 0
