from types import SimpleNamespace

import pytest

from splittune.operations.removal import list_removal_blockers
from splittune.protocol.operator import HistoryHolders
from splittune.protocol.status import JobState


def build_holders(groups, missing_step_count=0):
    return HistoryHolders(
        groups=groups,
        missing_step_count=missing_step_count,
        has_unconfirmed_rollback=False,
        answering_member_ids=[],
        copy_count=3,
    )


def build_status(zones, missing_step_count=0):
    figures = SimpleNamespace(missing_step_count=missing_step_count)
    servers = [
        SimpleNamespace(member_id=str(index), zone=zone, state="serving", figures=figures)
        for index, zone in enumerate(zones)
    ]
    return SimpleNamespace(
        state=JobState.TRAINING,
        servers=servers,
        copy_count=3,
        min_copy_count=2,
        min_zone_count=1,
        checkpoints=[],
        gap_confirming_member_ids=["stopped"],
    )


@pytest.mark.parametrize(
    ("holder_zones", "other_zones", "expected_blockers"),
    [
        ("aaa", "a", []),
        ("aab", "bc", []),
        ("ab", "a", ["the step history has copy_count=2; expected 3"]),
        ("aaa", "b", ["the step history is only in zone='a'"]),
    ],
)
def test_history_needs_three_copies_in_two_zones(holder_zones, other_zones, expected_blockers):
    status = build_status(holder_zones + other_zones)
    groups = [[s.member_id for s in status.servers], [*map(str, range(len(holder_zones))), "stopped"]]

    assert list_removal_blockers(status, build_holders(groups), ["stopped"]) == expected_blockers


@pytest.mark.parametrize(
    ("known_count", "current_count", "is_removable"), [(0, 8, False), (8, 16, False), (8, 8, True)]
)
def test_steps_that_became_unreachable_after_the_last_survey_block_the_removal(
    known_count, current_count, is_removable
):
    holders = build_holders([["0", "1", "2"]], missing_step_count=current_count)

    arguments = build_status("aaa", known_count), holders, ["stopped"]
    assert (not list_removal_blockers(*arguments, accepts_missing_steps=True)) == is_removable
    assert (not list_removal_blockers(*arguments)) == (is_removable and not known_count)


@pytest.mark.parametrize(
    ("holder_ids", "expected_blockers"),
    [("013", []), ("01", ["the checkpoint of version=7 has copy_count=2; expected 3"])],
)
def test_each_checkpoint_needs_its_copies(holder_ids, expected_blockers):
    status = build_status("aaaa")
    status.checkpoints = [
        SimpleNamespace(version=7, is_pinned=False, holder_ids=[*holder_ids, "stopped"]),
        SimpleNamespace(version=9, is_pinned=False, holder_ids=["1", "2", "3"]),
    ]

    assert list_removal_blockers(status, build_holders([["0", "1", "2"]]), ["stopped"]) == expected_blockers


@pytest.mark.parametrize(
    ("zones", "policy", "expected_blocker"),
    [
        ("aa", (3, 1), "the step history has copy_count=2; expected 3"),
        ("aaa", (3, 2), "the step history is only in zone='a'"),
    ],
)
def test_copies_must_meet_the_policy_before_the_pool_has_noticed_a_failure(zones, policy, expected_blocker):
    status = build_status(zones)
    status.min_copy_count, status.min_zone_count = policy
    holders = build_holders([[server.member_id for server in status.servers]])

    assert list_removal_blockers(status, holders, ["stopped"]) == [expected_blocker]
