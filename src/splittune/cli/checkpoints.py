"""List the checkpoints that the pool keeps, or save, name or delete one."""

import argparse
from datetime import UTC, datetime
from typing import TYPE_CHECKING

from splittune.cli._operator import add_operator_arguments, open_client, print_result

if TYPE_CHECKING:
    from splittune.protocol.status import CheckpointStatus

_COLUMNS = ("VERSION", "STEPS", "SAVED (UTC)", "COPIES", "KEPT AS", "NAME")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_mutually_exclusive_group()
    actions.add_argument("--save", metavar="NAME", help="keep the latest version until it is deleted")
    actions.add_argument(
        "--name",
        nargs=2,
        metavar=("NAME_OR_VERSION", "NEW_NAME"),
        help="name a checkpoint, which keeps it until it is deleted",
    )
    actions.add_argument("--delete", metavar="NAME_OR_VERSION", help="delete a checkpoint from every server")
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.protocol.control import DeleteCheckpoint, NameCheckpoint

    with open_client(arguments) as client:
        if arguments.save is not None:
            client.save_checkpoint(arguments.save)
        elif arguments.name is not None:
            reference, name = arguments.name
            client.execute_command(NameCheckpoint(client.find_checkpoint(reference).version, name))
        elif arguments.delete is not None:
            client.execute_command(DeleteCheckpoint(client.find_checkpoint(arguments.delete).version))
        checkpoints = client.list_checkpoints()
    print_result(arguments, {"checkpoints": checkpoints}, _format_checkpoints(checkpoints))
    return 0


def _format_checkpoints(checkpoints: "list[CheckpointStatus]") -> str:
    from splittune.cli._status_text import format_table

    if not checkpoints:
        return "The pool keeps no checkpoint."
    return format_table([_COLUMNS, *map(_format_row, checkpoints)])


def _format_row(entry: "CheckpointStatus") -> list[str]:
    reasons = {"generation": entry.generation is not None, "named": entry.name, "pin": entry.is_pinned}
    return [
        str(entry.version),
        "-" if entry.step_count is None else f"{entry.step_count:,}",
        "-" if entry.unix_time is None else f"{datetime.fromtimestamp(entry.unix_time, UTC):%Y-%m-%d %H:%M}",
        str(len(entry.holder_ids)),
        ", ".join(reason for reason, is_set in reasons.items() if is_set),
        entry.name,
    ]
