"""Complete a note with a device's own front and the operator's pinned checkpoint, or the latest weights."""

import argparse
import json
import logging
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING

from splittune.cli._device_arguments import add_device_arguments
from splittune.cli._values import add_weights_argument, parse_count, parse_positive_number
from splittune.common.credentials import Role, read_credential
from splittune.common.errors import InvalidInputError

if TYPE_CHECKING:
    from splittune.device import Completion

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("text", help="the beginning of a note")
    add_device_arguments(parser)
    parser.add_argument(
        "--data-directory", type=Path, help="the device's state (default: rebuild it from the pool's history)"
    )
    add_weights_argument(parser, "the back's weights (default: those of the pin, or else average)")
    parser.add_argument("--max-tokens", type=parse_count, default=32, help="longest continuation")
    parser.add_argument(
        "--timeout-seconds",
        type=parse_positive_number,
        help="how long to wait for the pool, downloads included (default: until 60 s pass without progress)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    completion, version, weights = _complete_text(arguments)
    if arguments.json:
        print(
            json.dumps(
                {"text": arguments.text, "completion": completion, "version": version, "weights": weights}
            )
        )
    else:
        logger.info("Used the %s weights of version %d", weights, version)
        print(arguments.text + completion)
    return 0


def _complete_text(arguments: argparse.Namespace) -> "Completion":
    from splittune.device import Device, FrontRuntime
    from splittune.device.data_directory import DataDirectory
    from splittune.device.enrollment import CredentialStore
    from splittune.device.files import DirectoryLockedError

    runtime = FrontRuntime(arguments.bundle_directory) if arguments.bundle_directory else None
    credential, serial_number = read_credential(arguments.credential), arguments.serial_number

    def run_device(data_directory: Path) -> "Completion":
        with Device(
            arguments.url, credential, data_directory, serial_number=serial_number, runtime=runtime
        ) as device:
            return device.request_completion(
                arguments.text, arguments.max_tokens, arguments.timeout_seconds or ..., arguments.weights
            )

    if arguments.data_directory is not None:
        try:
            return run_device(arguments.data_directory)
        except DirectoryLockedError as error:
            logger.info("%s; rebuilding its front from the pool's history", error)
        directory = DataDirectory(arguments.data_directory).credential_directory
        credential = CredentialStore(directory, credential, serial_number).credential
    if credential.role is Role.ENROLLMENT:  # A temporary directory would lose the new credential.
        raise InvalidInputError("an enrollment token needs the --data-directory of an enrolled device")
    with tempfile.TemporaryDirectory(prefix="splittune-complete-") as temporary_directory:
        return run_device(Path(temporary_directory))
