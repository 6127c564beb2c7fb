"""Accumulates the evidence against devices whose steps are outlying, in a table of bounded size."""

from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

MAX_SUSPECT_COUNT = 2048
# A row leaves only through ordinary steps, which a revoked or retired device never sends (journal/0626).
_RECENT_SUSPECT_COUNT = 256  # In a full table, these rows go to the latest outliers, whatever their scores.
_MAX_ACTIVE_AGE_SECONDS = 3600.0  # A full table first drops the rows without an outlying step for this long.
WARNING_SCORE_THRESHOLD = 12
_MAX_SCORE = 2 * WARNING_SCORE_THRESHOLD
_ORDINARY_STEP_SCORE = -2  # So the score grows only if more than two thirds of the steps are outlying.
SUSPECT_DTYPE = np.dtype(
    [
        ("device_key", "<u8"),
        ("score", "<i4"),
        ("site_index", "<u4"),
        ("step_count", "<u8"),  # Outlying steps since the device entered the table.
        ("loss_sum", "<f8"),  # Of those steps.
        ("unix_time", "<f8"),  # Of the last of them.
    ]
)


class OutlierScores:
    """A cumulative-sum test for each device. A device leaves the table when its score falls to 0."""

    def __init__(self, rows: bytes = b"", device_ids: Sequence[str] = ()) -> None:
        self.rows = np.frombuffer(rows, SUSPECT_DTYPE).copy()
        self.device_ids = np.array(device_ids, object)  # By row.
        self.max_score_times = self._find_max_score_times()

    def add_steps(
        self, device_keys: npt.NDArray[np.uint64], outliers: npt.NDArray[np.void], device_ids: Sequence[str]
    ) -> None:
        """Add a round, which has each of device_keys once.

        outliers holds a row with a score and a step_count of 1 for each outlying step, and device_ids
        their devices.
        """
        if len(self.rows) == len(outliers) == 0:
            return
        rows = self.rows.copy()  # A shallow copy of this table shares self.rows.
        _, indexes, outlier_indexes = np.intersect1d(
            rows["device_key"], outliers["device_key"], assume_unique=True, return_indices=True
        )
        updated_rows = outliers[outlier_indexes]
        for name in ("score", "step_count", "loss_sum"):
            updated_rows[name] += rows[name][indexes]
        updated_rows["score"] = np.minimum(updated_rows["score"], _MAX_SCORE)
        rows["score"][np.isin(rows["device_key"], device_keys, assume_unique=True)] += _ORDINARY_STEP_SCORE
        rows[indexes] = updated_rows
        rows = np.concatenate([rows, np.delete(outliers, outlier_indexes)])
        ids = np.concatenate([self.device_ids, np.delete(np.array(device_ids, object), outlier_indexes)])
        order = _select_rows(rows)
        self.rows, self.device_ids = rows[order], ids[order]
        self.max_score_times = self._find_max_score_times()

    def _find_max_score_times(self) -> dict[int, float]:
        """Return the Unix time of the last step of each device that has the maximum score, by device key."""
        return dict(self.rows[self.rows["score"] == _MAX_SCORE][["device_key", "unix_time"]].tolist())


def _select_rows(rows: npt.NDArray[np.void]) -> npt.NDArray[np.intp]:
    """Return the indexes to keep: the highest scores of active devices, then the most recent other rows."""
    times = rows["unix_time"]
    order = np.lexsort((-times, -rows["score"], times < times.max() - _MAX_ACTIVE_AGE_SECONDS))
    highest, others = np.split(order[rows["score"][order] > 0], [MAX_SUSPECT_COUNT - _RECENT_SUSPECT_COUNT])
    return np.concatenate(
        [highest, others[np.argsort(-times[others], kind="stable")[:_RECENT_SUSPECT_COUNT]]]
    )
