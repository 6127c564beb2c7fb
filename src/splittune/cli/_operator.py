"""Arguments that the commands which use the operator API share."""

import argparse
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli._values import parse_positive_number

if TYPE_CHECKING:
    from splittune.job.settings import JobDirectory
    from splittune.operations.client import OperatorClient


def add_operator_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--url", action="append", required=True, help="URL of a server; repeatable")
    parser.add_argument(
        "--credential",
        type=Path,
        required=True,
        metavar="FILE",
        help="the job's secrets/operator.json; monitor.json suffices for `status`",
    )
    add_timeout_argument(parser, 15.0)
    parser.add_argument("--json", action="store_true", help="print the result as one JSON object")


def add_job_client_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the arguments that `open_job_client` reads."""
    parser.add_argument("--job-directory", type=Path, required=True, help="the job that the pool runs")
    parser.add_argument("--url", action="append", required=True, help="a server of the pool; repeatable")
    parser.add_argument("--credential", type=Path, help="operator credential; the job's own if omitted")
    add_timeout_argument(parser)


def add_timeout_argument(parser: argparse.ArgumentParser, default_seconds: float | None = None) -> None:
    default_text = "" if default_seconds else "; three of the job's request timeouts if omitted"
    parser.add_argument(
        "--timeout-seconds",
        type=parse_positive_number,
        default=default_seconds,
        help=f"limit on retries and on a server's silence{default_text}",
    )


def add_survivor_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--from-survivor",
        action="store_true",
        help="read from fewer than half of the members, if no restore or recovery has replaced their pool",
    )


def open_client(arguments: argparse.Namespace) -> "OperatorClient":
    from splittune.operations.client import OperatorClient

    return OperatorClient.from_credential_file(
        arguments.url,
        arguments.credential,
        arguments.timeout_seconds,
        is_from_survivor=getattr(arguments, "from_survivor", False),
    )


def open_job_client(arguments: argparse.Namespace, job: "JobDirectory") -> "OperatorClient":
    """Like open_client, with job's credential and timeout as the defaults."""
    from splittune.common.secrets import SecretsDirectory

    arguments.credential = (
        arguments.credential or SecretsDirectory(job.secrets_directory).operator_credential_path
    )
    # Writing a checkpoint takes longer on a larger model, as does a round.
    default_seconds = 3 * job.load_settings().pool.get_request_timeout_seconds()
    arguments.timeout_seconds = arguments.timeout_seconds or default_seconds
    return open_client(arguments)


def print_result(arguments: argparse.Namespace, result: object, text: str) -> None:
    import msgspec

    print(msgspec.json.encode(result).decode() if arguments.json else text, flush=True)
