"""The layout of a device's data directory.

| Path            | Content                                                            |
|-----------------|--------------------------------------------------------------------|
| `lock`          | Locked by the running device                                       |
| `job.json`      | The `JobDescription` of the job that the device last followed      |
| `credentials/`  | Those that a pool has issued, and the secret of a pending request  |
| `notes.sqlite`  | The notes of `Device.add_notes`, which all jobs use                |
| `job-ID/`       | Logs, snapshot and last ticket; kept when the job is replaced      |
| `job-ID/bundle` | The bundle. Jobs share equal files through hard links.             |
"""

from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

import msgspec

from splittune.common.durability import commit_file
from splittune.common.errors import InvalidInputError
from splittune.protocol.messages import PROTOCOL_VERSION, JobDescription
from splittune.protocol.server_list import normalize_url


@dataclass(frozen=True)
class DataDirectory:
    path: Path

    @property
    def note_store_path(self) -> Path:
        return self.path / "notes.sqlite"

    @property
    def credential_directory(self) -> Path:
        return self.path / "credentials"

    def get_state_directory(self, job_id: str) -> Path:
        return self.path / f"job-{quote(job_id, safe='')}"

    def get_bundle_directory(self, job_id: str) -> Path:
        return self.get_state_directory(job_id) / "bundle"

    def list_bundle_directories(self) -> list[Path]:
        return sorted(self.path.glob("job-*/bundle"))

    def load_job(self) -> JobDescription | None:
        """Return the last job, or None unless its description is present and valid."""
        try:
            job = msgspec.json.decode((self.path / "job.json").read_bytes(), type=JobDescription)
            for url in job.server_urls:
                normalize_url(url)
        except (OSError, UnicodeDecodeError, msgspec.DecodeError, InvalidInputError):
            return None
        return job if job.protocol_version == PROTOCOL_VERSION else None

    def save_job(self, job: JobDescription) -> None:
        if job == self.load_job():
            return
        temporary_path = self.path / "job.tmp"
        temporary_path.write_bytes(msgspec.json.encode(job))
        commit_file(temporary_path, self.path / "job.json")
