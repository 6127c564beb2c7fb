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
        help="accept several lost members, or give up the commits of another history of the job",
    )
    parser.add_argument("--json", action="store_true", help="print the new record as JSON")
    add_metadata_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    import msgspec

    from splittune.engine.tiles import build_job_tiles
    from splittune.engine.trainer import load_engine
    from splittune.job.settings import JobDirectory
    from splittune.operations.recovery.commit_record import recover_record, select_last_round
    from splittune.operations.recovery.log_report import LogReport
    from splittune.replication.adapters.metadata.previous_pools import open_previous_pools
    from splittune.replication.adapters.metadata.stores import open_metadata_store
    from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, decode_intact_record
    from splittune.server.shared_settings import encode_shared_settings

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
    tile_sizes = [tile.size for tile in build_job_tiles(settings)]
    lost_ids, allows_loss = arguments.lost_member, arguments.allow_possible_loss
    with contextlib.closing(load_engine(job, thread_count=1)) as engine:
        base_digest = engine.compute_digest()

    async def store_record() -> PoolRecord:
        async with (
            open_metadata_store(metadata_settings) as metadata,
            open_previous_pools(
                metadata_settings, settings.job_id, includes_successors=True
            ) as previous_pools,
        ):
            stored = decode_intact_record(await metadata.get(POOL_KEY))
            return await recover_record(
                metadata,
                reports,
                select_last_round(reports, tile_sizes, lost_ids, allows_loss=allows_loss, stored=stored),
                base_digest,
                tile_sizes,
                allows_loss=allows_loss,
                previous_pools=previous_pools,
                default_settings=encode_shared_settings(settings),
            )

    record = asyncio.run(store_record())
    text = f"Recovered version {record.version} ({record.step_count:,} steps). Start the servers."
    if rollback := record.pending_rollback:
        text += "\nThe commits of another history are lost, so repeat its revocations and site limits."
        if rollback.suspends_access:
            text += " No device is served until you run `splittune confirm-access`."
    print_result(arguments, record, text)
    return 0
