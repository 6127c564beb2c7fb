"""Change how many copies and zones the pool needs to ack a step."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._server_arguments import add_policy_arguments
from splittune.common.errors import InvalidInputError
from splittune.protocol.durability import DurabilityPolicy


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_policy_arguments(parser, copies_default="unchanged", zones_default="unchanged")
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if not (arguments.min_copies or arguments.min_zones):
        raise InvalidInputError("pass --min-copies, --min-zones or both")
    with open_client(arguments) as client:
        size = client.set_policy(arguments.min_copies, arguments.min_zones)
    policy = DurabilityPolicy(size.min_member_count, size.min_zone_count)
    print_result(arguments, size, f"The pool acks only with {policy.describe_counts()}.")
    return 0
