import random
from collections import Counter

import pytest

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.formats.peer_messages import RoundDelays, Topic
from splittune.replication.formats.placement import place_tiles
from splittune.replication.rounds.stragglers import Demotion, DemotionPolicy, compute_delays, select_owners

MEMBER_COUNT = 24
MEMBER_IDS = [f"s{rank}" for rank in range(MEMBER_COUNT)]


def build_report(late_ranks, duration=2.0):
    delays = [float(rank in late_ranks) for rank in range(MEMBER_COUNT)]
    return RoundDelays(duration, {Topic.UPDATE: delays})


def add_rounds(policy, round_count, late_ranks=(), duration=2.0):
    for _ in range(round_count):
        policy.add_round([build_report(late_ranks, duration)] * MEMBER_COUNT)


def test_occasional_late_rounds_demote_nobody():
    policy = DemotionPolicy(MEMBER_IDS, MEMBER_COUNT)
    for _ in range(100):
        add_rounds(policy, 1, [3])
        add_rounds(policy, 2)

        assert not any(policy.demotions)


def test_late_member_keeps_its_duties_while_rounds_are_fast():
    policy = DemotionPolicy(MEMBER_IDS, MEMBER_COUNT)
    add_rounds(policy, 100, [3], duration=1.2)

    assert not any(policy.demotions)


def test_minority_of_observers_demotes_nobody():
    policy = DemotionPolicy(MEMBER_IDS, MEMBER_COUNT)
    for _ in range(20):
        policy.add_round([build_report([3])] * 11 + [build_report([])] * 13)

    assert not any(policy.demotions)


def test_at_most_one_member_in_eight_is_demoted():
    policy, rng = DemotionPolicy(MEMBER_IDS, MEMBER_COUNT), random.Random(0)
    counts = set()
    for _ in range(100):
        add_rounds(policy, 10, rng.sample(range(MEMBER_COUNT), 6))
        counts.add(sum(map(bool, policy.demotions)))

    assert max(counts) == 3


def test_much_slower_member_takes_over_the_demotion_of_another():
    policy = DemotionPolicy(MEMBER_IDS, MEMBER_COUNT)
    add_rounds(policy, 2, [3, 4, 5])
    for _ in range(2):
        policy.add_round(
            [RoundDelays(5.0, {Topic.UPDATE: [3.0 * (rank == 9) for rank in range(MEMBER_COUNT)]})]
            * MEMBER_COUNT
        )

    assert policy.demotions[9] is Demotion.NO_TILES
    assert sum(map(bool, policy.demotions)) == 3


def test_trials_of_a_member_that_stays_slow_become_rare():
    policy, late_round_numbers = DemotionPolicy(MEMBER_IDS, MEMBER_COUNT), []
    for round_number in range(4000):
        is_late = policy.demotions[3] is not Demotion.NO_STEPS
        add_rounds(policy, 1, [3] if is_late else [])
        late_round_numbers += [round_number] * is_late

    assert 0 < sum(number >= 2000 for number in late_round_numbers) <= 6


@pytest.mark.parametrize(("peak_member_count", "evicted_count"), [(24, 1), (26, 1), (27, 0)])
def test_an_epoch_evicts_one_member_unless_the_pool_lacks_an_eighth(peak_member_count, evicted_count):
    policy = DemotionPolicy(MEMBER_IDS, peak_member_count)
    add_rounds(policy, 30, [3, 4, 5])

    assert policy.demotions.count(Demotion.EVICTED) == evicted_count


def test_delays_are_relative_to_the_upper_quartile_and_to_a_full_computation():
    times = {
        Topic.PROPOSAL: {0: 10.1, 1: 10.1, 2: 10.2, 3: 10.4},
        Topic.GRADIENT: {0: 10.3, 1: 10.8, 2: 10.3},  # Only this member has a full round.
        Topic.DURABLE: {0: 11.0, 1: 11.0, 2: 11.5, 3: 11.0},
    }

    report = compute_delays(times, 4, take_time=10.0, commit_time=11.6, target_round_seconds=1.0)

    assert report.duration == pytest.approx(1.6)
    assert report.delays == {
        Topic.PROPOSAL: pytest.approx([0, 0, 0, 0.2]),
        Topic.GRADIENT: [0, 0, 0, 0],
        Topic.DURABLE: pytest.approx([0, 0, 0.5, 0]),
    }


def test_tiles_of_a_demoted_member_are_spread_over_their_other_holders():
    placement = place_tiles([1] * 57, [""] * MEMBER_COUNT)
    demotions = [Demotion(rank == 2) for rank in range(MEMBER_COUNT)]

    owners = select_owners(placement, demotions, [Arithmetic()] * MEMBER_COUNT)

    assert 2 not in owners
    assert max(Counter(owners).values()) == 4
    for owner, holders in zip(owners, placement, strict=True):
        assert owner in holders[1:] if holders[0] == 2 else owner == holders[0]


@pytest.mark.parametrize("member_count", [3, 4, 5, 8, 12, 23, 24, 40])
def test_one_demoted_member_keeps_no_tile(member_count):
    placement = place_tiles([512 * 512] * 56 + [30_000], [""] * member_count)
    for demoted_rank in range(member_count):
        demotions = [Demotion(rank == demoted_rank) for rank in range(member_count)]

        assert demoted_rank not in select_owners(placement, demotions, [Arithmetic()] * member_count)


def test_two_demoted_holders_do_not_overload_the_third():
    placement = place_tiles([1] * 57, [""] * MEMBER_COUNT)
    levels = {6: Demotion.NO_TILES, 14: Demotion.NO_STEPS}
    demotions = [levels.get(rank, Demotion.NONE) for rank in range(MEMBER_COUNT)]

    tile_counts = Counter(select_owners(placement, demotions, [Arithmetic()] * MEMBER_COUNT))

    assert [tile_counts[rank] for rank in (6, 14, 22)] == [3, 0, 4]


def test_tile_stays_with_a_demoted_member_whose_arithmetic_no_other_holder_has():
    demotions = [Demotion.NO_TILES, Demotion.NONE, Demotion.NONE]
    arithmetics = [Arithmetic(machine="aarch64"), Arithmetic(), Arithmetic()]

    assert select_owners([(0, 1, 2)], demotions, arithmetics) == [0]
