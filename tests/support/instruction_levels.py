"""Environments in which a process compiles the kernels for a lower instruction level than the host's."""

import pytest
from llvmlite import binding
from msgspec.structs import replace

from splittune.engine.arithmetic import build_environment, detect_arithmetic

_AVX2 = ("avx", "avx2", "fma")
_AVX512 = (*_AVX2, "avx512f", "avx512vl", "avx512bw", "avx512dq")
LEVELS = {
    "sse2": (),
    "avx2": _AVX2,
    "avx-vnni": (*_AVX2, "avxvnni"),
    "avx512": _AVX512,
    "avx512-vnni": (*_AVX512, "avx512vnni", "avx512bf16"),
}


def build_level_environment(level):
    """Return the variables that select level. Skips the test if the host lacks its instructions."""
    if not all(map(binding.get_host_cpu_features().get, ("sse2", *LEVELS[level]))):
        pytest.skip(f"this CPU lacks {level}")
    arithmetic = replace(detect_arithmetic(), kernel_features=LEVELS[level])
    if "avx512f" not in LEVELS[level]:
        numpy_features = arithmetic.numpy_features[:1] if LEVELS[level] else ()
        blas_core = "Haswell" if LEVELS[level] else "Nehalem"
        arithmetic = replace(arithmetic, numpy_features=numpy_features, blas_core=blas_core)
    return build_environment(arithmetic)
