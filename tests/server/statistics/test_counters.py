import numpy as np

from splittune.replication.state.statistics import OTHER_SITES
from splittune.server.statistics.counters import Window, merge_windows
from splittune.server.statistics.step_histograms import build_histograms


def test_merged_windows_keep_the_busiest_sites_and_every_step():
    windows = []
    for server_index in range(8):
        sites = [*(f"{server_index}-{index}" for index in range(500)), "shared", OTHER_SITES]
        windows.append(Window(steps=build_histograms(sites, np.ones((len(sites), 4)))))

    counts = merge_windows(windows).steps.count_steps()

    assert (len(counts), sum(counts.values()), counts["shared"]) == (512 + 1, 8 * 502, 8)
