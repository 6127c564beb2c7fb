"""Revoke devices' credentials, or restore them. Their acked steps remain."""

import argparse
from pathlib import Path

from splittune.cli._notes_arguments import add_device_list_arguments, get_notes_format
from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.common.errors import InvalidInputError
from splittune.common.names import normalize_name
from splittune.protocol.control import SetRevoked

_DEVICES_PER_COMMAND = 20_000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--device-id", action="append", default=[], help="a device to revoke; repeatable")
    parser.add_argument("--csv", type=Path, metavar="FILE", help="a device list with a device_id column")
    parser.add_argument("--restore", action="store_true", help="make the devices' credentials valid again")
    add_device_list_arguments(parser, uses_sites=False)
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.cli._device_list import read_device_ids

    listed_ids = read_device_ids(arguments.csv, get_notes_format(arguments)) if arguments.csv else []
    named_ids = list(dict.fromkeys(map(normalize_name, arguments.device_id)))
    device_ids = list(dict.fromkeys([*named_ids, *listed_ids]))
    if not device_ids:
        raise InvalidInputError("no device is named; pass --device-id or --csv")
    with open_client(arguments) as client:
        version = client.get_version().version
        for offset in range(0, len(device_ids), _DEVICES_PER_COMMAND):
            batch = device_ids[offset : offset + _DEVICES_PER_COMMAND]
            client.execute_command(SetRevoked(batch, is_revoked=not arguments.restore, after_version=version))
        # The pool has no list of enrolled devices, so it accepts a misspelled id.
        unseen_ids = [name for name in named_ids if not client.get_device_status(name).acked_step_count]
    result = {
        "device_count": len(device_ids),
        "is_revoked": not arguments.restore,
        "unseen_device_ids": unseen_ids,
    }
    lines = [f"Devices {'restored' if arguments.restore else 'revoked'}: {len(device_ids):,}"]
    lines += [f"{device_id=} has no acked step in this job; check its spelling" for device_id in unseen_ids]
    print_result(arguments, result, "\n".join(lines))
    return 0
