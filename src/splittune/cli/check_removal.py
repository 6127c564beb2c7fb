"""Check that the rest of the pool holds all data of stopped servers, before their disks are discarded."""

import argparse
import sys

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.protocol.status import JobState


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("member_ids", nargs="+", metavar="MEMBER_ID", help="a server to remove")
    parser.add_argument(
        "--accept-missing-steps",
        action="store_true",
        help="permit the removal although the step history has a gap that their disks might fill",
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.operations.removal import list_removal_blockers, list_removal_warnings

    with open_client(arguments) as client:
        status, holders = client.get_status(), None
        if status.state is not JobState.UNAVAILABLE:
            client.select_lineage()
            status, holders = client.get_status(), client.get_history_holders()
    blockers = list_removal_blockers(
        status, holders, arguments.member_ids, accepts_missing_steps=arguments.accept_missing_steps
    )
    names = ", ".join(arguments.member_ids)
    running_ids = [server.member_id for server in status.servers if server.figures]
    text = (
        f"Keep the data of {names}: {'; '.join(blockers)}."
        if blockers
        else f"The data of {names} may be deleted. Keep that of {', '.join(running_ids)}."
    )
    result = {"is_removable": not blockers, "blockers": blockers, "running_member_ids": running_ids}
    for warning in list_removal_warnings(status, arguments.member_ids):
        print(f"splittune: warning: {warning}", file=sys.stderr)
    print_result(arguments, result, text)
    return int(bool(blockers))
