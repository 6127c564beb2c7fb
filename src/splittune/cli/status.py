"""Show the job's progress, training health, servers and sites, or one device's steps."""

import argparse
import sys
import time

from splittune.cli._operator import add_operator_arguments, add_survivor_argument, open_client, print_result
from splittune.cli._status_text import format_device_status, format_pool_status
from splittune.cli._values import parse_positive_number

_CLEAR_SCREEN = "\x1b[H\x1b[2J"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_operator_arguments(parser)
    parser.add_argument("--device", metavar="ID", help="show this device instead of the pool")
    add_survivor_argument(parser)
    parser.add_argument(
        "--watch",
        type=parse_positive_number,
        nargs="?",
        const=2.0,
        metavar="SECONDS",
        help="repeat until interrupted, every 2 seconds by default; with --json, one object per line",
    )


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.operations.client import OperatorUnavailableError

    is_redrawn = arguments.watch and not arguments.json and sys.stdout.isatty()
    prefix = _CLEAR_SCREEN if is_redrawn else ""
    while True:
        try:
            with open_client(arguments) as client:  # A restore may change the lineage during a watch.
                if arguments.device is None:
                    status = client.get_status()
                    print_result(arguments, status, prefix + format_pool_status(status))
                else:
                    device = client.get_device_status(arguments.device)
                    print_result(arguments, device, prefix + format_device_status(device))
        except OperatorUnavailableError as error:
            if not arguments.watch:
                raise
            print(f"splittune: {error}", file=sys.stderr)
        if not arguments.watch:
            return 0
        time.sleep(arguments.watch)
