"""Merge the report files that the shards of one `splittune fleet` run wrote."""

import argparse
import json
from pathlib import Path


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "reports", type=Path, nargs="+", metavar="FILE", help="report-INDEX.json of each shard"
    )
    parser.add_argument("--json", action="store_true", help="print JSON, with a per-second timeline")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.emulation.fleet.report import format_summary, read_shard_report, summarize_reports

    reports = [read_shard_report(path) for path in arguments.reports]
    summary = summarize_reports(reports, has_timeline=True)
    missing_indexes = set(range(reports[0].fleet.shard_count)) - {report.shard_index for report in reports}
    summary["errors"] += [f"shard {index} has no report" for index in sorted(missing_indexes)]
    print(json.dumps(summary) if arguments.json else format_summary(summary))
    return 1 if summary["errors"] else 0
