"""Measures the highest token rate that the CPU's multiplying instructions allow."""

import math
import statistics
from dataclasses import dataclass
from functools import partial

import torch

from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.products.instruction_limits import measure_instruction_limit
from splittune.engine.kernels.products.precision import Precision, select_product_types
from splittune.engine.workers import WorkerPool
from splittune.job.architecture import Architecture
from splittune.job.settings import JobDirectory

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


def measure_gemm_rate(precision: Precision, thread_count: int, duration_seconds: float) -> float:
    """Return the median operations a second, with each product at the instruction limit of its own type."""
    types = select_product_types(precision)

    def measure_limit(element_type: ElementType) -> float:
        durations = [duration_seconds / (2 * _TRIAL_COUNT)] * thread_count
        return sum(workers.run_tasks(partial(measure_instruction_limit, element_type), durations))

    with WorkerPool(thread_count) as workers:
        # The forward passes and the backward pass have equally many operations.
        return statistics.median(
            statistics.harmonic_mean([measure_limit(types.forward), measure_limit(types.backward)])
            for _ in range(_TRIAL_COUNT)
        )
