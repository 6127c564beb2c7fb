"""Admission, routing and round sizes, in simulated time."""

import random

import numpy as np
import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import RefusalCause
from splittune.replication.interface import MemberInfo
from splittune.server.admission.device_states import DeviceAdmission
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.step_queue import QueuedStep, StepTimes
from splittune.server.interface import RequestError
from tests.support.scheduling import PAYLOADS, Conditions, SchedulingSimulation
from tests.support.streaming import DUTY_CYCLE, STREAMING_CONDITIONS, StreamingSimulation

SPEEDS = [200.0, 260.0, 320.0]
# Full rounds compute for 0.49 s, and lose 0.03 s to the exchange and 0.015 s to the fixed cost.
CAPACITY = sum(SPEEDS) * 0.475 / 0.52
INTERVAL_SECONDS = 2.6


def start_simulation(load_factor, conditions=None, seed=0, interval_seconds=INTERVAL_SECONDS, **options):
    simulation = SchedulingSimulation(SPEEDS, conditions, seed=seed)
    device_count = load_factor * CAPACITY * interval_seconds
    simulation.add_devices(device_count, interval_seconds=interval_seconds, **options)
    simulation.run_for(20)
    return simulation


def count_refused_begins(scheduler, request_count):
    refusal_count = 0
    for key in range(request_count):
        try:
            scheduler.admit_step(DeviceAdmission(device_id="", device_key=key, site=""), 1, 0)
        except RequestError:
            refusal_count += 1
    return refusal_count


@pytest.mark.parametrize("uses_next_grant", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_load_below_capacity_is_balanced_from_one_entry_url_and_never_refused(seed, uses_next_grant):
    result = start_simulation(0.88, urls=["0"], seed=seed, uses_next_grant=uses_next_grant).run_for(30)
    assert not result.refusal_counts
    assert result.on_time_fraction >= 0.99
    assert max(result.busy_seconds.values()) < 1.15 * min(result.busy_seconds.values())
    assert result.redirect_count < 0.01 * len(result.latencies)
    assert (result.begin_count < 0.1 * len(result.latencies)) == uses_next_grant


@pytest.mark.parametrize("commit_seconds", [0.2, 0.8])
def test_capacity_does_not_depend_on_the_number_of_open_rounds(commit_seconds):
    conditions = Conditions(commit_seconds=commit_seconds, max_open_round_count=3)
    simulation = start_simulation(1.3, conditions)
    assert simulation.run_for(30).steps_per_second >= 0.9 * CAPACITY
    estimates = [server.scheduler.capacity.steps_per_second for server in simulation.servers.values()]
    assert estimates == pytest.approx([speed * CAPACITY / sum(SPEEDS) for speed in SPEEDS], rel=0.15)


def test_cold_pool_refuses_nothing():
    simulation = SchedulingSimulation(SPEEDS)
    simulation.add_devices(0.7 * CAPACITY * INTERVAL_SECONDS)
    result = simulation.run_for(10)
    assert not result.refusal_counts
    assert result.on_time_fraction >= 0.99


@pytest.mark.parametrize("uses_next_grant", [False, True])
def test_devices_in_phase_are_neither_refused_nor_moved(uses_next_grant):
    result = start_simulation(0.27, is_in_phase=True, uses_next_grant=uses_next_grant).run_for(30)
    assert not result.refusal_counts
    assert result.on_time_fraction >= 0.99
    assert result.redirect_count < 0.01 * len(result.latencies)


@pytest.mark.parametrize("upload_seconds", [0.02, 0.2, 3.0])
@pytest.mark.parametrize("load_factor", [2, 6])
def test_overload_keeps_goodput_and_serves_devices_equally(load_factor, upload_seconds):
    conditions = Conditions(device_seconds=(0.5 * upload_seconds, 1.5 * upload_seconds))
    result = start_simulation(load_factor, conditions, interval_seconds=4).run_for(90)
    ack_counts = list(result.ack_counts.values())
    assert result.steps_per_second >= 0.9 * CAPACITY
    assert len(ack_counts) == round(load_factor * CAPACITY * 4)
    assert min(ack_counts) >= np.mean(ack_counts) / 2
    assert result.refused_upload_count == 0
    assert result.refusal_counts.total() < 1.2 * len(result.latencies)
    assert np.quantile(result.upload_latencies, 0.95) < 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("urls", [["0", "1", "2"], ["0"]])
def test_thirtyfold_overload_serves_devices_equally(urls, seed):
    simulation = SchedulingSimulation([30.0] * 3, seed=seed)
    simulation.warm_up_servers()
    devices = simulation.add_devices(30 * 90, interval_seconds=1, urls=urls)
    result = simulation.run_for(120)
    ack_counts = [result.ack_counts[device.key] for device in devices]
    assert np.quantile(ack_counts, 0.1) >= np.mean(ack_counts) / 2 > 1
    assert max(ack_counts) <= 4 * np.mean(ack_counts)


@pytest.mark.parametrize("seed", range(2))
def test_slight_overload_costs_few_requests_and_leaves_most_steps_on_time(seed):
    conditions = Conditions(begin_cost_tokens=1.6)
    result = start_simulation(1.1, conditions, seed, has_fixed_schedule=True).run_for(90)
    assert result.steps_per_second >= 0.95 * CAPACITY  # With a reservation for most steps, it is 0.91.
    assert result.refused_upload_count == 0
    assert 0 < result.refusal_counts.total() < 0.15 * len(result.latencies)
    assert result.begin_count < 0.4 * len(result.latencies)
    assert result.on_time_fraction > 0.55
    assert len(result.ack_counts) == round(1.1 * CAPACITY * INTERVAL_SECONDS)


@pytest.mark.parametrize("backlog_seconds", [1.5, 2, 4])
def test_suspending_closed_loop_devices_leaves_no_capacity_idle(backlog_seconds):
    simulation = SchedulingSimulation(SPEEDS, Conditions(device_seconds=(0.02, 0.04), speed_drift=0))
    simulation.add_devices(backlog_seconds * CAPACITY, interval_seconds=1e-3, start_seconds=3)
    simulation.run_for(20)
    assert simulation.run_for(40).steps_per_second >= 0.95 * CAPACITY


def test_device_that_floods_every_server_gets_at_most_twice_the_steps():
    simulation = start_simulation(4)
    flooders = simulation.add_devices(3, interval_seconds=1e-3, is_flooding=True)
    ack_counts = simulation.run_for(90).ack_counts
    flooder_counts = [ack_counts.pop(device.key) for device in flooders]
    assert max(flooder_counts) <= 2 * np.median(list(ack_counts.values()))


def test_refusals_end_with_the_overload():
    simulation = start_simulation(0.5)
    devices = simulation.add_devices(2 * CAPACITY * INTERVAL_SECONDS)
    assert simulation.run_for(15).refusal_counts[RefusalCause.OVERLOADED]
    for device in devices:
        device.is_active = False
    simulation.run_for(10)
    assert not simulation.run_for(10).refusal_counts  # The last reserved steps are still late.
    result = simulation.run_for(10)
    assert not result.refusal_counts
    assert result.on_time_fraction == 1


def test_devices_of_a_failed_server_spread_by_speed():
    simulation = start_simulation(0.5)
    simulation.remove_servers(["1"])
    result = simulation.run_for(10)
    assert not result.refusal_counts[RefusalCause.OVERLOADED]
    assert result.refusal_counts.total() < 0.025 * len(result.latencies)  # They move to the other server.
    assert result.on_time_fraction >= 0.84  # Without such moves, 0.83.
    result = simulation.run_for(20)
    assert not result.refusal_counts
    assert result.busy_seconds["0"] == pytest.approx(result.busy_seconds["2"], rel=0.15)


def test_busy_servers_together_do_not_oversubscribe_a_new_one():
    simulation = SchedulingSimulation([100.0] * 23)
    simulation.add_devices(1.2 * 2_300 * INTERVAL_SECONDS)
    simulation.run_for(10)
    simulation.add_server(100.0)
    result = simulation.run_for(10)
    assert result.refused_upload_count == 0
    assert result.busy_seconds["23"] > 6
    assert result.handshake_counts["23"] < 2 * 100 * INTERVAL_SECONDS


@pytest.mark.parametrize("is_warm", [False, True])
def test_server_that_devices_cannot_reach_is_only_probed(is_warm):
    simulation = SchedulingSimulation(SPEEDS)
    simulation.add_devices(0.4 * CAPACITY * INTERVAL_SECONDS, urls=["0", "1"])
    if is_warm:
        simulation.warm_up_servers()
    simulation.unreachable_urls.add("2")
    simulation.run_for(10)
    assert 1 <= simulation.run_for(30).unreachable_redirect_count <= 6
    simulation.unreachable_urls.clear()
    simulation.run_for(20)
    result = simulation.run_for(10)
    assert result.busy_seconds["2"] > 0.7 * result.busy_seconds["0"]


def test_unused_grants_hold_capacity_only_briefly():
    simulation = start_simulation(0.5)
    for server in simulation.servers.values():
        assert count_refused_begins(server.scheduler, 600) > 0
    simulation.run_for(4)
    assert not simulation.run_for(10).refusal_counts


def test_draining_server_redirects_without_refusing():
    simulation = start_simulation(0.4, Conditions(pause_interval_seconds=1e9), uses_next_grant=False)
    simulation.servers["0"].scheduler.is_draining = True
    result = simulation.run_for(4)
    assert result.refusal_counts.total() == result.refused_upload_count
    assert simulation.run_for(5).busy_seconds["0"] == 0


def test_demoted_server_loses_its_devices_at_once_and_regains_them():
    simulation = start_simulation(0.4, Conditions(pause_interval_seconds=1e9))
    simulation.servers["0"].is_demoted = True
    assert simulation.run_for(2).on_time_fraction > 0.99
    result = simulation.run_for(10)
    assert result.busy_seconds["0"] < 0.02 * result.busy_seconds["1"]
    assert result.on_time_fraction > 0.99
    simulation.servers["0"].is_demoted = False
    simulation.run_for(10)
    result = simulation.run_for(5)
    assert result.busy_seconds["0"] > 0.5 * result.busy_seconds["1"]


def test_demoted_server_accepts_a_repeated_upload():
    simulation = SchedulingSimulation(SPEEDS)
    simulation.servers["0"].is_demoted = True
    scheduler = simulation.servers["0"].scheduler
    simulation.add_devices(50)
    simulation.run_for(5)
    device = DeviceAdmission(device_id="", device_key=0, site="")
    step = QueuedStep(
        device_key=0,
        sequence=1,
        chain_hash=b"",
        ticket_version=0,
        payload=PAYLOADS[1],
        payload_hash=b"",
        outcome=None,
        times=StepTimes(granted=0, received=0),
    )
    queued_count = len(scheduler.queue)

    with pytest.raises(RequestError):
        scheduler.enqueue_step(device, step)
    scheduler.enqueue_step(device, step)

    assert len(scheduler.queue) == queued_count + 1


@pytest.mark.parametrize("seed", range(12))
def test_paced_devices_share_few_rounds(seed):
    result = start_simulation(28 / CAPACITY, seed=seed).run_for(40)
    assert len(result.round_step_counts) < 40 / 0.8
    assert max(result.latencies) < 2


@pytest.mark.parametrize("device_count", [1, 32])
def test_closed_loop_devices_are_not_held(device_count):
    simulation = SchedulingSimulation(SPEEDS, Conditions(device_seconds=(0.02, 0.04)))
    simulation.add_devices(device_count, interval_seconds=1e-3)
    simulation.run_for(10)
    result = simulation.run_for(20)
    assert np.median(result.upload_latencies) < 0.35  # The commit alone takes 0.18 s.


@pytest.mark.parametrize("max_staleness_versions", [0, 1])
def test_tight_staleness_bound_still_serves_steps(max_staleness_versions):
    simulation = SchedulingSimulation(
        SPEEDS, settings=PoolSettings(max_staleness_versions=max_staleness_versions)
    )
    simulation.add_devices(1.5 * CAPACITY * INTERVAL_SECONDS, uses_next_grant=False)
    simulation.run_for(10)
    assert simulation.run_for(20).steps_per_second > 0.2 * CAPACITY


@pytest.mark.parametrize("keeps_computation", [True, False])
@pytest.mark.parametrize(("server_count", "steps_per_second", "seed_count"), [(6, 700, 24), (24, 3_000, 12)])
def test_steps_of_an_aborted_round_do_not_wait_for_the_whole_backlog(
    server_count, steps_per_second, seed_count, keeps_computation
):
    """Even members that computed the aborted round again would meet the target on average (journal/0911)."""
    speeds, latencies = [350.0, 450.0, 550.0] * (server_count // 3), []
    conditions = Conditions(pause_interval_seconds=1e9, keeps_computation=keeps_computation)
    for seed in range(seed_count):
        simulation = SchedulingSimulation(speeds, conditions, seed=seed)
        simulation.add_devices(steps_per_second * INTERVAL_SECONDS)
        simulation.run_for(10)
        simulation.remove_servers(["0"])
        result = simulation.run_for(10)
        assert not result.refusal_counts, f"{seed=}"
        assert max(result.latencies) < 2 + Conditions.regroup_seconds, f"{seed=}"
        assert result.on_time_fraction >= 0.99 or not keeps_computation, f"{seed=}"
        latencies += result.latencies
    assert np.mean(np.array(latencies) <= 2) >= 0.99


@pytest.mark.parametrize("phase_seconds", [0.02 * index for index in range(11)])  # Rounds are 0.21 s apart.
def test_failure_at_any_phase_of_a_round_leaves_steps_on_time(phase_seconds):
    conditions = Conditions(pause_interval_seconds=1e9, keeps_computation=True)
    simulation = SchedulingSimulation([350.0, 450.0, 550.0] * 2, conditions)
    simulation.add_devices(700 * INTERVAL_SECONDS)
    simulation.run_for(10 + phase_seconds)
    simulation.remove_servers(["0"])
    assert simulation.run_for(10).on_time_fraction >= 0.99


def test_first_steps_of_a_process_have_a_short_round():
    scheduler = StepScheduler(PoolSettings(), 32, "url", random.Random(0), lambda: 0)
    scheduler.capacity.set_initial_speed(4000, 0.5)
    assert not scheduler.take_steps(0)
    for key in range(2 * scheduler.capacity.round_token_budget // PAYLOADS[32].token_count):
        step = QueuedStep(
            device_key=key,
            sequence=1,
            chain_hash=b"",
            ticket_version=1,
            payload=PAYLOADS[32],
            payload_hash=b"",
            outcome=None,
            times=StepTimes(granted=0, received=0),
        )
        scheduler.queue.append_step(step)

    first_count, second_count = (len(scheduler.take_steps(version)) for version in (1, 2))

    assert 0 < first_count < second_count / 10


def test_servers_behind_one_url_share_a_site_limit_and_never_redirect():
    schedulers = [
        StepScheduler(PoolSettings(), 32, "balancer", random.Random(0), lambda: 0) for _ in range(3)
    ]
    infos = [MemberInfo(member_id=name, incarnation="", peer_address="", url="balancer") for name in "abc"]

    def exchange_reports():
        reports = [(info, peer.get_load_report()) for info, peer in zip(infos, schedulers, strict=True)]
        schedulers[0].update_peers(reports[1:])

    def admit_step(scheduler, site):
        return scheduler.admit_step(DeviceAdmission(device_id="", device_key=0, site=site), 1, 0)

    for scheduler in schedulers:
        scheduler.sites.set_limits({"north": 4})
    exchange_reports()
    for scheduler in schedulers[1:] * 2:
        admit_step(scheduler, "north")
    exchange_reports()
    with pytest.raises(RequestError) as error:
        admit_step(schedulers[0], "north")
    assert error.value.reply.cause is RefusalCause.RATE_LIMITED
    schedulers[0].is_draining = True
    with pytest.raises(RequestError) as error:
        admit_step(schedulers[0], "south")
    assert error.value.reply.cause is RefusalCause.UNAVAILABLE


def test_reservations_of_departed_devices_do_not_keep_a_server_idle():
    simulation = SchedulingSimulation(SPEEDS)
    departing_devices = simulation.add_devices(30 * CAPACITY)
    simulation.run_for(10)
    for device in departing_devices:
        device.is_active = False
    simulation.run_for(3)
    simulation.add_devices(1.2 * CAPACITY, interval_seconds=1e-3, start_seconds=1)
    simulation.run_for(4)
    assert simulation.run_for(15).steps_per_second >= 0.9 * CAPACITY


def test_rounds_are_paced_at_middling_load_and_leave_time_to_replace_a_killed_server():
    simulation = SchedulingSimulation(
        [650.0] * 8, Conditions(pause_interval_seconds=1e9, regroup_seconds=0.3)
    )
    simulation.add_devices(1_400 * INTERVAL_SECONDS)
    simulation.run_for(10)
    # The documented wait for further steps is at least 0.3 of target_round_seconds.
    assert len(simulation.run_for(10).round_step_counts) <= 10 / (0.3 * 0.7) + 1
    simulation.remove_servers(["0"])
    assert simulation.run_for(10).on_time_fraction >= 0.99


def test_steps_that_a_stall_made_late_delay_few_later_steps_and_are_still_acked(monkeypatch):
    def run_stall():
        simulation = SchedulingSimulation(SPEEDS, Conditions(pause_interval_seconds=1e9, speed_drift=0))
        simulation.add_devices(0.9 * CAPACITY * 6, interval_seconds=6, has_fixed_schedule=True)
        simulation.run_for(15)
        simulation.pause_pool(1.3)
        return simulation.run_for(20)

    result = run_stall()
    assert max(result.upload_latencies) < 4.9  # The devices' timeout.
    monkeypatch.setattr("splittune.server.admission.scheduler._MAX_POSTPONEMENT_ROUNDS", 0)
    assert 1 - result.on_time_fraction < 0.7 * (1 - run_stall().on_time_fraction)


def test_one_slow_server_makes_no_other_refuse_steps():
    simulation = SchedulingSimulation([200.0] * 8, Conditions(pause_interval_seconds=1e9))
    simulation.add_devices(1_150 * INTERVAL_SECONDS)
    simulation.run_for(15)
    simulation.servers["0"].steps_per_second /= 2
    result = simulation.run_for(12)
    assert not result.refusal_counts[RefusalCause.OVERLOADED]
    assert result.refusal_counts.total() - result.server_refusal_counts["0"] < 50
    assert result.refusal_counts.total() < 0.025 * len(result.latencies)  # They move to another server.
    assert result.on_time_fraction >= 0.98
    assert simulation.run_for(10).on_time_fraction >= 0.99


def test_pacing_is_suspended_while_devices_fail_over():
    simulation = start_simulation(0.1, Conditions(pause_interval_seconds=1e9, regroup_seconds=0.3))
    simulation.remove_servers(["0"])
    simulation.run_for(1.5)
    assert max(simulation.run_for(8).upload_latencies) < 0.6
    simulation.run_for(2)
    assert len(simulation.run_for(10).round_step_counts) < 15


def start_streaming_simulation(speeds, load_factor):
    simulation = StreamingSimulation(speeds, STREAMING_CONDITIONS)
    simulation.warm_up_servers()
    simulation.add_devices(load_factor * DUTY_CYCLE * sum(speeds) * INTERVAL_SECONDS, has_fixed_schedule=True)
    simulation.run_for(8)
    return simulation


def test_server_with_a_third_of_its_speed_sheds_its_steps_before_they_are_late():
    simulation = start_streaming_simulation([150.0, 200.0, 250.0] * 4, 2 / 3)
    simulation.servers["2"].steps_per_second /= 3

    result = simulation.run_for(10)

    assert result.on_time_fraction >= 0.99
    assert not result.refusal_counts[RefusalCause.OVERLOADED]


def test_excess_of_a_server_moves_once():
    simulation = SchedulingSimulation([300.0, 300.0], Conditions(pause_interval_seconds=1e9, speed_drift=0))
    simulation.warm_up_servers()
    simulation.add_devices(600, interval_seconds=4, urls=["0"])
    simulation.add_devices(200, interval_seconds=4, urls=["1"])

    result = simulation.run_for(40)

    assert 150 < result.redirect_count <= 210  # Moving 200 devices balances the pool.


def test_share_of_a_new_server_grows_gradually():
    simulation = start_simulation(0.6, Conditions(pause_interval_seconds=1e9, speed_drift=0))
    simulation.add_server(SPEEDS[1])

    fractions = [
        (result := simulation.run_for(4)).busy_seconds["3"] / result.busy_seconds["1"] for _ in range(4)
    ]

    assert fractions[0] < 0.5
    assert fractions[-1] == pytest.approx(1, abs=0.2)


def test_slow_server_behind_a_load_balancer_sends_uploads_back_to_it():
    simulation = start_simulation(0.55, Conditions(pause_interval_seconds=1e9))
    for server in simulation.servers.values():  # No grant names another server.
        server.info = MemberInfo(member_id=server.url, incarnation="", peer_address="", url="balancer")
        server.scheduler._router._own_url = "balancer"
    simulation.servers["2"].steps_per_second /= 3
    simulation.run_for(10)

    result = simulation.run_for(20)

    assert (result.redirect_count, result.refusal_counts[RefusalCause.OVERLOADED]) == (0, 0)
    assert result.on_time_fraction > 0.97


def test_sudden_threefold_overload_acks_the_accepted_steps_on_time():
    simulation, capacity = start_streaming_simulation(SPEEDS, 2 / 3), DUTY_CYCLE * sum(SPEEDS)
    for device in simulation.add_devices((3 - 2 / 3) * capacity * INTERVAL_SECONDS, has_fixed_schedule=True):
        device.connected_url = device.url

    result = simulation.run_for(60)

    assert np.quantile(result.upload_latencies, 0.99) < 1.7  # The link takes up to 0.3 s.
    assert result.steps_per_second >= 0.9 * capacity  # Pauses and fixed costs take 3%.
    assert result.refused_upload_count == 0
    assert result.begin_count < 1.3 * len(result.latencies)
