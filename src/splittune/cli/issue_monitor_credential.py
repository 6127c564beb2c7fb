"""Write secrets/monitor.json, the read-only credential for Prometheus and the dashboard."""

import argparse
from pathlib import Path


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job-directory", type=Path, required=True, help="a copy with secrets/signing.json")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory

    secrets = SecretsDirectory(JobDirectory(arguments.job_directory).secrets_directory)
    secrets.initialize_signing_key()
    secrets.write_monitor_credential()
    print(f"Wrote {secrets.monitor_credential_path}. Running servers accept it without a restart.")
    return 0
