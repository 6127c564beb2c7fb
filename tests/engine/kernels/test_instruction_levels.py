import os
import platform
import subprocess
import sys
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).parents[3]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="names an x86 instruction level")
def test_kernels_are_correct_and_updates_bit_exact_without_avx_or_fused_multiply_add():
    cache_directory = ROOT_DIRECTORY / ".cache" / "numba-x86-64"
    environment = {
        "NUMBA_CPU_NAME": "x86-64",
        "NUMBA_CPU_FEATURES": "",
        "NUMBA_CACHE_DIR": str(cache_directory),
    }
    test_paths = [
        "tests/engine/test_codecs.py",
        "tests/engine/test_engine.py::test_round_matches_autograd",
    ]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", *test_paths],
        cwd=ROOT_DIRECTORY,
        env=os.environ | environment,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
