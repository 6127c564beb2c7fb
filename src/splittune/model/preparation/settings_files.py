"""Writing a job's settings: job.toml for servers and bundle.json for devices."""

import msgspec
import tomli_w

from splittune.job.bundle import MANIFEST_FILE_NAME, encode_manifest
from splittune.job.settings import JobDirectory, JobSettings

_HEADER = """\
# Created by `splittune prepare`. docs/configuration.md describes every setting.
# [training] and [pool] may be edited before the pool first starts; every server needs the same values.
# [device], [architecture] and the top-level values except max_activation must match the other files here.

"""


def write_settings(job: JobDirectory, settings: JobSettings) -> None:
    """Write settings into a job that no server or device has used yet."""
    (job.bundle_directory / MANIFEST_FILE_NAME).write_bytes(encode_manifest(settings.build_manifest()))
    job.settings_path.write_text(_HEADER + tomli_w.dumps(msgspec.to_builtins(settings)), encoding="utf-8")
