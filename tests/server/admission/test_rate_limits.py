import random

import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.replication.interface import MemberInfo
from splittune.server.admission.device_states import DeviceAdmission
from splittune.server.admission.rate_limits import SiteLimiter, TokenBucket
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.interface import RequestError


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


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("steps_per_second", [1, 5, 20])
def test_devices_on_all_servers_share_a_site_limit_after_a_restart(steps_per_second, seed):
    now, rng, grant_counts = 0.0, random.Random(seed), [0, 0, 0]

    def start_scheduler():
        scheduler = StepScheduler(PoolSettings(), 32, "balancer", rng, lambda: now)
        scheduler.sites.set_limits({"dock": steps_per_second})
        return scheduler

    schedulers = [start_scheduler() for _ in range(3)]
    infos = [MemberInfo(member_id=name, incarnation="", peer_address="", url="balancer") for name in "abc"]
    devices = [DeviceAdmission(device_id="", device_key=key, site="dock") for key in range(90)]
    due_times = [rng.uniform(0, 3) + (13 if key % 3 == 2 else 0) for key in range(90)]
    for tick in range(16_500):
        now = tick / 50
        if now == 10:
            schedulers[2] = start_scheduler()
        if tick % 8 == 0:
            reports = [(info, peer.get_load_report()) for info, peer in zip(infos, schedulers, strict=True)]
        for index, scheduler in enumerate(schedulers) if tick % 5 == 0 else ():
            scheduler.update_peers(reports[:index] + reports[index + 1 :])
        for key in [key for key, due_time in enumerate(due_times) if due_time <= now]:
            try:
                schedulers[key % 3].admit_step(devices[key], devices[key].granted_sequence + 1, 0)
            except RequestError as error:
                due_times[key] = now + error.reply.retry_after_seconds
            else:
                due_times[key] = now + 3
                grant_counts[key % 3] += now >= 30

    assert sum(grant_counts) == pytest.approx(300 * steps_per_second, rel=0.05)
    assert min(grant_counts) > 0.2 * sum(grant_counts)
