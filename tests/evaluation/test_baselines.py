import math

import pytest
import safetensors.torch

from splittune.evaluation.roofline import measure_roofline
from splittune.evaluation.stock_baseline import measure_stock_rate
from tests.support.engines import generate_payloads
from tests.support.jobs import copy_tiny_job


def test_roofline_counts_eight_operations_for_each_matrix_weight(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    weights = safetensors.torch.load_file(job.back_weights_path).values()
    roofline = measure_roofline(job, thread_count=1, duration_seconds=0.01)
    expected = 8 * sum(weight.numel() for weight in weights if weight.ndim == 2)
    assert roofline.gemm_flops_per_second / roofline.tokens_per_second == pytest.approx(expected)


def test_stock_baseline_runs_on_a_prepared_job(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    payloads = generate_payloads(job.load_settings().architecture, 5, max_note_length=4)
    assert 0 < measure_stock_rate(job, payloads, thread_count=1, duration_seconds=0) < math.inf
