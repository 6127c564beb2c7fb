"""Revoke devices' credentials, or restore them. Their acked steps remain."""

import argparse
import re
from pathlib import Path

from splittune.cli._notes_arguments import add_device_list_arguments, get_notes_format
from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.common.errors import InvalidInputError
from splittune.common.names import normalize_name
from splittune.protocol.control import REVOCATION_BATCH_SIZE, SetRevoked

_MAX_NAMED_ID_COUNT = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--device-id", action="append", default=[], help="a device to revoke; repeatable")
    parser.add_argument("--csv", type=Path, metavar="FILE", help="a device list with a device_id column")
    parser.add_argument("--restore", action="store_true", help="make the devices' credentials valid again")
    add_device_list_arguments(parser, uses_sites=False)
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.cli._device_list import read_device_ids
    from splittune.common.secrets import SecretsDirectory
    from splittune.operations.enrollment import read_enrolled_device_ids

    listed_ids = read_device_ids(arguments.csv, get_notes_format(arguments)) if arguments.csv else []
    device_ids = list(dict.fromkeys([*map(normalize_name, arguments.device_id), *listed_ids]))
    if not device_ids:
        raise InvalidInputError("no device is named; pass --device-id or --csv")
    offsets = range(0, len(device_ids), REVOCATION_BATCH_SIZE)
    batches = [device_ids[offset : offset + REVOCATION_BATCH_SIZE] for offset in offsets]
    with open_client(arguments) as client:
        version = client.get_version().version
        for batch in batches:
            client.execute_command(SetRevoked(batch, is_revoked=not arguments.restore, after_version=version))
        # The pool has no list of enrolled devices, so it accepts a misspelled id.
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
        raise InvalidInputError(_describe_unknown_ids(unknown_ids, enrolled_ids))
    return 0


def _describe_unknown_ids(unknown_ids: list[str], enrolled_ids: set[str]) -> str:
    candidates = {_simplify_id(device_id): device_id for device_id in sorted(enrolled_ids)}
    names = [
        f"{device_id!r} (did you mean {candidate!r}?)"
        if (candidate := candidates.get(_simplify_id(device_id)))
        else repr(device_id)
        for device_id in unknown_ids[:_MAX_NAMED_ID_COUNT]
    ]
    return (
        f"{len(unknown_ids):,} of the revoked ids match no enrolled device, so the intended devices may "
        f"still train: {', '.join(names)}"
    )


def _simplify_id(device_id: str) -> str:
    """Remove what a spreadsheet or a typist changes: leading zeros, a zero fraction, and case."""
    return re.sub(r"^0+|[.,]0+$", "", device_id).casefold()
