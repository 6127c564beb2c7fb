"""Issue credential files for one device, or for all devices in a CSV file."""

import argparse
import contextlib
import json
from collections import Counter
from pathlib import Path

from splittune.cli._notes_arguments import add_device_list_arguments, get_notes_format
from splittune.cli._operator import add_timeout_argument, open_job_client
from splittune.cli._sites import reject_respelled_sites
from splittune.common.names import normalize_name


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="the output of `prepare`")
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument(
        "--device-id", type=normalize_name, action="append", help="a device to enroll; repeatable"
    )
    source.add_argument("--csv", type=Path, metavar="FILE", help="columns: device_id and optionally site")
    parser.add_argument(
        "--site", type=normalize_name, help="site of the devices for which no CSV row gives one"
    )
    parser.add_argument(
        "--output-directory", type=Path, required=True, help="receives one DEVICE_ID.json per device"
    )
    parser.add_argument(
        "--confirm-sites",
        action="store_true",
        help="state that the ids from release 0.3.0 or earlier keep the sites of their old credentials",
    )
    parser.add_argument(
        "--url", action="append", help="a server of the pool; needed once the job has enrollment tokens"
    )
    add_timeout_argument(parser)
    parser.set_defaults(credential=None)
    parser.add_argument("--json", action="store_true", help="print the summary and all paths as JSON")
    add_device_list_arguments(parser, uses_sites=True)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.cli._device_list import read_device_sites
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory
    from splittune.operations.enrollment import enroll_devices, read_enrolled_sites

    job = JobDirectory(arguments.job_directory)
    secrets = SecretsDirectory(job.secrets_directory)
    if arguments.csv:
        device_sites = read_device_sites(arguments.csv, get_notes_format(arguments), arguments.site or "")
    else:
        device_sites = dict.fromkeys(arguments.device_id, arguments.site or "")
    reject_respelled_sites(device_sites, read_enrolled_sites(secrets))
    with open_job_client(arguments, job) if arguments.url else contextlib.nullcontext() as client:
        paths = enroll_devices(
            secrets,
            device_sites,
            arguments.output_directory,
            are_sites_confirmed=arguments.confirm_sites,
            client=client,
        )

    site_counts = Counter(device_sites.values())
    if arguments.json:
        summary = {"device_count": len(paths), "site_device_counts": site_counts, "credential_paths": paths}
        print(json.dumps(summary, default=str))
    elif len(paths) == 1:
        ((device_id, site),) = device_sites.items()
        print(f"Enrolled {device_id} {f'at site {site}' if site else 'with no site'}: {paths[device_id]}")
    else:
        sites = "no site column" if "" in site_counts else f"sites: {len(site_counts):,}"
        print(f"Enrolled {len(paths):,} devices ({sites}); credentials are in {arguments.output_directory}")
    return 0
