"""Options that `serve` shares with the commands that check or repair a server."""

import argparse
import socket
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from splittune.replication.adapters.metadata.etcd import EtcdSettings


def add_member_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--data-directory", type=Path, required=True, help="this server's durable state")
    parser.add_argument(
        "--member-id", default=socket.gethostname(), help="unique in the pool and stable across restarts"
    )


def add_metadata_arguments(parser: argparse.ArgumentParser) -> None:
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
        "--no-etcd-compaction",
        action="store_true",
        help="leave compaction to etcd, even if only pools use it",
    )


def build_metadata_settings(arguments: argparse.Namespace, job_id: str) -> "EtcdSettings | Path":
    from splittune.replication.adapters.metadata.etcd import EtcdSettings, build_default_prefix

    interval_seconds = None if arguments.no_etcd_compaction else EtcdSettings.compaction_interval_seconds
    return arguments.metadata_file or EtcdSettings(
        endpoints=arguments.etcd,
        prefix=arguments.etcd_prefix or build_default_prefix(job_id),
        ca_certificate_path=arguments.etcd_ca_file,
        certificate_path=arguments.etcd_certificate_file,
        key_path=arguments.etcd_key_file,
        compaction_interval_seconds=interval_seconds,
    )


def add_policy_arguments(parser: argparse.ArgumentParser, *, copies_default: str, zones_default: str) -> None:
    parser.add_argument(
        "--min-copies",
        type=int,
        choices=(2, 3),
        help=f"the pool refuses steps while it has fewer servers (default: {copies_default})",
    )
    parser.add_argument(
        "--min-zones",
        type=int,
        choices=(1, 2),
        help=f"the pool refuses steps while its servers are in fewer zones (default: {zones_default})",
    )
