"""Resume a paused job."""

import argparse

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.common.errors import SplittuneError
from splittune.protocol.control import SetPaused


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        result = client.execute_command(SetPaused(False))
        if not client.get_access_rules().is_confirmed:
            raise SplittuneError("the job is resumed, but serves no device until `splittune confirm-access`")
    print_result(
        arguments, result, f"Resumed at version {result.version:,}, after {result.step_count:,} steps."
    )
    return 0
