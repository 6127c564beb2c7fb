"""Run one server of a pool until SIGTERM, which drains it."""

import argparse
import dataclasses
import socket
from pathlib import Path

from splittune.cli._values import parse_count
from splittune.protocol.machine import count_usable_cores


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="output of `splittune prepare`")
    parser.add_argument("--data-directory", type=Path, required=True, help="this server's durable state")
    parser.add_argument(
        "--member-id", default=socket.gethostname(), help="unique in the pool and stable across restarts"
    )
    parser.add_argument("--zone", default="", help="failure domain; copies are placed in different zones")
    parser.add_argument("--threads", type=parse_count, default=count_usable_cores(), help="compute threads")
    parser.add_argument(
        "--single-server",
        action="store_true",
        help="commit with one member, and so with one copy of the data",
    )
    parser.add_argument("--heldout", type=Path, metavar="FILE", help="notes on which to track held-out loss")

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

    metadata = parser.add_argument_group("metadata store")
    store = metadata.add_mutually_exclusive_group(required=True)
    store.add_argument("--etcd", action="append", metavar="URL", help="etcd endpoint; repeatable")
    store.add_argument(
        "--metadata-file", type=Path, metavar="FILE", help="SQLite file shared by the servers of one machine"
    )
    metadata.add_argument("--etcd-prefix", help="prefix of the pool's keys (default: /splittune/JOB_ID/)")
    metadata.add_argument("--etcd-ca-file", type=Path, metavar="FILE", help="CA certificate of etcd")
    metadata.add_argument("--etcd-certificate-file", type=Path, metavar="FILE", help="client certificate")
    metadata.add_argument("--etcd-key-file", type=Path, metavar="FILE", help="key of the client certificate")
    metadata.add_argument(
        "--no-etcd-compaction", action="store_true", help="for a shared etcd that has its own auto-compaction"
    )


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.metadata.etcd import EtcdSettings
    from splittune.protocol.job import JobDirectory
    from splittune.security.secrets import validate_name
    from splittune.server.config import ServerConfig
    from splittune.transport.sockets import parse_address

    validate_name("member_id", arguments.member_id)
    for address in filter(None, (arguments.listen, arguments.peer_listen, arguments.advertise_peer)):
        parse_address(address)
    job = JobDirectory(arguments.job_directory)
    job_id = job.load_settings().job_id
    metadata = arguments.metadata_file or EtcdSettings(
        endpoints=arguments.etcd,
        prefix=arguments.etcd_prefix or f"/splittune/{job_id}/",
        ca_certificate_path=arguments.etcd_ca_file,
        certificate_path=arguments.etcd_certificate_file,
        key_path=arguments.etcd_key_file,
    )
    if arguments.no_etcd_compaction and isinstance(metadata, EtcdSettings):
        metadata = dataclasses.replace(metadata, compaction_interval_seconds=None)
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
        heldout_path=arguments.heldout,
    )

    from splittune.server.process import run_server_process  # Imports PyTorch, so it follows validation.

    run_server_process(config)
    return 0
