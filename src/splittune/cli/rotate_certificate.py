"""Issue a new server key and certificate; device credentials stay valid."""

import argparse
from pathlib import Path

from splittune.cli._values import parse_count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="a copy that has secrets/ca.key")
    parser.add_argument(
        "--host",
        action="append",
        help="a DNS name or IP address that browsers will use; repeatable (default: the current ones)",
    )
    parser.add_argument("--validity-days", type=parse_count, help="10 years if omitted")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.certificates import SERVER_VALIDITY_DAYS
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory

    secrets = SecretsDirectory(JobDirectory(arguments.job_directory).secrets_directory)
    secrets.reissue_server_certificate(
        hosts=arguments.host or (), validity_days=arguments.validity_days or SERVER_VALIDITY_DAYS
    )
    print(
        f"Wrote {secrets.server_certificate_path}, valid until {secrets.read_certificate_expiry():%Y-%m-%d}. "
        "Copy it into every server's job directory; running servers reload it."
    )
    return 0
