"""Describes this process's arithmetic, and selects another one for a new process."""

import functools
import importlib.metadata
import platform

import numpy as np
from llvmlite import binding  # type: ignore[import-untyped]
from threadpoolctl import threadpool_info  # type: ignore[import-untyped]

from splittune.engine.kernels.codegen.compilation import TARGET_FEATURES
from splittune.protocol.arithmetic import Arithmetic

# The x86-64 features that select the kernels' instructions. The others do not affect any result.
_KERNEL_FEATURES = (
    *("avx", "avx2", "fma", "f16c", "avxvnni"),
    *("avx512f", "avx512vl", "avx512bw", "avx512dq", "avx512vnni", "avx512bf16", "sse4a"),
)
_PACKAGES = ("splittune", "numpy", "numba")


@functools.cache
def detect_arithmetic() -> Arithmetic:
    blas_cores = (item.get("architecture", "") for item in threadpool_info() if "numpy" in item["filepath"])
    return Arithmetic(
        software=", ".join(f"{name} {importlib.metadata.version(name)}" for name in _PACKAGES),
        machine=platform.machine(),
        kernel_features=tuple(name for name in _KERNEL_FEATURES if f"+{name}" in TARGET_FEATURES),
        numpy_features=tuple(np.show_config("dicts")["SIMD Extensions"].get("found", ())),
        blas_core=next(blas_cores, ""),
    )


def build_environment(arithmetic: Arithmetic) -> dict[str, str] | None:
    """Return the variables that select arithmetic in a new process, or None if this CPU cannot run it."""
    local, host_features = detect_arithmetic(), binding.get_host_cpu_features()
    if not (
        arithmetic.machine == local.machine == "x86_64"
        and all(map(host_features.get, arithmetic.kernel_features))
        and set(arithmetic.numpy_features) <= set(local.numpy_features)
    ):
        return None
    simd_extensions = np.show_config("dicts")["SIMD Extensions"]
    dispatched_features = [*local.numpy_features, *simd_extensions.get("not found", ())]
    return {
        "NUMBA_CPU_NAME": "x86-64",
        "NUMBA_CPU_FEATURES": ",".join(f"+{name}" for name in arithmetic.kernel_features),
        "NPY_DISABLE_CPU_FEATURES": ",".join(
            name for name in dispatched_features if name not in arithmetic.numpy_features
        ),
        "OPENBLAS_CORETYPE": arithmetic.blas_core,
    }
