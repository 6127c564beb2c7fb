"""Write secrets/balancer.pem, which lets a load balancer terminate TLS but not join the pool."""

import argparse
from pathlib import Path

from splittune.cli._values import parse_count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="a copy that has secrets/ca.key")
    parser.add_argument(
        "--host", action="append", help="a DNS name or IP address that browsers will use; repeatable"
    )
    parser.add_argument("--validity-days", type=parse_count, default=365, help="lifetime of the certificate")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory

    secrets = SecretsDirectory(JobDirectory(arguments.job_directory).secrets_directory)
    path = secrets.path / "balancer.pem"
    secrets.write_certificate(
        path, hosts=arguments.host or (), validity_days=arguments.validity_days, is_peer=False
    )
    print(f"Wrote {path}. Copy it and {secrets.ca_certificate_path} to the balancer.")
    return 0
