"""Sparse histograms of acked steps for every site at once, which servers exchange and merge."""

from collections.abc import Callable, Sequence
from itertools import pairwise

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.histogram import compute_bucket_indexes, compute_upper_bounds
from splittune.protocol.status import Distribution

# The fields of `StepMetrics`, and whether their values are integers.
METRIC_NAMES = {
    "ack_seconds": False,
    "staleness_versions": True,
    "staleness_steps": True,
    "staleness_seconds": False,
}
_BUCKETS_PER_OCTAVE = 8
_BUCKET_COUNT = 512
_MAX_COUNTED_SPARSITY = 8  # Possible keys for each actual one, up to which a dense array counts them.
_MIN_EXPONENT = -20  # Values up to about 1e-6 count as zero.
_MIN_INDEX = _MIN_EXPONENT * _BUCKETS_PER_OCTAVE
_UPPER_BOUNDS = np.append(
    0.0, compute_upper_bounds(np.arange(1, _BUCKET_COUNT) + _MIN_INDEX, _BUCKETS_PER_OCTAVE)
)
# A row is one figure of one site. A cell's key is row * _BUCKET_COUNT + bucket.
_CELL_DTYPE = np.dtype([("key", "<u4"), ("count", "<u4")])
_ROW_DTYPE = np.dtype([("total", "<f8"), ("maximum", "<f8")])
_Integers = npt.NDArray[np.int64]


class StepHistograms(msgspec.Struct, frozen=True, array_like=True):
    sites: list[str] = []
    cells: bytes = b""  # Ascending keys; none is empty.
    rows: bytes = b""

    def count_steps(self) -> dict[str, int]:
        cells = np.frombuffer(self.cells, _CELL_DTYPE)
        counts = np.bincount(
            cells["key"] // _BUCKET_COUNT, cells["count"], len(self.sites) * len(METRIC_NAMES)
        )
        return dict(zip(self.sites, counts[:: len(METRIC_NAMES)].astype(int).tolist(), strict=True))

    def build_distributions(self) -> dict[str, dict[str, Distribution]]:
        """Return the distributions by site and figure."""
        cells, rows = np.frombuffer(self.cells, _CELL_DTYPE), np.frombuffer(self.rows, _ROW_DTYPE)
        row_indexes, bucket_indexes = np.divmod(cells["key"], _BUCKET_COUNT)
        bounds = np.minimum(_UPPER_BOUNDS[bucket_indexes], rows["maximum"][row_indexes])
        np.floor(
            bounds, out=bounds, where=np.array(list(METRIC_NAMES.values()))[row_indexes % len(METRIC_NAMES)]
        )
        # Rounding gives adjacent cells equal bounds, and those form one bucket.
        starts = np.flatnonzero(np.diff(row_indexes, prepend=-1) | (np.diff(bounds, prepend=-1) != 0))
        bounds, counts = bounds[starts], np.add.reduceat(cells["count"], starts, dtype=np.int64)
        offsets = row_indexes[starts].searchsorted(np.arange(len(rows) + 1))  # Of each row's buckets.
        cumulative_counts = np.append(0, counts.cumsum())
        row_counts = np.diff(cumulative_counts[offsets])
        ranks = cumulative_counts[offsets[:-1], None] + np.ceil(np.outer(row_counts, (0.5, 0.9, 0.99)))
        quantiles = np.append(0.0, bounds)[cumulative_counts.searchsorted(ranks)]
        buckets = list(zip(bounds.tolist(), counts.tolist(), strict=True))
        distributions = (
            Distribution(
                count=count,
                mean=total / count,
                p50=p50,
                p90=p90,
                p99=p99,
                max=maximum,
                buckets=buckets[start:stop],
            )
            if count
            else Distribution()
            for count, (total, maximum), (p50, p90, p99), (start, stop) in zip(
                row_counts.tolist(),
                rows.tolist(),
                quantiles.tolist(),
                pairwise(offsets.tolist()),
                strict=True,
            )
        )
        return {site: {name: next(distributions) for name in METRIC_NAMES} for site in self.sites}


def build_histograms(sites: Sequence[str], values: npt.NDArray[np.float64]) -> StepHistograms:
    """Count values [step_count, len(METRIC_NAMES)]. A negative one is unknown, except in the first column."""
    site_indexes: dict[str, int] = {}
    row_indexes = _index_rows(sites, site_indexes)[values.ravel() >= 0]
    values = values[values >= 0]
    indexes = compute_bucket_indexes(np.maximum(values, 2.0**_MIN_EXPONENT), _BUCKETS_PER_OCTAVE)
    keys = row_indexes * _BUCKET_COUNT + np.minimum(indexes - _MIN_INDEX, _BUCKET_COUNT - 1)
    rows = np.empty(len(values), _ROW_DTYPE)
    rows["total"] = rows["maximum"] = values
    return _combine_entries(list(site_indexes), keys, None, row_indexes, rows)


def merge_histograms(
    parts: Sequence[StepHistograms], get_label: Callable[[str], str] = str
) -> StepHistograms:
    """Add up at least one part. A site's steps count for the site get_label(site)."""
    site_indexes: dict[str, int] = {}
    keys, counts, row_indexes = [], [], []
    for part in parts:
        row_indexes.append(_index_rows(list(map(get_label, part.sites)), site_indexes))
        cells = np.frombuffer(part.cells, _CELL_DTYPE)
        key_offsets = (row_indexes[-1] - np.arange(len(row_indexes[-1]))) * _BUCKET_COUNT
        keys.append(cells["key"] + key_offsets.take(cells["key"] // _BUCKET_COUNT))
        counts.append(cells["count"])
    rows = np.frombuffer(b"".join(part.rows for part in parts), _ROW_DTYPE)
    return _combine_entries(
        list(site_indexes), np.concatenate(keys), np.concatenate(counts), np.concatenate(row_indexes), rows
    )


def _index_rows(sites: Sequence[str], site_indexes: dict[str, int]) -> _Integers:
    """Add new sites to site_indexes, and return the rows of each of sites."""
    indexes = np.array([site_indexes.setdefault(site, len(site_indexes)) for site in sites], np.int64)
    return np.add.outer(indexes * len(METRIC_NAMES), np.arange(len(METRIC_NAMES))).ravel()


def _combine_entries(
    sites: list[str],
    keys: _Integers,
    counts: _Integers | None,
    row_indexes: _Integers,
    row_entries: npt.NDArray[np.void],
) -> StepHistograms:
    if len(keys) * _MAX_COUNTED_SPARSITY < len(sites) * len(METRIC_NAMES) * _BUCKET_COUNT:
        unique_keys, key_indexes = np.unique(keys, return_inverse=True)
        key_counts = np.bincount(key_indexes, counts)
    else:  # With many keys, this is several times faster than sorting them.
        key_counts = np.bincount(keys, counts)
        unique_keys = np.flatnonzero(key_counts > 0)
        key_counts = key_counts[unique_keys]
    cells = np.empty(len(unique_keys), _CELL_DTYPE)
    cells["key"], cells["count"] = unique_keys, key_counts
    rows = np.zeros(len(sites) * len(METRIC_NAMES), _ROW_DTYPE)
    np.add.at(rows["total"], row_indexes, row_entries["total"])
    np.maximum.at(rows["maximum"], row_indexes, row_entries["maximum"])
    return StepHistograms(sites, cells.tobytes(), rows.tobytes())
