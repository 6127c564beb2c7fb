"""Revoke devices' credentials, or restore them. Their acked steps remain."""

import argparse

from splittune.cli._device_selection import add_device_selection, describe_unknown_ids, get_selected_ids
from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.common.errors import InvalidInputError
from splittune.protocol.control import REVOCATION_BATCH_SIZE, SetRevoked


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_device_selection(parser)
    parser.add_argument("--restore", action="store_true", help="make the devices' credentials valid again")
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.secrets import SecretsDirectory
    from splittune.operations.enrollment import read_enrolled_device_ids

    device_ids = get_selected_ids(arguments)
    offsets = range(0, len(device_ids), REVOCATION_BATCH_SIZE)
    batches = [device_ids[offset : offset + REVOCATION_BATCH_SIZE] for offset in offsets]
    with open_client(arguments) as client:
        version = client.get_version().version
        for batch in batches:
            client.execute_command(SetRevoked(batch, is_revoked=not arguments.restore, after_version=version))
        # The pool has no list of credential files, so it accepts a misspelled id.
        unseen_ids = [device_id for batch in batches for device_id in client.find_unseen_devices(batch)]
    # Read last, so that a damaged list cannot delay a revocation.
    enrolled_ids = set(read_enrolled_device_ids(SecretsDirectory(arguments.credential.parent)))
    unknown_ids = [device_id for device_id in unseen_ids if enrolled_ids and device_id not in enrolled_ids]
    result = {
        "device_count": len(device_ids),
        "is_revoked": not arguments.restore,
        "unseen_device_ids": unseen_ids,
        "unknown_device_ids": unknown_ids,
    }
    lines = [f"Devices {'restored' if arguments.restore else 'revoked'}: {len(device_ids):,}"]
    lines += [f"{device_id=} has no acked step in this job; check its spelling" for device_id in unseen_ids]
    print_result(arguments, result, "\n".join(lines))
    if unknown_ids and not arguments.restore:
        raise InvalidInputError(
            f"{len(unknown_ids):,} of the revoked ids match no enrolled device, so the intended devices may "
            f"still train: {describe_unknown_ids(unknown_ids, enrolled_ids)}"
        )
    return 0
