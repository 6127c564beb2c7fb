"""Check the five promises for a finished run or a running pool."""

import argparse
from contextlib import ExitStack
from pathlib import Path

from splittune.cli._operator import add_survivor_argument, add_timeout_argument
from splittune.cli._values import parse_positive_number

_EXIT_VIOLATED = 1
_EXIT_UNVERIFIED = 3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = (
        f"The exit code is 0 if every promise passes, {_EXIT_VIOLATED} on a violation or an error, and "
        f"{_EXIT_UNVERIFIED} if evidence is missing."
    )
    parser.add_argument(
        "run_directory",
        type=Path,
        metavar="DIR",
        help="output directory of a demo or of one fleet shard, with event logs in DIR/history",
    )
    parser.add_argument("--job-directory", type=Path, help="the job, if it is not in DIR/job")
    parser.add_argument(
        "--url",
        action="append",
        help="a server of a running pool (repeatable); without it, the pool's records are read from DIR",
    )
    parser.add_argument("--credential", type=Path, help="operator credential, if it is not the job's own")
    parser.add_argument(
        "--deep",
        action="store_true",
        help="recompute every scalar and the weights; needs all devices to have run with --keep-payloads",
    )
    parser.add_argument(
        "--replay-seconds",
        type=parse_positive_number,
        default=15.0,
        help="time limit for replaying fronts, beyond which they are sampled",
    )
    add_timeout_argument(parser, 30.0)
    add_survivor_argument(parser)
    parser.add_argument("--json", action="store_true", help="print the report as one JSON object")


def run_command(arguments: argparse.Namespace) -> int:
    import msgspec

    from splittune.common.credentials import read_credential
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory
    from splittune.operations.client import OperatorClient
    from splittune.operations.verification.verifier import verify_run

    job_directory = arguments.job_directory or arguments.run_directory / "job"
    with ExitStack() as stack:
        client = None
        if arguments.url:
            credential_path = (
                arguments.credential
                or SecretsDirectory(JobDirectory(job_directory).secrets_directory).operator_credential_path
            )
            credential = read_credential(credential_path)
            # It keeps no positions, because it must also examine a pool that has lost steps.
            client = stack.enter_context(
                OperatorClient(
                    arguments.url,
                    credential,
                    arguments.timeout_seconds,
                    is_from_survivor=arguments.from_survivor,
                )
            )
        report = verify_run(
            arguments.run_directory,
            job_directory,
            client=client,
            is_deep=arguments.deep,
            replay_seconds=arguments.replay_seconds,
        )
    print(msgspec.json.encode(report).decode() if arguments.json else report.format_text())
    if report.is_passed:
        return 0
    return _EXIT_VIOLATED if report.has_violation else _EXIT_UNVERIFIED
