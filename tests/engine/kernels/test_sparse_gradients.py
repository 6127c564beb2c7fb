"""The sample of the logits' gradients."""

import numpy as np
import pytest

from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.matrices import view_array
from splittune.engine.kernels.codegen.vectors import WIDE_LANE_COUNT
from splittune.engine.kernels.layers.clipping import SEGMENT_LENGTH
from splittune.engine.kernels.layers.sparse_gradients import CAPACITY, SAMPLE_COUNT, sample_rows

_sample_rows = compile_entry_point(sample_rows)


def compute_samples(gradients):
    """Return the sample of each row as a dense row."""
    gradients = gradients.astype(np.float32)
    sparse, workspace = np.zeros((len(gradients), 2 * CAPACITY), np.float32), np.zeros(WIDE_LANE_COUNT)
    _sample_rows(view_array(gradients), view_array(sparse), workspace.ctypes.data)
    samples = np.zeros(gradients.shape)
    for sample, (values, columns) in zip(samples, sparse.reshape(-1, 2, CAPACITY), strict=True):
        count = columns.tolist().index(np.inf)
        assert (np.diff(columns[:count]) > 0).all()
        sample[columns[:count].astype(int)] = values[:count]
    return samples


def generate_gradient(width, logit_deviation, label_count=1):
    rng = np.random.default_rng(0)
    gradient = np.exp(rng.normal(0, logit_deviation, width))
    gradient *= label_count / gradient.sum()
    gradient[rng.choice(width, label_count, replace=False)] -= 1
    return gradient


@pytest.mark.parametrize("width", [5, 77, 1000])
@pytest.mark.parametrize("logit_deviation", [0, 1, 4])
def test_sample_is_unbiased_and_has_a_bounded_variance(width, logit_deviation):
    gradient, row_count = generate_gradient(width, logit_deviation), 4000
    factors = np.random.default_rng(1).uniform(1, 2, (row_count, 1))  # Each gives another offset.

    errors = compute_samples(gradient * factors) / factors - gradient

    max_variance = np.square(gradient).sum() / SAMPLE_COUNT
    assert np.square(errors).sum(axis=1).mean() <= max_variance
    assert np.square(errors.mean(axis=0)).sum() <= 3 * max_variance / row_count
    assert np.quantile(np.abs(errors.sum(axis=1)), 0.99) < 1e-5


@pytest.mark.parametrize("label_count", [1, SEGMENT_LENGTH // 2 + 1])
@pytest.mark.parametrize("logit_deviation", [0, 3])
def test_labels_and_large_gradients_stay_exact(label_count, logit_deviation):
    gradient = generate_gradient(50_304, logit_deviation, label_count).astype(np.float32)
    is_exact = (gradient < 0) | (gradient > label_count / SAMPLE_COUNT)

    [sample] = compute_samples(gradient[None])

    np.testing.assert_array_equal(sample[is_exact], gradient[is_exact])
    assert abs(sample.sum()) <= 1.01 * label_count / SAMPLE_COUNT


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_row_stays_non_finite_and_within_its_capacity(value):
    gradients = np.zeros((2, 1000))
    gradients[0] = value

    samples = compute_samples(gradients)

    assert not np.isfinite(samples[0]).all()
    assert not samples[1].any()
