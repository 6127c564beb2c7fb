"""Arguments that the commands which use the operator API share."""

import argparse
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli._values import parse_positive_number

if TYPE_CHECKING:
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


def add_timeout_argument(parser: argparse.ArgumentParser, default_seconds: float | None = None) -> None:
    default_text = "" if default_seconds else "; three of the job's request timeouts if omitted"
    parser.add_argument(
        "--timeout-seconds",
        type=parse_positive_number,
        default=default_seconds,
        help=f"limit on retries and on a server's silence{default_text}",
    )


def open_client(arguments: argparse.Namespace) -> "OperatorClient":
    from splittune.common.credentials import read_credential
    from splittune.operations.client import OperatorClient

    return OperatorClient(arguments.url, read_credential(arguments.credential), arguments.timeout_seconds)


def print_result(arguments: argparse.Namespace, result: object, text: str) -> None:
    import msgspec

    print(msgspec.json.encode(result).decode() if arguments.json else text, flush=True)
