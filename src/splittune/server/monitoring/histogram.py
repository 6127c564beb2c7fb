"""A sparse histogram with logarithmic buckets, which servers exchange and merge."""

import bisect
import itertools
import math

import msgspec

from splittune.protocol.status import Distribution

_BUCKETS_PER_OCTAVE = 8
_ZERO_INDEX = -20 * _BUCKETS_PER_OCTAVE  # Values below about 1e-6 count as zero.


class Histogram(msgspec.Struct, array_like=True):
    counts: dict[int, int] = {}  # Bucket i holds the values up to 2 ** (i / _BUCKETS_PER_OCTAVE).
    total: float = 0.0
    maximum: float = 0.0

    def add_value(self, value: float) -> None:
        """Count a finite value that is at least 0."""
        index = math.ceil(math.log2(value) * _BUCKETS_PER_OCTAVE) if value > 1e-6 else _ZERO_INDEX
        self.counts[index] = self.counts.get(index, 0) + 1
        self.total += value
        if value > self.maximum:
            self.maximum = value

    def add_histogram(self, other: "Histogram") -> None:
        for index, count in other.counts.items():
            self.counts[index] = self.counts.get(index, 0) + count
        self.total += other.total
        self.maximum = max(self.maximum, other.maximum)

    def build_distribution(self, *, is_integer: bool = False) -> Distribution:
        if not self.counts:
            return Distribution()
        buckets = []
        for index, count in sorted(self.counts.items()):
            bound = 0.0 if index == _ZERO_INDEX else min(2 ** (index / _BUCKETS_PER_OCTAVE), self.maximum)
            buckets.append((float(math.floor(bound) if is_integer else bound), count))
        ranks = list(itertools.accumulate(count for _, count in buckets))
        p50, p90, p99 = (buckets[bisect.bisect_left(ranks, q * ranks[-1])][0] for q in (0.5, 0.9, 0.99))
        return Distribution(
            count=ranks[-1],
            mean=self.total / ranks[-1],
            p50=p50,
            p90=p90,
            p99=p99,
            max=self.maximum,
            buckets=buckets,
        )
