"""Environments in which a process compiles the kernels for a lower instruction level than the host's."""

from pathlib import Path

import pytest
from llvmlite import binding

_AVX2 = ("avx", "avx2", "fma")
_AVX512 = (*_AVX2, "avx512f", "avx512vl", "avx512bw", "avx512dq")
LEVELS = {"sse2": (), "avx2": _AVX2, "avx-vnni": (*_AVX2, "avxvnni"), "avx512": _AVX512}


def build_level_environment(level):
    """Return the variables that select level. Skips the test if the host lacks its instructions."""
    if not all(map(binding.get_host_cpu_features().get, ("sse2", *LEVELS[level]))):
        pytest.skip(f"this CPU lacks {level}")
    return {
        "NUMBA_CPU_NAME": "x86-64",
        "NUMBA_CPU_FEATURES": ",".join(f"+{feature}" for feature in LEVELS[level]),
        "NUMBA_CACHE_DIR": str(Path(__file__).parents[2] / ".cache" / f"numba-{level}"),
    }
