"""The directions and step rules that lost to the production ones (journal/0032 and 0033)."""

import argparse

import numpy as np

from splittune.device import runtime
from splittune.device.replay import front
from splittune.device.replay.directions import generate_signs
from splittune.device.replay.step_rule import DECAY_INTERVAL_STEPS, StepRule
from splittune.job.bundle import BundleManifest


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--vector-scale", type=float, default=1, help="of the direction of biases and norms")
    parser.add_argument("--matrix-scale", type=float, default=1, help="of the direction of matrices")
    group = parser.add_argument_group("other rules; set decay_start_steps and decay_end_steps above --steps")
    group.add_argument("--halving-steps", type=int, help="divide updates by 1 + step_count / HALVING_STEPS")
    group.add_argument("--weight-decay-steps", type=int, help="time constant of a fixed decay to the base")


def install_variants(arguments: argparse.Namespace, manifest: BundleManifest) -> None:
    """Patch the production modules of this process, unless all options have their defaults."""
    if (arguments.vector_scale, arguments.matrix_scale) != (1, 1):
        parts = []
        for tensor in manifest.tensors:
            factors = [arguments.vector_scale] if len(tensor.shape) == 1 else [1, arguments.matrix_scale]
            parts.append(np.repeat(factors, tensor.shape))
        scales = np.concatenate(parts).astype(np.float32)
        runtime.generate_signs = front.generate_signs = lambda *values: generate_signs(*values) * scales

    class VariantRule(StepRule):
        def compute_next_coefficient(self, scalar: float) -> float:
            coefficient = super().compute_next_coefficient(scalar)
            return coefficient / (1 + self.step_count / (arguments.halving_steps or np.inf))

        def compute_decay_fraction(self) -> float:
            if self.step_count % DECAY_INTERVAL_STEPS:
                return 0.0
            return DECAY_INTERVAL_STEPS / (arguments.weight_decay_steps or np.inf)

    if arguments.halving_steps or arguments.weight_decay_steps:
        front.StepRule = VariantRule
