"""Plots the latency of acks against the offered rate. It needs matplotlib.

    python benchmarks/pool/plot_latency.py docs/latency.png 0.4.0=new.json 0.3.1=old.json

Each file is the output of `splittune merge-reports --json` for a run with several `--rate` options.
"""

import argparse
import json
import math
from pathlib import Path

from matplotlib import pyplot

_TARGET_SECONDS = 2.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("runs", nargs="+", metavar="LABEL=PATH")
    arguments = parser.parse_args()
    figure, axes = pyplot.subplots(figsize=(7.5, 3.6), layout="constrained")
    for index, run in enumerate(arguments.runs):
        label, path = run.split("=", 1)
        stages = json.loads(Path(path).read_text())["stages"]
        rates = [stage["offered_steps_per_second"] for stage in stages]
        for name, quantile, style in (("p99", "p99", "-o"), ("median", "p50", "--.")):
            seconds = [stage[f"ack_{quantile}_seconds"] or math.nan for stage in stages]  # None if unacked.
            axes.plot(rates, seconds, style, color=f"C{index}", label=f"{label}, {name}")
    axes.axhline(_TARGET_SECONDS, color="gray", linewidth=0.8)
    axes.set(xlabel="Offered steps/s", ylabel="Seconds to the ack", xlim=(0, None), ylim=(0, 3.5))
    axes.legend(loc="upper left", ncols=2, frameon=False)
    figure.savefig(arguments.output_path, dpi=110)


if __name__ == "__main__":
    main()
