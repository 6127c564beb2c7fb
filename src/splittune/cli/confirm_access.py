"""Let devices into a restored, rolled-back or successor pool, once its access rules are complete."""

import argparse

import msgspec

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.protocol.control import SetAccessConfirmed


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        client.execute_command(SetAccessConfirmed())
        rules = client.get_access_rules()
    text = (
        f"Access is confirmed. Revoked devices: {len(rules.revoked_device_ids):,}; "
        f"paused or limited sites: {len(rules.site_steps_per_second):,}."
    )
    print_result(arguments, msgspec.structs.replace(rules, enrollments=msgspec.UNSET), text)
    return 0
