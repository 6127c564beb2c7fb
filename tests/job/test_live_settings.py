import msgspec
import pytest

from splittune.common.errors import InvalidInputError
from splittune.job.live_settings import LIVE_NAMES, validate_live_values
from splittune.job.settings import apply_overrides
from tests.support.jobs import copy_tiny_job


@pytest.fixture(scope="module")
def settings(tmp_path_factory):
    return copy_tiny_job(tmp_path_factory.mktemp("live") / "job").load_settings()


def test_every_other_setting_is_refused_with_a_reason(settings):
    names = set()
    for key, value in msgspec.structs.asdict(settings).items():
        names |= {f"{key}.{field}" for field in getattr(value, "__struct_fields__", ())} or {key}

    assert names > set(LIVE_NAMES)
    for name in names.difference(LIVE_NAMES):
        with pytest.raises(InvalidInputError, match=f"^{name} cannot change while the pool runs: .{{30}}"):
            validate_live_values(settings, {"training.momentum": 0.5, name: 1})


def test_values_get_the_types_of_their_settings(settings):
    values = validate_live_values(settings, {"training.momentum": 0, "training.horizon_tokens": 5})

    assert repr(values) == "{'training.horizon_tokens': 5, 'training.momentum': 0.0}"


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({}, "at least one"),
        ({"learning_rate": 1e-4}, "the closest is training.learning_rate"),
        ({"training": {"learning_rate": 1e-4}}, "no setting has the name 'training'"),
        ({"x" * 10**6: 1}, "^no setting has the name 'x{99}$"),
        ({"training.learning_rate": 0.2}, "learning_rate=0.2 must be between 0 and 0.1"),
        ({"training.learning_rate": float("nan")}, "learning_rate=nan must be finite"),
        ({"training.learning_rate": "fast"}, "Expected `float`, got `str`.*learning_rate"),
        ({"training.learning_rate": True}, "Expected `float`, got `bool`"),
        ({"training.learning_rate": 10**400}, "learning_rate"),
        ({"training.muon_block_rows": 1.5}, "Expected `int`, got `float`"),
        ({"training.muon_block_rows": 10**30}, "muon_block_rows"),
        ({"training.momentum": 1}, "momentum=1"),
        ({"training.warmup_fraction": 0.1}, "no effect with training.schedule=open_ended"),
        ({"pool.peer_timeout_seconds": 2}, "restart the servers one at a time"),
    ],
    ids=lambda value: str(value)[:40],
)
def test_invalid_values_are_refused(settings, values, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_live_values(settings, values)


def test_linear_schedule_has_other_live_settings(settings):
    settings = apply_overrides(settings, {"training": {"schedule": "linear", "token_budget": 1000}})

    assert validate_live_values(settings, {"training.warmup_fraction": 0.1})
    with pytest.raises(InvalidInputError, match=r"no effect .*schedule=linear"):
        validate_live_values(settings, {"training.horizon_tokens": 5})
