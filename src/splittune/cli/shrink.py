"""Declare a smaller pool. Until it grows again, it needs no more copies or zones than it can have."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._values import parse_count
from splittune.protocol.durability import DurabilityPolicy


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--server-count", type=parse_count, required=True, help="servers that remain; stop the others first"
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        size = client.shrink_pool(arguments.server_count)
    policy = DurabilityPolicy(size.min_member_count, size.min_zone_count)
    text = (
        f"The pool counts as one of {size.server_count} servers, "
        f"and acks only with {policy.describe_counts()}."
    )
    print_result(arguments, size, text)
    return 0
