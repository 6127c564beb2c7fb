"""The sample of tokens for the backward products."""

import numpy as np
import pytest

from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import view_array
from splittune.engine.kernels.products import precision
from splittune.engine.kernels.products.layouts import get_row_stride
from splittune.engine.kernels.products.row_sampling import EXACT_TOKEN_COUNT, SELECTION_WIDTH, select_rows
from tests.support.engines import ARCHITECTURES, compute_round, generate_payloads, open_engine

_select_rows = compile_entry_point(select_rows)


def compute_factors(gradients, relative_threshold):
    row_size = get_row_stride(SELECTION_WIDTH, ElementType.FLOAT32) // FLOAT32_BYTES
    gradients, selection = gradients.astype(np.float32), np.zeros((len(gradients), row_size), np.float32)
    _select_rows(view_array(gradients), view_array(selection), 0, relative_threshold)
    kept_counts, factors = selection[:, :SELECTION_WIDTH].T
    np.testing.assert_array_equal(kept_counts, np.cumsum(factors != 0))
    return factors


def test_sample_is_unbiased_and_keeps_the_first_row_and_the_large_rows_exact():
    rng, draw_count = np.random.default_rng(0), 4000
    gradients = rng.normal(size=(40, 77)) * np.append(1e-6, rng.uniform(0.02, 1, 39))[:, None]
    norms = np.linalg.norm(gradients, axis=1)
    probabilities = np.append(1, np.minimum(norms[1:] / (0.75 * norms.mean()), 1))

    # Each scale gives another offset.
    factors = np.array([compute_factors(gradients * scale, 0.75) for scale in rng.uniform(1, 2, draw_count)])

    assert 5 < np.count_nonzero(probabilities < 1) < 35
    standard_errors = np.sqrt((1 / probabilities - 1) / draw_count)
    assert (np.abs(factors.mean(axis=0) - 1) <= 4 * standard_errors).all()
    assert (np.abs(np.count_nonzero(factors, axis=1) - probabilities.sum()) < 1).all()


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_row_is_kept(value):
    gradients = np.ones((9, 20))
    gradients[4, 3] = value

    assert compute_factors(gradients, 0.75)[4] == 1


@pytest.mark.parametrize(
    ("gradients", "relative_threshold"), [(np.zeros((9, 20)), 0.75), (np.eye(9, 5), 0.0)]
)
def test_threshold_of_zero_keeps_all_rows(gradients, relative_threshold):
    assert (compute_factors(gradients, relative_threshold) == 1).all()


@pytest.mark.parametrize("family", ARCHITECTURES)
def test_sampling_changes_no_score_and_no_small_round_and_preserves_the_mean_gradient(family, monkeypatch):
    small_payloads, results = generate_payloads(ARCHITECTURES[family], 60), []
    large_payloads = small_payloads + generate_payloads(ARCHITECTURES[family], 400, seed=1)
    assert sum(payload.token_count for payload in small_payloads) < EXACT_TOKEN_COUNT
    for relative_threshold in (0.0, 1.5):  # Random weights give all tokens similar norms.
        monkeypatch.setattr(precision, "_RELATIVE_ROW_THRESHOLD", relative_threshold)
        with open_engine(family, uses_sampled_gradients=True) as engine:
            results.append((compute_round(engine, small_payloads)[1], *compute_round(engine, large_payloads)))
    (expected_small, expected_scores, expected_large), (small, scores, large) = results

    assert [(score.loss, score.scalar) for score in scores] == [
        (score.loss, score.scalar) for score in expected_scores
    ]
    linearized_count = [score.linearized_scalar for score in scores].index(None)
    assert linearized_count > len(small_payloads)
    assert scores[:linearized_count] == expected_scores[:linearized_count]
    assert all(score.linearized_scalar is None for score in scores[linearized_count:])
    for name, expected in expected_large.items():
        assert small[name].equal(expected_small[name]), name
        if ".mlp_" in name and expected.ndim == 2:
            assert not large[name].equal(expected), name
            assert (large[name] * expected).sum() / expected.square().sum() == pytest.approx(1, abs=0.1), name
