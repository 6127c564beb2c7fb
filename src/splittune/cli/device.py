"""Run one handheld that trains on its own notes file."""

import argparse
import json
import signal
from pathlib import Path

from splittune.cli._device_arguments import add_device_arguments
from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.cli._values import parse_index
from splittune.common.errors import InvalidInputError

_PAUSE_SIGNALS = (signal.SIGUSR1, signal.SIGUSR2)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "SIGUSR1 pauses training, SIGUSR2 resumes it, and SIGINT or SIGTERM stops it."
    add_device_arguments(parser)
    parser.add_argument(
        "--notes",
        type=Path,
        metavar="FILE",
        help="text, CSV or JSON; may be appended to",
    )
    parser.add_argument("--data-directory", type=Path, required=True, help="holds bundle, acks and snapshots")
    parser.add_argument(
        "--steps",
        type=parse_index,
        help="exit after this many more steps, or when idle; 0 only restores the front (default: no limit)",
    )
    parser.add_argument("--interval-seconds", type=float, default=0.0, help="minimum time between steps")
    parser.add_argument("--paused", action="store_true", help="take no step until SIGUSR2")
    parser.add_argument("--event-file", type=Path, metavar="FILE", help="event log for `splittune verify`")
    parser.add_argument(
        "--keep-payloads",
        action="store_true",
        help="keep uploads beside the event log, for deep verification",
    )
    parser.add_argument(
        "--reset-on-divergence",
        action="store_true",
        help="adopt the pool's list of acks if it differs, as after restoring the pool from a backup",
    )
    parser.add_argument(
        "--renew-credential", action="store_true", help="first replace the credential with a new one"
    )
    add_notes_arguments(parser, uses_ids=True)


def run_command(arguments: argparse.Namespace) -> int:
    is_paused = arguments.paused

    def set_paused(signal_number: int, _frame: object) -> None:
        nonlocal is_paused
        is_paused = signal_number == signal.SIGUSR1

    # Loading the libraries and replaying the ack log take a while, and a signal may arrive at any time.
    for signal_number in _PAUSE_SIGNALS:
        signal.signal(signal_number, set_paused)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _PAUSE_SIGNALS)

    from splittune.device import Device, DeviceOptions, FrontRuntime

    if arguments.notes is None and arguments.steps != 0:
        raise InvalidInputError("--notes is required unless --steps is 0")
    options = DeviceOptions(
        event_path=arguments.event_file,
        keep_payloads=arguments.keep_payloads,
        record_periodic_digests=True,
        reset_on_divergence=arguments.reset_on_divergence,
    )
    runtime = FrontRuntime(arguments.bundle_directory) if arguments.bundle_directory else None
    with Device(
        arguments.url,
        arguments.credential,
        arguments.data_directory,
        arguments.notes or (),
        serial_number=arguments.serial_number,
        notes_format=get_notes_format(arguments),
        runtime=runtime,
        options=options,
    ) as device:

        def stop_device(signal_number: int, _frame: object) -> None:
            signal.signal(signal_number, signal.SIG_DFL)  # A second signal exits at once, which is safe too.
            device.stop()

        signal.signal(signal.SIGINT, stop_device)
        signal.signal(signal.SIGTERM, stop_device)
        signal.signal(signal.SIGUSR1, lambda *_: device.pause())
        if is_paused:
            device.pause()
        signal.signal(signal.SIGUSR2, lambda *_: device.resume())
        if arguments.renew_credential:
            device.renew_credential()
        if arguments.steps == 0:
            device.synchronize()
        acked_step_count = device.train(arguments.steps, arguments.interval_seconds)
        result = {
            "job_id": device.job_id,
            "acked_step_count": acked_step_count,
            "total_step_count": device.step_count,
            "front_digest": device.compute_digest(),
        }
    print(
        json.dumps(result)
        if arguments.json
        else "\n".join(f"{name}: {value}" for name, value in result.items())
    )
    return 0
