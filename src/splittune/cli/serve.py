"""Run one server of a pool until SIGTERM, which drains it."""

import argparse
from pathlib import Path
from urllib.parse import urlsplit

from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.cli._server_arguments import (
    add_member_arguments,
    add_metadata_arguments,
    build_metadata_settings,
)
from splittune.cli._values import parse_count
from splittune.common.errors import InvalidInputError
from splittune.common.machine import count_usable_cores


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "The pool must exist: see `splittune create-pool` and `splittune restore`."
    parser.add_argument("--job-directory", type=Path, required=True, help="output of `splittune prepare`")
    add_member_arguments(parser)
    parser.add_argument("--zone", default="", help="failure domain; copies are placed in different zones")
    parser.add_argument("--threads", type=parse_count, default=count_usable_cores(), help="compute threads")
    parser.add_argument(
        "--single-server",
        action="store_true",
        help="commit with one member, and so with one copy of the data",
    )
    parser.add_argument("--heldout", type=Path, metavar="FILE", help="notes on which to track held-out loss")
    parser.add_argument("--trace-file", type=Path, metavar="FILE", help="append the timing of every round")

    addresses = parser.add_argument_group("addresses")
    addresses.add_argument(
        "--listen",
        default="0.0.0.0:8443",
        metavar="HOST:PORT",
        help="HTTPS address for devices and operators",
    )
    addresses.add_argument("--advertise-url", metavar="URL", help="URL at which others reach --listen")
    addresses.add_argument(
        "--peer-listen", default="0.0.0.0:8444", metavar="HOST:PORT", help="address for other servers"
    )
    addresses.add_argument(
        "--advertise-peer", metavar="HOST:PORT", help="address at which other servers reach --peer-listen"
    )
    add_metadata_arguments(parser)
    add_notes_arguments(parser)


def validate_addresses(arguments: argparse.Namespace) -> str:
    """Return a description of the advertised addresses. Raises InvalidInputError."""
    from splittune.protocol.server_list import normalize_url
    from splittune.replication.adapters.transport.sockets import get_advertised_address, parse_address

    def get_default_address(listen_address: str, option: str) -> str:
        address = get_advertised_address(listen_address, parse_address(listen_address)[1])
        try:
            parse_address(address)
        except InvalidInputError:
            raise InvalidInputError(
                f"this machine's host name in {address!r} is not a valid DNS name; set {option}"
            ) from None
        return address

    parse_address(arguments.listen)
    parse_address(arguments.peer_listen)
    url = arguments.advertise_url or f"https://{get_default_address(arguments.listen, '--advertise-url')}"
    if arguments.advertise_url:
        parts = urlsplit(normalize_url(url))
        parse_address(parts.netloc if parts.port else f"{parts.netloc}:443")
    peer_address = arguments.advertise_peer or get_default_address(arguments.peer_listen, "--advertise-peer")
    parse_address(peer_address)
    return f"devices use {url}, and other servers {peer_address}"


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.secrets import SecretsDirectory, validate_name
    from splittune.job.checksums import verify_access_rules, verify_job_files
    from splittune.job.settings import JobDirectory
    from splittune.operations.graph_check import verify_front_graph
    from splittune.operations.preflight import has_low_memory, require_server_resources
    from splittune.server.config import ServerConfig

    validate_name("member_id", arguments.member_id)
    validate_addresses(arguments)
    job = JobDirectory(arguments.job_directory)
    metadata = build_metadata_settings(arguments, job.load_settings().job_id)
    SecretsDirectory(job.secrets_directory).verify_files()
    verify_job_files(job)
    verify_access_rules(job)
    verify_front_graph(job)
    require_server_resources(
        arguments.data_directory, job, arguments.threads, is_single_server=arguments.single_server
    )
    config = ServerConfig(
        job=job,
        data_directory=arguments.data_directory,
        metadata=metadata,
        member_id=arguments.member_id,
        zone=arguments.zone,
        listen_address=arguments.listen,
        advertised_url=arguments.advertise_url,
        peer_listen_address=arguments.peer_listen,
        advertised_peer_address=arguments.advertise_peer,
        thread_count=arguments.threads,
        is_single_server=arguments.single_server,
        has_low_memory=has_low_memory(job, arguments.threads),
        heldout_path=arguments.heldout,
        heldout_format=get_notes_format(arguments),
        trace_path=arguments.trace_file,
    )

    from splittune.server.process import run_server_process  # Imports Numba, so it follows validation.

    run_server_process(config)
    return 0
