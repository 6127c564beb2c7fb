"""The queue holds a bounded amount of work, whatever the steps' length and the rounds' size."""

import math
import random
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import RefusalCause
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.replication.interface import MemberInfo, RoundReport
from splittune.server.admission.device_states import DeviceAdmission
from splittune.server.admission.load import LoadReport
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from splittune.server.interface import RequestError
from tests.support.scheduling import PAYLOADS, Conditions, SchedulingSimulation

ACK_TIMEOUT_SECONDS = 4.9  # Of a grant, with the default settings.
QUEUE_SECONDS = 2.8


def create_scheduler(**settings):
    scheduler = StepScheduler(PoolSettings(**settings), 32, "url", random.Random(0), lambda: 0)
    scheduler.capacity.set_initial_speed(5_000, 0.5)
    return scheduler


def create_device(key=0):
    return DeviceAdmission(device_id="", device_key=key, site="")


def enqueue_step(scheduler, device, token_count=32, ticket_version=0):
    step = QueuedStep(
        device_key=device.device_key,
        sequence=1,
        chain_hash=b"",
        ticket_version=ticket_version,
        payload=PAYLOADS[token_count],
        payload_hash=b"",
        outcome=Mock(done=lambda: False),
        times=StepTimes(granted=0, received=device.device_key * 1e-6),
    )
    scheduler.enqueue_step(device, step)
    return step


def fill_queue(scheduler, token_count):
    steps = []
    with pytest.raises(RequestError) as error:
        for key in range(10_000):
            steps.append(enqueue_step(scheduler, create_device(key), token_count))
    assert error.value.reply.cause is RefusalCause.OVERLOADED
    return steps


@pytest.mark.parametrize("token_count", [8, 32, 256])
def test_queue_limit_counts_tokens(token_count):
    scheduler = create_scheduler()
    fill_queue(scheduler, token_count)
    queue_seconds = scheduler.queue.token_count / scheduler.capacity.tokens_per_second
    assert queue_seconds == pytest.approx(QUEUE_SECONDS, rel=0.03)


def test_newest_steps_are_refused_once_the_capacity_proves_lower():
    scheduler = create_scheduler()
    steps = fill_queue(scheduler, 32)

    scheduler.capacity.set_initial_speed(1_000, 0.5)
    scheduler.take_steps(0)

    retained_count = sum(not step.outcome.set_result.called for step in steps)
    assert 32 * retained_count / 2_000 == pytest.approx(QUEUE_SECONDS, rel=0.03)
    for step in steps[retained_count:]:
        step.outcome.set_result.assert_called_once_with(RefusalCause.OVERLOADED)


def test_repeated_submit_keeps_one_reservation():
    scheduler, device, retry_seconds = create_scheduler(), create_device(), []
    fill_queue(scheduler, 32)
    for _ in range(100):
        with pytest.raises(RequestError) as error:
            enqueue_step(scheduler, device)
        retry_seconds.append(error.value.reply.retry_after_seconds)
    assert max(retry_seconds) == retry_seconds[0]


def test_staleness_bound_of_an_aborted_round_refuses_no_current_ticket():
    scheduler = create_scheduler(max_staleness_versions=0)
    for scored_version in (5, 6, 7):
        scheduler.take_steps(scored_version)

    scheduler.record_abort()  # The next round reuses its computation, and produces version 6.
    step = enqueue_step(scheduler, create_device(), ticket_version=6)

    assert scheduler.take_steps(6) == [step]


@pytest.mark.parametrize("value", [math.nan, math.inf, -1.0])
def test_peer_with_an_invalid_load_report_gets_no_device(value):
    scheduler = create_scheduler()
    load = msgspec.msgpack.decode(scheduler.get_load_report(), type=LoadReport)
    loads = {"valid": load, "invalid": msgspec.structs.replace(load, demand=value, free_step_count=value)}
    scheduler.update_peers(
        [
            (
                MemberInfo(member_id=url, incarnation="", peer_address="", url=url),
                msgspec.msgpack.encode(load),
            )
            for url, load in loads.items()
        ]
    )
    scheduler.is_draining = True
    assert {scheduler.admit_step(create_device(key), 1, 0) for key in range(20)} == {"valid"}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("short_step_seconds", [0, 20])
def test_overload_by_long_steps_is_refused(short_step_seconds, seed):
    simulation = SchedulingSimulation([200.0, 260.0, 320.0], seed=seed)
    simulation.warm_up_servers()
    simulation.add_devices(900)
    simulation.run_for(short_step_seconds)
    simulation.mean_step_tokens = 1_000  # Nearly all steps then have the maximum of 256 tokens.

    result = simulation.run_for(40)

    assert max(result.upload_latencies) < ACK_TIMEOUT_SECONDS
    assert result.steps_per_second > 0.8 * 780 * 32 / 256


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("server_count", "device_count"), [(3, 450), (3, 2_000), (24, 2_000)])
def test_overload_of_size_limited_rounds_is_refused_and_keeps_their_rate(server_count, device_count, seed):
    simulation = SchedulingSimulation([400.0] * server_count, Conditions(round_token_limit=390), seed=seed)
    simulation.warm_up_servers()
    simulation.add_devices(device_count)

    first_result, later_result = simulation.run_for(15), simulation.run_for(25)

    assert max(first_result.upload_latencies + later_result.upload_latencies) < ACK_TIMEOUT_SECONDS
    assert np.median(later_result.upload_latencies) < 1
    assert later_result.size_limited_round_count > len(later_result.round_step_counts) / 2
    assert later_result.steps_per_second > 0.8 * 390 / 32 / PoolSettings().get_min_round_seconds()


@pytest.mark.parametrize("seed", range(3))
def test_capacity_of_truncated_rounds_is_what_they_ack(seed):
    simulation = SchedulingSimulation([100.0] * 3, Conditions(busy_fraction=0.2), seed=seed)
    simulation.add_devices(2_000)
    simulation.run_for(10)

    result = simulation.run_for(30)

    capacity = sum(server.scheduler.capacity.steps_per_second for server in simulation.servers.values())
    assert capacity == pytest.approx(result.steps_per_second, rel=0.2)
    assert max(result.upload_latencies) < ACK_TIMEOUT_SECONDS


@pytest.mark.parametrize("seed", range(3))
def test_idle_servers_take_over_size_limited_rounds_at_their_full_rate(seed):
    simulation = SchedulingSimulation([400.0] * 3, Conditions(round_token_limit=390), seed=seed)
    simulation.warm_up_servers()
    simulation.unreachable_urls = {"1", "2"}
    simulation.add_devices(800, urls=["0"])
    simulation.run_for(15)
    initial_rate = simulation.run_for(10).steps_per_second

    simulation.remove_servers(["0"])

    assert initial_rate > 0.8 * 390 / 32 / PoolSettings().get_min_round_seconds()
    assert simulation.run_for(20).steps_per_second > 0.8 * initial_rate


def test_light_rounds_that_return_their_last_step_do_not_lower_the_capacity():
    clock = [0.0]
    scheduler = StepScheduler(PoolSettings(), 32, "url", random.Random(0), lambda: clock[0])
    scheduler.capacity.set_initial_speed(5_000, 0.5)
    initial_capacity = scheduler.capacity.steps_per_second
    for version in range(10):
        for key in range(20):
            enqueue_step(scheduler, create_device(key), ticket_version=version)
        steps = scheduler.take_steps(version)
        scheduler.return_steps(steps[20:] or steps[-1:])
        clock[0] += 0.6
        report = RoundReport(
            version=version + 1,
            records=np.zeros(0, STEP_RECORD_DTYPE),
            local_step_count=20,
            local_token_count=640,
            is_size_limited=False,
            is_truncated=True,
            compute_seconds=0.07,
            phase_seconds={"commit": 0.6},
        )
        scheduler.record_round(report)

    assert scheduler.capacity.steps_per_second == pytest.approx(initial_capacity, rel=0.05)


def create_slow_scheduler(clock, ack_seconds):
    """Return a scheduler with a full queue, whose capacity estimate predates rounds of ack_seconds."""
    scheduler = StepScheduler(PoolSettings(), 32, "url", random.Random(0), lambda: clock[0])
    scheduler.capacity.set_initial_speed(5_000, 0.5)
    scheduler.capacity.round_ack_seconds = ack_seconds
    return scheduler, fill_queue(scheduler, 32)


def list_refused_steps(steps):
    return [step for step in steps if step.outcome.set_result.call_args == ((RefusalCause.OVERLOADED,),)]


def test_steps_that_slow_rounds_cannot_ack_in_time_are_refused():
    clock = [0.1]
    scheduler, steps = create_slow_scheduler(clock, ack_seconds=2.5)
    taken_steps = scheduler.take_steps(0)
    scheduler.return_steps(taken_steps[10:])  # A truncation.
    assert not list_refused_steps(steps)

    clock[0] = 2.5

    assert scheduler.take_steps(1) == []
    assert list_refused_steps(steps) == steps[10:]


def test_slowest_rounds_still_take_steps_and_refuse_the_rest():
    clock = [0.1]
    scheduler, steps = create_slow_scheduler(clock, ack_seconds=10.0)
    clock[0] = 10.0

    taken_steps = scheduler.take_steps(0)

    assert taken_steps
    assert list_refused_steps(steps) == steps[len(taken_steps) :]


def test_steps_keep_their_order_if_rounds_are_too_long_for_any_to_be_on_time():
    settings = PoolSettings(target_round_seconds=2.6)
    scheduler = StepScheduler(settings, 32, "url", random.Random(0), lambda: 4.0)
    scheduler.capacity.set_initial_speed(400, 2.0)
    scheduler.capacity.round_ack_seconds = 4.0
    steps = [enqueue_step(scheduler, create_device(key)) for key in range(2)]
    steps[1].times.received = 3.9

    assert scheduler.take_steps(0) == steps


@pytest.mark.parametrize(("ack_seconds", "is_short"), [(0.6, True), (1.1, False)])
def test_round_after_an_abort_is_short_only_if_the_exchange_is_fast(ack_seconds, is_short):
    scheduler = create_scheduler()
    steps = fill_queue(scheduler, 32)
    scheduler.return_steps(scheduler.take_steps(0))
    for version in (1, 2, 3):
        report = RoundReport(
            version=version,
            records=np.zeros(0, STEP_RECORD_DTYPE),
            local_step_count=150,
            local_token_count=5_000,
            is_size_limited=False,
            compute_seconds=0.5,
            phase_seconds={"commit": ack_seconds},
        )
        scheduler.record_round(report)
    scheduler.record_abort()

    assert (len(scheduler.take_steps(3)) < len(steps) / 10) == is_short


def test_steps_of_an_aborted_round_are_not_refused_for_their_wait():
    clock = [0.1]
    scheduler, steps = create_slow_scheduler(clock, ack_seconds=1.0)
    scheduler.return_steps(scheduler.take_steps(0))
    scheduler.record_abort()
    clock[0] = 6.0

    assert scheduler.take_steps(0)
    assert not list_refused_steps(steps)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("commit_seconds", "max_latency_seconds"), [(2.0, ACK_TIMEOUT_SECONDS), (4.0, 10.0)])
def test_overload_of_slow_rounds_is_acked_in_time_or_refused(commit_seconds, max_latency_seconds, seed):
    conditions = Conditions(commit_seconds=commit_seconds)
    simulation = SchedulingSimulation([200.0] * 3, conditions, seed=seed)
    simulation.warm_up_servers()
    simulation.add_devices(24)
    simulation.run_for(20)
    for server in simulation.servers.values():
        server.steps_per_second /= 4
    simulation.run_for(5)
    simulation.add_devices(2_000, start_seconds=0.2)

    result = simulation.run_for(30)

    assert result.timeout_count == 0
    assert max(result.upload_latencies) < max_latency_seconds
    assert result.steps_per_second > 80 / commit_seconds
