"""The layout of a device's data directory.

| Path            | Content                                                            |
|-----------------|--------------------------------------------------------------------|
| `lock`          | Locked by the running device                                       |
| `job.json`      | The `JobDescription` of the job that the device last followed      |
| `job-ID/`       | Ack log, snapshot and last ticket; kept when the job is replaced   |
| `job-ID/bundle` | The downloaded bundle                                              |
"""

from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

import msgspec

from splittune.common.durability import commit_file
from splittune.device.download import find_missing_files
from splittune.protocol.messages import PROTOCOL_VERSION, JobDescription


@dataclass(frozen=True)
class DataDirectory:
    path: Path

    def get_state_directory(self, job_id: str) -> Path:
        return self.path / f"job-{quote(job_id, safe='')}"

    def get_bundle_directory(self, job_id: str) -> Path:
        return self.get_state_directory(job_id) / "bundle"

    def load_job(self) -> JobDescription | None:
        """Return the last job, or None unless its description and bundle are present and intact."""
        try:
            job = msgspec.json.decode((self.path / "job.json").read_bytes(), type=JobDescription)
        except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError):
            return None
        if job.protocol_version != PROTOCOL_VERSION:
            return None
        return None if find_missing_files(job, self.get_bundle_directory(job.job_id)) else job

    def save_job(self, job: JobDescription) -> None:
        temporary_path = self.path / "job.tmp"
        temporary_path.write_bytes(msgspec.json.encode(job))
        commit_file(temporary_path, self.path / "job.json")
