"""Simulates 24 servers with each scheduling policy disabled in turn (journal/0051).

Run from the repository root: python -m experiments.scheduling_policies
"""

import math
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from unittest.mock import patch

import numpy as np

from splittune.server.admission.controller import AdmissionController
from splittune.server.admission.load import CapacityEstimator
from splittune.server.admission.routing import Router
from tests.support.scheduling import SchedulingSimulation

DURATION_SECONDS = 40
admit_step = AdmissionController.admit_step
VARIANTS = {
    "default": nullcontext,
    "no routing": lambda: patch.object(Router, "select_peer", lambda *_, **__: None),
    "no balanced take": lambda: patch.object(
        CapacityEstimator, "get_balanced_token_count", lambda *_: math.inf
    ),
    "no priority": lambda: patch.object(
        AdmissionController, "admit_step", lambda self, _, now: admit_step(self, 0, now)
    ),
}


def run_case(case: tuple[str, int]) -> str:
    variant, offered = case
    with VARIANTS[variant]():
        simulation = SchedulingSimulation(
            np.linspace(260, 390, 24).tolist(), offered, fixed_round_seconds=0.25
        )
        simulation.run_for(20)
        result = simulation.run_for(DURATION_SECONDS)
    count = len(result.latencies)
    return (
        f"{offered:6} {variant:17} acked/s {count / DURATION_SECONDS:5.0f}  "
        f"p99 {np.quantile(result.latencies, 0.99):5.2f} s  max {max(result.latencies):5.2f} s  "
        f"round {np.mean(result.round_seconds):.2f} s  refusals/ack {result.refusal_count / count:.4f}  "
        f"redirects/ack {result.redirect_count / count:.4f}"
    )


if __name__ == "__main__":
    cases = [(variant, offered) for offered in (3000, 4500, 5000, 5400, 11000) for variant in VARIANTS]
    with ProcessPoolExecutor(6) as executor:
        print("\n".join(executor.map(run_case, cases)))
