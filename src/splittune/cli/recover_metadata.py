"""Rebuild a stopped pool's record after etcd's data is lost or rolled back, keeping every acked step."""

import argparse
import asyncio
import contextlib
from pathlib import Path

from splittune.cli._operator import print_result
from splittune.cli._server_arguments import add_metadata_arguments, build_metadata_settings
from splittune.common.errors import InvalidInputError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "reports", type=Path, nargs="+", metavar="REPORT", help="output of `inspect-log` on every server"
    )
    parser.add_argument("--job-directory", type=Path, required=True, help="the job that the pool ran")
    parser.add_argument(
        "--lost-member", action="append", default=[], metavar="ID", help="a server whose disk is lost"
    )
    parser.add_argument(
        "--allow-possible-loss",
        action="store_true",
        help="accept several lost members; steps are lost if those continued without the others",
    )
    parser.add_argument("--json", action="store_true", help="print the new record as JSON")
    add_metadata_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    import msgspec

    from splittune.engine.tiles import build_tiles
    from splittune.engine.trainer import load_engine
    from splittune.job.settings import JobDirectory
    from splittune.operations.recovery.commit_record import recover_record, select_last_round
    from splittune.operations.recovery.log_report import LogReport
    from splittune.replication.adapters.metadata.stores import open_metadata_store
    from splittune.replication.formats.pool_record import PoolRecord

    job = JobDirectory(arguments.job_directory)
    settings = job.load_settings()
    metadata_settings = build_metadata_settings(arguments, settings.job_id)
    reports = []
    for path in arguments.reports:
        try:
            reports.append(msgspec.json.decode(path.read_bytes(), type=LogReport))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InvalidInputError(f"{path} is not a report of `splittune inspect-log`: {error}") from error
        job.check_job_id(reports[-1].job_id)
    tile_sizes = [tile.size for tile in build_tiles(settings.architecture, settings.cut_layer)]
    manifest = select_last_round(
        reports, tile_sizes, arguments.lost_member, allows_loss=arguments.allow_possible_loss
    )
    with contextlib.closing(load_engine(job, thread_count=1)) as engine:
        base_digest = engine.compute_digest()

    async def store_record() -> PoolRecord:
        async with open_metadata_store(metadata_settings) as metadata:
            return await recover_record(metadata, reports, manifest, base_digest, tile_sizes)

    record = asyncio.run(store_record())
    text = f"Recovered version {record.version} ({record.step_count:,} steps). Start the servers."
    print_result(arguments, record, text)
    return 0
