"""Pause one site, limit its step rate, or remove its limit."""

import argparse
import difflib
from typing import TYPE_CHECKING

from splittune.cli._operator import add_operator_arguments, open_client, print_result
from splittune.cli._values import parse_positive_number
from splittune.common.errors import InvalidInputError
from splittune.common.names import normalize_name
from splittune.protocol.control import SetSiteLimit

if TYPE_CHECKING:
    from splittune.operations.client import OperatorClient


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("site", type=normalize_name, help="site name in the devices' credentials")
    limit = parser.add_mutually_exclusive_group(required=True)
    limit.add_argument("--steps-per-second", type=parse_positive_number, help="limit over the whole pool")
    limit.add_argument("--pause", action="store_true", help="refuse all of the site's steps")
    limit.add_argument("--clear", action="store_true", help="remove the limit or pause")
    parser.add_argument(
        "--allow-unknown-site", action="store_true", help="accept a site of which no device is known yet"
    )
    add_operator_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    rate = 0.0 if arguments.pause else arguments.steps_per_second
    with open_client(arguments) as client:
        if not arguments.allow_unknown_site:
            _check_site_is_known(client, arguments)
        result = client.execute_command(SetSiteLimit(arguments.site, rate))
    state = "has no limit" if rate is None else f"is limited to {rate:g} steps/s" if rate else "is paused"
    print_result(arguments, result, f"Site {arguments.site!r} {state}.")
    return 0


def _check_site_is_known(client: "OperatorClient", arguments: argparse.Namespace) -> None:
    """Raise InvalidInputError unless the site has contacted a server or is enrolled beside the credential."""
    from splittune.common.secrets import SecretsDirectory
    from splittune.operations.enrollment import read_enrolled_sites

    sites = set(read_enrolled_sites(SecretsDirectory(arguments.credential.parent)))
    if arguments.site not in sites:
        # The status also lists a site that only has a limit, which does not prove that it exists.
        for status in client.get_status().sites:
            if status.acked_step_count or status.refusal_count or arguments.clear:
                sites.add(status.site)
    if arguments.site not in sites:
        hint = "".join(
            f" (did you mean {site!r}?)" for site in difflib.get_close_matches(arguments.site, sites, 1)
        )
        raise InvalidInputError(
            f"site={arguments.site!r} has no known device{hint}, so nothing was changed; "
            "pass --allow-unknown-site if the name is right"
        )
