"""Create a new pool from a backup. Run it on one server, before any server of that pool starts."""

import argparse
import asyncio
from pathlib import Path

from splittune.cli._operator import print_result
from splittune.cli._server_arguments import (
    add_member_arguments,
    add_metadata_arguments,
    build_metadata_settings,
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "If only etcd's data is lost, `splittune recover-metadata` keeps every acked step."
    parser.add_argument("--backup-directory", type=Path, required=True, help="output of `splittune backup`")
    add_member_arguments(parser)
    parser.add_argument("--json", action="store_true", help="print the backup's manifest as JSON")
    add_metadata_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.operations.recovery.backup import BackupManifest, read_backup_manifest
    from splittune.replication.adapters.metadata.stores import open_metadata_store

    job_id = read_backup_manifest(arguments.backup_directory).job_id
    settings = build_metadata_settings(arguments, job_id)

    from splittune.operations.recovery.restore import (
        restore_backup,  # Imports Numba, so it follows validation.
    )
    from splittune.replication.adapters.metadata.previous_pools import open_previous_pools

    async def restore_pool() -> BackupManifest:
        async with (
            open_metadata_store(settings) as metadata,
            open_previous_pools(
                settings, job_id, includes_successors=True, includes_unconfirmed=True
            ) as pools,
        ):
            return await restore_backup(
                arguments.backup_directory, arguments.data_directory, arguments.member_id, metadata, pools
            )

    manifest = asyncio.run(restore_pool())
    text = (
        f"Restored version {manifest.version} ({manifest.step_count:,} steps).\n"
        "Start this server, and the others with empty data directories. Then repeat the revocations, "
        f"site limits and device resets and moves made after {manifest.created_at:%Y-%m-%d %H:%M} UTC. "
        "No device is served until you run `splittune confirm-access`."
    )
    print_result(arguments, manifest, text + manifest.describe_missing_data())
    return 0
