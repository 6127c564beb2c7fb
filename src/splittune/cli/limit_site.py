"""Pause one site, limit its step rate, or remove its limit."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._sites import add_unknown_site_argument, check_site_is_known
from splittune.cli._values import parse_positive_number
from splittune.common.names import normalize_name
from splittune.protocol.control import SetSiteLimit


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("site", type=normalize_name, help="site name in the devices' credentials")
    limit = parser.add_mutually_exclusive_group(required=True)
    limit.add_argument("--steps-per-second", type=parse_positive_number, help="limit over the whole pool")
    limit.add_argument("--pause", action="store_true", help="refuse all of the site's steps")
    limit.add_argument("--clear", action="store_true", help="remove the limit or pause")
    add_unknown_site_argument(parser)
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    rate = 0.0 if arguments.pause else arguments.steps_per_second
    with open_client(arguments) as client:
        check_site_is_known(client, arguments, includes_limits=arguments.clear)
        result = client.execute_command(SetSiteLimit(arguments.site, rate))
    state = "has no limit" if rate is None else f"is limited to {rate:g} steps/s" if rate else "is paused"
    print_result(arguments, result, f"Site {arguments.site!r} {state}.")
    return 0
