import pytest

from splittune.server.admission.rate_limits import SiteLimiter, TokenBucket


def test_token_bucket_allows_its_burst_and_then_its_rate():
    bucket = TokenBucket(rate_per_second=10, burst=5)
    assert sum(bucket.try_consume(100.0) for _ in range(20)) == 5
    assert bucket.get_delay_seconds(100.0) == pytest.approx(0.1)
    assert sum(bucket.try_consume(100 + index / 1_000) for index in range(3_050)) == 30


@pytest.mark.parametrize("busy_server_count", [1, 4])
def test_site_limit_is_pool_wide_however_devices_are_spread(busy_server_count):
    limiters = [SiteLimiter() for _ in range(4)]
    for tick in range(6_000):
        now = tick / 100
        counts = {str(index): dict(limiter.grant_counts) for index, limiter in enumerate(limiters)}
        for index, limiter in enumerate(limiters):
            limiter.set_limits({"dock": 20.0})
            if tick % 15 == 0:
                limiter.record_peer_grants({peer: counts[peer] for peer in counts.keys() - {str(index)}}, now)
            if index < busy_server_count and limiter.get_delay_seconds("dock", now) == 0:
                limiter.record_grant("dock", now)
    assert sum(limiter.grant_counts["dock"] for limiter in limiters) == pytest.approx(20 * 60, rel=0.05)
