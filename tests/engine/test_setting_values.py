"""A round's `setting_values` act like the same values in job.toml."""

import pytest
from msgspec.structs import replace

from splittune.job.live_settings import LIVE_NAMES
from splittune.job.training_settings import Schedule, TrainingSettings
from tests.support.engines import PROGRESS, generate_payloads, open_engine

VALUES = {
    "learning_rate": 2e-3,
    "head_learning_rate": 0.0,
    "vector_learning_rate": 1e-4,
    "key_learning_rate_fraction": 1.0,
    "reference_round_tokens": 10**6,
    "linear_round_tokens": 50,
    "momentum": 0.0,
    "matrix_momentum": 0.0,
    "muon_iteration_count": 2,
    "muon_block_rows": 16,
    "average_power": 1.0,
    "average_window_tokens": 100,
    "horizon_tokens": 1000,
}
LINEAR_VALUES = {"warmup_fraction": 0.9, "final_learning_rate_fraction": 0.9}


def train_rounds(training, *values_by_round):
    with open_engine(training=training) as engine:
        payloads = generate_payloads(engine.settings.architecture, 2)
        for values in values_by_round:
            setting_values = {f"training.{name}": value for name, value in values.items()}
            engine.train_round(payloads, replace(PROGRESS, setting_values=setting_values))
        return engine.compute_digest()


def test_every_setting_of_the_optimizer_is_covered():
    other_names = {"token_budget", "min_round_count", "rehearsal_ratio", "peak_round_tokens"}

    assert {f"training.{name}" for name in {*VALUES, *LINEAR_VALUES, *other_names}} == set(LIVE_NAMES)


@pytest.mark.parametrize(
    ("training", "values"),
    [
        (TrainingSettings(), VALUES),
        (TrainingSettings(schedule=Schedule.LINEAR, token_budget=10_000), LINEAR_VALUES),
    ],
    ids=["open_ended", "linear"],
)
def test_each_value_gives_the_bits_of_a_job_that_has_it(training, values):
    digests = {train_rounds(training, {}, {})}
    for name, value in values.items():
        digest = train_rounds(training, {name: value}, {name: value})

        assert digest == train_rounds(replace(training, **{name: value}), {}, {}), name
        digests.add(digest)

    assert len(digests) == 1 + len(values)


def test_peak_round_tokens_can_be_set_in_a_job_without_it():
    training, values = TrainingSettings(reference_round_tokens=1), {"peak_round_tokens": 256}

    digest = train_rounds(training, values, values)

    assert digest == train_rounds(replace(training, **values), {}, {})
    assert digest != train_rounds(training, {}, {})


def test_momentum_can_be_removed_and_restored():
    removal = {"momentum": 0.0, "matrix_momentum": 0.0}

    assert train_rounds(TrainingSettings(), {}, removal, {}) != train_rounds(TrainingSettings(), {}, {}, {})
