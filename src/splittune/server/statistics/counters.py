"""One server's counters and its sliding window of recent steps and rounds."""

import math
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterable, Sequence

import msgspec
import numpy as np

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import Ack, Refusal, Rejection
from splittune.protocol.status import RequestCounters
from splittune.replication.interface import RoundReport
from splittune.replication.state.statistics import OTHER_SITES
from splittune.server.statistics.sequence_conflicts import SequenceConflicts
from splittune.server.statistics.site_refusals import SiteRefusals
from splittune.server.statistics.step_histograms import (
    METRIC_NAMES,
    StepHistograms,
    build_histograms,
    merge_histograms,
)

_MAX_SITE_COUNT = 512
_SLICE_COUNT = 6
_MAX_REQUEST_PERIOD_COUNT = 64


class Window(msgspec.Struct, kw_only=True):
    """Sums over an interval of time."""

    steps: StepHistograms = StepHistograms()  # Those that this server acked.
    refusal_counts: dict[str, int] = {}  # By `RefusalCause`.
    round_count: int = 0
    size_limited_round_count: int = 0
    pool_step_count: int = 0
    pool_token_count: int = 0
    local_step_count: int = 0
    phase_seconds: dict[str, float] = {}
    max_event_loop_lag_seconds: float = 0.0

    def add_phases(self, phase_seconds: dict[str, float]) -> None:
        for phase, seconds in phase_seconds.items():
            self.phase_seconds[phase] = self.phase_seconds.get(phase, 0.0) + seconds

    def get_mean_phases(self) -> dict[str, float]:
        return {phase: seconds / self.round_count for phase, seconds in self.phase_seconds.items()}


def merge_windows(windows: Sequence[Window]) -> Window:
    merged = Window(steps=_merge_busiest_sites([window.steps for window in windows]))
    for window in windows:
        merged.refusal_counts = dict(Counter(merged.refusal_counts) + Counter(window.refusal_counts))
        merged.round_count += window.round_count
        merged.size_limited_round_count += window.size_limited_round_count
        merged.pool_step_count += window.pool_step_count
        merged.pool_token_count += window.pool_token_count
        merged.local_step_count += window.local_step_count
        merged.add_phases(window.phase_seconds)
        merged.max_event_loop_lag_seconds = max(
            merged.max_event_loop_lag_seconds, window.max_event_loop_lag_seconds
        )
    return merged


def _merge_busiest_sites(parts: Sequence[StepHistograms]) -> StepHistograms:
    """Each server has labels for other sites, so their union would grow with the pool."""
    if len({site for part in parts for site in part.sites} - {OTHER_SITES}) <= _MAX_SITE_COUNT:
        return merge_histograms(parts)
    counts = Counter[str]()
    for part in parts:
        counts.update(part.count_steps())
    del counts[OTHER_SITES]
    sites = dict(counts.most_common(_MAX_SITE_COUNT))
    return merge_histograms(parts, lambda site: site if site in sites else OTHER_SITES)


def compute_stalled_seconds(request_periods: Iterable[tuple[float, float]], timeout_seconds: float) -> float:
    """Return for how long devices have requested steps, with no commit and no pause above timeout_seconds.

    request_periods combines several servers' `list_request_periods`, since a device moves between them.
    """
    stalled_seconds = 0.0
    for last_age_seconds, first_age_seconds in sorted(request_periods):
        if last_age_seconds - stalled_seconds <= timeout_seconds:
            stalled_seconds = max(stalled_seconds, first_age_seconds)
    return stalled_seconds


class ServerStatistics:
    def __init__(self, settings: PoolSettings, get_time: Callable[[], float] = time.monotonic) -> None:
        self.counters = RequestCounters()
        self.site_refusals = SiteRefusals()
        self.conflicts = SequenceConflicts(get_time)
        self._get_time = get_time
        self._start_time = get_time()
        self.window_seconds = max(60.0, 20 * settings.target_round_seconds)
        self.stall_timeout_seconds = settings.max_upload_seconds + settings.get_request_timeout_seconds()
        # The times of the first and last request of each period, since a step last committed.
        self._request_periods: deque[list[float]] = deque(maxlen=_MAX_REQUEST_PERIOD_COUNT)
        self._slice_seconds = self.window_seconds / _SLICE_COUNT
        self._slices = deque([(self._start_time, Window())], maxlen=_SLICE_COUNT)
        self._sites: set[str] = set()
        self._step_sites: list[str] = []  # Of the last slice's steps that its histograms lack.
        self._step_values: list[float] = []  # METRIC_NAMES for each of those steps.
        self._step_counts: OrderedDict[int, int] = OrderedDict()  # By version.
        self._max_version_count = settings.get_max_staleness_versions() + 8

    @property
    def uptime_seconds(self) -> float:
        return self._get_time() - self._start_time

    def list_request_periods(self) -> list[tuple[float, float]]:
        """Return the ages of the last and first request of each period that no step's commit has followed."""
        now = self._get_time()
        return [(now - last_time, now - first_time) for first_time, last_time in self._request_periods]

    def get_window(self) -> tuple[Window, float]:
        """Return a copy of the recent sums, and the seconds that they cover."""
        self._get_slice()
        self._flush_steps()
        duration_seconds = max(self._get_time() - self._slices[0][0], 1e-3)
        return merge_windows([window for _, window in self._slices]), duration_seconds

    def record_step_request(self) -> None:
        now, periods = self._get_time(), self._request_periods
        if periods and now - periods[-1][1] <= self.stall_timeout_seconds:
            periods[-1][1] = now
        else:
            periods.append([now, now])

    def record_commit(self) -> None:
        """Note that the pool has committed a step, with or without this server."""
        self._request_periods.clear()

    def record_version(self, version: int, step_count: int) -> None:
        self._step_counts[version] = step_count
        if len(self._step_counts) > self._max_version_count:
            self._step_counts.popitem(last=False)

    def record_round(self, report: RoundReport) -> None:
        if len(report.records) == 0:
            return
        self.record_commit()
        window = self._get_slice()
        window.round_count += 1
        window.size_limited_round_count += report.is_size_limited
        window.pool_step_count += len(report.records)
        window.pool_token_count += int(report.records["token_count"].sum())
        window.local_step_count += report.local_step_count
        window.add_phases(report.phase_seconds)

    def record_ack(self, site: str, ack: Ack, ack_seconds: float, grant_age_seconds: float) -> None:
        """Only append the step's values; `_flush_steps` counts them in batches.

        grant_age_seconds is the time from the step's grant until a round took it.
        """
        self.counters.acked_step_count += 1
        self._get_slice()
        # A ticket may be older than the first version that this process saw.
        start_count = self._step_counts.get(ack.scored_version - ack.staleness, math.inf)
        self._step_sites.append(site)
        self._step_values += (
            ack_seconds,
            ack.staleness,
            self._step_counts.get(ack.scored_version, -1) - start_count,
            max(0.0, grant_age_seconds),
        )

    def record_failure(self, reply: Refusal | Rejection, site: str | None) -> None:
        counts = (
            self.counters.refusal_counts if isinstance(reply, Refusal) else self.counters.rejection_counts
        )
        counts[reply.cause.value] = counts.get(reply.cause.value, 0) + 1
        if isinstance(reply, Refusal):
            counts = self._get_slice().refusal_counts
            counts[reply.cause.value] = counts.get(reply.cause.value, 0) + 1
            if site is not None:
                self.site_refusals.counts[self._get_site_label(site)] += 1

    def record_event_loop_lag(self, lag_seconds: float) -> None:
        window = self._get_slice()
        window.max_event_loop_lag_seconds = max(window.max_event_loop_lag_seconds, lag_seconds)

    def _flush_steps(self) -> None:
        if self._step_sites:
            labels = {site: self._get_site_label(site) for site in dict.fromkeys(self._step_sites)}
            values = np.array(self._step_values, np.float64).reshape(-1, len(METRIC_NAMES))
            steps = build_histograms([labels[site] for site in self._step_sites], values)
            window = self._slices[-1][1]
            window.steps = merge_histograms([window.steps, steps]) if window.steps.sites else steps
            self._step_sites, self._step_values = [], []

    def _get_site_label(self, site: str) -> str:
        if len(self._sites) < _MAX_SITE_COUNT:
            self._sites.add(site)
        return site if site in self._sites else OTHER_SITES

    def _get_slice(self) -> Window:
        now = self._get_time()
        if now - self._slices[-1][0] >= self._slice_seconds:
            self._flush_steps()
            self._slices.append((now, Window()))
        return self._slices[-1][1]
