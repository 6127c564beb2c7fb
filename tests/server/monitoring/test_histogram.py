import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.server.monitoring.histogram import Histogram


@settings(derandomize=True, deadline=None)
@given(st.lists(st.lists(st.integers(0, 10**6), min_size=1), min_size=1, max_size=4))
def test_quantiles_of_merged_histograms_are_upper_bounds_within_ten_percent(groups):
    merged = Histogram()
    for group in groups:
        histogram = Histogram()
        for value in group:
            histogram.add_value(value)
        merged.add_histogram(histogram)
    values = np.concatenate(groups)
    result = merged.build_distribution(is_integer=True)
    assert (result.count, result.max, result.mean) == (
        len(values),
        values.max(),
        pytest.approx(values.mean()),
    )
    for actual, quantile in ((result.p50, 0.5), (result.p90, 0.9), (result.p99, 0.99)):
        expected = np.quantile(values, quantile, method="inverted_cdf")
        assert expected <= actual <= 1.1 * expected
