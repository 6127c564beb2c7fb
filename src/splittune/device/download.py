"""Downloads a job's bundle. A file gets its final name only when its checksum matches."""

import contextlib
import logging
import os
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

from splittune.common.durability import commit_file, hash_file
from splittune.common.errors import SplittuneError
from splittune.device.client import DeviceClient
from splittune.job.bundle import BUNDLE_FILE_NAMES
from splittune.protocol.messages import BundleFile, JobDescription

# A broken connection makes the device download one range again. Each range costs a round trip, so their
# size doubles while they take less than _RANGE_SECONDS.
RANGE_SIZE_BYTES = 2**20
_MAX_RANGE_SIZE_BYTES = 2**26
_RANGE_SECONDS = 0.5

logger = logging.getLogger(__name__)


def find_missing_files(job: JobDescription, directory: Path) -> list[BundleFile]:
    """Return the bundle files that directory lacks or holds with a wrong checksum."""
    # Only known names become paths, so a job description cannot name a file outside directory.
    files = [file for file in job.bundle_files if file.name in BUNDLE_FILE_NAMES]
    return [file for file in files if not _has_checksum(directory / file.name, file.sha256)]


def download_bundle(
    client: DeviceClient, job: JobDescription, directory: Path, other_directories: Sequence[Path]
) -> None:
    """Download the files that no directory has. After a RetryableError or a crash, the next call resumes."""
    directory.mkdir(parents=True, exist_ok=True)
    for file in find_missing_files(job, directory):
        partial_path = directory / f"{file.name}.partial"
        if any(_reuse_file(file, other / file.name, directory) for other in other_directories):
            partial_path.unlink(missing_ok=True)
            client.record_progress()
            continue
        with partial_path.open("ab") as output:
            resume_offset = output.tell()
            logger.info("Downloading %s: bytes %d to %d", file.name, resume_offset, file.size_bytes)
            range_size_bytes = RANGE_SIZE_BYTES
            while (start := output.tell()) < file.size_bytes:
                end, start_time = min(start + range_size_bytes, file.size_bytes), time.monotonic()
                output.write(client.read_bundle_range(file.name, start, end))
                client.record_progress()
                if time.monotonic() - start_time < _RANGE_SECONDS:
                    range_size_bytes = min(2 * range_size_bytes, _MAX_RANGE_SIZE_BYTES)
        if not _has_checksum(partial_path, file.sha256):
            partial_path.unlink()
            message = f"the download of {file.name} does not have sha256={file.sha256}"
            # A power loss can damage a partial file, and the pool can change jobs during a download.
            if resume_offset or client.get_job().job_id != job.job_id or client.leave_damaged_server():
                client.raise_with_backoff(message)
            raise SplittuneError(f"{message}; check the job directory of {client.request_url}")
        client.record_intact_download()
        commit_file(partial_path, directory / file.name)


def _reuse_file(file: BundleFile, source: Path, directory: Path) -> bool:
    """Add source to directory, and return True, if it has the checksum of file."""
    temporary_path = directory / f"{file.name}.reused"
    with contextlib.suppress(OSError):
        temporary_path.unlink(missing_ok=True)
        if source.stat().st_size != file.size_bytes:
            return False
        # Another program may overwrite a preinstalled bundle in place, so only a job's file is linked.
        if source.is_relative_to(directory.parent.parent):
            with contextlib.suppress(OSError):
                os.link(source, temporary_path)
        if not temporary_path.exists():
            shutil.copyfile(source, temporary_path)
        if _has_checksum(temporary_path, file.sha256):
            commit_file(temporary_path, directory / file.name)
            return True
    temporary_path.unlink(missing_ok=True)
    return False


def _has_checksum(path: Path, sha256: str) -> bool:
    try:
        return hash_file(path) == sha256
    except OSError:  # An unreadable file is replaced like a missing one.
        return False
