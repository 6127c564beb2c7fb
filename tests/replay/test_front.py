import os
import subprocess
import sys

import numpy as np
import pytest

from splittune.protocol.device_settings import DeviceSettings
from splittune.replay.directions import generate_signs
from splittune.replay.front import replay_front
from splittune.replay.step_rule import StepRule
from tests.replay.bundles import write_bundle

STEPS = [(seed, (seed * 37 % 101 - 50) / 16) for seed in range(700)]


def generate_weights(seed):
    """Return matrices on which additions are mostly exact, always inexact, and at the limit of exactness."""
    generator = np.random.default_rng(seed)
    typical = generator.normal(0, 0.03, (300, 257)).astype(np.float16).astype(np.float32)
    outliers = [1 - 2.0**-24, 2.0**-24 - 1, 0.999 + 2.0**-24, 47.3, 1e-12, 1e-40, -0.0, 0.0123456789]
    typical.flat[generator.choice(typical.size, 400)] = generator.choice(outliers, 400)
    return {
        "typical": typical,
        "vector": generator.normal(1, 1, 19).astype(np.float32),
        "unrounded": generator.normal(0, 0.03, (9, 33)).astype(np.float32),
        "near_limit": generator.uniform(0.9, 0.995, (31, 17)).astype(np.float32),
    }


def replay_by_definition(weights, settings, steps):
    weights = {name: weight.copy() for name, weight in weights.items()}
    rule = StepRule(settings)
    for seed, scalar in steps:
        coefficient = np.float32(rule.compute_next_coefficient(scalar))
        signs = generate_signs(seed, sum(sum(weight.shape) for weight in weights.values()))
        for weight in weights.values() if coefficient else ():
            *vectors, signs = np.split(signs, np.cumsum(weight.shape))
            weight += coefficient * (np.outer(*vectors) if weight.ndim == 2 else vectors[0])
    return b"".join(weight.tobytes() for weight in weights.values())


@pytest.mark.parametrize("batch_size", [1, 50, len(STEPS)])
@pytest.mark.parametrize("step_ratio", [0.1, 10])
def test_any_batching_gives_the_bits_of_the_definition(tmp_path, step_ratio, batch_size):
    weights, settings = generate_weights(batch_size), DeviceSettings(step_ratio=step_ratio)
    write_bundle(tmp_path, weights, settings)

    front = replay_front(tmp_path)
    for start in range(0, len(STEPS), batch_size):
        front.apply_steps(STEPS[start : start + batch_size])

    assert front.flat_weights.tobytes() == replay_by_definition(weights, settings, STEPS)


def test_zero_step_ratio_freezes_front(tmp_path):
    write_bundle(tmp_path, generate_weights(0), DeviceSettings(step_ratio=0))
    assert replay_front(tmp_path, STEPS).compute_digest() == replay_front(tmp_path).compute_digest()


def test_digest_is_independent_of_threads_and_instruction_level(tmp_path):
    write_bundle(tmp_path, generate_weights(0), DeviceSettings())
    features = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])
    environments = [
        {"OPENBLAS_NUM_THREADS": "1"},
        {"OPENBLAS_NUM_THREADS": "3"},
        {"NPY_DISABLE_CPU_FEATURES": " ".join(features), "OPENBLAS_CORETYPE": "Nehalem"},
    ]
    if {"AVX2", "X86_V3"} & set(features):
        avx512_features = [name for name in features if name.startswith(("AVX512", "X86_V4"))]
        environments.append(
            {"NPY_DISABLE_CPU_FEATURES": " ".join(avx512_features), "OPENBLAS_CORETYPE": "Haswell"}
        )
    script = (
        "import pathlib, sys; from splittune.replay.front import replay_front;"
        f"front = replay_front(pathlib.Path(sys.argv[1]), {STEPS[:-5]}); front.apply_steps({STEPS[-5:]});"
        "print(front.compute_digest())"
    )

    digests = [
        subprocess.check_output(
            [sys.executable, "-c", script, tmp_path], env=os.environ | environment, text=True
        ).strip()
        for environment in environments
    ]

    assert digests == [replay_front(tmp_path, STEPS).compute_digest()] * len(environments)


@pytest.mark.parametrize("scalars", [[0.0, 0.0, 1.0], [1e-45, 3e38, -3e38, 1e-45], [1.0] * 500 + [1e9]])
def test_extreme_scalars_give_bounded_coefficients(scalars):
    settings = DeviceSettings()
    rule = StepRule(settings)
    for scalar in scalars:
        coefficient = rule.compute_next_coefficient(scalar)
        assert abs(coefficient) <= 1.01 * settings.epsilon
        assert coefficient * scalar <= 0
