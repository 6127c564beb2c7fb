import pytest

from splittune.common.errors import InvalidInputError
from splittune.engine.interface import RoundProgress
from splittune.engine.schedule import compute_learning_rate_factor
from splittune.job.training_settings import TrainingSettings

SETTINGS = TrainingSettings(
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
def test_factor_follows_progress_round_size_and_budget(
    round_token_count, trained_fraction, token_budget, expected
):
    progress = RoundProgress(
        round_token_count=round_token_count,
        trained_token_count=round(trained_fraction * token_budget) - round_token_count // 2,
        token_budget=token_budget,
        update_count=1,
        device_diversity=0.5,
    )

    assert compute_learning_rate_factor(progress, SETTINGS) == pytest.approx(0.5 * expected, rel=1e-4)


@pytest.mark.parametrize(
    ("name", "value"), [("token_budget", 0), ("learning_rate", float("nan")), ("matrix_momentum", 1)]
)
def test_invalid_setting_is_named(name, value):
    with pytest.raises(InvalidInputError, match=f"training.{name}={value}"):
        TrainingSettings(**{name: value})
