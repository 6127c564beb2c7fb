"""Catches a misspelled site, which would escape the limit and the pause of the intended one."""

import argparse
import difflib
import unicodedata
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from splittune.common.errors import InvalidInputError
from splittune.common.names import normalize_name

if TYPE_CHECKING:
    from splittune.operations.client import OperatorClient


def reject_respelled_sites(device_sites: Mapping[str, str], enrolled_sites: Sequence[str]) -> None:
    """A key of device_sites may be empty, for a site without devices."""

    def fold_name(site: str) -> str:
        return "".join(unicodedata.normalize("NFKC", site).casefold().split()).rstrip(".")

    spellings = {fold_name(site): site for site in enrolled_sites}
    accepted_sites = {*map(normalize_name, enrolled_sites)}  # Earlier releases accepted several spellings.
    for device_id, site in device_sites.items():
        if site not in accepted_sites and (other_site := spellings.setdefault(fold_name(site), site)) != site:
            raise InvalidInputError(
                (f"{device_id=} has {site=}, which" if device_id else f"{site=}")
                + f" differs from site={other_site!r} only in case, width, "
                "spaces or a final period; use one spelling for each site"
            )


def add_unknown_site_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--allow-unknown-site", action="store_true", help="accept a site of which no device is known yet"
    )


def check_site_is_known(
    client: "OperatorClient", arguments: argparse.Namespace, *, includes_limits: bool = False
) -> None:
    """Raise InvalidInputError unless the site has a step or a token, or is enrolled beside the credential."""
    from splittune.common.secrets import SecretsDirectory
    from splittune.operations.enrollment import read_enrolled_sites

    if arguments.allow_unknown_site:
        return
    sites = set(read_enrolled_sites(SecretsDirectory(arguments.credential.parent)))
    if arguments.site not in sites:
        # The status also lists a site that only has a limit, which does not prove that it exists.
        for status in client.get_status().sites:
            if status.acked_step_count or status.refusal_count or includes_limits:
                sites.add(status.site)
        sites.update(token.site for token in client.list_enrollment_tokens())
    if arguments.site not in sites:
        hint = "".join(
            f" (did you mean {site!r}?)" for site in difflib.get_close_matches(arguments.site, sites, 1)
        )
        raise InvalidInputError(
            f"site={arguments.site!r} has no known device{hint}, so nothing was changed; "
            "pass --allow-unknown-site if the name is right"
        )
