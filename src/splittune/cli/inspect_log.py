"""Verify a stopped server's log, and write the report that `recover-metadata` needs."""

import argparse
import asyncio
import contextlib
from pathlib import Path

from splittune.cli._server_arguments import add_member_arguments
from splittune.common.errors import InvalidInputError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="the job that the server ran")
    add_member_arguments(parser)
    parser.add_argument("--output-file", type=Path, required=True, metavar="FILE", help="receives the report")


def run_command(arguments: argparse.Namespace) -> int:
    import msgspec

    from splittune.engine.tiles import build_job_tiles
    from splittune.job.settings import JobDirectory
    from splittune.operations.recovery.log_report import build_log_report
    from splittune.replication.adapters.disk import DirectoryDisk

    settings = JobDirectory(arguments.job_directory).load_settings()
    if not arguments.data_directory.is_dir():
        raise InvalidInputError(f"data_directory={arguments.data_directory} is not a directory")
    tile_count = len(build_job_tiles(settings))
    with contextlib.closing(DirectoryDisk(arguments.data_directory)) as disk:
        report = asyncio.run(build_log_report(disk, arguments.member_id, settings.job_id, tile_count))
    arguments.output_file.write_bytes(msgspec.json.encode(report))
    version = max((item.manifest.version for item in report.entries if item.manifest), default=0)
    print(f"The log of {report.member_id} ends at version {version}. Wrote {arguments.output_file}")
    return 0
