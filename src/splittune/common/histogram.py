"""Logarithmic buckets and their quantiles. Bucket i holds the values up to 2 ** (i / buckets_per_octave)."""

import math
from collections.abc import Mapping

import numpy as np
import numpy.typing as npt


def compute_bucket_indexes(values: npt.ArrayLike, buckets_per_octave: int) -> npt.NDArray[np.int64]:
    """Return the bucket of each of the positive values."""
    return np.asarray(np.ceil(np.log2(values) * buckets_per_octave), np.int64)


def compute_upper_bounds(indexes: npt.ArrayLike, buckets_per_octave: int) -> npt.NDArray[np.float64]:
    return np.asarray(np.exp2(np.divide(indexes, buckets_per_octave)))


def find_quantile(
    counts: Mapping[float, int] | Mapping[int, int], quantile: float, total_count: int
) -> float | None:
    """counts is by value. The rest of total_count is infinite: a quantile that falls on it is None."""
    remaining_count = math.ceil(quantile * total_count)
    for value, count in sorted(counts.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return value
    return None
