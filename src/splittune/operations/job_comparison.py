"""Compares a job from before release 0.3.1, which has no checksums, with a server's copy."""

from pathlib import Path

from splittune.common.durability import hash_file
from splittune.common.errors import InvalidInputError
from splittune.job.checksums import has_checksums
from splittune.job.settings import JobDirectory
from splittune.operations.client import OperatorClient


def compare_job_files(client: OperatorClient, job: JobDirectory, directory: Path, source_path: Path) -> None:
    """Raise InvalidInputError if a file of job under directory differs. Call `select_history` first.

    The error names the file under source_path, which is job's path or that of its original.
    """
    if not client.history_id or has_checksums(job):  # Earlier servers lack the request.
        return
    for name, sha256 in client.get_job_checksums().items():
        path = job.path / name
        if path.is_relative_to(directory) and path.exists() and hash_file(path) != sha256:
            raise InvalidInputError(
                f"{source_path / name} differs from a server's copy, which has {sha256=}; one is damaged, "
                "unless you have edited the file and must copy it to the servers"
            )
