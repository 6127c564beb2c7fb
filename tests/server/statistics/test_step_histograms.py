import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.server.statistics.step_histograms import StepHistograms, build_histograms, merge_histograms

STEPS = st.lists(st.tuples(st.sampled_from("abc"), st.integers(0, 10**6)), min_size=1)


@settings(derandomize=True, deadline=None)
@given(st.lists(STEPS, min_size=1, max_size=4))
def test_quantiles_of_merged_histograms_are_upper_bounds_within_ten_percent(groups):
    parts = [StepHistograms()]
    for group in groups:
        values = np.array([(value / 1000, value, -1, 0) for _, value in group], float)
        parts.append(build_histograms([site for site, _ in group], values))
    merged = merge_histograms(parts)
    distributions = (
        merged.build_distributions() | merge_histograms(parts, lambda site: "all").build_distributions()
    )

    assert set(distributions) == {"all", *(site for group in groups for site, _ in group)}
    for name, figures in distributions.items():
        values = np.array([value for group in groups for site, value in group if name in (site, "all")])
        assert name == "all" or merged.count_steps()[name] == len(values)
        assert figures["staleness_steps"].count == 0
        assert figures["staleness_seconds"].buckets == [(0, len(values))]
        for result, scale in ((figures["staleness_versions"], 1), (figures["ack_seconds"], 1000)):
            assert (result.count, result.max) == (len(values), values.max() / scale)
            assert result.mean == pytest.approx(values.mean() / scale)
            for actual, quantile in ((result.p50, 0.5), (result.p90, 0.9), (result.p99, 0.99)):
                expected = np.quantile(values, quantile, method="inverted_cdf") / scale
                assert expected <= actual <= 1.1 * expected
