"""Sparse histograms of acked steps for every site at once, which servers exchange and merge."""

import math
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.histogram import compute_bucket_indexes, compute_upper_bounds, find_quantile
from splittune.protocol.status import Distribution

# The fields of `StepFigures`, and whether their values are integers.
FIGURES = {
    "ack_seconds": False,
    "staleness_versions": True,
    "staleness_steps": True,
    "staleness_seconds": False,
}
_BUCKETS_PER_OCTAVE = 8
_BUCKET_COUNT = 512
_MIN_EXPONENT = -20  # Values up to about 1e-6 count as zero.
_MIN_INDEX = _MIN_EXPONENT * _BUCKETS_PER_OCTAVE
_UPPER_BOUNDS = [
    0.0,
    *compute_upper_bounds(np.arange(1, _BUCKET_COUNT) + _MIN_INDEX, _BUCKETS_PER_OCTAVE).tolist(),
]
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
        counts = np.bincount(cells["key"] // _BUCKET_COUNT, cells["count"], len(self.sites) * len(FIGURES))
        return dict(zip(self.sites, counts[:: len(FIGURES)].astype(int).tolist(), strict=True))

    def build_distributions(self) -> dict[str, dict[str, Distribution]]:
        """Return the distributions by site and figure."""
        cells, rows = np.frombuffer(self.cells, _CELL_DTYPE), np.frombuffer(self.rows, _ROW_DTYPE)
        row_cells = np.split(cells, cells["key"].searchsorted(np.arange(1, len(rows) + 1) * _BUCKET_COUNT))
        row_data = zip(row_cells, rows.tolist(), strict=False)
        return {
            site: {
                name: _build_distribution(*next(row_data), is_integer) for name, is_integer in FIGURES.items()
            }
            for site in self.sites
        }


def build_histograms(sites: Sequence[str], values: npt.NDArray[np.float64]) -> StepHistograms:
    """Count steps. values is [step_count, len(FIGURES)]; a negative one is unknown, except for the first."""
    site_indexes: dict[str, int] = {}
    row_indexes = _index_rows(sites, site_indexes)[values.ravel() >= 0]
    values = values[values >= 0]
    indexes = compute_bucket_indexes(np.maximum(values, 2.0**_MIN_EXPONENT), _BUCKETS_PER_OCTAVE)
    keys = row_indexes * _BUCKET_COUNT + np.minimum(indexes - _MIN_INDEX, _BUCKET_COUNT - 1)
    rows = np.empty(len(values), _ROW_DTYPE)
    rows["total"] = rows["maximum"] = values
    return _combine_entries(list(site_indexes), keys, None, row_indexes, rows)


def merge_histograms(parts: Sequence[StepHistograms], *, site: str | None = None) -> StepHistograms:
    """Add up at least one part. If site is given, all steps count for it."""
    site_indexes: dict[str, int] = {}
    keys, counts, row_indexes = [], [], []
    for part in parts:
        row_indexes.append(
            _index_rows(part.sites if site is None else [site] * len(part.sites), site_indexes)
        )
        cells = np.frombuffer(part.cells, _CELL_DTYPE)
        keys.append(
            row_indexes[-1][cells["key"] // _BUCKET_COUNT] * _BUCKET_COUNT + cells["key"] % _BUCKET_COUNT
        )
        counts.append(cells["count"])
    rows = np.frombuffer(b"".join(part.rows for part in parts), _ROW_DTYPE)
    return _combine_entries(
        list(site_indexes), np.concatenate(keys), np.concatenate(counts), np.concatenate(row_indexes), rows
    )


def _index_rows(sites: Sequence[str], site_indexes: dict[str, int]) -> _Integers:
    """Add new sites to site_indexes, and return the rows of each of sites."""
    indexes = np.array([site_indexes.setdefault(site, len(site_indexes)) for site in sites], np.int64)
    return np.add.outer(indexes * len(FIGURES), np.arange(len(FIGURES))).ravel()


def _combine_entries(
    sites: list[str],
    keys: _Integers,
    counts: _Integers | None,
    row_indexes: _Integers,
    row_entries: npt.NDArray[np.void],
) -> StepHistograms:
    unique_keys, cell_indexes = np.unique(keys, return_inverse=True)
    cells = np.empty(len(unique_keys), _CELL_DTYPE)
    cells["key"], cells["count"] = unique_keys, np.bincount(cell_indexes, counts)
    rows = np.zeros(len(sites) * len(FIGURES), _ROW_DTYPE)
    np.add.at(rows["total"], row_indexes, row_entries["total"])
    np.maximum.at(rows["maximum"], row_indexes, row_entries["maximum"])
    return StepHistograms(sites, cells.tobytes(), rows.tobytes())


def _build_distribution(
    cells: npt.NDArray[np.void], row: tuple[float, float], is_integer: bool
) -> Distribution:
    total, maximum = row
    counts = Counter[float]()
    for key, count in cells.tolist():
        bound = min(_UPPER_BOUNDS[key % _BUCKET_COUNT], maximum)
        counts[float(math.floor(bound)) if is_integer else bound] += count
    if not (count := counts.total()):
        return Distribution()
    p50, p90, p99 = (find_quantile(counts, quantile, count) or 0.0 for quantile in (0.5, 0.9, 0.99))
    return Distribution(
        count=count, mean=total / count, p50=p50, p90=p90, p99=p99, max=maximum, buckets=list(counts.items())
    )
