"""Check this machine's ports, certificates, etcd, memory, disk, file limit and CPU for a server."""

import argparse
from collections.abc import Callable
from functools import partial
from pathlib import Path

from splittune.cli import serve
from splittune.cli._operator import print_result
from splittune.cli._server_arguments import build_metadata_settings


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "Takes the options of `splittune serve`. The exit code is 1 if a check reports an error."
    serve.add_arguments(parser)
    parser.add_argument("--skip-ports", action="store_true", help="for a machine whose server is running")
    parser.add_argument("--strict", action="store_true", help="exit with code 1 on a warning too")
    parser.add_argument("--json", action="store_true", help="print the results as one JSON object")


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.common.secrets import SecretsDirectory
    from splittune.job.settings import JobDirectory
    from splittune.operations import preflight

    job = JobDirectory(arguments.job_directory)
    secrets = SecretsDirectory(job.secrets_directory)
    metadata = build_metadata_settings(arguments, job.load_settings().job_id)
    checks: dict[str, Callable[[], preflight.Finding]] = {"job": partial(preflight.check_job, job)}
    checks["addresses"] = lambda: (preflight.Severity.OK, serve.validate_addresses(arguments))
    if not arguments.skip_ports:
        checks["device port"] = partial(preflight.check_listen_address, arguments.listen)
        checks["peer port"] = partial(preflight.check_listen_address, arguments.peer_listen)
    checks["CA certificate"] = partial(preflight.check_certificate_file, secrets.ca_certificate_path)
    checks["server certificate"] = partial(
        preflight.check_certificate_file, secrets.server_certificate_path, secrets.ca_certificate_path
    )
    if isinstance(metadata, Path):
        checks["metadata file"] = partial(preflight.check_metadata_store, metadata)
    else:
        for name, path in (("CA", metadata.ca_certificate_path), ("client", metadata.certificate_path)):
            if path is not None:
                checks[f"etcd {name} certificate"] = partial(preflight.check_certificate_file, path)
        for endpoint in metadata.endpoints:
            checks[f"etcd {endpoint}"] = partial(preflight.check_etcd_endpoint, metadata, endpoint)
    checks["memory"] = partial(preflight.check_memory, job, arguments.threads)
    checks["disk space"] = partial(
        preflight.check_disk_space, arguments.data_directory, job, is_single_server=arguments.single_server
    )
    checks["disk sync"] = partial(preflight.check_disk_sync, arguments.data_directory)
    checks["file limit"] = preflight.check_file_limit
    checks["CPU"] = partial(preflight.check_cpu, arguments.threads)

    results = [preflight.run_check(name, check) for name, check in checks.items()]
    passing = {preflight.Severity.OK, *([] if arguments.strict else [preflight.Severity.WARNING])}
    is_passed = all(result.severity in passing for result in results)
    width = max(map(len, checks))
    text = "\n".join(f"{result.severity:<8} {result.name:<{width}}  {result.message}" for result in results)
    print_result(arguments, {"is_passed": is_passed, "checks": results}, text)
    return int(not is_passed)
