"""Compares what no checksum covers with a server's copy: job.toml, and a job from before release 0.3.1."""

from pathlib import Path

from splittune.common.durability import hash_file
from splittune.common.errors import InvalidInputError
from splittune.job.checksums import REMEDY, has_checksums
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient
from splittune.server.shared_settings import build_shared_values, compare_shared_values


def compare_job_settings(client: OperatorClient, job: JobDirectory) -> None:
    """Raise PoolMismatchError if client's pool runs job with another value of a fixed setting."""
    settings, version = job.load_settings(), client.get_version()
    if version.job_id == settings.job_id:
        compare_shared_values(build_shared_values(settings), client.get_fixed_settings())


def compare_job_files(client: OperatorClient, job: JobDirectory, source_path: Path) -> None:
    """Raise InvalidInputError if a file of job differs or is missing.

    The error names the file under source_path, which is job's path or that of its original.
    """
    if has_checksums(job):
        return
    for name, sha256 in client.get_job_checksums().items():
        path = job.path / name
        if not path.exists():
            raise InvalidInputError(f"{source_path / name} is missing, but a server has it; {REMEDY}")
        if hash_file(path) != sha256:
            raise InvalidInputError(
                f"{source_path / name} differs from a server's copy, which has {sha256=}; one is damaged, "
                "unless you have edited the file and must copy it to the servers"
            )
