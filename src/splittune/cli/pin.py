"""Pin the current version as the checkpoint that completions use."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.protocol.control import SetPinnedCheckpoint


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--clear",
        action="store_true",
        help="delete the pinned checkpoint; completions use the latest version",
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        if arguments.clear:
            result = client.execute_command(SetPinnedCheckpoint(None))
            print_result(arguments, result, "No checkpoint is pinned.")
        else:
            checkpoint = client.pin_checkpoint()
            print_result(arguments, checkpoint, f"Pinned version {checkpoint.version:,}.")
    return 0
