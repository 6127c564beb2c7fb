"""Move devices to another site. They keep their credentials and their fronts."""

import argparse

from splittune.cli._device_selection import add_known_device_selection, get_known_id_batches
from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._sites import add_unknown_site_argument, check_site_is_known
from splittune.common.names import normalize_name
from splittune.protocol.enrollment import MoveDevices


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_known_device_selection(parser)
    parser.add_argument("--site", type=normalize_name, required=True, help="the devices' new site")
    add_unknown_site_argument(parser)
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_client(arguments) as client:
        batches = get_known_id_batches(client, arguments)
        check_site_is_known(client, arguments)
        for batch in batches:
            client.execute_command(MoveDevices(batch, arguments.site))
    device_count = sum(map(len, batches))
    result = {"device_count": device_count, "site": arguments.site}
    print_result(arguments, result, f"Devices moved to site {arguments.site!r}: {device_count:,}")
    return 0
