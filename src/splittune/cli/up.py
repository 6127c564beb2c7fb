"""Run a whole pool on this machine until Ctrl-C."""

import argparse
import contextlib
import time
from pathlib import Path

from splittune.cli._notes_arguments import add_notes_arguments, format_notes_arguments, get_notes_format
from splittune.cli._values import parse_count
from splittune.common.errors import InvalidInputError

_MAX_PORT = 65_535
_FIRST_ROUND_TIMEOUT_SECONDS = 600.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="output of `splittune prepare`")
    parser.add_argument(
        "--data-directory", type=Path, required=True, help="the servers' state and logs; one for each job"
    )
    parser.add_argument("--servers", type=parse_count, default=3, help="number of server processes")
    parser.add_argument("--port", type=parse_count, default=8470, help="first of consecutive HTTPS ports")
    parser.add_argument(
        "--peer-port",
        type=parse_count,
        help="first of consecutive ports between servers (default: unused ones)",
    )
    parser.add_argument(
        "--threads", type=parse_count, help="per server (default: an equal share of the cores)"
    )
    parser.add_argument(
        "--etcd",
        action="append",
        default=[],
        metavar="URL",
        help="etcd endpoint, repeatable (default: SQLite)",
    )
    parser.add_argument(
        "--heldout", type=Path, metavar="FILE", help="notes on which the pool tracks its loss"
    )
    add_notes_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.emulation.pool.local_pool import LocalPool
    from splittune.emulation.pool.processes import interrupt_on_termination
    from splittune.job.settings import JobDirectory

    for option, port in (("--port", arguments.port), ("--peer-port", arguments.peer_port)):
        if port and port + arguments.servers - 1 > _MAX_PORT:
            raise InvalidInputError(f"{option} {port} with {arguments.servers} servers exceeds {_MAX_PORT}")
    if arguments.peer_port and abs(arguments.peer_port - arguments.port) < arguments.servers:
        raise InvalidInputError(
            f"--peer-port {arguments.peer_port} and --port {arguments.port} must differ by at least "
            f"--servers {arguments.servers}"
        )
    job = JobDirectory(arguments.job_directory)
    job.load_settings()
    interrupt_on_termination()
    with (
        contextlib.suppress(KeyboardInterrupt),
        LocalPool(
            job,
            arguments.data_directory,
            server_count=arguments.servers,
            thread_count=arguments.threads,
            etcd_endpoints=arguments.etcd,
            first_port=arguments.port,
            first_peer_port=arguments.peer_port,
        ) as pool,
    ):
        notes_arguments = format_notes_arguments(get_notes_format(arguments))
        heldout_arguments = [f"--heldout={arguments.heldout}", *notes_arguments]
        for server in pool.servers:
            server.extra_arguments = heldout_arguments if arguments.heldout else []
        pool.start_servers()
        with pool.create_client() as client:  # A ready server acks nothing before its first round commits.
            client.wait_until_serving(len(pool.servers), _FIRST_ROUND_TIMEOUT_SECONDS)
        for server in pool.servers:
            print(f"{server.member_id}  {server.url}  pid {server.get_process().pid}  {server.log_path}")
        print(pool.describe_dashboard())
        with contextlib.suppress(KeyboardInterrupt):
            print("The pool is serving. Press Ctrl-C to stop it.", flush=True)
            while True:
                time.sleep(0.5)
                pool.restart_exited_servers()
        pool.stop_servers()  # A second signal kills them.
    return 0
