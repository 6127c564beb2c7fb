"""Declare a permanently smaller pool. Below 5 servers, the pool may then ack with 2 copies again."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._values import parse_count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--server-count", type=parse_count, required=True, help="servers that remain; stop the others first"
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        size = client.shrink_pool(arguments.server_count)
    text = (
        f"The pool counts as one of {size.server_count} servers, "
        f"and acks while at least {size.min_member_count} are members."
    )
    print_result(arguments, size, text)
    return 0
