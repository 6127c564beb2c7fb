"""Measure the throughput and latency of a local pool, and its share of the hardware limit."""

import argparse
import contextlib
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from splittune.cli._model_choice import add_model_arguments, get_model_choice
from splittune.cli._values import parse_count, parse_positive_number


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--servers", type=parse_count, default=1, help="number of server processes")
    add("--server-cores", type=parse_count, metavar="COUNT", help="pinned to each server (default: up to 8)")
    add(
        "--rate",
        type=parse_positive_number,
        action="append",
        default=[],
        help="offered steps a second; repeatable (default: the highest with 99%% within 2 s)",
    )
    add("--duration-seconds", type=parse_positive_number, default=20.0, help="measured time at each rate")
    add("--device-processes", action="store_true", help="run real devices instead of precomputed activations")
    add("--compare-stock", action="store_true", help="also measure stock Transformers on the same cores")
    add_model_arguments(parser)
    add("--settings", type=Path, metavar="FILE", help="TOML with job settings that replace the defaults")
    add("--output-directory", type=Path, help="keeps logs and histories (default: a temporary directory)")
    add("--json", action="store_true", help="print the result as one JSON object")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.staging import check_directory_is_empty
    from splittune.emulation.bench.runner import BenchOptions, run_bench
    from splittune.emulation.pool.processes import interrupt_on_termination
    from splittune.job.settings import read_toml

    options = BenchOptions(
        server_count=arguments.servers,
        cores_per_server=arguments.server_cores,
        model=get_model_choice(arguments),
        overrides=read_toml(arguments.settings) if arguments.settings else {},
        rates=tuple(arguments.rate),
        duration_seconds=arguments.duration_seconds,
        load_source="device_processes" if arguments.device_processes else "precomputed_activations",
        compare_stock=arguments.compare_stock,
    )
    interrupt_on_termination()
    with contextlib.ExitStack() as stack:
        directory = arguments.output_directory or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="splittune-bench-"))
        )
        check_directory_is_empty("output_directory", directory)
        figures, verification = run_bench(options, directory)
    if arguments.json:
        print(
            msgspec.json.encode(
                figures | {"promises": verification.verdicts, "verification": verification}
            ).decode()
        )
    else:
        print(f"{_format_metrics(figures)}\n\n{verification.format_text()}")
    return 1 if verification.has_violation else 0


def _format_metrics(figures: Mapping[str, Any]) -> str:
    from splittune.emulation.fleet.report import format_stage

    sharing = ", on the servers' cores" if figures["load_shares_server_cores"] else ""
    rows = {
        "Pool": f"{figures['server_count']} x {figures['server_cores']} cores",
        "Load": f"{figures['device_count']:,} devices ({figures['load_source'].replace('_', ' ')}{sharing})",
        "Result": format_stage(figures),
        "Latency target": "met" if figures["meets_latency_target"] else "missed at every rate",
        "Staleness": ", ".join(f"{name} {value}" for name, value in figures["staleness_versions"].items()),
        "Bytes per step": ", ".join(
            f"{name} {figures[f'{name}_bytes_per_step']:,.0f}" for name in ("upload", "peer", "disk")
        ),
        "Round phases": ", ".join(
            f"{name} {value * 1e3:.0f} ms" for name, value in figures["phase_seconds"].items()
        ),
        "GEMM limit": f"{figures['roofline_fraction']:.1%} of "
        f"{figures['gemm_flops_per_second'] / 1e9:,.0f} GFLOP/s",
    }
    if "speedup_over_stock" in figures:
        stock_rate, speedup = figures["stock_steps_per_second"], figures["speedup_over_stock"]
        rows["Speed-up"] = f"{speedup:.2f}x stock Transformers ({stock_rate:,.1f} steps/s)"
    return "\n".join(f"{label:<16}{text}" for label, text in rows.items())
