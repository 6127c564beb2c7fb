"""The skew of 8,000 devices' schedule, and the share of steps skipped if every ack needed ACK_SECONDS."""

import numpy as np

from splittune.emulation.fleet.pick_notes import PickNoteGenerator
from splittune.emulation.fleet.workload import StepSchedule, Workload

ACK_SECONDS = 1.4

sites = list(map(PickNoteGenerator().get_site, range(8000)))
_, site_indexes = np.unique(sites, return_inverse=True)
for min_interval_seconds in (0.01, 1.0, 2.0):
    workload = Workload(
        stage_rates=(8000 / 2.6,), duration_seconds=600, min_interval_seconds=min_interval_seconds
    )
    rates = 1 / StepSchedule(workload, sites, seed=0).intervals[0]
    skipped_fraction = 1 - np.minimum(rates, 1 / ACK_SECONDS).sum() / rates.sum()
    intervals = np.percentile(1 / rates, [0, 50, 99, 100]).round(1)
    site_shares = np.bincount(site_indexes, rates) / rates.sum()
    print(
        f"{min_interval_seconds=}: {skipped_fraction:.1%} skipped; min, p50, p99, max interval {intervals}; "
        f"busiest device {rates.max() / rates.mean():.1f}x the mean and "
        f"{rates.max() / np.percentile(rates, 1):.0f}x the first percentile; "
        f"sites {site_shares.min():.1%} to {site_shares.max():.1%}"
    )
