import math

import pytest

from splittune.common.errors import InvalidInputError
from splittune.job.pool_settings import PoolSettings


@pytest.mark.parametrize("round_seconds", [0.1, 0.7, 60])
def test_defaults_admit_the_slowest_device_at_any_round_time(round_seconds):
    settings = PoolSettings(target_round_seconds=round_seconds)
    max_ticket_age_seconds = settings.get_max_staleness_versions() * settings.get_min_round_seconds()
    assert max_ticket_age_seconds > settings.max_upload_seconds + 2 * round_seconds
    assert (
        settings.max_upload_seconds <= settings.get_grant_lifetime_seconds() + 1e-9 < max_ticket_age_seconds
    )
    assert settings.get_request_timeout_seconds() > settings.get_lag_timeout_seconds() > 3 * round_seconds


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("target_round_seconds", 0),
        ("target_round_seconds", math.nan),
        ("min_round_seconds", 5.0),
        ("peer_timeout_seconds", 0.01),
        ("lag_timeout_seconds", 0.5),
        ("max_staleness_versions", -1),
        ("max_staleness_versions", 65_536),
        ("snapshot_interval_versions", 0),
    ],
)
def test_invalid_setting_is_named(name, value):
    with pytest.raises(InvalidInputError, match=f"pool.{name}={value}"):
        PoolSettings(**{name: value})
