"""Make a kept checkpoint's weights the pool's next version, to undo bad training."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--checkpoint",
        required=True,
        metavar="NAME_OR_VERSION",
        help="one that `splittune checkpoints` lists",
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        checkpoint = client.find_checkpoint(arguments.checkpoint)
        pinned = client.get_status().pinned_checkpoint
        revert = client.revert_weights(checkpoint.version)
    lines = [
        f"Version {revert.version:,} has the weights of version {revert.checkpoint_version:,}.",
        f"To undo this, run `splittune revert --checkpoint {revert.undo_version}`.",
    ]
    if pinned and not pinned.is_automatic and pinned.version != checkpoint.version:
        lines.append(f"Completions still use the pinned version {pinned.version:,}.")
    print_result(arguments, revert, "\n".join(lines))
    return 0
