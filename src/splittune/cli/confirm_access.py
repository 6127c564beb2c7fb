"""Let devices into a restored, rolled-back or successor pool, once its access rules are complete."""

import argparse
import time

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.protocol.control import SetAccessConfirmed

_POLL_INTERVAL_SECONDS = 0.2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        deadline = time.monotonic() + arguments.timeout_seconds
        # The pending command sets the same value, so it would conflict with this one.
        while client.get_version().has_pending_rollback and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)
        client.execute_command(SetAccessConfirmed())
        rules = client.get_access_rules()
    text = (
        f"Access is confirmed. Revoked devices: {len(rules.revoked_device_ids):,}; "
        f"paused or limited sites: {len(rules.site_steps_per_second):,}."
    )
    print_result(arguments, rules, text)
    return 0
