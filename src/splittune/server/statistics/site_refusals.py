"""Each site's refusal total, from the counts that servers store and report. No I/O.

A server's counts over all its runs never fall, so those from several sources merge by their maximum. While
the metadata store is unreachable, the other servers are the only source for a server that has crashed.
"""

from collections import Counter
from collections.abc import Mapping

import msgspec

SiteCounts = dict[str, int]


class RefusalReport(msgspec.Struct, kw_only=True):
    counts: SiteCounts
    includes_earlier_runs: bool
    unstored_counts: dict[str, SiteCounts]  # See `SiteRefusals`.


class SiteRefusals:
    def __init__(self) -> None:
        self.counts = Counter[str]()  # This server's.
        self.includes_earlier_runs = False  # Those are in the metadata store.
        # By member id: the last counts of servers that may not store them, until the store has those.
        self.unstored_counts: dict[str, Counter[str]] = {}
        self._reported_counts: dict[str, SiteCounts] = {}  # Of the last `observe_reports`.

    def add_earlier_runs(self, counts: SiteCounts) -> None:
        self.counts.update(counts)
        self.includes_earlier_runs = True

    def build_report(self) -> RefusalReport:
        return RefusalReport(
            counts=dict(self.counts),
            includes_earlier_runs=self.includes_earlier_runs,
            unstored_counts={key: dict(counts) for key, counts in self.unstored_counts.items()},
        )

    def observe_reports(self, reports: Mapping[str, RefusalReport], stored: Mapping[str, SiteCounts]) -> None:
        """reports and stored are by member id."""
        current = {key: report.counts for key, report in reports.items() if report.includes_earlier_runs}
        for source in (self._reported_counts, *(report.unstored_counts for report in reports.values())):
            self._keep_counts({key: source[key] for key in source.keys() - current.keys()}, stored)
        self._reported_counts = current

    def keep_reported_counts(self, stored: Mapping[str, SiteCounts]) -> None:
        """Call it during an outage: a server may crash and restart before the next `observe_reports`."""
        self._keep_counts(self._reported_counts, stored)

    def _keep_counts(self, source: Mapping[str, SiteCounts], stored: Mapping[str, SiteCounts]) -> None:
        for key, site_counts in source.items():
            if (counts := Counter(site_counts)) - Counter(stored.get(key)):
                self.unstored_counts[key] = counts | self.unstored_counts.get(key, Counter())


def sum_refusals(
    reports: Mapping[str, RefusalReport], *sources: Mapping[str, Mapping[str, int]]
) -> Counter[str]:
    """Return the pool's totals by site. Each of sources has servers' counts over all runs, by member id."""
    server_counts = {key: Counter(r.counts) for key, r in reports.items() if r.includes_earlier_runs}
    for source in sources:
        for key, counts in source.items():
            server_counts[key] = server_counts.get(key, Counter()) | Counter(counts)
    new_counts = [Counter(report.counts) for report in reports.values() if not report.includes_earlier_runs]
    return sum([*server_counts.values(), *new_counts], Counter[str]())
