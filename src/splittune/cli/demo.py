"""Fine-tune the reference model on a local pool and fleet, then check its quality and the promises."""

import argparse
from pathlib import Path

import msgspec

from splittune.cli._model_choice import add_model_arguments, get_model_choice
from splittune.cli._notes_arguments import add_notes_arguments, get_notes_format
from splittune.cli._values import parse_count, parse_index
from splittune.common.errors import InvalidInputError
from splittune.common.machine import count_usable_cores
from splittune.notes.formats import DEFAULT_NOTES_FORMAT

_FULL_SIZE_CORE_COUNT = 8
_FULL_DEVICE_COUNT = 32
_FULL_STEP_COUNT = 10_000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    # Rounds have a fixed cost, so devices shrink more slowly than steps, which keeps the rounds full.
    scale = min(1, count_usable_cores() / _FULL_SIZE_CORE_COUNT)
    add = parser.add_argument
    add("--servers", type=parse_count, default=3, help="number of server processes")
    add(
        "--devices",
        type=parse_count,
        default=round(scale**0.5 * _FULL_DEVICE_COUNT),
        help="number of device processes",
    )
    add(
        "--steps",
        type=parse_count,
        default=round(scale * _FULL_STEP_COUNT),
        metavar="TOTAL",
        help="acked steps of all devices",
    )
    add(
        "--train",
        type=Path,
        metavar="FILE",
        help="notes, with optional device_id and site (default: generated)",
    )
    add("--heldout", type=Path, metavar="FILE", help="notes to evaluate on; required with --train")
    add("--output-directory", type=Path, default=Path("splittune-demo"), help="a second run in it resumes")
    add_model_arguments(parser)
    add("--seed", type=parse_index, default=0, help="seed of generated notes and of their assignment")
    add("--keep-payloads", action="store_true", help="keep uploads for `splittune verify --deep`")
    add("--json", action="store_true", help="print the result as one JSON object")
    add_notes_arguments(parser, uses_devices=True, uses_sites=True)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.emulation.pool.processes import interrupt_on_termination

    interrupt_on_termination()
    if (arguments.train is None) != (arguments.heldout is None):
        raise InvalidInputError("--train and --heldout must be given together")
    for path in (arguments.train, arguments.heldout):
        if path is not None and not path.is_file():
            raise InvalidInputError(f"{path} is not a file")

    from splittune.emulation.demo import run_demo
    from splittune.emulation.demo_directory import DemoDirectory, DemoOptions

    options = DemoOptions(
        output_directory=arguments.output_directory,
        server_count=arguments.servers,
        device_count=arguments.devices,
        step_count=arguments.steps,
        model=get_model_choice(arguments),
        train_path=arguments.train,
        heldout_path=arguments.heldout,
        notes_format=get_notes_format(arguments) if arguments.train else DEFAULT_NOTES_FORMAT,
        seed=arguments.seed,
        keep_payloads=arguments.keep_payloads,
    )
    result = run_demo(options)
    base, final, figures = result.base_score, result.final_score, result.figures
    model_path = DemoDirectory(options).model_path
    if arguments.json:
        summary = {
            "acked_step_count": result.version.step_count,
            "token_count": result.version.token_count,
            "version": result.version.version,
            "server_count": options.server_count,
            "device_count": result.device_count,
            "base_loss": base.loss,
            "final_loss": final.loss,
            "base_accuracy": base.accuracy,
            "final_accuracy": final.accuracy,
            **figures,
            "promises": result.verification.verdicts,
            "verification": result.verification,
            "model_directory": str(model_path),
        }
        print(msgspec.json.encode(summary).decode())
    else:
        staleness = figures["staleness_versions"]
        print(f"Held-out loss        {base.loss:.3f} before, {final.loss:.3f} after")
        print(f"Next-token accuracy  {base.accuracy:.1f}% before, {final.accuracy:.1f}% after")
        print(f"Acked steps          {result.version.step_count:,} ({result.version.token_count:,} tokens)")
        print(f"Throughput           {figures['steps_per_second']:.1f} steps/s")
        print(f"Ack latency          p50 {figures['ack_p50_seconds']} s, p99 {figures['ack_p99_seconds']} s")
        print(
            f"Staleness            p50 {staleness['p50']}, p99 {staleness['p99']}, "
            f"max {staleness['max']} versions"
        )
        print(f"Exported model       {model_path}\n")
        print(result.verification.format_text())
    return 0 if result.verification.is_passed else 1
