"""Gradients that leave before the plan, optimizer states that follow their updates, and relays."""

import asyncio
from collections import Counter

import msgspec
import pytest

from splittune.replication.formats.peer_messages import Envelope, RoundMessage, RoundPlan, Topic
from tests.simulation import harness, ports
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedNetwork, SimulatedTrainer
from tests.simulation.rounds.test_slow_members import collect_demoted_names, delay_tiles
from tests.simulation.schedules import use_small_groups
from tests.simulation.test_scenarios import run_after_warm_up


@pytest.fixture
def use_several_tiles_for_each_member(monkeypatch):
    for module in (harness, ports):
        monkeypatch.setattr(module, "TILE_COUNT", 12)
    monkeypatch.setattr(SimulatedTrainer, "tile_sizes", (1,) * 12)


def create_simulation(server_count=9):
    return Simulation(1, server_count=server_count, device_count=40, min_round_seconds=0.02)


def intercept_messages(patch, intercept):
    """Call intercept(sender name, address, message, body, send_body) instead of sending a round's message."""
    send = SimulatedNetwork.send

    def send_intercepted(network, address, header, body=b"", priority=0):
        def send_body(body):
            send(network, address, header, body, priority)

        message = msgspec.msgpack.decode(header, type=Envelope).message
        if isinstance(message, RoundMessage):
            intercept(network.process.name, address, message, body, send_body)
        else:
            send_body(body)

    patch.setattr(SimulatedNetwork, "send", send_intercepted)


@pytest.mark.usefixtures("use_several_tiles_for_each_member")
def test_votes_and_the_next_computation_precede_the_states_but_the_commit_does_not(monkeypatch):
    simulation, held_sends, versions = create_simulation(), [], {}

    def hold_states(sender, address, message, body, send_body):
        versions.setdefault(message.topic, set()).add((message.version, sender))
        if message.topic is Topic.OPTIMIZER_STATE:
            held_sends.append((message.version, lambda: send_body(body)))
        else:
            send_body(body)

    @run_after_warm_up(simulation)
    async def delay_states():
        epoch = simulation.record.epoch
        with monkeypatch.context() as patch:
            intercept_messages(patch, hold_states)
            await asyncio.sleep(1)
        version = held_sends[-1][0]
        assert simulation.record.version == version - 1
        assert {name for key, name in versions[Topic.DURABLE] if key == version} == set(simulation.names[1:])
        assert max(versions[Topic.GRADIENT])[0] > version == max(versions[Topic.UPDATE])[0]
        for _, send in held_sends:
            send()
        await simulation.wait_for_acks()
        assert simulation.record.epoch == epoch


def test_member_that_lacks_an_update_still_sends_its_states(monkeypatch):
    simulation, lost_versions = create_simulation(), []

    def lose_update(sender, address, message, body, send_body):
        if (sender, address, message.topic) == ("s2", "s1", Topic.UPDATE):
            lost_versions.append((message.epoch, message.version))
        else:
            send_body(body)

    @run_after_warm_up(simulation)
    async def lose_updates():
        with monkeypatch.context() as patch:
            intercept_messages(patch, lose_update)
            await simulation.wait_until(lambda: lost_versions)
        await simulation.wait_until(lambda: simulation.record.version >= lost_versions[0][1])
        assert simulation.record.commit_epoch == lost_versions[0][0]


@pytest.mark.parametrize("name", ["s0", "s5"])
def test_member_never_applies_a_damaged_state(monkeypatch, name):
    simulation, commit_version, damaged_state = (
        create_simulation(),
        SimulatedTrainer.commit_version,
        b"damaged!",
    )

    def damage_state(sender, address, message, body, send_body):
        send_body(damaged_state if (address, message.topic) == (name, Topic.OPTIMIZER_STATE) else body)

    async def check_and_commit(trainer, version):
        updates = [update for key, update in trainer.staged_updates.items() if key[0] == version]
        assert damaged_state not in b"".join(updates)
        await commit_version(trainer, version)

    monkeypatch.setattr(SimulatedTrainer, "commit_version", check_and_commit)

    @run_after_warm_up(simulation)
    async def damage_states():
        epoch = simulation.record.epoch
        with monkeypatch.context() as patch:
            intercept_messages(patch, damage_state)
            await simulation.wait_until(lambda: simulation.record.epoch > epoch, 10)


@pytest.mark.parametrize("delay_seconds", [0.0, 0.03, 0.06, 0.09])
def test_state_survives_the_loss_of_all_its_holders(delay_seconds):
    simulation = create_simulation()

    @run_after_warm_up(simulation)
    async def lose_holders():
        await asyncio.sleep(delay_seconds)
        record = simulation.record
        ranks = record.get_placement(SimulatedTrainer.tile_sizes).tile_holders[1]
        for rank in ranks:
            simulation.replace_disk(record.holders[rank].member_id)
        await simulation.wait_for_acks()
        for rank in ranks:
            simulation.start_server(record.holders[rank].member_id)


@pytest.mark.usefixtures("use_several_tiles_for_each_member")
def test_gradients_leave_before_the_plan_and_once_for_each_owner(monkeypatch):
    simulation, plans, gradients = create_simulation(5), {}, Counter()
    early_versions = set()

    def delay_step_counts(sender, address, message, body, send_body):
        if message.topic is Topic.PLAN:
            plans[message.version] = msgspec.msgpack.decode(message.value, type=RoundPlan)
        elif message.topic is Topic.GRADIENT:
            gradients[message.version, sender, message.tile_index, address] += 1
            if message.version not in plans and sender == "s1":
                early_versions.add(message.version)
        # Every third plan leaves s1 out, and moves its tile, after the others have received its gradients.
        is_delayed = (sender, message.topic, message.version % 3) == ("s1", Topic.STEP_COUNT, 0)
        simulation.schedule_action(2.0 * is_delayed, send_body, body)

    @run_after_warm_up(simulation)
    async def leave_member_out():
        epoch, version = simulation.record.epoch, simulation.record.version
        with monkeypatch.context() as patch:
            intercept_messages(patch, delay_step_counts)
            await simulation.wait_until(lambda: simulation.record.version > version + 12)
        assert simulation.record.epoch == epoch

    assert any(1 not in plans[version].step_counts for version in early_versions & plans.keys())
    assert max(gradients.values()) == 1
    assert any(key[3] != f"s{plans[key[0]].owners[key[2]]}" for key in gradients if key[0] in plans)


@pytest.mark.usefixtures("use_several_tiles_for_each_member")
def test_groups_exchange_through_relays_and_demote_only_a_slow_one(monkeypatch):
    simulation, topics = Simulation(1, server_count=13, device_count=60, min_round_seconds=0.02), set()

    def record_topic(sender, address, message, body, send_body):
        topics.add(message.topic)
        send_body(body)

    with use_small_groups(4):

        @run_after_warm_up(simulation)
        async def slow_down_uplink():
            epoch = simulation.record.epoch
            with monkeypatch.context() as patch:
                intercept_messages(patch, record_topic)
                delay_tiles(patch, simulation, "s9", 0.5)  # The last rank, which owns no tile.
                assert await collect_demoted_names(simulation, 12) == {"s9"}
            assert simulation.record.epoch == epoch

    assert Topic.GRADIENT_SUM in topics
