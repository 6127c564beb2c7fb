"""Pin the current version, or a kept checkpoint, as the one that completions use."""

import argparse

import msgspec

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._values import add_weights_argument
from splittune.protocol.control import SetPinnedCheckpoint
from splittune.protocol.messages import WeightKind


def add_arguments(parser: argparse.ArgumentParser) -> None:
    selection = parser.add_mutually_exclusive_group()
    selection.add_argument(
        "--checkpoint", metavar="NAME_OR_VERSION", help="pin one that `splittune checkpoints` lists"
    )
    selection.add_argument(
        "--clear",
        action="store_true",
        help="remove the pin; completions use the latest version",
    )
    add_weights_argument(parser, "the weights that completions and exports use (default: average)")
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        if arguments.clear:
            result = client.execute_command(SetPinnedCheckpoint(None))
            print_result(arguments, result, "No checkpoint is pinned.")
        else:
            reference = arguments.checkpoint
            version = None if reference is None else client.find_checkpoint(reference).version
            checkpoint = client.pin_checkpoint(arguments.weights or WeightKind.AVERAGE, version)
            text = f"Pinned version {checkpoint.version:,}. Completions use its {checkpoint.weights} weights."
            print_result(arguments, msgspec.structs.asdict(checkpoint), text)
    return 0
