import math

import pytest

from splittune.common.errors import InvalidInputError
from splittune.engine.interface import RoundProgress
from splittune.engine.schedule import (
    compute_average_weight,
    compute_decay_fraction,
    compute_learning_rate_factor,
)
from splittune.job.training_settings import Schedule, TrainingSettings

LINEAR_SETTINGS = TrainingSettings(
    schedule=Schedule.LINEAR,
    token_budget=1,
    reference_round_tokens=400,
    linear_round_tokens=100,
    warmup_fraction=0.1,
    final_learning_rate_fraction=0.02,
)


@pytest.mark.parametrize(
    ("round_token_count", "trained_fraction", "token_budget", "expected"),
    [
        (400, 0.05, 10**6, 0.5),
        (400, 0.1, 10**6, 1),
        (400, 0.55, 10**6, 0.5),
        (400, 1.01, 10**6, 0.02),
        (100, 0.1, 10**6, 0.5),
        (25, 0.1, 10**6, 0.125),
        (4000, 0.1, 10**6, 1),
        (400, 0.1, 16 * 10**6, 0.5),
    ],
)
def test_linear_factor_follows_progress_round_size_and_budget(
    round_token_count, trained_fraction, token_budget, expected
):
    progress = RoundProgress(
        round_token_count=round_token_count,
        trained_token_count=round(trained_fraction * token_budget) - round_token_count // 2,
        token_budget=token_budget,
        update_count=1,
        device_diversity=0.5,
    )

    assert compute_learning_rate_factor(progress, LINEAR_SETTINGS) == pytest.approx(0.5 * expected, rel=1e-4)
    assert compute_average_weight(progress, LINEAR_SETTINGS) == 1


def build_progress(round_token_count, token_count, token_budget=1):
    return RoundProgress(
        round_token_count=round_token_count,
        trained_token_count=token_count - round_token_count,
        token_budget=token_budget,
        update_count=1,
        device_diversity=0.5,
    )


@pytest.mark.parametrize("token_budget", [10, 10**12])
@pytest.mark.parametrize(
    ("round_token_count", "token_count", "expected"),
    [
        (400, 400, 0.25),
        (400, 10**6, 1),
        (200_000, 10**6, 1),
        (100, 10**6, 0.5),
        (25, 10**6, 0.125),
        (400, 16 * 10**6, 0.5),
        (400, 10**10, 0.1),
        (400, 10**13, 0.1),
    ],
)
def test_open_ended_factor_reads_no_budget(round_token_count, token_count, token_budget, expected):
    settings = TrainingSettings(reference_round_tokens=400, linear_round_tokens=100, horizon_tokens=10**10)
    progress = build_progress(round_token_count, token_count, token_budget)

    assert compute_learning_rate_factor(progress, settings) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("round_token_count", "token_count", "expected"),
    [(1000, 10**6, 1), (1500, 10**6, 1.5), (3600, 10**6, 3), (3600, 16 * 10**6, 1.5), (3600, 10**10, 0.3)],
)
def test_only_a_round_above_peak_round_tokens_exceeds_the_peak(round_token_count, token_count, expected):
    settings = TrainingSettings(reference_round_tokens=400, peak_round_tokens=1000)
    stored_settings = TrainingSettings(reference_round_tokens=400)
    progress = build_progress(round_token_count, token_count)

    assert compute_learning_rate_factor(progress, settings) == pytest.approx(expected)
    assert compute_learning_rate_factor(progress, stored_settings) == pytest.approx(min(expected, 1))


@pytest.mark.parametrize("round_token_count", [10, 1000])
def test_average_does_not_depend_on_the_round_size(round_token_count):
    settings = TrainingSettings(average_power=2)
    first_half_weight = math.prod(
        1 - compute_average_weight(build_progress(round_token_count, token_count), settings)
        for token_count in range(5000 + round_token_count, 10_001, round_token_count)
    )

    assert first_half_weight == pytest.approx(1 / 8, rel=1 / 1024)
    assert compute_average_weight(build_progress(round_token_count, round_token_count), settings) == 1


@pytest.mark.parametrize("round_token_count", [32, 200_000])
@pytest.mark.parametrize("age_tokens", [10**7, 10**10, 10**13])
def test_average_window_stops_growing(age_tokens, round_token_count):
    settings = TrainingSettings(average_power=9, average_window_tokens=10**6)
    fractions = [
        compute_average_weight(build_progress(round_token_count, age_tokens + token_count), settings)
        for token_count in range(round_token_count, 2_000_001, round_token_count)
    ]

    # Rounding can lose the smaller moves, so the others alone must give the time constant.
    large_fractions = [fraction for fraction in fractions if fraction > 9e-4]
    assert math.prod(1 - fraction for fraction in large_fractions) == pytest.approx(
        math.exp(-2), rel=1 / 1024
    )
    small_fractions = [fraction for fraction in fractions if fraction <= 9e-4]
    assert small_fractions == pytest.approx([round_token_count / 10**6] * len(small_fractions), rel=1e-3)
    # All moves together: 1,024 rounds of each window take a whole interval, and the others their own tokens.
    window_count = 2 * (2 - min(1024 * round_token_count / 10**6, 1))
    assert math.prod(1 - fraction for fraction in fractions) == pytest.approx(
        math.exp(-window_count), rel=1 / 1024
    )


@pytest.mark.parametrize("round_token_count", [10, 1280, 102_400])
def test_decay_has_the_horizon_as_its_time_constant_at_any_round_size(round_token_count):
    settings = TrainingSettings(horizon_tokens=102_400)
    fractions = [
        compute_decay_fraction(build_progress(round_token_count, token_count), settings)
        for token_count in range(round_token_count, 204_801, round_token_count)
    ]

    assert math.prod(1 - fraction for fraction in fractions) == pytest.approx(math.exp(-2))
    assert min(filter(None, fractions)) > 9e-4


def test_linear_schedule_has_no_decay():
    assert compute_decay_fraction(build_progress(10**8, 10**8, 10**9), LINEAR_SETTINGS) == 0


def test_linear_schedule_requires_a_budget():
    with pytest.raises(InvalidInputError, match=r"requires training.token_budget"):
        TrainingSettings(schedule=Schedule.LINEAR)


@pytest.mark.parametrize(
    ("name", "value"), [("token_budget", 0), ("learning_rate", float("nan")), ("matrix_momentum", 1)]
)
def test_invalid_setting_is_named(name, value):
    with pytest.raises(InvalidInputError, match=f"training.{name}={value}"):
        TrainingSettings(**{name: value})
