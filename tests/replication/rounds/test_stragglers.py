from splittune.replication.formats.peer_messages import Topic
from splittune.replication.rounds.stragglers import Demotion, DemotionPolicy, find_late_ranks, select_majority


def create_policy(member_count, target_round_seconds=0.7):
    return DemotionPolicy([f"s{rank}" for rank in range(member_count)], target_round_seconds)


def add_rounds(policy, round_count, late_ranks=()):
    for _ in range(round_count):
        policy.add_round(late_ranks)


def test_rank_is_late_relative_to_most_other_senders():
    times = {Topic.GRADIENT: {0: 5.0, 1: 5.1, 2: 5.2, 3: 5.5}, Topic.UPDATE: {0: 9.0, 1: 9.0, 2: 9.2, 3: 9.0}}

    assert find_late_ranks(times, 1.0) == {3}
    assert find_late_ranks(times, 0.5) == {2, 3}
    assert find_late_ranks({Topic.GRADIENT: {1: 7.0}, Topic.DURABLE: {0: 0.0, 1: 9.0}}, 1.0) == set()


def test_scores_are_late_only_after_the_updates():
    times = {Topic.UPDATE: dict.fromkeys(range(4), 9.0), Topic.SCORES: {0: 5.0, 1: 5.0, 2: 5.0, 3: 8.0}}
    assert find_late_ranks(times, 1.0) == set()

    times[Topic.SCORES][3] = 9.5
    assert find_late_ranks(times, 1.0) == {3}


def test_long_rounds_hold_a_demotion_for_fewer_rounds():
    policy = create_policy(8, target_round_seconds=23.5)
    add_rounds(policy, 2, [1])

    add_rounds(policy, 7)
    assert policy.get_ranks_with(Demotion.NO_TILES) == {1}
    add_rounds(policy, 1)
    assert not policy.get_ranks_with(Demotion.NO_TILES)


def test_one_slow_receiver_names_nobody():
    assert select_majority([[0, 1, 3], [3], [], [3]]) == {3}
    assert select_majority([]) == set()


def test_only_late_gradients_count_in_a_pool_of_two():
    slow_sender_times = {Topic.GRADIENT: {0: 5.0, 1: 5.0}, Topic.UPDATE: {0: 9.0, 1: 5.1}}
    other_times = {Topic.GRADIENT: {0: 5.0, 1: 8.9}, Topic.UPDATE: {0: 9.0, 1: 9.0}}

    assert select_majority([find_late_ranks(times, 1.0) for times in (slow_sender_times, other_times)]) == {1}


def test_occasional_lateness_demotes_nobody():
    policy = create_policy(8)
    for _ in range(100):
        add_rounds(policy, 1, [2])
        add_rounds(policy, 4)

    assert not policy.get_ranks_with(Demotion.NO_TILES)


def test_late_coordinator_loses_its_duties_in_turn_and_regains_them():
    policy = create_policy(8)

    add_rounds(policy, 2, [0])
    assert (policy.get_ranks_with(Demotion.NO_TILES), policy.coordinator_rank) == ({0}, 1)
    add_rounds(policy, 3, [0])  # Reports about the rounds that were open at the demotion.
    assert not policy.get_ranks_with(Demotion.NO_STEPS)
    add_rounds(policy, 1, [0])
    assert policy.get_ranks_with(Demotion.NO_STEPS) == {0}
    add_rounds(policy, 16)
    assert not policy.get_ranks_with(Demotion.NO_STEPS)
    add_rounds(policy, 4, [0])
    add_rounds(policy, 63)
    assert policy.get_ranks_with(Demotion.NO_STEPS) == {0}  # The second hold is longer.
    add_rounds(policy, 1)
    assert (policy.get_ranks_with(Demotion.NO_STEPS), policy.coordinator_rank) == (set(), 1)
    add_rounds(policy, 64)
    assert policy.coordinator_rank == 0


def test_at_most_a_quarter_is_demoted_and_a_small_pool_keeps_all_steps():
    policies = {member_count: create_policy(member_count) for member_count in (1, 3, 8)}
    for member_count, policy in policies.items():
        add_rounds(policy, 20, range(member_count))

    assert [len(policy.get_ranks_with(Demotion.NO_TILES)) for policy in policies.values()] == [0, 1, 2]
    assert [len(policy.get_ranks_with(Demotion.NO_STEPS)) for policy in policies.values()] == [0, 0, 2]


def test_member_that_is_always_late_replaces_one_that_was_late_twice():
    policy = create_policy(4)
    add_rounds(policy, 2, [1])

    add_rounds(policy, 4, [3])

    assert policy.get_ranks_with(Demotion.NO_TILES) == {3}


def test_only_long_delays_extend_the_hold_and_by_three_minutes_at_most():
    for delay_seconds, compute_seconds, hold_seconds in [
        (0.75, 0, 0),
        (1.75, 0, 20),
        (1.75, 2, 0),
        (100, 0, 180),
    ]:
        policy = create_policy(3, target_round_seconds=1.0)
        policy.extend_hold({Topic.GRADIENT: {0: 0.0, 1: 0.0, 2: delay_seconds}}, compute_seconds, 1000)

        assert policy.get_hold_round_count(1000 + hold_seconds) == 64
        assert not hold_seconds or policy.get_hold_round_count(999 + hold_seconds) > 10**9
