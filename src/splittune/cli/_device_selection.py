"""The arguments that name existing devices, and the checks for misspelled ids."""

import argparse
import re
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli._notes_arguments import add_device_list_arguments, get_notes_format
from splittune.common.errors import InvalidInputError
from splittune.common.names import normalize_name

if TYPE_CHECKING:
    from splittune.operations.client import OperatorClient

_MAX_NAMED_ID_COUNT = 10


def add_device_selection(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--device-id", action="append", default=[], help="a device; repeatable")
    parser.add_argument("--csv", type=Path, metavar="FILE", help="a device list with a device_id column")
    add_device_list_arguments(parser, uses_sites=False)


def add_known_device_selection(parser: argparse.ArgumentParser) -> None:
    add_device_selection(parser)
    parser.add_argument(
        "--allow-unknown-device",
        action="store_true",
        help="accept ids that the pool does not know, such as those enrolled after its backup",
    )


def get_selected_ids(arguments: argparse.Namespace) -> list[str]:
    from splittune.cli._device_list import read_device_ids

    listed_ids = read_device_ids(arguments.csv, get_notes_format(arguments)) if arguments.csv else []
    device_ids = list(dict.fromkeys([*map(normalize_name, arguments.device_id), *listed_ids]))
    if not device_ids:
        raise InvalidInputError("no device is named; pass --device-id or --csv")
    return device_ids


def get_known_id_batches(client: "OperatorClient", arguments: argparse.Namespace) -> list[list[str]]:
    """Raises InvalidInputError unless each id is known to the pool or enrolled beside the credential."""
    from splittune.common.secrets import SecretsDirectory
    from splittune.operations.enrollment import read_enrolled_device_ids, split_device_ids

    batches = list(split_device_ids(get_selected_ids(arguments)))
    if arguments.allow_unknown_device:
        return batches
    enrolled_ids = set(read_enrolled_device_ids(SecretsDirectory(arguments.credential.parent)))
    unseen_ids = [device_id for batch in batches for device_id in client.find_unseen_devices(batch)]
    if unknown_ids := [device_id for device_id in unseen_ids if device_id not in enrolled_ids]:
        raise InvalidInputError(
            f"{len(unknown_ids):,} of the ids match no enrolled device, so nothing was changed: "
            f"{describe_unknown_ids(unknown_ids, enrolled_ids)}. If they enrolled after the pool's backup or "
            "`prepare`, pass --allow-unknown-device"
        )
    return batches


def describe_unknown_ids(unknown_ids: list[str], enrolled_ids: set[str]) -> str:
    candidates = {_simplify_id(device_id): device_id for device_id in sorted(enrolled_ids)}
    return ", ".join(
        f"{device_id!r} (did you mean {candidate!r}?)"
        if (candidate := candidates.get(_simplify_id(device_id)))
        else repr(device_id)
        for device_id in unknown_ids[:_MAX_NAMED_ID_COUNT]
    )


def _simplify_id(device_id: str) -> str:
    """Remove what a spreadsheet or a typist changes: leading zeros, a zero fraction, and case."""
    return re.sub(r"^0+|[.,]0+$", "", device_id).casefold()
