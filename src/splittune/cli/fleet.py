"""Run many emulated devices against a pool, or one machine's shard of them."""

import argparse
import contextlib
import json
from pathlib import Path

from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.cli._values import parse_count, parse_duration, parse_index, parse_positive_number
from splittune.common.errors import InvalidInputError
from splittune.emulation.fleet.pick_notes import DEFAULT_SITE_COUNT
from splittune.emulation.fleet.workload import (
    DEFAULT_DEVICE_SIGMA,
    LATENCY_TARGET_SECONDS,
    REFERENCE_INTERVAL_SECONDS,
    SecondShift,
    Workload,
)

_MIN_CHECKPOINT_INTERVAL_SECONDS = 120.0
_CHECKPOINT_BYTES_PER_SECOND = 1e6  # On average. `verify` reads the last checkpoint in any case.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--job-directory", type=Path, required=True, help="supplies the bundle and signs the credentials")
    add("--url", action="append", required=True, help="a server, as https://HOST:PORT; repeatable")
    add("--output-directory", type=Path, required=True, help="for device state, event logs and the report")
    add("--devices", type=parse_count, default=32, help="number of devices in all shards together")
    add("--first-device", type=parse_index, default=0, metavar="INDEX", help="index of the first device id")
    add("--notes", type=Path, metavar="FILE", help="notes to divide among the devices (default: generated)")
    add("--sites", type=parse_count, default=DEFAULT_SITE_COUNT, help="number of sites of generated notes")
    add("--seed", type=parse_index, default=0, help="seed of the notes and the schedule")
    add("--load-generator", action="store_true", help="upload precomputed activations from a few processes")
    add("--tcp-segment-bytes", type=parse_count, metavar="BYTES", help="1460 emulates 1,500-byte packets")
    add("--keep-payloads", action="store_true", help="keep uploads for `splittune verify --deep`")
    add("--json", action="store_true", help="print the result as JSON")

    group = parser.add_argument_group("schedule")
    add = group.add_mutually_exclusive_group().add_argument
    add(
        "--interval-seconds",
        type=parse_positive_number,
        default=REFERENCE_INTERVAL_SECONDS,
        help="offer devices/interval steps a second",
    )
    add(
        "--rate",
        type=parse_positive_number,
        action="append",
        help="steps a second; repeat it for successive stages",
    )
    add("--steps", type=parse_count, help="step without a pause until the devices have this total")
    add = group.add_argument
    add("--duration-seconds", type=parse_positive_number, default=60.0, help="measured part of each stage")
    add("--warmup-seconds", type=parse_duration, default=0.0, help="unmeasured load before each stage")
    add("--drain-seconds", type=parse_positive_number, default=10.0, help="wait for acks after each stage")
    add(
        "--min-interval-seconds",
        type=parse_positive_number,
        help=f"of the busiest devices (default: {LATENCY_TARGET_SECONDS:g}, or the mean interval if shorter)",
    )

    add = parser.add_argument_group("traffic shape").add_argument
    add(
        "--device-sigma", type=parse_duration, default=DEFAULT_DEVICE_SIGMA, help="skew of the devices' rates"
    )
    add("--arrival-seconds", type=parse_duration, help="a shift's devices start and connect within this time")
    add("--second-shift-devices", type=parse_count, metavar="COUNT", help="further devices that start later")
    add(
        "--second-shift-seconds", type=parse_duration, default=30.0, help="their start, after that of the run"
    )
    add("--overlap-seconds", type=parse_duration, help="until the first shift leaves (default: it stays)")
    add("--in-phase-fraction", type=float, default=0.0, help="share of devices that step with their group")
    add("--phase-groups", type=parse_count, default=1, metavar="COUNT", help="number of those groups")
    add("--enrolled-devices", type=parse_count, metavar="COUNT", help="devices come and go among this many")
    add("--visit-seconds", type=parse_positive_number, default=60.0, help="mean time until one is replaced")

    add = parser.add_argument_group("sharding (every other option is equal on all machines)").add_argument
    add("--shard-count", type=parse_count, default=1, help="number of machines")
    add("--shard-index", type=parse_index, default=0, help="index of this machine")
    add("--start-time", type=parse_positive_number, metavar="UNIX_SECONDS", help="(default: when ready)")
    add_notes_arguments(parser, uses_devices=True, uses_sites=True)


def run_command(arguments: argparse.Namespace) -> int:
    import msgspec

    from splittune.common.credentials import read_credential
    from splittune.common.secrets import SecretsDirectory
    from splittune.emulation.fleet.progress import ProgressPrinter
    from splittune.emulation.fleet.report import format_summary, summarize_reports
    from splittune.emulation.fleet.runner import run_fleet
    from splittune.emulation.fleet.settings import FleetSettings
    from splittune.emulation.pool.processes import interrupt_on_termination
    from splittune.job.settings import JobDirectory
    from splittune.operations.client import OperatorClient
    from splittune.operations.verification.read_recorder import ReadRecorder
    from splittune.protocol.server_list import normalize_url

    report_path = arguments.output_directory / f"report-{arguments.shard_index}.json"
    job = JobDirectory(arguments.job_directory)
    job_id = job.load_settings().job_id
    settings = FleetSettings(
        job_directory=str(job.path),
        output_directory=str(arguments.output_directory),
        urls=[normalize_url(url) for url in arguments.url],
        device_count=arguments.devices,
        workload=None if arguments.steps else _build_workload(arguments),
        step_count=arguments.steps,
        shard_index=arguments.shard_index,
        shard_count=arguments.shard_count,
        start_time=arguments.start_time,
        load_source="precomputed_activations" if arguments.load_generator else "device_processes",
        notes_path=arguments.notes and str(arguments.notes),
        notes_format=get_notes_format(arguments),
        first_device_index=arguments.first_device,
        site_count=arguments.sites,
        seed=arguments.seed,
        tcp_segment_bytes=arguments.tcp_segment_bytes,
        keep_payloads=arguments.keep_payloads,
    )
    report_path.unlink(missing_ok=True)  # If this run fails, that of the previous one must not pass for it.
    interrupt_on_termination()
    credential = read_credential(SecretsDirectory(job.secrets_directory).operator_credential_path)
    with OperatorClient(settings.urls, credential) as client, contextlib.ExitStack() as stack:
        if (pool_job_id := client.get_version().job_id) != job_id:
            raise InvalidInputError(f"the pool has job_id={pool_job_id}, but {job.path} has job_id={job_id}")
        if settings.shard_index == 0:  # Evidence for P4. Reads from every shard would load the pool.
            checkpoint_seconds = 2 * job.back_weights_path.stat().st_size / _CHECKPOINT_BYTES_PER_SECOND
            stack.enter_context(
                ReadRecorder(
                    client,
                    arguments.output_directory,
                    checkpoint_interval_seconds=max(checkpoint_seconds, _MIN_CHECKPOINT_INTERVAL_SECONDS),
                    first_checkpoint_seconds=max(checkpoint_seconds - _MIN_CHECKPOINT_INTERVAL_SECONDS, 0),
                )
            )
        report = run_fleet(settings, report_progress=stack.enter_context(ProgressPrinter()).show_progress)
    report_path.write_bytes(msgspec.json.encode(report))
    summary = summarize_reports([report])
    print(json.dumps(summary) if arguments.json else format_summary(summary))
    return 1 if report.errors else 0


def _build_workload(arguments: argparse.Namespace) -> Workload:
    rates = tuple(arguments.rate or [arguments.devices / arguments.interval_seconds])
    return Workload(
        stage_rates=rates,
        duration_seconds=arguments.duration_seconds,
        warmup_seconds=arguments.warmup_seconds,
        drain_seconds=arguments.drain_seconds,
        min_interval_seconds=arguments.min_interval_seconds
        or min(LATENCY_TARGET_SECONDS, arguments.devices / max(rates)),
        device_sigma=arguments.device_sigma,
        arrival_seconds=arguments.arrival_seconds,
        second_shift=arguments.second_shift_devices
        and SecondShift(
            device_count=arguments.second_shift_devices,
            start_seconds=arguments.second_shift_seconds,
            overlap_seconds=arguments.overlap_seconds,
        ),
        in_phase_fraction=arguments.in_phase_fraction,
        phase_group_count=arguments.phase_groups,
        enrolled_device_count=arguments.enrolled_devices,
        visit_seconds=arguments.visit_seconds,
    )
