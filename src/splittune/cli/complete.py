"""Complete a note or suggest words, with a device's own front and the pinned or the latest weights."""

import argparse
import json
import logging
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from splittune.cli._device_arguments import add_device_arguments
from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.cli._values import add_weights_argument, parse_count, parse_positive_number
from splittune.common.credentials import Role, read_credential
from splittune.common.errors import InvalidInputError

if TYPE_CHECKING:
    from splittune.device import Device

_Result = TypeVar("_Result")
_SUGGESTION_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("text", help="the beginning of a note; it may end inside a word")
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
    parser.add_argument(
        "--suggestions",
        type=parse_count,
        metavar="N",
        help="print up to N whole words with their probabilities instead; N is at most 10",
    )
    parser.add_argument(
        "--notes", type=Path, metavar="FILE", help="the device's notes, whose words count in the suggestions"
    )
    add_notes_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.suggestions is not None:
        return _print_suggestions(arguments)
    completion, version, weights = _call_device(
        arguments,
        lambda device: device.request_completion(
            arguments.text, arguments.max_tokens, arguments.timeout_seconds or ..., arguments.weights
        ),
    )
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


def _print_suggestions(arguments: argparse.Namespace) -> int:
    if arguments.weights is not None:
        raise InvalidInputError("--suggestions uses the pin's weights, or else the average; omit --weights")
    timeout_seconds = arguments.timeout_seconds or _SUGGESTION_TIMEOUT_SECONDS
    result = _call_device(
        arguments, lambda device: device.suggest(arguments.text, arguments.suggestions, timeout_seconds)
    )
    if arguments.json:
        words = [suggestion._asdict() for suggestion in result.words]
        print(json.dumps({"text": arguments.text} | result._asdict() | {"words": words}))
        return 0
    if result.version is None:
        logger.warning("Used only the device's own notes: %s", result.reason)
    else:
        logger.info("Used the model of version %d", result.version)
    for word, probability in result.words:
        print(f"{word}\t{probability:.3f}")
    return 0


def _call_device(arguments: argparse.Namespace, call: Callable[["Device"], _Result]) -> _Result:
    from splittune.device import Device, FrontRuntime
    from splittune.device.data_directory import DataDirectory
    from splittune.device.enrollment import CredentialStore
    from splittune.device.files import DirectoryLockedError

    runtime = FrontRuntime(arguments.bundle_directory) if arguments.bundle_directory else None
    credential, serial_number = read_credential(arguments.credential), arguments.serial_number

    def run_device(data_directory: Path) -> _Result:
        with Device(
            arguments.url,
            credential,
            data_directory,
            arguments.notes or (),
            serial_number=serial_number,
            notes_format=get_notes_format(arguments),
            runtime=runtime,
        ) as device:
            return call(device)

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
