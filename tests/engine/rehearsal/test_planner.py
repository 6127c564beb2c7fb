import random
from collections import Counter

import pytest

from splittune.engine.rehearsal import planner as rehearsal_module
from splittune.engine.rehearsal.planner import Rehearsal, SiteShares
from splittune.job.training_settings import Schedule, TrainingSettings
from splittune.protocol.messages import StepPayload
from splittune.protocol.step_records import REHEARSAL_SITE

WINDOW_TOKENS = TrainingSettings().average_window_tokens


class FakeTeacher:
    def __init__(self, job, version, back, rng, keeps_priority):
        self.version = version

    def close(self):
        pass

    def take_step(self):
        return self.version, StepPayload(note_lengths=b"", labels=bytes(4 * 10), plus=b"", minus=b"")


@pytest.fixture
def run_turns(monkeypatch):
    """Return a function that gives each turn's generated tokens, by the turn that made their teacher."""
    monkeypatch.setattr(rehearsal_module, "Teacher", FakeTeacher)

    def run_turns(turns, member_count=1, **settings):
        rehearsal, counts, results = (
            Rehearsal(None, TrainingSettings(**settings), random.Random(0)),
            Counter(),
            [],
        )
        for turn_index, site in enumerate(turns):
            results.append(Counter())
            for _ in range(100):
                counts[site] += 1000
                rehearsal.update_counts(counts, member_count)
                if rehearsal.needs_teacher:
                    rehearsal.add_teacher(turn_index, {})
                while rehearsal.due_token_count > 0:
                    version, payload = rehearsal.take_step()
                    results[-1][version] += payload.token_count
                    counts[REHEARSAL_SITE] += payload.token_count
        return results

    return run_turns


@pytest.mark.parametrize("site_count", [2, 12, 500])
@pytest.mark.parametrize("round_step_count", [1, 32, 6000])
def test_no_site_of_an_uneven_mix_is_absent_by_chance(site_count, round_step_count):
    rng, shares, counts = random.Random(0), SiteShares(WINDOW_TOKENS), Counter()
    weights = [1 / rank for rank in range(1, site_count + 1)]

    for _ in range(max(30_000 // round_step_count, 20)):
        for site in rng.choices(range(site_count), weights, k=round_step_count):
            counts[str(site)] += 32
        shares.update_counts(counts)

        assert sum(shares.absent_shares.values()) < 0.02


@pytest.mark.parametrize("member_count", [1, 4])
def test_each_absent_site_is_rehearsed_from_the_weights_at_its_departure(run_turns, member_count):
    first, second, third = run_turns("aba", member_count, rehearsal_ratio=0.2)

    assert first == {}
    assert second == {1: pytest.approx(20_000 / member_count, rel=0.05)}
    assert third[1] < 500
    assert third[2] == pytest.approx(20_000 / member_count, rel=0.05)


def test_a_third_teacher_replaces_one_and_takes_its_sites(run_turns):
    last = run_turns("abbcd")[-1]

    assert last[3] == pytest.approx(last[4], rel=0.2)  # The teacher of b; that of a and c.
    assert last[1] < 0.1 * last[4]


@pytest.mark.parametrize(
    "settings", [{"schedule": Schedule.LINEAR, "token_budget": 10**9}, {"rehearsal_ratio": 0}]
)
def test_rehearsal_is_disabled(run_turns, settings):
    assert run_turns("ab", **settings) == [{}, {}]


def test_job_with_a_budget_rehearses_like_one_without(run_turns):
    assert run_turns("ab", token_budget=200_000) == run_turns("ab") != [{}, {}]


def test_teacher_continues_for_its_other_sites_when_one_returns(monkeypatch):
    monkeypatch.setattr(rehearsal_module, "Teacher", FakeTeacher)
    rehearsal, counts = Rehearsal(None, TrainingSettings(rehearsal_ratio=1), random.Random(0)), Counter()

    for present_sites in ("abc", "c", "ac"):
        for _ in range(100):
            counts.update(dict.fromkeys(present_sites, 1000))
            rehearsal.update_counts(counts)
            if rehearsal.needs_teacher:
                rehearsal.add_teacher(present_sites, {})

    assert rehearsal.due_token_count > 0
    assert rehearsal.take_step()[0] == "c"


def test_absence_is_noticed_long_before_the_average_forgets_in_an_old_job():
    shares, counts = SiteShares(WINDOW_TOKENS), Counter(day=10**12, night=10**12)
    shares.update_counts(counts)

    for _ in range(20):
        counts["night"] += WINDOW_TOKENS // 250
        shares.update_counts(counts)

    assert list(shares.absent_shares) == ["day"]


def test_site_at_the_threshold_stays_absent():
    rng, shares, counts, states = random.Random(0), SiteShares(2_500_000), Counter(a=10**9, b=10**9), []

    for _ in range(100):
        counts.update(a=rng.randint(20_000, 30_000), b=175_000)
        shares.update_counts(counts)
        states.append("a" in shares.absent_shares)

    assert states == sorted(states) and states[-1]


def test_excluding_a_large_site_makes_no_other_site_absent_and_hides_no_later_absence():
    shares, counts = SiteShares(WINDOW_TOKENS), Counter(large=10**8, day=10**6, night=10**6)
    shares.update_counts(counts)

    for present_sites, expected_shares in (
        (["day", "night"], {}),
        (["night"], {"day": pytest.approx(0.5, abs=0.05)}),
    ):
        for _ in range(100):
            counts.update(dict.fromkeys(present_sites, 1000))
            shares.update_counts(counts, {"large"})
            assert set(shares.absent_shares) <= set(expected_shares)
        assert shares.absent_shares == expected_shares


@pytest.mark.parametrize(
    ("site_count", "site_tokens", "round_tokens"),
    [(9, 20_000, 1000), (40, 5000, 1000), (1000, 10**7, 50_000)],
)
def test_small_sites_that_stop_together_share_one_teacher(monkeypatch, site_count, site_tokens, round_tokens):
    monkeypatch.setattr(rehearsal_module, "Teacher", FakeTeacher)
    rehearsal = Rehearsal(None, TrainingSettings(), random.Random(0))
    absent_counts = {
        str(index): round(site_tokens * (0.5 + index / site_count)) for index in range(site_count)
    }
    counts = Counter(absent_counts, night=site_tokens)

    for round_index in range(100):
        rehearsal.update_counts(counts)
        if rehearsal.needs_teacher:
            rehearsal.add_teacher(round_index, {})
        counts["night"] += round_tokens

    [(round_index, sites)] = rehearsal.list_teachers()
    assert sites == set(absent_counts)
    assert round_index * round_tokens < 0.75 * min(site_count * site_tokens / 8, WINDOW_TOKENS)
    assert rehearsal.token_ratio == TrainingSettings().rehearsal_ratio
