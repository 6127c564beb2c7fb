"""Arguments that `splittune device` and `splittune complete` share."""

import argparse
from pathlib import Path


def add_device_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--url", action="append", required=True, help="URL of a server; repeat for failover candidates"
    )
    parser.add_argument(
        "--credential",
        type=Path,
        required=True,
        metavar="FILE",
        help="from `splittune enroll` or `splittune issue-enrollment-token`",
    )
    parser.add_argument("--serial-number", help="with an enrollment token: becomes the device's id")
    parser.add_argument("--bundle-directory", type=Path, help="use this bundle instead of downloading it")
    parser.add_argument("--json", action="store_true", help="print the result as one JSON object")
