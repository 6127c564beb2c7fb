"""Shows when each part of the model passed each stage of the exchange, from traces of `round_variants.py`.

python -m experiments.scheduling.tile_times START_TIME END_TIME TRACE...
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.pool.trace_report import Window
from benchmarks.support.traces import read_trace

# Of the reference model, in the order of the forward pass.
_PARTS = {f"block {i}": range(44 - 12 * i, 56 - 12 * i) for i in range(4)} | {"head": range(8)}
_STAGES = "tile_gradient", "tile_complete", "tile_update", "tile_staged"


def print_tile_times(window: Window) -> None:
    samples = defaultdict(list)
    for key, rows in window.rows.items():
        times = window.times[key]
        origin = np.median([events["compute_end"] for events in times.values() if "compute_end" in events])
        for stage in _STAGES:
            for part, indexes in _PARTS.items():
                last_times = [
                    1000 * (times[member_id]["open"] - origin) + max(part_times)
                    for member_id, row in rows.items()
                    if (part_times := [time for index, time in row.get(stage, ()) if index in indexes])
                ]
                if last_times:
                    samples[part, stage].append(np.quantile(last_times, (0.5, 0.9, 1)))
    print("Milliseconds after the median member's last gradient: the median member, 90%, and the last")
    print("Part", *_STAGES, sep=" | ")
    for part in _PARTS:
        cells = (np.nanmedian(samples[part, stage] or [[np.nan]], axis=0) for stage in _STAGES)
        print(part, *("; ".join(f"{value:.0f}" for value in cell) for cell in cells), sep=" | ")


if __name__ == "__main__":
    print_tile_times(Window([read_trace(Path(path)) for path in sys.argv[3:]], *map(float, sys.argv[1:3])))
