"""Invalidate devices' credentials and let them enroll again, as after a wipe. They keep their fronts."""

import argparse

from splittune.cli._device_selection import add_known_device_selection, get_known_id_batches
from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.protocol.enrollment import ResetDevices


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_known_device_selection(parser)
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        batches = get_known_id_batches(client, arguments)
        for batch in batches:
            client.execute_command(ResetDevices(batch))
    device_count = sum(map(len, batches))
    text = f"Devices reset: {device_count:,}. Each id can enroll once more, with an enrollment token."
    print_result(arguments, {"device_count": device_count}, text)
    return 0
