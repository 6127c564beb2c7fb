"""A tiny job with random weights: GPT-NeoX, 4 blocks of width 64, cut at 2, 320 tokens.

It is built once per version of the code that produces it, and cached under the repository's `.cache`.
"""

import fcntl
import functools
import hashlib
import shutil
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import splittune
from splittune.common.secrets import create_secrets
from splittune.job.settings import ADAPTER_JOB_FORMAT_VERSION, JobDirectory, apply_overrides
from splittune.model.preparation.settings_files import write_settings

_CACHE_DIRECTORY = Path(__file__).parents[2] / ".cache" / "tiny-jobs"
_SOURCE_PATTERNS = ("job/*.py", "inference/definition.py", "inference/numpy_operations.py", "model/**/*.py")


def copy_tiny_job(path: Path, **overrides: Mapping[str, Any] | str) -> JobDirectory:
    """Create the tiny job at path, with new secrets.

    overrides replace settings, as in `copy_tiny_job(path, job_id="other", pool={"precision": "float32"})`.
    """
    shutil.copytree(_build_cached_job(), path, dirs_exist_ok=True, ignore=shutil.ignore_patterns("secrets"))
    job = JobDirectory(path)
    create_secrets(job.secrets_directory)
    if "adapter_rank" in overrides.get("training", {}):
        overrides["format_version"] = ADAPTER_JOB_FORMAT_VERSION
    write_settings(job, apply_overrides(job.load_settings(), overrides))
    return job


@functools.cache
def _build_cached_job() -> Path:
    package_directory = Path(splittune.__file__).parent
    source_paths = sorted(path for pattern in _SOURCE_PATTERNS for path in package_directory.glob(pattern))
    source = b"".join(path.read_bytes() for path in (*source_paths, Path(__file__).with_name("models.py")))
    job = JobDirectory(_CACHE_DIRECTORY / hashlib.sha256(source).hexdigest()[:16])
    _CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (_CACHE_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not job.settings_path.exists():
            # Imported here so that a test that finds the job cached does not load PyTorch.
            from splittune.model.preparation.prepare import PrepareOptions, prepare_job
            from tests.support.models import build_model, save_model

            with tempfile.TemporaryDirectory() as model_directory:
                prepare_job(PrepareOptions(model=save_model(build_model(), Path(model_directory))), job.path)
    return job.path
