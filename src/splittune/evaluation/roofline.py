"""Measures the highest token rate that the CPU's matrix products allow."""

import math
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import torch

from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.products.precision import Precision, select_product_types
from splittune.engine.workers import WorkerPool
from splittune.job.architecture import Architecture
from splittune.job.settings import JobDirectory

_ROW_COUNT, _DEPTH, _COLUMN_COUNT = 2048, 512, 2048
_TRIAL_COUNT = 5


@dataclass(frozen=True)
class Roofline:
    gemm_flops_per_second: float
    tokens_per_second: float


def select_gemm_dtype(precision: Precision) -> torch.dtype:
    """Return the floating-point type in which PyTorch baselines multiply on this CPU."""
    return torch.bfloat16 if select_product_types(precision).muon == ElementType.BFLOAT16 else torch.float32


def count_flops_per_token(architecture: Architecture, cut_layer: int) -> int:
    """Return the operations of the back's matrix products in two forward passes and one backward pass."""
    shapes = architecture.get_back_shapes(cut_layer).values()
    return 8 * sum(math.prod(shape) for shape in shapes if len(shape) == 2)


def measure_roofline(job: JobDirectory, thread_count: int, duration_seconds: float = 2.5) -> Roofline:
    """Return the limit of thread_count cores, at the precision that a server selects on this CPU."""
    settings = job.load_settings()
    rate = measure_gemm_rate(settings.pool.precision, thread_count, duration_seconds)
    return Roofline(rate, rate / count_flops_per_token(settings.architecture, settings.cut_layer))


def _prepare_product(precision: Precision) -> Callable[[], torch.Tensor]:
    """Return PyTorch's fastest product in the type that precision selects."""
    dtype = select_gemm_dtype(precision)
    left, right = torch.rand(_ROW_COUNT, _DEPTH, dtype=dtype), torch.rand(_COLUMN_COUNT, _DEPTH, dtype=dtype)
    has_onednn = torch.backends.mkldnn.is_available()  # type: ignore[no-untyped-call]
    if select_product_types(precision).name == "int8" and has_onednn:
        inputs, scales = (100 * left).to(torch.uint8), torch.ones(_COLUMN_COUNT)
        weights = torch.ops.onednn.qlinear_prepack((50 * right).to(torch.int8), [_ROW_COUNT, _DEPTH])
        operands = inputs, 1.0, 0, weights, scales, torch.zeros(_COLUMN_COUNT, dtype=torch.int64), None
        return partial(torch.ops.onednn.qlinear_pointwise, *operands, 1.0, 0, torch.float32, "none", [], "")
    if dtype == torch.float32 and has_onednn:
        # The default float32 product, MKL's, is less than half as fast as oneDNN's on AMD CPUs.
        return partial(torch.nn.functional.linear, left.to_mkldnn(), right.to_mkldnn())
    return partial(torch.mm, left, right.T, out=left @ right.T)


def measure_gemm_rate(precision: Precision, thread_count: int, duration_seconds: float) -> float:
    """Return PyTorch's median FLOP/s on large products.

    Each thread multiplies its own matrices. That is faster than one multithreaded product, and so gives
    the stricter limit.
    """

    def measure_thread(_: int) -> float:
        torch.get_num_threads()  # Runs the thread's lazy initialization, which would undo the next line.
        torch.set_num_threads(1)
        multiply = _prepare_product(precision)
        multiply()
        start_time, product_count = time.perf_counter(), 0
        while product_count == 0 or time.perf_counter() - start_time < duration_seconds / _TRIAL_COUNT:
            multiply()
            product_count += 1
        return 2 * _ROW_COUNT * _DEPTH * _COLUMN_COUNT * product_count / (time.perf_counter() - start_time)

    with WorkerPool(thread_count) as workers:
        return statistics.median(
            sum(workers.run_tasks(measure_thread, range(thread_count))) for _ in range(_TRIAL_COUNT)
        )
