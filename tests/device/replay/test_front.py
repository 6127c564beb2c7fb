import os
import subprocess
import sys

import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.device.replay.directions import generate_signs
from splittune.device.replay.front import replay_front
from splittune.device.replay.step_rule import COEFFICIENT_QUANTUM, StepRule
from splittune.job.device_settings import DeviceSettings
from tests.device.replay.bundles import write_bundle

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


def replay_by_definition(base_weights, settings, steps):
    weights = {name: weight.copy() for name, weight in base_weights.items()}
    rule = StepRule(settings)
    for seed, scalar in steps:
        coefficient = np.float32(rule.compute_next_coefficient(scalar))
        signs = generate_signs(seed, sum(sum(weight.shape) for weight in weights.values()))
        for weight in weights.values() if coefficient else ():
            *vectors, signs = np.split(signs, np.cumsum(weight.shape))
            weight += coefficient * (np.outer(*vectors) if weight.ndim == 2 else vectors[0])
        factor = np.float32(rule.compute_decay_fraction() * 2**24)
        for name, weight in weights.items() if factor else ():
            weight -= np.rint((weight - base_weights[name]) * factor) / np.float32(2**24)
    return b"".join(weight.tobytes() for weight in weights.values())


@pytest.mark.parametrize("batch_size", [1, 50, len(STEPS)])
@pytest.mark.parametrize("step_ratio", [0.1, 10])
def test_any_batching_gives_the_bits_of_the_definition(tmp_path, step_ratio, batch_size):
    weights = generate_weights(batch_size)
    settings = DeviceSettings(step_ratio=step_ratio, decay_start_steps=300)
    write_bundle(tmp_path, weights, settings)

    front = replay_front(tmp_path)
    for start in range(0, len(STEPS), batch_size):
        front.apply_steps(STEPS[start : start + batch_size])

    assert front.flat_weights.tobytes() == replay_by_definition(weights, settings, STEPS)


def test_zero_step_ratio_freezes_front(tmp_path):
    write_bundle(tmp_path, generate_weights(0), DeviceSettings(step_ratio=0, decay_start_steps=300))
    assert replay_front(tmp_path, STEPS).compute_digest() == replay_front(tmp_path).compute_digest()


def test_distance_from_base_stays_constant_and_additions_stay_exact(tmp_path):
    settings = DeviceSettings()
    write_bundle(tmp_path, {"weight": np.full((48, 48), 0.25, np.float32)}, settings)
    expected_rms = settings.step_ratio * settings.epsilon * settings.decay_start_steps**0.5
    scalars = np.random.default_rng(0).standard_normal(4 * settings.decay_end_steps, np.float32).tolist()

    front = replay_front(tmp_path)
    for step_count in (settings.decay_start_steps, 8000, settings.decay_end_steps, len(scalars)):
        front.apply_steps(enumerate(scalars[front.step_count : step_count], front.step_count))

        assert np.sqrt(np.mean((front.flat_weights - 0.25) ** 2)) == pytest.approx(expected_rms, rel=0.1)
        assert not np.any(front.flat_weights % COEFFICIENT_QUANTUM)


def test_update_size_stops_decaying_at_decay_end_steps():
    rule = StepRule(DeviceSettings(epsilon=0.5, step_ratio=1, decay_start_steps=10, decay_end_steps=160))
    sizes = [-rule.compute_next_coefficient(1.0) for _ in range(1000)]
    assert [sizes[sequence - 1] for sequence in (1, 10, 40, 160, 1000)] == [0.5, 0.5, 0.25, 0.125, 0.125]


def test_decay_end_before_decay_start_is_rejected():
    with pytest.raises(InvalidInputError, match="decay_end_steps=9 must be between 10 and"):
        DeviceSettings(decay_start_steps=10, decay_end_steps=9)


def test_digest_is_independent_of_threads_and_instruction_level(tmp_path):
    write_bundle(tmp_path, generate_weights(0), DeviceSettings(decay_start_steps=300))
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
        "import pathlib, sys; from splittune.device.replay.front import replay_front;"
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
        assert abs(coefficient) <= 10.1 * settings.step_ratio * settings.epsilon
        assert coefficient * scalar <= 0
