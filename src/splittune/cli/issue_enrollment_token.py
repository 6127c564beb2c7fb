"""Write one token with which the devices of a site obtain their own credentials."""

import argparse
from pathlib import Path

from splittune.cli._operator import add_job_client_arguments, open_job_client, print_result
from splittune.cli._sites import reject_respelled_sites
from splittune.cli._values import parse_count, parse_positive_number
from splittune.common.names import normalize_name

_DAY_SECONDS = 86_400
_MAX_DAY_COUNT = 36_500


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_client_arguments(parser)
    parser.add_argument("--site", type=normalize_name, required=True, help="the devices' site")
    parser.add_argument(
        "--device-limit", type=parse_count, required=True, help="the most devices that it enrolls"
    )
    parser.add_argument(
        "--valid-days", type=parse_positive_number, default=30.0, help="time until it expires"
    )
    parser.add_argument("--output-file", type=Path, required=True, metavar="FILE", help="a new file")
    parser.add_argument("--json", action="store_true", help="print the token's id and limits as JSON")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.cli.enrollment_tokens import describe_token
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory
    from splittune.operations.enrollment import issue_enrollment_token, read_enrolled_sites

    job = JobDirectory(arguments.job_directory)
    secrets = SecretsDirectory(job.secrets_directory)
    reject_respelled_sites({"": arguments.site}, read_enrolled_sites(secrets))
    with open_job_client(arguments, job) as client:
        token = issue_enrollment_token(
            secrets,
            client,
            arguments.output_file,
            site=arguments.site,
            device_limit=arguments.device_limit,
            lifetime_seconds=min(arguments.valid_days, _MAX_DAY_COUNT) * _DAY_SECONDS,
        )
    print_result(arguments, token, f"{describe_token(token)}\nWrote {arguments.output_file}. Keep it secret.")
    return 0
