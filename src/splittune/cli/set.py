"""Change settings of a running job, such as its learning rate."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._values import parse_assignment
from splittune.common.errors import InvalidInputError
from splittune.protocol.control import SetSettings


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "assignments",
        type=parse_assignment,
        nargs="+",
        metavar="SECTION.NAME=VALUE",
        help="such as training.learning_rate=5e-4; all take effect in the same round",
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    values = {}
    for name, value in arguments.assignments:
        if name in values:
            raise InvalidInputError(f"{name} is assigned more than once")
        values[name] = value
    with open_client(arguments) as client:
        result = client.execute_command(SetSettings(values))
    changes = {change.name: change for change in result.setting_changes}
    lines = [f"{name} is {changes[name].value} since version {changes[name].version:,}." for name in values]
    print_result(arguments, result, "\n".join(lines))
    return 0
