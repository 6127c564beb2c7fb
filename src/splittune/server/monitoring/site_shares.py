"""Each site's share of the recently committed steps. No I/O.

It comes from the ledger's totals, so it also covers the steps of servers that have stopped.
"""

from collections import deque

import numpy as np
import numpy.typing as npt

from splittune.replication.state.statistics import POOL_INDEX, TrainingStatistics

_SAMPLE_COUNT = 13  # The oldest precedes every step of the window.


class SiteShares:
    def __init__(self, window_seconds: float) -> None:
        self._interval_seconds = window_seconds / (_SAMPLE_COUNT - 1)
        self._samples: deque[tuple[float, npt.NDArray[np.int64]]] = deque(maxlen=_SAMPLE_COUNT)

    def record_totals(self, statistics: TrainingStatistics, now: float) -> None:
        if self._samples and now - self._samples[-1][0] > _SAMPLE_COUNT * self._interval_seconds:
            self._samples.clear()  # The ledger was outdated for a whole window.
        if not self._samples or now - self._samples[-1][0] >= self._interval_seconds:
            self._samples.append((now, statistics.sites["step_count"].astype(np.int64)))

    def compute_shares(self, statistics: TrainingStatistics) -> dict[str, float]:
        """Return fractions that sum to 1, or none if no step has committed since the oldest sample."""
        if not self._samples:
            return {}
        counts, (_, old_counts) = statistics.sites["step_count"].astype(np.int64), self._samples[0]
        counts[: len(old_counts)] -= old_counts[: len(counts)]
        if counts[POOL_INDEX] <= 0:
            return {}
        shares = (counts / counts[POOL_INDEX]).tolist()
        return {site: shares[index] for site, index in statistics.site_indexes.items()}
